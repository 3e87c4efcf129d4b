#pragma once

#include <sys/types.h>

#include <utility>

#include "base/units.h"

namespace ridge {

// Detects that several threads transfer large blocks at once. Their copies then gain from other cores. A lone
// thread waits for each copy, so a thread switch would only add to its latency.
class StreamDetector {
 public:
  void record_transfer(pid_t thread_id, size_t byte_count) {
    if (byte_count >= kMinBlockSize && std::exchange(last_thread_id_, thread_id) != thread_id) {
      remaining_transfer_count_ = kWindowTransferCount;
    } else if (remaining_transfer_count_ > 0) {
      --remaining_transfer_count_;
    }
  }
  bool has_concurrent_streams() const { return remaining_transfer_count_ > 0; }

 private:
  static constexpr size_t kMinBlockSize = 256 * kKiB;
  static constexpr int kWindowTransferCount = 32;

  pid_t last_thread_id_ = 0;
  int remaining_transfer_count_ = 0;
};

}  // namespace ridge
