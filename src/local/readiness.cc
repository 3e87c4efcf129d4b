#include "local/readiness.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/health.h"
#include "config/client_config.h"
#include "config/quantities.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProcessPollInterval = 100ms;

std::vector<std::string> list_running_servers(const ReadinessCheck& check, const ClusterMap& map) {
  absl::flat_hash_set<std::string> failed_names;
  for (const ServerInfo& server : map.servers) failed_names.insert(server.name);
  for (const TargetInfo& target : map.targets) {
    if (target.state != TargetState::kFailed) failed_names.erase(get_server_name(map, target.id));
  }
  std::vector<std::string> names;
  for (const std::string& name : check.running_storage_names) {
    if (!failed_names.contains(name)) names.push_back(name);
  }
  return names;
}

Task<Status> check_health(const ReadinessCheck& check, const ConnectionOptions& options,
                          std::unique_ptr<ClusterConnection>& connection) {
  if (connection == nullptr) {
    RIDGE_CO_ASSIGN(connection, co_await ClusterConnection::connect(options));
  }
  if (check.should_check_metadata) {
    for (const std::string& name : check.meta_names) {
      if (std::ranges::count(connection->get_map()->meta_nodes, name, &MetaNodeInfo::name) == 0)
        co_return make_error(ErrorCode::kBusy, "{} has not joined yet", name);
    }
    RIDGE_CO_TRY(co_await check_metadata_health(*connection));
  }
  RIDGE_CO_TRY(co_await check_storage_health(*connection, check.storage_names, check.targets_per_server));
  if (check.running_storage_names.empty()) co_return {};
  co_return co_await check_storage_health(*connection, list_running_servers(check, *connection->get_map()));
}

Task<> poll_health(const ReadinessCheck& check, ConnectionOptions options, Status& health, Event& finished) {
  std::unique_ptr<ClusterConnection> connection;
  while (true) {
    health = co_await check_health(check, options, connection);
    if (health || health.has_error_code(ErrorCode::kUnauthenticated)) break;
    co_await sleep_for(kPollInterval);
  }
  finished.set();
}

Task<Status> wait_for_health(const ReadinessCheck& check, ConnectionOptions options) {
  const TimePoint deadline = get_time() + check.timeout;
  Status health = make_error(ErrorCode::kUnreachable, "the metadata nodes have no leader");
  Event finished;
  TaskGroup tasks;
  tasks.spawn(poll_health(check, std::move(options), health, finished));
  while (!finished.is_set() && get_time() < deadline) {
    co_await finished.wait_until(get_time() + kProcessPollInterval);
    RIDGE_CO_TRY(check.check_processes());
  }
  if (finished.is_set()) co_return health;
  co_return make_error(ErrorCode::kTimeout, "the cluster is not ready after {}: {}",
                       format_duration(check.timeout), health.error().message);
}

}  // namespace

Status wait_until_ready(const ReadinessCheck& check) {
  RIDGE_ASSIGN(ConnectionOptions options, load_client_config(check.config_path));
  RealRuntime runtime;
  return runtime.run(wait_for_health(check, std::move(options)));
}

}  // namespace ridge
