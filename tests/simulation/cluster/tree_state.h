#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace ridge {

using TreePath = std::vector<std::string>;

struct TreeChange {
  enum class Kind : uint8_t { kMkdir, kCreate, kRmdir, kUnlink, kRename, kChmod };

  Kind kind = Kind::kMkdir;
  TreePath path;
  TreePath new_path;    // For kRename.
  uint32_t mode = 0;    // For kMkdir, kCreate and kChmod.
  bool is_root = true;  // Always for kRename and kChmod.
};

// A model of a directory tree. A mode has the same bits for the owner, the group and others.
struct TreeState {
  struct Node {
    bool is_directory = true;
    uint32_t mode = 0777;
    std::map<std::string, size_t> entries;  // The values are indexes of `nodes`.
    bool is_removed = false;
  };

  // Returns the node's index, or nullopt if the walk fails.
  std::optional<size_t> find_node(const TreePath& path, bool is_root = true) const;
  std::optional<size_t> find_parent(const TreePath& path, bool is_root = true) const {
    return find_node({path.begin(), path.end() - 1}, is_root);
  }
  // Returns false, and changes nothing, if the system call must fail. A new node is appended to `nodes`.
  bool apply_change(const TreeChange& change);

  std::vector<Node> nodes{1};  // The first is the tree's root.
};

// The results that a walk can have if each of its steps sees any of `states`, which are in the order of time.
// As in Linux, the permission check of a directory is one step, and the lookup in it is a later one.
struct WalkResults {
  std::set<size_t> node_indexes;
  std::set<ErrorCode> error_codes;
};
WalkResults list_walk_results(const std::vector<const TreeState*>& states, const TreePath& path,
                              bool is_root);

}  // namespace ridge
