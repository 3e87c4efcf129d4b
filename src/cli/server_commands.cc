// server, disk and rebalance.

#include "admin/disk_admin.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/progress.h"
#include "cli/server_selection.h"
#include "cli/table.h"
#include "cli/wait_report.h"
#include "cluster/operator_command.h"
#include "report/cluster_description.h"
#include "report/server_summary.h"

namespace ridge {
namespace {

struct ServerArguments {
  ServerSelection selection;
  std::vector<std::string> names;  // Those of `selection`, once the command has resolved it.
  uint32_t target_id = 0;
  std::string name;
  std::string directory;
  bool should_list_targets = false;
};

Task<Result<ExitCode>> run_server_list(std::shared_ptr<ServerArguments> arguments, ClusterContext context) {
  RIDGE_CO_ASSIGN(const ClusterView status, co_await fetch_cluster_view(context.session.get_connection()));
  std::vector<Json> rows =
      arguments->should_list_targets ? list_target_rows(status) : list_server_rows(status);
  RIDGE_CO_ASSIGN(arguments->names, resolve_selection(status.map, arguments->selection));
  const auto get_name = [](const Json& row) -> const std::string& {
    return row["name"].get_ref<const std::string&>();
  };
  if (!arguments->names.empty()) {
    std::erase_if(rows,
                  [&](const Json& row) { return std::ranges::count(arguments->names, get_name(row)) == 0; });
  }
  std::ranges::stable_sort(rows, [&](const Json& left, const Json& right) {
    return ::strverscmp(get_name(left).c_str(), get_name(right).c_str()) < 0;
  });
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Status> send_server_action(ClusterConnection& connection, ServerAction action,
                                const ServerArguments& arguments, uint64_t evacuated_epoch = 0) {
  for (const std::string& name : arguments.names) {
    RIDGE_CO_TRY(co_await send_operator_command(
        connection, ChangeServerRequest{.server_name = name,
                                        .action = action,
                                        .target_id = TargetId{arguments.target_id},
                                        .evacuated_epoch = evacuated_epoch}));
  }
  co_return {};
}

Task<Result<WaitResult>> remove_after_drain(std::shared_ptr<ServerArguments> arguments, uint64_t map_epoch,
                                            ClusterConnection& connection, WaitOptions options) {
  options.is_for_maintenance = true;
  RIDGE_CO_ASSIGN(const WaitResult result, co_await wait_for_repair(connection, std::move(options)));
  if (result.outcome == WaitOutcome::kProtected)
    RIDGE_CO_TRY(co_await send_server_action(connection, ServerAction::kRemove, *arguments, map_epoch));
  co_return result;
}

Task<Result<ExitCode>> remove_servers(std::shared_ptr<ServerArguments> arguments, ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(arguments->names, resolve_selection(*connection.get_map(), arguments->selection));
  RIDGE_CO_TRY(co_await send_server_action(connection, ServerAction::kDrain, *arguments));
  RIDGE_CO_TRY(co_await connection.refresh_map());
  const uint64_t map_epoch = connection.get_map()->epoch;
  co_return co_await run_cluster_wait(std::bind_front(remove_after_drain, arguments, map_epoch), context);
}

Task<Result<ExitCode>> change_disk(decltype(&attach_disk) change, std::shared_ptr<ServerArguments> arguments,
                                   ClusterContext context) {
  RIDGE_CO_TRY(co_await change(context.session.get_connection(), arguments->name, arguments->directory));
  if (context.is_json) context.output.write_json({{"result", "ok"}, {"directory", arguments->directory}});
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> change_servers(ServerAction action, std::shared_ptr<ServerArguments> arguments,
                                      ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(arguments->names, resolve_selection(*connection.get_map(), arguments->selection));
  RIDGE_CO_TRY(co_await send_server_action(connection, action, *arguments));
  if (context.is_json) {
    context.output.write_json({{"result", "ok"}, {"servers", arguments->names}});
  } else if (action != ServerAction::kEnable) {
    context.output.write_line("'ridge repair wait' returns once the blobs are on other servers");
  }
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_rebalance(std::shared_ptr<RebalanceOptions> options, ClusterContext context) {
  const ProgressLine progress([] { return "moving blobs"; });
  RIDGE_CO_ASSIGN(const RebalanceResult result,
                  co_await rebalance_targets(context.session.get_connection(), *options));
  context.output.write(format_fields({{"overfull_target_count", result.overfull_target_count},
                                      {"excess_bytes", result.excess_bytes},
                                      {"moved_bytes", result.moved_bytes}},
                                     context.is_json));
  co_return ExitCode::kSuccess;
}

void add_rebalance_command(CommandLine& command_line) {
  const auto options = std::make_shared<RebalanceOptions>();
  CLI::App& command =
      add_cluster_command(command_line, "rebalance", "Move blobs until the targets are evenly filled",
                          std::bind_front(run_rebalance, options));
  const auto parse_percentage = [](std::string_view text) -> Result<double> {
    RIDGE_ASSIGN(const uint32_t percentage, parse_count(text, 1, 100));
    return percentage / 100.0;
  };
  add_parsed_option(command, "--tolerance", options->tolerance, parse_percentage,
                    "How far from the mean fill a target may be (default: 10)")
      ->type_name("PERCENT");
  command.add_flag("--dry-run", options->is_dry_run, "Report, but move nothing");
}

// Its --config may also name a node configuration.
CLI::App& add_recovery_command(CommandLine& command_line, const std::string& name,
                               const std::string& description, ClusterCommand body) {
  return command_line.add_command(name, description, [body = std::move(body)](const GlobalOptions& global) {
    return run_cluster_command(global, body, std::nullopt, load_recovery_config);
  });
}

}  // namespace

void add_server_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<ServerArguments>();
  command_line.add_group("server", "Inspect and retire storage servers");
  CLI::App& list = add_recovery_command(command_line, "server list", "List the servers",
                                        std::bind_front(run_server_list, arguments));
  add_selection_options(list, arguments->selection, "Only these servers", /*is_required=*/false);
  list.add_flag("--targets", arguments->should_list_targets, "One line for each target");

  const auto add_operands = [&](CLI::App& command) {
    CLI::Option* domain = add_selection_options(command, arguments->selection, "Servers");
    add_count_option(command, "--target", arguments->target_id, 1, UINT32_MAX, "Only the target with this id")
        ->excludes(domain);
  };
  const auto add_action = [&](const std::string& name, const char* description, ServerAction action) {
    CLI::App& command = add_recovery_command(command_line, "server " + name, description,
                                             std::bind_front(change_servers, action, arguments));
    add_operands(command);
  };
  add_action("drain", "Move all blobs to other servers, in the background", ServerAction::kDrain);
  add_action("fail", "Declare servers lost now, without the failure delay", ServerAction::kFail);
  add_action("enable", "Undo drain, fail and remove", ServerAction::kEnable);
  CLI::App& remove = add_waiting_command(command_line, "server remove",
                                         "Drain servers, wait for that, and drop them from all reports",
                                         std::bind_front(remove_servers, arguments));
  add_operands(remove);

  command_line.add_group("disk", "Replace one disk of a running storage server");
  const auto add_disk_command = [&](const std::string& name, const char* description, auto change) {
    CLI::App& command = add_cluster_command(command_line, "disk " + name, description,
                                            std::bind_front(change_disk, change, arguments));
    command.add_option("NODE", arguments->name, "The server")->required();
    command.add_option("DIRECTORY", arguments->directory, "The target directory on that server")->required();
  };
  add_disk_command("detach", "Fail a target and close its files, so that its disk can be unmounted",
                   detach_disk);
  add_disk_command("attach", "Start the target in a directory; an empty one is formatted", attach_disk);
  add_rebalance_command(command_line);
}

}  // namespace ridge
