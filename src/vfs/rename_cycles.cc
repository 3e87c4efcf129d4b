#include "vfs/rename_cycles.h"

#include <ranges>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// The helper thread waits for locks that the caller holds if it has made another call instead of a retry.
constexpr Duration kCorrectionTimeout = 10s;
// It ends a retry that another change has kept from reaching the refused name.
constexpr uint32_t kMaxRetryRequestCount = 4 * kMaxPathStepCount;

Error make_cycle_error(const NodeLink& link) {
  return make_error(ErrorCode::kStaleHandle,
                    "another client has moved a directory in a path of the rename to '{}'", link.name);
}

}  // namespace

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

Task<RenameCycleDetector::NestingState> RenameCycleDetector::fetch_nesting_state(Nesting nesting) {
  using enum NestingState;
  if (!nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id)) co_return kCurrent;
  std::vector<InodeId> inode_ids{nodes_.get_inode_id(nesting.node_id)};
  for (const NodeId ancestor_id : nodes_.list_ancestors(nesting.node_id)) {
    inode_ids.push_back(nodes_.get_inode_id(ancestor_id));
    if (ancestor_id == nesting.ancestor_id) break;
  }
  InodeId inode_id = inode_ids.front();
  for (size_t depth = 1; depth < kMaxPathLength && inode_id != inode_ids.back(); ++depth) {
    const Result<InodeReply> reply = co_await names_.get_inode({.is_prechecked = true}, inode_id);
    if (depth == 1 && reply.has_error_code(ErrorCode::kStaleHandle)) co_return kNodeRemoved;
    if (!reply) co_return kCurrent;
    inode_id = reply->attributes.parent_id;
    // If the source is unknown, it can be any of these ancestors.
    if (inode_id == kRootInode ||
        (nesting.leased_source == LeasedSource::kAncestor && inode_id != inode_ids[depth]))
      co_return kOutdated;
  }
  co_return kCurrent;
}

RenameCycleDetector::Retry* RenameCycleDetector::count_retry_request(pid_t thread_id) {
  if (!is_counting_requests(thread_id)) return nullptr;
  // The getattr before the lookup of the source must not be omitted.
  kernel_leases_.suspend_directory_caching();
  Retry& retry = retries_.find_or_insert(thread_id);
  --retry.remaining_request_count;
  return &retry;
}

void RenameCycleDetector::keep_source(const Lookup& lookup) {
  if (lookup.source) last_links_.insert(lookup.thread_id, *lookup.source);
}

void RenameCycleDetector::begin_retry(pid_t thread_id, const NodeLink& link) {
  last_links_.erase(thread_id);
  if (!names_.get_leases().is_enabled()) return;
  Retry& retry = retries_.find_or_insert(thread_id);
  // A walk within the retry of a call. The same link is refused twice if the kernel had an entry of it.
  if (retry.remaining_request_count > 0 && retry.refused_link != link) return;
  retry = {.refused_link = link,
           .remaining_request_count = kMaxRetryRequestCount,
           .unleased_end_time = retry.unleased_end_time};
}

Error RenameCycleDetector::schedule_move(pid_t thread_id, const NodeLink& link,
                                         const std::string& parent_path) {
  kernel_leases_.suspend_directory_caching();
  pending_corrections_.insert(thread_id, {link, {{.path = parent_path + "/" + link.name}}});
  return make_error(ErrorCode::kStaleHandle, "another client has moved the directory '{}'", link.name);
}

bool RenameCycleDetector::take_removed_parent(pid_t thread_id, NodeId node_id) {
  if (!is_counting_requests(thread_id)) return false;
  Retry& retry = retries_.find_or_insert(thread_id);
  if (!retry.is_parent_removed || retry.refused_link.parent_id != node_id) return false;
  retry.remaining_request_count = 0;
  return true;
}

void RenameCycleDetector::record_rename(pid_t thread_id) {
  last_links_.erase(thread_id);
  if (retries_.find(thread_id) != nullptr) retries_.find_or_insert(thread_id).remaining_request_count = 0;
}

RenameCycleDetector::Lookup RenameCycleDetector::begin_lookup(pid_t thread_id, const NodeLink& link,
                                                              LeasedNames leased_names, bool is_retry) {
  Lookup lookup{.thread_id = thread_id, .link = link, .is_retry = is_retry};
  if (const NodeLink* last = last_links_.find(thread_id);
      last != nullptr && last->parent_id != link.parent_id)
    lookup.source = *last;
  last_links_.insert(thread_id, link);
  if (Retry* retry = count_retry_request(thread_id)) {
    // Any other lookup follows the permission check of its own directory. That of a rename's source follows
    // the check of the target's directory.
    const NodeId checked_node_id = std::exchange(retry->checked_node_id, 0);
    lookup.other_parent_id = lookup.source ? lookup.source->parent_id : checked_node_id;
    if (retry->has_reached_link && link != retry->refused_link) retry->remaining_request_count = 0;
    retry->has_reached_link |= link == retry->refused_link;
    return lookup;
  }
  const Retry* retry = retries_.find(thread_id);
  lookup.may_lease_source =
      names_.get_leases().is_enabled() && (retry == nullptr || get_time() >= retry->unleased_end_time);
  if (lookup.may_lease_source && !RIDGE_IS_BUG_PLANTED("cycle-check-ignores-leased-source"))
    lookup.leased_names = std::move(leased_names);
  return lookup;
}

