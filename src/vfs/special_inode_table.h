#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/namespace_messages.h"
#include "vfs/owner_watcher.h"

namespace ridge {

// The last attributes of the symbolic links and special files that the kernel references. The kernel opens
// them without a request, so a shard deletes them with their last name although they may be in use.
class SpecialInodeTable {
 public:
  void add_reference(const Attributes& attributes, OwnerWatcher::Watch owner_watch) {
    Entry& entry = entries_[attributes.inode_id];
    entry.attributes = attributes;
    entry.lookup_time = get_time();
    if (owner_watch) entry.owner_watch = std::move(owner_watch);
    ++entry.reference_count;
  }
  void remove_references(InodeId inode_id, uint64_t count) {
    const auto entry = entries_.find(inode_id);
    if (entry == entries_.end()) return;
    if (entry->second.reference_count <= count)
      entries_.erase(entry);
    else
      entry->second.reference_count -= count;
  }
  // It keeps the last link count that was not zero.
  void update_attributes(Attributes attributes);
  std::optional<Attributes> find_attributes(InodeId inode_id) const;
  // True if a request on the inode may belong to the same call as its last lookup.
  bool has_recent_lookup(InodeId inode_id) const;
  // For an inode that its shard has deleted. The kernel has checked the permission. Returns kStaleHandle if
  // the table does not have it.
  Result<Attributes> change_unlinked_inode(InodeId inode_id, const AttributeChange& change);

 private:
  struct Entry {
    Attributes attributes;
    TimePoint lookup_time;
    OwnerWatcher::Watch owner_watch;
    uint64_t reference_count = 0;
  };

  absl::flat_hash_map<InodeId, Entry> entries_;
};

// Returns the result of a setattr of an inode that only the kernel still has.
Attributes change_unlinked_attributes(Attributes attributes, const AttributeChange& change);

}  // namespace ridge
