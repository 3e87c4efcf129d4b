#pragma once

#include "cluster/connection.h"
#include "layout/editor.h"
#include "transfer/blob_writer.h"

namespace ridge {

// How long a write waits for storage servers. It is enough for all of them to restart.
inline constexpr Duration kStoreRetryPeriod = 60s;

// Bytes for one chunk.
struct ChunkData {
  ChunkIndex index = 0;
  RangeList ranges;  // Relative to the chunk. 1 to kMaxLayerRangeCount ranges.
  ByteChain data;    // The bytes of `ranges`, concatenated.
};

// Places, cuts, encodes and stores the blobs of a client's writes, and fails over between targets.
// A process uses one, so that its placement is sticky.
class ChunkWriter {
 public:
  explicit ChunkWriter(ClusterConnection& connection, WriteShapeOptions shape = {})
      : connection_(connection), blob_writer_(connection), shape_(shape) {}

  // Returns once the blobs are durable. `layout` may be out of date: it only decides their shape, and with
  // immediate sync the further copies and parity. It also stores those if the cluster
  // cannot reserve space for them.
  Task<Result<ChunkWrite>> write_chunk(const FileLayout& layout, ChunkData chunk_data,
                                       BlobIdSource& blob_ids);

 private:
  // Stores what `write` needs to be protected. `write.layer` has its shape, and holds `data`.
  Task<Status> store_all_copies(const FileLayout& layout, const ByteChain& data, bool is_first_copy_stored,
                                ChunkWrite& write, ChunkPlacement& placement, BlobIdSource& blob_ids,
                                StoreOptions options);
  Task<Status> store_protected(const FileLayout& layout, const ByteChain& data, ChunkWrite& write,
                               BlobIdSource& blob_ids);

  ClusterConnection& connection_;
  BlobWriter blob_writer_;
  WriteShapeOptions shape_;
};

}  // namespace ridge
