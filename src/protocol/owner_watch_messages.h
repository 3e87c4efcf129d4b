#pragma once

// A mount's kernel checks its cached owner of an open directory, FIFO or device without a request. So a
// change of that owner waits until the mounts that watch the inode have refreshed it
// (docs/leases.md#owner-watches).
//
// A read with OpenOptions::should_watch_owner starts a watch in the leader's memory. A mount receives the
// changes of all shards through one mailbox, so a watch costs no request of its own unless it is renewed.

#include <vector>

#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

// A watch lasts at least this long after its start or renewal. That covers a lease on the inode, under which
// the mount can open it, and the time until the first renewal.
inline constexpr Duration kOwnerWatchLifetime = 20s;
inline constexpr Duration kOwnerWatchRenewalInterval = 5s;
// A running mount reaches its mailbox, and acknowledges a change, within this time.
inline constexpr Duration kMailboxTimeout = 3s;
inline constexpr size_t kMaxRenewedWatchCount = 16384;

// The kernel opens no socket or symbolic link, and a content lease covers the owner of a regular file.
constexpr bool needs_owner_watch(FileType type) {
  return type != FileType::kRegular && type != FileType::kSymlink && type != FileType::kSocket;
}

constexpr ShardId get_mailbox_shard(SessionId session_id, uint32_t shard_count) {
  // The lowest bit of a session id is set.
  return ShardId{static_cast<uint32_t>((to_integer(session_id) >> 1) % shard_count) + 1};
}

struct RenewOwnerWatchesReply {
  std::vector<InodeId> new_inode_ids;  // They were not watched, so their owners may have changed.
};

// Safe to retry.
struct RenewOwnerWatchesRequest {
  static constexpr MethodId kMethod = 635;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RenewOwnerWatchesReply;

  SessionId session_id{};
  std::vector<InodeId> inode_ids;  // At most kMaxRenewedWatchCount.
};

struct PollMailboxReply {
  uint64_t mailbox_id = 0;         // If it is new, the owner of any inode may have changed.
  std::vector<InodeId> inode_ids;  // The changes that follow `acknowledged_count`.
};

// Acknowledges changes, and waits for some seconds for later ones. It creates the mailbox, and does not wait,
// if `mailbox_id` is unknown. Safe to retry.
struct PollMailboxRequest {
  static constexpr MethodId kMethod = 636;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = PollMailboxReply;

  SessionId session_id{};
  uint64_t mailbox_id = 0;
  uint64_t acknowledged_count = 0;
  bool should_close = false;  // The mount watches no inode, so the mailbox is erased instead.
};

// Returns once each mailbox has acknowledged the change, or was erased after kMailboxTimeout. Safe to retry.
struct DeliverOwnerChangeRequest {
  static constexpr MethodId kMethod = 637;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  InodeId inode_id{};
  SessionId writer_id{};               // It gets no change.
  std::vector<SessionId> session_ids;  // If it is empty, all mailboxes of the shard get the change.
};

}  // namespace ridge
