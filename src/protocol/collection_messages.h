#pragma once

// Requests from a target to a shard, for garbage collection.

#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/message.h"

namespace ridge {

struct GrantState {
  GrantId grant_id{};
  // If true, none of the grant's blobs can be committed any more, and those outside `live_bitmap` have been
  // unreferenced for at least the grace period, or were never referenced. Otherwise all must be kept.
  bool is_closed = false;
  // Bit i % 8 of byte i / 8 is set if the blob with index i must be kept. Omitted bytes are zero.
  std::string live_bitmap;
};

// Reads a bitmap in the format of GrantState::live_bitmap.
inline bool is_in_bitmap(std::string_view bitmap, BlobId blob_id) {
  const uint64_t index = get_index_in_grant(blob_id);
  return index / 8 < bitmap.size() && (bitmap[index / 8] >> index % 8 & 1) != 0;
}

struct GetGrantStatesReply {
  std::vector<GrantState> grants;
};

// A linearizable read of grants that the shard owns. Safe to retry.
struct GetGrantStatesRequest {
  static constexpr MethodId kMethod = 590;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = GetGrantStatesReply;

  std::vector<GrantId> grant_ids;  // At most 4,096.
  // The shard answers with a map at least this new. It then sends every later deletion to a target that is up
  // in that map.
  uint64_t map_epoch = 0;
};

}  // namespace ridge
