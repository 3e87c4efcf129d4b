#pragma once

#include "backup/restore.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Destroys every metadata disk, restores them from a backup in /backups of the host "test", and starts the
// metadata nodes. It does not wait for them. The storage servers keep running.
Task<> restore_metadata(SimulatedCluster& cluster, RestoreOptions options);

// These two use the cluster secret, because a restore or an override accepts no key.
Task<Status> declare_server_lost(SimulatedCluster& cluster, std::string server_name, TargetId target_id = {});
Task<Status> force_sole_voter(SimulatedCluster& cluster, std::string node_name, ShardId shard_id);

// Leaves each storage server's disk less free space than compaction reserves.
Task<> fill_storage_disks(SimulatedCluster& cluster);

}  // namespace ridge
