#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// The parameters of one run, all drawn from its seed.
struct Scenario {
  SimulatedClusterOptions cluster;
  LatencyRange network_latency;
  DiskConditions disk_conditions;

  uint32_t client_count = 0;
  uint32_t tasks_per_client = 0;
  Duration max_think_time{};
  uint64_t write_buffer_bytes = 0;
  uint64_t max_cell_size = 0;
  double cancellation_probability = 0;  // Of each operation.
  double lease_probability = 0;         // That a client uses leases.

  Duration duration{};
  uint32_t concurrent_fault_count = 0;
  Duration max_fault_interval{};
  // The number of failure domains that may lose synced data. It can exceed what any layout tolerates.
  uint32_t max_damaged_domain_count = 0;
  bool should_delete_all_files = false;  // As the last check.
  bool should_log_changes = false;       // As after a metadata backup. The log's blobs outlive the files.

  uint32_t get_domain_count() const { return cluster.storage_count / cluster.servers_per_domain; }
};

Scenario draw_scenario();
std::string format_scenario(const Scenario& scenario);
// Returns a policy that the cluster can place.
Policy draw_policy(const Scenario& scenario);

}  // namespace ridge
