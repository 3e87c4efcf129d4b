#pragma once

#include <absl/container/btree_map.h>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "meta/trash/retention_clock.h"
#include "meta/trash/trash_shares.h"
#include "protocol/trash_messages.h"

namespace ridge {

class FileStore;
class InodeLifetime;

// The stored value of a removed name.
struct TrashRecord {
  TrashEntryId id;
  TrashOrder order;
  std::optional<Inode> directory;  // The removed directory. Its extended attributes keep their keys.
  Duration expiry_delay{};         // How long a directory is kept after its retention, for entries below it.
  // Of the inode after the removal. Zero before format version 6, when it was `id.deletion_time`.
  WallTime change_time;
  // The shard's RetentionClock at the removal, minus `id.deletion_time`. Zero before format version 6.
  Duration clock_offset{};
  // The entry's part of TrashShares, without that of a file's inode. Both are zero before format version 6.
  uint64_t metadata_bytes = 0;
  uint32_t owner_id = 0;
  // It counts in Inode::unlisted_name_count. If the file is purged for space, it stays hidden until it
  // expires.
  bool is_unlisted = false;
};

// Both are by the shard's RetentionClock. The second returns when the entry is due for a purge.
WallTime get_retention_end(const TrashRecord& record);
WallTime get_expiry_time(const TrashRecord& record);

// Returns the part of an entry's key that follows its directory.
std::string make_trash_position(const TrashEntryId& id);
// Returns a position below those of all entries with `name`. An empty one stands for the aliases.
std::string make_trash_position(std::string_view name);
// Returns the bytes that the trash of all shards may store in the pool. A pool without targets has no limit.
uint64_t get_trash_limit(const ClusterMap& map, PoolId pool_id);

// The removed names of one shard's inodes, indexed by directory and by expiry, and the files that only the
// trash keeps, indexed by pool and age. Only the byte counts of each pool and owner are in memory.
//
// A method that takes an Inode changes it, and the caller stores or erases it.
class TrashTable {
 public:
  // The arguments outlive it. Construct it outside any transaction.
  TrashTable(Shard& shard, FileStore& files, InodeLifetime& lifetime, TrashBudget& budget);

  // Records for good that some shard may have entries. From then on each removed directory needs an entry,
  // whatever its retention, because it may be the only path to others.
  static void mark_enabled(Transaction& transaction);
  static bool was_ever_enabled(Transaction& transaction);

  // Returns the time of the RetentionClock, or before format version 6 the wall time.
  WallTime read_retention_time(Transaction& transaction);
  // Returns the first time of that clock, by which the entries of format version 5 expire. `now` may be
  // behind.
  static WallTime find_clock_start(Transaction& transaction, WallTime now);
  // Returns TrashListing::removal_time.
  WallTime estimate_removal_time(Transaction& transaction, const TrashRecord& record);
  // Stores that clock if the stored time is old. A new leader repeats the time since.
  void save_retention_time(Transaction& transaction);
  // For TrashOrder::time of a name on this shard. It is later than the earlier results, also those of earlier
  // leaders if `has_retention`. Zero before format version 6.
  WallTime assign_removal_time(bool has_retention);
  // The shards of a transaction exchange this time, because a name's later versions may be removed on another
  // shard. It is zero until the trash has been on, and before format version 6.
  WallTime get_shared_removal_time() const { return shared_removal_time_; }
  // Dates all later removals after `time`. The next log entry stores that.
  void merge_removal_time(WallTime time);

  // `inode` has lost the name `link`, or is a directory that is being erased.
  void add_entry(RequestContext& context, Inode& inode, const Link& link, const TrashOrder& order);
  // Removes the entry and keeps the inode.
  void erase_entry(Transaction& transaction, const TrashRecord& record, Inode& inode);
  // Replaces the entry of a removed directory with an alias in `directory_id`.
  void replace_with_alias(Transaction& transaction, TrashRecord record, InodeId directory_id);
  // For an inode without a name that is no longer open. Returns false if the caller must erase it.
  bool retain_inode(Transaction& transaction, Inode& inode);
  // Ends Inode::is_trashed, if it is set.
  void release_inode(Transaction& transaction, Inode& inode);

  // Ends the retention of a removed directory. The purger removes it once no entry remains below it.
  void expire_directory(Transaction& transaction, TrashRecord record);
  void postpone_expiry(Transaction& transaction, TrashRecord record, WallTime expiry_time);
  // Removes the entry, and erases the inode if nothing else keeps it.
  void purge_entry(Transaction& transaction, const TrashRecord& record);
  // Does nothing if the file has left the trash since survey_files() returned it.
  void purge_file(Transaction& transaction, PoolId pool_id, const TrashedFile& file);

  static std::optional<TrashRecord> find_entry(Transaction& transaction, const TrashEntryId& id);
  // Returns up to `limit` entries with a position from `first_position` on that begins with `prefix`.
  static std::vector<TrashRecord> list_entries(Transaction& transaction, InodeId directory_id,
                                               std::string_view prefix, std::string_view first_position,
                                               size_t limit);
  // Returns up to `limit` of the entries that expire before `end_time`, earliest first. With `previous`, it
  // continues after that entry. It erases the keys of the expiry index that belong to no entry.
  static std::vector<TrashRecord> list_expiring_entries(Transaction& transaction, WallTime end_time,
                                                        size_t limit,
                                                        const std::optional<TrashRecord>& previous = {});
  SurveyTrashRequest::Reply survey_files(Transaction& transaction, const SurveyTrashRequest& request);
  // These return the violations for `ridge fsck`. The second takes a row of ExtendedKey::kTrashEntry.
  static std::vector<std::string> check_inode(Transaction& transaction, const Inode& inode);
  std::vector<std::string> check_entry(Transaction& transaction, std::string_view value);

  const absl::btree_map<PoolId, uint64_t>& get_stored_bytes() const { return stored_bytes_; }
  const TrashShares& get_shares() const { return shares_; }
  bool has_entries(Transaction& transaction) const;
  // Each new entry notifies it.
  Condition& get_entry_condition() { return entry_added_; }

 private:
  void put_record(Transaction& transaction, const TrashRecord& record);
  void erase_record(Transaction& transaction, const TrashRecord& record);
  void add_to_share(TrashRecord& record, uint32_t owner_id);
  void unlist_oldest_name(Transaction& transaction, Inode& inode);
  void erase_listed_entries(Transaction& transaction, Inode& inode, size_t count);
  void remove_charge(const TrashCharge& charge);
  void flush(Transaction& transaction);
  bool has_stored_clocks() const;
  void set_removal_time(Transaction& transaction, TrashedFile& file);

  Shard& shard_;
  FileStore& files_;
  InodeLifetime& lifetime_;
  absl::btree_map<PoolId, uint64_t> stored_bytes_;  // Has no zeros.
  TrashShares shares_;
  RetentionClock retention_clock_;
  WallTime stored_retention_time_;
  WallTime last_removal_time_;
  WallTime shared_removal_time_;  // The last value of `last_removal_time_` that had to be stored.
  bool is_dirty_ = false;
  Condition entry_added_;
};

}  // namespace ridge
