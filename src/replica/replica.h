#pragma once

#include "replica/consistency_monitor.h"
#include "replica/leader_term.h"
#include "replica/snapshot_sender.h"

namespace ridge {

// One group on this node. It connects the Raft node to the store and, while it leads, to the application.
class Replica {
 public:
  Replica(ReplicaContext& context, ShardId shard_id, GroupStore::Record record, raft::LogRecord saved);

  // After any change of the node, call process() soon.
  raft::Node& get_node() { return node_; }
  int count_waiting_transactions() const {
    return leader_term_ ? leader_term_->count_waiting_transactions() : 0;
  }
  GroupStore& get_store() { return store_; }
  DigestChecker& get_digest_checker() { return digest_checker_; }
  uint64_t get_pinned_index() const { return snapshot_sender_.get_pinned_index(); }
  GroupStatus get_status() const;
  // A leader's transactions wait in memory until `end_time`.
  void pause_appends_until(TimePoint end_time) { pause_end_time_ = end_time; }

  // Returns the leader that this replica follows, or itself unless it is cut off, or null.
  const GroupMember* find_leader() const { return node_.is_cut_off() ? nullptr : node_.find_active_leader(); }
  // Returns true if find_leader() has changed since the last call.
  bool update_known_leader();

  void tick();
  // Starts or ends the leader's service, seals its writes, and appends the outgoing messages to `output`.
  // Without `may_start_round`, a leader seals no writes and confirms no new reads.
  void process(std::vector<raft::OutgoingMessage>& output, bool may_start_round);
  // Returns kBusy, having changed nothing, while the store is stalled or an earlier part is missing.
  Status receive_snapshot_part(const SnapshotPartRequest& request);

 private:
  struct IncomingSnapshot {
    uint64_t transfer_id = 0;
    uint64_t next_part_index = 0;
    uint64_t idle_tick_count = 0;
  };

  void track_stalls();
  void update_leader_term();
  Task<> run_applier();
  // Applies a bounded amount. Returns false if no committed batch is left.
  Task<bool> apply_entries();
  // Returns the last index of the committed batch that starts at `index`, or zero if that is not yet known.
  uint64_t find_batch_end(uint64_t index) const;

  ReplicaContext& context_;
  ShardId shard_id_;
  GroupStore store_;
  raft::Node node_;

  // The batch that is being applied. Its entries are applied in several steps if it is large.
  uint64_t batch_end_index_ = 0;
  Condition has_committed_entries_;
  bool is_apply_stalled_ = false;
  uint64_t stall_tick_count_ = 0;  // Ticks with a stall, less the ticks without one.
  uint64_t slow_read_number_ = 0;
  uint64_t remaining_slow_ticks_ = 0;
  std::optional<IncomingSnapshot> incoming_snapshot_;
  bool has_stale_staging_ = true;
  DigestChecker digest_checker_{context_, shard_id_, node_, store_};
  SnapshotSender snapshot_sender_{context_, shard_id_, node_, digest_checker_};

  MetaNodeId known_leader_id_{};
  TimePoint pause_end_time_ = TimePoint::min();
  ConsistencyMonitor consistency_monitor_{get_task_domain(shard_id_), [this] { leader_term_->abandon(); }};
  std::unique_ptr<LeaderTerm> leader_term_;
  TaskGroup tasks_;
};

}  // namespace ridge
