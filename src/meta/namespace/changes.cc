#include "meta/namespace/changes.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

Error make_conflict_error(InodeId inode_id) {
  return make_error(ErrorCode::kConflict, "inode {} changed while the operation was planned", inode_id);
}

Status check_change(Namespace& services, RequestContext& context, const EntryChange& change) {
  const Result<NameSlot> slot = find_name(services, context, change.link.directory_id, change.link.name);
  if (slot.has_error_code(ErrorCode::kWrongShard) || slot.has_error_code(ErrorCode::kNotFound) ||
      (slot && slot->entry.inode_id != change.expected_id)) {
    return make_conflict_error(change.link.directory_id);
  }
  RIDGE_TRY(slot);
  RIDGE_TRY(check_access(context.caller, *slot->directory, kWriteAccess | kExecuteAccess));
  if (services.name_reservations.claim_name(context.transaction, slot->key, context.session_id)) return {};
  return make_conflict_error(change.link.directory_id);
}

// The change has passed its check and is decided, so it can only be skipped.
void report_missing_directory(InodeId directory_id) {
  report_inconsistency(fmt::format("directory inode {} of a committed change does not exist", directory_id));
}

void apply_change(Namespace& services, RequestContext& context, const EntryChange& change) {
  const Result<Inode*> directory =
      services.shard.get_inodes().load_directory(context.transaction, change.link.directory_id);
  if (!directory) return report_missing_directory(change.link.directory_id);
  NameSlot slot{.directory = *directory, .key = make_entry_key(change.link)};
  if (change.expected_id != InodeId{}) {
    slot.entry = load_record<EntryRecord>(context.transaction, slot.key).value_or(EntryRecord{});
    if (!slot.entry.exists()) {
      report_inconsistency(fmt::format("directory inode {} lacks its entry for inode {}",
                                       change.link.directory_id, change.expected_id));
      if (!change.new_entry.exists()) return;
    }
  }
  write_name(services, context, std::move(slot), change.new_entry);
}

Status check_new_hard_link(const Inode& inode) {
  if (inode.links.empty() && !inode.is_linkable) {
    return make_error(ErrorCode::kNotFound, "inode {} has been unlinked", inode.id);
  }
  if (inode.links.size() >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "inode {} has the most hard links allowed, {}", inode.id,
                      kMaxLinkCount);
  }
  return {};
}

Status check_link_quota(Shard& shard, Transaction& transaction, const Inode& inode,
                        const LinkChange& change) {
  const Link& link = *change.added_link;
  QuotaEnforcer& quotas = shard.get_quotas();
  if (inode.links.empty() && !change.removed_link) {
    RIDGE_TRY(quotas.check_growth(transaction, link.directory_id, {.file_count = 1}));
    RIDGE_TRY(quotas.check_owner_growth(transaction, inode, {.file_count = 1}));
  }
  const Charge charge = get_charge(inode);
  // Neither the trees that count the file nor those that already have this link grow.
  return quotas.check_growth(
      transaction, link.directory_id, charge.usage,
      {charge.directory_id, change.removed_link ? change.removed_link->directory_id : InodeId{}});
}

Status check_change(Namespace& services, RequestContext& context, const LinkChange& change) {
  const Result<Inode> inode = load_unlocked_inode(services.shard, context.transaction, change.inode_id);
  if (inode.has_error_code(ErrorCode::kStaleHandle)) {
    // The EntryChange of `removed_link` detects a stale plan. Otherwise the name dangles, and may go.
    if (change.removed_link) return {};
    return make_error(ErrorCode::kNotFound, "inode {} no longer exists", change.inode_id);
  }
  if (inode.has_error_code(ErrorCode::kCorrupt) && !change.added_link) {
    // Only root passes the check of an inode whose owner is unknown.
    if (change.requires_ownership)
      RIDGE_TRY(check_owner(context.caller, InodeTable::salvage_inode(context.transaction, change.inode_id)));
    return services.files.check_damaged_file_deletion(context.transaction, change.inode_id);
  }
  RIDGE_TRY(inode);
  if (change.added_link && !inode->directory)
    RIDGE_TRY(check_link_quota(services.shard, context.transaction, *inode, change));
  if (inode->is_linkable) RIDGE_TRY(services.files.check_upload(context.transaction, *inode));
  if (!change.removed_link) return check_new_hard_link(*inode);
  if (inode->directory && std::ranges::count(inode->links, *change.removed_link) == 0) {
    return make_error(ErrorCode::kCorrupt, "directory inode {} does not record its name {}; run 'ridge fsck'",
                      inode->id, quote_name(change.removed_link->name));
  }
  if (change.requires_ownership) RIDGE_TRY(check_owner(context.caller, *inode));
  const bool changes_parent = inode->directory && change.added_link &&
                              change.added_link->directory_id != change.removed_link->directory_id;
  if (changes_parent) RIDGE_TRY(check_access(context.caller, *inode, kWriteAccess));
  if (!inode->directory || RIDGE_IS_BUG_PLANTED("rename-keeps-ancestor-copies")) return {};
  return services.directory_watchers.revoke_watches(context.transaction, inode->id);
}

