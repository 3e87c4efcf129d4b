#include <absl/container/flat_hash_set.h>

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

// Returns true if `directory_id` and its ancestors have the entries that they record, and none is `moved_id`.
Task<Result<bool>> has_path_from_root(Namespace& services, Plan& plan, InodeId directory_id,
                                      InodeId moved_id) {
  for (absl::flat_hash_set<InodeId> visited_ids{moved_id}; directory_id != kRootInode;) {
    if (!visited_ids.insert(directory_id).second) co_return false;
    const Result<GetLinksReply> directory = co_await services.shard.get_connection().call_shard(
        get_shard_id(directory_id), GetLinksRequest{.inode_id = directory_id});
    if (directory.has_error_code(ErrorCode::kStaleHandle)) co_return false;
    RIDGE_CO_TRY(directory);
    if (directory->links.empty()) co_return false;
    const Result<InspectEntryReply> parent = co_await inspect_entry(services, plan, directory->links.front());
    if (parent.has_error_code(ErrorCode::kNotFound)) co_return false;
    RIDGE_CO_TRY(parent);
    if (parent->entry.inode_id != directory_id) co_return false;
    directory_id = directory->links.front().directory_id;
  }
  co_return true;
}

// Leaves one name to a directory that does not record its entry `lost.link`. That is the recorded name if it
// has a path from the root, and otherwise `lost.link`.
Task<Status> plan_duplicate_removal(Namespace& services, Plan& plan, const LostLink& lost) {
  const InodeId inode_id = lost.inode_id;
  RIDGE_CO_TRY(co_await services.coordinator.lock_directory_moves(plan));
  RIDGE_CO_TRY(co_await inspect_inode(services, plan, inode_id));
  RIDGE_CO_ASSIGN(const Link recorded_link, get_only_directory_link(services, lost));
  RIDGE_CO_ASSIGN(const InspectEntryReply duplicate, co_await inspect_entry(services, plan, lost.link));
  if (duplicate.entry.inode_id != inode_id) co_return make_not_lost_error(lost);
  const Result<InspectEntryReply> recorded = co_await inspect_entry(services, plan, recorded_link);
  // A directory that is missing never returns.
  if (!recorded.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(recorded);
  const bool has_recorded_entry = recorded && recorded->entry.inode_id == inode_id;
  for (const bool keeps_recorded_link : {true, false}) {
    if (keeps_recorded_link && !has_recorded_entry) continue;
    const Link& kept_link = keeps_recorded_link ? recorded_link : lost.link;
    RIDGE_CO_ASSIGN(const bool has_path,
                    co_await has_path_from_root(services, plan, kept_link.directory_id, inode_id));
    if (!has_path) continue;
    // A change to the same entry only keeps it as it is until the decision.
    plan_entry_change(services, plan, lost.link, duplicate,
                      keeps_recorded_link ? EntryRecord{} : duplicate.entry);
    if (recorded) {
      plan_entry_change(services, plan, recorded_link, *recorded,
                        has_recorded_entry && !keeps_recorded_link ? EntryRecord{} : recorded->entry);
    }
    if (kept_link.directory_id != recorded_link.directory_id)
      plan.changes[kQuotaShard].changes_quota_trees = true;
    plan.changes[services.shard.get_id()].link_changes.push_back({inode_id, recorded_link, kept_link});
    co_return {};
  }
  co_return make_error(ErrorCode::kRefused, "no name of directory inode {} has a path from the root",
                       inode_id);
}

// Any other inode than a directory gets the entry `lost.link` as a hard link, because a discarded rename
// cannot be distinguished from a discarded link.
Task<Status> plan_entry_repair(Namespace& services, Plan& plan, const LostLink& lost) {
  // The override may have discarded a restore from the trash, which inspect_inode() hides.
  const Result<Inode> stored = services.shard.get_inodes().load(
      *BackgroundTransaction(services.shard.get_leadership()), lost.inode_id);
  if (!stored || !stored->is_trashed) {
    RIDGE_CO_ASSIGN(const Attributes inode, co_await inspect_inode(services, plan, lost.inode_id));
    if (inode.type == FileType::kDirectory) co_return co_await plan_duplicate_removal(services, plan, lost);
  }
  RIDGE_CO_ASSIGN(const InspectEntryReply inspection, co_await inspect_entry(services, plan, lost.link));
  if (inspection.entry.inode_id != lost.inode_id) co_return make_not_lost_error(lost);
  // This only keeps the entry as it is until the decision.
  plan_entry_change(services, plan, lost.link, inspection, inspection.entry);
  // With `removed_link`, no quota or link limit refuses a name that already exists.
  plan.changes[services.shard.get_id()].link_changes.push_back({lost.inode_id, lost.link, lost.link});
  co_return {};
}

}  // namespace

Task<Result<EmptyReply>> handle_relink_inode(Namespace& services, const Identity& identity,
                                             RelinkInodeRequest request) {
  const LostLink& lost = request.lost_link;
  if (get_shard_id(lost.inode_id) != services.shard.get_id()) co_return make_not_lost_error(lost);
  const bool is_entry_repair = request.new_link == Link{};
  const auto check_link = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_ASSIGN(const Inode inode, services.shard.get_inodes().load(context.transaction, lost.inode_id));
    const bool is_recorded = std::ranges::count(inode.links, lost.link) > 0;
    if (is_recorded == is_entry_repair) return make_not_lost_error(lost);
    return EmptyReply{};
  };
  co_return co_await run_planned<EmptyReply>(
      services.coordinator, identity, request.header, InodeId{},
      [&](Plan& plan) {
        return is_entry_repair ? plan_entry_repair(services, plan, lost)
                               : plan_relinking(services, plan, request);
      },
      check_link);
}

}  // namespace ridge
