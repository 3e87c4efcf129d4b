#pragma once

#include "client/grant_pool.h"
#include "transfer/chunk_writer.h"

namespace ridge {

// The uncommitted blobs of one chunk. Their grants stay open for as long as it exists.
struct StoredChunk {
  StoredChunk(GrantPool& grants, ChunkWriter& writer) : blob_ids(grants), upload(writer, blob_ids) {}

  GrantedBlobIds blob_ids;
  ChunkUpload upload;
  uint64_t map_epoch = 0;  // No put of the chunk has used an older cluster map.
};

using StoredChunks = std::vector<std::unique_ptr<StoredChunk>>;

}  // namespace ridge
