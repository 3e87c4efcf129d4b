#pragma once

// Lists, restores or purges the trash at and below a path. See docs/trash.md.

#include <functional>
#include <string>

#include "client/client.h"
#include "protocol/trash_messages.h"

namespace ridge {

enum class TrashAction : uint8_t { kList = 0, kRestore, kPurge };

struct TrashWalkOptions {
  TrashAction action = TrashAction::kList;
  Credentials credentials;
  WallTime first_deletion_time;  // Earlier entries are skipped, except for directories that others need.
  bool is_dry_run = false;
  // Gets each result. `entry` is null for a directory that cannot be read. The walk stops if it returns
  // false.
  std::function<Task<bool>(const std::string& path, const TrashListing* entry, Status status)> report_result;
};

// `path` is absolute. A listing or a purge keeps one page for each level of the path. For a restore, see
// restore_trash().
Task<Status> walk_trash(Client& client, std::string path, TrashWalkOptions options);

}  // namespace ridge
