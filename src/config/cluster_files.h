#pragma once

// The files that `ridge init` and `ridge local up` write.

#include <string>

#include "config/node_config.h"

namespace ridge {

inline constexpr char kClientConfigName[] = "ridge.toml";
inline constexpr char kNodeConfigName[] = "node.toml";
inline constexpr char kSecretFileName[] = "cluster.secret";

// Generates a cluster secret, and writes it, `config` and a client configuration with an admin key to the
// existing `directory`. Fails, changing nothing, if one of the three files exists. It needs a Runtime.
Status create_cluster_files(const std::string& directory, NodeConfig config);

// Replaces the node configuration in `directory`, and the addresses in its client configuration. Settings
// that belong to one node, such as its name, are not written.
Status update_cluster_files(const std::string& directory, const NodeConfig& config);

// Returns a key with a new random id. It needs a Runtime.
Key create_key(const ClusterSecret& cluster_secret, Identity identity);

}  // namespace ridge
