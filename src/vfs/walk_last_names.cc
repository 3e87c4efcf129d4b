// The requests that follow the directories of a path.

#include <fcntl.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "vfs/walk_tracker.h"

namespace ridge {
namespace {

// A wrong assumption costs a walk without memory, so it makes the next one wait longer. A right one halves
// the wait.
constexpr uint32_t kCreateCountFactor = 4;
constexpr uint32_t kMaxCreateCount = 1024;

// execve(2) loads the C library at another address, and can change the thread's security label.
bool is_same_program(uint64_t first_address, uint64_t second_address) {
  return std::max(first_address, second_address) - std::min(first_address, second_address) < kMiB;
}

// No shard has such an id. An unlink names its file only by the name.
InodeId get_placeholder_id(pid_t thread_id) { return InodeId{UINT64_MAX - static_cast<uint64_t>(thread_id)}; }

}  // namespace

bool WalkTracker::is_last_name(const Walk& walk, const NodeLink& link) {
  if ((walk.stage != Stage::kSearched && walk.stage != Stage::kFinished) || !walk.is_at_last_name())
    return false;
  if (walk.call.kind == PathCallKind::kRename && (walk.source || !walk.is_on_new_path)) return false;
  return link.parent_id == walk.node_id && link.name == walk.get_name();
}

void WalkTracker::expect_checks(Walk& walk, bool is_found) {
  const PathCallKind kind = walk.call.kind;
  walk.checked_node_ids.clear();
  if (kind == PathCallKind::kRename) {
    walk.checked_node_ids = {walk.source_node_id, walk.node_id};
  } else if (is_found ? kind == PathCallKind::kUnlink || kind == PathCallKind::kRemoveDirectory
                      : kind == PathCallKind::kMake || (kind == PathCallKind::kCreate && !walk.may_create)) {
    walk.checked_node_ids = {walk.node_id};
  }
}

void WalkTracker::begin_source_lookup(Walk& walk, LookupPlan& plan) {
  const bool has_new_path = walk.stage == Stage::kSearched && walk.is_on_new_path && walk.is_at_last_name();
  const RenameSource source = *std::exchange(walk.source, std::nullopt);
  if (!walk.needs_validation) walk.steps.clear();
  if (!has_same_steps(source.assumed_path, walk.steps))
    walk.steps.insert(walk.steps.end(), source.assumed_path.begin(), source.assumed_path.end());
  walk.needs_validation = !walk.steps.empty();
  walk.source_node_id = source.link.parent_id;
  walk.stage = has_new_path ? Stage::kFinished : Stage::kUnknown;
  // With a target, the kernel could fail the call by the type that memory has given the source.
  const InodeId* file_id = created_files_.find(source.link);
  if (!has_new_path || file_id == nullptr || nodes_.may_have_entry({walk.node_id, walk.get_name()})) return;
  RIDGE_RECORD_BRANCH("source of a rename answered from memory");
  plan.file_id = *file_id;
  created_files_.erase(source.link);
  walk.is_name_assumed = true;
}

// ENOENT leads to a change, in which the shard decides whether the name exists. If the kernel has an entry of
// the name, ENOENT would also detach that from its open files and mounts.
void WalkTracker::begin_last_lookup(pid_t thread_id, ThreadState& state, const NodeLink& link,
                                    LookupPlan& plan) {
  Walk& walk = state.walk;
  const PathCall& call = walk.call;
  const bool is_first_lookup = std::exchange(walk.stage, Stage::kFinished) == Stage::kSearched;
  plan.is_last_name = !call.path.has_trailing_slash;
  if (call.kind == PathCallKind::kCreate) {
    // A security module that judges inodes can still refuse the create, but it has not refused the last one.
    plan.is_absent = is_first_lookup && walk.may_create &&
                     is_same_program(state.create_program_counter, call.program_counter) &&
                     state.create_count >= state.min_create_count;
    state.is_create_unconfirmed = true;
  } else if (call.kind == PathCallKind::kMake || call.kind == PathCallKind::kRename) {
    plan.is_absent = walk.is_name_assumed || !nodes_.may_have_entry(link);
  } else if (call.kind == PathCallKind::kUnlink && is_first_lookup && plan.is_last_name) {
    // A failed change costs a log write, and a failed lookup does not.
    if (std::exchange(state.has_unlinked_file, false) && !nodes_.may_have_entry(link))
      plan.file_id = get_placeholder_id(thread_id);
  }
  if (!plan.is_absent && !plan.file_id) return;
  RIDGE_RECORD_BRANCH("last name answered from memory");
  walk.is_name_assumed = true;
  nodes_.record_name(link);
  created_files_.erase(link);
  expect_checks(walk, /*is_found=*/!plan.is_absent);
}

// It judges the thread's previous call.
void WalkTracker::evaluate_create(ThreadState& state) {
  if (!std::exchange(state.is_create_unconfirmed, false)) return;
  state.create_count = 0;
  if (state.walk.is_name_assumed)
    state.min_create_count = std::min(kCreateCountFactor * state.min_create_count, kMaxCreateCount);
}

WalkTracker::Assumptions WalkTracker::begin_change(pid_t thread_id) {
  ThreadState* state = find_state(thread_id);
  if (state == nullptr) return {};
  Walk& walk = state->walk;
  const bool is_finished = std::exchange(walk.stage, Stage::kUnknown) == Stage::kFinished;
  walk.is_creating = is_finished && walk.call.kind == PathCallKind::kCreate;
  walk.source.reset();
  Assumptions assumptions{.is_name_absent = is_finished && walk.is_name_assumed};
  if (std::exchange(walk.needs_validation, false) && !RIDGE_IS_BUG_PLANTED("change-omits-assumed-path"))
    assumptions.path = std::move(walk.steps);
  return assumptions;
}

void WalkTracker::record_created_file(pid_t thread_id, InodeId inode_id) {
  ThreadState* state = find_state(thread_id);
  if (state == nullptr || !std::exchange(state->walk.is_creating, false)) return;
  const Walk& walk = state->walk;
  state->is_create_unconfirmed = false;
  if (walk.is_name_assumed) state->min_create_count = (state->min_create_count + 1) / 2;
  if (!is_same_program(std::exchange(state->create_program_counter, walk.call.program_counter),
                       walk.call.program_counter))
    state->create_count = 0;
  state->create_count = std::min(state->create_count + 1, kMaxCreateCount);
  const NodeLink link{walk.node_id, walk.get_name()};
  created_files_.insert(link, inode_id);
  record_file_id(link, inode_id);
}

void WalkTracker::record_unlinked_file(pid_t thread_id) {
  if (ThreadState* state = find_state(thread_id)) state->has_unlinked_file = true;
}

void WalkTracker::record_name_change(pid_t thread_id, const NodeLink& link) {
  file_ids_.erase(absl::HashOf(link));
  ThreadState* state = find_state(thread_id);
  if (state == nullptr || is_followed(thread_id)) return;
  // The create of a name that the kernel has cached as absent has no lookup, so the walk is an earlier
  // call's.
  if (!is_last_name(state->walk, link)) state->walk.stage = Stage::kUnknown;
  state->checks = {};
}

std::optional<InodeId> WalkTracker::find_file_id(const NodeLink& link) const {
  const InodeId* inode_id = file_ids_.find(absl::HashOf(link));
  return inode_id == nullptr ? std::nullopt : std::optional(*inode_id);
}

void WalkTracker::record_file(pid_t thread_id, const NodeLink& link, const Attributes& attributes) {
  if (attributes.type == FileType::kRegular) {
    record_file_id(link, attributes.inode_id);
  } else {
    file_ids_.erase(absl::HashOf(link));
  }
  if (ThreadState* state = find_state(thread_id))
    expect_getattr(state->walk, to_integer(attributes.inode_id), attributes);
}

// A call that is certain to send this getattr takes effect at its lookup.
void WalkTracker::expect_getattr(Walk& walk, NodeId node_id, const Attributes& attributes) {
  const PathCall& call = walk.call;
  const bool is_directory = attributes.type == FileType::kDirectory;
  const bool is_stat = call.kind == PathCallKind::kStat && (is_directory || !call.path.has_trailing_slash);
  const bool is_opendir = call.kind == PathCallKind::kOpen && is_directory &&
                          (call.open_flags & (O_ACCMODE | O_TRUNC | O_PATH)) == O_RDONLY;
  // The times of a partitioned directory are on several shards.
  if (walk.stage != Stage::kFinished || (!is_stat && !is_opendir) || attributes.partition_count > 0) return;
  walk.stage = Stage::kFound;
  walk.found_node_id = node_id;
  walk.found_attributes = attributes;
}

WalkTracker::GetattrResult WalkTracker::repeat_found_attributes(ThreadState& state) const {
  Walk& walk = state.walk;
  const Attributes& attributes = walk.found_attributes;
  walk.stage = Stage::kUnknown;
  // The kernel has not followed the link.
  if (attributes.type == FileType::kSymlink) state.next_exclusion = Exclusion::kNone;
  if (attributes.type != FileType::kDirectory) return std::optional(attributes);
  const Attributes* recorded = nodes_.find_attributes(walk.found_node_id);
  if (recorded == nullptr || nodes_.find_pending_change(walk.found_node_id) ||
      get_permissions(*recorded) != get_permissions(attributes))
    return std::optional<Attributes>();
  if (walk.call.kind == PathCallKind::kOpen) walk.stage = Stage::kOpening;
  return std::optional(attributes);
}

std::optional<Attributes> WalkTracker::take_opened_directory(Thread thread) {
  ThreadState* state = find_state(thread.id);
  if (state == nullptr) return std::nullopt;
  Walk& walk = state->walk;
  if (std::exchange(walk.stage, Stage::kUnknown) != Stage::kOpening || walk.found_node_id != thread.node_id ||
      !has_permission(walk.credentials, walk.found_attributes, kReadAccess))
    return std::nullopt;
  return walk.found_attributes;
}

}  // namespace ridge
