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
  Entry& entry = entries_.find_or_insert(attributes.inode_id);
  const bool has_recent_reply = is_recent(std::exchange(entry.reply_time, now), now);
  Permissions permissions = get_permissions(attributes);
  if (entry.permissions == permissions) return;
  const auto has_other_acl = [&](const char* name) {
    return find_acl(entry.permissions, name) != find_acl(permissions, name);
  };
  if (has_recent_reply && (has_other_acl(kAccessAclName) || has_other_acl(kDefaultAclName)))
    entry.change_time = now;
  entry.permissions = std::move(permissions);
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
