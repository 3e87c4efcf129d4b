#include "client/read_ahead.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/units.h"

namespace ridge {
namespace {

// The unit size of a full chunk at 8+2, so that a block comes from one server.
constexpr uint64_t kBlockSize = 1 * kMiB;
// Transferring this many bytes costs about as much as one more request.
constexpr uint64_t kMaxStreamGapBytes = 128 * kKiB;
constexpr uint64_t kMinStreamBytes = 32 * kKiB;
// A read at offset 0 is usually followed by the rest of a header or of the file.
constexpr uint64_t kMinFirstWindowBytes = 256 * kKiB;
constexpr uint64_t kMaxWindowBytes = 32 * kMiB;
constexpr size_t kMaxStreamCount = 32;
constexpr uint32_t kMaxStridePrefetchCount = 64;
constexpr uint32_t kMinRandomReadCount = 16;
// An idle handle returns its share of the budget after this time.
constexpr Duration kIdleTimeout = 2s;

}  // namespace

void ReadAhead::record_read(ByteRange range, uint64_t file_size) {
  range = intersect_range(range, {0, file_size});
  if (range.empty() || range.size() == file_size) return;
  last_read_time_ = get_time();
  const bool is_stream = follow_stream(range, file_size);
  if (!is_stream && !follow_stride(range, file_size)) load_surrounding_block(range, file_size);
}

bool ReadAhead::follow_stream(ByteRange range, uint64_t file_size) {
  const auto match = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return range.begin <= stream.last_read.end + kMaxStreamGapBytes &&
           stream.last_read.begin <= range.end + kMaxStreamGapBytes;
  });
  if (match == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.pop_back();
    Stream& stream = streams_.emplace_front(range, range);
    if (range.begin != 0) return false;
    const uint64_t window_size = std::clamp(3 * range.size(), kMinFirstWindowBytes, kMaxWindowBytes);
    load_window(stream, {range.end, std::min(range.end + window_size, file_size)}, /*is_forward=*/true);
    return true;
  }
  streams_.splice(streams_.begin(), streams_, match);
  Stream& stream = *match;
  const bool is_adjacent = range.begin == std::exchange(stream.last_read, range).end;
  const bool is_forward = range.begin >= stream.first_read.begin;
  const uint64_t distance =
      is_forward ? range.begin - stream.first_read.begin : stream.first_read.begin - range.begin;
  if ((++stream.read_count < 3 && !is_adjacent) || distance < kMinStreamBytes) return true;

  const uint64_t window_size = std::min(2 * distance, kMaxWindowBytes);
  const uint64_t alignment = std::min(std::bit_ceil(window_size), kBlockSize);
  const ByteRange window =
      is_forward
          ? ByteRange{range.end, std::min(round_up(range.end + window_size, alignment), file_size)}
          : ByteRange{round_down(range.begin - std::min(range.begin, window_size), alignment), range.begin};
  load_window(stream, window, is_forward);
  return true;
}

void ReadAhead::load_window(Stream& stream, ByteRange window, bool is_forward) {
  // A read that has reached an unfinished prefetch may not have joined all of its requests yet.
  std::erase_if(stream.prefetches, [&](const auto& entry) {
    return (entry.first < window.begin || entry.first >= window.end) && entry.second.task.size() == 0;
  });
  ByteRange& loaded = stream.loaded_range;
  const uint64_t position = is_forward ? window.begin : window.end;
  if (position < loaded.begin || position > loaded.end) loaded = {position, position};
  while (is_forward ? loaded.end < window.end : loaded.begin > window.begin) {
    const ByteRange block =
        is_forward
            ? ByteRange{loaded.end, std::min(round_up(loaded.end + 1, kBlockSize), window.end)}
            : ByteRange{std::max(round_down(loaded.begin - 1, kBlockSize), window.begin), loaded.begin};
    // A stream that is far ahead leaves part of the budget to those that start later.
    const uint64_t lead_bytes = is_forward ? loaded.end - position : position - loaded.begin;
    if (budget_.get_available_count() < lead_bytes / 2 || !start_prefetch(stream.prefetches, block)) return;
    loaded = {std::min(loaded.begin, block.begin), std::max(loaded.end, block.end)};
  }
}

bool ReadAhead::follow_stride(ByteRange range, uint64_t file_size) {
  const uint64_t stride = range.begin - std::exchange(last_offset_, range.begin);
  if (std::exchange(stride_, stride) != stride) {
    stride_count_ = 0;
    stride_prefetches_.clear();
    return false;
  }
  stride_prefetches_.erase(range.begin - stride);
  stride_count_ = std::min(2 * stride_count_ + 2, kMaxStridePrefetchCount);
  const uint64_t count = std::min<uint64_t>(stride_count_, kMaxWindowBytes / range.size());
  for (uint64_t index = 1; index <= count; ++index) {
    const uint64_t offset = range.begin + index * stride;
    if (offset >= file_size ||
        !start_prefetch(stride_prefetches_, {offset, std::min(offset + range.size(), file_size)}))
      break;
  }
  return true;
}

void ReadAhead::load_surrounding_block(ByteRange range, uint64_t file_size) {
  if (file_size > cache_bytes_ || ++random_read_count_ < kMinRandomReadCount) return;
  const uint64_t offset = round_down(range.begin, kBlockSize);
  if (loaded_block_offsets_.contains(offset)) return;
  std::erase_if(block_prefetches_, [](const auto& entry) { return entry.second.task.size() == 0; });
  if (start_prefetch(block_prefetches_, {offset, std::min(offset + kBlockSize, file_size)}))
    loaded_block_offsets_.insert(offset);
}

bool ReadAhead::start_prefetch(Prefetches& prefetches, ByteRange range) {
  if (prefetches.contains(range.begin)) return true;
  if (budget_.get_available_count() < range.size()) return false;
  Prefetch& prefetch = prefetches[range.begin];
  prefetch.task.spawn(run_prefetch(prefetch, range));
  if (idle_timer_.size() == 0) idle_timer_.spawn(release_budget_when_idle());
  return true;
}

Task<> ReadAhead::run_prefetch(Prefetch& prefetch, ByteRange range) {
  prefetch.permit = co_await budget_.acquire(range.size());
  ++loading_count_;
  const absl::Cleanup finish_load = [this] { --loading_count_; };
  co_await load_range_(range);
}

Task<> ReadAhead::release_budget_when_idle() {
  // A cancelled prefetch would still be sent, and a reader that is only waiting for it would ask again.
  while (get_time() < last_read_time_ + kIdleTimeout || loading_count_ > 0)
    co_await sleep_until(std::max(last_read_time_ + kIdleTimeout, get_time() + kIdleTimeout / 4));
  streams_.clear();
  stride_prefetches_.clear();
  block_prefetches_.clear();
  loaded_block_offsets_.clear();
}

}  // namespace ridge
