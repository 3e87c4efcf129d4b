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
};

// One leader's run of a job: its progress, and the events that the requester has not received.
class TreeJobRun {
 public:
  // The requester counts as absent from `poll_timeout` after its last poll.
  TreeJobRun(TreeJobRecord job_record, uint64_t run_id, Duration poll_timeout);

  // Waits while the buffer is full. If the requester is absent then, it discards the event.
  Task<> add_event(TreeEvent event);
  void record_poll(const PollTreeJobRequest& request);
  // Waits briefly for an event or for mark_as_finished().
  Task<PollTreeJobReply> wait_for_reply();
  void mark_as_finished();
  // Returns once the requester has seen the end, or has not polled for `retention`.
  Task<> wait_until_forgotten(Duration retention);

  TreeJobRecord record;
  TreeJobProgress progress;
  std::optional<Error> stall_cause;

 private:
  Duration poll_timeout_;
  TimePoint poll_time_ = get_time();
  std::deque<TreeEvent> events_;
  uint64_t received_event_count_ = 0;
  size_t buffered_bytes_ = 0;
  bool is_finished_ = false;
  bool is_forgotten_ = false;
  Condition polled_;
  Condition reply_available_;
};

}  // namespace ridge
