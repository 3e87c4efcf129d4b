#pragma once

#include "meta/files/file_state.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {

// Moves a shard's ChangeQueue to the targets, and keeps its pages there until they expire.
//
// While the last page is sealed, a mutation is acknowledged only once its change is on the targets. A busy
// shard writes an unsealed page instead, after which no mutation waits, and seals the log when it is idle.
// So a reader of the log knows whether changes can follow its end.
class ChangeLogger {
 public:
  explicit ChangeLogger(FileState& state);

  void add_handlers(RpcService& service);

 private:
  Task<Result<BeginBackupCutRequest::Reply>> begin_cut(const Identity& caller, BeginBackupCutRequest request);
  Task<Result<EmptyReply>> end_cut(const Identity& caller, EndBackupCutRequest request);
  Task<Result<SealChangeLogRequest::Reply>> seal_log(const Identity& caller, SealChangeLogRequest request);

  void start_logging();
  void record_change(InodeId inode_id, const Inode* inode);
  Task<> wait_before_acknowledgement();

  // Returns TimePoint::max() if no page is due.
  TimePoint get_next_page_time() const;
  Task<> write_pages();
  Task<> write_page();

  Task<> repair_pages();
  Task<Status> restore_missing_copies(std::vector<TargetId> evacuated_target_ids);
  Task<> follow_map();
  Task<> count_retention_time();

  FileState& state_;
  ChangeQueue& queue_;
  const ChangeLogState& log_ = queue_.get_state();

  bool should_hold_replies_ = true;
  bool is_sealed_ = false;  // Unknown at the start of a term.
  bool is_seal_requested_ = false;
  uint32_t held_reply_count_ = 0;  // Since the last page was read from the queue.
  uint64_t sealed_end_sequence_ = 0;
  TimePoint last_mutation_time_ = get_time();
  TimePoint rate_limit_time_ = TimePoint::min();
  Condition page_stored_;
  Condition retry_needed_;  // Ends the backoff after a failed write of a page.
  Semaphore page_mutex_{1};

  bool is_page_check_due_ = false;
  Condition repair_needed_;
  TaskGroup tasks_;
};

// True while a failed or draining target may hold a copy of a page that has not been replaced.
bool has_pages_to_evacuate(const ChangeQueue& queue, const ClusterMap& map);

}  // namespace ridge
