#pragma once

// The values that the root group stores: see docs/formats/root.md. Each record's `info` is its map entry.

#include "protocol/root_messages.h"

namespace ridge {

inline constexpr char kRootHeaderKey[] = "h";

struct RootHeader {
  uint32_t format_version = 0;
  uint64_t epoch = 0;
  uint64_t cluster_id = 0;
  uint32_t thread_count = 0;
  uint32_t replica_count = 0;
  ClusterSettings settings;
  uint64_t pause_command_epoch = 0;  // Of the last accepted SetResyncPausedRequest.
  bool is_replica_count_fixed = false;
  bool is_restored = false;                  // From a backup, so disks may have ids that the map lacks.
  std::vector<ShardId> replaying_shard_ids;  // They have not sent their last ReportRestoredTargetsRequest.
  bool is_overridden = false;  // Since the last restore, so metadata nodes may have ids that the map lacks.
  std::vector<PoolInfo> pools;
};

struct MetaNodeRecord {
  static constexpr char kKeyPrefix = 'm';

  MetaNodeInfo info;
  uint64_t join_nonce = 0;
  bool is_evicted = false;  // It is down past the failure delay, so its replicas go to other nodes.
  bool is_removed_by_operator = false;
  uint64_t join_epoch = 0;
  // Of the last registration.
  std::string data_directory;
  std::string mount_point;
};

struct ShardRecord {
  static constexpr char kKeyPrefix = 'g';

  ShardInfo info;
};

struct ServerRecord {
  static constexpr char kKeyPrefix = 's';

  ServerInfo info;
  // While it is positive, the failure delay fails none of the server's targets. It is saved in coarse steps.
  Duration maintenance_time_left{};
  uint64_t maintenance_command_epoch = 0;  // Of the last accepted SetMaintenanceRequest.

  bool is_in_maintenance() const { return maintenance_time_left > Duration::zero(); }
};

struct TargetRecord {
  static constexpr char kKeyPrefix = 't';

  TargetInfo info;
  uint64_t disk_id = 0;
  std::string directory;
  std::string domain_name;
  // The values of the last probe that raised info.reconcile_sequence.
  uint64_t incarnation = 0;
  uint64_t damage_sequence = 0;
  bool is_drained_by_operator = false;
  bool has_write_failure = false;
  // An operator failed it while it was running, so the answers of `incarnation` do not bring it up.
  bool is_held_failed = false;
  // The part of the failure delay that has passed, in coarse steps, so that a failover does not restart it.
  Duration down_duration{};
  uint64_t command_epoch = 0;  // Of the last accepted ChangeServerRequest.
  bool is_removed = false;     // By ServerAction::kRemove. It implies kFailed.
  uint64_t drain_epoch = 0;    // From which `is_drained_by_operator` has been set without a break.
  std::vector<BlobId> unrecorded_blob_ids;  // Of the last probe. The target's next opening gets them back.
  std::string mount_point;                  // Of the last registration.
};

}  // namespace ridge
