// Measures workloads on simulated rotating disks against their sequential rate. Times are virtual, and
// computation takes none. See docs/performance.md.

#include <CLI/CLI.hpp>

#include "benchmarks/rotating/phases.h"

namespace ridge {
namespace {

Task<> run_phases(Task<Status> phases) { EXPECT_OK(co_await phases); }

}  // namespace
}  // namespace ridge

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using Workload = ridge::Task<ridge::Status> (*)(ridge::RotatingDiskOptions);
  const std::map<std::string, Workload> workloads = {{"direct", ridge::measure_direct_use},
                                                     {"migration", ridge::measure_migration},
                                                     {"maintenance", ridge::measure_maintenance},
                                                     {"start", ridge::measure_start}};
  ridge::RotatingDiskOptions options;
  std::string workload_name;
  uint64_t seed = 1;
  uint64_t sync_us = options.disk.rotation_time / std::chrono::microseconds(1);
  CLI::App command("Simulates a pool of rotating disks");
  command.option_defaults()->always_capture_default();
  command.add_option("workload", workload_name)->required()->check(CLI::IsMember(workloads));
  command.add_option("--storage", options.server_count, "Servers with one disk")->check(CLI::Range(11, 1000));
  command.add_option("--clients", options.client_count, "Writers and readers")->check(CLI::PositiveNumber);
  command.add_option("--shards", options.shard_count)->check(CLI::PositiveNumber);
  command.add_option("--window", options.window_mib, "MiB that each client has in flight")
      ->check(CLI::PositiveNumber);
  command.add_option("--stored", options.stored_mb, "MB for each disk")->check(CLI::PositiveNumber);
  command.add_option("--capacity", options.capacity_gb, "GB of the full disk that 'start' opens");
  command.add_option("--sync-time", sync_us, "Microseconds of a sync");
  command.add_flag("--flash-profile", options.uses_flash_profile, "The servers treat their disks as flash");
  command.add_option("--seed", seed);
  CLI11_PARSE(command, argc, argv);
  options.disk.rotation_time = std::chrono::microseconds(sync_us);
  ridge::run_simulation(
      [&](ridge::Simulator&) { return ridge::run_phases(workloads.at(workload_name)(options)); }, seed);
  return testing::Test::HasFailure() ? 1 : 0;
}
