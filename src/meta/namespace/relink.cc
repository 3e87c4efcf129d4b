#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/records.h"

namespace ridge {
namespace {

Error make_not_lost_error(const LostLink& lost) {
  return make_error(ErrorCode::kNotFound, "inode {} has no lost name {}", lost.inode_id,
                    quote_name(lost.link.name));
}

Task<Status> plan_relinking(Namespace& services, Plan& plan, const RelinkInodeRequest& request) {
  const InodeId inode_id = request.lost_link.inode_id;
  const Link& old_link = request.lost_link.link;
  RIDGE_CO_ASSIGN(const Attributes inode, co_await inspect_inode(services, plan, inode_id));
  if (inode.type == FileType::kDirectory) {
    RIDGE_CO_TRY(co_await services.coordinator.lock_directory_moves(plan));
    RIDGE_CO_TRY(co_await check_no_cycle(services, plan, inode_id, request.new_link.directory_id));
    plan.changes[kQuotaShard].changes_quota_trees = true;
  }
  const Result<InspectEntryReply> source = co_await inspect_entry(services, plan, old_link);
  // A directory that is missing never returns.
  if (!source.has_error_code(ErrorCode::kNotFound)) {
    RIDGE_CO_TRY(source);
    if (source->entry.inode_id == inode_id) co_return make_not_lost_error(request.lost_link);
    // This only keeps the entry as it is until the decision.
    plan_entry_change(services, plan, old_link, *source, source->entry);
  }
  RIDGE_CO_ASSIGN(const InspectEntryReply destination,
                  co_await inspect_entry(services, plan, request.new_link));
  if (destination.entry.exists() || request.new_link == old_link)
    co_return make_exists_error(request.new_link.name);
  plan_entry_change(services, plan, request.new_link, destination, {inode_id, inode.type});
  plan.changes[services.shard.get_id()].link_changes.push_back({inode_id, old_link, request.new_link});
  co_return {};
}

Result<Link> get_only_directory_link(Namespace& services, const LostLink& lost) {
  const BackgroundTransaction transaction(services.shard.get_leadership());
  RIDGE_ASSIGN(const Inode inode, services.shard.get_inodes().load(*transaction, lost.inode_id));
  if (!inode.directory || inode.links.size() != 1 || inode.links.front() == lost.link)
    return make_not_lost_error(lost);
  return inode.links.front();
}

// Removes only the entry `lost.link`, and only while the directory has another path from the root.
Task<Status> plan_duplicate_removal(Namespace& services, Plan& plan, const LostLink& lost) {
  RIDGE_CO_TRY(co_await services.coordinator.lock_directory_moves(plan));
  RIDGE_CO_TRY(co_await inspect_inode(services, plan, lost.inode_id));
  RIDGE_CO_ASSIGN(const Link kept_link, get_only_directory_link(services, lost));
  RIDGE_CO_ASSIGN(const InspectEntryReply kept, co_await inspect_entry(services, plan, kept_link));
  RIDGE_CO_ASSIGN(const InspectEntryReply duplicate, co_await inspect_entry(services, plan, lost.link));
  if (kept.entry.inode_id != lost.inode_id || duplicate.entry.inode_id != lost.inode_id)
    co_return make_not_lost_error(lost);
  RIDGE_CO_TRY(co_await check_no_cycle(services, plan, lost.inode_id, kept_link.directory_id));
  // This only keeps the entry as it is until the decision.
  plan_entry_change(services, plan, kept_link, kept, kept.entry);
  plan_entry_change(services, plan, lost.link, duplicate, {});
  plan.changes[services.shard.get_id()].link_changes.push_back({lost.inode_id, kept_link, kept_link});
  co_return {};
}

}  // namespace

Task<Result<EmptyReply>> handle_relink_inode(Namespace& services, const Identity& identity,
                                             RelinkInodeRequest request) {
  const LostLink& lost = request.lost_link;
  if (get_shard_id(lost.inode_id) != services.shard.get_id()) co_return make_not_lost_error(lost);
  const bool is_removal = request.new_link == Link{};
  const auto check_link = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_ASSIGN(const Inode inode, services.shard.get_inodes().load(context.transaction, lost.inode_id));
    if (!is_removal && std::ranges::count(inode.links, lost.link) == 0) return make_not_lost_error(lost);
    return EmptyReply{};
  };
  co_return co_await run_planned<EmptyReply>(
      services.coordinator, identity, request.header, InodeId{},
      [&](Plan& plan) {
        return is_removal ? plan_duplicate_removal(services, plan, lost)
                          : plan_relinking(services, plan, request);
      },
      check_link);
}

}  // namespace ridge
