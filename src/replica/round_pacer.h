#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace ridge {

// Spaces the rounds of all groups that one thread leads. A round is a new entry, or the heartbeats that
// confirm reads. Its cost hardly depends on its size, and the groups share its messages and log writes
// (journal/510-batching-on-busy-hosts.md).
class RoundPacer {
 public:
  // A null `get_interval` means zero.
  explicit RoundPacer(std::function<Duration()> get_interval) : get_interval_(std::move(get_interval)) {}

  // Returns TimePoint::max() if no group waits for the next round.
  TimePoint get_wake_time() const { return delayed_shard_ids_.empty() ? TimePoint::max() : next_round_time_; }
  // Adds the groups that have waited to `shard_ids`, if the pass may start a round.
  void begin_pass(absl::btree_set<ShardId>& shard_ids) {
    may_start_round_ = get_time() >= next_round_time_;
    if (may_start_round_) shard_ids.merge(std::exchange(delayed_shard_ids_, {}));
  }
  bool may_start_round() const { return may_start_round_; }
  // Call it for each leader that the pass has processed.
  void record_leader(ShardId shard_id, bool has_messages) {
    if (!may_start_round_)
      delayed_shard_ids_.insert(shard_id);
    else if (has_messages && get_interval_)
      next_round_time_ = get_time() + get_interval_();
  }

 private:
  std::function<Duration()> get_interval_;
  absl::btree_set<ShardId> delayed_shard_ids_;
  TimePoint next_round_time_ = TimePoint::min();
  bool may_start_round_ = true;
};

}  // namespace ridge
