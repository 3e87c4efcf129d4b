#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "meta/inode.h"
#include "meta/leases/lease_table.h"
#include "meta/quota/usage_ledger.h"
#include "replica/consistency_monitor.h"
#include "replica/transaction.h"

namespace ridge {

// A session's new inodes come from aligned runs of this many consecutive ids.
inline constexpr uint64_t kInodeRunLength = 1024;
inline constexpr InodeId kEndInodeId{UINT64_MAX};

// InodeTable replaces a stored policy that fails this check.
Status validate_stored_policy(const Policy& policy);

// The inodes of one shard. Directories are cached, and are written once for each log entry.
// Storing or erasing an inode recalls its leases, and updates the UsageLedger.
class InodeTable {
 public:
  struct Page {
    std::vector<Inode> inodes;
    InodeId end_id{};  // `inodes` has all inodes below this id.
    size_t encoded_bytes = 0;
  };

  // `inode` is null if it was erased.
  using ChangeObserver = std::function<void(InodeId inode_id, const Inode* inode)>;

  explicit InodeTable(LeaseTable& leases) : leases_(leases) {}

  void add_change_observer(ChangeObserver observer) { change_observers_.push_back(std::move(observer)); }
  UsageLedger& get_ledger() { return ledger_; }

  // Returns kStaleHandle if the inode does not exist on this shard, and kCorrupt if it does not decode.
  Result<Inode> load(Transaction& transaction, InodeId inode_id);
  // Also returns kIsDirectory or kInvalidArgument if it is not a regular file, and hides the trash.
  // It applies check_file().
  Result<Inode> load_file(Transaction& transaction, InodeId inode_id);
  // Fails with kCorrupt if the regular file `inode` is quarantined, or has no mirror or copy with its
  // contents.
  Status check_file(const Inode& inode) const;
  bool is_quarantined(InodeId inode_id) const {
    return quarantined_inode_ids_ != nullptr && quarantined_inode_ids_->contains(inode_id);
  }
  void store(Transaction& transaction, const Inode& inode);
  // Saves store() a read. No inode may have had the id.
  void mark_as_new(InodeId inode_id) { last_charge_ = {inode_id, {}}; }
  // store() for a file whose names and contents are unchanged. It does not call the observers.
  void store_layout(Transaction& transaction, const Inode& inode);
  void erase(Transaction& transaction, InodeId inode_id);
  // These two are for an inode whose load() fails with kCorrupt. The first returns the parts of its record
  // that are valid, which may be only the id. Never store the result.
  static Inode salvage_inode(Transaction& transaction, InodeId inode_id);
  // Removes `link` from the record. Returns false if it has erased the record, because no other name is
  // known.
  bool unlink_damaged_inode(Transaction& transaction, InodeId inode_id, const Link& link);
  // Returns up to `limit` inodes of all types with an id in [first_id, end_id), in order. The page ends with
  // the inode that reaches kStepRecordBytes. It omits those that do not decode.
  Page scan(Transaction& transaction, InodeId first_id, InodeId end_id, size_t limit);

  // The cached record, which is valid until the transaction ends. Returns kStaleHandle or kNotDirectory.
  Result<Inode*> load_directory(Transaction& transaction, InodeId directory_id);
  // Call it after changing a record from load_directory(), in a transaction that writes some key.
  void mark_directory_changed(InodeId directory_id) { changed_directory_ids_.insert(directory_id); }

  // A read of a cached directory must depend on its key until the version that it was cached at is known to
  // be committed. Otherwise it could reveal an uncommitted chmod or mkdir. Counts and times are exempt.
  uint64_t get_version() const { return version_; }
  void mark_committed(uint64_t version) { committed_version_ = std::max(committed_version_, version); }

  // Call it between transactions.
  void trim_cache();
  void flush_deferred_writes(Transaction& transaction);

 private:
  struct CachedDirectory {
    Inode inode;
    uint64_t version = 0;
  };

  Result<Inode> read_inode(Transaction& transaction, InodeId inode_id);
  Inode* find_cached_directory(Transaction& transaction, InodeId directory_id);
  void update_charge(Transaction& transaction, InodeId inode_id, const Charge& charge);

  std::vector<ChangeObserver> change_observers_;
  LeaseTable& leases_;
  absl::btree_set<InodeId>* quarantined_inode_ids_ = find_quarantined_inode_ids();
  uint64_t version_ = 0;
  uint64_t committed_version_ = 0;
  absl::node_hash_map<InodeId, CachedDirectory> directories_;
  absl::btree_set<InodeId> changed_directory_ids_;
  UsageLedger ledger_;
  std::pair<InodeId, Charge> last_charge_;  // Of the inode that was loaded or stored last.
};

}  // namespace ridge
