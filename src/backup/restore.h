#pragma once

// A restore has two steps. Each initial node of a new format is filled with the backup's keys, offline. Then
// the first leader of each group adapts them, in complete_restore().

#include <optional>

#include "backup/backup_file.h"
#include "replica/host.h"
#include "root/format.h"

namespace ridge {

struct RestoreOptions {
  std::string backup_path;
  // How long targets keep the blobs that were written after the backup. Meanwhile a newer backup can still be
  // restored instead.
  Duration newer_blob_retention = 24h;
};

struct RestorePlan {
  BackupSummary summary;
  ClusterFormat format;  // With the backup's shard count.
  GroupFormatter load_groups;
};

// Checks the whole backup, and that it is of cluster `cluster_id`. Pass the plan's `format` and `load_groups`
// to format_meta_node().
Task<Result<RestorePlan>> plan_restore(RestoreOptions options, ClusterFormat format, uint64_t cluster_id);

// Call it in every term before the group's service is created. In the first term after a restore or an
// override (raft/incarnation.h), it makes the shards check every blob, ends the open grants and the locks,
// and raises the counters past every inode id, grant id, file version and map epoch of the earlier
// incarnations. After a restore, the nodes of `format` become the cluster's metadata nodes.
// Returns true in such a term.
bool complete_restore(Leadership& leadership, const std::optional<ClusterFormat>& format);

}  // namespace ridge
