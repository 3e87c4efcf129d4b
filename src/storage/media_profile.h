#pragma once

#include <cstdint>

#include "base/units.h"
#include "storage/segment_format.h"

namespace ridge::storage {

// A 7,200 RPM disk: a seek takes as long as the transfer of kSeekCost bytes.
inline constexpr Duration kSeekTime = 10ms;
inline constexpr uint64_t kSeekCost = 2'500'000;

// The parameters of the engine that depend on the device (journal/660-rotating-disks.md).
struct MediaProfile {
  bool is_rotational = false;
  uint64_t max_segment_size = 0;
  // A larger record is a batch of its own.
  uint64_t max_batch_size = 0;
  // The batches of new blobs that may be in progress at once, each in its own segment.
  uint32_t max_stream_count = 0;
  // Of one read of scrub or compaction.
  uint64_t max_read_group_size = 0;
  // These three are costs of the DiskScheduler. Client reads of up to `reserved_read_cost` in total start at
  // once, however much other work is active.
  uint64_t read_cost = 0;
  uint64_t max_active_cost = 0;
  uint64_t reserved_read_cost = 0;
};

inline constexpr MediaProfile kFlashProfile{.max_segment_size = 256 * kMiB,
                                            .max_batch_size = 4 * kMiB,
                                            .max_stream_count = 4,
                                            .max_read_group_size = 512 * kKiB,
                                            .read_cost = 32 * kKiB,
                                            .max_active_cost = 16 * kMiB,
                                            .reserved_read_cost = 2 * kMiB};

inline constexpr MediaProfile kRotationalProfile{.is_rotational = true,
                                                 .max_segment_size = kMaxSegmentSize,
                                                 .max_batch_size = 32 * kMiB,
                                                 .max_stream_count = 1,
                                                 .max_read_group_size = 8 * kMiB,
                                                 .read_cost = kSeekCost,
                                                 .max_active_cost = 64 * kMiB,
                                                 .reserved_read_cost = 8 * kMiB};

}  // namespace ridge::storage
