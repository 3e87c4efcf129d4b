#pragma once

// The directory entries of one shard.

#include <functional>
#include <string>
#include <string_view>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"

namespace ridge {

struct Namespace;

// A name in a directory, whether or not it exists. Valid until the transaction ends.
struct NameSlot {
  Inode* directory = nullptr;
  std::string key;
  EntryRecord entry;
};

// The positions [begin, end) of a directory.
struct PositionRange {
  DirectoryCursor begin = 0;
  DirectoryCursor end = kEndCursor;
};

// With an empty `name`, returns a key below every entry at `position` and above every earlier one.
std::string make_entry_key(InodeId directory_id, DirectoryCursor position, std::string_view name = {});
std::string make_entry_key(const Link& link);

// Loads this shard's partition of a directory once it is not locked. A removed directory is kNotFound.
Result<Inode*> load_partition(Shard& shard, Transaction& transaction, InodeId directory_id);
// Returns the positions of the partition that holds `position`, or kWrongShard if another shard has it.
Result<PositionRange> get_partition_range(const Namespace& services, const Inode& directory,
                                          DirectoryCursor position);

// Checks the name, the locks, the partition and search permission, and reads the entry.
Result<NameSlot> find_name(Namespace& services, RequestContext& context, InodeId directory_id,
                           std::string_view name);
// Makes the name refer to `new_entry`, which may not exist, and updates the directory's counts and times.
void write_name(Namespace& services, RequestContext& context, NameSlot slot, EntryRecord new_entry);

// Visits entries in order while `visitor` returns true. It must not use the transaction.
using EntryVisitor = std::function<bool(DirectoryCursor position, std::string_view name, EntryRecord entry)>;
void scan_entries(Transaction& transaction, InodeId directory_id, PositionRange range,
                  const EntryVisitor& visitor);
// Returns kBusy if a prepared transaction is going to add or remove an entry in the range.
Status check_entries_unlocked(Shard& shard, InodeId directory_id, PositionRange range = {});
// Returns kBusy if a prepared transaction is going to change the times and counts of `inode`. A transaction
// that was prepared after the request arrived, at `last_lock_sequence`, is ordered after the request.
Status check_directory_attributes(Shard& shard, const Inode& inode, uint64_t last_lock_sequence = UINT64_MAX);

Error make_exists_error(std::string_view name);
Error make_is_directory_error(std::string_view name);
Error make_not_directory_error(std::string_view name);

}  // namespace ridge
