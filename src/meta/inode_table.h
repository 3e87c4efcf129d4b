#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <vector>

#include "meta/inode.h"
#include "replica/transaction.h"

namespace ridge {

// A session's new inodes come from aligned runs of this many consecutive ids.
inline constexpr uint64_t kInodeRunLength = 1024;

// The inodes of one shard. Directories are cached, and are written once for each log entry.
class InodeTable {
 public:
  // Returns kStaleHandle if the inode does not exist on this shard.
  Result<Inode> load(Transaction& transaction, InodeId inode_id);
  // Also returns kIsDirectory or kInvalidArgument if it is not a regular file.
  Result<Inode> load_file(Transaction& transaction, InodeId inode_id);
  void store(Transaction& transaction, const Inode& inode);
  void erase(Transaction& transaction, InodeId inode_id);
  // Returns up to `limit` inodes of all types with an id in [first_id, end_id), in order.
  std::vector<Inode> scan(Transaction& transaction, InodeId first_id, InodeId end_id, size_t limit);

  // The cached record, which is valid until the transaction ends. Returns kStaleHandle or kNotDirectory.
  Result<Inode*> load_directory(Transaction& transaction, InodeId directory_id);
  // Call it after changing a record from load_directory(), in a transaction that writes some key.
  void mark_directory_changed(InodeId directory_id) { changed_directory_ids_.insert(directory_id); }

  void flush_deferred_writes(Transaction& transaction);

 private:
  absl::node_hash_map<InodeId, Inode> directories_;
  absl::btree_set<InodeId> changed_directory_ids_;
};

}  // namespace ridge
