#include "simulation/cluster/scenario.h"

#include "layout/chunk.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

// Small bounds make a short run reach the code that the defaults leave to large and old clusters.
MetaNodeOptions draw_meta_options() {
  MetaNodeOptions meta;
  meta.root.failure_delay = draw_value<Duration>({1s, 3s, 8s});
  meta.root.meta_failure_delay = draw_value<Duration>({2s, 60s});
  meta.replica.segment_bytes = draw_value({64 * kKiB, kMiB, 128 * kMiB});
  meta.replica.retained_log_bytes = draw_value({kKiB, 256 * kMiB});
  meta.replica.fragment_bytes = draw_value({kKiB / 2, 256 * kKiB});
  meta.replica.min_digest_interval = meta.replica.max_digest_interval = draw_value<Duration>({3s, 60s});
  meta.shard.session_timeout = draw_value<Duration>({3s, 8s});
  meta.shard.orphan_retention = 4 * meta.shard.session_timeout;
  meta.shard.partition_entry_count = meta.shard.shared_partition_entry_count = draw_value({3, 6, 2048});
  meta.shard.lease_validity_period = draw_value<Duration>({20ms, 80ms});
  // The clock faults set rates from 0.2 to 5.
  meta.shard.max_clock_rate_percent = 2500;
  // Only a lease that outlasts an election or a session can show that those end it correctly.
  if (draw_boolean(0.25)) {
    meta.shard.lease_validity_period = draw_value<Duration>({400ms, 1s});
    meta.shard.max_clock_rate_percent = ShardOptions().max_clock_rate_percent;
  }
  meta.files.grant_lifetime = draw_value<Duration>({2s, 6s});
  meta.files.deletion_grace_period = draw_value<Duration>({20ms, 500ms, 4s});
  meta.files.max_job_count = draw_value({2, 4096, 4096});
  meta.files.task_timeout = draw_value<Duration>({3s, 60s});
  meta.files.debounce_interval = draw_value<Duration>({10ms, 250ms});
  meta.files.max_retry_delay = draw_value<Duration>({2s, 8s});
  meta.files.max_layer_count = draw_value({6, 1024});
  return meta;
}

SimulatedClusterOptions draw_cluster_options() {
  SimulatedClusterOptions cluster{.meta_count = draw_value({1U, 1U, 1U, 3U, 3U, 3U, 3U, 3U, 4U, 5U}),
                                  .storage_count = draw_integer(4, 7),
                                  .targets_per_server = draw_boolean(0.1) ? 2U : 1U,
                                  .thread_count = draw_boolean(0.1) ? 2U : 1U,
                                  .shard_count = draw_value({1U, 2U, 2U, 3U}),
                                  .meta = draw_meta_options()};
  if (draw_boolean(0.15)) {
    cluster.servers_per_domain = 2;
    cluster.storage_count = draw_value({6, 8});
  }
  // Groups this small divide most stripes, so relocation meets every other operation.
  if (draw_boolean(0.2)) cluster.meta.root.placement_group_size = draw_value({2, 3});
  cluster.has_trash = get_hooks().has_default_trash;
  cluster.target.cache_bytes = draw_value({uint64_t{0}, 16 * kMiB});
  return cluster;
}

}  // namespace

Scenario draw_scenario() {
  Scenario scenario{.cluster = draw_cluster_options(),
                    .network_latency = {20us, draw_value<Duration>({200us, 2ms, 10ms})},
                    .disk_conditions = {.latency = {20us, draw_value<Duration>({400us, 4ms, 20ms})}},
                    .client_count = draw_integer(2, 3),
                    .tasks_per_client = draw_integer(1, 3),
                    .write_buffer_bytes = draw_value({kChunkSize, 256 * kMiB}),
                    .max_cell_size = draw_boolean(0.01) ? 1'100'000U : draw_value({1000U, 9000U, 40'000U}),
                    .cancellation_probability = draw_value({0.0, 0.0, 0.03, 0.2}),
                    .duration = draw_value<Duration>({1s, 3s, 8s, 8s, 20s}),
                    .concurrent_fault_count = draw_value({0U, 1U, 1U, 1U, 2U, 2U, 2U, 2U, 3U, 3U}),
                    .max_damaged_domain_count = draw_value({0U, 0U, 0U, 1U, 1U, 1U, 2U, 3U})};
  // A short run is dense, so every run has about the same number of operations and faults.
  const uint32_t operation_count = scenario.max_cell_size > kMiB ? 50 : 250;
  scenario.max_think_time =
      2 * scenario.duration * scenario.client_count * scenario.tasks_per_client / operation_count;
  scenario.max_fault_interval = scenario.duration / 4;
  if (scenario.max_cell_size < kMiB)
    scenario.cluster.target.capacity_bytes = draw_value({4 * kMiB, 16 * kMiB, kGiB});
  scenario.lease_probability = draw_value({0.0, 0.5, 1.0});
  scenario.should_delete_all_files = draw_boolean(0.15);
  scenario.should_log_changes = !scenario.should_delete_all_files && draw_boolean(0.3);
  if (draw_boolean(0.03)) scenario.duration *= 4;
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  const SimulatedClusterOptions& cluster = scenario.cluster;
  return fmt::format(
      "{} metadata nodes, {} shards, {} servers with {} targets, {} domains, {} clients, {} fault sequences "
      "for "
      "{} s, damage in up to {} domains",
      cluster.meta_count, cluster.shard_count, cluster.storage_count, cluster.targets_per_server,
      scenario.get_domain_count(), scenario.client_count, scenario.concurrent_fault_count,
      to_seconds(scenario.duration), scenario.max_damaged_domain_count);
}

Policy draw_policy(const Scenario& scenario) {
  static constexpr Policy kPolicies[] = {{1},         {2},         {2},         {3},        {1, {2, 1}},
                                         {1, {3, 1}}, {1, {2, 2}}, {1, {4, 2}}, {2, {2, 1}}};
  while (true) {
    Policy policy = draw_element(kPolicies);
    if (draw_boolean(0.25)) policy.sync_mode = SyncMode::kImmediate;
    if (validate_policy(policy, scenario.get_domain_count())) return policy;
  }
}

}  // namespace ridge
