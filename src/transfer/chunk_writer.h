#pragma once

#include <memory>

#include "cluster/connection.h"
#include "layout/editor.h"

namespace ridge {

// Supplies unused blob ids of the shard that will commit the blobs.
class BlobIdSource {
 public:
  virtual ~BlobIdSource() = default;
  virtual Task<Result<BlobId>> allocate_blob_id() = 0;
};

// Bytes for one chunk.
struct ChunkData {
  ChunkIndex index = 0;
  RangeList ranges;  // Relative to the chunk. 1 to kMaxLayerRangeCount ranges.
  ByteChain data;    // The bytes of `ranges`, concatenated.
  // True if the writer expects the chunk to have no other data. It affects only the shape of the blobs.
  bool is_whole_chunk = false;
};

// Places, cuts, encodes and stores the blobs of a client's writes, and fails over between targets.
// A process uses one, so that its placement is sticky.
class ChunkWriter {
 public:
  explicit ChunkWriter(ClusterConnection& connection);
  ~ChunkWriter();

  // Returns once the blobs are durable. `layout` may be out of date: it only decides their shape, and with
  // SyncMode::kImmediate the further copies and parity of a whole chunk.
  Task<Result<ChunkWrite>> write_chunk(const FileLayout& layout, ChunkData chunk_data,
                                       BlobIdSource& blob_ids);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridge
