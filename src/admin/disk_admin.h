#pragma once

// Replaces one disk of a running storage server. `directory` is one of the server's target directories.

#include <string>

#include "cluster/connection.h"

namespace ridge {

// Fails the target, which starts its repair, and closes its files.
Task<Status> detach_disk(ClusterConnection& connection, std::string server_name, std::string directory);
// Starts the target in the directory, or a new one if it is empty. Returns once the target is up.
Task<Status> attach_disk(ClusterConnection& connection, std::string server_name, std::string directory);

}  // namespace ridge
