#pragma once

#include "simulation/cluster/workload.h"

namespace ridge {

// Converts one file between redundant policies, with overlapping commands and writes.
std::unique_ptr<Workload> make_conversion_workload(const Scenario& scenario);

}  // namespace ridge
