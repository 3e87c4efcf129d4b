#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <map>

#include "layout/ranges.h"
#include "runtime/task_group.h"

namespace ridge {

// Predicts the next reads of one handle, and loads them into the client's cache. It never supplies data, so a
// wrong prediction costs only bandwidth. It recognizes three patterns:
// - streams: reads that are close together and advance in one direction. Several may be interleaved;
// - a constant stride that is too long for a stream;
// - many other reads of a file that fits the cache.
class ReadAhead {
 public:
  using Loader = std::function<Task<>(ByteRange)>;

  // `budget` bounds the bytes that the client has loaded, or is loading, ahead of its readers.
  ReadAhead(Semaphore& budget, uint64_t cache_bytes, Loader load_range)
      : budget_(budget), cache_bytes_(cache_bytes), load_range_(std::move(load_range)) {}

  // Call it after the read has sent its own requests.
  void record_read(ByteRange range, uint64_t file_size);
  // True if the last read belonged to a stream.
  bool is_streaming() const { return !streams_.empty() && !streams_.front().loaded_range.empty(); }

 private:
  struct Prefetch {
    Semaphore::Permit permit;
    TaskGroup task;
  };
  using Prefetches = std::map<uint64_t, Prefetch>;  // By their first offset.

  struct Stream {
    ByteRange first_read;
    ByteRange last_read;
    uint32_t read_count = 1;
    ByteRange loaded_range;
    Prefetches prefetches;
  };

  // These two return false if the read does not fit their pattern.
  bool follow_stream(ByteRange range, uint64_t file_size);
  bool follow_stride(ByteRange range, uint64_t file_size);
  void load_surrounding_block(ByteRange range, uint64_t file_size);

  void load_window(Stream& stream, ByteRange window, bool is_forward);
  // Returns false if the budget is used up.
  bool start_prefetch(Prefetches& prefetches, ByteRange range);
  Task<> run_prefetch(Prefetch& prefetch, ByteRange range);
  Task<> release_budget_when_idle();

  Semaphore& budget_;
  const uint64_t cache_bytes_;
  const Loader load_range_;
  size_t loading_count_ = 0;  // The prefetches in progress.

  std::list<Stream> streams_;  // Most recently used first.

  uint64_t last_offset_ = 0;
  uint64_t stride_ = 0;  // Modulo 2^64.
  uint32_t stride_count_ = 0;
  Prefetches stride_prefetches_;

  uint32_t random_read_count_ = 0;
  absl::btree_set<uint64_t> loaded_block_offsets_;
  Prefetches block_prefetches_;

  TimePoint last_read_time_;
  TaskGroup idle_timer_;
};

}  // namespace ridge
