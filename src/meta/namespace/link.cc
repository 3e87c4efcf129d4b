#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/restore_permissions.h"

namespace ridge {
namespace {

// Sets `target` to the attributes that the inode will have.
Task<Status> plan_link(Namespace& services, Plan& plan, const LinkRequest& request, Attributes& target) {
  const Link link{request.directory_id, request.name};
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, inspect_own_entry(services, plan, link));
  const Result<Attributes> attributes = co_await inspect_inode(services, plan, request.target_id);
  if (attributes.has_error_code(ErrorCode::kStaleHandle)) {
    co_return Error{ErrorCode::kNotFound, attributes.error().message};
  }
  RIDGE_CO_ASSIGN(target, attributes);
  RIDGE_CO_TRY(co_await services.shard.check_reachability(plan.caller, request.target_id));
  if (inspection.entry.exists() && !request.should_replace) co_return make_exists_error(link.name);
  RIDGE_CO_TRY(check_link_target(plan.caller, target));
  if (inspection.entry.is_directory()) co_return make_is_directory_error(link.name);
  if (inspection.entry.inode_id == target.inode_id) co_return {};
  // The first name of a file completes its upload, and replaces its orphan record.
  if (target.link_count > 0) RIDGE_CO_TRY(check_metadata_space(services.shard));

  ++target.link_count;
  target.change_time = get_runtime().get_wall_time();
  plan_entry_change(services, plan, link, inspection, {target.inode_id, target.type});
  plan.changes[get_shard_id(target.inode_id)].link_changes.push_back(
      {.inode_id = target.inode_id, .added_link = link});
  RIDGE_CO_TRY(co_await plan_unlinking(services, plan, link, inspection));
  co_return {};
}

}  // namespace

Task<Result<InodeReply>> handle_link(Namespace& services, const Identity& identity, LinkRequest request) {
  Attributes target;
  co_return co_await run_planned<InodeReply>(
      services.coordinator, identity, request.header, request.directory_id,
      [&](Plan& plan) { return plan_link(services, plan, request, target); },
      [&](RequestContext&) { return InodeReply{.attributes = target}; });
}

}  // namespace ridge
