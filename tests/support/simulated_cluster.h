#pragma once

// Real metadata nodes and storage servers in one Simulator (library ridge_test_cluster):
//
//   SimulatedCluster cluster(simulator, {.storage_count = 11});
//   CO_ASSERT_OK(co_await cluster.start());
//   ClusterConnection& connection = cluster.get_connection();
//   cluster.get_host("storage-3").crash();
//   cluster.start_node("storage-3");

#include "cluster/connection.h"
#include "node/options.h"
#include "support/simulation_test.h"

namespace ridge {

struct SimulatedClusterOptions {
  uint32_t meta_count = 3;
  uint32_t storage_count = 4;
  uint32_t targets_per_server = 1;
  uint32_t servers_per_domain = 1;
  uint32_t thread_count = 2;
  uint32_t shard_count = 4;
  uint32_t replica_count = 0;
  // Each node gets a copy, with its own name, addresses and directory.
  MetaNodeOptions meta{.root = {.failure_delay = 60s, .meta_failure_delay = 60s}};
  TargetOptions target{.capacity_bytes = kGiB};
  bool has_trash = false;         // Of the root directory. Most tests expect a deletion to free space.
  WriteShapeOptions write_shape;  // Of the clients.
  uint32_t client_format_version = kMaxFormatVersion;  // The newest that the clients support.
};

// Node "meta-N" or "storage-N" runs on the host of that name, with its data below /data: a storage server's
// target i is /data/target-i. Use it from one process, such as the test's body.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(Simulator& simulator, SimulatedClusterOptions options = {});
  // Kills the nodes. The test fails if one has exited with an error that take_exit_error() did not return.
  ~SimulatedCluster();

  // Formats and starts all nodes, and waits until they are ready.
  Task<Status> start();
  // Waits until all groups are healthy, and each storage server that has a process has `target_count` targets
  // up.
  Task<Status> wait_until_ready(Duration timeout = 120s, uint32_t target_count = 1);

  SimulatedHost& get_host(const std::string& node_name) { return simulator_.get_host(node_name); }
  // Does nothing if the node is running. A new name that starts with "meta" or "storage" adds a node.
  void start_node(const std::string& node_name);
  // Kills the node and empties its disk.
  void wipe_node(const std::string& node_name);
  std::optional<Error> take_exit_error(const std::string& node_name);
  const std::vector<std::string>& get_meta_names() const { return meta_names_; }
  const std::vector<std::string>& get_storage_names() const { return storage_names_; }
  std::string get_domain_name(const std::string& server_name) const;
  std::vector<std::string> list_domain_servers(const std::string& domain_name) const;
  // Returns the name of the node that serves the shard.
  Task<Result<std::string>> find_leader_name(ShardId shard_id);

  // An administrator's connection in the process that called start().
  ClusterConnection& get_connection() { return *connection_; }
  ConnectionOptions get_connection_options(Identity identity = {.role = Role::kAdmin, .name = "test"}) const;
  // The options that start_node() will use. A test may change them.
  MetaNodeOptions& get_meta_options(const std::string& node_name);
  StorageServerOptions& get_storage_options(const std::string& node_name);
  NodeOptions& get_node_options(const std::string& node_name);

 private:
  NodeOptions make_node_options(const std::string& node_name) const;
  Task<> format_node(std::string node_name, Status& status);
  Task<> run_node(std::string node_name);
  Task<Status> check_readiness(uint32_t target_count);

  Simulator& simulator_;
  SimulatedClusterOptions options_;
  ClusterSecret cluster_secret_{.cluster_id = 1};
  std::vector<std::string> meta_names_;
  std::vector<std::string> storage_names_;
  std::map<std::string, MetaNodeOptions> meta_options_;
  std::map<std::string, StorageServerOptions> storage_options_;
  std::map<std::string, Error> exit_errors_;
  std::unique_ptr<ClusterConnection> connection_;
};

}  // namespace ridge
