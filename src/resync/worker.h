#pragma once

#include <functional>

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
  // Adds its handler to `node_service`, which must be destroyed first. `get_writer_idle_time` supplies
  // ResyncChunkReply::writer_idle_time.
  ResyncWorker(ClusterConnection& connection, RpcService& node_service,
               std::function<Duration()> get_writer_idle_time);

 private:
  Task<Result<ResyncChunkReply>> resync_chunk(const Identity& caller, ResyncChunkRequest request);

  ClusterConnection& connection_;
  std::function<Duration()> get_writer_idle_time_;
  TargetMonitor monitor_;
  BlobWriter blob_writer_;
  DuplicateFilter duplicate_filter_;
  Semaphore memory_budget_;
};

}  // namespace ridge
