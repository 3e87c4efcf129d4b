#pragma once

#include "cluster/connection.h"
#include "layout/earlier_contents.h"
#include "rpc/capability.h"
#include "storage/blob_store.h"
#include "transfer/target_monitor.h"

namespace ridge::storage {

// Serves the reads of keys that may see only a part of a layer. Such a key cannot rebuild a unit by itself,
// because that needs the other bytes too.
class MaskedReader {
 public:
  MaskedReader(BlobStore& store, ClusterConnection& connection, const CapabilityAuthority& capabilities)
      : store_(store), connection_(connection), capabilities_(capabilities) {}

  // `request.mask_token` is set.
  Task<Result<ReadBlobReply>> read_blob(const Identity& caller, ReadBlobRequest request);

 private:
  static constexpr uint64_t kRebuildBudgetBytes = 4 * kChunkSize;

  Task<Result<ByteChain>> read_unmasked(const Layer& layer, size_t unit_index, ReadBlobRequest request);

  BlobStore& store_;
  ClusterConnection& connection_;
  const CapabilityAuthority& capabilities_;
  TargetMonitor monitor_;
  Semaphore rebuild_budget_{kRebuildBudgetBytes};
};

}  // namespace ridge::storage
