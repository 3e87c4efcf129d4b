// status, df and resync.

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/server_summary.h"
#include "cli/table.h"
#include "cli/wait_report.h"

namespace ridge {
namespace {

// The time between the two samples of the resync rate, which are only taken while there is a backlog.
constexpr Duration kRateSampleInterval = 200ms;

struct WaitArguments : FileArguments {
  std::optional<Duration> timeout;
};

uint64_t get_queue_length(const FileCounts& counts) {
  return counts.exposed_queue_length + counts.redundant_queue_length;
}

std::string summarize_safety(const ShardStatus& status, bool is_resync_paused) {
  const FileCounts& counts = status.counts;
  std::vector<std::string> problems;
  const auto add_problem = [&](uint64_t file_count, std::string_view description) {
    if (file_count > 0) problems.push_back(fmt::format("{} {}", file_count, description));
  };
  add_problem(counts.lost_file_count, "lost");
  add_problem(status.outage_counts.unavailable_file_count, "unavailable");
  add_problem(counts.unprotected_file_count, "unprotected");
  add_problem(counts.degraded_file_count, "degraded");
  if (problems.empty()) return fmt::format("all {} files are protected", counts.file_count);
  return fmt::format("of {} files, {}{}", counts.file_count, fmt::join(problems, ", "),
                     is_resync_paused ? "; resync is paused" : "");
}

// Adds its members to `object`.
Task<Status> describe_resync(ClusterConnection& connection, const ShardStatus& status, Json& object) {
  const uint64_t queue_length = get_queue_length(status.counts);
  object.update({{"queued_file_count", queue_length},
                 {"unplaceable_file_count", status.counts.unplaceable_file_count},
                 {"repairing_file_count", status.counts.repairing_file_count},
                 {"oldest_queued_age_s", to_seconds(status.oldest_queue_age)},
                 {"resync_bytes_per_second", 0},
                 {"resync_time_left_s", queue_length == 0 ? Json(0) : Json()},
                 {"resync_written_bytes", status.statistics.written_bytes},
                 {"repaired_bytes", status.statistics.repaired_bytes}});
  if (queue_length == 0 || connection.get_settings().is_resync_paused) co_return {};
  const TimePoint start_time = get_time();
  co_await sleep_for(kRateSampleInterval);
  RIDGE_CO_ASSIGN(const ShardStatus later, co_await get_file_status(connection, StatusDetail::kCounters));
  const double elapsed_s = to_seconds(get_time() - start_time);
  // The statistics of a shard restart with each leader, so they can fall.
  const uint64_t written_bytes = std::max(later.statistics.written_bytes, status.statistics.written_bytes) -
                                 status.statistics.written_bytes;
  object["resync_bytes_per_second"] = static_cast<uint64_t>(static_cast<double>(written_bytes) / elapsed_s);
  if (const uint64_t later_length = get_queue_length(later.counts); later_length < queue_length) {
    object["resync_time_left_s"] =
        elapsed_s * static_cast<double>(queue_length) / static_cast<double>(queue_length - later_length);
  }
  co_return {};
}

Json describe_space(const GetClusterStatusReply& cluster, const FileCounts& counts) {
  const StorageSummary total = summarize_cluster(cluster);
  return {{"logical_bytes", counts.logical_bytes},
          {"stored_bytes", total.stored_bytes},
          {"referenced_bytes", counts.stored_bytes},
          {"available_bytes", total.available_bytes},
          {"capacity_bytes", total.capacity_bytes}};
}

Json describe_nodes(const GetClusterStatusReply& cluster) {
  Json object = {{"server_count", cluster.map.servers.size()},
                 {"down_servers", Json::array()},
                 {"failed_servers", Json::array()},
                 {"down_meta_nodes", Json::array()},
                 {"mass_outage", cluster.is_mass_outage}};
  const std::vector<StorageSummary> servers = summarize_servers(cluster);
  for (size_t index = 0; index < servers.size(); ++index) {
    const std::string_view state = servers[index].get_state();
    if (state != "up") object[fmt::format("{}_servers", state)].push_back(cluster.map.servers[index].name);
  }
  for (const MetaNodeInfo& node : cluster.map.meta_nodes) {
    if (!node.is_up && !node.is_removed) object["down_meta_nodes"].push_back(node.name);
  }
  return object;
}

Task<Result<ExitCode>> run_status(ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const GetClusterStatusReply cluster, co_await fetch_cluster_status(connection));
  RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection));
  const FileCounts& counts = status.counts;
  Json object = {
      {"summary", summarize_safety(status, cluster.settings.is_resync_paused)},
      {"file_count", counts.file_count},
      {"stale_file_count", counts.stale_file_count},
      {"unprotected_file_count", counts.unprotected_file_count},
      {"unprotected_bytes", counts.unprotected_bytes},
      {"degraded_file_count", counts.degraded_file_count},
      {"unavailable_file_count", status.outage_counts.unavailable_file_count},
      {"lost_file_count", counts.lost_file_count},
      {"counts_are_lower_bounds", status.outage_counts.is_partial || status.unchecked_target_count > 0},
      {"resync_paused", cluster.settings.is_resync_paused}};
  RIDGE_CO_TRY(co_await describe_resync(connection, status, object));
  object.update(describe_space(cluster, counts));
  object["pending_deletion_count"] = counts.pending_deletion_count;
  object.update(describe_nodes(cluster));
  // Scripts read the status through a pipe, so only a terminal gets the text form.
  const bool is_text = !context.is_json && context.output.is_terminal();
  context.output.write(is_text || context.is_json ? format_fields(object, context.is_json)
                                                  : object.dump(2) + '\n');
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_df(ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const GetClusterStatusReply cluster, co_await fetch_cluster_status(connection));
  RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection, StatusDetail::kCounters));
  Json object = describe_space(cluster, status.counts);
  object["file_count"] = status.counts.file_count;
  context.output.write(format_rows({object}, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_resync_status(ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection, StatusDetail::kCounters));
  Json object = {{"paused", connection.get_settings().is_resync_paused},
                 {"stale_file_count", status.counts.stale_file_count}};
  RIDGE_CO_TRY(co_await describe_resync(connection, status, object));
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

Task<Status> wait_for_file(FileBatch& batch, const StoreEntry& entry) {
  const Result<WaitOutcome> outcome = co_await batch.get_session().get_file_admin().wait_for_resync(
      entry.attributes.inode_id, batch.get_deadline());
  if (outcome.has_error_code(ErrorCode::kStaleHandle)) co_return {};  // It was removed meanwhile.
  if (!outcome) co_return outcome.error();
  switch (*outcome) {
    case WaitOutcome::kProtected:
      batch.get_report().add_success(get_file_name(entry), "in sync");
      break;
    case WaitOutcome::kPending:
      batch.stop(make_error(ErrorCode::kTimeout, "timeout: {} is not yet protected", entry.text));
      break;
    case WaitOutcome::kLost:
      co_return make_error(ErrorCode::kDataUnavailable, "some bytes are lost; see 'ridge lost list'");
    case WaitOutcome::kUnplaceable:
      co_return make_error(ErrorCode::kNoSpace,
                           "cannot be placed: too few failure domains are up, or they have no space");
  }
  co_return {};
}

Task<Status> wait_for_files(FileBatch& batch) {
  return batch.visit_entries({.is_recursive = true}, std::bind_front(wait_for_file, std::ref(batch)));
}

Result<ExitCode> run_resync_wait(const GlobalOptions& global, const WaitArguments& arguments) {
  if (arguments.paths.empty() && arguments.list_path.empty()) {
    return run_cluster_command(global, std::bind_front(run_cluster_wait, wait_for_resync), arguments.timeout);
  }
  return FileBatch::run(global, arguments, {.is_quiet = true, .timeout = arguments.timeout}, wait_for_files);
}

}  // namespace

void add_status_commands(CommandLine& command_line) {
  add_cluster_command(command_line, "status", "Show whether all data is safe now", run_status);
  add_cluster_command(command_line, "df", "Show used and available space", run_df);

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
