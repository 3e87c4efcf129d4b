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
};

}  // namespace ridge
