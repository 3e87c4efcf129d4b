#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/server_selection.h"
#include "cli/table.h"
#include "cluster/operator_command.h"
#include "protocol/maintenance_messages.h"

namespace ridge {
namespace {

struct MaintenanceArguments {
  ServerSelection selection;
  Duration duration{};
};

Result<Duration> parse_maintenance_duration(std::string_view text) {
  RIDGE_ASSIGN(const Duration duration, parse_positive_duration(text));
  if (duration <= kMaxMaintenanceDuration) return duration;
  return make_error(ErrorCode::kInvalidArgument, "invalid duration '{}': the limit is {} days", text,
                    kMaxMaintenanceDuration / 24h);
}

Task<Result<ExitCode>> set_maintenance(std::shared_ptr<MaintenanceArguments> arguments,
                                       ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  const ServerSelection& selection = arguments->selection;
  RIDGE_CO_TRY(co_await send_operator_command(
      connection, SetMaintenanceRequest{selection.names, selection.domain_name, arguments->duration}));
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, resolve_selection(*connection.get_map(), selection));
  if (context.is_json) {
    context.output.write_json({{"result", "ok"}, {"servers", names}});
  } else if (arguments->duration > 0s) {
    context.output.write_line(fmt::format("the rebuild of {} is deferred for {}", format_value("", names),
                                          format_duration(arguments->duration)));
  }
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> list_maintenance(std::shared_ptr<ServerSelection> selection, ClusterContext context) {
  ClusterConnection& connection = context.session.get_connection();
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, resolve_selection(*connection.get_map(), *selection));
  RIDGE_CO_ASSIGN(ListMaintenanceReply reply,
                  co_await connection.call_shard(kRootShard, ListMaintenanceRequest()));
  std::ranges::sort(reply.servers, [](const MaintenanceEntry& left, const MaintenanceEntry& right) {
    return ::strverscmp(left.server_name.c_str(), right.server_name.c_str()) < 0;
  });
  std::vector<Json> rows;
  for (const MaintenanceEntry& server : reply.servers) {
    if (!names.empty() && std::ranges::count(names, server.server_name) == 0) continue;
    rows.push_back({{"name", server.server_name},
                    {"failure_domain", server.domain_name},
                    {"time_left_s", to_seconds(server.time_left)}});
  }
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

}  // namespace

void add_maintenance_commands(CommandLine& command_line) {
  command_line.add_group("maintenance", "Stop storage servers for a time without a rebuild");
  const auto start_arguments = std::make_shared<MaintenanceArguments>(ServerSelection(), 1h);
  CLI::App& start = add_cluster_command(command_line, "maintenance start",
                                        "Defer the rebuild of servers, except for stripes without redundancy",
                                        std::bind_front(set_maintenance, start_arguments));
  add_selection_options(start, start_arguments->selection, "Servers");
  add_parsed_option(start, "--duration", start_arguments->duration, parse_maintenance_duration,
                    "For how long, from now (default: 1h)")
      ->type_name("DURATION");

  const auto stop_arguments = std::make_shared<MaintenanceArguments>();
  CLI::App& stop = add_cluster_command(command_line, "maintenance stop", "End the maintenance of servers",
                                       std::bind_front(set_maintenance, stop_arguments));
  add_selection_options(stop, stop_arguments->selection, "Servers");

  const auto selection = std::make_shared<ServerSelection>();
  CLI::App& list = add_cluster_command(command_line, "maintenance list", "List the servers in maintenance",
                                       std::bind_front(list_maintenance, selection));
  add_selection_options(list, *selection, "Only these servers", /*is_required=*/false);
}

}  // namespace ridge
