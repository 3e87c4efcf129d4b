// Each thread has a tree of directories, some of which it keeps open. It asks a client to move them, and
// makes calls from those working directories. Nothing else changes the tree, so each call has one right
// result.

#include <spdlog/spdlog.h>

#include <deque>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr size_t kStepCount = 30;

struct Directory {
  size_t parent_index = 0;
  std::string name;
  bool is_removed = false;
  InodeId inode_id{};
  std::optional<kernel::File> file;
};

// The first directory is its root.
struct Tree {
  bool is_ancestor(size_t ancestor_index, size_t index) const {
    return index == ancestor_index ||
           (index != 0 && is_ancestor(ancestor_index, directories[index].parent_index));
  }
  std::optional<size_t> find_child(size_t parent_index, const std::string& name) const {
    for (size_t index = 1; index < directories.size(); ++index) {
      const Directory& directory = directories[index];
      if (!directory.is_removed && directory.parent_index == parent_index && directory.name == name)
        return index;
    }
    return std::nullopt;
  }
  bool is_empty(size_t index) const { return !find_child(index, "a") && !find_child(index, "b"); }
  size_t draw_directory(size_t min_index) const {
    while (true) {
      if (const size_t index = draw_integer(min_index, directories.size() - 1);
          !directories[index].is_removed)
        return index;
    }
  }
  // It is relative if the directory is below `working_index`, and ends with a slash unless it is empty.
  std::string format_prefix(size_t index, std::optional<size_t> working_index) const {
    if (index == working_index) return "";
    return (index == 0 ? "/" : format_prefix(directories[index].parent_index, working_index)) +
           directories[index].name + "/";
  }

  std::vector<Directory> directories;
  // The directory that a client has moved last, and one of its ancestors before that.
  size_t moved_index = 0;
  size_t former_ancestor_index = 0;
};

struct Move {
  size_t index = 0;
  size_t parent_index = 0;
  std::string name;
};

struct RemoteMove {
  Link source;
  Link destination;
  Status status;
  Event finished;
};

// Returns the errno value of the move, or zero.
int predict_move(const Tree& tree, const Move& move) {
  if (tree.is_ancestor(move.index, move.parent_index)) return EINVAL;
  const std::optional<size_t> target = tree.find_child(move.parent_index, move.name);
  return target && target != move.index && !tree.is_empty(*target) ? ENOTEMPTY : 0;
}

// It replaces no open directory.
Move draw_move(const Tree& tree, bool is_remote) {
  while (true) {
    Move move{tree.draw_directory(1), tree.draw_directory(0), draw_value({"a", "b"})};
    // The kernel may still have the opposite nesting.
    if (!is_remote && tree.former_ancestor_index != 0 &&
        !tree.directories[tree.former_ancestor_index].is_removed &&
        !tree.directories[tree.moved_index].is_removed && draw_boolean(0.4))
      move = {tree.former_ancestor_index, tree.moved_index, move.name};
    const std::optional<size_t> target = tree.find_child(move.parent_index, move.name);
    if (!target || !tree.directories[*target].file || predict_move(tree, move) != 0) return move;
  }
}

void apply_move(Tree& tree, const Move& move) {
  if (const auto target = tree.find_child(move.parent_index, move.name); target && target != move.index)
    tree.directories[*target].is_removed = true;
  tree.directories[move.index].parent_index = move.parent_index;
  tree.directories[move.index].name = move.name;
}

class MoveWorkload final : public MountWorkload {
 public:
  Task<Status> create_files(Client& /*client*/) override { co_return {}; }

  Task<> run_operation(Client& client) override {
    for (size_t count = 0; count < kStepCount; ++count) {
      if (remote_moves_.empty() && !co_await move_requested_.wait_for(100ms)) break;
      if (remote_moves_.empty()) continue;
      const std::shared_ptr<RemoteMove> move = remote_moves_.front();
      remote_moves_.pop_front();
      move->status = co_await client.get_namespace().rename({}, move->source, move->destination);
      move->finished.set();
    }
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& mount) override {
    Tree tree{{{0, fmt::format("moves-{}", tree_count_++)},
               {0, "a"},
               {1, "a"},
               {2, "a"},
               {0, "b"},
               {4, "b"},
               {2, "b"}}};
    Status status = co_await create_tree(thread, tree);
    for (size_t step = 0; status && step < kStepCount && !mount.is_stopping; ++step) {
      auto call = draw_boolean(0.35) ? move_remotely(tree) : run_call(thread, tree);
      status = co_await call;
    }
    record_outcome("mount: calls in moved directories", status);
    thread.set_working_directory(nullptr);
    for (Directory& directory : tree.directories) {
      if (directory.file) std::ignore = co_await thread.close(std::move(*directory.file));
    }
  }

