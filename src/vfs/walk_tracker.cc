#include "vfs/walk_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// The id of a thread that was killed during its walk can be reused.
constexpr Duration kMaxStepTime = 1s;

bool changes_name(PathCallKind kind) {
  return kind != PathCallKind::kLookup && kind != PathCallKind::kStat && kind != PathCallKind::kOpen;
}

bool can_follow(const PathCall& call) {
  const std::vector<PathCall::Component>& new_components = call.new_path.components;
  if (call.path.components.size() + new_components.size() > kMaxPathStepCount) return false;
  // A lookup in the second path of a rename must not be taken for that of the source.
  return new_components.empty() ||
         std::ranges::count(new_components.begin(), new_components.end() - 1,
                            call.path.components.back().name, &PathCall::Component::name) == 0;
}

}  // namespace

bool has_permission(const Credentials& user, const Attributes& directory, AccessMask access) {
  return find_denied_access(user, get_permissions(directory), access) == 0;
}

WalkTracker::ThreadState* WalkTracker::find_state(pid_t thread_id) {
  const auto entry = states_.find(thread_id);
  return entry == states_.end() ? nullptr : &entry->second;
}

WalkTracker::ThreadState& WalkTracker::get_state(pid_t thread_id) {
  constexpr size_t kMinSweepInterval = 256;
  if (states_.size() >= max_state_count_) {
    absl::erase_if(states_, [this](const auto& entry) { return inspector_.has_thread_ended(entry.first); });
    max_state_count_ = 2 * states_.size() + kMinSweepInterval;
  }
  return states_[thread_id];
}

bool WalkTracker::is_excluded(ThreadState& state, const PathCall& call) {
  if (const Exclusion exclusion = std::exchange(state.next_exclusion, Exclusion::kNone);
      exclusion != Exclusion::kNone) {
    state.excluded_call = call;
    state.exclusion_end_tick = exclusion == Exclusion::kSymlink ? UINT64_MAX : retry_clock_.begin_retry();
    return true;
  }
  if (call != state.excluded_call) state.exclusion_end_tick = 0;
  return !retry_clock_.has_reached(state.exclusion_end_tick);
}

bool WalkTracker::admits_caller(const Walk& walk, size_t name_index, const Attributes& directory) {
  if (!changes_name(walk.call.kind) || name_index + 1 < walk.get_path().components.size())
    return has_permission(walk.credentials, directory, kExecuteAccess);
  // In a sticky directory, the kernel refuses some removals without a request. It refuses an open with
  // O_CREAT only after the lookup of an existing name, which validates the walk.
  const bool adds_name = walk.call.kind == PathCallKind::kCreate || walk.call.kind == PathCallKind::kMake;
  return has_permission(walk.credentials, directory, kWriteAccess | kExecuteAccess) &&
         (adds_name || (directory.mode & S_ISVTX) == 0);
}

const Attributes* WalkTracker::use_attributes(const Walk& walk, size_t name_index, NodeId node_id) const {
  const Attributes* directory = nodes_.find_attributes(node_id);
  if (directory == nullptr || nodes_.find_pending_change(node_id) ||
      !admits_caller(walk, name_index, *directory))
    return nullptr;
  return directory;
}

const Attributes* WalkTracker::find_repeatable_attributes(const Walk& walk, NodeId node_id) const {
  const Attributes* directory = use_attributes(walk, walk.name_index, node_id);
  if (directory == nullptr || walk.must_be_repeated) return nullptr;
  // The shard checks the permissions of a change itself.
  return walk.stage == Stage::kFinished || get_permissions(*directory) == walk.permissions ? directory
                                                                                           : nullptr;
}

// Answers another getattr of a directory that the walk has reached.
WalkTracker::GetattrResult WalkTracker::repeat_attributes(Walk& walk, NodeId node_id) const {
  if (const Attributes* directory = find_repeatable_attributes(walk, node_id))
    return std::optional(*directory);
  walk.stage = Stage::kUnknown;
  if (!walk.needs_validation) return std::optional<Attributes>();
  return refuse_walk(walk);
}

void WalkTracker::add_step(Walk& walk, NodeId node_id, const Attributes& directory, std::string name) {
  walk.parent_node_id = std::exchange(walk.node_id, node_id);
  walk.directory_id = directory.inode_id;
  walk.permissions = get_permissions(directory);
  walk.dot_count = walk.get_path().components[walk.name_index].dot_count;
  walk.step_time = get_time();
  walk.steps.push_back({directory.inode_id, std::move(name), walk.permissions});
  if (walk.call.kind != PathCallKind::kRename || walk.is_on_new_path || !walk.is_at_last_name()) return;
  walk.source = {{node_id, walk.get_name()}};
  if (walk.needs_validation && !RIDGE_IS_BUG_PLANTED("rename-source-not-validated"))
    walk.source->assumed_path = walk.steps;
}

