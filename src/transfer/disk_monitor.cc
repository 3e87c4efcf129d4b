#include "transfer/disk_monitor.h"

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr int kSampleCount = 16;
constexpr Duration kEstimateLifetime = 2s;

}  // namespace

void DiskMonitor::record_put(Duration disk_time, uint64_t first_copy_bytes) {
  const TimePoint now = get_time();
  const bool is_expired = now >= std::exchange(expiry_time_, now + kEstimateLifetime);
  mean_disk_time_ += (disk_time - mean_disk_time_) / (is_expired ? 1 : kSampleCount);
  unsaturated_bytes_ = is_expired || are_disks_saturated() ? 0 : unsaturated_bytes_ + first_copy_bytes;
}

bool DiskMonitor::is_current() const { return get_time() < expiry_time_; }

}  // namespace ridge
