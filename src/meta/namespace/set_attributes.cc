#include "base/simulation_hooks.h"
#include "layout/pools.h"
#include "meta/audit_scope.h"
#include "meta/intent_locks.h"
#include "meta/leases/range_lease_service.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"

namespace ridge {
namespace {

Policy merge_policy(const AttributeChange& change, const Policy& current_policy) {
  if (RIDGE_IS_BUG_PLANTED("policy-change-not-merged")) return *change.policy;
  Policy policy = change.should_keep_mirrors ? current_policy : *change.policy;
  policy.sync_mode = change.should_keep_sync_mode ? current_policy.sync_mode : change.policy->sync_mode;
  policy.pool_ids = (change.should_keep_pools ? current_policy : *change.policy).pool_ids;
  return policy;
}

// The request's own client has saved its writes, and range leases cover the write(2) calls of other mounts.
// Nothing tells when the library writes and mapped stores of another session were made.
void record_new_readers(Shard& shard, SessionId session_id, Inode& inode) {
  const bool may_have_unsynced_writes = std::ranges::any_of(
      shard.get_opens().list_sessions(inode.id), [&](SessionId other_id) { return other_id != session_id; });
  inode.disclosed_generation =
      may_have_unsynced_writes && !RIDGE_IS_BUG_PLANTED("chmod-ignores-unsynced-writes")
          ? UINT64_MAX
          : std::max(inode.disclosed_generation, inode.contents.layout.data_generation);
}

// Returns the inode with all of the change but its size, which it removes from `request` if it does not
// apply. Stores nothing.
Result<Inode> load_changed_inode(Namespace& services, RequestContext& context,
                                 SetAttributesRequest& request) {
  if (get_shard_id(request.inode_id) != services.shard.get_id()) {
    return make_error(ErrorCode::kInvalidArgument, "inode {} is not on shard {}", request.inode_id,
                      services.shard.get_id());
  }
  RIDGE_ASSIGN(Inode inode, load_unlocked_inode(services.shard, context.transaction, request.inode_id));
  if (request.change.size && inode.type != FileType::kRegular) {
    return make_error(inode.directory ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                      "inode {} is not a regular file, so its size cannot be set", inode.id);
  }
  if (request.change.is_extension_only && request.change.size <= inode.contents.layout.size) {
    request.change.size.reset();
  }
  if (request.change.policy) {
    if (inode.directory) request.change.policy = merge_policy(request.change, inode.directory->policy);
    RIDGE_TRY(check_policy_placement(*request.change.policy, services.shard.get_map()));
  }
  RIDGE_TRY(check_open(services, context, inode, request.open));
  restore_charge(services.shard, inode, request.open);
  const Permissions old_permissions = get_permissions(inode);
  RIDGE_TRY(apply_attribute_change(context.caller, request.change, context.now, inode));
  if (may_add_readers(old_permissions, get_permissions(inode)))
    record_new_readers(services.shard, context.session_id, inode);
  if (inode.directory && get_permissions(inode) != old_permissions &&
      !RIDGE_IS_BUG_PLANTED(request.change.access_acl ? "acl-keeps-ancestor-copies"
                                                      : "chmod-keeps-ancestor-copies"))
    RIDGE_TRY(services.directory_watchers.revoke_watches(context.transaction, inode.id));
  if (request.change.modification_time && inode.directory && inode.directory->partition_count > 0) {
    ++inode.directory->time_assignment_count;
    inode.directory->has_entry_time = false;
  }
  return inode;
}

// `inode` has the new owners, and the size from before `change`.
Status check_new_owners(Shard& shard, Transaction& transaction, const AttributeChange& change, Inode inode) {
  RIDGE_ASSIGN(const Inode old_inode, shard.get_inodes().load(transaction, inode.id));
  inode.contents.layout.size = std::min(change.size.value_or(inode.contents.layout.size), kMaxFileSize);
  return shard.get_quotas().check_owner_growth(transaction, inode, get_charge(inode).usage, &old_inode);
}

Result<InodeReply> store_changed_inode(Namespace& services, RequestContext& context,
                                       const SetAttributesRequest& request, Inode& inode) {
  if ((request.change.user_id || request.change.group_id) && !RIDGE_IS_BUG_PLANTED("chown-ignores-quota"))
    RIDGE_TRY(check_new_owners(services.shard, context.transaction, request.change, inode));
  // The commit of an earlier write would replace the time, clear the set-id bits, or lack permission.
  if (inode.type == FileType::kRegular &&
      (request.change.modification_time || request.change.changes_permissions()))
    RIDGE_TRY(recall_range_leases(services.shard, context, inode.id, {0, kMaxFileSize}));
  if (const std::optional<uint64_t> size = request.change.size) {
    if (!request.change.is_extension_only)
      RIDGE_TRY(recall_range_leases(services.shard, context, inode.id, {*size, kMaxFileSize}));
    const bool is_truncating_open = *size == 0 && request.open.access != 0;
    RIDGE_TRY(services.files.truncate_file(context.transaction, inode, *size,
                                           is_truncating_open ? context.session_id : SessionId{}));
  }
  // A mount's kernel checks permissions against its cached mode and owner of an open file.
  if (inode.type == FileType::kRegular && request.change.changes_permissions())
    services.shard.get_leases().recall_content_leases(inode.id, ContentChange::kAttributes);
  services.shard.get_inodes().store(context.transaction, inode);
  return open_inode(services, context, inode, request.open);
}

bool affects_other_partitions(const AttributeChange& change, const Inode& inode) {
  return inode.directory && inode.directory->partition_count > 0 &&
         (change.changes_permissions() || change.policy || change.modification_time);
}

// A change of an entry that is decided but not applied yet would replace an assigned modification time.
Task<Status> wait_for_prepared_entries(Namespace& services, const Plan& plan, InodeId directory_id) {
  std::vector<Task<Result<PartitionTimes>>> calls;
  for (const auto& [shard_id, changes] : plan.changes)
    calls.push_back(services.shard.get_connection().call_shard(
        shard_id, GetPartitionTimesRequest{.inode_id = directory_id}));
  for (const Result<PartitionTimes>& reply : co_await when_all(std::move(calls))) {
    if (!reply) co_return Error{ErrorCode::kConflict, reply.error().message};
  }
  co_return {};
}

// The shared attributes of a directory before and after a change.
struct UpdatePlan {
  DirectoryUpdate old_attributes;
  DirectoryUpdate new_attributes;

