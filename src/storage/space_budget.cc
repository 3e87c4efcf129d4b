#include "storage/space_budget.h"

#include <algorithm>

namespace ridge::storage {
namespace {

constexpr uint64_t kInitialSegmentSize = 32 * kMiB;
constexpr uint64_t kMinSegmentSize = 512 * kKiB;
// Covers the state files, and the padding of the batches and the footer that one compaction writes.
constexpr uint64_t kCompactionSlack = 128 * kKiB;
constexpr uint64_t kMaxResyncReserve = 16 * kGiB;
// A file system with more free space than this is not asked again for kDiskSpaceLifetime.
constexpr uint64_t kAmpleDiskSpace = 4 * kGiB;
constexpr Duration kDiskSpaceLifetime = 100ms;

}  // namespace

const DiskSpace& SpaceBudget::get_disk_space() {
  if (get_time() < disk_space_expiry_time_) return disk_space_;
  // If the query fails, the last values stay, and a write reports the cause.
  if (const Result<DiskSpace> space = get_runtime().get_file_system().get_space(directory_))
    disk_space_ = *space;
  if (disk_space_.available_bytes > kAmpleDiskSpace)
    disk_space_expiry_time_ = get_time() + kDiskSpaceLifetime;
  return disk_space_;
}

uint64_t SpaceBudget::get_capacity() {
  const uint64_t total_bytes = get_disk_space().total_bytes;
  return configured_capacity_ == 0 ? total_bytes : std::min(configured_capacity_, total_bytes);
}

uint64_t SpaceBudget::get_free_bytes() {
  const uint64_t free_bytes = std::min(subtract_saturating(get_capacity(), index_.get_stored_bytes()),
                                       get_disk_space().available_bytes + preallocated_bytes_);
  return subtract_saturating(free_bytes, claimed_bytes_);
}

uint64_t SpaceBudget::get_resync_bytes() {
  return subtract_saturating(get_free_bytes(), get_segment_size_limit() + kCompactionSlack);
}

uint64_t SpaceBudget::get_resync_reserve() {
  // Other files can occupy most of the file system.
  return std::min((index_.get_stored_bytes() + claimed_bytes_ + get_free_bytes()) / 16, kMaxResyncReserve);
}

uint64_t SpaceBudget::get_reserved_bytes() {
  return std::min(subtract_saturating(get_resync_bytes(), get_resync_reserve()), reserved_bytes_);
}

uint64_t SpaceBudget::get_client_bytes() {
  return subtract_saturating(get_resync_bytes(), get_resync_reserve() + reserved_bytes_);
}

SpaceBudget::Claim SpaceBudget::claim_space(uint64_t byte_count) {
  claimed_bytes_ += byte_count;
  return {this, {byte_count}};
}

uint64_t SpaceBudget::get_segment_size_limit() {
  const uint64_t limit = std::clamp(index_.get_stored_bytes() / 8, kInitialSegmentSize, kMaxSegmentSize);
  return std::min(limit, std::max(get_capacity() / 16, kMinSegmentSize));
}

uint64_t SpaceBudget::get_preallocation_limit() {
  return std::min(get_resync_bytes(), get_disk_space().available_bytes / 2048);
}

}  // namespace ridge::storage
