#pragma once

// Requests to a target, at get_route(target_id).

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/flow_id.h"
#include "base/ids.h"
#include "layout/blob_receipt.h"
#include "layout/pool_id.h"
#include "rpc/message.h"

namespace ridge {

// A target shares its disk between these by weight. Only servers may use kResync, and only servers and
// administrators kScrub. A kScrub read always comes from the disk.
enum class IoClass : uint8_t { kClient = 0, kResync, kScrub };

struct PutBlobReply {
  // The cluster cannot promise space for `redundancy_bytes`, so the writer must store them before it commits.
  bool is_deferral_refused = false;
  Duration disk_time{};   // From the arrival of the blob until it was durable.
  BlobReceipt receipt{};  // For the commit. Only IoClass::kClient gets one.
};

// Stores a blob, and replies once it is durable. A retry with the same contents succeeds again.
// Errors: kCorrupt if `data` does not match `checksum`; kAlreadyExists if the id has other contents;
// kNoSpace; kBusy if compaction is still freeing space; kIo if the target stopped taking writes.
struct PutBlobRequest {
  static constexpr MethodId kMethod = 300;
  static constexpr Role kMinimumRole = Role::kUser;
  static constexpr bool kHasAttachmentChecksum = true;
  using Reply = PutBlobReply;

  BlobId blob_id{};
  uint32_t checksum = 0;
  uint64_t unit_set_id = 0;  // Parity only.
  IoClass io_class = IoClass::kClient;
  bool may_use_reserve = false;  // With kResync: it takes preallocated space, so a full target accepts it.
  // The size of the copies and parity of this blob that will be stored after its commit.
  uint64_t redundancy_bytes = 0;
  ByteChain data;           // 1 byte to kChunkSize.
  uint64_t capability = 0;  // A user key needs that of the blob's grant, or gets kPermissionDenied.
  // With `redundancy_bytes`: the failure domains that the protected chunk needs, and the writer's map.
  uint32_t domain_count = 0;
  uint64_t map_epoch = 0;
  bool should_cache = false;  // Resync will read the blob soon, so the target tries to keep it in memory.
  // The receipt must have a fingerprint, because the write may have parity or copies that are cut
  // differently.
  bool needs_fingerprint = false;
  std::vector<PoolId>
      redundancy_pool_ids;  // Where `redundancy_bytes` will be stored. Empty means kDefaultPool.
  FlowId flow_id;           // The target replaces the user with that of a user key.
};

struct ReadBlobReply {
  static constexpr bool kHasAttachmentChecksum = true;

  uint32_t checksum = 0;  // Of `data`.
  ByteChain data;
};

// Reads part of a blob, verified against its block checksums. Safe to retry.
// Errors: kNotFound; kCorrupt, also if the blob's checksum or unit set id is not the expected one; kIo;
// kInvalidArgument if the range is empty or ends past the blob.
struct ReadBlobRequest {
  static constexpr MethodId kMethod = 301;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ReadBlobReply;

  BlobId blob_id{};
  uint32_t expected_checksum = 0;  // Of the whole blob.
  uint64_t expected_unit_set_id = 0;
  IoClass io_class = IoClass::kClient;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint64_t capability = 0;  // A user key needs the one in Chunk::capabilities, or gets kPermissionDenied.
  bool should_bypass_cache = false;
  // ReadCapability::mask_token. It replaces `capability` and the expected values, and the reply has zeros for
  // the bytes that the key may not see.
  std::string mask_token;
  // With `mask_token`: the target rebuilds the blob from the other units, or fails with kDataUnavailable.
  bool should_rebuild = false;
  FlowId flow_id;  // As in PutBlobRequest.
};

// Deletes blobs. Unknown ids are ignored, so it is safe to retry. A deleted blob may reappear after a crash,
// until the target next reconciles its grant.
struct DeleteBlobsRequest {
  static constexpr MethodId kMethod = 302;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  std::vector<BlobId> blob_ids;
  uint64_t map_epoch = 0;  // The target first applies the reserved space of this map.
};

struct CheckBlobsReply {
  std::vector<BlobId> missing_blob_ids;  // Absent, or known to be corrupt.
};

// Asks whether blobs exist. Safe to retry.
struct CheckBlobsRequest {
  static constexpr MethodId kMethod = 303;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = CheckBlobsReply;

