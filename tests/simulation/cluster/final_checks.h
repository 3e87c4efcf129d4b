#pragma once

#include "simulation/cluster/faults.h"
#include "simulation/cluster/file_workload.h"

namespace ridge {

struct FinishedRun {
  SimulatedCluster& cluster;
  Client& client;
  FaultInjector& faults;
  FileWorkload& files;
  std::vector<Workload*> workloads;
  bool should_delete_all_files = false;
};

// For a cluster whose faults and clients have stopped. It must converge without an operator; each file must
// be readable or listed as lost, and not lost if it was protected; and fsck must be clean. Some runs then
// destroy as many servers as the files claim to survive, or delete all files and wait for the space.
Task<> run_final_checks(FinishedRun run);

}  // namespace ridge
