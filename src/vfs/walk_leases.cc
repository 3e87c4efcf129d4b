// The walks of a mount with leases (journal/655-no-extra-requests-with-leases.md).
//
// An idle mount would have to renew its leases first, so it follows whole calls as one without leases does.
// That needs each of the kernel's requests, so the kernel gets no timeout meanwhile. On a busy mount the
// leases validate the directories, and a walk is only resumed at its last name.

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "vfs/kernel_channel.h"
#include "vfs/kernel_leases.h"
#include "vfs/walk_tracker.h"

namespace ridge {
namespace {

// More calls than these in one interval are worth the requests for the leases of a path.
constexpr uint32_t kMaxIdleCallCount = RIDGE_STEP_SIZE(8);
constexpr Duration kActivityInterval = 400ms;

// Counts the components of both paths.
ptrdiff_t count_name(const PathCall& call, const std::string& name) {
  return std::ranges::count(call.path.components, name, &PathCall::Component::name) +
         std::ranges::count(call.new_path.components, name, &PathCall::Component::name);
}

}  // namespace

bool WalkTracker::is_busy() {
  if (get_time() >= busy_end_time_ && !kernel_leases_.has_timeouts()) return false;
  busy_end_time_ = get_time() + kActivityInterval;
  return true;
}

void WalkTracker::count_call() {
  const TimePoint now = get_time();
  if (now >= interval_end_time_) {
    interval_end_time_ = now + kActivityInterval;
    call_count_ = 0;
  }
  if (++call_count_ > kMaxIdleCallCount) busy_end_time_ = now + kActivityInterval;
}

bool WalkTracker::try_follow_call() {
  if (!leases_.is_enabled()) return true;
  count_call();
  if (is_busy()) return false;
  RIDGE_RECORD_BRANCH("idle mount with leases follows a call");
  has_followed_calls_ = true;
  return true;
}

bool WalkTracker::try_stop_following() {
  count_call();
  if (!is_busy()) return false;
  if (!std::exchange(has_followed_calls_, false)) return true;
  for (auto& [thread_id, state] : states_) {
    const Walk& walk = state.walk;
    state.is_followed = state.is_followed &&
                        (walk.needs_validation || walk.source || walk.has_deferred_refusal) &&
                        !inspector_.has_thread_ended(thread_id);
    has_followed_calls_ |= state.is_followed;
  }
  return !has_followed_calls_;
}

bool WalkTracker::is_followed(pid_t thread_id) {
  if (!leases_.is_enabled()) return true;
  const ThreadState* state = find_state(thread_id);
  return state != nullptr && state->is_followed;
}

// The kernel may have used a timeout instead of this getattr, and then it belongs to a later call.
Task<std::optional<Attributes>> WalkTracker::repeat_unleased_attributes(Thread thread, InodeId inode_id) {
  ThreadState* state = find_state(thread.id);
  if (state == nullptr || state->walk.stage != Stage::kFound) co_return std::nullopt;
  Walk& walk = state->walk;
  walk.stage = Stage::kUnknown;
  const Attributes attributes = walk.found_attributes;
  if (walk.found_node_id != thread.node_id || attributes.type == FileType::kDirectory) co_return std::nullopt;
  // The kernel has not followed the link.
  if (attributes.type == FileType::kSymlink) state->next_exclusion = Exclusion::kNone;
  if (leases_.find_attributes(inode_id) != nullptr ||
      kernel_leases_.may_have_cached_file(inode_id, walk.step_time))
    co_return std::nullopt;
  const uint64_t register_hash = walk.call.register_hash;
  if (co_await inspector_.read_register_hash(thread.id) != register_hash) co_return std::nullopt;
  RIDGE_RECORD_BRANCH("getattr repeated a lookup without a lease");
  co_return attributes;
}

// The kernel caches neither the attributes nor the names of a directory that the mount keeps changing.
Task<> WalkTracker::count_directory_check(Thread thread, InodeId inode_id) {
  const Attributes* directory = nodes_.find_attributes(thread.node_id);
  if (directory == nullptr || leases_.find_attributes(inode_id) != nullptr ||
      kernel_leases_.get_names().has_names(inode_id))
    co_return;
  DirectoryChecks first{thread.node_id, get_permissions(*directory), get_time()};
  first.register_hash = co_await inspector_.read_register_hash(thread.id);
  DirectoryChecks& checks = get_state(thread.id).checks;
  if (checks.node_id != first.node_id || checks.register_hash != first.register_hash) checks = first;
  ++checks.count;
}

// lookup_open() makes a second check only if it may create the file. Without a cached name, a lookup ends the
// checks of each call, and KernelNames keeps a name for longer than its timeout.
bool WalkTracker::has_checked_create(const Walk& walk, const DirectoryChecks& checks) const {
  return checks.node_id == walk.node_id && checks.register_hash == walk.call.register_hash &&
         checks.count == 2 + walk.call.path.components.back().dot_count &&
         checks.permissions == walk.permissions && get_time() < checks.start_time + kLeasedNameTimeout &&
         !kernel_leases_.get_names().has_names(walk.directory_id);
}

// Returns nullopt unless the kernel has each earlier component as a directory. The result is a guess: the
// call can have started at another node of its directory, and a component can have moved since the kernel
// used it.
std::optional<NodeLink> WalkTracker::find_last_link(const PathCall::Path& path) const {
  std::optional<NodeId> node_id = nodes_.find_any_node(path.mount_root.empty() ? path.start_id : kRootInode);
  const std::vector<std::string> root_names = absl::StrSplit(path.mount_root, '/', absl::SkipEmpty());
  for (const std::string& name : root_names) {
    if (node_id && name != ".") node_id = nodes_.find_node({*node_id, name});
  }
  for (size_t index = 0; node_id && index + 1 < path.components.size(); ++index)
    node_id = nodes_.find_node({*node_id, path.components[index].name});
  if (!node_id || path.components.empty()) return std::nullopt;
  return NodeLink(*node_id, path.components.back().name);
}

// Returns false if the kernel's checks of the directory could fail the call.
bool WalkTracker::enter_last_directory(Walk& walk, NodeId node_id) const {
  walk.name_index = walk.get_path().components.size() - 1;
  const Attributes* directory = use_attributes(walk, walk.name_index, node_id);
  if (!directory) return false;
  walk.node_id = node_id;
  walk.directory_id = directory->inode_id;
  walk.permissions = get_permissions(*directory);
  walk.step_time = get_time();
  return true;
}

void WalkTracker::resume_at_last_name(Walk& walk, const NodeLink& link, const DirectoryChecks& checks) const {
  const std::optional<NodeLink> first = find_last_link(walk.call.path);
  if (!first || !enter_last_directory(walk, first->parent_id)) return;
  // Only its name shows which component a lookup is for. A rename's source may share it with the target,
  // because memory answers its lookup only with the file that the mount has created as `link`.
  const std::vector<PathCall::Component>& new_components = walk.call.new_path.components;
  const bool is_source_with_target_name =
      link == first && !new_components.empty() && new_components.back().name == link.name;
  if (count_name(walk.call, link.name) > (is_source_with_target_name ? 2 : 1)) return;
  if (walk.call.kind == PathCallKind::kRename) {
    const std::optional<NodeLink> target = find_last_link(walk.call.new_path);
    walk.is_on_new_path = true;
    if (!target || (link != first && link != target) || first == target || nodes_.find_node(link) ||
        !enter_last_directory(walk, target->parent_id))
      return;
    if (link == first) walk.source = {link};
  } else if (link != first) {
    return;
  }
  RIDGE_RECORD_BRANCH("walk resumed at its last name");
  walk.may_create = walk.call.kind == PathCallKind::kCreate && has_checked_create(walk, checks);
  walk.stage = Stage::kSearched;
}

Task<> WalkTracker::resume_walk(Thread thread, Link link, Credentials credentials) {
  const NodeLink node_link{thread.node_id, link.name};
  DirectoryChecks checks;
  bool has_assumed_source = false;
  if (ThreadState* state = find_state(thread.id)) {
    Walk& walk = state->walk;
    checks = std::exchange(state->checks, {});
    has_assumed_source = walk.call.kind == PathCallKind::kRename && walk.is_name_assumed &&
                         walk.checked_node_ids.empty() && is_last_name(walk, node_link);
    walk.stage = Stage::kUnknown;
    walk.source.reset();
    walk.needs_validation = false;
  }
  const auto leased_reply = kernel_leases_.find_entry(credentials, link);
  // A create is tracked even if it needs no lookup, for the rename that may follow.
  if (leased_reply && !has_assumed_source && (*leased_reply || checks.count < 2)) co_return;
  std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread.id);
  if (!call) co_return;
  ThreadState& state = get_state(thread.id);
  if (has_assumed_source && state.walk.call == call) {
    state.walk.stage = Stage::kFinished;
    co_return;
  }
  evaluate_create(state);
  state.walk = {};
  if (is_excluded(state, *call) || (leased_reply && call->kind != PathCallKind::kCreate)) co_return;
  state.walk.call = std::move(*call);
  state.walk.credentials = {.user_id = credentials.user_id,
                            .group_id = credentials.group_id,
                            .supplementary_group_ids = credentials.supplementary_group_ids};
  resume_at_last_name(state.walk, node_link, checks);
}

}  // namespace ridge
