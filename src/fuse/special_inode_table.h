#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/namespace_types.h"

namespace ridge {

// The last attributes of the symbolic links and special files that the kernel references. The kernel opens
// them without a request, so a shard deletes them with their last name although they may be in use.
class SpecialInodeTable {
 public:
  void add_reference(const Attributes& attributes) {
    Entry& entry = entries_[attributes.inode_id];
    entry.attributes = attributes;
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
  void update_attributes(const Attributes& attributes) {
    if (const auto entry = entries_.find(attributes.inode_id); entry != entries_.end())
      entry->second.attributes = attributes;
  }
  // For an inode that its shard has deleted.
  std::optional<Attributes> find_unlinked_attributes(InodeId inode_id) const {
    const auto entry = entries_.find(inode_id);
    if (entry == entries_.end()) return std::nullopt;
    Attributes attributes = entry->second.attributes;
    attributes.link_count = 0;
    return attributes;
  }

 private:
  struct Entry {
    Attributes attributes;
    uint64_t reference_count = 0;
  };

  absl::flat_hash_map<InodeId, Entry> entries_;
};

}  // namespace ridge
