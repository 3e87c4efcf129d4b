#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/table.h"
#include "config/quantities.h"
#include "layout/pools.h"
#include "local/local_cluster.h"
#include "root/format.h"

namespace ridge {
namespace {

constexpr uint64_t kMinTargetCapacityBytes = 4 * kMiB;

struct LocalArguments {
  std::string directory;
  std::vector<std::string> node_names;
  LocalClusterOptions options;
};

using LocalHandler = std::function<Status(const GlobalOptions&, const LocalArguments&)>;

Status start_cluster(const GlobalOptions& global, const LocalArguments& arguments) {
  RIDGE_ASSIGN(const LocalCluster cluster, LocalCluster::start(arguments.directory, arguments.options));
  const size_t meta_count = std::ranges::count(cluster.get_nodes(), NodeRole::kMeta, &LocalNode::role);
  const size_t storage_count = cluster.get_nodes().size() - meta_count;
  const std::string page_url =
      fmt::format("http://{}/", format_address(cluster.get_nodes().front().http_address));
  if (global.is_json) {
    return print_text(format_fields({{"config", cluster.get_config_path()},
                                     {"meta_count", meta_count},
                                     {"storage_count", storage_count},
                                     {"status_page", page_url}},
                                    true));
  }
  return print_text(fmt::format(
      "{} metadata nodes and {} storage servers are ready; set RIDGE_CONFIG={}\nstatus page: {}\n",
      meta_count, storage_count, escape_for_terminal(cluster.get_config_path()), page_url));
}

Status stop_cluster(const GlobalOptions&, const LocalArguments& arguments) {
  RIDGE_ASSIGN(LocalCluster cluster, LocalCluster::open(arguments.directory));
  return cluster.stop();
}

Status list_nodes(const GlobalOptions& global, const LocalArguments& arguments) {
  RIDGE_ASSIGN(const LocalCluster cluster, LocalCluster::open(arguments.directory));
  std::vector<Json> rows;
  for (const LocalNode& node : cluster.get_nodes()) {
    RIDGE_ASSIGN(const std::optional<DetachedProcess> process, cluster.find_process(node));
    Json row = {{"name", node.name},
                {"role", node.role == NodeRole::kMeta ? "meta" : "storage"},
                {"pid", process ? Json(process->get_pid()) : Json()},
                {"state", !process               ? "stopped"
                          : process->is_paused() ? "paused"
                                                 : "running"},
                {"address", format_address(node.address)},
                {"data_directory", node.data_directory}};
    if (global.is_json) row["http_address"] = format_address(node.http_address);
    if (global.is_json)
      row["failure_domain"] = node.failure_domain.empty() ? Json() : Json(node.failure_domain);
    if (global.is_json) row["pool"] = node.pool_name.empty() ? Json() : Json(node.pool_name);
    if (global.is_json) row["log"] = node.log_path;
    rows.push_back(std::move(row));
  }
  return print_text(format_rows(rows, global.is_json));
}

Result<uint64_t> parse_target_capacity(std::string_view text) {
  RIDGE_ASSIGN(const uint64_t capacity_bytes, parse_size(text));
  if (capacity_bytes == 0 || capacity_bytes >= kMinTargetCapacityBytes) return capacity_bytes;
  return make_error(ErrorCode::kInvalidArgument, "the capacity '{}' is below the minimum of 4MiB", text);
}

Result<LocalPool> parse_pool(std::string_view text) {
  const size_t colon_index = text.find(':');
  if (colon_index == std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument, "the pool '{}' is not NAME:COUNT, such as flash:12", text);
  LocalPool pool{std::string(text.substr(0, colon_index))};
  RIDGE_TRY(validate_pool_name(pool.name));
  RIDGE_ASSIGN(pool.server_count, parse_count(text.substr(colon_index + 1), 1, kMaxLocalStorageCount));
  return pool;
}

CLI::App& add_local_command(CommandLine& command_line, const std::string& name,
                            const std::string& description, const std::shared_ptr<LocalArguments>& arguments,
                            LocalHandler handler) {
  CLI::App& command = command_line.add_command(
      "local " + name, description, [arguments, handler](const GlobalOptions& global) -> Result<ExitCode> {
        RIDGE_TRY(handler(global, *arguments));
        return ExitCode::kSuccess;
      });
  command.add_option("DIR", arguments->directory, "Directory of the cluster")->required();
  return command;
}

void add_up_options(CLI::App& command, LocalClusterOptions& options) {
  const auto add_count = [&](const char* name, std::optional<uint32_t>& count, uint32_t maximum,
                             const char* help) { add_count_option(command, name, count, 1, maximum, help); };
  add_count("--storage", options.storage_count, kMaxLocalStorageCount, "Storage servers (default: 12)");
  const auto add_pools = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      Result<LocalPool> pool = parse_pool(text);
      if (!pool) throw CLI::ValidationError("--pool", pool.error().message);
      options.pools.push_back(std::move(*pool));
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--pool", add_pools, "A pool and its servers; repeat it. The first is the default pool")
      ->type_name("NAME:COUNT")
      ->allow_extra_args(false)
      ->excludes("--storage");
  add_count("--group-size", options.placement_group_size, kMaxLocalStorageCount,
            "Servers in a placement group (default: 25, or 60 with 8+3)");
  add_count("--meta", options.meta_count, kMaxLocalMetaCount, "Metadata nodes (default: 3)");
  add_count("--domains", options.domain_count, kMaxLocalStorageCount,
            "Failure domains rack-0, rack-1 and so on (default: one for each server)");
  add_count("--targets", options.targets_per_server, kMaxLocalTargetsPerServer,
            "Targets per server (default: 1)");
  add_count("--meta-threads", options.meta_thread_count, kMaxMetaThreadCount,
            "Threads per metadata node (default: 1 to 4, by the core count)");
  add_count("--shards", options.shard_count, kMaxShardCount,
            "Metadata shards (default: two per thread, at least 16)");
  command.add_flag("--tls", options.is_tls_on_loopback_enabled,
                   "Use TLS also on loopback, for the nodes and for clients of DIR/ridge.toml");
  add_parsed_option(command, "--capacity", options.target_capacity_bytes, parse_target_capacity,
                    "Capacity of each target (default: the whole file system)")
      ->type_name("SIZE");
  add_parsed_option(command, "--cache", options.target_cache_bytes, parse_size,
                    "Memory of each target for blobs that await resync (default: 8MiB to 256MiB)")
      ->type_name("SIZE");
  add_parsed_option(command, "--failure-delay", options.failure_delay, parse_positive_duration,
                    "How long a node is down before its data is rebuilt (default: 60s)")
      ->type_name("DURATION");
  add_parsed_option(command, "--timeout", options.ready_timeout, parse_positive_duration,
                    "How long to wait until the cluster is ready (default: 2m)")
      ->type_name("DURATION");
}

}  // namespace

void add_local_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<LocalArguments>();
  command_line.add_group("local", "Run a cluster on this machine");
  add_up_options(
      add_local_command(command_line, "up", "Format or restart the cluster, and write DIR/ridge.toml",
                        arguments, start_cluster),
      arguments->options);
  add_local_command(command_line, "down", "Stop all nodes and keep their data", arguments, stop_cluster);
  add_local_command(command_line, "list", "List the nodes", arguments, list_nodes);

  using NodeAction = Status (LocalCluster::*)(const std::vector<std::string>&);
  const auto add_node_action = [&](const char* name, const char* description, NodeAction action) {
    const auto run_action = [action](const GlobalOptions&, const LocalArguments& parsed) -> Status {
      RIDGE_ASSIGN(LocalCluster cluster, LocalCluster::open(parsed.directory));
      return (cluster.*action)(parsed.node_names);
    };
    add_local_command(command_line, name, description, arguments, run_action)
        .add_option("NODE", arguments->node_names, "Nodes, such as storage-0 or meta-0")
        ->required();
  };
  add_node_action("kill", "Send SIGKILL to nodes", &LocalCluster::kill_nodes);
  add_node_action("pause", "Send SIGSTOP to nodes", &LocalCluster::pause_nodes);
  add_node_action("resume", "Send SIGCONT to nodes", &LocalCluster::resume_nodes);
  add_node_action("start", "Start stopped nodes", &LocalCluster::start_nodes);
  add_node_action("wipe", "Kill nodes and empty their disks", &LocalCluster::wipe_nodes);
}

}  // namespace ridge
