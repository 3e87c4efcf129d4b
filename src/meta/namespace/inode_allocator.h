#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bitset>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"

namespace ridge {

// A bound on the ids that a shard consumes, on average. Those of incarnation N start at N times this, or
// later.
inline constexpr uint64_t kMaxInodesPerSecond = uint64_t{1} << 21;
static_assert(kMaxInodesPerSecond % kInodeRunLength == 0);

struct ShardHeader {
  static constexpr uint32_t kFormatVersion = 1;

  uint32_t format_version = kFormatVersion;
  uint64_t next_run_sequence = kInodeRunLength;  // The first run is reserved, for the root directory.
};

// Hands out inode ids in runs. Only the start of the next run is stored, so a new term skips the unused ids.
// An id may be revealed once the transaction that took it, or a later one, is committed.
class InodeAllocator {
 public:
  // Formats the shard in its first term, and then creates the root directory if this is its shard.
  explicit InodeAllocator(Shard& shard);

  // Takes an id of this shard from the run of the session, or of the shard if the session is not active.
  InodeId allocate_id(Transaction& transaction, SessionId session_id);
  // Returns the first id of a run that the active session may claim, until this term ends.
  InodeId reserve_ids(Transaction& transaction, SessionId session_id);
  // Returns kConflict unless `inode_id` is reserved for the session and has not been claimed.
  Status claim_reserved_id(SessionId session_id, InodeId inode_id);
  // Undoes a claim, for a request that its sender will repeat.
  void release_reserved_id(SessionId session_id, InodeId inode_id);
  // Takes an id for a directory. Unless `shard_id` names a shard, successive calls rotate over all shards.
  Task<Result<InodeId>> allocate_directory_id(ShardId shard_id);

  Task<Result<AllocateInodeRunReply>> handle_allocate_run(const Identity& identity, AllocateInodeRunRequest);

 private:
  struct Reservation {
    InodeId first_id{};
    std::bitset<kInodeRunLength> is_free;
  };

  InodeId allocate_run(Transaction& transaction);

  Shard& shard_;
  uint64_t next_run_sequence_ = 0;
  InodeId next_sessionless_id_{};
  uint64_t directory_count_;  // From a random start.
  absl::btree_map<ShardId, InodeId> next_directory_ids_;
  absl::btree_map<SessionId, std::array<Reservation, 2>> reservations_;  // The older one first.
};

}  // namespace ridge
