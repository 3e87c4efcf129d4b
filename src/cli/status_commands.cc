// status, df, pool and resync.

#include <unistd.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/file_wait.h"
#include "cli/table.h"
#include "cli/wait_report.h"
#include "config/client_config.h"
#include "report/cluster_description.h"
#include "report/pool_description.h"
#include "report/server_summary.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

struct WaitArguments : FileArguments {
  std::optional<Duration> timeout;
};

std::string format_status(const Json& status) {
  const auto get_text = [&](const char* key) { return format_value(key, status.at(key)); };
  const std::string progress =
      status.at("resync_paused")
          ? "paused"
          : fmt::format("{}/s, {} s left", format_size(status.at("resync_bytes_per_second")),
                        status.at("resync_time_left_s").is_null() ? "?" : get_text("resync_time_left_s"));
  std::string disk_lines;
  for (const Json& disk : status.at("failed_disks")) {
    disk_lines += fmt::format("failed disk  {} of {} (target {}): {}\n",
                              format_value("", disk.at("directory")), format_value("", disk.at("server")),
                              format_value("", disk.at("target_id")), format_value("", disk.at("reason")));
  }
  std::string pool_lines;
  for (const Json& pool : status.at("pools")) {
    pool_lines += fmt::format("pool         {}: {} stored, {} available; placement groups: {}\n",
                              format_value("", pool.at("name")), format_size(pool.at("stored_bytes")),
                              format_size(pool.at("available_bytes")),
                              format_value("", pool.at("placement_group_count")));
  }
  return fmt::format(
      "{}\n\n"
      "unprotected  {} files, {}; the oldest has waited {} s\n"
      "resync       {} files queued, {} cannot be placed; {}\n"
      "damaged      {} files degraded, {} unavailable, {} lost, {} with a failed save\n"
      "servers      {}; down: {}; failed: {}; slow: {}; half-connected: {}; in maintenance: {}\n{}"
      "metadata     down: {}; low on disk space: {}; shards that do not answer: {}\n"
      "space        {} of files, {} stored, {} available\n{}"
      "lifecycle    {} files to convert, {} failing; {} converted, {} expired\n"
      "exposure     at most {:.1f}% of the losses of 6 servers at once lose a file; {} chunks are "
      "displaced\n",
      get_text("summary"), get_text("unprotected_file_count"), get_text("unprotected_bytes"),
      get_text("oldest_queued_age_s"), get_text("queued_file_count"), get_text("unplaceable_file_count"),
      progress, get_text("degraded_file_count"), get_text("unavailable_file_count"),
      get_text("lost_file_count"), get_text("failed_save_file_count"), get_text("server_count"),
      get_text("down_servers"), get_text("failed_servers"), get_text("slow_servers"),
      get_text("half_connected_servers"), get_text("maintenance_servers"), disk_lines,
      get_text("down_meta_nodes"), get_text("low_space_meta_nodes"), get_text("unavailable_shards"),
      get_text("logical_bytes"), get_text("stored_bytes"), get_text("available_bytes"), pool_lines,
      get_text("lifecycle_unconverted_file_count"), get_text("lifecycle_failing_file_count"),
      get_text("lifecycle_converted_file_count"), get_text("lifecycle_expired_file_count"),
      100 * status.at("six_server_loss_probability").get<double>(), get_text("displaced_chunk_count"));
}

Task<Result<ExitCode>> fetch_status(Json& status, ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const ClusterView cluster, co_await fetch_cluster_view(connection));
  RIDGE_CO_TRY(co_await describe_cluster(connection, cluster, status));
  co_return ExitCode::kSuccess;
}

// Returns the configured addresses at which no metadata node answers, or one whose log disk hangs.
Task<std::vector<std::string>> list_silent_meta_nodes(const ConnectionOptions& options) {
  RpcClient client(options.key, options.transport);
  std::vector<Task<Result<FindLeaderReply>>> calls;
  calls.reserve(options.meta_addresses.size());
  for (const Address& address : options.meta_addresses)
    calls.push_back(client.call(address, kNodeRoute, FindLeaderRequest{}, {.timeout = 1s}));
  const std::vector<Result<FindLeaderReply>> replies = co_await when_all(std::move(calls));
  std::vector<std::string> addresses;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index] || replies[index]->is_log_stalled)
      addresses.push_back(format_address(options.meta_addresses[index]));
  }
  co_return addresses;
}

