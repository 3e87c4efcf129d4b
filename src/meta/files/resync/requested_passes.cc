#include "meta/files/resync/requested_passes.h"

namespace ridge {
namespace {

// A result is dropped if no request asks for it in this time.
constexpr Duration kResultTimeout = 30s;

}  // namespace

struct RequestedPasses::Job {
  std::optional<PassResult> result;
  Event finished;
  Event collected;
};

Task<PassResult> RequestedPasses::run_pass(InodeId inode_id, PassOptions options) {
  std::optional<Inode> inode = co_await pass_runner_.finish_sweeps(inode_id);
  if (!inode) co_return PassResult();
  co_return co_await pass_runner_.run_pass(std::move(*inode), options);
}

Task<> RequestedPasses::run_job(JobKey key, std::shared_ptr<Job> job, Task<PassResult> pass) {
  job->result = co_await pass;
  job->finished.set();
  co_await job->collected.wait_until(get_time() + kResultTimeout);
  jobs_.erase(key);
}

Task<std::optional<PassResult>> RequestedPasses::wait_for_pass(InodeId inode_id, uint64_t job_id,
                                                               PassOptions options) {
  if (job_id == 0) co_return co_await run_pass(inode_id, std::move(options));
  const JobKey key{inode_id, job_id, options.first_index};
  const auto [entry, is_new] = jobs_.try_emplace(key, std::make_shared<Job>());
  const std::shared_ptr<Job> job = entry->second;
  if (is_new) tasks_.spawn(run_job(key, job, run_pass(inode_id, std::move(options))));
  if (co_await job->finished.wait_until(get_time() + kPendingReplyDelay)) job->collected.set();
  co_return job->result;
}

}  // namespace ridge
