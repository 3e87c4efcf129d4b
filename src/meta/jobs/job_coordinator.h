#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "meta/jobs/job_walker.h"
#include "meta/namespace/namespace.h"

namespace ridge {

// Runs the tree jobs whose root is on this shard. Only a job's definition and its result are stored: steps
// are idempotent, so a new leader starts again at the root. A job runs only while its requester polls it.
class TreeJobCoordinator {
 public:
  // Resumes the jobs of earlier terms. Construct it outside any transaction.
  explicit TreeJobCoordinator(Namespace& services);

  void add_handlers(RpcService& service);

 private:
  Result<StartTreeJobRequest::Reply> create_job(RequestContext& context, const StartTreeJobRequest& request);
  // Admits one more job beside those of `key_id`, or beside all jobs without it.
  Status admit_job(std::optional<uint64_t> key_id, size_t max_job_count);
  void cancel_run(Transaction& transaction, TreeJobRun& run);
  void cancel_jobs_of_root(Transaction& transaction, InodeId root_id);
  Task<> walk_while_polled(TreeJobRun& run);
  void start_run(TreeJobRecord record);
  Task<> complete_run(std::shared_ptr<TreeJobRun> run);
  Task<> end_membership(TreeJobRun& run, ShardId shard_id);

  Task<Result<StartTreeJobRequest::Reply>> start_job(const Identity& identity, StartTreeJobRequest request);
  Task<Result<PollTreeJobReply>> poll_job(const Identity& identity, PollTreeJobRequest request);
  Task<Result<EmptyReply>> join_job(const Identity& identity, JoinTreeJobRequest request);

  Namespace& services_;
  Shard& shard_ = services_.shard;
  absl::flat_hash_map<uint64_t, std::shared_ptr<TreeJobRun>> runs_;  // By job id.
  JobWalkBudget budget_;
  TaskGroup tasks_;
};

}  // namespace ridge
