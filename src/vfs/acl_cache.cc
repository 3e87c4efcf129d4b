#include "vfs/acl_cache.h"

namespace ridge {
namespace {

// A later getxattr goes to the shard.
constexpr Duration kRecentReplyTime = 1s;

bool is_recent(TimePoint time) { return time > get_time() - kRecentReplyTime; }

}  // namespace

void AclCache::record_attributes(const Attributes& attributes) {
  // Placeholder attributes have neither. A new root directory has no times.
  if (attributes.change_time == WallTime() && !attributes.policy) return;
  Entry entry{get_permissions(attributes), get_time()};
  const Entry* old_entry = entries_.find(attributes.inode_id);
  const auto has_other_acl = [&](const char* name) {
    return find_acl(old_entry->permissions, name) != find_acl(entry.permissions, name);
  };
  const bool has_changed = old_entry != nullptr && is_recent(old_entry->reply_time) &&
                           (has_other_acl(kAccessAclName) || has_other_acl(kDefaultAclName));
  if (old_entry != nullptr) entry.change_time = has_changed ? get_time() : old_entry->change_time;
  entries_.insert(attributes.inode_id, std::move(entry));
}

const Permissions* AclCache::find_current(InodeId inode_id) const {
  const Entry* entry = entries_.find(inode_id);
  return entry != nullptr && is_recent(entry->reply_time) && !is_recent(entry->change_time)
             ? &entry->permissions
             : nullptr;
}

const Permissions* AclCache::find_last(InodeId inode_id) const {
  const Entry* entry = entries_.find(inode_id);
  return entry == nullptr ? nullptr : &entry->permissions;
}

}  // namespace ridge
