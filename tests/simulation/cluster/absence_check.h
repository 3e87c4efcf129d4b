#pragma once

#include "simulation/simulator.h"

namespace ridge {

// Moves a replica of the root group while two voters are down. After a power cut, two more have old disks,
// and the successor starts last. The former voter has an absence record, but must not count as a lost log.
Task<> check_absence_records(Simulator& simulator);

}  // namespace ridge
