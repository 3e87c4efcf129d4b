#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "admin/cluster_admin.h"
#include "backup/comparison.h"
#include "backup/create.h"
#include "backup/restore.h"
#include "backup/verification.h"
#include "cli/commands.h"
#include "cli/node_config_option.h"
#include "cli/replica_survey.h"
#include "cli/session.h"
#include "cli/table.h"
#include "config/client_config.h"
#include "config/node_config.h"
#include "config/quantities.h"
#include "node/process.h"
#include "node/server_connection.h"
#include "report/text.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

struct BackupArguments {
  RestoreOptions restore;  // All commands use its path.
  std::string newer_backup_path;
  std::string node_name;
  std::string data_directory;
  bool are_disks_current = false;
};

Result<ExitCode> print_summary(const GlobalOptions& global, const std::string& path,
                               const BackupSummary& summary) {
  const auto creation_time_s = static_cast<std::time_t>(summary.header.creation_time.time_since_epoch() / 1s);
  RIDGE_TRY(
      print_text(format_fields({{"path", path},
                                {"cluster_id", fmt::format("{:016x}", summary.header.cluster_id)},
                                {"creation_time", fmt::format("{:%FT%TZ}", fmt::gmtime(creation_time_s))},
                                {"shard_count", summary.header.positions.size() - 1},
                                {"key_count", summary.key_count},
                                {"size_bytes", summary.size_bytes}},
                               global.is_json)));
  return ExitCode::kSuccess;
}

Task<Result<BackupSummary>> connect_and_create_backup(ConnectionOptions options, std::string path) {
  RIDGE_CO_ASSIGN(const auto connection, co_await ClusterConnection::connect(std::move(options)));
  co_return co_await create_backup(*connection, std::move(path));
}

Result<ExitCode> run_create(const GlobalOptions& global, const BackupArguments& arguments) {
  const std::string& path = arguments.restore.backup_path;
  RIDGE_ASSIGN(ConnectionOptions options, load_client_config(global.config_path));
  RIDGE_ASSIGN(const BackupSummary summary,
               RealRuntime().run(connect_and_create_backup(std::move(options), path)));
  return print_summary(global, path, summary);
}

Result<ExitCode> run_verify(const GlobalOptions& global, const BackupArguments& arguments) {
  RIDGE_ASSIGN(const BackupSummary summary, RealRuntime().run(verify_backup(arguments.restore.backup_path)));
  return print_summary(global, arguments.restore.backup_path, summary);
}

Task<Status> connect_and_compare(std::string config_path, BackupArguments arguments,
                                 FileChangeVisitor visitor) {
  RIDGE_CO_ASSIGN(const auto session, co_await Session::connect(std::move(config_path), std::nullopt));
  std::vector<InodeId> unreadable_ids;
  const auto add_file = [&](const LostFile& file) {
    if (!file.ranges.empty()) unreadable_ids.push_back(file.inode_id);
  };
  Status listing;
  // Just after a restore, the shards are still asking the targets for their blobs.
  for (const TimePoint deadline = get_time() + 30s;; co_await sleep_for(200ms)) {
    unreadable_ids.clear();
    listing = co_await list_lost_files(session->get_namespace(), session->get_connection(), add_file);
    if (!listing.has_error_code(ErrorCode::kBusy) || get_time() >= deadline) break;
  }
  RIDGE_CO_ASSIGN(const std::optional<WallTime> end_time,
                  co_await compare_with_change_log(session->get_connection(), arguments.restore.backup_path,
                                                   std::move(unreadable_ids), std::move(visitor)));
  RIDGE_CO_TRY(listing);
  if (!end_time) co_return {};
  const std::string message = fmt::format("before the last restore or override, the change log ends at {}",
                                          format_utc_time(*end_time));
  if (!arguments.are_disks_current) {
    co_return make_error(ErrorCode::kDataUnavailable,
                         "{}; the list lacks any later change if storage disks were replaced by older "
                         "images; if none was, pass --disks-are-current",
                         message);
  }
  print_error(message);
  co_return {};
}

std::string format_change(const FileChange& change, bool is_json) {
  const std::optional<Permissions>& permissions = change.permissions;
  const std::string acl = permissions ? format_acls(*permissions) : "";
  if (is_json) {
    Json row{{"path", change.path}, {"change", change.kind}};
    if (permissions) {
      row["mode"] = fmt::format("{:04o}", permissions->mode);
      row["uid"] = permissions->user_id;
      row["gid"] = permissions->group_id;
    }
    if (!acl.empty()) row["acl"] = acl;
    return format_json(row);
  }
  const std::string values = permissions ? fmt::format(" {:04o} {}:{}", permissions->mode,
                                                       permissions->user_id, permissions->group_id)
                                         : "";
  return escape_for_terminal(
      fmt::format("{}{}{}{} ridge:{}", change.kind, values, acl.empty() ? "" : " ", acl, change.path));
}

