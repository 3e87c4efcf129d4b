#include "transfer/write_planner.h"

namespace ridge {
namespace {

// Idle disks are fast for the first megabytes of a burst, so the copies in progress start at this size. They
// may grow by this fraction of what the disks have taken without saturating.
constexpr uint64_t kInitialWindowBytes = 3 * kMiB;
constexpr uint64_t kWindowGrowthDivisor = 4;
// Redundancy up to this share of the data is stored even on saturated disks and links. It covers 8+3 parity.
constexpr uint64_t kUnconditionalSharePercent = 38;
// Storing this much costs a saturated server less than the requests of a later resync.
constexpr uint64_t kMaxUndeferredBytes = 4 * kKiB;

bool is_unconditional(uint64_t byte_count, uint64_t redundancy_bytes) {
  return 100 * redundancy_bytes <= kUnconditionalSharePercent * byte_count;
}

bool is_whole_chunk(const FileLayout& layout, const ChunkData& chunk_data) {
  const uint64_t old_length = intersect_range(get_chunk_range(chunk_data.index), {0, layout.size}).size();
  return chunk_data.ranges.front().begin == 0 && chunk_data.ranges.front().end >= old_length;
}

}  // namespace

WritePlan WritePlanner::plan_write(const FileLayout& layout, const ChunkData& chunk_data) const {
  const uint64_t byte_count = chunk_data.data.size();
  if (layout.sync_mode == SyncMode::kImmediate || byte_count < shape_.immediate_below_bytes ||
      byte_count > shape_.immediate_above_bytes) {
    return {.is_striped = true, .timing = RedundancyTiming::kBeforeCommit};
  }
  if (byte_count < shape_.unstriped_below_bytes) return {};
  return {.is_striped = true, .timing = choose_background_timing(layout, chunk_data)};
}

RedundancyTiming WritePlanner::choose_background_timing(const FileLayout& layout,
                                                        const ChunkData& chunk_data) const {
  const uint64_t byte_count = chunk_data.data.size();
  const uint64_t redundancy_bytes = get_redundancy_bytes(layout, byte_count);
  if (redundancy_bytes == 0 || !has_buffer_space(redundancy_bytes) ||
      connection_.get_settings().is_resync_paused)
    return RedundancyTiming::kByServers;
  if (is_unconditional(byte_count, redundancy_bytes)) return RedundancyTiming::kWithFirstCopy;
  // A patch cannot update a stale copy, and the servers merge the patches of a busy file before they encode
  // them.
  if (has_stale_mirror(layout) && !is_whole_chunk(layout, chunk_data)) return RedundancyTiming::kByServers;
  if (!disks_.is_current()) return RedundancyTiming::kAfterFirstCopy;
  if (redundancy_bytes <= kMaxUndeferredBytes) return RedundancyTiming::kWithFirstCopy;
  return can_store_now(redundancy_bytes) ? RedundancyTiming::kWithFirstCopy : RedundancyTiming::kByServers;
}

WritePlanner::BufferCharge WritePlanner::charge_buffer(uint64_t byte_count, uint64_t redundancy_bytes) {
  const uint64_t window_bytes = is_unconditional(byte_count, redundancy_bytes) ? 0 : redundancy_bytes;
  background_bytes_ += redundancy_bytes;
  window_bytes_ += window_bytes;
  return {this, {redundancy_bytes, window_bytes}};
}

void WritePlanner::ChargeReleaser::operator()(WritePlanner* planner) const {
  planner->background_bytes_ -= redundancy_bytes;
  planner->window_bytes_ -= window_bytes;
}

bool WritePlanner::can_store_now(uint64_t redundancy_bytes) const {
  return !disks_.are_disks_saturated() && !link_monitor_.is_saturated() &&
         window_bytes_ < kInitialWindowBytes + disks_.get_unsaturated_bytes() / kWindowGrowthDivisor &&
         has_buffer_space(redundancy_bytes);
}

}  // namespace ridge