  bool operator==(const UpdatePlan&) const = default;
};

Result<Inode> load_updated_directory(Namespace& services, RequestContext& context,
                                     SetAttributesRequest& request, UpdatePlan& update) {
  RIDGE_ASSIGN(Inode directory, load_changed_inode(services, context, request));
  RIDGE_ASSIGN(const Inode old_directory,
               services.shard.get_inodes().load(context.transaction, directory.id));
  update = {get_shared_attributes(old_directory), get_shared_attributes(directory)};
  return directory;
}

Task<Status> plan_directory_update(Namespace& services, Plan& plan, SetAttributesRequest& request,
                                   UpdatePlan& update) {
  RIDGE_CO_TRY(co_await services.coordinator.lock_directory_updates(plan, request.inode_id));
  const auto load_directory = [&] {
    const BackgroundTransaction transaction(services.shard.get_leadership());
    RequestContext context{*transaction, plan.caller, request.header.session_id, WallTime{}};
    return load_updated_directory(services, context, request, update);
  };
  const Result<Inode> directory = load_directory();
  if (!directory) co_return refuse_to_wait(services.shard, directory.error());
  // The ranks of a job repeat one change, which the other partitions then already have.
  if (update.new_attributes == update.old_attributes) {
    plan.directory_update_permit = {};
    co_return {};
  }
  for (uint32_t index = 1; index < directory->directory->partition_count; ++index) {
    plan.changes[get_partition_shard(directory->id, index, services.shard_count)].directory_updates.push_back(
        update.new_attributes);
  }
  if (!request.change.modification_time) co_return {};
  co_return co_await wait_for_prepared_entries(services, plan, directory->id);
}

Task<Result<InodeReply>> update_partitioned_directory(Namespace& services, const Identity& identity,
                                                      SetAttributesRequest& request) {
  UpdatePlan update;
  const auto decide = [&](RequestContext& context) -> Result<InodeReply> {
    UpdatePlan current_update;
    RIDGE_ASSIGN(Inode directory, load_updated_directory(services, context, request, current_update));
    if (current_update != update) {
      return make_error(ErrorCode::kConflict, "directory inode {} was changed concurrently", directory.id);
    }
    return store_changed_inode(services, context, request, directory);
  };
  co_return co_await run_planned<InodeReply>(
      services.coordinator, identity, request.header, request.inode_id,
      [&](Plan& plan) { return plan_directory_update(services, plan, request, update); }, decide);
}

}  // namespace

Task<Result<InodeReply>> handle_set_attributes(Namespace& services, const Identity& identity,
                                               SetAttributesRequest request) {
  request.open.chunk_limit = 0;  // The reply is stored.
  const AuditScope audit_scope(services.shard, identity, request);
  bool needs_plan = false;
  // A stored result does not say whether the owner has changed.
  bool may_change_owner = request.change.user_id || request.change.group_id;
  const uint64_t last_lock_sequence = services.shard.get_intent_locks().get_last_lock_sequence();
  const auto set_attributes = [&](RequestContext& context) -> Result<InodeReply> {
    RIDGE_ASSIGN(Inode inode, load_changed_inode(services, context, request));
    RIDGE_TRY(check_directory_attributes(services.shard, inode, last_lock_sequence));
    needs_plan = affects_other_partitions(request.change, inode);
    if (needs_plan) return Error{ErrorCode::kBusy, {}};
    if (may_change_owner) {
      RIDGE_ASSIGN(const Inode old_inode, services.shard.get_inodes().load(context.transaction, inode.id));
      may_change_owner = old_inode.user_id != inode.user_id || old_inode.group_id != inode.group_id;
    }
    return store_changed_inode(services, context, request, inode);
  };
  Result<InodeReply> reply = co_await services.shard.run_mutation<InodeReply>(
      identity, request.header, request.inode_id, set_attributes);
  if (needs_plan) reply = co_await update_partitioned_directory(services, identity, request);
  if (reply && may_change_owner && needs_owner_watch(reply->attributes.type))
    co_await services.shard.get_leases().get_owner_watches().announce_change(request.inode_id,
                                                                             request.header.session_id);
  co_return reply;
}

}  // namespace ridge
