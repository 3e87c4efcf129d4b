#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <tuple>

#include "meta/files/resync/resync_pass.h"
#include "runtime/task_group.h"

namespace ridge {

// Runs the passes of ResyncFileRequest. On slow disks, one chunk can outlast the timeout of a request.
class RequestedPasses {
 public:
  explicit RequestedPasses(PassRunner& pass_runner) : pass_runner_(pass_runner) {}

  // With a nonzero `job_id`, returns nullopt after kPendingReplyDelay if the pass is still running. A call
  // with the same arguments then continues the wait.
  Task<std::optional<PassResult>> wait_for_pass(InodeId inode_id, uint64_t job_id, PassOptions options);
  bool has_job(InodeId inode_id, uint64_t job_id, ChunkIndex first_index) const {
    return jobs_.contains({inode_id, job_id, first_index});
  }

 private:
  using JobKey = std::tuple<InodeId, uint64_t, ChunkIndex>;
  struct Job;

  Task<PassResult> run_pass(InodeId inode_id, PassOptions options);
  Task<> run_job(JobKey key, std::shared_ptr<Job> job, Task<PassResult> pass);

  PassRunner& pass_runner_;
  absl::btree_map<JobKey, std::shared_ptr<Job>> jobs_;
  TaskGroup tasks_;
};

}  // namespace ridge
