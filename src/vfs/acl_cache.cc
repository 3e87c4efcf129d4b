#include "vfs/acl_cache.h"

namespace ridge {
namespace {

// A later getxattr goes to the shard.
constexpr Duration kRecentReplyTime = 1s;

bool is_recent(TimePoint time, TimePoint now) { return time > now - kRecentReplyTime; }

}  // namespace

void AclCache::record_attributes(const Attributes& attributes) {
  // Placeholder attributes have neither. A new root directory has no times.
  if (attributes.change_time == WallTime() && !attributes.policy) return;
  const TimePoint now = get_time();
  Entry entry{get_permissions(attributes), now};
  if (const Entry* old_entry = entries_.find(attributes.inode_id)) {
    const auto has_other_acl = [&](const char* name) {
      return find_acl(old_entry->permissions, name) != find_acl(entry.permissions, name);
    };
    const bool has_changed = old_entry->permissions != entry.permissions &&
                             is_recent(old_entry->reply_time, now) &&
                             (has_other_acl(kAccessAclName) || has_other_acl(kDefaultAclName));
    entry.change_time = has_changed ? now : old_entry->change_time;
  }
  entries_.insert(attributes.inode_id, std::move(entry));
}

const Permissions* AclCache::find_current(InodeId inode_id) const {
  const Entry* entry = entries_.find(inode_id);
  const TimePoint now = get_time();
  return entry != nullptr && is_recent(entry->reply_time, now) && !is_recent(entry->change_time, now)
             ? &entry->permissions
             : nullptr;
}

const Permissions* AclCache::find_last(InodeId inode_id) const {
  const Entry* entry = entries_.find(inode_id);
  return entry == nullptr ? nullptr : &entry->permissions;
}

}  // namespace ridge
