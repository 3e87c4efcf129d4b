#pragma once

#include "simulation/cluster/workload.h"

namespace ridge {

// Removes trees into the trash, purges some of their names, and restores them into a quota.
std::unique_ptr<Workload> make_trash_workload();

}  // namespace ridge
