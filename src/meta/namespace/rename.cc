#include <absl/container/flat_hash_set.h>

#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"

namespace ridge {
namespace {

constexpr Duration kQuotaPublicationTimeout = 5s;

// Only a move that changes quota trees, or that may form a cycle, excludes the others.
Task<Status> lock_directory_move(Namespace& services, Plan& plan, const RenameRequest& request) {
  const Result<bool> is_within_trees =
      co_await services.quotas.have_same_trees(request.directory_id, request.new_directory_id);
  if (plan.may_form_cycle || !is_within_trees || !*is_within_trees)
    co_return co_await services.coordinator.lock_directory_moves(plan);
  RIDGE_CO_TRY(co_await services.coordinator.share_directory_moves(plan));
  RIDGE_CO_ASSIGN(const bool is_still_within_trees,
                  co_await services.quotas.have_same_trees(request.directory_id, request.new_directory_id));
  if (is_still_within_trees) co_return {};
  co_return Error{ErrorCode::kConflict, "the trees with a quota changed during the directory move"};
}

Task<Status> plan_rename(Namespace& services, Plan& plan, const RenameRequest& request,
                         bool& changes_quota_trees) {
  const Link source_link{request.directory_id, request.name};
  const Link destination_link{request.new_directory_id, request.new_name};
  RIDGE_CO_ASSIGN(const InspectEntryReply source, inspect_own_entry(services, plan, source_link));
  if (!source.entry.exists()) co_return make_not_found_error(source_link.name);
  RIDGE_CO_ASSIGN(const bool has_source_moved,
                  co_await has_directory_moved(services, plan, request.expected_id, source));
  if (has_source_moved) co_return make_not_found_error(source_link.name);
  const bool moves_directory =
      source.entry.is_directory() && request.directory_id != request.new_directory_id;
  if (moves_directory) RIDGE_CO_TRY(co_await lock_directory_move(services, plan, request));
  RIDGE_CO_ASSIGN(const InspectEntryReply destination,
                  co_await inspect_entry(services, plan, destination_link));
  if (destination.entry.exists() && request.mode != RenameMode::kReplace) {
    co_return make_exists_error(destination_link.name);
  }
  RIDGE_CO_ASSIGN(const bool has_target_moved,
                  co_await has_directory_moved(services, plan, request.expected_target_id, destination));
  if (has_target_moved) {
    co_return make_error(ErrorCode::kStalePath, "directory inode {} no longer has the name {}",
                         request.expected_target_id, quote_name(destination_link.name));
  }
  const bool is_exclusive_move = plan.directory_move_lock_id.has_value();
  if (plan.shared_move_lock) plan.unchecked_move = {source.entry.inode_id, request.new_directory_id};
  if (is_exclusive_move)
    RIDGE_CO_TRY(co_await check_no_cycle(services, plan, source.entry.inode_id, request.new_directory_id));
  if (destination.entry.inode_id == source.entry.inode_id) co_return {};
  RIDGE_CO_TRY(check_access(plan.caller, source.directory, kWriteAccess));
  RIDGE_CO_TRY(check_access(plan.caller, destination.directory, kWriteAccess));
  if (destination.entry.exists() && destination.entry.is_directory() != source.entry.is_directory()) {
    co_return source.entry.is_directory() ? make_not_directory_error(destination_link.name)
                                          : make_is_directory_error(destination_link.name);
  }
  if (is_exclusive_move) {
    RIDGE_CO_ASSIGN(const uint64_t move_id,
                    co_await services.quotas.check_directory_move(source.entry.inode_id, request.directory_id,
                                                                  request.new_directory_id));
    changes_quota_trees = move_id != 0;
    if (changes_quota_trees)
      plan.changes[kQuotaShard] = {.changes_quota_trees = true, .quota_move_id = move_id};
  }
  plan_entry_change(services, plan, source_link, source, {});
  plan_entry_change(services, plan, destination_link, destination, source.entry);
  plan.changes[get_shard_id(source.entry.inode_id)].link_changes.push_back(
      {source.entry.inode_id, source_link, destination_link, source.is_removal_restricted});
  co_return co_await plan_unlinking(services, plan, destination_link, destination);
}

}  // namespace

Task<Status> check_no_cycle(Namespace& services, Plan& plan, InodeId moved_id, InodeId new_parent_id) {
  absl::flat_hash_set<InodeId> visited_ids;
  for (InodeId ancestor_id = new_parent_id; ancestor_id != kRootInode;) {
    if (ancestor_id == moved_id) {
      co_return make_error(ErrorCode::kInvalidArgument, "a directory cannot be moved into itself");
    }
    if (!visited_ids.insert(ancestor_id).second) {
      co_return make_error(ErrorCode::kCorrupt, "directory inode {} is its own ancestor; run 'ridge fsck'",
                           ancestor_id);
    }
    const Result<Attributes> ancestor = co_await inspect_inode(services, plan, ancestor_id);
    if (ancestor.has_error_code(ErrorCode::kStaleHandle))
      co_return Error{ErrorCode::kConflict, ancestor.error().message};
    RIDGE_CO_TRY(ancestor);
    ancestor_id = ancestor->parent_id;
  }
  co_return {};
}

Task<Result<RemoveReply>> handle_rename(Namespace& services, const Identity& identity,
                                        RenameRequest request) {
  if (services.entry_repairer.is_scan_pending())
    RIDGE_CO_TRY(co_await services.entry_repairer.repair_name({request.directory_id, request.name}));
  bool changes_quota_trees = false;
  const Plan* last_plan = nullptr;
  const Result<RemoveReply> reply = co_await run_planned<RemoveReply>(
      services.coordinator, identity, request.header, request.directory_id,
      [&](Plan& plan) {
        last_plan = &plan;
        return plan_rename(services, plan, request, changes_quota_trees);
      },
      [&](RequestContext& context) { return make_remove_reply(services, context.transaction, *last_plan); });
  // kQuotaShard publishes the table too, so a timeout only delays the enforcement.
  if (reply && changes_quota_trees)
    co_await with_timeout(kQuotaPublicationTimeout, services.quotas.publish_table());
  co_return reply;
}

}  // namespace ridge
