#include "storage/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assertion.h"
#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

// journal/052-compaction.md has the reasons for these values.
constexpr Duration kCheckInterval = 1s;
constexpr Duration kRetryDelay = 10s;
// A segment that lost a blob this recently is likely to lose more.
constexpr Duration kDeletionQuietTime = 2s;
constexpr Duration kLoadWindow = 15s;
constexpr uint64_t kBusyByteCount = 1 * kMiB;
// Writes that go on for longer are a continuous load, which compaction cannot wait out.
constexpr Duration kMaxBurstDuration = 15min;
// Of the capacity. With less free space, compaction does not wait for a burst.
constexpr double kMinFreeFraction = 0.05;
constexpr double kMaxStoredToLiveRatio = 1.09;
constexpr double kMinGarbageFraction = 0.02;
// Two consecutive batches of one rewrite hold at least 256 KiB, and less than 8 KiB of padding.
constexpr double kMaxRewritePaddingFraction = 0.04;
constexpr double kBusyGarbageFraction = 0.5;
constexpr double kUrgentGarbageFraction = 0.8;
constexpr size_t kMaxAppendRecordCount = 8192;

double compute_fraction(uint64_t part, uint64_t total) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(total, 1));
}

double get_garbage_fraction(const SegmentInfo& segment) {
  return segment.blob_count == 0 ? 1 : compute_fraction(segment.get_garbage_bytes(), segment.stored_bytes);
}

// Whether rewriting the segment would free space. It is false for the result of one rewrite, so that
// compaction ends.
bool has_reclaimable_space(const SegmentInfo& segment) {
  if (segment.state == SegmentState::kPinned) return false;
  if (segment.blob_count == 0) return true;
  const bool is_open = segment.state == SegmentState::kOpen;
  const uint64_t garbage_bytes = segment.get_garbage_bytes();
  if (segment.is_compaction_output) {
    // The last batch and the footer each end with padding. Merging many small segments leaves more.
    const uint64_t excess_bytes = subtract_saturating(garbage_bytes, (is_open ? 1 : 2) * kDiskBlockSize);
    return compute_fraction(excess_bytes, segment.stored_bytes) > kMaxRewritePaddingFraction;
  }
  return get_garbage_fraction(segment) >= kMinGarbageFraction &&
         (!is_open || garbage_bytes >= kDiskBlockSize);
}

}  // namespace

Compactor::Compactor(Engine& engine) : engine_(engine), window_start_time_(get_time()) {
  tasks_.spawn(run_compactions());
}

Task<> Compactor::run_compactions() {
  BlobIndex& index = engine_.index;
  while (!engine_.directory->get_write_failure()) {
    update_load();
    if (const std::optional<SegmentId> segment_id = select_segment()) {
      is_compacting_ = true;
      const Status status = co_await compact_segment(*segment_id);
      is_compacting_ = false;
      if (!status) {
        spdlog::warn("cannot compact {} now: {}", engine_.directory->get_segment_path(*segment_id),
                     status.error().message);
        index.get_segment(*segment_id).retry_time = get_time() + kRetryDelay;
      }
      continue;
    }
    const bool has_excess = has_excess_garbage();
    const bool has_deferred_work = std::ranges::any_of(index.get_segments(), [&](const auto& entry) {
      return has_reclaimable_space(entry.second) && (has_excess || entry.second.blob_count == 0);
    });
    is_space_requested_ = false;
    if (!has_deferred_work) co_await index.get_change_condition().wait();
    if (!is_space_requested_) co_await space_requested_.wait_for(kCheckInterval);
  }
}

bool Compactor::request_space() {
  if (is_compacting_) return true;
  if (engine_.directory->get_write_failure() || !select_segment()) return false;
  if (!std::exchange(is_space_requested_, true)) {
    space_requested_.notify_all();
    engine_.index.get_change_condition().notify_all();
  }
  return true;
}

void Compactor::update_load() {
  const uint64_t byte_count = engine_.writer.get_new_byte_count();
  const bool is_window_busy = byte_count - window_start_byte_count_ >= kBusyByteCount;
  const bool has_window_ended = get_time() >= window_start_time_ + kLoadWindow;
  if (!is_window_busy && !has_window_ended) return;
  if (!is_busy_ || has_window_ended) busy_start_time_ = get_time();
  is_busy_ = is_window_busy;
  window_start_time_ = get_time();
  window_start_byte_count_ = byte_count;
}

bool Compactor::should_yield_to_burst() {
  const uint64_t free_bytes = engine_.budget.get_client_bytes();
  return is_busy_ && get_time() < busy_start_time_ + kMaxBurstDuration &&
         free_bytes >= engine_.index.get_garbage_bytes() &&
         compute_fraction(free_bytes, engine_.budget.get_capacity()) >= kMinFreeFraction;
}

bool Compactor::has_excess_garbage() {
  const BlobIndex& index = engine_.index;
  return compute_fraction(index.get_garbage_bytes(), index.get_stored_bytes()) >= kMinGarbageFraction &&
         (compute_fraction(index.get_stored_bytes(), index.get_live_bytes()) > kMaxStoredToLiveRatio ||
          engine_.budget.get_client_bytes() < index.get_garbage_bytes());
}

