#include "meta/namespace/planning.h"

#include "base/simulation_hooks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"

namespace ridge {
namespace {

Result<InspectEntryReply> read_entry(Namespace& services, Transaction& transaction, const Caller& caller,
                                     const Link& link) {
  RequestContext context{transaction, caller, SessionId{}, WallTime{}};
  RIDGE_ASSIGN(const NameSlot slot, find_name(services, context, link.directory_id, link.name));
  const Duration retention = slot.directory->directory->trash_retention;
  return InspectEntryReply{
      slot.entry, get_attributes(*slot.directory), is_removal_restricted(caller, *slot.directory), retention,
      slot.entry.exists() ? services.lifetime.get_trash().assign_removal_time(retention > 0s) : WallTime()};
}

Result<InspectEntryReply> inspect_local_entry(Namespace& services, const Caller& caller, const Link& link) {
  const BackgroundTransaction transaction(services.shard.get_leadership());
  Result<InspectEntryReply> inspection = read_entry(services, *transaction, caller, link);
  return inspection ? inspection : refuse_to_wait(services.shard, inspection.error());
}

Task<Result<InspectEntryReply>> inspect_routed_entry(Namespace& services, const Caller& caller,
                                                     const Link& link) {
  const ShardId shard_id = services.router.get_shard(link.directory_id, link.name);
  if (shard_id != services.shard.get_id()) {
    co_return co_await services.shard.get_connection().call_shard(shard_id,
                                                                  InspectEntryRequest{caller, link});
  }
  RIDGE_CO_TRY(co_await services.shard.check_reachability(caller, link.directory_id));
  co_return inspect_local_entry(services, caller, link);
}

}  // namespace

Result<InspectEntryReply> inspect_own_entry(Namespace& services, Plan& plan, const Link& link) {
  Result<InspectEntryReply> inspection = inspect_local_entry(services, plan.caller, link);
  if (inspection) services.coordinator.observe_entry(plan, link, inspection->entry.inode_id);
  return inspection;
}

Task<Result<InspectEntryReply>> inspect_entry(Namespace& services, Plan& plan, const Link& link) {
  plan.read_inode_ids.push_back(link.directory_id);
  while (true) {
    Result<InspectEntryReply> inspection = co_await inspect_routed_entry(services, plan.caller, link);
    if (!inspection.has_error_code(ErrorCode::kWrongShard)) co_return inspection;
    services.router.mark_partitioned(link.directory_id);
  }
}

Task<Result<InspectEntryReply>> handle_inspect_entry(Namespace& services, const Identity& identity,
                                                     InspectEntryRequest request) {
  RIDGE_CO_TRY(co_await services.shard.check_reachability(request.caller, request.link.directory_id));
  co_return co_await services.shard.run_read<InspectEntryReply>(
      identity, {}, InodeId{}, [&](RequestContext& context) {
        return read_entry(services, context.transaction, request.caller, request.link);
      });
}

Task<Result<Attributes>> inspect_inode(Namespace& services, Plan& plan, InodeId inode_id) {
  if (get_shard_id(inode_id) != services.shard.get_id()) {
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await services.shard.get_connection().call_shard(
                        get_shard_id(inode_id), GetInodeRequest{.inode_id = inode_id}));
    co_return reply.attributes;
  }
  plan.read_inode_ids.push_back(inode_id);
  const BackgroundTransaction transaction(services.shard.get_leadership());
  const Result<Inode> inode = load_unlocked_inode(services.shard, *transaction, inode_id);
  if (!inode) co_return refuse_to_wait(services.shard, inode.error());
  co_return get_attributes(*inode);
}

Task<Result<bool>> has_directory_moved(Namespace& services, Plan& plan, InodeId expected_id,
                                       const InspectEntryReply& inspection) {
  if (expected_id == InodeId{} || expected_id == inspection.entry.inode_id ||
      RIDGE_IS_BUG_PLANTED("change-ignores-kernel-directory"))
    co_return false;
  const Result<Attributes> directory = co_await inspect_inode(services, plan, expected_id);
  if (directory.has_error_code(ErrorCode::kStaleHandle)) co_return false;
  RIDGE_CO_TRY(directory);
  RIDGE_RECORD_BRANCH("directory moved since its lookup");
  co_return true;
}

ShardId get_entry_shard(const Namespace& services, const Link& link, const InspectEntryReply& inspection) {
  const uint32_t partition_count = inspection.directory.partition_count;
  if (partition_count == 0) return get_shard_id(link.directory_id);
  const uint32_t index = get_partition_index(hash_name(link.directory_id, link.name), partition_count);
  return get_partition_shard(link.directory_id, index, services.shard_count);
}

void plan_entry_change(const Namespace& services, Plan& plan, const Link& link,
                       const InspectEntryReply& inspection, EntryRecord new_entry) {
  plan.changes[get_entry_shard(services, link, inspection)].entry_changes.push_back(
      {link, inspection.entry.inode_id, new_entry});
}

Task<Status> plan_unlinking(Namespace& services, Plan& plan, const Link& link,
                            const InspectEntryReply& inspection) {
  const InodeId inode_id = inspection.entry.inode_id;
  if (!inspection.entry.exists()) co_return {};
  // The name's shard may lose its leader before it stores the time. The preparation then returns it.
  if (inspection.trash_retention > 0s) services.lifetime.get_trash().merge_removal_time(inspection.time);
  const TrashOrder trash_order{inspection.trash_retention, plan.caller.credentials.user_id,
                               get_permissions(inspection.directory), inspection.time};
  if (!inspection.entry.is_directory()) {
    plan.changes[get_shard_id(inode_id)].link_changes.push_back(
        {.inode_id = inode_id,
         .removed_link = link,
         .requires_ownership = inspection.is_removal_restricted,
         .trash_order = trash_order.retention > 0s ? std::optional(trash_order) : std::nullopt});
    co_return {};
  }
  const Result<Attributes> directory = co_await inspect_inode(services, plan, inode_id);
  // The EntryChange of `link` detects a stale plan. Otherwise the entry is dangling, and can be removed.
  if (directory.has_error_code(ErrorCode::kStaleHandle)) co_return {};
  RIDGE_CO_TRY(directory);
  // Either the plan is stale, or this is a second entry that an override has left.
  if (directory->parent_id != link.directory_id) {
    co_return make_error(ErrorCode::kConflict, "directory inode {} does not record its name {}", inode_id,
                         quote_name(link.name));
  }
  for (uint32_t index = 0; index < std::max(directory->partition_count, 1U); ++index) {
    plan.changes[get_partition_shard(inode_id, index, services.shard_count)].directory_removals.push_back(
        {inode_id, directory->partition_count, inspection.is_removal_restricted, trash_order});
  }
  co_return {};
}

}  // namespace ridge
