#pragma once

#include <memory>
#include <string>
#include <vector>

#include "raft/types.h"
#include "replica/store.h"
#include "replica/transaction.h"
#include "rpc/server.h"

namespace ridge {

// A node id, and the address of the node's thread that runs the group.
using GroupMember = raft::Member;

// The route of the traffic between replicas. Leaders serve at get_route(shard_id).
inline constexpr Route kReplicaRoute{UINT32_MAX - 1};

struct GroupDefinition {
  ShardId shard_id{};
  std::vector<GroupMember> members;  // The first is the preferred leader.
};

// Creates empty replicas in a new store, durably. Every member of a group must get the same definition.
// Fails with kAlreadyExists, changing nothing, if the store has one of the groups.
//
// Call it only when the cluster is formatted, never because a node found its disk empty: such a node takes a
// new MetaNodeId and opens its host with no replicas, and leaders then add it.
Task<Status> format_groups(KeyValueStore& store, std::vector<GroupDefinition> groups);

// The type of format_groups(), and of a restore, which creates the replicas with contents.
using GroupFormatter = std::function<Task<Status>(KeyValueStore& store, std::vector<GroupDefinition> groups)>;

enum class ReplicaRole : uint8_t {
  kRecovering = 0,  // It lacks proof that its disk is not old, or a snapshot to replace a damaged store.
  kLearner,
  kFollower,  // Also while it campaigns.
  kLeader,
  kStalled,  // Not the leader, and a write of the thread's log has been pending for 10 s.
};

// A struct for base/codec.h.
struct GroupStatus {
  ShardId shard_id{};
  ReplicaRole role = ReplicaRole::kRecovering;
  uint64_t term = 0;
  MetaNodeId leader_id{};  // Zero if no leader was heard from recently.
  uint64_t last_index = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  std::vector<GroupMember> voters;
  std::vector<GroupMember> learners;
  bool is_changing_members = false;  // `voters` and `learners` are not known to be committed.
  // kRecovering without a leader: the members whose answer it waits for.
  std::vector<GroupMember> awaited_members;
  // kLeader: the members that are unreachable, recovering or catching up.
  std::vector<MetaNodeId> lagging_members;
  Duration log_write_age{};  // Of the pending write of the thread's log, or zero.
};

struct LogStatus {
  ShardId shard_id{};
  bool is_current = false;             // See raft::Node::is_log_current().
  uint64_t committed_index = 0;        // The log durably holds this entry.
  uint64_t committed_incarnation = 0;  // Of the last committed entry. See raft/incarnation.h.
  // Of the committed configuration.
  uint64_t configuration_epoch = 0;
  MetaNodeId sole_voter_id{};  // Zero if it has several voters.
};

// A member whose disk now runs at another address than its groups have stored.
struct MovedMember {
  GroupMember stored_member;
  Address address;

  bool operator==(const MovedMember&) const = default;
};

struct ReplicaHostOptions {
  std::string log_directory;  // Created if it is missing. Not the directory of the store.
  GroupMember self;
  // The store replaces a damaged one. A group that only the log has keeps that log, and asks for a snapshot.
  bool is_store_replaced = false;
  // The heartbeat interval. An election starts after 10 to 15 ticks without a leader.
  Duration tick_interval = 100ms;
  // If set, it gives the least time between two rounds of this thread's leaders. Any thread may call it.
  std::function<Duration()> get_round_interval;
  // If set, it is called soon after ReplicaHost::find_leader() has changed its result for a group.
  std::function<void(ShardId)> handle_leader_change;
  // After this much log, the store is flushed and the older log is removed.
  uint64_t segment_bytes = 128 * kMiB;
  // Applied entries kept in memory for lagging members, over all groups. Beyond it they need a snapshot.
  uint64_t retained_log_bytes = 256 * kMiB;
  // For each group: the bound of Leadership::wait_for_capacity().
  uint64_t max_uncommitted_bytes = 8 * kMiB;
  // Larger batches of writes are split over several entries, and snapshots into messages of this size.
  uint64_t fragment_bytes = 256 * kKiB;
  // The replicas of a group compare digests at an interval that grows with its size, within these bounds.
  Duration min_digest_interval = 1min;
  Duration max_digest_interval = 24h;
  // If set, it must succeed before an export returns any keys.
  std::function<Task<Status>(const Identity& caller)> authorize_export;
  // If it is set and returns true, the store records the groups of which this node is not a member. That
  // needs format version 6.
  std::function<bool()> may_record_absences;
};

// Tells restarted replicas that this thread has lost its log, so that they need not wait for it. Runs until
// it is cancelled.
Task<> serve_without_log(RpcServer& server);

// Runs the replicas of one thread of a metadata node. It creates a replica when a leader adds this node to a
// group, and deletes it when the group has removed this node.
class ReplicaHost {
 public:
  // `server`, `client` and `store` outlive the host, and `client` has a Role::kServer key. `factory` is
  // called for each term that this node leads, never before open() has returned. Fails with kCorrupt if the
  // log is damaged other than by a torn last write.
  static Task<Result<std::unique_ptr<ReplicaHost>>> open(ReplicaHostOptions options, RpcServer& server,
                                                         RpcClient& client, KeyValueStore& store,
                                                         LeaderServiceFactory factory);
  ~ReplicaHost();

  // Returns the first error of the log or the store. kCorrupt means that the stored data is damaged. The
  // caller then destroys the host and the store.
  Task<Error> wait_for_failure();

  // While this node leads the group, it moves the group to `members`: it adds the new ones as learners, waits
  // until all of them have caught up, replaces the voters in one step, and hands leadership to the first
  // member when that is healthy. Call it on every node whenever the list changes, also for groups that have
  // no replica here yet. A call with a lower `epoch` than an earlier one is ignored, and so is a list that is
  // older than the one that the group last acted on. The list is not stored on disk.
  void set_desired_members(ShardId shard_id, uint64_t epoch, std::vector<GroupMember> members);
  // Replaces the list of an earlier call. Only a leader can change a stored address, and its election may
  // need those members.
  void set_moved_members(std::vector<MovedMember> members);

  // Ordered by shard id.
  std::vector<GroupStatus> get_status() const;
  // True if a write of the log has been pending for 10 s.
  bool is_log_stalled() const;
  // Returns the leader that this node's replica follows or is, if any.
  std::optional<GroupMember> find_leader(ShardId shard_id) const;

  // Of the replicas that have a log, ordered by shard id.
  std::vector<LogStatus> list_logs() const;
  // Reports outside evidence that this thread's disk is not old, so that the group need not wait for a silent
  // voter. It has no effect if the log ends before `minimum_index` or `minimum_incarnation`.
  void confirm_log(ShardId shard_id, uint64_t minimum_index, uint64_t minimum_incarnation);

  // Ends this node's term as the group's leader. With `should_start_incarnation`, the next term starts an
  // incarnation, as after an override.
  void end_term(ShardId shard_id, bool should_start_incarnation);

  // Operator overrides. Both can lose acknowledged writes, and fail with kNotFound without a replica.
  // Lets a recovering replica vote on the evidence of the members that answer now. Call it on each survivor.
  Status override_recovery(ShardId shard_id);
  // Makes this replica the only voter, after a majority was destroyed. Call it on one survivor only.
  Status force_sole_voter(ShardId shard_id);

 private:
  class Implementation;
  explicit ReplicaHost(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
