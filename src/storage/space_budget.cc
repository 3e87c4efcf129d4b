#include "storage/space_budget.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

// A target starts with segments of an eighth of the maximum size.
constexpr uint64_t kInitialSegmentDivisor = 8;
constexpr uint64_t kMinSegmentSize = 512 * kKiB;
// Covers the state files, and the padding of the batches and the footer that one compaction writes.
constexpr uint64_t kCompactionSlack = 128 * kKiB;
constexpr uint64_t kMaxResyncReserve = 16 * kGiB;
// A file system with more free space than this is asked less often.
constexpr uint64_t kAmpleDiskSpace = 4 * kGiB;
constexpr Duration kAmpleQueryInterval = 3s;
constexpr Duration kQueryInterval = 100ms;
// The measured memory of one entry of the index, with the unused slots of its B-tree.
constexpr uint64_t kIndexEntrySize = 35;
// The default index of a rotating disk lets clients fill it with the 256 KiB units of 2 MiB files in 8+2.
constexpr uint64_t kCapacityToIndexRatio = 6400;
constexpr uint64_t kMinDefaultIndexSize = 256 * kMiB;

}  // namespace

Task<Status> SpaceBudget::query_disk_space() {
  const uint64_t own_bytes = index_.get_stored_bytes();
  RIDGE_CO_ASSIGN(const DiskSpace space, co_await get_runtime().get_file_system().query_space(directory_));
  disk_bytes_ = space.total_bytes;
  usable_bytes_ = space.available_bytes + std::min(own_bytes, index_.get_stored_bytes());
  next_query_time_ =
      get_time() + (space.available_bytes > kAmpleDiskSpace ? kAmpleQueryInterval : kQueryInterval);
  co_return {};
}

Task<> SpaceBudget::refresh_disk_space() {
  next_query_time_ = get_time() + kQueryInterval;
  // If the query fails, the last values stay, and a write reports the cause.
  std::ignore = co_await query_disk_space();
}

uint64_t SpaceBudget::get_capacity() {
  if (get_time() >= next_query_time_ && refresh_task_.size() == 0) refresh_task_.spawn(refresh_disk_space());
  return configured_capacity_ == 0 ? disk_bytes_ : std::min(configured_capacity_, disk_bytes_);
}

uint64_t SpaceBudget::get_compaction_bytes() const {
  return subtract_saturating(usable_bytes_, index_.get_stored_bytes() + claimed_bytes_);
}

uint64_t SpaceBudget::get_free_bytes() {
  const uint64_t capacity_bytes = get_capacity();
  return subtract_saturating(std::min(capacity_bytes, usable_bytes_),
                             index_.get_stored_bytes() + claimed_bytes_);
}

uint64_t SpaceBudget::get_resync_bytes() {
  return std::min(subtract_saturating(get_free_bytes(), get_segment_size_limit() + kCompactionSlack),
                  get_index_room(false));
}

std::optional<uint64_t> SpaceBudget::get_client_entry_limit() {
  if (configured_index_bytes_ != 0) return configured_index_bytes_ / kIndexEntrySize;
  if (!profile_.is_rotational) return std::nullopt;
  return std::max(get_capacity() / kCapacityToIndexRatio, kMinDefaultIndexSize) / kIndexEntrySize;
}

uint64_t SpaceBudget::get_index_room(bool is_for_client) {
  const std::optional<uint64_t> client_count = get_client_entry_limit();
  if (!client_count || (!is_for_client && RIDGE_IS_BUG_PLANTED("resync-ignores-index-limit")))
    return UINT64_MAX;
  const uint64_t max_count = *client_count * (is_for_client ? 1 : kResyncIndexFactor);
  return subtract_saturating(max_count, index_.get_blobs().size()) *
         divide_rounding_up(get_capacity(), *client_count);
}

uint64_t SpaceBudget::get_min_blob_bytes() {
  const std::optional<uint64_t> client_count = get_client_entry_limit();
  return client_count ? divide_rounding_up(get_capacity(), *client_count * kReservedIndexFactor) : 0;
}

uint64_t SpaceBudget::get_resync_reserve() {
  // Other files can occupy most of the file system.
  return std::min((index_.get_stored_bytes() + claimed_bytes_ + get_free_bytes()) / 16, kMaxResyncReserve);
}

uint64_t SpaceBudget::get_reserved_bytes() {
  return std::min(subtract_saturating(get_resync_bytes(), get_resync_reserve()), reserved_bytes_);
}

uint64_t SpaceBudget::get_client_bytes() {
  return std::min(subtract_saturating(get_resync_bytes(), get_resync_reserve() + reserved_bytes_),
                  get_index_room(true));
}

uint64_t SpaceBudget::get_reclaimable_bytes() const {
  // Compaction leaves up to 4% of garbage.
  return subtract_saturating(index_.get_garbage_bytes(), index_.get_stored_bytes() / 25 + kCompactionSlack);
}

uint64_t SpaceBudget::get_free_reserve() {
  return std::min(get_resync_reserve(), get_resync_bytes() + get_reclaimable_bytes());
}

uint64_t SpaceBudget::get_available_bytes() {
  return std::min(subtract_saturating(get_resync_bytes() + get_reclaimable_bytes(),
                                      get_resync_reserve() + reserved_bytes_),
                  get_index_room(true));
}

SpaceBudget::Claim SpaceBudget::claim_space(uint64_t byte_count) {
  claimed_bytes_ += byte_count;
  return {this, {byte_count}};
}

uint64_t SpaceBudget::get_segment_size_limit() {
  const uint64_t limit =
      std::clamp(index_.get_stored_bytes() / 8, profile_.max_segment_size / kInitialSegmentDivisor,
                 profile_.max_segment_size);
  return std::min(limit, std::max(get_capacity() / 48, kMinSegmentSize));
}

uint64_t SpaceBudget::get_extension_limit() {
  return std::min(get_resync_bytes(), subtract_saturating(usable_bytes_, index_.get_stored_bytes()) / 2048);
}

}  // namespace ridge::storage
