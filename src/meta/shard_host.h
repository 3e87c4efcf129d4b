#pragma once

#include <memory>

#include "cluster/connection.h"
#include "meta/files/file_options.h"
#include "meta/shard_options.h"
#include "meta/trash/trash_budget.h"
#include "replica/transaction.h"
#include "rpc/server.h"

namespace ridge {

// What the shards of one metadata thread share. It serves kSessionRoute. The referenced arguments outlive
// it, and it outlives the services that it creates.
class ShardHost {
 public:
  ShardHost(RpcServer& server, ClusterConnection& connection, ShardOptions options, FileOptions file_options,
            TrashBudget& trash_budget);
  ~ShardHost();

  // The LeaderServiceFactory of shards 1 to N. The service registers itself at get_route(shard id). Shard 1
  // creates the root directory. Its policy is the default in the cluster's settings.
  std::unique_ptr<LeaderService> create_service(Leadership& leadership);
  // Call it before create_service(). For a shard that was restored from a backup, it replays the change log,
  // and keeps the LeaderService of that work in `service` meanwhile.
  Task<> finish_restore(Leadership& leadership, std::unique_ptr<LeaderService>& service);
  // See RequestScheduler::adjust_round_interval().
  Duration adjust_round_interval(Duration host_interval) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
