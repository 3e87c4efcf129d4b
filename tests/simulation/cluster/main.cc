// Runs the whole cluster under the faults and workloads that each seed draws. scripts/simulate runs many
// copies of it; docs/testing.md describes both. Each seed prints one line of JSON.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/time.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "protocol/change_log.h"
#include "simulation/cluster/absence_check.h"
#include "simulation/cluster/backup_check.h"
#include "simulation/cluster/closed_writer_check.h"
#include "simulation/cluster/damaged_save_check.h"
#include "simulation/cluster/discovery_check.h"
#include "simulation/cluster/earlier_contents_check.h"
#include "simulation/cluster/failover_check.h"
#include "simulation/cluster/fairness_check.h"
#include "simulation/cluster/final_checks.h"
#include "simulation/cluster/fold_check.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/idle_client_check.h"
#include "simulation/cluster/lifecycle_check.h"
#include "simulation/cluster/lost_grant_check.h"
#include "simulation/cluster/maintenance_check.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/override_check.h"
#include "simulation/cluster/placement_check.h"
#include "simulation/cluster/power_cut_check.h"
#include "simulation/cluster/protection_check.h"
#include "simulation/cluster/rebalancing_check.h"
#include "simulation/cluster/repair_order_check.h"
#include "simulation/cluster/rotating_disk_check.h"
#include "simulation/cluster/silent_session_check.h"
#include "simulation/cluster/stale_mirror_check.h"
#include "simulation/cluster/trash_workload.h"
#include "simulation/cluster/upgrade_check.h"
#include "simulation/cluster/user_redundancy_check.h"

namespace ridge {
namespace {

constexpr size_t kMaxReportedFailureCount = 3;
// SIGVTALRM ends a run that loops without advancing virtual time.
constexpr itimerval kSeedCpuLimit{.it_value = {.tv_sec = __has_feature(address_sanitizer) ? 1200 : 120}};

class FailureCollector final : public testing::EmptyTestEventListener {
 public:
  void OnTestPartResult(const testing::TestPartResult& result) override {
    spdlog::error("{}:{}: {}", result.file_name() == nullptr ? "" : result.file_name(), result.line_number(),
                  result.message());
    const std::string_view message = result.message();
    if (messages.size() < kMaxReportedFailureCount)
      messages.emplace_back(message.substr(0, message.find("\nGoogle Test trace")));
  }

