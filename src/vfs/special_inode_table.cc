#include "vfs/special_inode_table.h"

namespace ridge {
namespace {

// The getattr of a stat follows its lookup within this time, also on a loaded host.
constexpr Duration kRecentLookupTime = 10s;

}  // namespace

void SpecialInodeTable::update_attributes(Attributes attributes) {
  const auto entry = entries_.find(attributes.inode_id);
  if (entry == entries_.end()) return;
  if (attributes.link_count == 0) attributes.link_count = entry->second.attributes.link_count;
  entry->second.attributes = attributes;
}

std::optional<Attributes> SpecialInodeTable::find_attributes(InodeId inode_id) const {
  const auto entry = entries_.find(inode_id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.attributes);
}

bool SpecialInodeTable::has_recent_lookup(InodeId inode_id) const {
  const auto entry = entries_.find(inode_id);
  return entry != entries_.end() && get_time() - entry->second.lookup_time < kRecentLookupTime;
}

Result<Attributes> SpecialInodeTable::change_unlinked_inode(InodeId inode_id, const AttributeChange& change) {
  const std::optional<Attributes> recorded = find_attributes(inode_id);
  if (!recorded) return make_error(ErrorCode::kStaleHandle, "inode {} does not exist", inode_id);
  Attributes attributes = change_unlinked_attributes(*recorded, change);
  update_attributes(attributes);
  return attributes;
}

Attributes change_unlinked_attributes(Attributes attributes, const AttributeChange& change) {
  const WallTime now = get_runtime().get_wall_time();
  attributes.user_id = change.user_id.value_or(attributes.user_id);
  attributes.group_id = change.group_id.value_or(attributes.group_id);
  attributes.mode = change.mode.value_or(attributes.mode);
  if (change.access_time) attributes.access_time = change.access_time->time.value_or(now);
  if (change.modification_time) attributes.modification_time = change.modification_time->time.value_or(now);
  attributes.change_time = now;
  attributes.link_count = 0;
  return attributes;
}

}  // namespace ridge
