#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "meta/jobs/tree_operation.h"

namespace ridge {

// Runs the steps of tree jobs on one shard. It stores nothing: a new leader joins each job again.
class TreeStepRunner {
 public:
  explicit TreeStepRunner(Namespace& services) : services_(services) {}

  void add_handlers(RpcService& service);

 private:
  class Step;

  // Returns once the job's requester has proved to be running.
  Task<Status> join_job(const TreeStepScope& scope);
  // Loads the step's path.
  Task<Result<const TreeOperation*>> prepare_step(const TreeStepScope& scope);
  std::shared_ptr<Semaphore> get_entry_permits(uint64_t job_id);
  // Returns an upper bound of the entries in a page of the directory.
  uint64_t estimate_page_size(InodeId directory_id);
  Status check_membership(uint64_t job_id) const;
  // Replaces kStalePath by kBusy or a permission error, unless the directory has left its path.
  Task<Error> explain_error(const TreeStepScope& scope, Error error);

  Task<Result<VisitTreePageRequest::Reply>> visit_page(const Identity& identity,
                                                       VisitTreePageRequest request);
  Task<Result<EmptyReply>> finish_directory(const Identity& identity, FinishTreeDirectoryRequest request);
  Task<Result<EmptyReply>> end_job(const Identity& identity, EndTreeJobRequest request);

  Namespace& services_;
  // By job id. The flag is set once the coordinator has registered this shard.
  absl::flat_hash_map<uint64_t, std::shared_ptr<bool>> memberships_;
  // By job id: for the entries of its pages in progress. Steps take turns, so many full pages at once would
  // all exceed their timeout beside a burst.
  absl::flat_hash_map<uint64_t, std::weak_ptr<Semaphore>> entry_permits_;
};

}  // namespace ridge
