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

std::optional<RenameCycleDetector::Nesting> RenameCycleDetector::find_nesting(const NodeLink* source,
                                                                              const NodeLink& target) {
  if (source != nullptr && source->parent_id != target.parent_id) {
    for (const auto& [link, node_id] : {std::pair(source, target.parent_id), {&target, source->parent_id}}) {
      const std::optional<NodeId> ancestor_id = nodes_.find_node(*link);
      if (ancestor_id && nodes_.is_ancestor(*ancestor_id, node_id))
        return Nesting{node_id, *ancestor_id, /*is_looked_up=*/true};
    }
  }
  if (!names_.get_leases().is_enabled()) return std::nullopt;
  // The highest one covers the others.
  const auto ancestor_ids = nodes_.list_ancestors(target.parent_id);
  for (const NodeId ancestor_id : std::views::reverse(ancestor_ids)) {
    if (rename_races_.may_have_leased_name(nodes_.get_inode_id(ancestor_id)))
      return Nesting{target.parent_id, ancestor_id};
  }
  return std::nullopt;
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
    if (inode_id == kRootInode || (!nesting.is_looked_up && inode_id != inode_ids[depth])) co_return true;
  }
  co_return false;
}

Task<Status> RenameCycleDetector::check_lookup(pid_t thread_id, NodeLink link) {
  // The kernel repeats a lookup that has invalidated a cached name.
  if (const Correction* correction = pending_corrections_.find(thread_id);
      correction != nullptr && correction->refused_link == link)
    co_return make_cycle_error(link);
  const std::optional<Nesting> nesting = find_nesting(last_links_.find(thread_id), link);
  last_links_.insert(thread_id, link);
  if (!nesting || is_leased(*nesting)) co_return {};
  const InodeId inode_id = nodes_.get_inode_id(nesting->node_id);
  if (!co_await inspector_.may_rename(thread_id) || !co_await is_outdated(*nesting)) co_return {};
  Correction correction{link, *nesting};
  if (const Result<std::string> path = co_await names_.get_path(inode_id)) correction.path = "." + *path;
  // The kernel could not move the node, and it repeats a call only once.
  if (const Correction* last = last_corrections_.find(thread_id); !nesting->is_looked_up && last != nullptr &&
                                                                  last->nesting.node_id == nesting->node_id &&
                                                                  last->path == correction.path)
    co_return {};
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
  // Its lookups move the nodes. The getattr for "." confirms the last move.
  if (correction.path) {
    const std::string path = *correction.path + "/.";
    co_await with_timeout(kCorrectionTimeout,
                          kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp,
                                                    std::make_shared<std::atomic<pid_t>>(kNoThreadId)));
  }
  // The kernel finds no cycle if the lookup of the ancestor returns a new node.
  if (const Nesting& nesting = correction.nesting;
      nesting.is_looked_up && nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id))
    nodes_.retire_node(nesting.ancestor_id);
}

}  // namespace ridge