 private:
  static Task<Status> create_tree(kernel::Thread& thread, Tree& tree) {
    for (size_t index = 0; index < tree.directories.size(); ++index) {
      Directory& directory = tree.directories[index];
      const std::string path =
          (index == 0 ? "/" : tree.format_prefix(directory.parent_index, {})) + directory.name;
      RIDGE_CO_TRY(co_await thread.mkdir(path, 0755));
      RIDGE_CO_ASSIGN(const Attributes attributes, co_await thread.stat(path));
      directory.inode_id = attributes.inode_id;
      if (index == 0 || draw_boolean(0.4)) continue;
      RIDGE_CO_ASSIGN(directory.file, co_await thread.open(path, O_RDONLY));
    }
    co_return {};
  }

  Task<Status> move_remotely(Tree& tree) {
    const Move move = draw_move(tree, /*is_remote=*/true);
    if (predict_move(tree, move) != 0) co_return {};
    const Directory& directory = tree.directories[move.index];
    const auto remote =
        std::make_shared<RemoteMove>(Link{tree.directories[directory.parent_index].inode_id, directory.name},
                                     Link{tree.directories[move.parent_index].inode_id, move.name});
    spdlog::debug("remote move of {} to {}{}", tree.format_prefix(move.index, {}),
                  tree.format_prefix(move.parent_index, {}), move.name);
    remote_moves_.push_back(remote);
    move_requested_.notify_all();
    if (!co_await remote->finished.wait_until(get_time() + 3s))
      co_return Error{ErrorCode::kRefused, "no client has made the move"};
    tree.moved_index = move.index;
    tree.former_ancestor_index =
        draw_value({directory.parent_index, tree.directories[directory.parent_index].parent_index});
    apply_move(tree, move);
    co_return remote->status;
  }

  static Task<Status> run_call(kernel::Thread& thread, Tree& tree) {
    const Move move = draw_move(tree, /*is_remote=*/false);
    const Directory& moved = tree.directories[move.index];
    const size_t working_index = draw_value({moved.parent_index, move.parent_index, tree.draw_directory(0)});
    const std::optional<kernel::File>& working_directory = tree.directories[working_index].file;
    thread.set_working_directory(working_directory ? working_directory->entry : nullptr);
    const auto draw_prefix = [&](size_t index) {
      return tree.format_prefix(
          index, working_directory && draw_boolean(0.8) ? std::optional(working_index) : std::nullopt);
    };
    const std::string path = draw_prefix(moved.parent_index) + moved.name;
    const std::string new_path = draw_prefix(move.parent_index) + move.name;
    const std::string description =
        fmt::format("{} to {} in {}", path, new_path, tree.format_prefix(working_index, {}));
    // Repeated calls make the kernel cache the names.
    for (uint32_t count = draw_value({0, 0, 1, 12}); count > 0; --count) {
      co_await sleep_for(get_random_duration(0s, 5ms));
      const Result<Attributes> attributes = co_await thread.stat(path);
      if (!attributes && is_outage(attributes.error())) co_return attributes.error();
      EXPECT_TRUE(attributes && attributes->inode_id == moved.inode_id)
          << "wrong call in a moved directory: stat before the rename of " << description;
    }
    spdlog::debug("thread {} renames {}", thread.get_id(), description);
    const Status status = co_await thread.rename(path, new_path);
    if (!status && is_outage(status.error())) co_return status;
    const int expected = predict_move(tree, move);
    EXPECT_EQ(status ? 0 : get_error_number(status.error().code), expected)
        << "wrong call in a moved directory: thread " << thread.get_id() << " renames " << description;
    if (expected == 0) apply_move(tree, move);
    co_return {};
  }

  uint64_t tree_count_ = 0;
  std::deque<std::shared_ptr<RemoteMove>> remote_moves_;
  Condition move_requested_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_move_workload() { return std::make_unique<MoveWorkload>(); }

}  // namespace ridge
