#pragma once

#include "meta/shard.h"
#include "protocol/change_log.h"
#include "runtime/task_group.h"
#include "transfer/blob_writer.h"

namespace ridge {

// Writes a shard's change log. A change is committed with its transaction, and then moved to the targets in
// the background, so no request waits for a target.
class ChangeLogger final : private BlobIdSource {
 public:
  explicit ChangeLogger(Shard& shard);

  Task<Result<EmptyReply>> start_logging(const Identity& caller, StartChangeLogRequest request);

 private:
  void observe_inodes();
  void record_change(InodeId inode_id, const Inode* inode);
  void flush_changes(Transaction& transaction);
  ChangeLogPage read_next_page();
  Task<Status> store_page(const ChangeLogPage& page);
  Task<> move_pages_to_targets();
  Task<Result<BlobId>> allocate_blob_id() override;

  Shard& shard_;
  std::optional<ChangeLogState> state_;
  ChangeBatch unflushed_batch_;
  Condition batch_added_;
  BlobWriter writer_;
  // Random for each term. A target refuses an id that has other contents, and the page is then written again.
  uint64_t next_blob_index_ = get_runtime().get_random()();
  TaskGroup tasks_;
};

}  // namespace ridge
