// The commands that set up and run a cluster on real hosts.

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/allocator.h"
#include "cli/commands.h"
#include "cli/node_config_option.h"
#include "cli/table.h"
#include "config/cluster_files.h"
#include "config/quantities.h"
#include "config/settings.h"
#include "config/small_file.h"
#include "monitoring/node_monitor.h"
#include "node/process.h"
#include "node/storage_thread.h"
#include "runtime/real/host_load.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

// A real server has far more memory for each target than one of hundreds of processes on a host.
constexpr uint64_t kInitialTargetCacheBytes = 256 * kMiB;

struct NodeArguments {
  std::string name;
  std::optional<Address> address;
  std::optional<Address> http_address;
  std::string listen_host;
  std::string data_directory;
  bool should_format = false;
  std::string failure_domain;
  std::string pool_name;
  std::string media;
  std::vector<std::string> target_directories;
  std::optional<uint64_t> target_capacity_bytes;
};

struct InitArguments {
  std::string directory;
  std::vector<std::string> meta_addresses;
  ClusterFormat format;
  bool is_tls_disabled = false;
};

Result<NodeConfig> prepare_node(const GlobalOptions& global, const NodeArguments& arguments) {
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
  RIDGE_ASSIGN(NodeConfig config, load_selected_node_config(global));
  const auto override_setting = [](auto& setting, const auto& argument) {
    if (!argument.empty()) setting = argument;
  };
  config.node.release_unused_memory = release_unused_memory;
  override_setting(config.node.name, arguments.name);
  override_setting(config.node.listen_host, arguments.listen_host);
  override_setting(config.data_directory, arguments.data_directory);
  override_setting(config.failure_domain, arguments.failure_domain);
  override_setting(config.pool_name, arguments.pool_name);
  override_setting(config.media, arguments.media);
  override_setting(config.target_directories, arguments.target_directories);
  config.node.address = arguments.address.value_or(config.node.address);
  config.http_address = arguments.http_address.value_or(config.http_address);
  config.target.capacity_bytes = arguments.target_capacity_bytes.value_or(config.target.capacity_bytes);
  return config;
}

// `storage_thread_count` is zero for a metadata node.
BackgroundTaskFactory make_monitor(const NodeConfig& config, const NodeOptions& node,
                                   uint32_t storage_thread_count) {
  if (!config.is_http_enabled) return {};
  Address address = get_default_http_address(node.address);
  if (!config.http_address.host.empty()) address.host = config.http_address.host;
  if (config.http_address.port != 0) address.port = config.http_address.port;
  return [=, target_count = config.target_directories.size()] {
    return storage_thread_count == 0
               ? monitor_meta_node(node, address)
               : monitor_storage_server(node, storage_thread_count, target_count, address);
  };
}

// While requests queue for a CPU anyway, fuller rounds of Raft leave more of it to them. The node's own
// threads and short peaks do not count.
Duration get_round_interval() {
  constexpr int kIgnoredThreadCount = 16;
  constexpr double kMaxQueueLength = 10;
  constexpr Duration kIntervalPerQueuedThread = 4ms;
  thread_local HostLoad host_load(20ms);
  const double queue_length = std::min(host_load.get_queue_length(kIgnoredThreadCount), kMaxQueueLength);
  return std::chrono::duration_cast<Duration>(kIntervalPerQueuedThread * queue_length);
}

Result<ExitCode> run_meta(const GlobalOptions& global, const NodeArguments& arguments) {
  RIDGE_ASSIGN(const NodeConfig config, prepare_node(global, arguments));
  RIDGE_ASSIGN(MetaNodeOptions options, make_meta_node_options(config));
  options.replica.get_round_interval = get_round_interval;
  RIDGE_TRY(arguments.should_format ? format_meta_node(options, config.format)
                                    : run_meta_node(options, make_monitor(config, options.node, 0)));
  return ExitCode::kSuccess;
}

Result<ExitCode> run_storage(const GlobalOptions& global, const NodeArguments& arguments) {
  RIDGE_ASSIGN(const NodeConfig config, prepare_node(global, arguments));
  RIDGE_ASSIGN(const StorageServerOptions options, make_storage_server_options(config));
  RIDGE_ASSIGN(const uint32_t thread_count, get_storage_thread_count(options));
  RIDGE_TRY(run_storage_server(options, make_monitor(config, options.node, thread_count)));
  return ExitCode::kSuccess;
}

