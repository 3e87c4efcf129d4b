#pragma once

#include <map>

#include "support/simulated_cluster.h"

namespace ridge {

using StorageSnapshots = std::map<std::string, DiskSnapshot>;  // By node name.

inline StorageSnapshots take_storage_snapshots(SimulatedCluster& cluster) {
  StorageSnapshots snapshots;
  for (const std::string& name : cluster.get_storage_names())
    snapshots.emplace(name, cluster.get_host(name).get_disk().take_snapshot());
  return snapshots;
}

// Restarts the servers of `snapshots` with those disks. Returns once the cluster map shows the restarts.
inline Task<Status> roll_back_storage(SimulatedCluster& cluster, StorageSnapshots snapshots) {
  for (const auto& [name, snapshot] : snapshots) {
    cluster.get_host(name).crash();
    cluster.get_host(name).get_disk().restore_snapshot(snapshot);
    cluster.start_node(name);
  }
  co_await sleep_for(5s);
  co_return co_await cluster.wait_until_ready();
}

}  // namespace ridge
