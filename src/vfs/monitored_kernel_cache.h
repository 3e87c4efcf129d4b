#pragma once

#include <functional>

#include "runtime/task_group.h"
#include "vfs/kernel_cache.h"

namespace ridge {

// Forwards to a KernelCache, and notices calls that stall. Those may be waiting for a page or an inode that
// the kernel has locked for a request that a rate limit delays, and a recall may be waiting for them.
class MonitoredKernelCache final : public KernelCache {
 public:
  explicit MonitoredKernelCache(KernelCache& cache) : cache_(cache) {}

  // Returns when `wait` has ended, a call has stalled, or `is_urgent` returns true.
  Task<> wait_unless_stalled(Task<> wait, std::function<bool()> is_urgent);
  // Call it when the result of an `is_urgent` may have changed.
  void notify_waiters() { state_changed_.notify_all(); }

  Task<Result<CachedAttributes>> access_path(HelperPool pool, const std::string& path, PathAccess access,
                                             SharedThreadId thread_id) override;
  bool invalidate_attributes(InodeId inode_id) override { return cache_.invalidate_attributes(inode_id); }
  void revoke_attributes(uint64_t node_id, TimePoint deadline) override {
    cache_.revoke_attributes(node_id, deadline);
  }
  Task<> invalidate_pages(InodeId inode_id, ByteRange range) override;
  Task<> raise_size(InodeId inode_id, uint64_t size) override;
  const std::string& get_mount_point() const override { return cache_.get_mount_point(); }
  bool is_at_mount_point() const override { return cache_.is_at_mount_point(); }

 private:
  template <typename Value>
  Task<Value> monitor_call(Task<Value> call);
  Task<> report_stall();

  KernelCache& cache_;
  size_t stalled_call_count_ = 0;
  Condition state_changed_;
};

}  // namespace ridge
