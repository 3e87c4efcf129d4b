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

Task<Status> connect_and_compare(std::string config_path, std::string path, FileChangeVisitor visitor) {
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
  RIDGE_CO_TRY(co_await compare_with_change_log(session->get_connection(), std::move(path),
                                                std::move(unreadable_ids), std::move(visitor)));
  co_return listing;
}

Result<ExitCode> run_diff(const GlobalOptions& global, const BackupArguments& arguments) {
  std::string text;
  const auto add_line = [&](const std::string& path, std::string_view change) {
    text += global.is_json ? format_json({{"path", path}, {"change", change}})
                           : escape_for_terminal(fmt::format("{} ridge:{}", change, path));
    text += '\n';
  };
  const std::string& path = arguments.restore.backup_path;
  const Status status = RealRuntime().run(arguments.newer_backup_path.empty()
                                              ? connect_and_compare(global.config_path, path, add_line)
                                              : compare_backups(path, arguments.newer_backup_path, add_line));
  RIDGE_TRY(print_text(text));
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
  RIDGE_TRY(
      print_text("\nRestore the same file on each other initial metadata node, and start them all.\n"
                 "Every file is then as it was at creation_time. 'ridge backup diff FILE' names those\n"
                 "that had changed since. 'ridge repair wait' followed by 'ridge lost list' names those\n"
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
  add_command("backup diff", "List the files that were created, deleted, changed or renamed after a backup",
              run_diff)
      .add_option("NEWER_FILE", arguments->newer_backup_path,
                  "A later backup (default: the change log of the running cluster)");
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
