#include <nlohmann/json.hpp>

#include "admin/upgrade.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/table.h"

namespace ridge {
namespace {

Task<Result<ExitCode>> print_upgrade_status(ClusterContext context) {
  RIDGE_CO_ASSIGN(const UpgradeStatus status, co_await get_upgrade_status(context.session.get_connection()));
  const Json fields = {{"format_version", status.format_version},
                       {"newest_format_version", status.newest_format_version},
                       {"older_nodes", status.older_nodes},
                       {"older_clients", status.older_clients}};
  context.output.write(format_fields(fields, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_finalize(std::shared_ptr<bool> should_disconnect_clients, ClusterContext context) {
  RIDGE_CO_ASSIGN(const uint32_t version,
                  co_await finalize_upgrade(context.session.get_connection(), *should_disconnect_clients));
  if (context.is_json)
    context.output.write_json({{"result", "ok"}, {"format_version", version}});
  else
    context.output.write_line(fmt::format("the cluster uses format version {}", version));
  co_return ExitCode::kSuccess;
}

}  // namespace

void add_upgrade_commands(CommandLine& command_line) {
  command_line.add_group("upgrade", "Complete a rolling upgrade");
  add_cluster_command(command_line, "upgrade status", "List the nodes and clients that run an older program",
                      print_upgrade_status);
  const auto should_disconnect_clients = std::make_shared<bool>();
  add_cluster_command(command_line, "upgrade finalize",
                      "Enable the new release's features. Older programs are refused from then on",
                      std::bind_front(run_finalize, should_disconnect_clients))
      .add_flag("--disconnect-clients", *should_disconnect_clients,
                "Also if older clients are connected. Their unsaved writes fail");
}

}  // namespace ridge
