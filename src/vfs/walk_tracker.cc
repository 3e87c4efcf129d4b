#include "vfs/walk_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// A thread that repeats one call after an ESTALE uses memory again this long after the kernel's retry began.
constexpr Duration kRetryExclusionTime = 2s;
// A caller applies a reply to the kernel's inode only when it runs again.
constexpr Duration kReplyDeliveryTime = 1s;

// It ignores capabilities, so the kernel may allow more.
bool has_permission(const Credentials& user, const Attributes& directory, AccessMask access) {
  return find_denied_access(user, get_permissions(directory), access) == 0;
}

// In a sticky directory, the kernel refuses some changes without a request.
bool may_change_names(const Credentials& user, const Attributes& directory) {
  return has_permission(user, directory, kWriteAccess | kExecuteAccess) && (directory.mode & S_ISVTX) == 0;
}

}  // namespace

WalkTracker::Walk* WalkTracker::find_walk(pid_t thread_id) {
  const auto entry = walks_.find(thread_id);
  return entry == walks_.end() ? nullptr : &entry->second;
}

WalkTracker::Walk& WalkTracker::get_walk(pid_t thread_id) {
  constexpr size_t kMinSweepInterval = 256;
  if (walks_.size() >= max_walk_count_) {
    absl::erase_if(walks_, [this](const auto& entry) { return inspector_.has_thread_ended(entry.first); });
    max_walk_count_ = 2 * walks_.size() + kMinSweepInterval;
  }
  return walks_[thread_id];
}

bool WalkTracker::is_excluded(Walk& walk, const PathCall& call) {
  if (const Exclusion exclusion = std::exchange(walk.next_exclusion, Exclusion::kNone);
      exclusion != Exclusion::kNone) {
    walk.excluded_call = call;
    walk.exclusion_end_time =
        exclusion == Exclusion::kSymlink ? TimePoint::max() : get_time() + kRetryExclusionTime;
    return true;
  }
  if (call != walk.excluded_call) walk.exclusion_end_time = TimePoint::min();
  return get_time() < walk.exclusion_end_time;
}

bool WalkTracker::is_at_last_name(const Walk& walk) {
  return walk.name_index + 1 == walk.call.path.names.size();
}

bool WalkTracker::admits_caller(const Walk& walk, size_t name_index, const Attributes& directory) {
  if (walk.call.kind != PathCallKind::kLookup && name_index + 1 == walk.call.path.names.size())
    return may_change_names(walk.credentials, directory);
  return has_permission(walk.credentials, directory, kExecuteAccess);
}

std::optional<Attributes> WalkTracker::use_attributes(const Walk& walk, size_t name_index,
                                                      NodeId node_id) const {
  const Attributes* directory = nodes_.find_attributes(node_id);
  if (directory == nullptr || nodes_.find_pending_change(node_id) ||
      !admits_caller(walk, name_index, *directory))
    return std::nullopt;
  return *directory;
}

Task<Result<std::optional<Attributes>>> WalkTracker::repeat_attributes(pid_t thread_id, Walk& walk) {
  std::optional<Attributes> directory = use_attributes(walk, walk.name_index, walk.node_id);
  // The id of a thread that was killed during its walk can be reused.
  if (directory && get_permissions(*directory) == get_permissions(walk.directory) &&
      get_time() - walk.step_time < kReplyDeliveryTime)
    co_return directory;
  const PathCall call = walk.call;
  walk.stage = Stage::kUnknown;
  if (std::exchange(walk.needs_validation, false) && co_await inspector_.inspect_path_call(thread_id) == call)
    co_return Error{ErrorCode::kStalePath, "a directory of the path has changed during the walk"};
  co_return std::optional<Attributes>();
}

void WalkTracker::add_step(Walk& walk, NodeId node_id, const Attributes& directory, std::string name) {
  walk.parent_node_id = std::exchange(walk.node_id, node_id);
  walk.directory = directory;
  walk.step_time = get_time();
  walk.steps.push_back({directory.inode_id, std::move(name), get_permissions(directory)});
  if (is_at_last_name(walk)) walk.parent_id = directory.inode_id;
}

std::optional<Attributes> WalkTracker::begin_path(Walk& walk, NodeId node_id, InodeId inode_id) {
  walk.stage = Stage::kUnknown;
  walk.name_index = 0;
  const PathCall::Path& path = walk.call.path;
  if (path.start_id != inode_id || path.names.size() > kMaxPathStepCount ||
      (inode_id != kRootInode && client_.get_role() == Role::kUser))
    return std::nullopt;
  std::optional<Attributes> directory = use_attributes(walk, 0, node_id);
  if (!directory) return std::nullopt;
  add_step(walk, node_id, *directory, {});
  walk.needs_validation = true;
  walk.stage = Stage::kSearched;
  return directory;
}

