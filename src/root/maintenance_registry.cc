#include "root/maintenance_registry.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/simulation_hooks.h"
#include "cluster/failure_domains.h"

namespace ridge {
namespace {

// A failover extends a maintenance by at most this, plus the time without a leader.
constexpr Duration kSaveInterval = 1s;

}  // namespace

MaintenanceRegistry::MaintenanceRegistry(RootState& state) : state_(state) {
  for (const ServerRecord& server : state_.get_records<ServerRecord>()) {
    if (!server.is_in_maintenance()) continue;
    const bool is_forgotten = RIDGE_IS_BUG_PLANTED("maintenance-lost-in-failover");
    end_times_[server.info.id] = get_time() + (is_forgotten ? 0s : server.maintenance_time_left);
  }
  tasks_.spawn(run_countdown());
}

Result<std::vector<ServerRecord>> MaintenanceRegistry::select_servers(
    const SetMaintenanceRequest& request) const {
  if (request.server_names.empty() == request.domain_name.empty())
    return make_error(ErrorCode::kInvalidArgument, "expected either server_names or domain_name");
  std::vector<std::string> names = request.server_names;
  if (names.empty()) {
    RIDGE_ASSIGN(names, list_domain_server_names(state_.get_map_changes(0), request.domain_name));
  }
  std::vector<ServerRecord> servers;
  for (const std::string& name : names) {
    const ServerRecord* server = state_.find_server(name);
    if (server == nullptr) {
      return make_error(ErrorCode::kNotFound,
                        "there is no storage server {:?}; 'ridge server list' shows the names", name);
    }
    servers.push_back(*server);
  }
  return servers;
}

Status MaintenanceRegistry::apply_command(const SetMaintenanceRequest& request) {
  if (request.duration < 0s || request.duration > kMaxMaintenanceDuration) {
    return make_error(ErrorCode::kInvalidArgument, "duration is {} s; expected 0 to {} s",
                      to_seconds(request.duration), to_seconds(kMaxMaintenanceDuration));
  }
  RIDGE_ASSIGN(std::vector<ServerRecord> servers, select_servers(request));
  for (const ServerRecord& server : servers)
    RIDGE_TRY(check_command_order(request.observed_epoch, server.maintenance_command_epoch));
  for (ServerRecord& server : servers) {
    server.maintenance_time_left = request.duration;
    server.maintenance_command_epoch = state_.get_next_epoch();
    if (server.is_in_maintenance())
      end_times_[server.info.id] = get_time() + request.duration;
    else
      end_times_.erase(server.info.id);
    state_.put_record(std::move(server), /*should_force_new_epoch=*/true);
  }
  return {};
}

Task<Result<MapEpochReply>> MaintenanceRegistry::set_maintenance(const Identity& /*caller*/,
                                                                 SetMaintenanceRequest request) {
  const Status status = apply_command(request);
  const uint64_t epoch = co_await state_.commit();
  RIDGE_CO_TRY(status);
  co_return MapEpochReply{epoch};
}

Task<Result<ListMaintenanceReply>> MaintenanceRegistry::list_maintenance(const Identity& /*caller*/,
                                                                         ListMaintenanceRequest /*request*/) {
  std::set<ServerId> listed_ids;
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (!target.is_removed && end_times_.contains(target.info.server_id))
      listed_ids.insert(target.info.server_id);
  }
  ListMaintenanceReply reply;
  for (const ServerId id : listed_ids) {
    const ServerInfo& server = state_.get_server(id).info;
    reply.servers.push_back(
        {id, server.name, server.domain_name, std::max(end_times_.at(id) - get_time(), Duration::zero())});
  }
  co_await state_.commit();
  co_return reply;
}

Task<> MaintenanceRegistry::run_countdown() {
  for (;;) {
    co_await sleep_for(kSaveInterval);
    if (end_times_.empty()) continue;
    for (auto entry = end_times_.begin(); entry != end_times_.end();) {
      ServerRecord server = state_.get_server(entry->first);
      server.maintenance_time_left = std::max(entry->second - get_time(), Duration::zero());
      const bool has_expired = !server.is_in_maintenance();
      if (has_expired) spdlog::warn("the maintenance of {} has expired", server.info.name);
      entry = has_expired ? end_times_.erase(entry) : std::next(entry);
      state_.put_record(std::move(server), /*should_force_new_epoch=*/has_expired);
    }
    state_.commit_without_waiting();
  }
}

}  // namespace ridge
