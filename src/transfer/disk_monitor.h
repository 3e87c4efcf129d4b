#pragma once

#include "base/units.h"

namespace ridge {

// Estimates the load of the disks that one writer uses, from PutBlobReply::disk_time.
class DiskMonitor {
 public:
  // `first_copy_bytes` is the size of the blob if its redundancy is stored later, and zero otherwise.
  void record_put(Duration disk_time, uint64_t first_copy_bytes);

  // False if no put has finished recently. The other methods then describe an earlier time.
  bool is_current() const;
  // True if further writes would delay the present ones.
  bool are_disks_saturated() const { return mean_disk_time_ > kSaturatedDiskTime; }
  // Both of these are false before the first put.
  bool has_long_queues() const { return mean_disk_time_ > kLongQueueDiskTime; }
  bool has_short_queues() const { return mean_disk_time_ < kLongQueueDiskTime; }
  // Counts the bytes of first copies since the disks were last saturated or unused.
  uint64_t get_unsaturated_bytes() const { return unsaturated_bytes_; }

 private:
  static constexpr Duration kSaturatedDiskTime = 25ms;
  static constexpr Duration kLongQueueDiskTime = 100ms;

  Duration mean_disk_time_ = kLongQueueDiskTime;
  TimePoint expiry_time_ = TimePoint::min();
  uint64_t unsaturated_bytes_ = 0;
};

}  // namespace ridge