std::optional<Attributes> WalkTracker::begin_path(Walk& walk, NodeId node_id, InodeId inode_id) {
  walk.stage = Stage::kUnknown;
  walk.name_index = 0;
  walk.start_node_id = node_id;
  walk.steps.clear();
  walk.steps.reserve(walk.get_path().components.size());
  walk.needs_validation = false;
  const PathCall::Path& path = walk.get_path();
  const bool is_start =
      path.mount_root.empty() ? path.start_id == inode_id : nodes_.find_path(node_id) == path.mount_root;
  if (!is_start || (inode_id != kRootInode && client_.get_role() == Role::kUser)) return std::nullopt;
  const Attributes* directory = use_attributes(walk, 0, node_id);
  if (directory == nullptr) return std::nullopt;
  walk.needs_validation = true;
  add_step(walk, node_id, *directory, {});
  walk.stage = Stage::kSearched;
  return *directory;
}

bool WalkTracker::is_getattr_expected(const Walk& walk, NodeId node_id) {
  switch (walk.stage) {
    case Stage::kEntered:
      return node_id == walk.node_id;
    case Stage::kSearched:
      if (walk.dot_count > 0) return node_id == walk.node_id;
      if (!walk.is_at_last_name()) return false;
      if (walk.call.kind == PathCallKind::kRename) return !walk.is_on_new_path;
      return walk.call.kind == PathCallKind::kCreate && !walk.may_create && node_id == walk.node_id;
    case Stage::kFinished:
      // The change must get the assumptions, so no other getattr may end the walk without an error.
      if (walk.is_name_assumed && walk.needs_validation) return true;
      return !walk.checked_node_ids.empty() && node_id == walk.checked_node_ids.front();
    case Stage::kFound:
      return node_id == walk.found_node_id;
    default:
      return false;
  }
}

// No call ends between the lookup of a directory and its getattr, so that getattr needs no inspection.
bool WalkTracker::is_entering(const Walk& walk, NodeId node_id) {
  return walk.stage == Stage::kEntered && node_id == walk.node_id && !walk.has_deferred_refusal &&
         get_time() - walk.step_time < kMaxStepTime;
}

// For a getattr that is_getattr_expected().
WalkTracker::GetattrResult WalkTracker::continue_call(ThreadState& state, NodeId node_id, InodeId inode_id) {
  Walk& walk = state.walk;
  if (walk.stage == Stage::kFound) return repeat_found_attributes(state);
  if (walk.stage == Stage::kEntered) {
    walk.stage = Stage::kSearched;
  } else if (walk.stage == Stage::kFinished) {
    std::vector<NodeId>& node_ids = walk.checked_node_ids;
    walk.must_be_repeated |= node_ids.empty() || node_ids.front() != node_id;
    if (!node_ids.empty()) node_ids.erase(node_ids.begin());
  } else if (walk.dot_count > 0) {
    --walk.dot_count;
  } else if (walk.call.kind == PathCallKind::kRename) {
    walk.is_on_new_path = true;
    return begin_path(walk, node_id, inode_id);
  } else {
    // lookup_open() makes this check only if it has no valid entry, and no security module has refused.
    walk.may_create = true;
  }
  return repeat_attributes(walk, node_id);
}

Task<WalkTracker::GetattrResult> WalkTracker::handle_getattr(Thread thread, InodeId inode_id,
                                                             CredentialsReader read_credentials) {
  if (!is_followed(thread.id)) {
    if (std::optional<Attributes> attributes = co_await repeat_unleased_attributes(thread, inode_id))
      co_return attributes;
    if (is_busy()) {
      co_await count_directory_check(thread, inode_id);
      co_return std::optional<Attributes>();
    }
    if (ThreadState* state = find_state(thread.id)) state->walk.stage = Stage::kUnknown;
  }
  GetattrResult reply = std::optional<Attributes>();
  if (ThreadState* state = find_state(thread.id); state && is_entering(state->walk, thread.node_id)) {
    reply = continue_call(*state, thread.node_id, inode_id);
  } else {
    RIDGE_CO_TRY(co_await take_refusal(thread.id));
    reply = co_await follow_getattr(thread, inode_id, std::move(read_credentials));
  }
  if (!reply || !*reply || !needs_early_validation(get_state(thread.id).walk)) co_return reply;
  co_return co_await validate_steps(thread);
}

