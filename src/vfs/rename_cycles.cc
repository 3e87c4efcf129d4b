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

void RenameCycleDetector::record_leased_name(NodeId parent_id) {
  const KernelNames& kernel_names = kernel_leases_.get_names();
  if (std::exchange(min_name_number_, kernel_names.get_first_recent_number()) != min_name_number_)
    absl::erase_if(leased_name_numbers_, [&](const auto& entry) { return entry.second < min_name_number_; });
  leased_name_numbers_[parent_id] = kernel_names.get_last_number();
}

std::vector<RenameCycleDetector::Nesting> RenameCycleDetector::list_nestings(const NodeLink* source,
                                                                             const NodeLink& target) {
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
  if (!nestings.empty() || !names_.get_leases().is_enabled()) return nestings;
  // The highest one covers the others.
  const auto ancestor_ids = nodes_.list_ancestors(target.parent_id);
  for (const NodeId ancestor_id : std::views::reverse(ancestor_ids)) {
    if (!rename_races_.may_have_leased_name(nodes_.get_inode_id(ancestor_id))) continue;
    add_nesting({target.parent_id, ancestor_id, LeasedSource::kAncestor});
    break;
  }
  const std::optional<NodeId> target_id = nodes_.find_node(target);
  if (!target_id) return nestings;
  for (const auto& [node_id, number] : leased_name_numbers_) {
    if (number >= kernel_leases_.get_names().get_first_recent_number() &&
        nodes_.is_ancestor(*target_id, node_id))
      add_nesting({node_id, *target_id, LeasedSource::kEntryOfNode});
  }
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

Task<Status> RenameCycleDetector::check_lookup(pid_t thread_id, NodeLink link) {
  // The kernel repeats a lookup that has invalidated a cached name.
  if (const Correction* correction = pending_corrections_.find(thread_id);
      correction != nullptr && correction->refused_link == link)
    co_return make_cycle_error(link);
  std::vector<Nesting> nestings = list_nestings(last_links_.find(thread_id), link);
  last_links_.insert(thread_id, link);
  if (nestings.empty() || !co_await inspector_.may_rename(thread_id)) co_return {};
  Correction correction{link};
  for (Nesting& nesting : nestings) {
    if (!co_await is_outdated(nesting) || !nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id)) continue;
    if (const Result<std::string> path = co_await names_.get_path(nodes_.get_inode_id(nesting.node_id)))
      nesting.path = "." + *path;
    // The kernel could not move the node, and it repeats a call only once.
    const Correction* last = last_corrections_.find(thread_id);
    const auto is_same_move = [&](const Nesting& other) {
      return other.node_id == nesting.node_id && other.path == nesting.path;
    };
    if (nesting.leased_source == LeasedSource::kNone || last == nullptr ||
        std::ranges::none_of(last->nestings, is_same_move))
      correction.nestings.push_back(std::move(nesting));
  }
  if (correction.nestings.empty()) co_return {};
  RIDGE_RECORD_BRANCH("lookup refused for an outdated cycle");
  kernel_leases_.suspend_directory_caching();
  pending_corrections_.insert(thread_id, std::move(correction));
  co_return make_cycle_error(link);
}

Task<> RenameCycleDetector::prepare_getattr(pid_t thread_id) {
  last_links_.erase(thread_id);
  const Correction* pending = pending_corrections_.find(thread_id);
  if (pending == nullptr) co_return;
  const Correction correction = *pending;
  pending_corrections_.erase(thread_id);
  last_corrections_.insert(thread_id, correction);
  for (const Nesting& nesting : correction.nestings) {
    // Its lookups move the nodes. The getattr for "." confirms the last move.
    if (nesting.path) {
      const std::string path = *nesting.path + "/.";
      co_await with_timeout(kCorrectionTimeout,
                            kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp,
                                                      std::make_shared<std::atomic<pid_t>>(kNoThreadId)));
    }
    if (nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id))
      co_await retire_ancestor(thread_id, nesting);
  }
}

// A new node detaches the mounts below the earlier one, so a possible source is not enough.
Task<> RenameCycleDetector::retire_ancestor(pid_t thread_id, Nesting nesting) {
  if (nesting.leased_source == LeasedSource::kNone) co_return nodes_.retire_node(nesting.ancestor_id);
  const std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread_id);
  if (!call || call->kind != PathCallKind::kRename) co_return;
  const PathCall::Path& path = nesting.leased_source == LeasedSource::kAncestor ? call->path : call->new_path;
  for (const NodeId ancestor_id : nodes_.list_ancestors(nesting.node_id)) {
    if (nodes_.get_name(ancestor_id) != path.components.back().name) continue;
    if (co_await is_outdated({nesting.node_id, ancestor_id}) &&
        nodes_.is_ancestor(ancestor_id, nesting.node_id))
      nodes_.retire_node(ancestor_id);
    break;
  }
}

}  // namespace ridge
