#pragma once

#include <deque>

#include "meta/jobs/job_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// The stored state of a job, on the shard of its root.
struct TreeJobRecord {
  uint64_t job_id = 0;
  uint64_t key_id = 0;
  TreeJobKind kind = TreeJobKind::kMeasure;
  InodeId root_id{};
  Link link;
  Credentials credentials;
  bool should_report_successes = false;
  bool is_cancelled = false;
  std::vector<ShardId> member_ids;        // The shards that may run steps which change the tree.
  std::optional<TreeJobProgress> result;  // Once it is set, no further shard joins.
  std::vector<SessionFence> lock_fences;  // Those of the requester. Since format version 6.
};

// One leader's run of a job: its progress, and the events that the requester has not received.
class TreeJobRun {
 public:
  // The requester counts as absent from `poll_timeout` after its last poll. Zero is for a job without a
  // requester, which keeps no events.
  TreeJobRun(TreeJobRecord job_record, uint64_t run_id, Duration poll_timeout);

  // Call it before building an event, whose path may be long.
  Task<> wait_for_event_space();
  void add_event(TreeEvent event);
  void record_poll(const PollTreeJobRequest& request);
  // Waits briefly for an event, a challenge or mark_as_finished().
  Task<PollTreeJobReply> wait_for_reply();
  void mark_as_finished();
  // Returns true once a poll has answered a new challenge, and false after a fraction of `poll_timeout`.
  Task<bool> confirm_requester();
  bool is_requester_absent() const { return get_time() >= poll_time_ + poll_timeout_; }
  // Runs `task`, but cancels it and returns false once the requester is absent.
  Task<bool> run_while_polled(Task<> task);
  // Waits for the next poll. Returns false if the run is forgotten, as it is `retention` after its last poll.
  Task<bool> wait_for_poll(Duration retention);
  void forget();
  bool is_forgotten() const { return is_forgotten_; }
  // An idle run has no steps.
  bool is_idle() const { return is_finished_ || is_requester_absent(); }
  TimePoint get_poll_time() const { return poll_time_; }
  uint64_t get_challenge() const { return challenge_; }

  TreeJobRecord record;
  TreeJobProgress progress;
  std::optional<Error> stall_cause;

 private:
  Duration poll_timeout_;
  TimePoint poll_time_ = get_time();
  std::deque<TreeEvent> events_;
  uint64_t received_event_count_ = 0;
  size_t buffered_bytes_ = 0;
  uint64_t challenge_ = 0;
  uint64_t answered_challenge_ = 0;
  bool is_finished_ = false;
  bool is_forgotten_ = false;
  Condition polled_;
  Condition reply_available_;
};

}  // namespace ridge
