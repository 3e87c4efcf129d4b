#include "meta/trash/trash_handlers.h"

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/audit_scope.h"
#include "meta/intent_locks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"
#include "meta/restore_permissions.h"

namespace ridge {
namespace {

constexpr size_t kListPageSize = 512;
constexpr AccessMask kListAccess = kReadAccess | kExecuteAccess;

enum class TrashRight : uint8_t { kList = 0, kRestore, kPurge, kListAsOwner };

// A token for a listing names only the directory's inode.
std::string issue_token(const Shard& shard, const Identity& identity, TrashRight right,
                        const TrashEntryId& id) {
  return shard.get_capabilities().issue_token(identity,
                                              make_key(std::string_view("trash"), right, encode(id)));
}

bool has_access(const Caller& caller, const Permissions& permissions, AccessMask access) {
  return is_privileged(caller) || find_denied_access(caller.credentials, permissions, access) == 0;
}

// Whether the caller owns the listed directory now, or did when that was removed. Before format version 6 a
// token does not tell, and the owner at the removal of each entry counts.
using DirectoryOwnership = std::optional<bool>;

bool has_owner_tokens(const Shard& shard) {
  return is_feature_enabled(Feature::kFormatVersion6, shard.get_map().format_version);
}

// Returns nullopt if the caller may not see the entry. `access` is what the request needs of the directory.
std::optional<TrashListing> describe_entry(Namespace& services, const Identity& identity,
                                           RequestContext& context, const TrashRecord& record,
                                           AccessMask access, DirectoryOwnership ownership) {
  Shard& shard = services.shard;
  const Caller& caller = context.caller;
  const TrashEntryId& id = record.id;
  const Result<Inode> inode = record.directory ? Result<Inode>(*record.directory)
                                               : shard.get_inodes().load(context.transaction, id.inode_id);
  if (!inode || !has_access(caller, record.order.directory_permissions, access)) return std::nullopt;
  const uint32_t user_id = caller.credentials.user_id;
  const bool owns_directory = ownership.value_or(user_id == record.order.directory_permissions.user_id);
  // An alias stands for the listed directory.
  const bool owns_inode = id.is_alias() && ownership ? *ownership : user_id == inode->user_id;
  const bool may_purge = is_privileged(caller) || owns_inode || owns_directory;
  const bool may_restore = may_purge || user_id == record.order.user_id;
  const bool may_list = inode->directory && has_access(caller, get_permissions(*inode), kListAccess);
  if (!may_restore && !may_list) return std::nullopt;
  TrashListing listing{id, inode->type, get_attributes(*inode).size, may_restore ? record.order.user_id : 0,
                       make_trash_position(id)};
  TrashTable& trash = services.lifetime.get_trash();
  listing.removal_time = trash.estimate_removal_time(context.transaction, record);
  listing.is_expired =
      record.directory && (record.order.retention == 0s ||
                           trash.read_retention_time(context.transaction) >= get_retention_end(record));
  listing.is_lost = inode->contents.layout.chunk_counts.lost > 0;
  if (may_restore) listing.restore_token = issue_token(shard, identity, TrashRight::kRestore, id);
  if (may_purge) listing.purge_token = issue_token(shard, identity, TrashRight::kPurge, id);
  const TrashRight list_right =
      owns_inode && has_owner_tokens(shard) ? TrashRight::kListAsOwner : TrashRight::kList;
  if (may_list) listing.list_token = issue_token(shard, identity, list_right, {.inode_id = id.inode_id});
  return listing;
}

Status check_token(const Shard& shard, const Identity& identity, TrashRight right, const TrashEntryId& id,
                   const std::string& token) {
  if (token == issue_token(shard, identity, right, id)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: the trash entry belongs to another user");
}

Task<Result<DirectoryOwnership>> check_listing(Namespace& services, const Identity& identity,
                                               const ListTrashRequest& request, AccessMask access) {
  Shard& shard = services.shard;
  if (!request.list_token.empty()) {
    const TrashEntryId id{.inode_id = request.directory_id};
    if (check_token(shard, identity, TrashRight::kListAsOwner, id, request.list_token))
      co_return DirectoryOwnership(true);
    RIDGE_CO_TRY(check_token(shard, identity, TrashRight::kList, id, request.list_token));
    co_return has_owner_tokens(shard) ? DirectoryOwnership(false) : DirectoryOwnership();
  }
  const Caller caller = make_caller(identity, request.header.credentials);
  if (is_privileged(caller)) co_return DirectoryOwnership(true);
  if (get_shard_id(request.directory_id) == kRootShard)
    co_return make_error(ErrorCode::kInvalidArgument, "directory_id {} is invalid", request.directory_id);
  RIDGE_CO_TRY(co_await shard.check_reachability(caller, request.directory_id));
  RIDGE_CO_ASSIGN(const InodeReply directory,
                  co_await shard.get_connection().call_shard(
                      get_shard_id(request.directory_id), GetInodeRequest{.inode_id = request.directory_id}));
  RIDGE_CO_TRY(check_access(caller, directory.attributes, access));
  co_return DirectoryOwnership(caller.credentials.user_id == directory.attributes.user_id);
}

Task<Result<ListTrashRequest::Reply>> handle_list(Namespace& services, const Identity& identity,
                                                  ListTrashRequest request) {
  const AccessMask access = request.name.empty() ? kListAccess : kExecuteAccess;
  RIDGE_CO_ASSIGN(const DirectoryOwnership ownership,
                  co_await check_listing(services, identity, request, access));
  // A removal that another shard has committed may still have to add its entry here.
  co_await services.participant.wait_for_prepared_transactions();
  std::vector<std::string> prefixes(1);
  if (!request.name.empty())
    prefixes = {make_trash_position(request.name), make_trash_position(std::string_view())};
  ListTrashRequest::Reply reply;
  for (const std::string& prefix : prefixes) {
    std::string position = request.first_position;
    size_t record_count = kListPageSize;
    const auto read_records = [&](RequestContext& context) -> Result<EmptyReply> {
      const std::vector<TrashRecord> records = TrashTable::list_entries(
          context.transaction, request.directory_id, prefix, position, kListPageSize);
      for (const TrashRecord& record : records) {
        if (auto listing = describe_entry(services, identity, context, record, access, ownership))
          reply.entries.push_back(std::move(*listing));
      }
      if (!records.empty()) position = make_trash_position(records.back().id) + '\0';
      record_count = records.size();
      return EmptyReply{};
    };
    // A position contains a name, so a page can end only at an entry that the caller may see.
    for (bool is_first = true; record_count == kListPageSize; is_first = false) {
      if (!is_first) co_await services.shard.wait_for_scan_turn();
      RIDGE_CO_TRY(
          co_await services.shard.run_read<EmptyReply>(identity, request.header, InodeId{}, read_records));
      if (reply.entries.size() <= kListPageSize) continue;
      reply.next_position = reply.entries[kListPageSize].position;
      reply.entries.resize(kListPageSize);
      co_return reply;
    }
  }
  co_return reply;
}

Result<TrashRecord> load_entry(Transaction& transaction, const TrashEntryId& id) {
  std::optional<TrashRecord> record = TrashTable::find_entry(transaction, id);
  if (record) return std::move(*record);
  return make_error(ErrorCode::kNotFound, "{} is no longer in the trash", quote_name(id.link.name));
}

// The result of planning a restore.
struct RestorePlan {
  Permissions destination_permissions;
  InodeId directory_id{};  // Of a restored directory.
  bool is_new_directory = false;
};

NameRemoval get_removal(const TrashRecord& record) {
  return {record.change_time != WallTime() ? record.change_time : record.id.deletion_time,
          record.order.directory_permissions};
}

Task<Status> plan_merge(Namespace& services, Plan& plan, const Inode& removed, const Link& link,
                        const InspectEntryReply& inspection) {
  const Result<Attributes> present = co_await inspect_inode(services, plan, inspection.entry.inode_id);
  if (present.has_error_code(ErrorCode::kStaleHandle))
    co_return Error{ErrorCode::kConflict, present.error().message};
  RIDGE_CO_TRY(present);
  const Permissions before = get_permissions(removed);
  const Permissions after = get_permissions(*present);
  const bool has_same_acl = before.acl_entries == after.acl_entries;
  if (before.user_id == after.user_id && has_same_acl && !may_add_readers(before, after) &&
      !may_add_searchers(before, after))
    co_return check_access(plan.caller, *present, kWriteAccess | kExecuteAccess);
  co_return make_error(ErrorCode::kRefused,
                       "the directory {} exists, and gives other users access than the removed one (owner "
                       "{}:{}, mode {:04o}); rename it, or change its permissions",
                       quote_name(link.name), removed.user_id, removed.group_id, removed.mode);
}

Task<Status> plan_restore(Namespace& services, Plan& plan, const RestoreTrashRequest& request,
                          RestorePlan& restored) {
  Shard& shard = services.shard;
  const Link link{request.destination_id, request.id.link.name};
  RIDGE_CO_TRY(validate_name(link.name));
  Result<TrashRecord> record = load_entry(*BackgroundTransaction(shard.get_leadership()), request.id);
  RIDGE_CO_TRY(record);
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, co_await inspect_entry(services, plan, link));
  restored = {get_permissions(inspection.directory)};
  if (record->directory) {
    Inode& directory = *record->directory;
    RIDGE_CO_ASSIGN(directory.mode, get_mode_for_restored_name(plan.caller, directory, get_removal(*record),
                                                               restored.destination_permissions));
  }
  if (record->directory && inspection.entry.is_directory()) {
    restored.directory_id = inspection.entry.inode_id;
    co_return co_await plan_merge(services, plan, *record->directory, link, inspection);
  }
  if (inspection.entry.exists()) co_return make_exists_error(link.name);
  RIDGE_CO_TRY(check_metadata_space(shard));
  if (!record->directory) {
    const Result<Inode> inode =
        shard.get_inodes().load(*BackgroundTransaction(shard.get_leadership()), request.id.inode_id);
    RIDGE_CO_TRY(inode);
    plan_entry_change(services, plan, link, inspection, {inode->id, inode->type});
    co_return {};
  }
  // Clients and shards may remember that the old id is removed or partitioned.
  Inode directory = std::move(*record->directory);
  RIDGE_CO_ASSIGN(directory.id, co_await services.allocator.allocate_directory_id(shard.get_id()));
  directory.links = {link};
  directory.change_time = get_runtime().get_wall_time();
  directory.directory = DirectoryState{.policy = directory.directory->policy,
                                       .trash_retention = directory.directory->trash_retention};
  restored.directory_id = directory.id;
  restored.is_new_directory = true;
  plan_entry_change(services, plan, link, inspection, {directory.id, FileType::kDirectory});
  plan.changes[shard.get_id()].directory_creations.push_back({std::move(directory)});
  co_return {};
}

// Returns the inode of `record` if it may get the name `link`.
Result<Inode> load_restorable_inode(Shard& shard, Transaction& transaction, const TrashRecord& record,
                                    const Link& link) {
  RIDGE_TRY(shard.get_intent_locks().check_inode(record.id.inode_id));
  RIDGE_ASSIGN(Inode inode, shard.get_inodes().load(transaction, record.id.inode_id));
  if (inode.links.size() >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "inode {} has the most hard links allowed, {}", inode.id,
                      kMaxLinkCount);
  }
  Inode restored = inode;
  restored.is_trashed = false;
  restored.links.push_back(link);
  const Charge charge = get_charge(restored);
  if (!inode.links.empty()) {
    RIDGE_TRY(
        shard.get_quotas().check_growth(transaction, link.directory_id, charge.usage, {charge.directory_id}));
  } else if (!RIDGE_IS_BUG_PLANTED("trash-restore-ignores-quota")) {
    // A file that is still open counts already, except in the trees that it enters.
    const Charge old_charge = get_charge(inode);
    RIDGE_TRY(shard.get_quotas().check_growth(transaction, link.directory_id, charge.usage,
                                              {old_charge.directory_id}));
    RIDGE_TRY(shard.get_quotas().check_inode_growth(transaction, restored, charge.usage - old_charge.usage));
  }
  return inode;
}

// A process that keeps a removed file open expects that nobody can open it to read the later writes.
Status check_file_closed(Namespace& services, const Caller& caller, const Inode& inode,
                         WallTime removal_time) {
  if (inode.type != FileType::kRegular || inode.is_trashed || check_owner(caller, inode) ||
      !services.lifetime.may_be_open(inode.id))
    return {};
  // Closes are reported with keep-alives, so the client retries if the removal is recent.
  const bool is_recent = std::chrono::abs(get_runtime().get_wall_time() - removal_time) <
                         services.shard.get_options().session_timeout / 3;
  return make_error(is_recent ? ErrorCode::kBusy : ErrorCode::kRefused,
                    "the file may still be open, so only root and its owner, uid {}, may restore it",
                    inode.user_id);
}

void copy_xattrs(Transaction& transaction, InodeId source_id, InodeId destination_id) {
  std::vector<std::pair<std::string, std::string>> attributes;
  scan_prefix(transaction, make_key(KeyPrefix::kXattr, source_id),
              [&](std::string_view name, std::string_view value) { attributes.emplace_back(name, value); });
  for (auto& [name, value] : attributes)
    transaction.put(make_key(KeyPrefix::kXattr, destination_id, name), std::move(value));
}

Task<Result<RestoreTrashRequest::Reply>> handle_restore(Namespace& services, const Identity& identity,
                                                        RestoreTrashRequest request) {
  RIDGE_CO_TRY(
      check_token(services.shard, identity, TrashRight::kRestore, request.id, request.restore_token));
  RestorePlan restored;
  // A dry run aborts its transaction with this error, after the last check.
  Error dry_run_abort{ErrorCode::kInterrupted, "the dry run has passed all checks"};
  const auto decide = [&](RequestContext& context) -> Result<RestoreTrashRequest::Reply> {
    RIDGE_ASSIGN(TrashRecord record, load_entry(context.transaction, request.id));
    if (!record.directory) {
      const Link link{request.destination_id, request.id.link.name};
      RIDGE_ASSIGN(Inode inode, load_restorable_inode(services.shard, context.transaction, record, link));
      RIDGE_ASSIGN(inode.mode, get_mode_for_restored_name(context.caller, inode, get_removal(record),
                                                          restored.destination_permissions));
      RIDGE_TRY(check_file_closed(services, context.caller, inode, get_removal(record).change_time));
      if (request.is_dry_run) return dry_run_abort;
      services.lifetime.get_trash().erase_entry(context.transaction, record, inode);
      apply_link_change(services, context, inode, {.inode_id = inode.id, .added_link = link});
      services.files.record_move(inode.id);
      return RestoreTrashRequest::Reply{request.id.inode_id};
    }
    if (request.is_dry_run) return dry_run_abort;
    if (restored.is_new_directory)
      copy_xattrs(context.transaction, request.id.inode_id, restored.directory_id);
    services.lifetime.get_trash().replace_with_alias(context.transaction, std::move(record),
                                                     restored.directory_id);
    return RestoreTrashRequest::Reply{restored.directory_id};
  };
  Result<RestoreTrashRequest::Reply> reply = co_await run_planned<RestoreTrashRequest::Reply>(
      services.coordinator, identity, request.header, InodeId{},
      [&](Plan& plan) { return plan_restore(services, plan, request, restored); }, decide);
  if (request.is_dry_run && reply.has_error_code(dry_run_abort.code))
    co_return RestoreTrashRequest::Reply{restored.is_new_directory ? InodeId{} : restored.directory_id};
  co_return reply;
}

Task<Result<EmptyReply>> handle_purge(Namespace& services, const Identity& identity,
                                      PurgeTrashRequest request) {
  RIDGE_CO_TRY(check_token(services.shard, identity, TrashRight::kPurge, request.id, request.purge_token));
  const auto purge = [&](RequestContext& context) -> Result<EmptyReply> {
    if (services.lifetime.may_lack_links())
      return Error{ErrorCode::kBusy, "the names of the shard's inodes are being repaired after an override"};
    RIDGE_ASSIGN(const TrashRecord record, load_entry(context.transaction, request.id));
    TrashTable& trash = services.lifetime.get_trash();
    if (record.directory)
      trash.expire_directory(context.transaction, record);
    else
      trash.purge_entry(context.transaction, record);
    return EmptyReply{};
  };
  co_return co_await services.shard.run_mutation<EmptyReply>(identity, request.header, InodeId{}, purge);
}

Result<Inode*> load_own_directory(Shard& shard, Transaction& transaction, InodeId directory_id) {
  if (get_shard_id(directory_id) == shard.get_id()) return load_partition(shard, transaction, directory_id);
  return make_error(ErrorCode::kInvalidArgument, "inode {} is not on shard {}", directory_id, shard.get_id());
}

// Sets `original` to the directory that the plan rests on.
Task<Status> plan_retention(Namespace& services, Plan& plan, const SetTrashRetentionRequest& request,
                            Inode& original) {
  const BackgroundTransaction transaction(services.shard.get_leadership());
  const Result<Inode*> directory = load_own_directory(services.shard, *transaction, request.inode_id);
  if (!directory) co_return refuse_to_wait(services.shard, directory.error());
  original = **directory;
  RIDGE_CO_TRY(check_owner(plan.caller, original));
  DirectoryUpdate update = get_shared_attributes(original);
  update.trash_retention = request.retention;
  for (uint32_t index = 0; index < std::max(original.directory->partition_count, 1U); ++index) {
    plan.changes[get_partition_shard(original.id, index, services.shard_count)].directory_updates.push_back(
        update);
  }
  co_return {};
}

Task<Result<EmptyReply>> handle_enable(Namespace& services, const Identity& identity,
                                       EnableTrashRequest /*request*/) {
  co_return co_await services.shard.run_read<EmptyReply>(identity, {}, InodeId{},
                                                         [](RequestContext& context) -> Result<EmptyReply> {
                                                           TrashTable::mark_enabled(context.transaction);
                                                           return EmptyReply{};
                                                         });
}

// A shard's own mark does not imply those of the others, because an earlier attempt may have been
// interrupted.
Task<Status> enable_all_shards(Namespace& services) {
  for (uint32_t id = 1; id <= services.shard_count; ++id)
    RIDGE_CO_TRY(co_await services.shard.get_connection().call_shard(ShardId{id}, EnableTrashRequest{}));
  co_return {};
}

Task<Status> plan_and_enable_retention(Namespace& services, Plan& plan,
                                       const SetTrashRetentionRequest& request, Inode& original) {
  RIDGE_CO_TRY(co_await services.coordinator.lock_directory_updates(plan, request.inode_id));
  RIDGE_CO_TRY(co_await plan_retention(services, plan, request, original));
  if (request.retention == 0s || original.directory->trash_retention > 0s) co_return {};
  co_return co_await enable_all_shards(services);
}

Task<Result<EmptyReply>> handle_set_retention(Namespace& services, const Identity& identity,
                                              SetTrashRetentionRequest request) {
  if (request.retention < 0s || request.retention > kMaxTrashRetention) {
    co_return make_error(ErrorCode::kInvalidArgument, "a trash retention of {} h is not from 0 to {} h",
                         request.retention / 1h, kMaxTrashRetention / 1h);
  }
  const AuditScope audit_scope(services.shard, identity, request);
  Inode original;
  const auto decide = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_ASSIGN(const Inode* directory, load_partition(services.shard, context.transaction, original.id));
    if (get_shared_attributes(*directory) != get_shared_attributes(original) ||
        directory->directory->partition_count != original.directory->partition_count)
      return make_error(ErrorCode::kConflict, "directory inode {} was changed concurrently", original.id);
    return EmptyReply{};
  };
  co_return co_await run_planned<EmptyReply>(
      services.coordinator, identity, request.header, request.inode_id,
      [&](Plan& plan) { return plan_and_enable_retention(services, plan, request, original); }, decide);
}

Task<Result<GetTrashRetentionRequest::Reply>> handle_get_retention(Namespace& services,
                                                                   const Identity& identity,
                                                                   GetTrashRetentionRequest request) {
  using Reply = GetTrashRetentionRequest::Reply;
  co_return co_await services.shard.run_read<Reply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) -> Result<Reply> {
        RIDGE_ASSIGN(const Inode* directory,
                     load_own_directory(services.shard, context.transaction, request.inode_id));
        return Reply{directory->directory->trash_retention};
      });
}

}  // namespace

void add_trash_handlers(RpcService& service, Namespace& services) {
  service.add_handler<ListTrashRequest>(std::bind_front(handle_list, std::ref(services)));
  service.add_handler<RestoreTrashRequest>(std::bind_front(handle_restore, std::ref(services)));
  service.add_handler<PurgeTrashRequest>(std::bind_front(handle_purge, std::ref(services)));
  service.add_handler<SetTrashRetentionRequest>(std::bind_front(handle_set_retention, std::ref(services)));
  service.add_handler<EnableTrashRequest>(std::bind_front(handle_enable, std::ref(services)));
  service.add_handler<GetTrashRetentionRequest>(std::bind_front(handle_get_retention, std::ref(services)));
}

}  // namespace ridge