Result<ExitCode> run_diff(const GlobalOptions& global, const BackupArguments& arguments) {
  std::string text;
  Status output_status;
  const auto flush_text = [&] {
    if (output_status) output_status = print_text(text);
    text.clear();
  };
  const auto add_line = [&](const FileChange& change) {
    text += format_change(change, global.is_json) + '\n';
    if (text.size() >= 64 * kKiB) flush_text();
  };
  const Status status = RealRuntime().run(
      arguments.newer_backup_path.empty()
          ? connect_and_compare(global.config_path, arguments, add_line)
          : compare_backups(arguments.restore.backup_path, arguments.newer_backup_path, add_line));
  flush_text();
  RIDGE_TRY(output_status);
  RIDGE_TRY(status);
  return ExitCode::kSuccess;
}

Task<Status> check_no_leader(NodeOptions options) {
  RpcClient client(derive_server_key(options), options.transport);
  const ReplicaSurvey survey = co_await survey_replicas(client, options.meta_addresses);
  for (const ReplicaReport& replica : survey.replicas) {
    if (replica.group.leader_id == MetaNodeId{}) continue;
    co_return make_error(ErrorCode::kRefused,
                         "{} is running, and metadata group {} has a leader; to replace this node's disk, "
                         "start the node on an empty directory; "
                         "to return the whole cluster to the backup, stop all metadata nodes first",
                         replica.node_name, replica.group.shard_id);
  }
  co_return {};
}

Result<ExitCode> run_restore(const GlobalOptions& global, const BackupArguments& arguments) {
  RIDGE_ASSIGN(NodeConfig config, load_selected_node_config(global));
  if (!arguments.node_name.empty()) config.node.name = arguments.node_name;
  if (!arguments.data_directory.empty()) config.data_directory = arguments.data_directory;
  RIDGE_ASSIGN(const MetaNodeOptions options, make_meta_node_options(config));
  RIDGE_ASSIGN(const RestorePlan plan,
               RealRuntime().run(
                   plan_restore(arguments.restore, config.format, options.node.cluster_secret.cluster_id)));
  RIDGE_TRY(RealRuntime().run(check_no_leader(options.node)));
  RIDGE_TRY(format_meta_node(options, plan.format, plan.load_groups));
  RIDGE_TRY(print_summary(global, arguments.restore.backup_path, plan.summary));
  if (global.is_json) return ExitCode::kSuccess;
  RIDGE_TRY(print_text(
      "\nRestore the same file on each other initial metadata node, and start them all.\n"
      "Every file then has its contents of creation_time, and keeps later restrictions of access.\n"
      "'ridge backup diff FILE' names those that had changed since: check their permissions\n"
      "before users connect. 'ridge repair wait' followed by 'ridge lost list' names those\n"
      "whose old contents no longer exist.\n"));
  return ExitCode::kSuccess;
}

}  // namespace

void add_backup_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<BackupArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto run) -> CLI::App& {
    CLI::App& command = command_line.add_command(name, description, bind_arguments(run, arguments));
    command.add_option("FILE", arguments->restore.backup_path, "The backup, a local file")->required();
    return command;
  };
  command_line.add_group("backup", "Back up and restore the metadata");
  add_command("backup create", "Write the metadata of the running cluster, as of one instant", run_create);
  add_command("backup verify", "Check that a backup is intact and complete, and describe it", run_verify);
  CLI::App& diff = add_command(
      "backup diff", "List the files whose names, contents or permissions changed after a backup", run_diff);
  diff.add_option("NEWER_FILE", arguments->newer_backup_path,
                  "A later backup (default: the change log of the running cluster)");
  diff.add_flag("--disks-are-current", arguments->are_disks_current,
                "After a restore: confirm that no storage disk was replaced by an older image");
  CLI::App& restore = add_command(
      "backup restore", "Format one metadata node's empty data directory from a backup", run_restore);
  describe_node_config_option(restore);
  restore.add_option("--name", arguments->node_name, "Name of this node");
  restore.add_option("--data", arguments->data_directory, "Data directory")->type_name("DIR");
  add_parsed_option(restore, "--keep-newer-blobs", arguments->restore.newer_blob_retention, parse_duration,
                    "How long the data written after the backup stays on the targets (default: 24h)")
      ->type_name("DURATION");
}

}  // namespace ridge
