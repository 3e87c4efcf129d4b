#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "protocol/storage_messages.h"
#include "runtime/runtime.h"

namespace ridge::storage {

// Measures how fast a disk writes, so that a writer can tell a slow disk from one with a long queue.
class WriteMeter {
 public:
  explicit WriteMeter(uint64_t max_batch_size) : max_batch_size_(max_batch_size) {}

  // Counts a write as in progress until the result is destroyed.
  [[nodiscard]] auto track_write(uint64_t byte_count) {
    active_bytes_ += byte_count;
    if (writes_.empty()) batch_bytes_ = byte_count;
    const auto write = writes_.insert(writes_.end(), {byte_count, completed_bytes_, get_time()});
    return absl::Cleanup([this, write] { finish_write(write); });
  }

  // These two return the fields of GetTargetLoadReply.
  WriteSample get_oldest_write() const;
  WriteSample get_mean_write() const { return mean_write_; }

 private:
  struct Write {
    uint64_t byte_count = 0;
    uint64_t completed_bytes = 0;  // Of all writes, at `start_time`.
    TimePoint start_time;
  };

  void finish_write(std::list<Write>::iterator write);

  uint64_t max_batch_size_;
  std::list<Write> writes_;
  uint64_t active_bytes_ = 0;
  uint64_t batch_bytes_ = 0;  // Those of `active_bytes_` that were waiting when the running batch started.
  uint64_t completed_bytes_ = 0;
  WriteSample mean_write_;
};

}  // namespace ridge::storage
