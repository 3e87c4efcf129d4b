#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"
#include "runtime/file_system.h"
#include "runtime/flush_aligner.h"
#include "runtime/synchronization.h"

namespace ridge::storage {

// Bounds the bytes of writes and background reads that all targets of one disk have in flight, so that a
// client's read finds a short device queue. Transfers start in the order of their arrival. See
// journal/054-disk-window.md.
//
// Each transfer takes the next range of a byte sequence, and starts once that range begins within the window
// after the latest completed range. Nothing is locked or has to be returned, so a process may be
// killed or paused at any point. The bound is exceeded while transfers complete out of order.
class DiskWindow {
 public:
  // The window grows to what the disk transfers in this time.
  static constexpr Duration kQueueDuration = 5ms;
  // The window doubles for each such interval without a completion, to pass the ranges of dead processes.
  static constexpr Duration kStallInterval = 100ms;

  struct Releaser {
    void operator()(DiskCounters* counters) const;

    uint64_t end_position;
  };
  // Hold it until the transfer has completed. The window must outlive it.
  using Permit = std::unique_ptr<DiskCounters, Releaser>;

  // With a `min_window_size` of 0, nothing waits and `counters` may be null.
  DiskWindow(std::shared_ptr<DiskCounters> counters, uint64_t min_window_size)
      : counters_(std::move(counters)), min_window_size_(min_window_size) {}

  void record_client_read();
  // Never waits if the disk has no other transfer pending, or no recent client read: the window costs
  // throughput.
  Task<Permit> admit_transfer(uint64_t byte_count);
  // Like admit_transfer(), but concurrent calls share one range, and only the first of them polls.
  Task<Permit> admit_read(uint64_t byte_count);
  // Whether the transfer that was admitted last had to wait.
  bool is_contended() const { return is_contended_; }
  Task<> wait_for_flush_time() { return flush_aligner_.wait_for_flush_time(); }

 private:
  std::shared_ptr<DiskCounters> counters_;
  uint64_t min_window_size_;
  FlushAligner flush_aligner_{counters_};
  bool is_contended_ = false;
  Semaphore read_mutex_{1};
  uint64_t waiting_read_bytes_ = 0;
  uint64_t read_credit_bytes_ = 0;  // The unused part of the last range for reads.
};

}  // namespace ridge::storage
