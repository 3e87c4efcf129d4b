#pragma once

#include "backup/backup_file.h"
#include "cluster/connection.h"

namespace ridge {

// `change` is "created", "deleted", "changed" (the contents) or "renamed". `path` is that in the newer backup
// for a created file, and otherwise that in the older one.
using FileChangeVisitor = std::function<void(const std::string& path, std::string_view change)>;

// Visits each inode that differs between two backups of one cluster, under its first name. It does not
// compare attributes or layouts. It keeps the name of every inode of both backups in memory.
Task<Status> compare_backups(std::string older_path, std::string newer_path, FileChangeVisitor visitor);

// The same for the inodes that have changed since a backup, according to the change log on the targets. It
// works before and after a restore. If part of the log is missing, it visits the rest and then fails with
// kDataUnavailable. A file of `unreadable_inode_ids` whose contents have not changed is "unreadable".
Task<Status> compare_with_change_log(ClusterConnection& connection, std::string path,
                                     std::vector<InodeId> unreadable_inode_ids, FileChangeVisitor visitor);

}  // namespace ridge
