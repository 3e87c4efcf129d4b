#pragma once

#include "admin/file_admin.h"
#include "admin/layout_fetcher.h"
#include "transfer/chunk_reader.h"

namespace ridge {

// The methods of FileAdmin that read blobs, with a bound on the bytes in memory over all calls.
class MirrorReader {
 public:
  explicit MirrorReader(const LayoutFetcher& fetcher)
      : fetcher_(fetcher), reader_(fetcher.get_connection()) {}

  Task<Result<VerifyReport>> verify_mirrors(InodeId inode_id);
  Task<Status> read_mirror(InodeId inode_id, MirrorId mirror_id, bool should_allow_stale,
                           FileAdmin::DataSink sink);

 private:
  Task<Result<std::vector<MirrorFault>>> verify_chunk(InodeId inode_id, Chunk chunk);
  Task<Result<ByteChain>> read_chunk(const Chunk& chunk, const Mirror& mirror);
  Task<Result<ByteChain>> read_parity(const Chunk& chunk, const Mirror& mirror);

  const LayoutFetcher& fetcher_;
  ChunkReader reader_;
  Semaphore memory_budget_{256 * kMiB};
};

}  // namespace ridge
