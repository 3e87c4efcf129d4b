#pragma once

#include <map>
#include <set>

#include "replica/host.h"
#include "support/simulation_test.h"

namespace ridge {

// Adds `amount` to a counter, and returns the new value. Each update also rewrites `copy_count` copies of the
// counter, so that every request can check that the last update was atomic.
struct CounterRequest {
  static constexpr MethodId kMethod = 199;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    uint64_t value = 0;
  };

  uint8_t counter_id = 0;
  uint64_t amount = 0;  // Zero only reads.
  uint32_t copy_count = 0;
};

// Simulated metadata nodes whose groups hold counters. Node i runs on host "meta-i".
class CounterCluster {
 public:
  // Formats the groups 1 to `group_count` on the first `voter_count` nodes, and starts all nodes.
  Task<> start(size_t node_count, size_t voter_count, uint32_t group_count);
  ~CounterCluster();

  SimulatedHost& get_host(size_t index) const;
  GroupMember get_member(size_t index) const;
  // Null while the node is not running.
  ReplicaHost* get_replica_host(size_t index) const { return nodes_[index].host; }
  std::optional<GroupStatus> get_status(size_t index, ShardId shard_id) const;
  std::optional<size_t> find_leader(ShardId shard_id) const;
  // True if every group has its desired members and no others, all with the same contents.
  bool is_converged() const;

  // Does nothing if it is running.
  void start_node(size_t index);
  // Crashes the node, empties its disk and gives it a new id.
  void wipe_node(size_t index);
  // Adds a key to one replica, bypassing the log.
  void corrupt_group(size_t index, ShardId shard_id);
  void set_members(ShardId shard_id, std::vector<size_t> indexes);

  // Sends the request once.
  Task<Result<uint64_t>> call_node(size_t index, ShardId shard_id, CounterRequest request);
  // Retries until a leader answers.
  Task<uint64_t> call_leader(ShardId shard_id, CounterRequest request);

  // The bounds are small, so that segments, snapshots and fragments are common.
  ReplicaHostOptions options{.log_directory = "/log",
                             .segment_bytes = 256 * kKiB,
                             .retained_log_bytes = 32 * kKiB,
                             .max_uncommitted_bytes = 16 * kKiB,
                             .fragment_bytes = 512};
  // The probability that the store refuses a write.
  double stall_probability = 0;
  std::optional<size_t> stalled_node_index;  // Its store refuses every write.
  // The nodes that have exited because their host failed.
  std::map<size_t, ErrorCode> failures;

 private:
  struct Node {
    MetaNodeId id{};
    ReplicaHost* host = nullptr;
    KeyValueStore* store = nullptr;
  };

  Task<> format_node(std::vector<GroupDefinition> groups);
  Task<> run_node(size_t index);
  std::vector<GroupMember> list_members(ShardId shard_id) const;
  void publish_members();
  std::string dump_group(size_t index, ShardId shard_id) const;

  ClusterSecret secret_ = generate_cluster_secret();
  RpcClient client_{derive_key(secret_, {}), {.is_tls_enabled = false}};
  std::vector<Node> nodes_;
  uint32_t last_node_id_ = 0;
  std::map<ShardId, std::vector<size_t>> member_indexes_;
  uint64_t epoch_ = 0;
};

}  // namespace ridge
