#pragma once

// Requests to the root group, at get_route(kRootShard), and to the nodes that it monitors, at kNodeRoute.

#include <string>
#include <vector>

#include "base/format_version.h"
#include "layout/cluster_map.h"
#include "layout/policy.h"
#include "protocol/storage_messages.h"
#include "replica/host.h"
#include "rpc/message.h"

namespace ridge {

// Cluster-wide values. They travel with the map, and each change raises its epoch.
// A job, or without a `job_id` a user.
struct LimitSubject {
  uint32_t user_id = 0;
  std::string job_id;

  auto operator<=>(const LimitSubject&) const = default;
};

// A rate of 0 is no cap.
struct RateLimit {
  LimitSubject subject;
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;
};

struct ClusterSettings {
  Policy default_policy;  // Of the root directory, fixed at format time.
  bool is_resync_paused = false;
  uint64_t scrub_sequence = 0;         // Rises with each StartScrubRequest.
  uint64_t reserved_bytes = 0;         // Only up to format version 4. It is read as that of kDefaultPool.
  std::vector<RateLimit> rate_limits;  // Sorted by subject.
  uint64_t limit_command_epoch = 0;    // Of the last SetRateLimitRequest.
};

// The reply to a change: a map epoch that includes it.
struct MapEpochReply {
  uint64_t epoch = 0;
};

struct GetMapReply {
  ClusterMap changes;  // Only the entries that changed after `known_epoch`, in the order of their ids.
  ClusterSettings settings;
  std::vector<uint64_t> revoked_key_ids;  // Those revoked after `known_epoch`. Only for servers.
  uint64_t wall_time_s = 0;               // Of the leader.
  bool may_lack_revocations = false;      // After a restore or an override. Only servers get such a reply.
};

// A linearizable read. Safe to retry.
struct GetMapRequest {
  static constexpr MethodId kMethod = 200;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetMapReply;

  uint64_t known_epoch = 0;
  // While the map is at `known_epoch`, the reply waits for up to this time, and at most a minute.
  Duration max_wait{};
};

struct TargetRegistration {
  std::string directory;
  uint64_t disk_id = 0;
  TargetId id{};            // Zero if the disk has none yet.
  std::string mount_point;  // Of the file system of `directory`.
};

struct RegisterTargetsReply {
  uint64_t epoch = 0;
  std::vector<TargetId> target_ids;         // In the order of the request.
  std::vector<BlobId> unrecorded_blob_ids;  // From the last TargetStatus of each of those targets.
};

// Registers the targets of one thread of a storage server, and makes the root group probe it at once. A
// target is kUp only after a probe. Once each directory of the server holds an open disk, the server's other
// targets become kFailed. A retry returns the same ids. Errors: kAlreadyExists if a running process has the
// name or a disk; kRefused if a disk is unknown or is from another failure domain or pool; kNotFound for a
// new disk that may be the bare mount point of a known one.
struct RegisterTargetsRequest {
  static constexpr MethodId kMethod = 201;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = RegisterTargetsReply;

  std::string server_name;
  std::string domain_name;
  Address address;
  // One for each directory of all threads. `disk_id` is zero while the directory has no open disk.
  std::vector<TargetRegistration> server_disks;
  std::vector<TargetRegistration> targets;
  uint32_t max_format_version = kMaxFormatVersion;  // kProtocol if the cluster's version is higher.
  std::string pool_name;                            // Empty for kDefaultPool.
  bool is_rotational = false;
};

struct RecordDamageReply {
  std::vector<BlobId>
      blob_ids;  // The last TargetStatus::unrecorded_blob_ids that the root group has committed.
};

// From a target that cannot write its list of damaged blobs. The root group probes it and commits the answer
// before it replies. Safe to retry.
struct RecordDamageRequest {
  static constexpr MethodId kMethod = 277;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = RecordDamageReply;

  TargetId target_id{};
};

// From a restored shard: what its change log says about the targets. The ids up to `target_count` are
// reserved for the disks that have them. Empty disks get ids only once every shard has finished. Safe to
// retry.
struct ReportRestoredTargetsRequest {
  static constexpr MethodId kMethod = 218;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = MapEpochReply;

  ShardId shard_id{};
  uint32_t target_count = 0;
  std::vector<TargetId> evacuated_target_ids;  // They had failed or were draining.
  bool is_finished = false;
};

struct RegisterMetaNodeReply {
  uint64_t epoch = 0;
  MetaNodeId id{};
};

// Adds a metadata node, or confirms one. It takes over the replicas of an earlier node with the same name or
// address. A retry returns the same id. Errors: kAlreadyExists if that node still runs.
struct RegisterMetaNodeRequest {
  static constexpr MethodId kMethod = 202;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = RegisterMetaNodeReply;

  std::string name;
  Address address;
  MetaNodeId id{};                                  // Zero for an empty disk.
  uint64_t join_nonce = 0;                          // Random and nonzero if `id` is zero.
  uint32_t max_format_version = kMaxFormatVersion;  // kProtocol if the cluster's version is higher.
  std::string data_directory;
  std::string mount_point;  // Of the file system of `data_directory`.
};

struct TargetReport {
  TargetId id{};
  std::string directory;
  bool is_reachable = false;  // It answered the last probe. This changes before its state does.
  Duration down_duration{};   // The part of the failure delay that has passed, while it is kDown.
  // From the last answer in this term of the root group. Empty for a target that is kFailed.
  TargetStatus status;
  std::string health_reason;  // Why TargetInfo::health is not kHealthy.
  bool is_removed = false;
  // Its server answered the last probe, with or without it. False for a target that is declared lost.
  bool is_server_reachable = false;
};

struct GetClusterStatusReply {
  ClusterMap map;
  ClusterSettings settings;
  std::vector<TargetReport> targets;  // Parallel to map.targets.
  // So many failure domains are down that the failure delay is extended.
  bool is_mass_outage = false;
};

// Safe to retry. A scrub is finished once each target that is not kFailed has a `completed_scrub_sequence` of
// at least settings.scrub_sequence; `map` then includes the reconciliations that the scrub caused.
struct GetClusterStatusRequest {
  static constexpr MethodId kMethod = 203;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetClusterStatusReply;

