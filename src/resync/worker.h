#pragma once

#include <memory>

#include "cluster/connection.h"
#include "rpc/server.h"

namespace ridge {

// Serves ResyncChunkRequest on one thread of a storage server, with a bound on the bytes in memory.
class ResyncWorker {
 public:
  // Adds its handler to `node_service`, which must be destroyed first.
  ResyncWorker(ClusterConnection& connection, RpcService& node_service);
  ~ResyncWorker();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
