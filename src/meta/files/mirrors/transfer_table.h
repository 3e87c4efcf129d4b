#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "layout/chunk_transfer.h"
#include "meta/files/file_keys.h"
#include "runtime/synchronization.h"

namespace ridge {

// The unfinished ChunkTransfers of a shard, by source. A file is in at most one.
class TransferTable {
 public:
  explicit TransferTable(Transaction& transaction);

  void begin_transfer(Transaction& transaction, InodeId source_id, ChunkTransfer transfer);
  void end_transfer(Transaction& transaction, InodeId source_id);

  const std::map<InodeId, ChunkTransfer>& get_transfers() const { return transfers_; }
  const ChunkTransfer* find_transfer(InodeId source_id) const;
  // Returns kBusy if the file is a source or a destination.
  Status check_no_transfer(InodeId inode_id) const;
  // Returns false if check_no_transfer() still fails at `deadline`.
  Task<bool> wait_for_transfer(InodeId inode_id, TimePoint deadline = TimePoint::max());
  Condition& get_change_condition() { return changed_; }

 private:
  void insert_transfer(InodeId source_id, ChunkTransfer transfer);

  std::map<InodeId, ChunkTransfer> transfers_;
  absl::btree_set<InodeId> destination_ids_;
  Condition changed_;
};

// Returns kBusy, which clients retry, for the destination of a transfer.
Status check_has_all_chunks(const FileLayout& layout);

}  // namespace ridge
