#pragma once

// A server can be lost between the storing of bytes and the end of the call that confirms them.

#include <functional>
#include <span>

#include "client/client_context.h"

namespace ridge {

// True if the receipts of a store that began at `store_time` show that its targets answered during the call
// that began at `call_time`, and too recently for one to have been marked as down.
bool is_store_recent(TimePoint store_time, TimePoint call_time);

struct SaveCheck {
  RangeList ranges;  // File offsets. With immediate sync, they must have redundancy unless they are lost.
  RangeList intact_ranges;  // Those of `ranges` that must not be lost.
  bool should_be_readable = false;
  bool is_file_open = false;  // No unlink has then deleted it, so its absence is an error.
  // Optional. It gets FileLayout::discarded_generations of each reply.
  std::function<void(std::span<const DiscardedGenerations>)> record_restores;
  // If set, the stale mirrors of an immediate file are resynced, with this argument for resync_file().
  std::optional<Generation> lost_base_generation;
};

// Returns kDataUnavailable for lost bytes. Waits up to kStoreRetryPeriod for the other requirements, while
// the shard restores redundancy. A deleted file that is not open meets all of them.
Task<Status> check_saved_ranges(ClientContext& context, Credentials credentials, InodeId inode_id,
                                SaveCheck check);

// The same for all bytes of an unnamed file, which must also be readable before it replaces another.
Task<Status> wait_until_upload_is_readable(ClientContext& context, Credentials credentials, InodeId inode_id);

}  // namespace ridge
