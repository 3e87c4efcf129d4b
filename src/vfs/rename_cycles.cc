#include "vfs/rename_cycles.h"

#include <ranges>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// The helper thread waits for locks that the caller holds if it has made another call instead of a retry.
constexpr Duration kCorrectionTimeout = 10s;

Error make_cycle_error(const NodeLink& link) {
  return make_error(ErrorCode::kStaleHandle,
                    "another client has moved a directory in a path of the rename to '{}'", link.name);
}

}  // namespace

std::vector<RenameCycleDetector::Nesting> RenameCycleDetector::list_nestings(
    const NodeLink* source, const NodeLink& target, const LeasedNames& leased_names) {
  std::vector<Nesting> nestings;
  const auto add_nesting = [&](const Nesting& nesting) {
    if (!is_leased(nesting)) nestings.push_back(nesting);
  };
  if (source != nullptr && source->parent_id != target.parent_id) {
    for (const auto& [link, node_id] : {std::pair(source, target.parent_id), {&target, source->parent_id}}) {
      const std::optional<NodeId> ancestor_id = nodes_.find_node(*link);
      if (ancestor_id && nodes_.is_ancestor(*ancestor_id, node_id)) add_nesting({node_id, *ancestor_id});
    }
  }
  if (!nestings.empty() || !leased_names.tables.front()) return nestings;
  // The highest one covers the others.
  const auto ancestor_ids = nodes_.list_ancestors(target.parent_id);
  for (const NodeId ancestor_id : std::views::reverse(ancestor_ids)) {
    if (leased_names.list_links(nodes_.get_inode_id(ancestor_id)).empty()) continue;
    add_nesting({target.parent_id, ancestor_id, LeasedSource::kAncestor});
    break;
  }
  const std::optional<NodeId> target_id = nodes_.find_node(target);
  if (!target_id) return nestings;
  const auto is_below_target = [&](NodeId node_id) { return nodes_.is_ancestor(*target_id, node_id); };
  for (const NodeId node_id : leased_names.list_parents(is_below_target))
    add_nesting({node_id, *target_id, LeasedSource::kEntryOfNode});
  return nestings;
}

bool RenameCycleDetector::is_leased(const Nesting& nesting) {
  NodeId node_id = nesting.node_id;
  for (const NodeId parent_id : nodes_.list_ancestors(nesting.node_id)) {
    const Attributes* directory = kernel_leases_.find_permissions(nodes_.get_inode_id(node_id));
    if (directory == nullptr || directory->parent_id != nodes_.get_inode_id(parent_id)) return false;
    if (parent_id == nesting.ancestor_id) return true;
    node_id = parent_id;
  }
  return false;
}

Task<bool> RenameCycleDetector::is_outdated(Nesting nesting) {
  if (!nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id)) co_return false;
  std::vector<InodeId> inode_ids{nodes_.get_inode_id(nesting.node_id)};
  for (const NodeId ancestor_id : nodes_.list_ancestors(nesting.node_id)) {
    inode_ids.push_back(nodes_.get_inode_id(ancestor_id));
    if (ancestor_id == nesting.ancestor_id) break;
  }
  InodeId inode_id = inode_ids.front();
  for (size_t depth = 1; depth < kMaxPathLength && inode_id != inode_ids.back(); ++depth) {
    const Result<InodeReply> reply = co_await names_.get_inode({.is_prechecked = true}, inode_id);
    if (!reply) co_return false;
    inode_id = reply->attributes.parent_id;
    // If the source is unknown, it can be any of these ancestors.
    if (inode_id == kRootInode ||
        (nesting.leased_source == LeasedSource::kAncestor && inode_id != inode_ids[depth]))
      co_return true;
  }
  co_return false;
}