  std::vector<std::string> messages;
};

// Returns null if `name` is not that of a workload that can run alone.
std::unique_ptr<Workload> make_sole_workload(std::string_view name, SimulatedCluster& cluster,
                                             const Scenario& scenario) {
  if (name == "page-cache") return make_page_cache_workload(scenario);
  if (name == "range-leases") return make_range_lease_workload(cluster, scenario);
  return nullptr;
}

Task<> run_scenario(Simulator& simulator, std::string required_fault_name, std::string workload_name,
                    uint32_t shard_count, bool has_rotating_disks) {
  get_hooks().has_injected_fault = false;
  get_hooks().fastest_meta_clock = {};
  get_hooks().abandoned_inode_ids.clear();
  get_hooks().split_source_ids.clear();
  Scenario scenario = draw_scenario();
  if (!workload_name.empty()) {
    scenario.cluster.meta_count = 3;
    scenario.cluster.shard_count = 1;
    scenario.client_count = scenario.concurrent_fault_count = 3;
    scenario.duration = 60s;
    scenario.max_fault_interval = 8s;
    scenario.max_think_time = 2s;
    scenario.cluster.meta.shard.session_timeout = 8s;
    scenario.cluster.meta.shard.orphan_retention = 32s;
    scenario.cluster.meta.shard.lease_validity_period = 1s;
    scenario.cluster.meta.shard.max_clock_rate_percent = ShardOptions().max_clock_rate_percent;
  }
  if (has_rotating_disks) {
    scenario.cluster.target.is_rotational = true;
    scenario.disk_conditions = kRotatingDisk;
  }
  if (shard_count != 0) scenario.cluster.shard_count = shard_count;
  spdlog::info("scenario: {}", format_scenario(scenario));
  SimulatedCluster cluster(simulator, scenario.cluster);
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(
      const auto client,
      co_await Client::connect({.connection = cluster.get_connection_options(), .unavailable_timeout = 0s}));
  if (workload_name == "stale-mirror") co_return co_await check_stale_mirror(cluster, *client);
  if (workload_name == "silent-open") co_return co_await check_silent_open(cluster, *client, scenario);
  if (workload_name == "closed-writer") co_return co_await check_closed_writer(cluster, *client);
  if (workload_name == "folds") co_return co_await check_folds(*client, 30);
  if (draw_boolean(0.1)) co_await check_damaged_saves(cluster, *client, scenario);
  if (draw_boolean(0.03)) co_await check_user_redundancy(cluster, *client);
  if (draw_boolean(0.1)) co_await check_earlier_contents(cluster, *client);

  FileWorkload files(scenario);
  const std::array others = {make_mirror_workload(scenario, files),
                             make_append_workload(scenario),
                             make_rename_workload(),
                             make_path_workload(),
                             make_lock_workload(cluster, scenario),
                             make_lease_workload(scenario),
                             make_unsynced_workload(scenario),
                             make_page_cache_workload(scenario),
                             make_range_lease_workload(cluster, scenario),
                             make_open_file_workload(scenario),
                             make_create_workload(),
                             make_quota_workload(scenario),
                             make_owner_quota_workload(),
                             make_tree_workload(cluster),
                             make_trash_workload(scenario),
                             make_inheritance_workload(),
                             make_overlap_workload(scenario),
                             make_strided_workload(scenario)};
  std::vector<Workload*> workloads = {&files};
  std::vector<Workload*> weighted_workloads(4, &files);
  for (const std::unique_ptr<Workload>& workload : others) {
    const size_t weight = draw_value({0, 1, 1, 3});
    if (weight > 0) workloads.push_back(workload.get());
    weighted_workloads.insert(weighted_workloads.end(), weight, workload.get());
  }
  const std::unique_ptr<Workload> sole_workload = make_sole_workload(workload_name, cluster, scenario);
  if (!workload_name.empty()) {
    CO_ASSERT_TRUE(sole_workload != nullptr) << "unknown workload: " << workload_name;
    workloads = {&files, sole_workload.get()};
    weighted_workloads = {sole_workload.get()};
  }
  for (Workload* workload : workloads) CO_ASSERT_OK(co_await workload->create_files(*client));
  BackupCheck backup(cluster, *client);
  if (scenario.should_log_changes) co_await backup.back_up_files();
  CO_ASSERT_OK(co_await wait_for_resync(client->get_connection()));
  for (SharedFile& file : files.get_files()) CO_ASSERT_OK(co_await record_protection(*client, file));

  simulator.get_network().set_latency(scenario.network_latency);
  for (const auto* names : {&cluster.get_meta_names(), &cluster.get_storage_names()}) {
    for (const std::string& name : *names)
      cluster.get_host(name).get_disk().set_conditions(scenario.disk_conditions);
  }
  WorkloadRunner clients(cluster, scenario, weighted_workloads);
  FaultInjector faults(cluster, scenario, clients, required_fault_name);
  co_await faults.inject_faults();
  spdlog::info("the faults have stopped");
  CO_ASSERT_OK(co_await faults.recover_cluster()) << "no convergence";
  co_await clients.wait_for_clients();
  co_await backup.stop_conversions();
  spdlog::info("the clients have stopped");
  co_await run_final_checks({cluster, *client, faults, files, workloads, scenario.should_delete_all_files});
  if (scenario.should_log_changes && faults.get_damaged_domain_count() < kChangeLogCopyCount &&
      !testing::Test::HasFailure())
    co_await backup.check_restore();
  if (!get_hooks().has_injected_fault && !scenario.should_delete_all_files)
    co_await check_lost_grant(cluster, *client);
  if (!get_hooks().has_injected_fault && !scenario.should_delete_all_files && draw_boolean(0.3))
    co_await check_idle_client(cluster, *client, scenario);
  if (!get_hooks().has_injected_fault && !scenario.should_delete_all_files)
    co_await check_silent_session(cluster, scenario);
  increment_counter("virtual milliseconds", simulator.get_scheduler().get_time() / 1ms);
}

}  // namespace
}  // namespace ridge

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t shard_count = 0;
  std::string required_fault_name;
  std::string workload_name;
  bool should_check_absence_records = false;
  bool should_check_discovery = false;
  bool should_check_failover = false;
  bool should_check_fairness = false;
  bool should_check_maintenance = false;
  bool is_page_cache_only = false;
  bool should_check_lifecycle = false;
  bool should_check_override = false;
  bool should_check_placement = false;
  bool should_check_power_cut = false;
  bool should_check_protection = false;
  bool should_check_rebalancing = false;
  bool should_check_repair_order = false;
  bool should_check_rotating_disks = false;
  bool should_check_upgrade = false;
  bool should_run_mounts = false;
  CLI::App parser("Simulates a cluster under faults, and stops at the first seed that fails.");
  parser.add_option("first_seed", first_seed);
  parser.add_option("seed_count", seed_count);
  parser.add_option("--bug", ridge::get_hooks().planted_bug_name, "Plants this bug");
  parser.add_option("--fault", required_fault_name, "Makes about half of the faults this kind");
  parser.add_option("--workload", workload_name, "Runs only this workload");
  parser.add_option("--shard-count", shard_count, "Replaces the scenario's shard count");
  parser.add_flag("--absence", should_check_absence_records, "Runs only the check of absence records");
  parser.add_flag("--discovery", should_check_discovery, "Runs only the check of root group discovery");
  parser.add_flag("--failover", should_check_failover, "Runs only the check of stalls during a failure");
  parser.add_flag("--fairness", should_check_fairness,
                  "Runs only that check, or with --mounts caps their users");
  parser.add_flag("--maintenance", should_check_maintenance, "Runs only the check of a rack's maintenance");
  parser.add_flag("--page-cache-only", is_page_cache_only, "Runs only that workload, with 1 s leases");
  parser.add_flag("--lifecycle", should_check_lifecycle, "Runs only the check of lifecycle rules");
  parser.add_flag("--override", should_check_override, "Runs only the check of overridden shards");
  parser.add_flag("--placement", should_check_placement, "Runs only the check of pools and placement groups");
  parser.add_flag("--power-cut", should_check_power_cut, "Runs only the check of a power cut");
  parser.add_flag("--protection", should_check_protection,
                  "Runs only the checks of the waits for protection");
  parser.add_flag("--rebalancing", should_check_rebalancing,
                  "Runs only the check of rebalancing in an outage");
  parser.add_flag("--repair-order", should_check_repair_order, "Runs only the check of the order of repairs");
  parser.add_flag("--rotating", should_check_rotating_disks, "Runs only the check of rotating disks");
  parser.add_flag("--upgrade", should_check_upgrade, "Runs only the check of a rolling upgrade");
  parser.add_flag("--mounts", should_run_mounts,
                  "Runs only mounts on a model of the kernel, and their workloads");
  CLI11_PARSE(parser, argument_count, arguments);
  if (is_page_cache_only) workload_name = "page-cache";

  testing::TestEventListeners& listeners = testing::UnitTest::GetInstance()->listeners();
  delete listeners.Release(listeners.default_result_printer());
  auto* failures = new ridge::FailureCollector;  // GoogleTest owns it.
  listeners.Append(failures);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && failures->messages.empty(); ++seed) {
    ridge::get_hooks().has_default_trash = seed % 3 == 1;
    setitimer(ITIMER_VIRTUAL, &ridge::kSeedCpuLimit, nullptr);
    const uint64_t trace_hash = ridge::run_simulation(
        [&](ridge::Simulator& simulator) {
          if (should_check_absence_records) return ridge::check_absence_records(simulator);
          if (should_check_discovery) return ridge::check_discovery(simulator);
          if (should_check_failover) return ridge::check_failover(simulator);
          if (should_check_maintenance) return ridge::check_maintenance(simulator);
          if (should_run_mounts)
            return ridge::run_mount_scenario(simulator, required_fault_name, workload_name,
                                             should_check_fairness);
          if (should_check_fairness) return ridge::check_fairness(simulator);
          if (should_check_lifecycle) return ridge::check_lifecycle_rules(simulator);
          if (should_check_override) return ridge::check_override(simulator);
          if (should_check_placement) return ridge::check_pools_and_groups(simulator);
          if (should_check_power_cut) return ridge::check_power_cut(simulator);
          if (should_check_protection) return ridge::check_protection(seed);
          if (should_check_rebalancing) return ridge::check_rebalancing(simulator);
          if (should_check_repair_order) return ridge::check_repair_order(simulator);
          if (should_check_rotating_disks) return ridge::check_rotating_disks(simulator);
          if (should_check_upgrade) return ridge::check_upgrade(simulator);
          return ridge::run_scenario(simulator, required_fault_name, workload_name, shard_count,
                                     seed % 8 == 5);
        },
        seed, std::chrono::minutes(20));
    const nlohmann::json result = {{"seed", seed},
                                   {"trace_hash", trace_hash},
                                   {"failures", failures->messages},
                                   {"counters", std::exchange(ridge::get_hooks().counters, {})}};
    std::cout << result << '\n' << std::flush;
  }
  return failures->messages.empty() ? 0 : 1;
}
