#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "node/options.h"
#include "root/format.h"

namespace ridge {

inline constexpr char kDefaultNodeConfigPath[] = "/etc/ridge/node.toml";
inline constexpr uint16_t kDefaultMetaPort = 7600;
inline constexpr uint16_t kDefaultStoragePort = 7700;

// The contents of node.toml, which all nodes of a cluster can share. See docs/configuration.md.
struct NodeConfig {
  NodeOptions node;  // Its name and address may be empty.
  bool is_http_enabled = true;
  Address http_address;  // Empty for the default.
  std::string secret_path;
  // Metadata nodes.
  std::string data_directory;
  RootOptions root;
  FileOptions files;
  uint64_t meta_cache_bytes = MetaNodeOptions{}.cache_bytes;
  ClusterFormat format;  // Entry i of `node.meta_addresses` is the initial node "meta-i".
  // Storage servers.
  std::string failure_domain;
  std::vector<std::string> target_directories;
  TargetOptions target;  // For each target. It has no directory.
};

// Reads the file and the cluster secret that it names.
Result<NodeConfig> load_node_config(const std::string& path);

// These fill in the default name and address, and check that the settings of the role are complete.
Result<MetaNodeOptions> make_meta_node_options(const NodeConfig& config);
Result<StorageServerOptions> make_storage_server_options(const NodeConfig& config);

// Returns the nodes "meta-0", "meta-1" and so on at `addresses`.
std::vector<InitialMetaNode> make_initial_meta_nodes(const std::vector<Address>& addresses);

// Accepts "host:port", and "host" for `default_port`.
Result<Address> parse_node_address(std::string_view text, uint16_t default_port);

}  // namespace ridge