void apply_change(Namespace& services, RequestContext& context, const LinkChange& change) {
  Result<Inode> inode = services.shard.get_inodes().load(context.transaction, change.inode_id);
  if (inode.has_error_code(ErrorCode::kCorrupt) && change.removed_link && !change.added_link)
    services.lifetime.unlink_damaged_inode(context.transaction, change.inode_id, *change.removed_link);
  if (inode && (!inode->is_trashed || change.added_link))
    apply_link_change(services, context, *inode, change);
}

Status check_change(Namespace& services, RequestContext& context, const DirectoryCreation& creation) {
  const Result<Inode> existing = load_unlocked_inode(services.shard, context.transaction, creation.inode.id);
  if (existing) {
    if (get_shard_id(existing->id) == services.shard.get_id()) return make_conflict_error(existing->id);
    return check_entries_unlocked(services.shard, existing->id);
  }
  if (!existing.has_error_code(ErrorCode::kStaleHandle)) return existing.error();
  // A partition's copy does not count.
  if (get_shard_id(creation.inode.id) != services.shard.get_id()) return {};
  // A directory from the trash has extended attributes.
  const uint64_t xattr_bytes = creation.inode.charged_xattr_bytes;
  return services.shard.get_quotas().check_inode_growth(
      context.transaction, creation.inode,
      {.byte_count = xattr_bytes, .file_count = 1, .stored_bytes = xattr_bytes});
}

void apply_change(Namespace& services, RequestContext& context, const DirectoryUpdate& update);

void merge_partition(Namespace& services, RequestContext& context, const DirectoryCreation& creation) {
  apply_change(services, context, get_shared_attributes(creation.inode));
  for (const auto& [name, entry] : creation.entries) {
    const Link link{creation.inode.id, name};
    const InodeId old_id =
        load_record<EntryRecord>(context.transaction, make_entry_key(link)).value_or(EntryRecord{}).inode_id;
    if (old_id != entry.inode_id) apply_change(services, context, EntryChange{link, old_id, entry});
  }
}

void apply_change(Namespace& services, RequestContext& context, const DirectoryCreation& creation) {
  if (get_shard_id(creation.inode.id) != services.shard.get_id() &&
      services.shard.get_inodes().load(context.transaction, creation.inode.id)) {
    merge_partition(services, context, creation);
  } else {
    services.shard.get_inodes().store(context.transaction, creation.inode);
    for (const auto& [name, entry] : creation.entries) {
      context.transaction.put(make_entry_key({creation.inode.id, name}), encode(entry));
    }
  }
  for (const auto& [key, session_id] : creation.reserved_names)
    std::ignore = services.name_reservations.reserve_name(context.transaction, key, session_id);
}

Result<Inode*> load_planned_directory(Namespace& services, RequestContext& context, InodeId directory_id) {
  Result<Inode*> directory = load_partition(services.shard, context.transaction, directory_id);
  if (directory.has_error_code(ErrorCode::kNotFound)) return make_conflict_error(directory_id);
  return directory;
}

