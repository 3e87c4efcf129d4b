#pragma once

#include "meta/inode.h"
#include "protocol/change_log.h"
#include "replica/transaction.h"
#include "runtime/synchronization.h"

namespace ridge {

// Returns what the change log records of `inode`.
InodeChange make_inode_change(const Inode& inode);

// The end of a shard's change log, which is committed with the changes but is not yet on the targets.
class ChangeQueue {
 public:
  explicit ChangeQueue(Transaction& transaction);

  // False before the first backup.
  bool is_enabled() const { return is_enabled_; }
  const ChangeLogState& get_state() const { return state_; }
  // Enables the log, and makes the present transaction a write.
  ChangeLogState& modify_state(Leadership& leadership);
  // Makes the present transaction a write, and does not enable the log.
  void reduce_blob_retention(Leadership& leadership, Duration elapsed_time);

  // Returns the InodeContents::content_sequence of contents that change now.
  uint64_t get_content_sequence() const { return is_enabled_ ? state_.end_sequence + 1 : 0; }
  bool should_log_layout(const InodeContents& contents) const {
    return is_enabled_ && !state_.needs_replay && contents.content_sequence <= state_.backed_up_sequence;
  }

  void add_inode_change(InodeChange change) { inode_changes_.push_back(std::move(change)); }
  bool has_unflushed_inode_changes() const { return !inode_changes_.empty(); }
  // Returns the argument of is_on_targets() for this change.
  uint64_t add_layout_change(LayoutChange change);
  bool is_on_targets(uint64_t change_sequence) const {
    return change_sequence + state_.stored_fragment_count <= state_.first_sequence;
  }

  // Returns a page with the first batches.
  ChangeLogPage read_page(Transaction& transaction) const;
  void erase_page(Leadership& leadership, Transaction& transaction, const ChangeLogPage& page);
  // Notified when there is a new batch.
  Condition& get_work_condition() { return work_added_; }

  void flush(Transaction& transaction);

 private:
  void append_batch(Transaction& transaction, const ChangeBatch& batch);

  ChangeLogState state_;
  bool is_enabled_ = false;
  bool is_dirty_ = false;
  std::vector<InodeChange> inode_changes_;
  LayoutChangeList layout_changes_;
  Condition work_added_;
};

}  // namespace ridge
