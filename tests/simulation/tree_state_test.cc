#include "simulation/cluster/tree_state.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

TEST(WalkResults, LookupMayFollowButNotPrecedeItsPermissionCheck) {
  TreeState searchable_state;
  TreeState closed_state;
  closed_state.nodes.front().mode = 0;
  ASSERT_TRUE(closed_state.apply_change({.kind = TreeChange::Kind::kCreate, .path = {"a"}, .is_root = true}));
  const auto list_found_nodes = [](const std::vector<const TreeState*>& states) {
    return list_walk_results(states, {"a"}, /*is_root=*/false).node_indexes;
  };
  EXPECT_EQ(list_found_nodes({&searchable_state, &closed_state}), std::set<size_t>{1});
  EXPECT_TRUE(list_found_nodes({&closed_state, &searchable_state}).empty());
  EXPECT_TRUE(list_found_nodes({&closed_state}).empty());
}

}  // namespace
}  // namespace ridge
