#pragma once

#include "cluster/connection.h"
#include "protocol/resync_messages.h"
#include "resync/duplicate_filter.h"
#include "rpc/server.h"
#include "runtime/synchronization.h"
#include "transfer/blob_writer.h"

namespace ridge {

// Serves ResyncChunkRequest on one thread of a storage server, with a bound on the bytes in memory.
class ResyncWorker {
 public:
  // Adds its handler to `node_service`, which must be destroyed first.
  ResyncWorker(ClusterConnection& connection, RpcService& node_service);

 private:
  Task<Result<ResyncChunkReply>> resync_chunk(const Identity& caller, ResyncChunkRequest request);

  ClusterConnection& connection_;
  TargetMonitor monitor_;
  BlobWriter blob_writer_;
  DuplicateFilter duplicate_filter_;
  Semaphore memory_budget_;
};

}  // namespace ridge
