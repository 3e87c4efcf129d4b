#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "local/process.h"
#include "runtime/network.h"

namespace ridge {

inline constexpr uint32_t kMaxLocalStorageCount = 2000;
inline constexpr uint32_t kMaxLocalMetaCount = 31;
inline constexpr uint32_t kMaxLocalTargetsPerServer = 64;

struct LocalPool {
  std::string name;
  uint32_t server_count = 0;  // It can only grow.
};

// A member that is not set keeps the value of an existing cluster, and takes a default in a new one.
struct LocalClusterOptions {
  std::optional<uint32_t> storage_count;          // 12. It can only grow.
  std::optional<uint32_t> meta_count;             // 3. It can only grow.
  std::optional<uint32_t> domain_count;           // Each server is its own domain. Fixed at format time.
  std::optional<uint32_t> targets_per_server;     // 1. Fixed at format time.
  std::optional<uint32_t> meta_thread_count;      // By the core count. Fixed at format time.
  std::optional<uint32_t> shard_count;            // By the thread count. Fixed at format time.
  std::optional<uint64_t> target_capacity_bytes;  // The whole file system. Applies to nodes as they start.
  std::optional<uint64_t> target_cache_bytes;     // 8 to 256 MiB. Applies to nodes as they start.
  std::optional<Duration> failure_delay;          // 60 s. Applies to nodes as they start.
  std::optional<uint32_t> resync_share_percent;   // As in FileOptions. Applies to nodes as they start.
  bool is_tls_on_loopback_enabled = false;        // It stays on. Applies to nodes as they start.
  Duration ready_timeout = 120s;
  // Instead of `storage_count`. The first one of a new cluster is its default pool.
  std::vector<LocalPool> pools;
  std::optional<uint32_t> placement_group_size;  // As in RootOptions. Applies to nodes as they start.
};

enum class NodeRole : uint8_t { kMeta, kStorage };

struct LocalNode {
  std::string name;
  NodeRole role = NodeRole::kStorage;
  Address address;
  std::string data_directory;
  std::string log_path;
  Address http_address;
  std::string failure_domain;  // Empty for a metadata node.
  std::string pool_name;       // The same.
};

// A cluster of detached processes on this machine, with all of its state in one directory. The processes run
// the executable of the calling process, which must be `ridge`. All calls block, and none may be made from a
// coroutine. Calls that take node names change nothing if a name is unknown. Destroying the object stops
// nothing.
class LocalCluster {
 public:
  // Formats the directory unless it has a cluster, adds nodes up to the counts, starts or resumes every node,
  // and returns when all of them serve. After a failure it stops the nodes that it started.
  static Result<LocalCluster> start(const std::string& directory, const LocalClusterOptions& options);
  static Result<LocalCluster> open(const std::string& directory);

  // Of the client configuration, which has an admin key.
  std::string get_config_path() const;
  // The metadata nodes, then the storage servers.
  const std::vector<LocalNode>& get_nodes() const { return nodes_; }
  // Returns nullopt if the node is not running.
  Result<std::optional<DetachedProcess>> find_process(const LocalNode& node) const;

  // Returns once all processes have exited.
  Status stop();
  // SIGKILL. Returns once the processes have exited.
  Status kill_nodes(const std::vector<std::string>& names);
  // Also empties their data directories.
  Status wipe_nodes(const std::vector<std::string>& names);
  Status pause_nodes(const std::vector<std::string>& names);
  // These two wait a bounded time for the nodes to serve. They succeed if the processes run, because nodes
  // cannot serve while too many metadata nodes are missing.
  Status resume_nodes(const std::vector<std::string>& names);
  Status start_nodes(const std::vector<std::string>& names);

 private:
  struct RunningNode {
    const LocalNode* node;
    DetachedProcess process;
  };
  using NodeList = std::vector<const LocalNode*>;

  Result<NodeList> select_nodes(const std::vector<std::string>& names) const;
  NodeList select_all_nodes() const;
  Result<std::vector<RunningNode>> signal_nodes(const NodeList& nodes, int signal_number) const;
  Status kill_and_wait(const NodeList& nodes) const;
  Result<DetachedProcess> spawn_node(const LocalNode& node, bool should_format) const;
  Status format_meta_nodes() const;
  Result<std::vector<RunningNode>> spawn_stopped_nodes(const NodeList& nodes) const;
  Status wait_until_serving(std::vector<RunningNode>& watched_nodes, const NodeList& nodes, Duration timeout,
                            bool should_check_metadata) const;
  Status wait_briefly_until_serving(std::vector<RunningNode>& watched_nodes, const NodeList& nodes) const;

  std::string directory_;
  uint32_t targets_per_server_ = 1;
  std::vector<LocalNode> nodes_;
};

}  // namespace ridge
