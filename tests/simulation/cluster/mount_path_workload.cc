// Each tree has one change at a time, by a mount or a library. The mounts meanwhile walk paths that exist or
// have just existed. Each step of a walk must agree with some state of the tree during the call.

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/tree_state.h"
#include "simulation/cluster/version_history.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

using enum TreeChange::Kind;

constexpr uint32_t kUserId = 1000;
constexpr size_t kMaxDepth = 5;
constexpr size_t kRecentStateCount = 3;
constexpr int kInitialChangeCount = 8;

struct Tree {
  std::string format_path(const TreePath& path) const {
    return name + "/" + absl::StrJoin(path, draw_boolean(0.1) ? "/./" : "/");
  }

  std::string name;
  // By the index of the node. A node is absent until its create has returned.
  std::map<size_t, InodeId> inode_ids;
  VersionHistory<TreeState> history{{}};
};

// It ends at a random node, or at a name below that.
TreePath draw_path(const TreeState& state) {
  TreePath path;
  for (const TreeState::Node* node = &state.nodes.front(); path.size() < kMaxDepth;) {
    if (node->entries.empty() || draw_boolean(0.15)) {
      if (path.empty() || draw_boolean(node->is_directory ? 0.5 : 0.05))
        path.emplace_back(draw_value({"a", "b", "c"}));
      break;
    }
    const auto entry = std::next(node->entries.begin(), draw_integer(0, node->entries.size() - 1));
    path.push_back(entry->first);
    node = &state.nodes[entry->second];
    if (draw_boolean(0.2)) break;
  }
  return path;
}

TreePath draw_recent_path(const Tree& tree) {
  const size_t index = tree.history.get_confirmed_index();
  const auto states = tree.history.list_states(index - std::min(index, kRecentStateCount));
  return draw_path(draw_element(states));
}

// Without `is_valid` the change is one that must fail, such as a create below a directory's former name.
// `kinds` must include kRename, which is always possible.
TreeChange draw_change(const Tree& tree, bool is_valid,
                       std::initializer_list<TreeChange::Kind> kinds = {
                           kMkdir, kMkdir, kCreate, kRmdir, kUnlink, kRename, kRename, kRename, kChmod}) {
  while (true) {
    TreeChange change{draw_value(kinds), draw_recent_path(tree), draw_recent_path(tree),
                      draw_value({0777U, 0777U, 0777U, 0555U, 0U})};
    change.is_root = change.kind == kRename || change.kind == kChmod || draw_boolean(0.5);
    if (TreeState(tree.history.get_confirmed_state()).apply_change(change) == is_valid) return change;
  }
}

Task<Status> change_through_library(NamespaceClient& names, Tree& tree, const TreeState& state,
                                    const TreeChange& change) {
  const auto find_directory = [&](const TreePath& path) {
    return tree.inode_ids.at(state.find_parent(path).value());
  };
  const Link link{find_directory(change.path), change.path.back()};
  if (change.kind == kRename)
    co_return co_await names.rename({}, link, {find_directory(change.new_path), change.new_path.back()});
  if (change.kind == kRmdir) co_return co_await names.remove_directory({}, link.directory_id, link.name);
  if (change.kind == kUnlink) co_return co_await names.unlink({}, link.directory_id, link.name);
  if (change.kind == kChmod) {
    RIDGE_CO_TRY(co_await names.set_attributes({}, tree.inode_ids.at(state.find_node(change.path).value()),
                                               {.mode = change.mode}));
    co_return {};
  }
  CreateRequest request{.directory_id = link.directory_id,
                        .name = link.name,
                        .type = change.kind == kMkdir ? FileType::kDirectory : FileType::kRegular,
                        .mode = change.mode};
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await names.create(std::move(request)));
  tree.inode_ids[state.nodes.size()] = reply.attributes.inode_id;
  co_return {};
}

Task<Status> change_through_mount(kernel::Thread& thread, Tree& tree, const TreeState& state,
                                  const TreeChange& change) {
  const std::string path = tree.format_path(change.path);
  thread.set_user_id(change.is_root ? 0 : kUserId);
  if (change.kind == kRename) co_return co_await thread.rename(path, tree.format_path(change.new_path));
  if (change.kind == kRmdir) co_return co_await thread.rmdir(path);
  if (change.kind == kUnlink) co_return co_await thread.unlink(path);
  if (change.kind == kChmod) co_return co_await thread.chmod(path, change.mode);
  if (change.kind == kMkdir) {
    RIDGE_CO_TRY(co_await thread.mkdir(path, change.mode));
  } else {
    const int flags = O_WRONLY | O_CREAT | (state.find_node(change.path) || draw_boolean(0.5) ? O_EXCL : 0);
    RIDGE_CO_ASSIGN(kernel::File file, co_await thread.open(path, flags, change.mode));
    // A stat would keep a later rename from using the result of this create.
    tree.inode_ids[state.nodes.size()] = file.entry->inode->attributes.inode_id;
    co_return co_await thread.close(std::move(file));
  }
  RIDGE_CO_ASSIGN(const Attributes attributes, co_await thread.stat(path));
  tree.inode_ids[state.nodes.size()] = attributes.inode_id;
  co_return {};
}

