// Sets up and removes the cluster of a benchmark, and measures the disk.

#include "bench/checkpoint.h"

#include <unistd.h>

#include <cmath>
#include <filesystem>

#include "bench/checkpoint_run.h"
#include "bench/cluster_directory.h"
#include "bench/disk_probe.h"
#include "bench/stream_probe.h"
#include "config/quantities.h"
#include "config/small_file.h"

namespace ridge {
namespace {

// For metadata, segments in progress and the files that the analysts read.
constexpr uint64_t kSpareBytesPerServer = 8 * kMiB;
constexpr uint64_t kSpareBytesPerFile = 2 * kKiB;
constexpr uint64_t kSpareBytesPerPreloadedFile = 500;

Policy choose_policy(const CheckpointOptions& options, const WorkloadPlan& plan) {
  Policy policy = plan.default_policy;
  if (options.data_mirror_count || options.geometry) {
    policy = {options.data_mirror_count.value_or(1), options.geometry.value_or(Geometry())};
  }
  policy.sync_mode = options.sync_mode;
  return policy;
}

// Returns the least that the policy stores for `byte_count` bytes.
uint64_t get_minimum_stored_bytes(const Policy& policy, uint64_t byte_count) {
  const auto [k, p] = policy.geometry;
  return policy.data_mirror_count * (byte_count + (p == 0 ? 0 : byte_count * p / k));
}

Status check_free_space(const CheckpointOptions& options, const WorkloadPlan& plan, const Policy& policy) {
  uint64_t needed_bytes = options.storage_count * kSpareBytesPerServer;
  for (const FileSet& burst : plan.bursts) {
    needed_bytes += get_minimum_stored_bytes(policy, count_written_bytes(burst)) +
                    get_file_count(burst) * kSpareBytesPerFile;
  }
  needed_bytes +=
      get_file_count(plan.preloaded_files) *
      (get_minimum_stored_bytes(policy, plan.preloaded_files.fixed_file_size) + kSpareBytesPerPreloadedFile);
  // Replaced blobs stay for a grace period.
  const Workload workload = options.workload.workload;
  needed_bytes +=
      workload == Workload::kRewrite || workload == Workload::kShared ? needed_bytes : needed_bytes / 10;
  if (options.target_capacity_bytes)
    needed_bytes = std::min(needed_bytes, *options.target_capacity_bytes * options.storage_count);
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(options.directory, error).available;
  if (error) return make_system_error(error.value(), options.directory);
  if (available_bytes >= needed_bytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the run needs {} in {}, which has {} free; use a smaller --scale or another --directory",
                    format_size(needed_bytes), options.directory, format_size(available_bytes));
}

Status append_client_settings(const CheckpointOptions& options) {
  RIDGE_ASSIGN(std::string text, read_text_file(options.config_path));
  for (const std::string& setting : options.client_settings) text += setting + "\n";
  return replace_private_file(options.config_path, text);
}

Status run_on_local_cluster(CheckpointOptions options, const WorkloadPlan& plan, const Policy& policy,
                            nlohmann::ordered_json& result) {
  RIDGE_TRY(validate_policy(policy, options.storage_count));
  RIDGE_ASSIGN(const auto directory, ClusterDirectory::create(options.directory));
  const std::string& cluster_directory = directory->get_path();
  RIDGE_TRY(check_free_space(options, plan, policy));

  FileSet timed_burst = plan.bursts.back();
  timed_burst.is_rewritten = options.workload.workload == Workload::kRewrite;
  const uint64_t logical_bytes = count_written_bytes(timed_burst);
  const uint64_t minimum_stored_bytes = get_minimum_stored_bytes(policy, logical_bytes);
  RIDGE_ASSIGN(const Duration first_probe_time, probe_disk(cluster_directory, minimum_stored_bytes));
  // The device may still be discarding the probe's blocks.
  ::sync();

  RIDGE_ASSIGN(LocalCluster cluster,
               LocalCluster::start(cluster_directory,
                                   {.storage_count = options.storage_count,
                                    .meta_count = options.meta_count,
                                    .target_capacity_bytes = options.target_capacity_bytes,
                                    .target_cache_bytes = options.target_cache_bytes,
                                    .resync_share_percent = options.resync_share_percent,
                                    .is_tls_on_loopback_enabled = options.is_tls_on_loopback_enabled}));
  options.config_path = cluster.get_config_path();
  RIDGE_TRY(append_client_settings(options));
  RIDGE_TRY(CheckpointRun(options, plan, policy, &cluster, result).run());

  // A disk's speed varies over time, and a slow probe would overstate the result.
  std::vector<std::string> node_names;
  for (const LocalNode& node : cluster.get_nodes()) node_names.push_back(node.name);
  RIDGE_TRY(cluster.wipe_nodes(node_names));
  ::sync();
  RIDGE_ASSIGN(const Duration second_probe_time, probe_disk(cluster_directory, minimum_stored_bytes));
  RIDGE_ASSIGN(const Duration stream_limit, probe_streams(cluster_directory, minimum_stored_bytes));
  result["stream_limit_s"] = to_seconds(stream_limit);
  const Duration disk_limit = std::min(first_probe_time, second_probe_time);
  result["disk_probe_s"] = {to_seconds(first_probe_time), to_seconds(second_probe_time)};
  result["disk_limit_s"] = to_seconds(disk_limit);
  result["disk_limit_logical_s"] = to_seconds(disk_limit) * static_cast<double>(logical_bytes) /
                                   static_cast<double>(std::max<uint64_t>(1, minimum_stored_bytes));
  return {};
}

}  // namespace

Status run_checkpoint_benchmark(CheckpointOptions options, nlohmann::ordered_json& result) {
  const double scale = options.workload.scale;
  const auto scale_count = [&](uint32_t& count, double full_count, uint32_t minimum) {
    if (count == 0)
      count = std::max(minimum, static_cast<uint32_t>(std::lround(full_count * std::min(scale, 1.0))));
  };
  scale_count(options.workload.client_count, 400, 2 * options.host_count);
  if (options.max_operation_count == 0) options.max_operation_count = options.uses_mounts ? 8 : 256;
  const WorkloadPlan plan = plan_workload(options.workload, fmt::format("/bench-{}", options.workload.seed));
  const Policy policy = choose_policy(options, plan);
  if (!options.config_path.empty()) return CheckpointRun(options, plan, policy, nullptr, result).run();

  scale_count(options.storage_count, 600,
              std::max(12U, policy.geometry.data_unit_count + 2 * policy.geometry.parity_unit_count));
  scale_count(options.meta_count, 5, 3);
  return run_on_local_cluster(std::move(options), plan, policy, result);
}

}  // namespace ridge
