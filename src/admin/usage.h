#pragma once

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "protocol/quota_messages.h"

namespace ridge {

Task<Result<TreeReport>> get_tree_report(ClusterConnection& connection, Credentials credentials,
                                         InodeId directory_id);

// Returns the usage of the whole cluster, by uid or by gid.
Task<Result<absl::btree_map<uint32_t, Usage>>> list_owner_usage(ClusterConnection& connection,
                                                                QuotaKind kind = QuotaKind::kUser);

// In logical bytes. The file counts are zero unless a quota limits them.
struct SpaceReport {
  Usage capacity;
  Usage available;
};

// Returns what can be written to a file, or below a directory, under its layout and quotas. umount(8) calls
// statfs(2), so after 2 s without an answer this uses the last known map, the default policy and no quota.
Task<SpaceReport> measure_space(ClusterConnection& connection, Credentials credentials, InodeId inode_id);

}  // namespace ridge
