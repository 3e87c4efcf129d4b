#pragma once

#include "meta/change_log/page_store.h"
#include "meta/change_log/retained_pages.h"
#include "meta/files/file_state.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {

// Moves a shard's ChangeQueue to the targets, and keeps its pages there until they expire.
//
// While the last page is sealed, a mutation is acknowledged only once its change is on the targets. A busy
// shard writes an unsealed page instead, after which no mutation waits, and seals the log when it is idle.
// The log is also unsealed while a cross-shard transaction is prepared. So a reader of the log knows whether
// changes can follow its end.
class ChangeLogger final : private AcknowledgementGate {
 public:
  explicit ChangeLogger(FileState& state);

  void add_handlers(RpcService& service);

 private:
  Task<Result<BeginBackupCutRequest::Reply>> begin_cut(const Identity& caller, BeginBackupCutRequest request);
  Task<Result<EmptyReply>> end_cut(const Identity& caller, EndBackupCutRequest request);
  Task<Result<SealChangeLogRequest::Reply>> seal_log(const Identity& caller, SealChangeLogRequest request);

  void start_logging();
  void record_change(InodeId inode_id, const Inode* inode);
  Task<> flush_log();

  Status check_admission() const override;
  Task<> wait_before_acknowledgement() override;
  Task<> wait_before_vote() override;
  Task<> wait_for_next_page();
  bool has_prepared_changes() const;

  // Returns TimePoint::max() if no page is due.
  TimePoint get_next_page_time() const;
  Task<> write_pages();
  Task<Status> write_page();
  ChangeLogPage make_page(Transaction& transaction, std::span<const TargetId> anchor_ids);
  Task<> add_page_copies(StoredPage page, ByteChain data);
  Task<> report_positions();

  Task<> repair_pages();
  Task<Status> restore_missing_copies(std::vector<TargetId> evacuated_target_ids);
  Task<> follow_map();
  Task<> count_retention_time();
  Task<> count_retention_time_without_log();

  FileState& state_;
  ChangeQueue& queue_;
  const ChangeLogState& log_ = queue_.get_state();

  bool should_hold_replies_ = !log_.is_unsealed;
  bool is_sealed_ = false;  // Unknown at the start of a term.
  bool is_seal_requested_ = false;
  bool may_seal_ = false;                     // The last attempt of this term stored an ordinary page.
  uint32_t held_reply_count_ = 0;             // Since the last page was read from the queue.
  std::optional<TimePoint> hold_start_time_;  // Of the oldest reply that waits for a page.
  Status write_status_;                       // Of the last attempt to store a page.
  uint64_t flushed_page_number_ = 0;          // The last page that emptied the queue.
  TimePoint last_mutation_time_ = get_time();
  TimePoint rate_limit_time_ = TimePoint::min();
  Condition page_stored_;
  Condition retry_needed_;  // Ends the backoff after a failed write of a page.
  Semaphore page_mutex_{1};

  StoredPage last_page_;  // Its `target_ids` have the page or its id.
  Condition report_needed_;

  RetainedPages retained_pages_{state_.leadership, state_.connection};
  bool is_page_check_due_ = true;  // The previous leader may have left pages with one copy.
  Condition repair_needed_;
  TaskGroup copy_tasks_;
  TaskGroup tasks_;
};

// True while a failed or draining target may hold a copy of a page that has not been replaced, or a target
// may have lost one.
bool has_pages_to_repair(const ChangeQueue& queue, const ClusterMap& map);

}  // namespace ridge