  std::vector<BlobId> blob_ids;
  bool should_read = false;  // Reads and verifies each blob on the disk, instead of trusting the index.
};

struct ListedBlob {
  BlobId blob_id{};
  uint32_t size = 0;
  uint32_t checksum = 0;
  bool is_damaged = false;  // The last attempt to read it failed.
};

struct ListBlobsReply {
  std::vector<ListedBlob> blobs;  // Sorted by id. Empty at the end of the listing.
  // The highest id of a RecordLogPositionRequest for the shard of `first_blob_id`, or zero.
  BlobId last_page_blob_id{};
};

inline constexpr uint32_t kMaxListedBlobCount = 65536;

// Lists the blobs of the index with ids from `first_blob_id` on. Safe to retry.
struct ListBlobsRequest {
  static constexpr MethodId kMethod = 304;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = ListBlobsReply;

  BlobId first_blob_id{};
  uint32_t max_count = 0;  // 0, or a value above kMaxListedBlobCount, means kMaxListedBlobCount.
};

// Tells a target that others have stored a page of a change log. It records that in the background. Safe to
// retry.
struct RecordLogPositionRequest {
  static constexpr MethodId kMethod = 311;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  BlobId page_blob_id{};
};

// How long a write took, and how many bytes its disk wrote in that time.
struct WriteSample {
  uint64_t byte_count = 0;
  Duration duration{};
};

struct GetTargetLoadReply {
  uint64_t pending_cost = 0;  // Of the running and waiting disk operations, in bytes.
  WriteSample oldest_write;   // Of those in progress, so far. Its `byte_count` is an upper bound.
  WriteSample mean_write;     // Of the recent ones.
};

// Asks how busy the target's disk is. Safe to retry.
struct GetTargetLoadRequest {
  static constexpr MethodId kMethod = 310;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetTargetLoadReply;
};

inline constexpr size_t kMaxUnrecordedBlobCount = 1024;

// What a heartbeat reports about a target.
struct TargetStatus {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;  // For new client writes.
  uint64_t stored_bytes = 0;     // The size of the segment files, with overhead and deleted blobs.
  uint64_t live_bytes = 0;       // The sum of the sizes of the blobs.
  uint64_t blob_count = 0;
  uint64_t backlog_bytes = 0;  // The free space that it keeps for PoolInfo::reserved_bytes.
  // Rises when a blob is found to be damaged or intact again, and when the server opens the target again.
  // Each change, and each restart, must raise TargetInfo::reconcile_sequence.
  uint64_t damage_sequence = 0;
  // Why the target takes no writes until it is opened again. Empty if it takes writes. It still serves reads.
  std::string write_failure;

  // The highest sequence passed to Target::request_scrub() whose pass has finished. It survives a restart.
  uint64_t completed_scrub_sequence = 0;
  bool is_scrubbing = false;
  uint64_t scrubbed_bytes = 0;      // In the running or the last pass.
  uint64_t damaged_blob_count = 0;  // Found in the running or the last pass.

  Duration oldest_io_age{};           // Of the oldest disk operation in progress, or 0 if there is none.
  uint64_t resync_reserve_bytes = 0;  // See TargetInfo.
  // The first kMaxUnrecordedBlobCount damaged blobs, while the list on the disk is out of date.
  std::vector<BlobId> unrecorded_blob_ids;
  uint64_t min_blob_bytes = 0;  // See TargetInfo.
};

}  // namespace ridge
