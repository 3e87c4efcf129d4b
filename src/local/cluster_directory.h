#pragma once

// The files of a local cluster. See docs/formats/local-cluster.md.

#include <string>
#include <vector>

#include "config/node_config.h"
#include "local/local_cluster.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

struct LocalClusterState {
  NodeConfig config;
  std::vector<Address> storage_addresses;
  uint32_t targets_per_server = 1;
  uint32_t domain_count = 0;            // Zero if each server is its own failure domain.
  std::vector<std::string> pool_names;  // Parallel to `storage_addresses`.
};

// Serializes changes to the cluster's files and processes, until the descriptor is closed.
Result<UniqueDescriptor> lock_cluster_directory(const std::string& directory);

// True once save_cluster_state() has succeeded.
bool has_cluster_state(const std::string& directory);
Result<LocalClusterState> load_cluster_state(const std::string& directory);
Status save_cluster_state(const std::string& directory, const LocalClusterState& state);

// Chooses addresses, and writes the secret and the configuration files of a new cluster.
Result<LocalClusterState> create_cluster_directory(const std::string& directory,
                                                   const LocalClusterOptions& options);
// Applies `options` to the state and the files of an existing cluster.
Result<LocalClusterState> update_cluster_directory(const std::string& directory,
                                                   const LocalClusterOptions& options);

std::vector<LocalNode> list_local_nodes(const std::string& directory, const LocalClusterState& state);
std::string get_process_record_path(const std::string& directory, const LocalNode& node);

}  // namespace ridge
