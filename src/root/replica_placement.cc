#include "root/replica_placement.h"

#include <algorithm>
#include <map>
#include <optional>

namespace ridge {
namespace {

bool contains_node(const std::vector<MetaNodeId>& nodes, MetaNodeId id) {
  return std::ranges::find(nodes, id) != nodes.end();
}

// Counts the replicas, or the leaders, of each node and of each of its threads.
class LoadTable {
 public:
  explicit LoadTable(uint32_t thread_count) : thread_count_(thread_count) {}

  void add_load(MetaNodeId node, size_t shard_index, int count) {
    node_loads_[node] += count;
    thread_loads_[{node, shard_index % thread_count_}] += count;
  }
  // Returns the load of the node, then that of its thread for the shard.
  std::pair<int, int> get_load(MetaNodeId node, size_t shard_index) {
    return {node_loads_[node], thread_loads_[{node, shard_index % thread_count_}]};
  }
  // Moves one unit if that makes the loads more even: those of the threads without harm to those of the
  // nodes, or, with `may_harm_threads`, those of the nodes. Either lowers a sum of squares, so a loop on it
  // ends.
  bool try_move(MetaNodeId source, MetaNodeId destination, size_t shard_index, bool may_harm_threads) {
    const int node_excess = get_load(source, shard_index).first - get_load(destination, shard_index).first;
    const int thread_excess =
        get_load(source, shard_index).second - get_load(destination, shard_index).second;
    if (!(node_excess > 1 && (may_harm_threads || thread_excess > 0)) &&
        !(node_excess > 0 && thread_excess > 1))
      return false;
    add_load(source, shard_index, -1);
    add_load(destination, shard_index, 1);
    return true;
  }

 private:
  uint32_t thread_count_;
  std::map<MetaNodeId, int> node_loads_;
  std::map<std::pair<MetaNodeId, size_t>, int> thread_loads_;
};

class Planner {
 public:
  Planner(ReplicaLists& lists, const PlacementGoal& goal)
      : lists_(lists), goal_(goal), replica_loads_(goal.thread_count), leader_loads_(goal.thread_count) {}

  void plan_replicas() {
    for (size_t index = 0; index < lists_.size(); ++index) {
      if (lists_[index].size() > goal_.replica_count) {
        std::ranges::stable_partition(lists_[index], [this](MetaNodeId node) { return !is_down(node); });
        std::ranges::stable_partition(lists_[index], [this](MetaNodeId node) { return is_eligible(node); });
        lists_[index].resize(goal_.replica_count);
      }
      for (const MetaNodeId node : lists_[index]) replica_loads_.add_load(node, index, 1);
    }
    for (size_t index = 0; index < lists_.size(); ++index) fill_group(index);
    repeat_until_stable(&Planner::move_replica);
    for (size_t index = 0; index < lists_.size(); ++index) {
      std::vector<MetaNodeId>& list = lists_[index];
      const auto leader = std::ranges::find_if(list, [&](MetaNodeId node) { return is_eligible(node); });
      if (leader != list.end()) std::iter_swap(list.begin(), leader);
      leader_loads_.add_load(list.front(), index, 1);
    }
    repeat_until_stable(&Planner::move_leader);
  }

 private:
  bool is_eligible(MetaNodeId node) const { return std::ranges::binary_search(goal_.eligible_nodes, node); }
  bool is_down(MetaNodeId node) const { return contains_node(goal_.down_nodes, node); }

  void repeat_until_stable(bool (Planner::*move)(size_t, bool)) {
    const auto run_pass = [&](bool may_harm_threads) {
      bool has_moved = false;
      for (size_t index = 0; index < lists_.size(); ++index)
        has_moved |= (this->*move)(index, may_harm_threads);
      return has_moved;
    };
    while (run_pass(false) || run_pass(true)) {
    }
  }

  // Returns the least loaded eligible node outside the group, if possible one that is up.
  std::optional<MetaNodeId> find_spare_node(size_t index) {
    const auto get_rank = [&](MetaNodeId node) {
      return std::pair(is_down(node), replica_loads_.get_load(node, index));
    };
    std::optional<MetaNodeId> best_node;
    for (const MetaNodeId node : goal_.eligible_nodes) {
      if (contains_node(lists_[index], node)) continue;
      if (!best_node || get_rank(node) < get_rank(*best_node)) best_node = node;
    }
    return best_node;
  }

  void fill_group(size_t index) {
    std::vector<MetaNodeId>& list = lists_[index];
    while (const std::optional<MetaNodeId> spare_node = find_spare_node(index)) {
      const auto evicted_node =
          std::ranges::find_if(list, [&](MetaNodeId node) { return !is_eligible(node); });
      if (list.size() < goal_.replica_count)
        list.push_back(*spare_node);
      else if (evicted_node != list.end())
        *evicted_node = *spare_node;
      else
        return;
      replica_loads_.add_load(*spare_node, index, 1);
    }
  }

  bool move_replica(size_t index, bool may_harm_threads) {
    const std::optional<MetaNodeId> spare_node = find_spare_node(index);
    if (!spare_node || is_down(*spare_node)) return false;
    MetaNodeId& busiest_node = *std::ranges::max_element(
        lists_[index], {}, [&](MetaNodeId node) { return replica_loads_.get_load(node, index); });
    if (!replica_loads_.try_move(busiest_node, *spare_node, index, may_harm_threads)) return false;
    busiest_node = *spare_node;
    return true;
  }

  bool move_leader(size_t index, bool may_harm_threads) {
    std::vector<MetaNodeId>& list = lists_[index];
    for (MetaNodeId& node : list) {
      if (is_eligible(node) && leader_loads_.try_move(list.front(), node, index, may_harm_threads)) {
        std::swap(list.front(), node);
        return true;
      }
    }
    return false;
  }

  ReplicaLists& lists_;
  const PlacementGoal& goal_;
  LoadTable replica_loads_;
  LoadTable leader_loads_;
};

}  // namespace

ReplicaLists plan_replicas(ReplicaLists lists, const PlacementGoal& goal) {
  Planner(lists, goal).plan_replicas();
  return lists;
}

}  // namespace ridge