Status check_change(Namespace& services, RequestContext& context, const DirectoryRemoval& removal) {
  RIDGE_ASSIGN(const Inode* directory, load_planned_directory(services, context, removal.directory_id));
  if (directory->directory->partition_count != removal.expected_partition_count) {
    return make_conflict_error(directory->id);
  }
  if (removal.requires_ownership) RIDGE_TRY(check_owner(context.caller, *directory));
  RIDGE_TRY(check_entries_unlocked(services.shard, directory->id));
  if (directory->directory->entry_count == 0)
    return services.directory_watchers.revoke_watches(context.transaction, directory->id);
  // The count is in the leader's memory, and may include entries that are not committed yet.
  services.shard.get_leadership().mark_transaction_as_write();
  return make_error(ErrorCode::kNotEmpty, "the directory is not empty");
}

bool has_trash_room(Namespace& services, const Inode& inode) {
  return services.lifetime.get_trash().get_shares().has_room(
      inode.user_id, /*is_disk_full=*/!check_metadata_space(services.shard));
}

void apply_change(Namespace& services, RequestContext& context, const DirectoryRemoval& removal) {
  Result<Inode> inode = services.shard.get_inodes().load(context.transaction, removal.directory_id);
  if (!inode || !inode->directory) return report_missing_directory(removal.directory_id);
  Inode& directory = *inode;
  if (std::optional<TrashOrder> order = removal.trash_order;
      order && get_shard_id(directory.id) == services.shard.get_id() && !directory.links.empty()) {
    order->retention = std::max(order->retention, directory.directory->trash_retention);
    if (!has_trash_room(services, directory)) order->retention = 0s;
    // The purger keeps an expired entry only if there are entries below it.
    if (order->retention > 0s || TrashTable::was_ever_enabled(context.transaction))
      services.lifetime.get_trash().add_entry(context, directory, directory.links.front(), *order);
  }
  services.lifetime.release_unlinked(context.transaction, directory);
}

Status check_change(Namespace& services, RequestContext& context, const DirectoryUpdate& update) {
  RIDGE_TRY(load_planned_directory(services, context, update.directory_id));
  return {};
}

void apply_change(Namespace& services, RequestContext& context, const DirectoryUpdate& update) {
  Result<Inode> inode = services.shard.get_inodes().load(context.transaction, update.directory_id);
  if (!inode || !inode->directory) return report_missing_directory(update.directory_id);
  Inode& directory = *inode;
  directory.mode = update.mode;
  directory.user_id = update.user_id;
  directory.group_id = update.group_id;
  directory.acl_entries = update.acl_entries;
  directory.default_acl = update.default_acl;
  DirectoryState& state = *directory.directory;
  state.policy = update.policy;
  state.trash_retention = update.trash_retention;
  if (std::exchange(state.time_assignment_count, update.time_assignment_count) !=
      update.time_assignment_count)
    state.has_entry_time = false;
  services.shard.get_inodes().store(context.transaction, directory);
}

template <typename Visitor>
void visit_changes(const ShardChanges& changes, Visitor visitor) {
  std::ranges::for_each(changes.entry_changes, visitor);
  std::ranges::for_each(changes.link_changes, visitor);
  std::ranges::for_each(changes.directory_creations, visitor);
  std::ranges::for_each(changes.directory_removals, visitor);
  std::ranges::for_each(changes.directory_updates, visitor);
}

}  // namespace

