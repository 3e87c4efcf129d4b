#pragma once

#include <absl/container/flat_hash_set.h>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

// Records which shards may have a copy of each of this shard's directories (AncestorCopies), and invalidates
// those copies before a change (specs/paths.pml).
class DirectoryWatchers {
 public:
  explicit DirectoryWatchers(Shard& shard) : shard_(shard) {}

  // Call it in the transaction that changes or locks the directory's name, mode or owner. Until all watchers
  // have dropped their copies, it fails like a check of IntentLocks.
  Status revoke_watches(Transaction& transaction, InodeId directory_id);

  Task<Result<DirectoryCopy>> handle_watch(const Identity& identity, WatchDirectoryRequest request);

 private:
  Task<> run_revocation(InodeId directory_id, std::vector<ShardId> watcher_ids);
  Task<> invalidate_copy(InodeId directory_id, ShardId watcher_id);

  Shard& shard_;
  // The directories that accept no watcher: during a revocation, and for a short time after it.
  absl::flat_hash_set<InodeId> blocked_ids_;
  TaskGroup tasks_;
};

// Returns kConflict while a prepared transaction locks the directory.
Result<DirectoryCopy> read_directory_copy(Shard& shard, Transaction& transaction, InodeId directory_id);

}  // namespace ridge
