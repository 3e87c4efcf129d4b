#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "root/format.h"
#include "root/replica_placement.h"

namespace ridge {
namespace {

ClusterFormat make_format(uint32_t node_count) {
  ClusterFormat format;
  for (uint32_t index = 0; index < node_count; ++index)
    format.meta_nodes.push_back({fmt::format("meta-{}", index), {fmt::format("host-{}", index), 7000}});
  return format;
}

PlacementGoal make_goal(uint32_t node_count, uint32_t replica_count) {
  PlacementGoal goal{.replica_count = replica_count, .thread_count = 4};
  for (uint32_t id = 1; id <= node_count; ++id) goal.eligible_nodes.push_back(MetaNodeId{id});
  return goal;
}

ReplicaLists make_initial_lists(uint32_t node_count, uint32_t replica_count) {
  ClusterFormat format = make_format(node_count);
  format.replica_count = replica_count;
  format.shard_count = get_balanced_shard_count(node_count, format.thread_count);
  ReplicaLists lists;
  for (const ShardInfo& shard : make_initial_map(*complete_format(format), 1).shards)
    lists.push_back(shard.replicas);
  return lists;
}

// Returns the largest difference between two nodes in how often they are among the first `prefix_length`.
int get_load_spread(const ReplicaLists& lists, const PlacementGoal& goal, size_t prefix_length) {
  std::vector<int> loads;
  loads.reserve(goal.eligible_nodes.size());
  for (const MetaNodeId node : goal.eligible_nodes) {
    loads.push_back(static_cast<int>(std::ranges::count_if(lists, [&](const auto& list) {
      return std::count(list.begin(), list.begin() + static_cast<int>(prefix_length), node) > 0;
    })));
  }
  return std::ranges::max(loads) - std::ranges::min(loads);
}

void expect_even_placement(const ReplicaLists& lists, const PlacementGoal& goal) {
  for (const std::vector<MetaNodeId>& list : lists) {
    ASSERT_EQ(std::set(list.begin(), list.end()).size(), goal.replica_count);
    EXPECT_THAT(list, testing::IsSubsetOf(goal.eligible_nodes));
  }
  EXPECT_LE(get_load_spread(lists, goal, goal.replica_count), 2);
  EXPECT_LE(get_load_spread(lists, goal, 1), 2);
}

size_t count_moved_replicas(const ReplicaLists& old_lists, const ReplicaLists& new_lists) {
  size_t count = 0;
  for (size_t index = 0; index < old_lists.size(); ++index) {
    for (const MetaNodeId node : new_lists[index]) count += std::ranges::count(old_lists[index], node) == 0;
  }
  return count;
}

TEST(Format, SpreadsLeadersOverEveryThreadOfEveryNode) {
  for (uint32_t node_count = 3; node_count <= 30; ++node_count) {
    const ReplicaLists lists = make_initial_lists(node_count, 3);
    std::map<std::pair<MetaNodeId, size_t>, int> leader_counts;
    for (size_t index = 1; index < lists.size(); ++index) ++leader_counts[{lists[index].front(), index % 4}];
    EXPECT_EQ(leader_counts.size(), 4 * node_count);
    for (const auto& [thread, count] : leader_counts) EXPECT_EQ(count, 2);
    expect_even_placement(lists, make_goal(node_count, 3));
  }
}

TEST(Format, DefaultShardCountLetsFiveNodesGrowToThirty) {
  EXPECT_EQ(complete_format(make_format(5))->shard_count, get_balanced_shard_count(30, 4));
  EXPECT_EQ(complete_format(make_format(10))->shard_count, 256);
  EXPECT_EQ(complete_format(make_format(40))->shard_count, 320);
}

TEST(Format, RejectsInvalidValues) {
  EXPECT_FALSE(complete_format(make_format(0)));
  const std::vector<std::function<void(ClusterFormat&)>> changes = {
      [](ClusterFormat& format) { format.thread_count = 0; },
      [](ClusterFormat& format) { format.shard_count = kMaxShardCount + 1; },
      [](ClusterFormat& format) { format.meta_nodes[1].name = "meta-0"; },
      [](ClusterFormat& format) { format.meta_nodes[1].name = "a\nb"; },
      [](ClusterFormat& format) { format.meta_nodes[1].address = {"host-0", 7003}; },
      [](ClusterFormat& format) { format.meta_nodes[1].address.port = 65534; }};
  for (const auto& change : changes) {
    ClusterFormat format = make_format(3);
    change(format);
    EXPECT_TRUE(complete_format(format).has_error_code(ErrorCode::kInvalidArgument));
  }
}

TEST(ReplicaPlacement, NewNodeGetsItsShareWithFewOtherMoves) {
  for (uint32_t node_count = 3; node_count <= 30; ++node_count) {
    const ReplicaLists lists = make_initial_lists(node_count, 3);
    const PlacementGoal goal = make_goal(node_count + 1, 3);
    const ReplicaLists new_lists = plan_replicas(lists, goal);
    expect_even_placement(new_lists, goal);
    EXPECT_LE(count_moved_replicas(lists, new_lists), 2 * lists.size() * 3 / (node_count + 1));
    EXPECT_EQ(count_moved_replicas(new_lists, plan_replicas(new_lists, goal)), 0);
  }
}

TEST(ReplicaPlacement, ReplacesTheReplicasOfALostNode) {
  for (uint32_t node_count = 6; node_count <= 30; ++node_count) {
    const PlacementGoal goal = make_goal(node_count - 1, 5);
    expect_even_placement(plan_replicas(make_initial_lists(node_count, 5), goal), goal);
  }
}

TEST(ReplicaPlacement, KeepsALostReplicaWithoutASpareNodeButNotAsLeader) {
  for (const std::vector<MetaNodeId>& list : plan_replicas(make_initial_lists(3, 3), make_goal(2, 3))) {
    EXPECT_EQ(list.size(), 3);
    EXPECT_NE(list.front(), MetaNodeId{3});
  }
}

TEST(ReplicaPlacement, GrowsGroupsToTheReplicaCount) {
  expect_even_placement(plan_replicas(make_initial_lists(1, 3), make_goal(3, 3)), make_goal(3, 3));
}

}  // namespace
}  // namespace ridge
