#pragma once

#include <string>
#include <vector>

#include "cluster/connection.h"
#include "protocol/key_messages.h"

namespace ridge {

// Returns every listed key, sorted by id.
Task<Result<std::vector<KeyInfo>>> list_keys(ClusterConnection& connection);

// Revokes the key durably, and waits until the servers refuse it. Returns the names of the nodes that did not
// confirm that. They refuse it as soon as they reach the root group.
Task<Result<std::vector<std::string>>> revoke_key(ClusterConnection& connection, RevokeKeyRequest request);

}  // namespace ridge
