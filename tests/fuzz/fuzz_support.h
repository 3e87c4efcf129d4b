#pragma once

// In a fuzzer every CRC32C is zero, so that mutated inputs get past the checksums to the code behind them.

#include "simulation/simulator.h"

namespace ridge {

// Runs the factory's task in a simulated process, and aborts if it does not end.
void run_in_simulator(TaskFactory factory);

}  // namespace ridge