bool Compactor::is_worth_compacting(const SegmentInfo& segment, bool is_space_low) const {
  const double garbage_fraction = get_garbage_fraction(segment);
  if (is_space_low || garbage_fraction >= kUrgentGarbageFraction) return true;
  if (get_time() < segment.last_deletion_time + kDeletionQuietTime) return false;
  return !is_busy_ || garbage_fraction >= kBusyGarbageFraction;
}

// Returns the eligible segment with the highest fraction of garbage.
std::optional<SegmentId> Compactor::select_segment() {
  const bool may_move_blobs = has_excess_garbage() && !should_yield_to_burst();
  const bool is_space_low = engine_.budget.get_client_bytes() < engine_.index.get_garbage_bytes();
  const uint64_t free_bytes = engine_.budget.get_compaction_bytes();
  std::optional<SegmentId> best_id;
  double best_fraction = 0;
  for (const auto& [segment_id, segment] : engine_.index.get_segments()) {
    const double fraction = get_garbage_fraction(segment);
    if (fraction <= best_fraction || !has_reclaimable_space(segment) || get_time() < segment.retry_time)
      continue;
    // A new segment is empty only until its first batch is durable.
    if (segment.state == SegmentState::kOpen && segment.stored_bytes == 0) continue;
    const uint64_t required_bytes = segment.needed_bytes + segment.needed_bytes / 128 + 4 * kDiskBlockSize;
    if (segment.blob_count > 0 &&
        (!may_move_blobs || required_bytes > free_bytes || !is_worth_compacting(segment, is_space_low))) {
      continue;
    }
    best_id = segment_id;
    best_fraction = fraction;
  }
  return best_id;
}

Task<Status> Compactor::compact_segment(SegmentId segment_id) {
  RIDGE_RECORD_BRANCH("segment compacted");
  BlobIndex& index = engine_.index;
  engine_.writer.request_seal(segment_id);
  while (index.get_segment(segment_id).state != SegmentState::kSealed) {
    if (engine_.directory->get_write_failure()) co_return *engine_.directory->get_write_failure();
    co_await index.get_change_condition().wait_for(kCheckInterval);
  }
  if (index.get_segment(segment_id).blob_count > 0) RIDGE_CO_TRY(co_await move_blobs(segment_id));
  RIDGE_ASSERT(index.get_segment(segment_id).blob_count == 0);
  RIDGE_CO_TRY(co_await engine_.directory->remove_segment(segment_id));
  index.erase_segment(segment_id);
  co_return {};
}

// A damaged blob keeps the segment until it is readable or its shard has deleted it, because its intact
// blocks may be the only copy.
Task<Status> Compactor::move_blobs(SegmentId segment_id) {
  const std::vector<IndexedBlob> all_blobs =
      co_await engine_.reader.list_segment_blobs(segment_id, DiskClass::kCompaction);
  const uint64_t max_append_size =
      std::min(engine_.profile.max_batch_size, engine_.budget.get_segment_size_limit()) / 2;
  NewRecordList pending_records;
  uint64_t pending_size = 0;
  Status read_status;
  for (std::span<const IndexedBlob> remaining_blobs = all_blobs; !remaining_blobs.empty();) {
    const std::span<const IndexedBlob> blobs =
        take_read_group(remaining_blobs, engine_.profile.max_read_group_size);
    std::vector<Result<Record>> records = co_await engine_.reader.read_group(blobs, DiskClass::kCompaction);
    for (size_t position = 0; position < blobs.size(); ++position) {
      const IndexedBlob& blob = blobs[position];
      Result<Record>& record = records[position];
      if (!engine_.index.is_current(blob)) continue;
      if (!record) {
        read_status = record.error();
        continue;
      }

      const uint64_t size = get_stored_size(blob.location.blob_size);
      if (pending_size + size > max_append_size || pending_records.size() == kMaxAppendRecordCount) {
        RIDGE_CO_TRY(
            co_await append_records(std::exchange(pending_records, {}), std::exchange(pending_size, 0)));
      }
      // A slice would keep the whole read buffer, with its garbage, in memory.
      record->data = Bytes::copy_from(record->data.flatten().view());
      pending_records.push_back({std::move(*record), blob.location});
      pending_size += size;
    }
  }
  RIDGE_CO_TRY(co_await append_records(std::move(pending_records), pending_size));
  co_return read_status;
}

Task<Status> Compactor::append_records(NewRecordList records, uint64_t byte_count) {
  if (records.empty()) co_return {};
  const SpaceBudget::Claim claim = engine_.budget.claim_space(byte_count);
  const DiskScheduler::Permit permit =
      co_await engine_.scheduler.acquire_write(DiskClass::kCompaction, byte_count);
  co_return co_await engine_.writer.append_records(std::move(records), DataAge::kOld);
}

}  // namespace ridge::storage
