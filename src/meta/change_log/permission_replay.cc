#include "meta/change_log/permission_replay.h"

#include <sys/stat.h>

#include "meta/permissions.h"
#include "meta/records.h"

namespace ridge {
namespace {

// Linux ignores an ACL whose mask is empty.
bool has_effective_acl(const Permissions& permissions) {
  return !permissions.acl_entries.empty() && (permissions.mode & S_IRWXG) != 0;
}

// Returns the entries after the mask. The owning group is a named one, so that it compares by its id.
AclEntries list_effective_entries(const Permissions& permissions) {
  AclEntries entries =
      has_effective_acl(permissions) ? permissions.acl_entries : AclEntries{{.access = S_IRWXO}};
  for (AclEntry& entry : entries) {
    entry.access &= (permissions.mode & S_IRWXG) >> 3;
    if (entry.tag == AclTag::kOwningGroup) entry = {AclTag::kGroup, permissions.group_id, entry.access};
  }
  return entries;
}

const AclEntry* find_same_entry(const AclEntries& entries, const AclEntry& entry) {
  const auto match = std::ranges::find_if(
      entries, [&](const AclEntry& other) { return other.tag == entry.tag && other.id == entry.id; });
  return match != entries.end() ? &*match : nullptr;
}

// Limits each class of `logged`, except the owner, to the least access that one of its users has in
// `restored`.
void restrict_classes(const Permissions& restored, Permissions& logged) {
  const AclEntries old_entries = list_effective_entries(restored);
  AclEntries new_entries = list_effective_entries(logged);
  AccessMask new_entry_limit = restored.mode & S_IRWXO;
  AccessMask group_limit = S_IRWXO;
  AccessMask other_limit = restored.mode & S_IRWXO;
  for (const AclEntry& entry : old_entries) {
    new_entry_limit &= entry.access;
    if (find_same_entry(new_entries, entry) != nullptr) continue;
    // The users of a removed entry fall into other classes.
    other_limit &= entry.access;
    if (entry.tag == AclTag::kUser) group_limit &= entry.access;
  }
  for (AclEntry& entry : new_entries) {
    const AclEntry* old_entry = find_same_entry(old_entries, entry);
    entry.access &= old_entry != nullptr ? old_entry->access : new_entry_limit;
    if (entry.tag == AclTag::kGroup) entry.access &= group_limit;
  }
  logged.mode &= ~S_IRWXO | other_limit;
  if (has_effective_acl(logged)) {
    for (size_t index = 0; index < new_entries.size(); ++index)
      logged.acl_entries[index].access = new_entries[index].access;
  } else {
    logged.mode &= ~S_IRWXG | (new_entries.front().access << 3);
  }
}

bool has_universal_access(const Permissions& permissions, AccessMask access) {
  return (permissions.mode & access) == access &&
         std::ranges::all_of(list_effective_entries(permissions),
                             [access](const AclEntry& entry) { return (entry.access & access) == access; });
}

// True if `restored` may have contents or entries that some user cannot read, and that were gone at `change`.
bool may_have_removed_private_contents(const Inode& restored, const InodeChange& change) {
  const Permissions permissions = get_permissions(restored);
  // The log does not tell whether a directory's entries have changed.
  if (restored.directory) return !has_universal_access(permissions, kReadAccess | kExecuteAccess);
  const FileLayout& layout = restored.contents.layout;
  return layout.size > 0 && layout.data_generation != change.data_generation &&
         !has_universal_access(permissions, kReadAccess);
}

}  // namespace

Permissions intersect_permissions(FileType type, const Permissions& restored, Permissions logged) {
  const bool has_same_group = logged.group_id == restored.group_id;
  if (has_same_group && logged.acl_entries == restored.acl_entries &&
      (logged.mode & restored.mode & S_IRWXG) != 0)
    logged.mode &= restored.mode | ~(S_IRWXG | S_IRWXO);
  else
    restrict_classes(restored, logged);
  logged.mode &= restored.mode | ~S_IRWXU;
  logged.mode |= restored.mode & S_ISVTX;
  if (type == FileType::kDirectory) return logged;
  if (logged.user_id != restored.user_id || (restored.mode & S_ISUID) == 0) logged.mode &= ~S_ISUID;
  if (!has_same_group || (restored.mode & S_ISGID) == 0) logged.mode &= ~S_ISGID;
  return logged;
}

void PermissionReplay::add_changes(const std::vector<InodeChange>& changes) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  for (const InodeChange& change : changes) {
    if (!change.permissions) continue;
    const Result<Inode> inode = shard_.get_inodes().load(*transaction, change.inode_id);
    if (inode && get_permissions(*inode) != *change.permissions)
      last_changes_[change.inode_id] = change;
    else
      last_changes_.erase(change.inode_id);
  }
}

Task<> PermissionReplay::restrict_inodes() {
  for (const auto& [inode_id, change] : last_changes_) {
    co_await shard_.get_leadership().wait_for_capacity();
    const BackgroundTransaction transaction(shard_.get_leadership());
    Result<Inode> inode = shard_.get_inodes().load(*transaction, inode_id);
    if (!inode) continue;
    Permissions permissions =
        intersect_permissions(inode->type, get_permissions(*inode), *change.permissions);
    // An owner can change the mode. The backup's owner has lost the inode, so only root remains.
    if (permissions.user_id != inode->user_id && may_have_removed_private_contents(*inode, change))
      permissions.user_id = 0;
    if (permissions == get_permissions(*inode)) continue;
    inode->mode = permissions.mode;
    inode->user_id = permissions.user_id;
    inode->group_id = permissions.group_id;
    inode->acl_entries = std::move(permissions.acl_entries);
    inode->default_acl = std::move(permissions.default_acl);
    shard_.get_inodes().store(*transaction, *inode);
    // The scan updates the directory's copies on the shards of its other partitions.
    if (inode->directory && inode->directory->partition_count > 0)
      transaction->put(make_key(KeyPrefix::kPendingEntryScan), {});
  }
}

}  // namespace ridge
