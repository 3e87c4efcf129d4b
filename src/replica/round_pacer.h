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
  // Bounds the interval for each transaction that waits for a round.
  static constexpr Duration kMaxIntervalPerTransaction = 4ms;
  // Rounds are spaced only for kPacingTime after this many transactions have waited at once. Fewer callers
  // would all wait for a round that nobody else joins (journal/681-lone-calls-on-busy-hosts.md).
  static constexpr int kMinTransactionCount = 12;
  static constexpr Duration kPacingTime = 1s;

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
    next_round_time_ = last_round_time_ = get_time();
    const Duration interval = get_interval_();
    if (interval == 0s) return;
    const int transaction_count = std::max(count_transactions(), 1);
    if (transaction_count >= kMinTransactionCount) pacing_end_time_ = last_round_time_ + kPacingTime;
    if (last_round_time_ < pacing_end_time_)
      next_round_time_ += std::min(interval, kMaxIntervalPerTransaction * transaction_count);
  }

 private:
  std::function<Duration()> get_interval_;
  absl::btree_set<ShardId> delayed_shard_ids_;
  TimePoint last_round_time_;
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint pacing_end_time_ = TimePoint::min();
  bool may_start_round_ = true;
  bool has_started_round_ = false;  // In the present pass.
};

}  // namespace ridge
