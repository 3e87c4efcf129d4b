#include "cli/bench_command.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <random>

#include "bench/checkpoint.h"
#include "bench/load_generator.h"
#include "bench/posix_load_generator.h"
#include "cli/output.h"
#include "config/quantities.h"

namespace ridge {
namespace {

struct BenchOptions {
  CheckpointOptions checkpoint;
  std::string workload_name;
  std::optional<uint64_t> seed;
};

const std::map<std::string, Workload>& get_workloads() {
  static const std::map<std::string, Workload> workloads{
      {"small", Workload::kSmall},   {"large", Workload::kLarge},   {"rewrite", Workload::kRewrite},
      {"shared", Workload::kShared}, {"steady", Workload::kSteady}, {"metadata", Workload::kMetadata}};
  return workloads;
}

Result<uint64_t> parse_seed(std::string_view text) {
  if (uint64_t seed = 0; absl::SimpleAtoi(std::string(text), &seed)) return seed;
  return make_error(ErrorCode::kInvalidArgument, "invalid seed '{}': expected a decimal integer", text);
}

// Adds an option whose values are the keys of `choices`.
template <typename Value>
void add_choice_option(CLI::App& command, const std::string& name, Value& value,
                       const std::map<std::string, Value>& choices, const std::string& description) {
  const auto store = [&value, choices](const std::string& text) { value = choices.at(text); };
  command.add_option_function<std::string>(name, store, description)->check(CLI::IsMember(choices));
}

Result<ExitCode> run_checkpoint(const GlobalOptions& global, const BenchOptions& bench_options) {
  CheckpointOptions options = bench_options.checkpoint;
  options.config_path = global.config_path;
  options.workload.workload = get_workloads().at(bench_options.workload_name);
  options.workload.seed = bench_options.seed.value_or(std::random_device()());
  if (options.host_index >= options.host_count)
    return report_usage_error("--host-index must be below --hosts");
  if (options.host_count > 1 && (options.config_path.empty() || !bench_options.seed)) {
    return report_usage_error("--hosts needs --config, and the same --seed on every host");
  }
  if (options.fault != Fault::kNone && !options.config_path.empty()) {
    return report_usage_error("--fault applies only to a cluster that the benchmark starts; omit --config");
  }
  if (!options.config_path.empty() &&
      (options.target_cache_bytes || options.resync_share_percent || !options.client_settings.empty() ||
       options.is_tls_on_loopback_enabled || options.target_capacity_bytes)) {
    return report_usage_error(
        "--tls, --capacity, --cache, --resync-share and --client-setting apply only to a cluster that the "
        "benchmark starts; "
        "omit --config");
  }
  if (options.workload.workload == Workload::kRewrite && options.workload.burst_count > 1)
    return report_usage_error("--bursts does not apply to the workload 'rewrite'");
  if (options.workload.workload == Workload::kShared && options.workload.uses_rename)
    return report_usage_error("--rename does not apply to the workload 'shared'");
  if (options.has_analyst_host && options.host_count < 2)
    return report_usage_error("--analyst-host needs at least 2 --hosts");
  if (options.is_verify_only && (options.config_path.empty() || !bench_options.seed))
    return report_usage_error("--verify-only needs --config, and the --seed of a run with --keep-files");
  if (options.keeps_files && options.config_path.empty())
    return report_usage_error("--keep-files needs --config");
  if (options.workload.record_size == 0 || options.max_byte_count == 0) {
    return report_usage_error("--record-size and --window must be positive");
  }
  Json result{{"workload", bench_options.workload_name}, {"seed", options.workload.seed}};
  RIDGE_TRY(run_checkpoint_benchmark(std::move(options), result));
  fmt::print("{}\n", format_json(result));
  if (result["wrong_read_count"] == 0) return ExitCode::kSuccess;
  print_error("some reads returned wrong bytes, so the result is void");
  return ExitCode::kFailure;
}

Result<ExitCode> run_client(const GlobalOptions& global, const std::string& mount_point) {
  MessageChannel channel(STDIN_FILENO);
  RIDGE_TRY(mount_point.empty() ? serve_benchmark_commands(global.config_path, channel)
                                : serve_posix_commands(mount_point, channel));
  return ExitCode::kSuccess;
}

}  // namespace

void add_bench_command(CommandLine& command_line) {
  command_line.add_group("bench", "Measure performance");
  // An empty group hides the command, which only `bench checkpoint` runs.
  const auto mount_point = std::make_shared<std::string>();
  command_line
      .add_command("bench client", "One client process of a benchmark",
                   bind_arguments(run_client, mount_point))
      .group("")
      ->add_option("--mount-point", *mount_point);

  auto bench_options = std::make_shared<BenchOptions>();
  CheckpointOptions& options = bench_options->checkpoint;
  CLI::App& command = command_line.add_command(
      "bench checkpoint",
      "Write a checkpoint burst, wait until it is protected, destroy servers and verify it. Prints one JSON "
      "object. "
      "Starts its own cluster unless --config names one",
      [bench_options](const GlobalOptions& global) { return run_checkpoint(global, *bench_options); });
  command.add_option("--workload", bench_options->workload_name, "The burst")
      ->required()
      ->check(CLI::IsMember(get_workloads()));
  add_count_option(command, "-N", options.data_mirror_count, 1, kMaxDataMirrorCount, "Data mirrors");
  add_parsed_option(command, "--ec", options.geometry, parse_geometry, "Parity for each data mirror, as K+P");
  add_choice_option(command, "--sync", options.sync_mode,
                    {{"delayed", SyncMode::kDelayed}, {"immediate", SyncMode::kImmediate}},
                    "When mirrors and parity are written");
  command
      .add_option("--scale", options.workload.scale,
                  "Multiplies the file counts, and below 1 the process counts")
      ->check(CLI::Range(1e-6, 1000.0));
  add_count_option(command, "--storage", options.storage_count, 1, 2000, "Storage servers (600 at scale 1)");
  add_count_option(command, "--meta", options.meta_count, 1, 31, "Metadata nodes (5 at scale 1)");
  add_count_option(command, "--clients", options.workload.client_count, 1, 4000,
                   "Client processes on all hosts (400 at scale 1)");
  command.add_flag("--tls", options.is_tls_on_loopback_enabled,
                   "Use TLS although the cluster is on loopback");
  add_choice_option(command, "--interface", options.uses_mounts, {{"native", false}, {"mount", true}},
                    "The client library, or one mount for each client (default: native)");
  add_count_option(command, "--bursts", options.workload.burst_count, 1, 1000,
                   "Bursts in a row; the result is that of the last (default: 1; 5 for `steady`)");
  add_parsed_option(command, "--idle", options.idle_period, parse_duration,
                    "Time without writes between two bursts");
  add_parsed_option(command, "--capacity", options.target_capacity_bytes, parse_size,
                    "Of each target (default: the whole file system)");
  add_parsed_option(command, "--seed", bench_options->seed, parse_seed,
                    "Selects sizes and contents (default: random)");
  command.add_option("--directory", options.directory,
                     "Where the cluster's data goes (default: the working directory)");
  add_count_option(command, "--depth", options.max_operation_count, 1, 16384,
                   "Files that a client has in progress (default: 256; 8 through a mount)");
  add_parsed_option(command, "--window", options.max_byte_count, parse_size,
                    "Bytes that a client has in progress");
  add_count_option(command, "--resync-share", options.resync_share_percent, 0, 10000,
                   "Percent of the clients' bytes that resync may write during a burst; 0 puts resync first");
  add_parsed_option(command, "--cache", options.target_cache_bytes, parse_size,
                    "Memory of each target for blobs that await resync");
  command.add_option("--client-setting", options.client_settings,
                     "A line for the clients' ridge.toml, such as 'immediate_above=\"1MiB\"'; repeatable");
  command.add_flag("--single-directory", options.workload.is_single_directory,
                   "Put all files of a burst in one directory");
  command.add_flag("--rename", options.workload.uses_rename,
                   "Write each whole file of a burst under a temporary name, and then rename it");
  add_parsed_option(command, "--record-size", options.workload.record_size, parse_size,
                    "Of the `shared` workload");
  add_count_option(command, "--preload", options.workload.preloaded_file_count, 0, UINT32_MAX,
                   "Files to store before the burst");
  add_parsed_option(command, "--preload-size", options.workload.preloaded_file_size, parse_size,
                    "Of each preloaded file (default: 64 bytes)");
  add_choice_option(command, "--fault", options.fault,
                    {{"kill-storage", Fault::kKillStorage},
                     {"pause-storage", Fault::kPauseStorage},
                     {"kill-meta", Fault::kKillMeta},
                     {"pause-meta", Fault::kPauseMeta}},
                    "Takes one node out until the burst is durable");
  add_parsed_option(command, "--fault-delay", options.fault_delay, parse_duration,
                    "From the start of the burst");
  add_count_option(command, "--analyst-rate", options.analyst_reads_per_second, 1, 100'000,
                   "Reads a second of the analysts on all hosts (default: 500)");
  command.add_flag("--verify-each-burst", options.verifies_each_burst,
                   "In steady: protect each burst before the next, and read it back before its deletion");
  command.add_flag("--keep-files", options.keeps_files, "Leave the files in the cluster of --config");
  command.add_flag("--verify-only", options.is_verify_only,
                   "Only read back the files that a run with --keep-files and the same options left");
  add_count_option(command, "--hosts", options.host_count, 1, 1000, "Hosts that run this command together");
  command.add_flag("--analyst-host", options.has_analyst_host,
                   "The last host runs the only analyst, and no writers");
  add_count_option(command, "--host-index", options.host_index, 0, 999, "Of this host, from 0");
}

}  // namespace ridge
