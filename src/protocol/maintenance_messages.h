#pragma once

// The root group's requests for the maintenance of storage servers (docs/repair.md).

#include "protocol/root_messages.h"

namespace ridge {

inline constexpr Duration kMaxMaintenanceDuration = 30 * 24h;

// Starts, extends, shortens or ends the maintenance of all selected servers, or of none. An OperatorCommand.
// Errors: kNotFound; kInvalidArgument.
struct SetMaintenanceRequest {
  static constexpr MethodId kMethod = 246;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  // Exactly one of these two is not empty.
  std::vector<std::string> server_names;
  std::string domain_name;
  Duration duration{};  // From now. Zero ends the maintenance.
  uint64_t observed_epoch = 0;
};

struct MaintenanceEntry {
  ServerId server_id{};
  std::string server_name;
  std::string domain_name;
  Duration time_left{};
};

struct ListMaintenanceReply {
  std::vector<MaintenanceEntry> servers;  // Sorted by id.
};

// Safe to retry. ServerInfo::epoch rises when the maintenance of a server starts or ends.
struct ListMaintenanceRequest {
  static constexpr MethodId kMethod = 247;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListMaintenanceReply;
};

}  // namespace ridge