Result<ExitCode> run_init(const GlobalOptions& global, const InitArguments& arguments) {
  NodeConfig config{.format = arguments.format};
  config.target.cache_bytes = kInitialTargetCacheBytes;
  config.node.transport.is_tls_enabled = !arguments.is_tls_disabled;
  for (const std::string& text : arguments.meta_addresses) {
    const Result<Address> address = parse_node_address(text, kDefaultMetaPort);
    if (!address) return report_usage_error("--meta: " + address.error().message);
    config.node.meta_addresses.push_back(*address);
  }
  config.format.meta_nodes = make_initial_meta_nodes(config.node.meta_addresses);
  if (const auto format = complete_format(config.format); !format)
    return report_usage_error(format.error().message);

  RIDGE_TRY(create_config_directory(arguments.directory));
  RealRuntime runtime;
  const Runtime::Scope scope(runtime);
  RIDGE_TRY(create_cluster_files(arguments.directory, config));

  const std::string& directory = arguments.directory;
  const Json paths = {{"config", directory + "/" + kClientConfigName},
                      {"node_config", directory + "/" + kNodeConfigName},
                      {"secret_file", directory + "/" + kSecretFileName}};
  RIDGE_TRY(print_text(format_fields(paths, global.is_json)));
  if (global.is_json) return ExitCode::kSuccess;
  RIDGE_TRY(print_text(
      "\nCopy node.toml and cluster.secret to /etc/ridge on each server. Then:\n"
      "  on metadata host N, once:  ridge meta --name meta-N --data DIRECTORY --format\n"
      "  on metadata host N:        ridge meta --name meta-N --data DIRECTORY\n"
      "  on each storage host:      ridge storage --target DIRECTORY [--target DIRECTORY ...]\n"
      "To run them as systemd services instead, follow /usr/share/doc/ridgefs/docs/deployment.md\n"));
  return ExitCode::kSuccess;
}

void add_common_node_options(CLI::App& command, NodeArguments& arguments) {
  const auto parse_optional_port = [](std::string_view text) { return parse_node_address(text, 0); };
  describe_node_config_option(command);
  command.add_option("--name", arguments.name, "Name of this node, unique in the cluster");
  add_parsed_option(command, "--address", arguments.address, parse_optional_port,
                    "Where peers reach this node; thread i uses PORT + i")
      ->type_name("HOST[:PORT]");
  add_parsed_option(command, "--http", arguments.http_address, parse_optional_port,
                    "Where to serve metrics and the status page (default: loopback, PORT + 2000)")
      ->type_name("HOST[:PORT]");
  command.add_option("--listen-host", arguments.listen_host,
                     "Host to listen on (default: that of --address)");
}

void add_server_processes(CommandLine& command_line) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& meta =
      command_line.add_command("meta", "Run a metadata node", bind_arguments(run_meta, arguments));
  add_common_node_options(meta, *arguments);
  meta.add_option("--data", arguments->data_directory, "Data directory")->type_name("DIR");
  meta.add_flag("--format", arguments->should_format,
                "Format the data directory for a new cluster, and exit; never use it to replace a lost disk");

  CLI::App& storage =
      command_line.add_command("storage", "Run a storage server", bind_arguments(run_storage, arguments));
  add_common_node_options(storage, *arguments);
  storage
      .add_option("--target", arguments->target_directories, "Directory on one disk; repeat it for each disk")
      ->type_name("DIR");
  storage.add_option("--failure-domain", arguments->failure_domain, "Host or rack (default: the name)");
  storage
      .add_option("--pool", arguments->pool_name, "Pool of the targets (default: the cluster's default pool)")
      ->type_name("NAME");
  storage
      .add_option("--media", arguments->media,
                  "flash or disk (default: disk if the kernel reports a physical rotating disk)")
      ->type_name("KIND");
  add_parsed_option(storage, "--capacity", arguments->target_capacity_bytes, parse_size,
                    "Capacity of each target (default: its file system)")
      ->type_name("SIZE");
}

void add_init_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<InitArguments>();
  ClusterFormat& format = arguments->format;
  CLI::App& command = command_line.add_command(
      "init", "Write the secret and the configuration of a new cluster", bind_arguments(run_init, arguments));
  command.add_option("DIR", arguments->directory, "Output directory")->required();
  command.add_option("--meta", arguments->meta_addresses, "Metadata nodes, separated by commas")
      ->type_name("HOST[:PORT]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  add_count_option(command, "--domains", format.domain_count, 1, UINT32_MAX,
                   "Failure domains (storage hosts or racks); it selects the default policy")
      ->required();
  add_count_option(command, "--meta-threads", format.thread_count, 1, kMaxMetaThreadCount,
                   "Threads per metadata node (default: 4)");
  add_count_option(command, "--shards", format.shard_count, 1, kMaxShardCount,
                   "Metadata shards (default: 12 per thread up to 256, at least 2 per thread)");
  add_count_option(command, "--replicas", format.replica_count, 1, UINT8_MAX,
                   "Replicas per shard (default: 5 with five or more nodes, otherwise 3)");
  command.add_flag("--no-tls", arguments->is_tls_disabled,
                   "Do not encrypt traffic; only for a trusted network");
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  add_init_command(command_line);
  add_server_processes(command_line);
}

}  // namespace ridge
