#include "vfs/monitored_kernel_cache.h"

#include <absl/cleanup/cleanup.h>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr Duration kStallTime = 10ms;

Task<> report_completion(Task<> wait, Condition& state_changed) {
  co_await wait;
  state_changed.notify_all();
}

}  // namespace

Task<> MonitoredKernelCache::wait_unless_stalled(Task<> wait, std::function<bool()> is_urgent) {
  TaskGroup group;
  group.spawn(report_completion(std::move(wait), state_changed_));
  while (group.size() > 0 && stalled_call_count_ == 0 && !is_urgent()) co_await state_changed_.wait();
}

// It runs until its call ends.
Task<> MonitoredKernelCache::report_stall() {
  co_await sleep_for(kStallTime);
  if (RIDGE_IS_BUG_PLANTED("limit-blocks-recall")) co_return;
  ++stalled_call_count_;
  const absl::Cleanup end_stall = [this] { --stalled_call_count_; };
  state_changed_.notify_all();
  co_await sleep_until(TimePoint::max());
}

template <typename Value>
Task<Value> MonitoredKernelCache::monitor_call(Task<Value> call) {
  TaskGroup monitor;
  monitor.spawn(report_stall());
  co_return co_await call;
}

Task<Result<CachedAttributes>> MonitoredKernelCache::access_path(HelperPool pool, const std::string& path,
                                                                 PathAccess access,
                                                                 SharedThreadId thread_id) {
  return monitor_call(cache_.access_path(pool, path, access, std::move(thread_id)));
}

Task<> MonitoredKernelCache::invalidate_pages(InodeId inode_id, ByteRange range) {
  return monitor_call(cache_.invalidate_pages(inode_id, range));
}

Task<> MonitoredKernelCache::raise_size(InodeId inode_id, uint64_t size) {
  return monitor_call(cache_.raise_size(inode_id, size));
}

}  // namespace ridge