Task<WalkTracker::GetattrResult> WalkTracker::follow_getattr(Thread thread, InodeId inode_id,
                                                             CredentialsReader read_credentials) {
  if (ThreadState* state = find_state(thread.id)) {
    if (is_getattr_expected(state->walk, thread.node_id) || state->walk.source) {
      const uint64_t register_hash = state->walk.call.register_hash;
      const bool is_same_call = co_await inspector_.read_register_hash(thread.id) == register_hash;
      state = &get_state(thread.id);
      if (!is_followed(thread.id)) co_return std::optional<Attributes>();
      if (is_same_call && is_getattr_expected(state->walk, thread.node_id))
        co_return continue_call(*state, thread.node_id, inode_id);
      if (!is_same_call) state->walk.source.reset();
    }
    state->walk.needs_validation = false;
    state->walk.stage = Stage::kUnknown;
    if (std::exchange(state->untracked_node_id, 0) == thread.node_id || state->walk.source)
      co_return std::optional<Attributes>();
  }
  if (nodes_.find_attributes(thread.node_id) == nullptr) co_return std::optional<Attributes>();
  co_return co_await begin_call(thread, inode_id, std::move(read_credentials));
}

Task<WalkTracker::GetattrResult> WalkTracker::begin_call(Thread thread, InodeId inode_id,
                                                         CredentialsReader read_credentials) {
  std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread.id);
  if (!call) co_return std::optional<Attributes>();
  ThreadState& state = get_state(thread.id);
  evaluate_create(state);
  state.walk = {};
  state.checks = {};
  state.is_followed = try_follow_call();
  if (!state.is_followed || is_excluded(state, *call) || !can_follow(*call))
    co_return std::optional<Attributes>();
  state.walk.call = std::move(*call);
  state.walk.credentials = read_credentials();
  co_return begin_path(state.walk, thread.node_id, inode_id);
}

bool WalkTracker::is_next_directory(const Walk& walk, const NodeLink& link) {
  return walk.stage == Stage::kSearched && !walk.is_at_last_name() && walk.node_id == link.parent_id &&
         walk.get_name() == link.name;
}

const Attributes* WalkTracker::find_next_directory(const Walk& walk, const NodeLink& link) const {
  // The kernel would move a directory back to an outdated name, and a failed validation does not undo that.
  const std::optional<NodeId> node_id = nodes_.find_node(link);
  if (!node_id || client_.get_namespace().get_directories().find_directory(
                      nodes_.get_inode_id(link.parent_id), link.name) != nodes_.get_inode_id(*node_id))
    return nullptr;
  return use_attributes(walk, walk.name_index + 1, *node_id);
}

void WalkTracker::enter_next_directory(Walk& walk, NodeId node_id, const Attributes& directory) {
  std::string name = walk.get_name();
  ++walk.name_index;
  add_step(walk, node_id, directory, std::move(name));
  walk.stage = admits_caller(walk, walk.name_index, directory) ? Stage::kEntered : Stage::kUnknown;
}

// With leases the kernel can omit requests.
void WalkTracker::enable_inline_steps(pid_t thread_id) {
  if (ThreadState* state = find_state(thread_id)) state->walk.allows_inline_steps = !leases_.is_enabled();
}

const Attributes* WalkTracker::try_inline_getattr(Thread thread) {
  ThreadState* state = find_state(thread.id);
  if (state == nullptr) return nullptr;
  Walk& walk = state->walk;
  if (!walk.allows_inline_steps || !is_entering(walk, thread.node_id)) return nullptr;
  const Attributes* directory = find_repeatable_attributes(walk, thread.node_id);
  if (directory == nullptr) return nullptr;
  walk.stage = Stage::kSearched;
  if (!needs_early_validation(walk)) return directory;
  walk.stage = Stage::kEntered;
  return nullptr;
}

const Attributes* WalkTracker::try_inline_lookup(Thread thread, const NodeLink& link, NodeId& node_id) {
  ThreadState* state = find_state(thread.id);
  if (state == nullptr) return nullptr;
  Walk& walk = state->walk;
  // An alias would be a new node.
  if (!walk.allows_inline_steps || nodes_.uses_aliases() || !is_next_directory(walk, link)) return nullptr;
  const Attributes* directory = find_next_directory(walk, link);
  if (directory == nullptr) return nullptr;
  walk.has_deferred_refusal = walk.has_missed_validation = false;
  walk.needs_validation = !RIDGE_IS_BUG_PLANTED("cached-directory-not-validated");
  state->untracked_node_id = 0;
  node_id = nodes_.add_reference(link, directory->inode_id);
  enter_next_directory(walk, node_id, *directory);
  return directory;
}

