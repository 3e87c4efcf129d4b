#pragma once

#include "backup/backup_file.h"
#include "cluster/connection.h"
#include "protocol/change_log.h"

namespace ridge {

struct FileChange {
  std::string path;  // In the newer state for a created file, and otherwise in the older one.
  // "created", "deleted", "changed" (the contents), "unreadable", "renamed" or "relinked" (the other names).
  // A different mode or owner is a further change, of kind "permissions".
  std::string_view kind;
  // For "permissions": the newer ones, unless a log of format version 4 has not recorded them.
  std::optional<Permissions> permissions;
};

using FileChangeVisitor = std::function<void(const FileChange& change)>;

// Visits each inode that differs between two backups of one cluster, under its first name. It does not
// compare times, extended attributes or layouts. It keeps the inodes in a TemporaryTable.
Task<Status> compare_backups(std::string older_path, std::string newer_path, FileChangeVisitor visitor);

// The same for the inodes that have changed since a backup, according to the change log on the targets. It
// works before and after a restore. If part of the log is missing, it visits the rest and then fails with
// kDataUnavailable. A file of `unreadable_inode_ids` whose contents have not changed is "unreadable".
//
// If a restore or an override has followed the backup, it returns the time at which the log ended before the
// last one. Old images of all disks look like a log without later changes, so only an operator can tell that
// the list is complete.
Task<Result<std::optional<WallTime>>> compare_with_change_log(ClusterConnection& connection, std::string path,
                                                              std::vector<InodeId> unreadable_inode_ids,
                                                              FileChangeVisitor visitor);

}  // namespace ridge
