// Chooses the request that gets ESTALE when a shard refuses the assumed path.

#include <fcntl.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "vfs/walk_tracker.h"

namespace ridge {

bool WalkTracker::has_same_steps(const std::vector<PathStep>& first, const std::vector<PathStep>& second) {
  const auto tie_step = [](const PathStep& step) {
    return std::tie(step.directory_id, step.name, step.permissions);
  };
  return std::ranges::equal(first, second, {}, tie_step, tie_step);
}

// `needs_validation` stays set, because lookup_open() continues with a lookup after a failed check.
Error WalkTracker::refuse_walk(Walk& walk) {
  walk.stage = Stage::kUnknown;
  if (!walk.is_on_new_path) walk.source.reset();
  return Error{ErrorCode::kStalePath, "a directory of the path has changed"};
}

// True if the kernel sends a getattr or readlink after the lookup of the walk's name has returned `type`.
bool WalkTracker::is_request_certain(const Walk& walk, FileType type) {
  const PathCall& call = walk.call;
  const bool is_directory = type == FileType::kDirectory;
  if (!walk.is_at_last_name()) return is_directory || type == FileType::kSymlink;
  const bool requires_directory = call.path.has_trailing_slash || (call.open_flags & O_DIRECTORY) != 0;
  switch (call.kind) {
    case PathCallKind::kStat:
      return is_directory || !requires_directory;
    case PathCallKind::kOpen:
    case PathCallKind::kCreate:
      if ((call.open_flags & (O_PATH | O_EXCL)) != 0) return false;
      if (is_directory) return (call.open_flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
      if (type == FileType::kSymlink) return (call.open_flags & O_NOFOLLOW) == 0;
      return !requires_directory && type != FileType::kCharacterDevice && type != FileType::kBlockDevice;
    case PathCallKind::kUnlink:
      return !requires_directory;
    case PathCallKind::kRemoveDirectory:
      return true;
    default:
      return false;
  }
}

// For a rename whose walk is at the last name of either path. Returns nullopt if the target is unknown.
std::optional<NodeLink> WalkTracker::find_target_link(const Walk& walk) const {
  if (walk.is_on_new_path) return NodeLink(walk.node_id, walk.get_name());
  const PathCall::Path& path = walk.call.new_path;
  if (path.start_id != walk.call.path.start_id || path.mount_root != walk.call.path.mount_root)
    return std::nullopt;
  std::optional<NodeId> node_id = walk.start_node_id;
  for (size_t index = 0; node_id && index + 1 < path.components.size(); ++index)
    node_id = nodes_.find_node({*node_id, path.components[index].name});
  if (!node_id) return std::nullopt;
  return NodeLink(*node_id, path.components.back().name);
}

// True if the next lookup may revalidate an entry, and defer_refusal() would fail for it.
bool WalkTracker::needs_early_validation(const Walk& walk) const {
  if (walk.stage != Stage::kSearched || !walk.needs_validation || walk.may_create) return false;
  const bool is_source_next = walk.source && walk.is_at_last_name();
  const NodeLink link = is_source_next ? walk.source->link : NodeLink(walk.node_id, walk.get_name());
  if (is_source_next) {
    const std::optional<NodeLink> target = find_target_link(walk);
    // A rename of a directory, or onto one, may need its only retry for the RenameCycleDetector.
    if (!target || nodes_.find_last_node(*target) || nodes_.find_last_node(link)) return true;
    return nodes_.may_have_entry(link) && nodes_.may_have_entry(*target);
  }
  if (nodes_.find_node(link))
    return !is_request_certain(walk, FileType::kDirectory) && nodes_.may_have_entry(link);
  if (!nodes_.may_have_entry(link)) return false;
  return !is_request_certain(walk, FileType::kRegular) ||
         (!is_request_certain(walk, FileType::kCharacterDevice) && nodes_.may_have_special_entry(link));
}

// Returns the reply to the getattr of the walk's directory.
Task<WalkTracker::GetattrResult> WalkTracker::validate_steps(Thread thread) {
  Walk* walk = &get_state(thread.id).walk;
  // Both paths of a rename often have the same directories.
  if (!has_same_steps(walk->steps, walk->validated_steps)) {
    RIDGE_RECORD_BRANCH("path validated before a lookup");
    Credentials credentials = walk->credentials;
    credentials.assumed_path = walk->steps;
    const Link link{walk->directory_id, walk->get_name()};
    NamespaceClient& names = client_.get_namespace();
    const Result<InodeReply> reply = co_await names.lookup_entry(credentials, link.directory_id, link.name);
    if (!reply && is_shard_outage(reply.error().code))
      names.get_directories().erase_path(credentials.assumed_path);
    walk = &get_state(thread.id).walk;
    if (!reply && !reply.has_error_code(ErrorCode::kNotFound)) {
      const Error refusal = refuse_walk(*walk);
      co_return is_shard_outage(reply.error().code) ? reply.error() : refusal;
    }
    walk->validated_steps = walk->steps;
  }
  walk->needs_validation = false;
  if (walk->source && !walk->is_on_new_path) walk->source->assumed_path.clear();
  co_return repeat_attributes(*walk, thread.node_id);
}

bool WalkTracker::defer_refusal(Thread thread, std::string_view name, const Attributes& attributes) {
  Walk& walk = get_state(thread.id).walk;
  // The kernel has no entry of that directory here, and a failed move would repeat the call by itself.
  if (!walk.needs_validation || nodes_.find_movable_node(thread.node_id, attributes.inode_id)) return false;
  if (thread.node_id == walk.source_node_id && name == walk.call.path.components.back().name) {
    // The lookup of the target follows. It or the rename carries the path again.
    return attributes.type != FileType::kDirectory;
  }
  if (thread.node_id != walk.node_id || name != walk.get_name() || !is_request_certain(walk, attributes.type))
    return false;
  RIDGE_RECORD_BRANCH("refusal of a path deferred");
  walk.has_deferred_refusal = !RIDGE_IS_BUG_PLANTED("deferred-refusal-dropped");
  return true;
}

std::optional<Attributes> WalkTracker::defer_failure(Thread thread, std::string_view name, Error error) {
  Walk& walk = get_state(thread.id).walk;
  if (!is_followed(thread.id) || thread.node_id != walk.node_id || name != walk.get_name())
    return std::nullopt;
  const NodeLink link{thread.node_id, name};
  std::optional<Attributes> entry;
  if (const std::optional<NodeId> node_id = nodes_.find_node(link)) {
    if (const Attributes* directory = nodes_.find_attributes(*node_id);
        directory != nullptr && !nodes_.find_pending_change(*node_id))
      entry = *directory;
  } else if (const std::optional<InodeId> file_id = find_file_id(link)) {
    entry = {.inode_id = *file_id, .type = FileType::kRegular};
  }
  if (!entry || !is_request_certain(walk, entry->type)) return std::nullopt;
  RIDGE_RECORD_BRANCH("failure of a lookup deferred");
  walk.stage = Stage::kUnknown;
  walk.has_deferred_refusal = true;
  walk.deferred_error = std::move(error);
  return entry;
}

// A signal or a security module can end a call before its next request.
Task<Status> WalkTracker::refuse_same_call(pid_t thread_id) {
  const uint64_t register_hash = get_state(thread_id).walk.call.register_hash;
  if (co_await inspector_.read_register_hash(thread_id) != register_hash) co_return {};
  Walk& walk = get_state(thread_id).walk;
  co_return std::exchange(walk.deferred_error, std::nullopt).value_or(refuse_walk(walk));
}

Task<Status> WalkTracker::take_refusal(pid_t thread_id) {
  ThreadState* state = find_state(thread_id);
  if (state == nullptr || !std::exchange(state->walk.has_deferred_refusal, false)) co_return {};
  co_return co_await refuse_same_call(thread_id);
}

Task<Status> WalkTracker::handle_readlink(pid_t thread_id) {
  // With leases the kernel can follow a link without its lookup.
  if (!is_followed(thread_id)) get_state(thread_id).next_exclusion = Exclusion::kSymlink;
  return take_refusal(thread_id);
}

Task<Status> WalkTracker::check_fetched_acl(pid_t thread_id, Attributes attributes) {
  const ThreadState* state = find_state(thread_id);
  const auto is_outdated = [&](const PathStep& step) {
    return step.directory_id == attributes.inode_id && step.permissions != get_permissions(attributes);
  };
  if (state == nullptr || !state->walk.needs_validation ||
      std::ranges::none_of(state->walk.steps, is_outdated))
    co_return {};
  co_return co_await refuse_same_call(thread_id);
}

}  // namespace ridge
