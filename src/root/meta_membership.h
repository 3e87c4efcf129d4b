#pragma once

#include <absl/container/flat_hash_set.h>

#include "protocol/meta_probe_messages.h"
#include "root/options.h"
#include "root/state.h"
#include "runtime/task_group.h"

namespace ridge {

// Adds, probes and removes metadata nodes, and keeps ShardInfo::replicas on the nodes that are alive. The
// leader of each group then moves its members to that list.
class MetaMembership {
 public:
  MetaMembership(RootState& state, RpcClient& client, Address leader_address, const RootOptions& options);

  Task<Result<RegisterMetaNodeReply>> register_node(const Identity& caller, RegisterMetaNodeRequest request);
  Task<Result<MapEpochReply>> remove_node(const Identity& caller, RemoveMetaNodeRequest request);

 private:
  bool may_have_unknown_id(const RegisterMetaNodeRequest& request) const;
  // Returns the id of the requesting node, or zero if it has none yet.
  MetaNodeId find_registered_id(const RegisterMetaNodeRequest& request) const;
  // Returns the other nodes with the request's name or address that are not removed.
  std::vector<MetaNodeId> find_predecessors(const RegisterMetaNodeRequest& request) const;
  // Refuses a new node whose directory is the bare mount point of its predecessor's disk.
  Status check_disk_is_mounted(const RegisterMetaNodeRequest& request) const;
  MetaNodeId apply_registration(const RegisterMetaNodeRequest& request);
  Status apply_removal(const RemoveMetaNodeRequest& request);
  // Hands the replicas of a node that lost its disk to its successor.
  void replace_node(MetaNodeId old_id, MetaNodeId new_id);
  size_t count_placed_replicas() const;
  // Returns the replicas that each group should have in a cluster of `node_count` metadata nodes.
  uint32_t get_replica_count(size_t node_count) const;
  void place_replicas();
  std::vector<MetaNodeId> get_eligible_nodes() const;
  Task<Result<ProbeMetaThreadRequest::Reply>> probe_thread(Address address);
  // It also fails if the node that answers is configured with `excluded_address`.
  Task<Result<MetaDiskState>> probe_node(MetaNodeId id, std::optional<Address> excluded_address = {});
  Task<> monitor_node(MetaNodeId id);

  RootState& state_;
  RpcClient& client_;
  Address leader_address_;
  RootOptions options_;
  absl::flat_hash_set<MetaNodeId> monitored_ids_;
  TaskGroup tasks_;
};

}  // namespace ridge