// What a call has learned of a node.
struct Observation {
  std::optional<InodeId> inode_id;
  std::optional<uint32_t> mode;
};

Task<Result<Observation>> observe_path(kernel::Thread& thread, std::string path, bool should_read) {
  if (!should_read) {
    RIDGE_CO_ASSIGN(const Attributes attributes, co_await thread.stat(path));
    co_return Observation{attributes.inode_id, attributes.mode};
  }
  if (draw_boolean(0.4)) {
    RIDGE_CO_TRY(co_await thread.access(path, R_OK));
    co_return Observation();
  }
  RIDGE_CO_ASSIGN(kernel::File file, co_await thread.open(path, O_RDONLY));
  const Observation observation{file.entry->inode->attributes.inode_id};
  RIDGE_CO_TRY(co_await thread.close(std::move(file)));
  co_return observation;
}

bool is_possible_result(const Tree& tree, size_t first_index, const TreePath& path, bool is_root,
                        bool should_read, bool has_concurrent_call, const Result<Observation>& result) {
  std::vector<const TreeState*> states;
  for (const TreeState& state : tree.history.list_states(first_index)) states.push_back(&state);
  // The kernel repeats a walk only once, so each attempt can meet a change.
  if (result.has_error_code(ErrorCode::kStaleHandle)) return states.size() > 1;
  const WalkResults results = list_walk_results(states, path, is_root);
  if (!result && results.error_codes.contains(result.error().code)) return true;
  // EINTR replaces the error of a path that fails, if that error would invalidate another thread's entry.
  // A path that resolves to one node in all `states` must not give it.
  if (result.has_error_code(ErrorCode::kInterrupted))
    return has_concurrent_call && (results.node_indexes.size() > 1 || !results.error_codes.empty());
  for (const size_t index : results.node_indexes) {
    const auto inode_id = tree.inode_ids.find(index);
    for (const TreeState* state : states) {
      if (index >= state->nodes.size()) continue;
      const uint32_t mode = state->nodes[index].mode;
      if (should_read && !is_root && (mode & R_OK) == 0) {
        if (result.has_error_code(ErrorCode::kPermissionDenied)) return true;
      } else if (result && result->mode.value_or(mode) == mode &&
                 (!result->inode_id || inode_id == tree.inode_ids.end() ||
                  inode_id->second == result->inode_id)) {
        return true;
      }
    }
  }
  return false;
}

class PathWorkload final : public MountWorkload {
 public:
  PathWorkload(const Scenario& scenario, bool is_for_old_paths)
      : max_think_time_(scenario.max_think_time), is_for_old_paths_(is_for_old_paths) {}

