#pragma once

#include "cluster/connection.h"

namespace ridge {

struct UpgradeStatus {
  uint32_t format_version = 0;         // Of the cluster.
  uint32_t newest_format_version = 0;  // That any node supports.
  // These two do not support `newest_format_version`.
  std::vector<std::string> older_nodes;
  std::vector<std::string> older_clients;  // "KEY_NAME@HOST", of those connected to a metadata node.
};

// Fails if a metadata node that is up does not list its clients.
Task<Result<UpgradeStatus>> get_upgrade_status(ClusterConnection& connection);

// Raises the cluster to the newest version of its nodes, and returns that. Fails with kRefused while there
// are older nodes or, without `should_disconnect_clients`, older clients. `max_format_version` is that of the
// caller.
Task<Result<uint32_t>> finalize_upgrade(ClusterConnection& connection, bool should_disconnect_clients,
                                        uint32_t max_format_version = kMaxFormatVersion);

}  // namespace ridge
