#pragma once

// Requests from a client to a shard about the contents of regular files. "Read" and "mutation" have the
// meanings of namespace_messages.h. A request with `inode_id` goes to that inode's shard.

#include <optional>
#include <vector>

#include "layout/editor.h"
#include "protocol/lease_messages.h"
#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

// Limits of one FileWrite. A larger one is kTooLarge.
inline constexpr size_t kMaxCommitChunkCount = 4096;
inline constexpr size_t kMaxCommitBlobCount = 65536;
inline constexpr uint32_t kMaxChunkPageSize = 1024;
// Above the index of every chunk.
inline constexpr ChunkIndex kEndChunkIndex = kMaxFileSize / kChunkSize;
// Further AcquireGrantRequests are kBusy.
inline constexpr uint32_t kMaxOpenGrantsPerSession = 256;

struct AcquireGrantReply {
  GrantId grant_id{};
  // The grant stays open for at least this long after the request was sent, and after each renewal.
  Duration lifetime{};
  uint64_t capability = 0;  // For PutBlobRequest. Zero except for a user key.
};

// Opens a grant of kBlobsPerGrant blob ids, which only this session can commit, each once, to any file of the
// shard. Its sequence number is zero: a retry opens another grant, and an unused one expires.
struct AcquireGrantRequest {
  static constexpr MethodId kMethod = 500;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = AcquireGrantReply;

  RequestHeader header;
};

struct RenewGrantsReply {
  std::vector<GrantId> closed_grant_ids;  // Of `renewed_grant_ids`. Their uncommitted blobs are garbage.
};

// Its sequence number is zero, and it is safe to retry.
struct RenewGrantsRequest {
  static constexpr MethodId kMethod = 501;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RenewGrantsReply;

  RequestHeader header;
  std::vector<GrantId> renewed_grant_ids;
  std::vector<GrantId> released_grant_ids;  // Closed now, so that their uncommitted blobs are collected.
};

struct ChangeContentsReply {
  Attributes attributes;
  FileLayout layout;
  uint64_t append_offset = 0;            // The size of the file before the change.
  bool is_invalidation_pending = false;  // See RequestHeader::defers_invalidation_wait.
  bool is_intact =
      false;  // Only for a commit: by all damage that the shard knows, the file has no lost byte.
};

// A truncation or hole punch that affects no saved byte keeps the generation, as utimensat(2) does. A restore
// of the metadata can lower the count, so the other two tell its later values apart.
struct ContentVersion {
  uint64_t modification_count = 0;
  Generation generation = 0;
  WallTime modification_time;

  bool operator==(const ContentVersion&) const = default;
};

inline ContentVersion get_content_version(const Attributes& attributes) {
  return {attributes.modification_count, attributes.data_generation, attributes.modification_time};
}

// A mutation that applies `write`. One with no chunks, no truncation and no larger size changes no time.
// Errors: kGrantClosed and kConflict, after which the writer stores the bytes again with new blob ids.
// After kConflict it first fetches the layout. kGrantClosed is also for a blob on a failed or draining
// target, and for one that its target does not confirm after a restart or damage.
struct CommitWriteRequest {
  static constexpr MethodId kMethod = 502;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ChangeContentsReply;

  RequestHeader header;
  InodeId inode_id{};
  FileWrite write;
  std::optional<WallTime> modification_time;  // The default is the shard's clock.
  // Makes `write.should_truncate` act as O_TRUNC: the retained snapshot is kept until `is_closing`.
  bool should_keep_snapshot = false;
  bool is_closing = false;  // Ends this session's O_TRUNC, after `write`.
  // When the application made a buffered write. The shard ignores a time that is far from its own, or before
  // another session's read of the file.
  std::optional<WallTime> write_time;
  std::optional<Link> required_link;  // For a put: kStaleHandle unless the inode still has this name.
  // If not zero, each byte was written under a range lease of this incarnation of the session. If that has
  // ended, the commit is kIo unless the file has `lease_version` and no other session has it open.
  uint64_t lease_incarnation = 0;
  ContentVersion lease_version;
};

// Sets the times of `file`, an inode or its attributes. Both change even if the writer's clock is behind.
void apply_write_time(WallTime write_time, auto& file) {
  file.change_time = std::max(write_time, file.change_time + Duration(1));
  file.modification_time = write_time > file.modification_time ? write_time : file.change_time;
}

// A mutation that makes `range` zeros. The size does not change.
struct PunchHoleRequest {
  static constexpr MethodId kMethod = 503;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ChangeContentsReply;

  RequestHeader header;
  InodeId inode_id{};
  ByteRange range;
};

struct GetLayoutReply {
  Attributes attributes;
  uint64_t map_epoch = 0;            // A map of this epoch has every target of `chunks`.
  std::optional<FileLayout> layout;  // Absent, as are the chunks, if it has `known_layout_version`.
  std::vector<Chunk> chunks;         // Normalized and in order. Holes have none.
  // `chunks` has every stored chunk from `first_chunk_index` up to this index.
  ChunkIndex end_chunk_index = 0;
  std::optional<LeaseGrant> lease;
};

// A read of the layout and a page of its chunks. A page also ends at a few MiB of layers.
struct GetLayoutRequest {
  static constexpr MethodId kMethod = 504;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetLayoutReply;

  RequestHeader header;
  InodeId inode_id{};
  uint64_t known_layout_version = 0;  // Zero for none. Any change of a chunk changes the version.
  ChunkIndex first_chunk_index = 0;
  ChunkIndex end_chunk_index = 0;
  uint32_t chunk_limit = 0;  // At most kMaxChunkPageSize.
  // For reports: sets BlobRef::is_missing in the reply as the targets that restarted, and that the shard has
  // not reconciled yet, answer now.
  bool should_check_blobs = false;
  bool should_lease = false;
};

struct ResyncFileReply {
  // If set, the time for one request ran out: send it again with this `first_chunk_index`.
  std::optional<ChunkIndex> next_chunk_index;
  bool is_pending = false;  // The pass of `job_id` is still running: send the same request again.
};

// Brings the mirrors up to all that was saved before the request, even while background resync is paused.
// It needs write access. Its sequence number is zero, and it is safe to retry.
// Errors: kRefused for an invalid scope or too few failure domains; kNoSpace; kDataUnavailable.
struct ResyncFileRequest {
  static constexpr MethodId kMethod = 505;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ResyncFileReply;

  RequestHeader header;
  InodeId inode_id{};
  std::vector<MirrorId> only_mirror_ids;  // As in ResyncScope.
  ChunkIndex first_chunk_index = 0;
  // If nonzero, the pass outlives the request, and a repetition waits for the same pass. Choose it at random.
  uint64_t job_id = 0;
  // Chunks with lost bytes are skipped unless they changed after this generation.
  Generation lost_base_generation = 0;
};

}  // namespace ridge
