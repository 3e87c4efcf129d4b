#pragma once

#include <map>

#include "protocol/maintenance_messages.h"
#include "root/state.h"
#include "runtime/task_group.h"

namespace ridge {

// Starts and ends the maintenance of storage servers. It uses only the monotonic clock, so a jump of the wall
// clock has no effect, and the time without a leader does not count.
class MaintenanceRegistry {
 public:
  explicit MaintenanceRegistry(RootState& state);

  Task<Result<MapEpochReply>> set_maintenance(const Identity& caller, SetMaintenanceRequest request);
  Task<Result<ListMaintenanceReply>> list_maintenance(const Identity& caller, ListMaintenanceRequest request);

 private:
  Result<std::vector<ServerRecord>> select_servers(const SetMaintenanceRequest& request) const;
  Status apply_command(const SetMaintenanceRequest& request);
  Task<> run_countdown();

  RootState& state_;
  std::map<ServerId, TimePoint> end_times_;  // Of the servers in maintenance.
  TaskGroup tasks_;
};

}  // namespace ridge