  // Probes the targets that are up first, so that the reports are no older than the request. That takes one
  // round trip, or 2 s if a server has just become silent. Otherwise they are up to a second old.
  bool should_refresh = false;
  // Reports the last server as unreachable once it has been silent for 0.5 s. It may only be busy, so this is
  // for a caller that asks again if that server matters.
  bool should_skip_straggler = false;
};

// A command that a later one can undo. It fails with kConflict, and changes nothing, if a command on the same
// object was accepted after `observed_epoch`. So a delayed copy has no effect. Send it with
// send_operator_command().
template <typename Request>
concept OperatorCommand = requires(Request request) { request.observed_epoch; };

// An OperatorCommand. A shard obeys the flag once its connection has the epoch of the reply.
struct SetResyncPausedRequest {
  static constexpr MethodId kMethod = 204;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  bool is_paused = false;
  uint64_t observed_epoch = 0;
};

struct StartScrubReply {
  uint64_t scrub_sequence = 0;
};

// Asks every target for a new scrub pass. A retry may raise the sequence twice, which is harmless.
struct StartScrubRequest {
  static constexpr MethodId kMethod = 205;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = StartScrubReply;
};

enum class ServerAction : uint8_t {
  kDrain = 0,
  // Makes the targets kFailed now. One that is running stays so until it restarts, or until kEnable.
  kFail,
  kEnable,  // Undoes the others.
  // kFail for drained targets, and reports leave them out for as long as they stay failed.
  kRemove,
  kDetach,  // kFail without TargetInfo::is_declared_lost, because the disk may be attached again.
};

// An OperatorCommand. Errors: kNotFound; kRefused for the removal of a target that may have blobs.
struct ChangeServerRequest {
  static constexpr MethodId kMethod = 206;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  std::string server_name;
  ServerAction action = ServerAction::kDrain;
  TargetId target_id{};  // Zero for all targets of the server.
  uint64_t observed_epoch = 0;
  // kRemove only: a wait for repair that began at this map epoch or later has succeeded.
  uint64_t evacuated_epoch = 0;
};

// Moves the node's replicas to other nodes, for good. Keep it running until check_metadata_health() passes.
// An OperatorCommand, which a node that joins with the same name undoes. Errors: kNotFound; kRefused if too
// few nodes would remain.
struct RemoveMetaNodeRequest {
  static constexpr MethodId kMethod = 207;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  std::string name;
  uint64_t observed_epoch = 0;
};

// Reports that the sender keeps failing to reach a target that is kUp. Safe to retry.
struct ReportUnreachableRequest {
  static constexpr MethodId kMethod = 215;
  static constexpr Role kMinimumRole = Role::kMount;
  using Reply = EmptyReply;

  TargetId target_id{};
  uint64_t reporter_id = 0;  // Random for each ClusterConnection.
};

struct ProbedTarget {
  TargetId id{};
  TargetStatus status;
};

struct ProbeTargetsReply {
  uint64_t incarnation = 0;  // Random for each start of the thread.
  std::vector<ProbedTarget> targets;
  bool has_lost_root = false;  // The thread is searching for the leader of the root group.
  std::string server_name;
};

// The heartbeat, from the root group to one thread of a storage server. Safe to retry.
struct ProbeTargetsRequest {
  static constexpr MethodId kMethod = 220;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = ProbeTargetsReply;

  std::vector<TargetId> target_ids;  // Those that the root group expects at this address.
};

struct FindLeaderReply {
  bool is_leader = false;           // This thread serves the shard now.
  std::vector<Address> candidates;  // Otherwise, threads that may.
  bool is_log_stalled = false;      // See ReplicaHost::is_log_stalled().
};

// To any thread of a metadata node. Safe to retry.
struct FindLeaderRequest {
  static constexpr MethodId kMethod = 230;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = FindLeaderReply;

  ShardId shard_id{};
  // If not empty, a thread that does not serve the shard waits for up to 1 s while these are its
  // `candidates`.
  std::vector<Address> known_candidates;
};

struct GetReplicaStatusReply {
  MetaNodeId node_id{};
  std::vector<GroupStatus> groups;
  std::vector<ShardId> served_shards;  // Those for which FindLeaderReply::is_leader holds.
  uint64_t map_epoch = 0;
  std::string name;
  uint32_t thread_count = 0;
  MetaDiskState disk_state = MetaDiskState::kNormal;
};

// To any thread of a metadata node. It needs no leader. Safe to retry.
struct GetReplicaStatusRequest {
  static constexpr MethodId kMethod = 231;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = GetReplicaStatusReply;

  uint64_t minimum_map_epoch = 0;  // The thread waits for up to a second until its map has this epoch.
};

// Applies ReplicaHost::override_recovery() or force_sole_voter() to one replica of the receiving thread. It
// needs no leader, and can lose acknowledged writes. Safe to retry.
struct OverrideReplicaRequest {
  static constexpr MethodId kMethod = 232;
  static constexpr Role kMinimumRole = Role::kServer;  // The node cannot know which keys are revoked.
  using Reply = EmptyReply;

  ShardId shard_id{};
  bool should_force_sole_voter = false;
};

}  // namespace ridge
