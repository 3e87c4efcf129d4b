#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "runtime/synchronization.h"
#include "runtime/task_group.h"
#include "storage/media_profile.h"

namespace ridge::storage {

struct SegmentExtent {
  SegmentId segment_id{};
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Gives the head of a rotating disk alternately to a write batch and to a sweep. A sweep is a set of
// background reads that start together, in disk order. It must outlive its permits.
class Elevator {
 public:
  // Of one sweep, with kSeekCost for each seek: about 200 ms.
  static constexpr uint64_t kMaxSweepCost = 20 * kSeekCost;
  static constexpr Duration kMaxDeferral = 1s;

  // The sweep ends when all of its reads have released this.
  using SweepPermit = std::shared_ptr<Semaphore::Permit>;

  Elevator() { tasks_.spawn(run_sweeps()); }

  // Each sweep includes the due read that has waited longest. With `may_defer`, a read of a disk that is
  // being written waits up to kMaxDeferral for its neighbours, as the checks of new blobs arrive in random
  // order.
  Task<SweepPermit> join_sweep(SegmentExtent extent, bool may_defer = false);
  // For a write batch. Do not wait for a read while holding the permit.
  Semaphore::Awaiter acquire_head();
  uint64_t get_waiting_bytes() const;

 private:
  struct Read : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    SegmentExtent extent;
    TimePoint due_time;
    SweepPermit permit;
    Event granted;
  };

  Task<> run_sweeps();
  // Returns the reads of the next sweep, in disk order. It is empty if all are deferred.
  std::vector<Read*> select_reads();

  Semaphore head_{1};
  boost::intrusive::list<Read, boost::intrusive::constant_time_size<false>> waiting_reads_;
  TimePoint last_write_time_ = TimePoint::min();
  Condition read_added_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
