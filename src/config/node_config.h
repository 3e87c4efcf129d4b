#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "node/options.h"
#include "root/format.h"

namespace ridge {

inline constexpr char kDefaultNodeConfigPath[] = "/etc/ridge/node.toml";

// The contents of node.toml, which all nodes of a cluster can share. See docs/configuration.md.
struct NodeConfig {
  NodeOptions node;  // An empty name or host, and port 0, select the default.
  bool is_http_enabled = true;
  Address http_address;  // An empty host, and port 0, select the default.
  std::string secret_path;
  // Metadata nodes.
  std::string data_directory;
  RootOptions root;
  FileOptions files;
  uint64_t meta_cache_bytes = MetaNodeOptions{}.cache_bytes;
  ClusterFormat format;  // Entry i of `node.meta_addresses` is the initial node "meta-i".
  // Storage servers.
  std::string failure_domain;
  std::string pool_name;
  std::string media;  // "flash" or "disk". Empty follows the kernel.
  std::vector<std::string> target_directories;
  uint32_t storage_thread_count = 1;
  TargetOptions target;  // For each target. It has no directory.
};

// Reads the file and the cluster secret that it names.
Result<NodeConfig> load_node_config(const std::string& path);

// These fill in the default name and address, and check that the settings of the role are complete.
Result<MetaNodeOptions> make_meta_node_options(const NodeConfig& config);
Result<StorageServerOptions> make_storage_server_options(const NodeConfig& config);

// Returns the nodes "meta-0", "meta-1" and so on at `addresses`.
std::vector<InitialMetaNode> make_initial_meta_nodes(const std::vector<Address>& addresses);

}  // namespace ridge