WalkTracker::LookupPlan WalkTracker::begin_lookup(Thread thread, const Link& link) {
  ThreadState* state = find_state(thread.id);
  if (state == nullptr) return {.may_use_leases = true};
  Walk& walk = state->walk;
  walk.has_deferred_refusal = walk.allows_inline_steps = false;
  walk.has_missed_validation = needs_early_validation(walk);
  // The kernel repeats a lookup that has invalidated a cached name.
  if (walk.stage == Stage::kEntered && walk.parent_node_id == thread.node_id &&
      walk.steps.back().name == link.name) {
    walk.steps.pop_back();
    --walk.name_index;
    walk.node_id = thread.node_id;
    walk.stage = Stage::kSearched;
  } else if (walk.stage == Stage::kFound) {
    walk.stage = Stage::kFinished;
  }
  LookupPlan plan;
  const NodeLink node_link{thread.node_id, link.name};
  if (is_next_directory(walk, node_link)) {
    walk.stage = Stage::kLookingUp;
    if (const Attributes* directory = find_next_directory(walk, node_link)) {
      plan.directory = *directory;
      walk.needs_validation = !RIDGE_IS_BUG_PLANTED("cached-directory-not-validated");
    }
  } else if (walk.source && walk.source->link == node_link) {
    begin_source_lookup(walk, plan);
  } else if (is_last_name(walk, node_link)) {
    begin_last_lookup(thread.id, *state, node_link, plan);
  } else if (walk.stage != Stage::kFinished) {
    walk.stage = Stage::kUnknown;
  }
  if (walk.stage != Stage::kUnknown) plan.call = &walk.call;
  if (walk.needs_validation && !plan.directory && !plan.file_id && !plan.is_absent)
    plan.assumed_path = walk.steps;
  plan.may_use_leases = plan.assumed_path.empty() && (plan.call == nullptr || !state->is_followed);
  return plan;
}

void WalkTracker::finish_lookup(Thread thread, std::string_view name, Result<InodeReply>& reply) {
  const NodeLink link{thread.node_id, name};
  ThreadState* state = find_state(thread.id);
  const bool is_known_read =
      state != nullptr && state->walk.stage != Stage::kUnknown && !changes_name(state->walk.call.kind);
  const bool may_seem_absent =
      reply.has_error_code(ErrorCode::kNotFound) || reply.has_error_code(ErrorCode::kStalePath);
  if (reply || (may_seem_absent && !is_known_read)) nodes_.record_name(link);
  created_files_.erase(link);
  // The kernel then walks the link's target, which is not in the call.
  if (reply && reply->attributes.type == FileType::kSymlink) {
    state = &get_state(thread.id);
    state->next_exclusion = Exclusion::kSymlink;
  }
  if (state == nullptr) return;
  Walk& walk = state->walk;
  // After another error of a revalidation, the kernel looks the name up again in the same directory.
  if (reply || reply.has_error_code(ErrorCode::kNotFound) || is_shard_outage(reply.error().code) ||
      reply.has_error_code(ErrorCode::kPermissionDenied))
    walk.needs_validation = walk.must_be_repeated = false;
  if (!reply && is_shard_outage(reply.error().code))
    client_.get_namespace().get_directories().erase_path(walk.steps);
  if (walk.stage == Stage::kLookingUp && (!reply || reply->attributes.type != FileType::kDirectory))
    walk.stage = Stage::kUnknown;
  if (walk.stage != Stage::kFinished || !is_last_name(walk, link)) return;
  // The kernel does not repeat this call after ESTALE from its last lookup, but does from the next check.
  if (walk.call.kind == PathCallKind::kMake && reply.has_error_code(ErrorCode::kStalePath)) {
    walk.is_name_assumed = walk.must_be_repeated = true;
    reply = make_not_found_error(name);
  }
  expect_checks(walk, reply.has_value());
}

void WalkTracker::enter_directory(pid_t thread_id, NodeId node_id, const Attributes& attributes) {
  ThreadState* state = find_state(thread_id);
  if (state == nullptr) return;
  Walk& walk = state->walk;
  state->untracked_node_id = walk.stage == Stage::kUnknown ? node_id : 0;
  if (walk.stage != Stage::kLookingUp) return expect_getattr(walk, node_id, attributes);
  enter_next_directory(walk, node_id, attributes);
}

Task<> WalkTracker::wait_for_checks(NodeId node_id) {
  if (!nodes_.find_pending_change(node_id) || RIDGE_IS_BUG_PLANTED("new-mode-overtakes-cached-walk"))
    co_return;
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, state] : states_) {
    const Walk& walk = state.walk;
    const bool is_unvalidated = walk.needs_validation || walk.source;
    if (is_unvalidated && (walk.node_id == node_id || walk.source_node_id == node_id))
      thread_ids.push_back(thread_id);
  }
  std::ranges::sort(thread_ids);
  co_await inspector_.wait_for_preempted_threads(std::move(thread_ids));
}

void WalkTracker::exclude_retry(pid_t thread_id) {
  ThreadState& state = get_state(thread_id);
  state.walk.has_deferred_refusal = false;
  if (state.next_exclusion == Exclusion::kNone) state.next_exclusion = Exclusion::kRetry;
}

}  // namespace ridge
