#include "vfs/load_recorder.h"

#include <algorithm>

#include "cluster/rate_limiter.h"

namespace ridge {
namespace {

// The thread may call execve(2) with another environment, and its id may be used again.
constexpr Duration kMinCallerLifetime = 2s;
constexpr Duration kMaxCallerLifetime = 30s;
// A slow read has waited for the process's memory lock, which the reads of its paths need too. Its result
// lasts this many times as long.
constexpr int kLifetimeFactor = 50;
// While other jobs have caps, a caller also expires after this load, because its new job may be one of them.
constexpr uint64_t kMaxUncappedRequestCount = 64;
constexpr uint64_t kMaxUncappedBytes = kMiB;
constexpr size_t kMaxPendingReadCount = 1024;

bool are_only_other_jobs_capped(std::span<const RateLimit> limits, const std::string& job_id) {
  bool has_job_limit = false;
  for (const RateLimit& limit : limits) {
    if (limit.subject.job_id.empty()) continue;
    if (limit.subject.job_id == job_id) return false;
    has_job_limit = true;
  }
  return has_job_limit;
}

}  // namespace

std::shared_ptr<LoadRecorder::Caller> LoadRecorder::identify_caller(pid_t thread_id, uint32_t user_id) {
  const std::shared_ptr<Caller>* cached = callers_.find(thread_id);
  if (cached != nullptr && (*cached)->owner.user_id == user_id && get_time() < (*cached)->expiry_time)
    return *cached;
  if (cached != nullptr && (*cached)->inline_request_count > 0) record_load(**cached, {});
  auto caller = std::make_shared<Caller>(LoadOwner{user_id}, get_time() + kMaxCallerLifetime);
  callers_.insert(thread_id, caller);
  tasks_.spawn(find_job(thread_id, caller));
  return caller;
}

Task<> LoadRecorder::find_job(pid_t thread_id, std::shared_ptr<Caller> caller) {
  const TimePoint start_time = get_time();
  if (tasks_.size() <= kMaxPendingReadCount)
    caller->owner.job_id = co_await inspector_.read_job_id(thread_id);
  caller->expiry_time = start_time + std::clamp(kLifetimeFactor * (get_time() - start_time),
                                                kMinCallerLifetime, kMaxCallerLifetime);
  record_load(*caller, *std::exchange(caller->early_load, std::nullopt));
}

void LoadRecorder::record_load(Caller& caller, Load load) {
  load.request_count += std::exchange(caller.inline_request_count, 0);
  if (caller.early_load) {
    *caller.early_load += load;
    return;
  }
  if (are_only_other_jobs_capped(connection_.get_settings().rate_limits, caller.owner.job_id)) {
    const Load& total = caller.uncapped_load;
    caller.uncapped_load += load;
    if (total.request_count >= kMaxUncappedRequestCount ||
        total.read_bytes + total.written_bytes >= kMaxUncappedBytes)
      caller.expiry_time = get_time();
  }
  connection_.get_load_reporter().add_load(caller.owner, load);
  connection_.get_rate_limiter().charge_usage(caller.owner, load.request_count,
                                              load.read_bytes + load.written_bytes);
}

}  // namespace ridge
