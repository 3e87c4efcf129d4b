#pragma once

#include "simulation/cluster/workload.h"

namespace ridge {

// Removes trees into the trash, purges some of their names, and restores them into a quota.
std::unique_ptr<Workload> make_trash_workload(const Scenario& scenario);
// Purges all entries at or below `path`. It succeeds if there is none.
Task<Status> purge_trash(Client& client, std::string path);

}  // namespace ridge