  Task<Status> create_files(Client& client) override {
    for (std::shared_ptr<Tree>& tree : trees_) {
      RIDGE_CO_ASSIGN(tree, co_await create_tree(client));
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    std::shared_ptr<Tree>& tree = draw_element(trees_);
    if (tree->history.is_abandoned()) {
      const Result<std::shared_ptr<Tree>> new_tree = co_await create_tree(client);
      if (new_tree && tree->history.is_abandoned()) tree = *new_tree;
    } else if (tree->history.may_change()) {
      co_await change_tree(tree, draw_change(*tree, true),
                           std::bind_front(change_through_library, std::ref(client.get_namespace())));
    }
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& mount) override {
    co_await tree_changed_.wait_for(get_random_duration(0s, max_think_time_));
    const std::shared_ptr<Tree> tree = draw_element(trees_);
    CallCounts& counts = call_counts_[{mount.name, tree->name}];
    const uint64_t finished_count = counts.finished_count;
    ++counts.started_count;
    const absl::Cleanup finish_call = [&counts] { ++counts.finished_count; };
    if (tree->history.may_change() && draw_boolean(is_for_old_paths_ ? 0.5 : 0.15)) {
      const TreeChange change = is_for_old_paths_ ? draw_change(*tree, false, {kRename, kRename, kMkdir})
                                                  : draw_change(*tree, draw_boolean(0.6));
      co_await change_tree(tree, change, std::bind_front(change_through_mount, std::ref(thread)));
      if (change.kind == kCreate) co_await rename_new_file(thread, tree, change.path);
    } else {
      co_await check_walk(thread, mount, *tree, [&] { return counts.started_count > finished_count + 1; });
    }
  }

 private:
  struct CallCounts {
    uint64_t started_count = 0;
    uint64_t finished_count = 0;
  };
  using ChangeFunction = std::function<Task<Status>(Tree&, const TreeState&, const TreeChange&)>;

  Task<Result<std::shared_ptr<Tree>>> create_tree(Client& client) {
    const auto tree = std::make_shared<Tree>(fmt::format("tree-{}", tree_count_++));
    RIDGE_CO_ASSIGN(const InodeReply root,
                    co_await client.get_namespace().make_directory({}, kRootInode, tree->name, 0777));
    tree->inode_ids[0] = root.attributes.inode_id;
    for (int index = 0; index < kInitialChangeCount && tree->history.may_change(); ++index)
      co_await change_tree(tree, draw_change(*tree, true, {kMkdir, kMkdir, kMkdir, kCreate, kRename}),
                           std::bind_front(change_through_library, std::ref(client.get_namespace())));
    co_return tree;
  }

  Task<> change_tree(std::shared_ptr<Tree> tree, TreeChange change, ChangeFunction run_change) {
    const TreeState& state = tree->history.get_confirmed_state();
    VersionHistory<TreeState>::Change attempt(tree->history, state);
    const bool is_valid = attempt.get_state().apply_change(change);
    const std::string description = fmt::format(
        "change {} of {} (new path {}, mode {:o}, root {})", static_cast<int>(change.kind),
        tree->format_path(change.path), tree->format_path(change.new_path), change.mode, change.is_root);
    spdlog::debug("{} starts", description);
    const Status status = co_await run_change(*tree, state, change);
    if (!status && is_outage(status.error())) co_return record_outcome("change a tree", status);
    CO_ASSERT_TRUE(status.has_value() == is_valid && !status.has_error_code(ErrorCode::kStaleHandle))
        << "stale path: " << description << " gives " << (status ? "success" : status.error().message);
    record_outcome(is_valid ? "change a tree" : "mount: change that must fail", {});
    attempt.confirm();
    tree_changed_.notify_all();
  }

  // As a checkpoint does. The mount has never seen the new name.
  Task<> rename_new_file(kernel::Thread& thread, std::shared_ptr<Tree> tree, TreePath path) {
    co_await sleep_for(get_random_duration(0s, max_think_time_));
    TreeChange change{kRename, path, path};
    change.new_path.back() = fmt::format("result-{}", result_count_++);
    if (tree->history.may_change())
      co_await change_tree(tree, change, std::bind_front(change_through_mount, std::ref(thread)));
  }

  static Task<> check_walk(kernel::Thread& thread, const MountState& mount, const Tree& tree,
                           std::function<bool()> has_concurrent_call) {
    const TreePath path = draw_recent_path(tree);
    const bool is_root = draw_boolean(0.4);
    const bool should_read = draw_boolean(0.6);
    thread.set_user_id(is_root ? 0 : kUserId);
    spdlog::debug("walk of {} by thread {} starts", tree.format_path(path), thread.get_id());
    const size_t first_index = tree.history.get_confirmed_index();
    const Result<Observation> result = co_await observe_path(thread, tree.format_path(path), should_read);
    if (!result && is_outage(result.error())) co_return record_outcome("mount: walk", result.error());
    increment_counter(tree.history.list_states(first_index).size() > 1 ? "check: walk beside a change"
                                                                       : "check: walk after a change");
    EXPECT_TRUE(
        is_possible_result(tree, first_index, path, is_root, should_read, has_concurrent_call(), result))
        << "stale path: " << tree.format_path(path) << " gives thread " << thread.get_id() << " of "
        << mount.name << " "
        << (result ? fmt::format("inode {}, mode {:o}", result->inode_id.value_or(InodeId{}),
                                 result->mode.value_or(0))
                   : result.error().message);
  }

  Duration max_think_time_;
  bool is_for_old_paths_;
  std::array<std::shared_ptr<Tree>, 2> trees_;
  uint64_t tree_count_ = 0;
  uint64_t result_count_ = 0;
  std::map<std::pair<std::string, std::string>, CallCounts> call_counts_;  // By mount and tree.
  Condition tree_changed_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_path_workload(const Scenario& scenario, bool is_for_old_paths) {
  return std::make_unique<PathWorkload>(scenario, is_for_old_paths);
}

}  // namespace ridge
