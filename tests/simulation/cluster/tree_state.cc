#include "simulation/cluster/tree_state.h"

#include <unistd.h>

#include <algorithm>

namespace ridge {

std::optional<size_t> TreeState::find_node(const TreePath& path, bool is_root) const {
  const WalkResults results = list_walk_results({this}, path, is_root);
  return results.node_indexes.empty() ? std::nullopt : std::optional(*results.node_indexes.begin());
}

bool TreeState::apply_change(const TreeChange& change) {
  using enum TreeChange::Kind;
  const std::optional<size_t> parent = find_parent(change.path, change.is_root);
  if (!parent || !nodes[*parent].is_directory || (!change.is_root && nodes[*parent].mode != 0777))
    return false;
  const std::optional<size_t> index = find_node(change.path);
  if (change.kind == kMkdir || change.kind == kCreate) {
    if (index) return false;
    nodes[*parent].entries[change.path.back()] = nodes.size();
    nodes.push_back({change.kind == kMkdir, change.mode});
    return true;
  }
  if (!index) return false;
  if (change.kind == kChmod) {
    nodes[*index].mode = change.mode;
    return true;
  }
  const auto remove_node = [this](size_t removed_index, bool is_directory) {
    Node& node = nodes[removed_index];
    node.is_removed = node.is_directory == is_directory && node.entries.empty();
    return node.is_removed;
  };
  if (change.kind == kRename) {
    if (change.path == change.new_path) return true;
    const std::optional<size_t> new_parent = find_parent(change.new_path);
    const bool is_cycle = std::ranges::mismatch(change.path, change.new_path).in1 == change.path.end();
    if (!new_parent || !nodes[*new_parent].is_directory || is_cycle) return false;
    const std::optional<size_t> target = find_node(change.new_path);
    if (target && !remove_node(*target, nodes[*index].is_directory)) return false;
    nodes[*new_parent].entries[change.new_path.back()] = *index;
  } else if (!remove_node(*index, change.kind == kRmdir)) {
    return false;
  }
  nodes[*parent].entries.erase(change.path.back());
  return true;
}

WalkResults list_walk_results(const std::vector<const TreeState*>& states, const TreePath& path,
                              bool is_root) {
  WalkResults results{.node_indexes = {0}};
  for (const std::string& name : path) {
    for (const size_t index : std::exchange(results.node_indexes, {})) {
      bool is_admitted = false;  // By this state or an earlier one.
      for (const TreeState* state : states) {
        if (index >= state->nodes.size()) continue;
        const TreeState::Node& node = state->nodes[index];
        if (!node.is_directory) {
          results.error_codes.insert(ErrorCode::kNotDirectory);
          continue;
        }
        if (is_root || (node.mode & X_OK) != 0) {
          is_admitted = true;
        } else {
          results.error_codes.insert(ErrorCode::kPermissionDenied);
        }
        if (!is_admitted) continue;
        if (const auto entry = node.entries.find(name); entry != node.entries.end()) {
          results.node_indexes.insert(entry->second);
        } else {
          results.error_codes.insert(ErrorCode::kNotFound);
        }
      }
    }
  }
  return results;
}

}  // namespace ridge
