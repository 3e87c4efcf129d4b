#include "meta/lifecycle/rule_expiry.h"

#include "base/simulation_hooks.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"

namespace ridge {
namespace {

Error make_not_due_error() {
  RIDGE_RECORD_BRANCH("expiry refused in its transaction");
  return {ErrorCode::kInterrupted, "the file was used or moved, or its rule has changed"};
}

Task<Status> plan_expiry(Namespace& services, InodeId inode_id, const Link& link, Plan& plan) {
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, co_await inspect_entry(services, plan, link));
  if (inspection.entry.inode_id != inode_id) co_return make_not_due_error();
  RIDGE_CO_TRY(check_access(plan.caller, inspection.directory, kWriteAccess));
  plan_entry_change(services, plan, link, inspection, {});
  co_return co_await plan_unlinking(services, plan, link, inspection);
}

// `rule` is the one that covers the name now. The caller removes the name if this succeeds.
Status decide_expiry(Namespace& services, RequestContext& context, InodeId inode_id,
                     const LifecycleRule& rule, const DirectoryPath& steps) {
  LifecycleIndex& index = services.shard.get_lifecycle();
  RIDGE_ASSIGN(const Inode inode, services.shard.get_inodes().load_file(context.transaction, inode_id));
  const InodeGroupId group_id = get_inode_group(inode_id);
  LifecycleGroup group = LifecycleIndex::load_group(context.transaction, group_id);
  const TrackedFile* file = group.find_file(get_group_offset(inode_id));
  if (file == nullptr || services.lifetime.may_lack_links() || index.get_state().is_restored)
    return make_not_due_error();
  ResolvedPath path{steps};
  for (const PathStep& step : steps)
    path.entry_tokens.push_back(
        services.ancestor_copies.get_entry_token(context.transaction, step.directory_id));
  if (std::ranges::count(file->expiry_scope_ids, get_scope_id(rule, path)) == 0) {
    // A new rule changes an entry token without an invalidation, so the copy may be the outdated side.
    services.ancestor_copies.drop_all_copies();
    return make_not_due_error();
  }
  const bool is_used = file->change_time != inode.change_time || index.get_uses().has_use(inode_id) ||
                       is_file_in_use(services, inode_id) ||
                       get_expiry_time(index, *file, rule) > index.get_run_time();
  if (is_used && !RIDGE_IS_BUG_PLANTED("expiry-ignores-read")) return make_not_due_error();
  // The removal would skip the trash.
  RIDGE_TRY(check_metadata_space(services.shard));
  RIDGE_RECORD_BRANCH("file expired by a rule");
  index.add_counts(rule.id, {.expired_file_count = 1, .expired_bytes = inode.contents.layout.size});
  if (inode.links.size() == 1) return {};
  // The removal changes the inode, but is no use of its other names.
  index.update_group(context.transaction, group_id, [&](LifecycleGroup& changed_group) {
    changed_group.find_file(file->offset)->change_time = context.now;
  });
  return {};
}

}  // namespace

RunTime get_expiry_time(const LifecycleIndex& index, const TrackedFile& file, const LifecycleRule& rule) {
  return std::max(file.use_time, index.get_state().min_use_time) + rule.actions.expiry_delay.value() +
         kMaxClockStep;
}

bool is_file_in_use(Namespace& services, InodeId inode_id) {
  return services.lifetime.may_be_open_in_live_session(inode_id) ||
         services.shard.get_leases().allows_leased_open(inode_id);
}

Task<Status> expire_link(Namespace& services, const RuleResolver& resolver, InodeId inode_id, Link link,
                         DirectoryPath path, LifecycleRule rule) {
  Shard& shard = services.shard;
  co_await services.ancestor_copies.load_long_path(path);
  co_await shard.wait_for_scan_turn();
  RequestHeader header{rule.author};
  header.credentials.assumed_path = path;
  const auto decide = [&](RequestContext& context) -> Result<std::string> {
    const LifecycleRule* present_rule = resolver.find_rule(path);
    if (present_rule == nullptr || !present_rule->actions.expiry_delay || present_rule->author != rule.author)
      return make_not_due_error();
    RIDGE_TRY(decide_expiry(services, context, inode_id, *present_rule, path));
    return std::string();
  };
  const Result<std::string> result = co_await services.coordinator.run(
      shard.get_internal_identity(), header, InodeId{},
      [&](Plan& plan) { return plan_expiry(services, inode_id, link, plan); }, decide);
  if (!result.has_error_code(ErrorCode::kStalePath)) {
    RIDGE_CO_TRY(result);
    co_return {};
  }
  // The path has changed, or the author may not search one of its directories.
  Plan plan{.caller = {rule.author}};
  for (const PathStep& step : path) {
    RIDGE_CO_ASSIGN(const Attributes directory, co_await inspect_inode(services, plan, step.directory_id));
    RIDGE_CO_TRY(check_access(plan.caller, directory, kExecuteAccess));
  }
  co_return make_not_due_error();
}

}  // namespace ridge
