#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"

namespace ridge {

Task<Status> plan_remove(Namespace& services, Plan& plan, const RemoveRequest& request) {
  const Link link{request.directory_id, request.name};
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, inspect_own_entry(services, plan, link));
  if (!inspection.entry.exists()) co_return make_not_found_error(link.name);
  RIDGE_CO_ASSIGN(const bool has_moved,
                  co_await has_directory_moved(services, plan, request.expected_id, inspection));
  if (has_moved) co_return make_not_found_error(link.name);
  RIDGE_CO_TRY(check_access(plan.caller, inspection.directory, kWriteAccess));
  if (inspection.entry.is_directory() != request.is_directory) {
    co_return request.is_directory ? make_not_directory_error(link.name) : make_is_directory_error(link.name);
  }
  plan_entry_change(services, plan, link, inspection, {});
  co_return co_await plan_unlinking(services, plan, link, inspection);
}

RemoveReply make_remove_reply(Namespace& services, Transaction& transaction, const Plan& plan) {
  const auto changes = plan.changes.find(services.shard.get_id());
  if (changes == plan.changes.end()) return {};
  for (const LinkChange& change : changes->second.link_changes) {
    if (change.added_link) continue;
    const Result<Inode> inode = services.shard.get_inodes().load(transaction, change.inode_id);
    if (!inode || inode->links.size() != 1) continue;
    Shard& shard = services.shard;
    return {inode->id,
            inode->contents.layout.size > 0 && services.lifetime.are_orphans_charged() &&
                shard.get_opens().has_open(inode->id, shard.get_leases().get_request_session_id())};
  }
  return {};
}

Task<Result<RemoveReply>> handle_remove(Namespace& services, const Identity& identity, RemoveRequest& request,
                                        ReplyBarrier& barrier) {
  if (services.entry_repairer.is_scan_pending())
    RIDGE_CO_TRY(co_await services.entry_repairer.repair_name({request.directory_id, request.name}));
  const Plan* last_plan = nullptr;
  co_return co_await run_planned<RemoveReply>(
      services.coordinator, identity, request.header, request.directory_id,
      [&](Plan& plan) {
        last_plan = &plan;
        return plan_remove(services, plan, request);
      },
      [&](RequestContext& context) { return make_remove_reply(services, context.transaction, *last_plan); },
      &barrier);
}

}  // namespace ridge