Task<Status> RenameCycleDetector::check_source(const Lookup& lookup) {
  // The kernel repeats a lookup that has invalidated a cached name.
  if (const Correction* correction = pending_corrections_.find(lookup.thread_id);
      correction != nullptr && correction->refused_link == lookup.link)
    co_return make_cycle_error(lookup.link);
  const NodeId parent_id = lookup.link.parent_id;
  std::vector<Nesting> nestings;
  if (const auto source =
          lookup.source ? thread_lookups_.find_lookup(lookup.thread_id, *lookup.source) : std::nullopt;
      source && source->node_id != 0 && nodes_.is_ancestor(source->node_id, parent_id))
    nestings.push_back({parent_id, source->node_id});
  if (lookup.leased_names.tables.front()) {
    // The highest one covers the others.
    const auto ancestor_ids = nodes_.list_ancestors(parent_id);
    for (const NodeId ancestor_id : std::views::reverse(ancestor_ids)) {
      if (lookup.leased_names.list_links(nodes_.get_inode_id(ancestor_id)).empty()) continue;
      nestings.push_back({parent_id, ancestor_id, LeasedSource::kAncestor});
      break;
    }
  }
  if (nestings.empty()) co_return {};
  co_return co_await check_nestings(lookup, std::move(nestings));
}

Task<Status> RenameCycleDetector::check_directory(const Lookup& lookup, InodeId directory_id) {
  // The kernel may have it under another name.
  const std::optional<NodeId> node_id = nodes_.find_child(lookup.link.parent_id, directory_id);
  if (!node_id) co_return {};
  if (lookup.other_parent_id != 0) {
    // The correction has failed. The kernel finds no cycle if the lookup returns a new node.
    if (co_await fetch_nesting_state({lookup.other_parent_id, *node_id}) == NestingState::kOutdated &&
        nodes_.is_ancestor(*node_id, lookup.other_parent_id))
      nodes_.retire_node(*node_id);
    co_return {};
  }
  const auto is_descendant = [&](NodeId other_id) { return nodes_.is_ancestor(*node_id, other_id); };
  std::vector<Nesting> nestings;
  if (lookup.source && is_descendant(lookup.source->parent_id))
    nestings.push_back({lookup.source->parent_id, *node_id});
  for (const NodeId parent_id : lookup.leased_names.list_parents(is_descendant))
    nestings.push_back({parent_id, *node_id, LeasedSource::kEntryOfNode});
  if (nestings.empty()) co_return {};
  co_return co_await check_nestings(lookup, std::move(nestings));
}

Task<Status> RenameCycleDetector::check_nestings(const Lookup& lookup, std::vector<Nesting> nestings) {
  const pid_t thread_id = lookup.thread_id;
  const NodeLink& link = lookup.link;
  std::erase_if(nestings, [this](const Nesting& nesting) { return is_leased(nesting); });
  if (nestings.empty() || RIDGE_IS_BUG_PLANTED("outdated-cycle-not-detected") ||
      !co_await inspector_.may_rename(thread_id))
    co_return {};
  Correction correction{link};
  for (Nesting& nesting : nestings) {
    const NestingState state = co_await fetch_nesting_state(nesting);
    correction.is_parent_removed |=
        state == NestingState::kNodeRemoved && nesting.node_id == link.parent_id && !lookup.is_retry;
    if (state != NestingState::kOutdated || !nodes_.is_ancestor(nesting.ancestor_id, nesting.node_id))
      continue;
    if (const Result<std::string> path = co_await names_.get_path(nodes_.get_inode_id(nesting.node_id)))
      nesting.path = "." + *path;
    correction.nestings.push_back(std::move(nesting));
  }
  if (correction.nestings.empty() && !correction.is_parent_removed) co_return {};
  // With leases, the lookups do not show that an unknown call is a rename. mkdir(2) would return the ESTALE.
  if (lookup.may_lease_source && !co_await inspector_.inspect_path_call(thread_id) &&
      co_await directory_refresher_.probe_rename_mutex())
    co_return {};
  RIDGE_RECORD_BRANCH("lookup refused for an outdated cycle");
  kernel_leases_.suspend_directory_caching();
  pending_corrections_.insert(thread_id, std::move(correction));
  co_return make_cycle_error(link);
}

Task<> RenameCycleDetector::prepare_getattr(pid_t thread_id, NodeId node_id) {
  last_links_.erase(thread_id);
  if (Retry* retry = count_retry_request(thread_id)) {
    retry->checked_node_id = node_id;
    if (retry->has_reached_link) retry->remaining_request_count = 0;
  }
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
  retries_.insert(thread_id, {.refused_link = correction.refused_link,
                              .remaining_request_count = kMaxRetryRequestCount,
                              .is_parent_removed = correction.is_parent_removed,
                              .checked_node_id = node_id,
                              .unleased_end_time = end_time});
}

}  // namespace ridge
