#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/file_system.h"
#include "runtime/task_group.h"
#include "storage/blob_index.h"
#include "storage/media_profile.h"

namespace ridge::storage {

inline constexpr uint64_t kMinCapacity = 4 * kMiB;
inline constexpr uint64_t kMinIndexSize = 64 * kKiB;
// Resync and repair may grow the index to this multiple of target_index_size. Reservations admit
// kReservedIndexFactor times that size beside the blobs of clients, and the rest is for repair.
inline constexpr uint64_t kResyncIndexFactor = 10;
inline constexpr uint64_t kReservedIndexFactor = 8;

// Divides the free space of a target. Client writes stop first, then resync writes, and the rest is enough to
// compact any one segment.
class SpaceBudget {
 public:
  struct Releaser {
    void operator()(SpaceBudget* budget) const { budget->claimed_bytes_ -= byte_count; }

    uint64_t byte_count = 0;
  };
  // Counts the space of a write as used, from its admission until the index counts it.
  using Claim = std::unique_ptr<SpaceBudget, Releaser>;

  // `capacity_bytes` and `max_index_bytes` are those of TargetOptions.
  SpaceBudget(std::string directory, uint64_t capacity_bytes, uint64_t max_index_bytes,
              const MediaProfile& profile, const BlobIndex& index)
      : directory_(std::move(directory)),
        configured_capacity_(capacity_bytes),
        configured_index_bytes_(max_index_bytes),
        profile_(profile),
        index_(index) {}

  // Asks the file system for its free space. The getters repeat that in the background.
  Task<Status> query_disk_space();
  bool is_limited_by_file_system() const {
    return configured_capacity_ == 0 || usable_bytes_ < configured_capacity_;
  }

  uint64_t get_capacity();
  // What compaction may use. It does not depend on the configured capacity, which may have been lowered.
  uint64_t get_compaction_bytes() const;
  // The unused part of the capacity.
  uint64_t get_free_bytes();
  // What resync may use.
  uint64_t get_resync_bytes();
  // What client writes may use.
  uint64_t get_client_bytes();
  // The same after compaction.
  uint64_t get_available_bytes();
  // The free entries of the index, each as an equal share of the capacity. It limits the three values above.
  // Resync has kResyncIndexFactor times the entries of clients.
  uint64_t get_index_room(bool is_for_client);
  // See TargetInfo::min_blob_bytes. Zero if the index has no limit.
  uint64_t get_min_blob_bytes();
  // The size of the reserve that only resync and compaction may use.
  uint64_t get_resync_reserve();
  // The part of that reserve that is free after compaction.
  uint64_t get_free_reserve();
  // The part of PoolInfo::reserved_bytes that is free.
  uint64_t get_reserved_bytes();
  void set_reserved_bytes(uint64_t byte_count) { reserved_bytes_ = byte_count; }
  Claim claim_space(uint64_t byte_count);
  uint64_t get_claimed_bytes() const { return claimed_bytes_; }

  // Only a segment with a single record is larger.
  uint64_t get_segment_size_limit();
  // Bounds the hole at the end of an open segment. Where a hole takes space, a thousand targets on one file
  // system then do not take all of it.
  uint64_t get_extension_limit();

 private:
  Task<> refresh_disk_space();
  uint64_t get_reclaimable_bytes() const;
  // Returns the number of index entries at which client writes stop, if there is a limit.
  std::optional<uint64_t> get_client_entry_limit();

  std::string directory_;
  uint64_t configured_capacity_;
  uint64_t configured_index_bytes_;
  MediaProfile profile_;
  const BlobIndex& index_;
  uint64_t claimed_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t usable_bytes_ = 0;  // The part of the file system that other files leave to the target.
  TimePoint next_query_time_ = TimePoint::max();
  TaskGroup refresh_task_;
};

// Returns `value - amount`, or 0 if that is negative.
constexpr uint64_t subtract_saturating(uint64_t value, uint64_t amount) {
  return value > amount ? value - amount : 0;
}

}  // namespace ridge::storage