Task<Status> RenameCycleDetector::check_lookup(pid_t thread_id, NodeLink link,
                                               const LeasedNames& leased_names) {
  // The kernel repeats a lookup that has invalidated a cached name.
  if (const Correction* correction = pending_corrections_.find(thread_id);
      correction != nullptr && correction->refused_link == link)
    co_return make_cycle_error(link);
  bool may_lease_source = names_.get_leases().is_enabled();
  if (const Retry* found = retries_.find(thread_id); found != nullptr && get_time() < found->end_time) {
    const Retry retry = *found;
    retries_.insert(thread_id, {retry.refused_link, retry.end_time});
    may_lease_source = false;
    // Any other lookup follows the permission check of its own directory. That of a rename's source follows
    // the check of the target's directory.
    const NodeLink* source = last_links_.find(thread_id);
    if (retry.checked_node_id == retry.refused_link.parent_id && link.parent_id != retry.checked_node_id) {
      co_await retire_outdated_ancestor(link, retry.checked_node_id);
    } else if (source != nullptr && (link == retry.refused_link || *source == retry.refused_link)) {
      co_await retire_outdated_ancestor(link, source->parent_id);
    }
  }
  std::vector<Nesting> nestings =
      list_nestings(last_links_.find(thread_id), link, may_lease_source ? leased_names : LeasedNames());
  last_links_.insert(thread_id, link);
  if (nestings.empty() || !co_await inspector_.may_rename(thread_id)) co_return {};
  Correction correction{link};
  for (Nesting& nesting : nestings) {
    if (!co_await is_outdated(nesting) || !nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id)) continue;
    if (const Result<std::string> path = co_await names_.get_path(nodes_.get_inode_id(nesting.node_id)))
      nesting.path = "." + *path;
    correction.nestings.push_back(std::move(nesting));
  }
  if (correction.nestings.empty()) co_return {};
  // With leases, the lookups do not show that an unknown call is a rename. mkdir(2) would return the ESTALE.
  if (may_lease_source && !co_await inspector_.inspect_path_call(thread_id) &&
      co_await directory_refresher_.probe_rename_mutex())
    co_return {};
  RIDGE_RECORD_BRANCH("lookup refused for an outdated cycle");
  kernel_leases_.suspend_directory_caching();
  pending_corrections_.insert(thread_id, std::move(correction));
  co_return make_cycle_error(link);
}

Task<> RenameCycleDetector::prepare_getattr(pid_t thread_id, NodeId node_id) {
  last_links_.erase(thread_id);
  if (const Retry* retry = retries_.find(thread_id); retry != nullptr && get_time() < retry->end_time)
    retries_.insert(thread_id, {retry->refused_link, retry->end_time, node_id});
  const Correction* pending = pending_corrections_.find(thread_id);
  if (pending == nullptr) co_return;
  const Correction correction = *pending;
  pending_corrections_.erase(thread_id);
  for (const Nesting& nesting : correction.nestings) {
    // Its lookups move the nodes. The getattr for "." confirms the last move.
    if (nesting.path) {
      const std::string path = *nesting.path + "/.";
      co_await with_timeout(kCorrectionTimeout,
                            kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp,
                                                      std::make_shared<std::atomic<pid_t>>(kNoThreadId)));
    }
    // A new node detaches the mounts below the earlier one, so a possible source is not enough.
    if (nesting.leased_source == LeasedSource::kNone &&
        nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id))
      nodes_.retire_node(nesting.ancestor_id);
  }
  const TimePoint end_time = kernel_leases_.suspend_directory_caching();
  co_await kernel_leases_.get_names().wait_for_all_names();
  retries_.insert(thread_id, {correction.refused_link, end_time, node_id});
}

Task<> RenameCycleDetector::retire_outdated_ancestor(NodeLink link, NodeId node_id) {
  const std::optional<NodeId> ancestor_id = nodes_.find_node(link);
  if (ancestor_id && co_await is_outdated({node_id, *ancestor_id}) &&
      nodes_.is_ancestor(*ancestor_id, node_id))
    nodes_.retire_node(*ancestor_id);
}

}  // namespace ridge
