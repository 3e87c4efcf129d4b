#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <functional>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace ridge {

// Spaces the rounds of all groups that one thread leads. A round is a new entry, or the heartbeats that
// confirm reads. Its cost hardly depends on its size, and the groups share its messages and log writes
// (journal/510-batching-on-busy-hosts.md).
class RoundPacer {
 public:
  // Bounds the interval while only one group is active, as for a lone caller. The bound grows with the square
  // of the groups in each of the last two rounds. One round proves nothing, because a tick has all groups.
  static constexpr Duration kMaxLoneInterval = 4ms;

  // A null `get_interval` means zero.
  explicit RoundPacer(std::function<Duration()> get_interval) : get_interval_(std::move(get_interval)) {}

  // Returns TimePoint::max() if no group waits for the next round.
  TimePoint get_wake_time() const { return delayed_shard_ids_.empty() ? TimePoint::max() : next_round_time_; }
  // Adds the groups that have waited to `shard_ids`, if the pass may start a round.
  void begin_pass(absl::btree_set<ShardId>& shard_ids) {
    const TimePoint now = get_time();
    // The interval may have become shorter since the last round.
    if (now < next_round_time_)
      next_round_time_ = std::min(next_round_time_, last_round_time_ + get_interval_());
    may_start_round_ = now >= next_round_time_;
    if (!may_start_round_) return;
    shard_ids.merge(std::exchange(delayed_shard_ids_, {}));
    if (group_count_ > 0) previous_group_count_ = std::exchange(group_count_, 0);
  }
  bool may_start_round() const { return may_start_round_; }
  // Call it for each leader that the pass has processed.
  void record_leader(ShardId shard_id, bool has_messages) {
    if (!may_start_round_) {
      delayed_shard_ids_.insert(shard_id);
    } else if (has_messages && get_interval_) {
      const int active_count = std::min(++group_count_, previous_group_count_);
      last_round_time_ = get_time();
      next_round_time_ =
          last_round_time_ + std::min(get_interval_(), active_count * active_count * kMaxLoneInterval);
    }
  }

 private:
  std::function<Duration()> get_interval_;
  absl::btree_set<ShardId> delayed_shard_ids_;
  TimePoint last_round_time_;
  TimePoint next_round_time_ = TimePoint::min();
  bool may_start_round_ = true;
  int group_count_ = 0;  // Of the last round.
  int previous_group_count_ = 1;
};

}  // namespace ridge
