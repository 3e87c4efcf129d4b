#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>

#include "runtime/fair_queue.h"
#include "runtime/synchronization.h"
#include "storage/elevator.h"
#include "storage/latency_window.h"
#include "storage/reader_windows.h"

namespace ridge::storage {

enum class DiskClass : uint8_t { kClientRead = 0, kClientWrite, kResync, kCompaction, kScrub };

// Bounds the work that one disk has in progress, and shares it between the classes by weight (start-time fair
// queueing), and within a class between users and clients. Whoever has no work leaves a share to the others.
// It must outlive its permits.
class DiskScheduler {
 public:
  // A cost is in bytes, and includes this or MediaProfile::read_cost. Writes share their device requests.
  static constexpr uint64_t kWriteCost = 4 * kKiB;
  // By DiskClass.
  static constexpr std::array<uint64_t, 5> kWeights = {8, 8, 4, 2, 1};

  struct Releaser {
    void operator()(DiskScheduler* scheduler);

    uint64_t cost = 0;
    bool is_reserved = false;
    TimePoint start_time;
    bool is_client_write = false;
    std::optional<LatencyWindow::Permit> window_permit;
    ReaderWindows::Permit reader_permit;
    Elevator::SweepPermit sweep_permit;
  };
  // Hold it until the operation has completed.
  using Permit = std::unique_ptr<DiskScheduler, Releaser>;

  explicit DiskScheduler(const MediaProfile& profile = kFlashProfile);

  // True if the elevator admits the class's reads of records.
  bool uses_sweeps(DiskClass disk_class) const { return elevator_ && disk_class != DiskClass::kClientRead; }
  // For a read of records.
  Task<Permit> acquire_extent_read(DiskClass disk_class, SegmentExtent extent, FlowId flow_id = {});
  Task<Permit> acquire_read(DiskClass disk_class, uint64_t byte_count, FlowId flow_id = {});
  Task<Permit> acquire_write(DiskClass disk_class, uint64_t byte_count, FlowId flow_id = {});

  // Null on flash.
  Elevator* get_elevator() { return elevator_ ? &*elevator_ : nullptr; }
  // Counts the calls of acquire_extent_read() and acquire_write().
  uint64_t get_transfer_count() const { return transfer_count_; }
  // Returns the cost of the permits that are held or waited for.
  uint64_t get_pending_cost() const;
  // Returns 0 if no permit is held.
  Duration get_oldest_permit_age() const;

 private:
  struct Request : FairQueue::Entry {
    Permit permit{nullptr, Releaser{0, false}};
    Event granted;
  };
  struct Queue {
    FairQueue requests;
    uint64_t virtual_time = 0;
  };

  Task<Permit> acquire_permit(DiskClass disk_class, uint64_t cost, FlowId flow_id = {});
  Task<Permit> acquire_client_read_permit(uint64_t cost, FlowId flow_id);
  Task<Permit> acquire_resync_permit(LatencyWindow& window, uint64_t cost, uint64_t guaranteed_cost);
  Task<Permit> acquire_sweep_permit(DiskClass disk_class, SegmentExtent extent);
  Permit make_permit(uint64_t cost, bool is_reserved);
  void grant_requests();

  MediaProfile profile_;
  std::optional<Elevator> elevator_;
  uint64_t transfer_count_ = 0;
  std::array<Queue, kWeights.size()> queues_;
  uint64_t virtual_time_ = 0;
  uint64_t active_cost_ = 0;
  uint64_t reserved_cost_ = 0;
  uint64_t client_write_cost_ = 0;  // A part of `active_cost_`.
  TimePoint last_client_write_time_ = TimePoint::min();
  ReaderWindows reader_windows_;
  LatencyWindow resync_read_window_;
  LatencyWindow resync_write_window_;
  absl::btree_multiset<TimePoint> start_times_;
};

}  // namespace ridge::storage
