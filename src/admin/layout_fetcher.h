#pragma once

#include "client/namespace/shard_caller.h"
#include "protocol/file_messages.h"

namespace ridge {

// Reads layouts and pages of chunks as one user.
class LayoutFetcher {
 public:
  LayoutFetcher(ShardCaller& caller, Credentials credentials)
      : caller_(caller), credentials_(std::move(credentials)) {}

  ShardCaller& get_caller() const { return caller_; }
  ClusterConnection& get_connection() const { return caller_.get_connection(); }
  RequestHeader make_header() const { return {.credentials = credentials_}; }

  // The reply has a layout, and the connection's map has the targets of its chunks. The last page ends at
  // kEndChunkIndex.
  Task<Result<GetLayoutReply>> fetch_page(InodeId inode_id, ChunkIndex first_index, uint32_t chunk_limit,
                                          bool should_check_blobs = false) const;
  Task<Result<FileLayout>> fetch_layout(InodeId inode_id) const;

 private:
  ShardCaller& caller_;
  Credentials credentials_;
};

}  // namespace ridge
