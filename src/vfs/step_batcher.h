#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include "runtime/synchronization.h"

namespace ridge {

// Group commit for one step of writing small files, such as the create or the save. A thread waits for the
// threads that are about to reach the same step. Their messages then share each system call, wake-up and log
// write on every server (journal/332-batched-steps.md).
class StepBatcher {
 public:
  // The thread has finished the step before this one.
  void expect_thread(pid_t thread_id);
  // The thread will not reach the step soon. No effect if it is not expected.
  void remove_thread(pid_t thread_id);
  // Returns once no other thread is expected, or none has arrived for some round trips.
  Task<> wait_for_batch(pid_t thread_id);
  // The time from a reply until the next request of the same system call. It is long only on a host without
  // idle CPUs, so a thread never waits for a program's own pauses.
  void record_round_trip(Duration duration) { mean_round_trip_ += (duration - mean_round_trip_) / 16; }

 private:
  // Forgets the expected threads if the deadline has passed.
  void extend_deadline();
  void release_batch();

  absl::flat_hash_set<pid_t> expected_thread_ids_;
  uint32_t batch_size_ = 0;
  uint64_t released_batch_count_ = 0;
  TimePoint deadline_;
  Duration mean_round_trip_{};
  Condition released_;
};

// For the directories of one shard.
struct WriteBatchers {
  StepBatcher creates;
  StepBatcher saves;
};

}  // namespace ridge
