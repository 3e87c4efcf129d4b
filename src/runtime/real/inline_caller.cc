#include "runtime/real/inline_caller.h"

#include <sys/resource.h>

#include "runtime/real/blocking_call.h"
#include "runtime/real/bulk_work_pool.h"

namespace ridge {
namespace {

struct ThreadUsage {
  Duration cpu_time{};
  int64_t sleep_count = 0;
};

ThreadUsage get_thread_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return {1s * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
              1us * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec),
          usage.ru_nvcsw};
}

}  // namespace

Task<std::optional<InlineCaller::CallResult>> InlineCaller::try_call(absl::AnyInvocable<int64_t()> function) {
  // With a call in progress or a blocked domain, this is a standby thread.
  if (pending_call_ || is_in_call_ || !get_runtime().get_blocked_domains().empty() ||
      bulk_work_pool_.should_offload())
    co_return std::nullopt;
  const auto call = pending_call_ = std::make_shared<Call>(std::move(function));
  co_await call->finished.wait();
  co_return call->result;
}

void InlineCaller::decline_pending_call() {
  if (pending_call_) std::exchange(pending_call_, nullptr)->finished.set();
}

void InlineCaller::run_pending_call() {
  const std::shared_ptr<Call> call = std::exchange(pending_call_, nullptr);
  if (!call) return;
  const TimePoint start_time = get_time();
  ThreadUsage start_usage;
  ThreadUsage end_usage;
  int64_t value = 0;
  is_in_call_ = true;
  {
    const BlockingCall blocking_call;
    start_usage = get_thread_usage();
    value = call->function();
    end_usage = get_thread_usage();
  }
  is_in_call_ = false;
  bulk_work_pool_.record_cpu_time(end_usage.cpu_time - start_usage.cpu_time);
  // The elapsed time alone would also count preemption, which says nothing about the call.
  call->result = {value, end_usage.sleep_count > start_usage.sleep_count ? get_time() - start_time : 0s};
  call->finished.set();
}

}  // namespace ridge