Task<Result<std::optional<Attributes>>> WalkTracker::handle_getattr(Thread thread, InodeId inode_id,
                                                                    CredentialsReader read_credentials) {
  const std::optional<Attributes> unknown;
  if (client_.get_namespace().get_leases().is_enabled()) co_return unknown;
  Stage stage = Stage::kUnknown;
  if (Walk* walk = find_walk(thread.id)) {
    stage = walk->stage;
    const bool is_same_node = walk->node_id == thread.node_id;
    // open(2) checks the write permission before the lookup that its create begins with.
    const bool may_precede_create = is_same_node && walk->call.kind == PathCallKind::kCreate;
    if ((stage == Stage::kEntered && is_same_node) ||
        (stage == Stage::kSearched && may_precede_create && is_at_last_name(*walk))) {
      walk->stage = Stage::kSearched;
      co_return co_await repeat_attributes(thread.id, *walk);
    }
    // It does so also after the failed revalidation of a cached name, and then stays in the same directory.
    if (stage == Stage::kFinished && may_precede_create && walk->needs_validation && walk->name_index > 0)
      co_return unknown;
    walk->needs_validation = false;
    walk->stage = Stage::kUnknown;
    if (std::exchange(walk->untracked_node_id, 0) == thread.node_id) co_return unknown;
  }
  if (nodes_.find_attributes(thread.node_id) == nullptr) co_return unknown;
  co_return co_await begin_call(thread, inode_id, stage, std::move(read_credentials));
}

Task<std::optional<Attributes>> WalkTracker::begin_call(Thread thread, InodeId inode_id, Stage stage,
                                                        CredentialsReader read_credentials) {
  std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread.id);
  std::optional<Credentials> credentials = call ? read_credentials() : std::nullopt;
  Walk& walk = get_walk(thread.id);
  if (!credentials) co_return std::nullopt;

  if (is_excluded(walk, *call)) co_return std::nullopt;
  walk.credentials = std::move(*credentials);
  // The check of the write permission before a change, which the shard repeats.
  if (stage == Stage::kFinished && *call == walk.call && call->kind != PathCallKind::kLookup &&
      walk.parent_id == inode_id) {
    walk.stage = Stage::kFinished;
    co_return use_attributes(walk, walk.call.path.names.size() - 1, thread.node_id);
  }
  walk.call = std::move(*call);
  walk.steps.clear();
  walk.parent_id = {};
  walk.needs_validation = false;
  co_return begin_path(walk, thread.node_id, inode_id);
}

WalkTracker::LookupPlan WalkTracker::begin_lookup(Thread thread, const Link& link) {
  Walk* walk = find_walk(thread.id);
  if (walk == nullptr) return {};
  // The kernel repeats a lookup that has invalidated a cached name.
  if (walk->stage == Stage::kEntered && walk->parent_node_id == thread.node_id &&
      walk->steps.back().name == link.name) {
    walk->steps.pop_back();
    --walk->name_index;
    walk->node_id = thread.node_id;
    walk->stage = Stage::kSearched;
  }
  const bool is_searched = walk->stage == Stage::kSearched;
  if (is_searched && is_at_last_name(*walk)) {
    walk->stage = Stage::kFinished;
  } else if (is_searched && walk->node_id == thread.node_id &&
             walk->call.path.names[walk->name_index] == link.name) {
    walk->stage = Stage::kLookingUp;
    const std::optional<InodeId> inode_id =
        client_.get_namespace().get_directories().find_directory(link.directory_id, link.name);
    // The kernel would move a directory back to an outdated name, and a failed validation does not undo that.
    const std::optional<NodeId> node_id = nodes_.find_node({thread.node_id, link.name});
    const bool is_in_kernel = node_id && nodes_.get_inode_id(*node_id) == inode_id;
    if (auto directory =
            is_in_kernel ? use_attributes(*walk, walk->name_index + 1, *node_id) : std::nullopt) {
      walk->needs_validation = !RIDGE_IS_BUG_PLANTED("cached-directory-not-validated");
      return {.directory = directory};
    }
  } else if (walk->stage != Stage::kFinished) {
    walk->stage = Stage::kUnknown;
  }
  return {.assumed_path = walk->needs_validation ? walk->steps : std::vector<PathStep>(),
          .is_last_name = walk->stage == Stage::kFinished && walk->node_id == thread.node_id &&
                          walk->call.path.names.back() == link.name};
}

void WalkTracker::finish_lookup(pid_t thread_id, const Result<InodeReply>& reply) {
  if (client_.get_namespace().get_leases().is_enabled()) return;
  // The kernel then walks the link's target, which is not in the call.
  if (reply && reply->attributes.type == FileType::kSymlink)
    get_walk(thread_id).next_exclusion = Exclusion::kSymlink;
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr) return;
  // After another error of a revalidation, the kernel looks the name up again in the same directory.
  if (reply || reply.has_error_code(ErrorCode::kNotFound)) walk->needs_validation = false;
  if (!reply && is_shard_outage(reply.error().code))
    client_.get_namespace().get_directories().erase_path(walk->steps);
  if (walk->stage == Stage::kLookingUp && (!reply || reply->attributes.type != FileType::kDirectory))
    walk->stage = Stage::kUnknown;
}

void WalkTracker::enter_directory(pid_t thread_id, NodeId node_id, const Attributes& attributes) {
  Walk* walk = find_walk(thread_id);
  if (walk == nullptr) return;
  walk->untracked_node_id = walk->stage == Stage::kUnknown ? node_id : 0;
  if (walk->stage != Stage::kLookingUp) return;
  const std::string& name = walk->call.path.names[walk->name_index++];
  add_step(*walk, node_id, attributes, name);
  walk->stage = admits_caller(*walk, walk->name_index, attributes) ? Stage::kEntered : Stage::kUnknown;
}

void WalkTracker::exclude_retry(pid_t thread_id) {
  Walk& walk = get_walk(thread_id);
  if (walk.next_exclusion == Exclusion::kNone) walk.next_exclusion = Exclusion::kRetry;
}

}  // namespace ridge
