#pragma once

// Requests to a target, at get_route(target_id).

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "rpc/message.h"

namespace ridge {

// A target shares its disk between these by weight. Only servers may use kResync and kScrub.
enum class IoClass : uint8_t { kClient = 0, kResync, kScrub };

// Stores a blob, and replies once it is durable. A retry with the same contents succeeds again.
// Errors: kCorrupt if `data` does not match `checksum`; kNoSpace; kIo if the target stopped taking writes.
struct PutBlobRequest {
  static constexpr MethodId kMethod = 300;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  BlobId blob_id{};
  uint32_t checksum = 0;
  uint64_t unit_set_id = 0;  // Parity only.
  IoClass io_class = IoClass::kClient;
  // The space that the mirrors and parity of this blob will need. The target keeps it reserved, and tries to
  // keep the blob in memory, until the blob is read with IoClass::kResync or deleted.
  uint64_t redundancy_bytes = 0;
  ByteChain data;  // 1 byte to kChunkSize.
};

struct ReadBlobReply {
  uint32_t checksum = 0;  // Of `data`.
  ByteChain data;
};

// Reads part of a blob, verified against its block checksums. Safe to retry.
// Errors: kNotFound; kCorrupt, also if the blob's checksum or unit set id is not the expected one.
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
};

// Deletes blobs. Unknown ids are ignored, so it is safe to retry. A deleted blob may reappear after a crash,
// until the target next reconciles its grant.
struct DeleteBlobsRequest {
  static constexpr MethodId kMethod = 302;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  std::vector<BlobId> blob_ids;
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

}  // namespace ridge
