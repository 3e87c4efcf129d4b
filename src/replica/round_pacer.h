#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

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
  // Bounds the interval for each transaction that waits for a round, so that a lone caller waits little.
  static constexpr Duration kMaxIntervalPerTransaction = 4ms;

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
    if (may_start_round_) shard_ids.merge(std::exchange(delayed_shard_ids_, {}));
  }
  bool may_start_round() const { return may_start_round_; }
  // Call it for each leader that the pass has processed.
  void record_leader(ShardId shard_id, bool has_messages) {
    if (!may_start_round_) delayed_shard_ids_.insert(shard_id);
    has_started_round_ |= may_start_round_ && has_messages;
  }
  // `count_transactions` returns how many wait for their commit or confirmation, in all groups.
  void end_pass(absl::FunctionRef<int()> count_transactions) {
    if (!std::exchange(has_started_round_, false) || !get_interval_) return;
    Duration interval = get_interval_();
    if (interval > kMaxIntervalPerTransaction)
      interval = std::min(interval, kMaxIntervalPerTransaction * std::max(count_transactions(), 1));
    last_round_time_ = get_time();
    next_round_time_ = last_round_time_ + interval;
  }

 private:
  std::function<Duration()> get_interval_;
  absl::btree_set<ShardId> delayed_shard_ids_;
  TimePoint last_round_time_;
  TimePoint next_round_time_ = TimePoint::min();
  bool may_start_round_ = true;
  bool has_started_round_ = false;  // In the present pass.
};

}  // namespace ridge
