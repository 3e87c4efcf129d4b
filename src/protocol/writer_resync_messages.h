#pragma once

// The request with which a writer renews and ends the resync claims of its commits (docs/resync.md).

#include "protocol/file_messages.h"

namespace ridge {

inline constexpr size_t kMaxRedundancyChunkCount = 256;
// A shard ignores the renewals of an older claim, so a writer cannot keep a file unprotected.
inline constexpr Duration kMaxClaimAge = 20s;

struct ChunkRedundancy {
  InodeId inode_id{};
  // What the writer committed with RedundancyMode::kClaimed, now with its copies and parity. Without any, it
  // leaves the chunk to the shard.
  ChunkWrite write;
};

// Attaches each chunk's redundancy, unless the chunk has changed since or resync is paused. The shard does
// whatever remains, so there is nothing to report. Its sequence number is zero, and it is safe to retry.
//
// It affects only the claims and the writes of the sender's session, whose commits were checked for
// permission.
struct CommitRedundancyRequest {
  static constexpr MethodId kMethod = 511;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  std::vector<ChunkRedundancy> chunks;  // Of files of one shard.
  std::vector<InodeId>
      renewed_inode_ids;  // Their stores are still running. At most kMaxRedundancyChunkCount.
};

}  // namespace ridge
