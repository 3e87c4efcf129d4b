#include "storage/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "storage/state_file.h"

namespace ridge::storage {
namespace {

constexpr Duration kSaveInterval = 30s;
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 10min;
// Scrub takes one part in this many of the time of a rotating disk that has other work.
constexpr uint64_t kBusyDiskShareDivisor = 10;

std::string get_state_path(const TargetDirectory& directory) { return directory.get_path() + "/scrub"; }

}  // namespace

Task<ScrubState> Scrubber::load_state(const TargetDirectory& directory) {
  const Result<ScrubState> state = co_await read_state_file<ScrubState>(get_state_path(directory));
  co_return state ? *state : ScrubState{};
}

Scrubber::Scrubber(Engine& engine, const TargetOptions& options, ScrubState state)
    : engine_(engine),
      interval_(options.scrub_interval),
      bytes_per_second_(options.scrub_bytes_per_second),
      state_(state) {
  tasks_.spawn(run_passes());
  tasks_.spawn(retry_damaged_blobs());
}

Duration Scrubber::get_read_duration(uint64_t byte_count) const {
  return Duration(Duration(1s).count() * (kFlashProfile.read_cost + byte_count) / bytes_per_second_);
}

Duration Scrubber::compute_read_interval(uint64_t byte_count) {
  const uint64_t transfer_count = engine_.scheduler.get_transfer_count();
  const bool has_other_work = transfer_count > std::exchange(last_transfer_count_, transfer_count) + 1;
  if (!engine_.profile.is_rotational || !has_other_work || RIDGE_IS_BUG_PLANTED("scrub-ignores-other-work"))
    return get_read_duration(byte_count);
  // The head seeks to the blobs and back.
  const Duration disk_time = kSeekTime * (2 * kSeekCost + byte_count) / kSeekCost;
  return std::max<Duration>(get_read_duration(byte_count), kBusyDiskShareDivisor * disk_time);
}

// Clients do not read a blob that its shard lists as missing, so they cannot detect that an error has ended.
Task<> Scrubber::retry_damaged_blobs() {
  const absl::btree_set<BlobId>& blob_ids = engine_.index.get_damaged_blob_ids();
  Condition& damage_found = engine_.index.get_damage_condition();
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (co_await damage_found.wait_until(blob_ids.empty() ? TimePoint::max() : get_time() + delay)) {
      delay = kMinRetryDelay;
      co_await sleep_for(delay);
    }
    for (auto entry = blob_ids.begin(); entry != blob_ids.end();) {
      const BlobId blob_id = *entry;
      const TimePoint end_time = get_time() + get_read_duration(engine_.index.find_blob(blob_id)->blob_size);
      // The reader records the result in the index.
      std::ignore = co_await engine_.reader.read_blob(blob_id, DiskClass::kScrub);
      co_await sleep_until(end_time);
      entry = blob_ids.upper_bound(blob_id);
    }
  }
}

void Scrubber::request_pass(uint64_t sequence) {
  if (sequence <= state_.started_sequence) return;
  state_.started_sequence = sequence;
  // A running pass starts again, because damage may have occurred behind its position.
  begin_pass();
}

void Scrubber::begin_pass() {
  const BlobIndex::SegmentMap& segments = engine_.index.get_segments();
  state_ = {.is_running = true,
            .started_sequence = state_.started_sequence,
            .completed_sequence = state_.completed_sequence,
            .final_segment_id = segments.empty() ? SegmentId{} : segments.rbegin()->first,
            .finish_time = state_.finish_time};
  ++begun_pass_count_;
  is_superblock_due_ = true;
  next_save_time_ = get_time();
  requested_.notify_all();
}

Task<> Scrubber::run_passes() {
  if (state_.finish_time == WallTime()) {
    state_.finish_time = get_runtime().get_wall_time();
    co_await save_state();
  }
  while (true) {
    if (!state_.is_running) {
      const Duration age = std::clamp(get_runtime().get_wall_time() - state_.finish_time, 0ns, interval_);
      // The jitter keeps the targets of a cluster from starting together.
      if (!co_await requested_.wait_for(interval_ - age + get_random_duration(0s, interval_ / 8)))
        begin_pass();
      continue;
    }
    if (std::exchange(is_superblock_due_, false)) {
      const Status status = co_await engine_.run_maintenance(engine_.directory->rewrite_superblock());
      engine_.directory->record_write_status(status);
      if (!status) spdlog::warn("cannot rewrite the superblock: {}", status.error().message);
      continue;
    }
    if (get_time() >= next_save_time_) {
      co_await save_state();
      continue;
    }
    const auto segment = engine_.index.get_segments().upper_bound(state_.last_segment_id);
    if (segment != engine_.index.get_segments().end() && segment->first <= state_.final_segment_id) {
      co_await scrub_segment(segment->first);
      continue;
    }
    state_.is_running = false;
    state_.completed_sequence = state_.started_sequence;
    state_.finish_time = get_runtime().get_wall_time();
    co_await save_state();
  }
}

// Returns early if another pass begins.
Task<> Scrubber::scrub_segment(SegmentId segment_id) {
  const uint64_t pass_count = begun_pass_count_;
  // An open handle would hide the loss of the file.
  engine_.directory->close_segment(segment_id);
  const std::vector<IndexedBlob> all_blobs =
      co_await engine_.reader.list_segment_blobs(segment_id, DiskClass::kScrub);
  for (std::span<const IndexedBlob> remaining_blobs = all_blobs; !remaining_blobs.empty();) {
    const std::span<const IndexedBlob> blobs =
        take_read_group(remaining_blobs, engine_.profile.max_read_group_size);
    const TimePoint start_time = get_time();
    const std::vector<Result<Record>> records = co_await engine_.reader.read_group(blobs, DiskClass::kScrub);
    if (pass_count != begun_pass_count_) co_return;
    uint64_t damaged_count = 0;
    bool has_unread_blob = false;
    for (size_t index = 0; index < blobs.size(); ++index) {
      if (records[index] || !engine_.index.is_current(blobs[index])) continue;
      const bool is_damaged = engine_.index.get_damaged_blob_ids().contains(blobs[index].blob_id);
      damaged_count += is_damaged;
      has_unread_blob |= !is_damaged;
    }
    // An error such as a lack of descriptors says nothing about the blob, so the group is read again.
    if (has_unread_blob) {
      remaining_blobs = {blobs.data(), blobs.size() + remaining_blobs.size()};
      co_await sleep_for(kMinRetryDelay);
      continue;
    }
    for (const IndexedBlob& blob : blobs) state_.scrubbed_bytes += blob.location.blob_size;
    state_.damaged_blob_count += damaged_count;
    co_await sleep_until(start_time + compute_read_interval(blobs.back().location.get_end_offset() -
                                                            blobs.front().location.offset));
  }
  if (pass_count == begun_pass_count_) state_.last_segment_id = segment_id;
}

// A failure only means that a restart repeats some work.
Task<> Scrubber::save_state() {
  next_save_time_ = get_time() + kSaveInterval;
  if (engine_.directory->get_write_failure()) co_return;
  // A pass that resumes at this position does not find the earlier damage again.
  co_await engine_.damage_file.wait_for_write();
  Status status = co_await engine_.directory->check_presence();
  if (status)
    status = co_await engine_.run_maintenance(write_state_file(get_state_path(*engine_.directory), state_));
  if (!status) spdlog::warn("cannot save the scrub position: {}", status.error().message);
}

}  // namespace ridge::storage
