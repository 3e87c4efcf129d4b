#pragma once

#include "simulation/workload.h"

namespace ridge {

// Injects overlapping faults into metadata nodes, storage servers and clients. None destroys synced data, so
// every acknowledged write must survive them.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {}

  // Returns after about `duration`, with every fault undone and every process running.
  Task<> inject_faults(Duration duration);

 private:
  using Fault = Task<> (FaultInjector::*)(std::string host_name, Duration duration);

  Task<> run_fault_sequence(TimePoint deadline);
  std::string draw_host_name();
  void restart_host(const std::string& host_name);

  Task<> crash_host(std::string host_name, Duration duration);
  Task<> kill_process(std::string host_name, Duration duration);
  Task<> pause_process(std::string host_name, Duration duration);
  Task<> isolate_host(std::string host_name, Duration duration);
  Task<> block_one_direction(std::string host_name, Duration duration);
  Task<> reset_connections(std::string host_name, Duration duration);
  Task<> slow_down_disk(std::string host_name, Duration duration);
  Task<> crash_all_servers(std::string host_name, Duration duration);

  SimulatedCluster& cluster_;
  Workload& workload_;
};

}  // namespace ridge
