#pragma once

#include <string>
#include <vector>

#include "cluster/connection.h"
#include "layout/file_layout.h"
#include "transfer/blob_cache.h"
#include "transfer/slow_domains.h"
#include "transfer/target_monitor.h"

namespace ridge {

// One finding of ChunkReader::verify_chunk().
struct MirrorFault {
  MirrorId mirror_id{};
  std::string reason;  // Names the chunk, the blob and the server.
};

// Reads verified bytes of chunks. A process uses one, so that it remembers slow targets. In every method
// `chunk` is normalized and `range` is relative to it.
class ChunkReader {
 public:
  explicit ChunkReader(ClusterConnection& connection, BlobCache::Options cache_options = {})
      : connection_(connection), cache_(cache_options) {}

  // Returns the contents at the chunk's generation, with zeros for holes. It hedges to another mirror or to
  // parity when a server is slow, and never returns other contents. kDataUnavailable names the cause; the
  // caller then fetches the layout again, because the blobs may have been replaced and deleted.
  Task<Result<ByteChain>> read_chunk(const FileLayout& layout, const Chunk& chunk, ByteRange range,
                                     ReadPurpose purpose = ReadPurpose::kDemand);

  // Returns the same if the cache has all of it from the first current copy.
  std::optional<ByteChain> find_cached_range(const Chunk& chunk, ByteRange range, ReadPurpose purpose);

  // Returns what one data mirror holds, current or not, using only its blobs and its parity. It bypasses the
  // cache.
  Task<Result<ByteChain>> read_mirror(const Chunk& chunk, MirrorId mirror_id, ByteRange range);

  // Reads every blob of the current copies from its disk, compares the copies, and recomputes their parity.
  Task<std::vector<MirrorFault>> verify_chunk(const Chunk& chunk);

 private:
  ClusterConnection& connection_;
  TargetMonitor monitor_;
  SlowDomains slow_domains_;
  BlobCache cache_;
};

}  // namespace ridge