Result<ExitCode> run_status(const GlobalOptions& global) {
  const Result<ConnectionOptions> options = load_client_config(global.config_path);
  Json status;
  Result<ExitCode> result = run_cluster_command(global, std::bind_front(fetch_status, std::ref(status)));
  if (options && !result && is_outage(result.error())) {
    status = {{"summary", "unknown: the root group does not answer"},
              {"counts_are_lower_bounds", true},
              {"unavailable_shards", {0}},
              {"down_meta_nodes", RealRuntime().run(list_silent_meta_nodes(*options))}};
  } else if (!result) {
    return result;
  }
  // Scripts read the status through a pipe, so only a terminal gets the text form.
  if (global.is_json) {
    RIDGE_TRY(print_text(format_json(status) + '\n'));
  } else if (::isatty(STDOUT_FILENO) == 0) {
    RIDGE_TRY(print_text(status.dump(2, ' ', false, Json::error_handler_t::replace) + '\n'));
  } else {
    RIDGE_TRY(print_text(result ? format_status(status) : format_fields(status, false)));
  }
  if (!result || status["unavailable_shards"].empty()) return result;
  return make_error(
      ErrorCode::kUnreachable,
      "metadata shards {} do not answer, so their files are not counted; see 'ridge metadata replicas'",
      format_value("", status["unavailable_shards"]));
}

Task<Result<ExitCode>> run_df(ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const ClusterView cluster, co_await fetch_cluster_view(connection));
  RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection));
  Json object = describe_space(cluster, co_await fetch_root_policy(connection), status.counts);
  object["file_count"] = status.counts.file_count;
  const std::vector<Json> pools = list_pool_rows(cluster);
  if (context.is_json) object["pools"] = pools;
  context.output.write(format_rows({object}, context.is_json));
  if (!context.is_json && pools.size() > 1) context.output.write('\n' + format_rows(pools, false));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_pool_list(ClusterContext context) {
  RIDGE_CO_ASSIGN(const ClusterView cluster, co_await fetch_cluster_view(context.session.get_connection()));
  context.output.write(format_rows(list_pool_rows(cluster), context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_resync_status(ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection));
  Json object = {{"paused", connection.get_settings().is_resync_paused},
                 {"stale_file_count", status.counts.stale_file_count}};
  RIDGE_CO_TRY(co_await describe_resync(connection, {status}, object));
  object["exposed_file_count"] = status.counts.exposed_queue_length;
  object["retrying_file_count"] = status.counts.retrying_file_count;
  object["running_task_count"] = status.running_task_count;
  object["exposure_p99_s"] = to_seconds(get_quantile(status.statistics.exposure, 0.99));
  context.output.write(format_fields(object, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> change_resync(bool is_paused, ClusterContext context) {
  RIDGE_CO_TRY(co_await set_resync_paused(context.session.get_connection(), is_paused));
  if (context.is_json) context.output.write_json({{"result", "ok"}, {"paused", is_paused}});
  co_return ExitCode::kSuccess;
}

Result<ExitCode> run_resync_wait(const GlobalOptions& global, const WaitArguments& arguments) {
  if (arguments.paths.empty() && arguments.list_path.empty()) {
    return run_cluster_command(global, std::bind_front(run_cluster_wait, wait_for_resync), arguments.timeout);
  }
  return FileBatch::run(
      global, arguments,
      {.is_quiet = true, .timeout = arguments.timeout, .works_without_key = true, .requires_operand = true},
      wait_for_files);
}

}  // namespace

void add_status_commands(CommandLine& command_line) {
  command_line.add_command("status", "Show whether all data is safe now", run_status);
  add_cluster_command(command_line, "df", "Show used and available space", run_df);
  command_line.add_group("pool", "Sets of targets, such as flash and disks");
  add_cluster_command(command_line, "pool list", "List the pools and their space", run_pool_list);

  command_line.add_group("resync", "Control background resync");
  add_cluster_command(command_line, "resync pause", "Pause background resync; repair continues",
                      std::bind_front(change_resync, true));
  add_cluster_command(command_line, "resync resume", "Resume background resync",
                      std::bind_front(change_resync, false));
  add_cluster_command(command_line, "resync status", "Show the backlog and the rate", run_resync_status);
  const auto arguments = std::make_shared<WaitArguments>();
  CLI::App& wait = command_line.add_command(
      "resync wait", "Wait until all that was saved, in the cluster or below PATHs, is protected",
      bind_arguments(run_resync_wait, arguments));
  add_file_options(wait, *arguments, {.is_quiet = true});
  add_timeout_option(wait, arguments->timeout);
}

}  // namespace ridge
