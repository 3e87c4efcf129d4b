#pragma once

#include "root/state.h"

namespace ridge {

// Raises the cluster's format version whenever all of its nodes support a higher one. Never returns.
Task<> run_format_upgrades(RootState& state);

}  // namespace ridge
