#pragma once

// The data directory of a metadata node: see docs/formats/root.md.

#include <functional>
#include <optional>

#include "node/options.h"
#include "replica/host.h"
#include "root/format.h"
#include "runtime/file_system.h"

namespace ridge {

// Opens the store of one thread: RocksDB in a real process, and open_memory_store in a simulated one.
using StoreOpener = std::function<Task<Result<std::unique_ptr<KeyValueStore>>>(std::string directory)>;

// A struct for base/codec.h.
struct MetaIdentity {
  uint64_t cluster_id = 0;
  MetaNodeId node_id{};
  uint32_t thread_count = 0;
  std::optional<ClusterFormat> format;  // Only on an initial node.
};

struct MetaDirectory {
  MetaIdentity identity;
  std::unique_ptr<DiskFile> lock_file;
  std::pair<uint64_t, uint64_t> inode_identity;  // Of the directory that was locked.
  std::string mount_point;
};

// See format_meta_node().
Task<Status> format_meta_directory(const MetaNodeOptions& options, ClusterFormat format,
                                   StoreOpener open_store, GroupFormatter create_groups = format_groups);

// Locks the directory and checks that it belongs to this cluster. If it is missing or empty, the node first
// registers with the running cluster for a new id.
Task<Result<MetaDirectory>> open_meta_directory(const MetaNodeOptions& options);

// Returns the name under which the node registers. A default name changes when an earlier entry is removed
// from `meta`, so the name in `map` takes precedence over it. `node_id` is zero for an empty directory.
std::string select_node_name(const MetaNodeOptions& options, const ClusterMap& map, MetaNodeId node_id);

// Runs serve_without_log() at the thread's address.
Task<> announce_lost_log(const MetaNodeOptions& options, uint32_t thread_index);

// Creates the directory of the thread if it is missing, and opens its store.
Task<Result<std::unique_ptr<KeyValueStore>>> open_thread_store(const MetaNodeOptions& options,
                                                               uint32_t thread_index,
                                                               const StoreOpener& open_store);

std::string get_thread_directory(const MetaNodeOptions& options, uint32_t thread_index);
std::string get_store_directory(const MetaNodeOptions& options, uint32_t thread_index);
std::string get_log_directory(const MetaNodeOptions& options, uint32_t thread_index);

// Returns the replicas that `map` assigns to the shard.
std::vector<GroupMember> get_group_members(const ClusterMap& map, ShardId shard_id);

// Fails with kConflict if the path no longer leads to `directory`, as after a mount or an unmount.
Task<Status> check_directory_identity(const MetaNodeOptions& options, const MetaDirectory& directory);

// Returns once that check fails, or the node's identity or the thread's log has been deleted. Writes to the
// open files would still succeed, but not survive a restart.
Task<Status> watch_directory(const MetaNodeOptions& options, const MetaDirectory& directory,
                             uint32_t thread_index);

}  // namespace ridge
