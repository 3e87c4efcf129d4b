#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "layout/pool_id.h"
#include "runtime/network.h"

namespace ridge {

enum class TargetState : uint8_t {
  kUp = 0,
  kDown,    // Unreachable, and expected back. Its blobs are unavailable, but are not rebuilt yet.
  kFailed,  // Its blobs count as lost and are rebuilt. It becomes kUp again if it returns.
};

// The root group's verdict on a target that is kUp. One that is not healthy is the last choice for new blobs
// and for reads.
enum class TargetHealth : uint8_t { kHealthy = 0, kSlow, kHalfConnected };

// In each entry below, `epoch` is the map epoch of its last change.

struct TargetInfo {
  TargetId id{};
  uint64_t epoch = 0;
  ServerId server_id{};
  DomainId domain_id{};  // Never changes.
  Address address;       // Serves get_route(id), and a resync worker at kNodeRoute.
  TargetState state = TargetState::kUp;
  bool is_draining = false;  // It takes no new blobs, and its blobs are moved away.
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;  // For new client writes. Updated only on a significant change.
  // Rises when the target may have lost blobs: it restarted, or it found corruption. Each shard then checks
  // the blobs that it expects there.
  uint64_t reconcile_sequence = 0;
  TargetHealth health = TargetHealth::kHealthy;
  // The free part of the space that only resync may use. That is all of it while `available_bytes` is not 0.
  uint64_t resync_reserve_bytes = 0;
  // It is kFailed because an operator failed it or replaced its disk, and not only by the failure delay.
  bool is_declared_lost = false;
  PoolId pool_id{};  // Never changes.
  PlacementGroupId group_id{};
  bool is_rotational = false;
  // If reservations count at least this for each blob, the blobs that fit the capacity also fit the index.
  uint64_t min_blob_bytes = 0;
};

struct ServerInfo {
  ServerId id{};
  uint64_t epoch = 0;
  std::string name;
  DomainId domain_id{};
  std::string domain_name;
  uint32_t max_format_version = 0;  // Of the program that registered last.
};

enum class MetaDiskState : uint8_t {
  kNormal = 0,
  kLow,
  kFull,  // The shards with a replica on this disk refuse new files.
};

struct MetaNodeInfo {
  MetaNodeId id{};
  uint64_t epoch = 0;
  std::string name;
  Address address;  // Of thread 0. Thread i listens on port + i.
  bool is_up = false;
  bool is_removed = false;
  uint32_t max_format_version = 0;  // Of the program that registered last.
  MetaDiskState disk_state = MetaDiskState::kNormal;
};

struct ShardInfo {
  ShardId id{};
  uint64_t epoch = 0;
  std::vector<MetaNodeId> replicas;  // The first is the preferred leader.
};

struct PoolInfo {
  PoolId id{};
  std::string name;
  uint64_t reserved_bytes =
      0;  // What each target keeps free for the copies and parity that files still lack.
  uint64_t min_blob_bytes = 0;  // The highest of its usable targets.
};

// The membership of the cluster. Entries are never removed and ids are dense: the entry with id n is at
// index n - 1, except in `shards`, where it is at index n because the root group comes first.
// `meta_nodes` is only sorted by id, because a restore or an override skips ids.
struct ClusterMap {
  uint64_t epoch = 0;
  uint64_t cluster_id = 0;
  uint32_t meta_thread_count = 0;  // Shard s runs on thread s % meta_thread_count of each of its nodes.
  std::vector<MetaNodeInfo> meta_nodes;
  std::vector<ShardInfo> shards;
  std::vector<ServerInfo> servers;
  std::vector<TargetInfo> targets;
  uint32_t format_version = 0;  // Every node supports it. It never falls.
  std::vector<PoolInfo> pools;  // Every update of the map has all of them.

  // Returns null if this version of the map does not have the target.
  const TargetInfo* find_target(TargetId id) const {
    const uint32_t index = to_integer(id) - 1;
    return index < targets.size() ? &targets[index] : nullptr;
  }
  // Excludes the root group.
  uint32_t get_shard_count() const { return static_cast<uint32_t>(shards.size()) - 1; }
};

// Returns the name of the target's server, such as "storage-4".
std::string get_server_name(const ClusterMap& map, TargetId target_id);

// Returns "healthy", "slow" or "half-connected".
std::string_view get_health_name(TargetHealth health);

// True if the target is up and not draining.
bool is_target_writable(const TargetInfo& target);

// True if the target is neither failed nor draining.
bool is_target_usable(const TargetInfo& target);

// Counts the domains with a usable target.
uint32_t count_usable_domains(const ClusterMap& map);

}  // namespace ridge
