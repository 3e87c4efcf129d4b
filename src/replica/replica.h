#pragma once

#include <absl/container/btree_set.h>

#include "raft/node.h"
#include "replica/group_store.h"
#include "replica/host.h"
#include "replica/leader_term.h"
#include "replica/messages.h"
#include "runtime/task_group.h"

namespace ridge {

// What the replicas of one host share.
struct ReplicaContext {
  ReplicaHostOptions options;
  RpcClient& client;
  KeyValueStore& store;
  LeaderServiceFactory factory;
  // Arranges a later call of Replica::process().
  std::function<void(ShardId)> request_processing;
  Semaphore snapshot_slots{2};  // Bounds the snapshots that are being sent.
  // Set when a snapshot is installed: the store must be flushed before the next log record is written.
  bool needs_store_flush = false;
};

// One group on this node. It connects the Raft node to the store and, while it leads, to the application.
class Replica {
 public:
  Replica(ReplicaContext& context, ShardId shard_id, GroupStore::Record record, raft::LogRecord saved);

  // After any change of the node, call process() soon.
  raft::Node& get_node() { return node_; }
  GroupStore& get_store() { return store_; }
  GroupStatus get_status() const;
  // A leader's transactions wait in memory until `end_time`.
  void pause_appends_until(TimePoint end_time) { pause_end_time_ = end_time; }

  void tick();
  // Starts or ends the leader's service, seals its writes, and appends the outgoing messages to `output`.
  void process(std::vector<raft::OutgoingMessage>& output);
  // Returns kBusy, having changed nothing, while the store is stalled.
  Status receive_snapshot_part(const SnapshotPartRequest& request);

 private:
  struct IncomingSnapshot {
    uint64_t transfer_id = 0;
    uint64_t next_part_index = 0;
    uint64_t idle_tick_count = 0;
  };

  void update_leader_term();
  Task<> run_applier();
  // Applies a bounded amount. Returns false if no committed batch is left.
  Task<bool> apply_entries();
  // Returns the last index of the committed batch that starts at `index`, or zero if that is not yet known.
  uint64_t find_batch_end(uint64_t index) const;

  Task<> run_snapshot_transfer(GroupMember receiver);
  Task<Status> send_snapshot(const GroupMember& receiver);

  ReplicaContext& context_;
  ShardId shard_id_;
  GroupStore store_;
  raft::Node node_;

  // The batch that is being applied. Its entries are applied in several steps if it is large.
  uint64_t batch_end_index_ = 0;
  Condition has_committed_entries_;
  std::optional<IncomingSnapshot> incoming_snapshot_;
  bool has_stale_staging_ = true;
  absl::btree_set<MetaNodeId> snapshot_receivers_;

  TimePoint pause_end_time_ = TimePoint::min();
  std::unique_ptr<LeaderTerm> leader_term_;
  TaskGroup tasks_;
};

}  // namespace ridge