void apply_link_change(Namespace& services, RequestContext& context, Inode& inode, const LinkChange& change) {
  auto& links = inode.links;
  const bool was_unnamed = links.empty();
  // A renamed link keeps its position, because quotas count a file where its first link is.
  auto* position = std::ranges::find_if(links, [&](const Link& link) { return link == change.removed_link; });
  TrashTable& trash = services.lifetime.get_trash();
  trash.release_inode(context.transaction, inode);
  if (position != links.end()) {
    position = links.erase(position);
    if (change.trash_order && has_trash_room(services, inode))
      trash.add_entry(context, inode, *change.removed_link, *change.trash_order);
  }
  if (change.added_link) links.insert(position, *change.added_link);
  if (change.added_link && !was_unnamed) services.files.record_move(inode.id);
  // A walk that is in progress may also miss a directory that is renamed within its parent.
  if (inode.directory && change.added_link) {
    if (services.directory_rename_hook) services.directory_rename_hook(context.transaction, inode.id);
    services.shard.get_lifecycle().record_tree_move(
        context.transaction, inode.id,
        !change.removed_link || change.removed_link->directory_id != change.added_link->directory_id);
  }
  if (inode.type == FileType::kRegular && was_unnamed != links.empty())
    services.files.count_name_change(inode);
  inode.change_time = context.now;
  if (links.empty()) {
    inode.former_directory_id = change.removed_link->directory_id;
    // A client that has crashed must not block the quota for its whole retention.
    // Before format version 6, clients would report the close only after seconds.
    const bool is_charged =
        is_feature_enabled(Feature::kFormatVersion6, services.shard.get_map().format_version) &&
        services.lifetime.has_known_live_open(inode.id);
    inode.size_at_unlink = is_charged ? 0 : inode.contents.layout.size;
    services.lifetime.release_unlinked(context.transaction, inode);
    return;
  }
  if (was_unnamed) services.lifetime.adopt_orphan(context.transaction, inode);
  services.shard.get_inodes().store(context.transaction, inode);
}

Error refuse_to_wait(Shard& shard, Error error) {
  if (shard.get_intent_locks().take_wait_request()) error.code = ErrorCode::kConflict;
  return error;
}

Status check_changes(Namespace& services, RequestContext& context, const ShardChanges& changes) {
  Status status;
  if (changes.locks_directory_moves || changes.shares_directory_moves)
    status = services.shard.get_intent_locks().check_directory_move_lock(changes.locks_directory_moves);
  if (changes.changes_quota_trees) status = services.shard.get_intent_locks().check_inode(kQuotaTableLockId);
  visit_changes(changes, [&](const auto& change) {
    if (status) status = check_change(services, context, change);
  });
  return status ? status : refuse_to_wait(services.shard, status.error());
}

void apply_changes(Namespace& services, RequestContext& context, const ShardChanges& changes) {
  visit_changes(changes, [&](const auto& change) { apply_change(services, context, change); });
  if (changes.changes_quota_trees)
    services.quotas.record_directory_move(context.transaction, changes.quota_move_id);
}

void set_intent_locks(Shard& shard, const ShardChanges& changes, bool is_locked) {
  IntentLocks& locks = shard.get_intent_locks();
  for (const EntryChange& change : changes.entry_changes) {
    locks.set_entry_lock(make_entry_key(change.link), is_locked);
  }
  for (const LinkChange& change : changes.link_changes) locks.set_inode_lock(change.inode_id, is_locked);
  for (const auto& creation : changes.directory_creations) locks.set_inode_lock(creation.inode.id, is_locked);
  for (const auto& removal : changes.directory_removals)
    locks.set_inode_lock(removal.directory_id, is_locked);
  for (const auto& update : changes.directory_updates) locks.set_inode_lock(update.directory_id, is_locked);
  if (changes.locks_directory_moves) locks.set_inode_lock(kDirectoryMoveLockId, is_locked);
  if (changes.shares_directory_moves) locks.set_shared_move_lock(is_locked);
  if (changes.changes_quota_trees) locks.set_inode_lock(kQuotaTableLockId, is_locked);
}

void recall_leases(Shard& shard, const ShardChanges& changes) {
  LeaseTable& leases = shard.get_leases();
  for (const EntryChange& change : changes.entry_changes) {
    leases.recall_name_leases(change.link.directory_id, change.expected_id != InodeId{});
  }
  for (const LinkChange& change : changes.link_changes) leases.recall_all_leases(change.inode_id);
  for (const auto& creation : changes.directory_creations) {
    if (get_shard_id(creation.inode.id) != shard.get_id()) leases.recall_all_leases(creation.inode.id);
  }
  for (const auto& removal : changes.directory_removals) leases.recall_all_leases(removal.directory_id);
  for (const auto& update : changes.directory_updates) leases.recall_all_leases(update.directory_id);
}

DirectoryUpdate get_shared_attributes(const Inode& directory) {
  return {directory.id,
          directory.mode,
          directory.user_id,
          directory.group_id,
          directory.directory->policy,
          directory.directory->time_assignment_count,
          directory.acl_entries,
          directory.default_acl,
          directory.directory->trash_retention};
}

}  // namespace ridge
