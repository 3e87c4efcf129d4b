#pragma once

// The mutations of a put that is too large for one commit. It writes a staging file, whose contents then
// replace those of the file `inode_id`. Both go to that file's shard, and need write access to it.

#include "protocol/namespace_messages.h"

namespace ridge {

inline constexpr OpenOptions kStagingOpenOptions{.access = kReadAccess | kWriteAccess,
                                                 .should_keep_open = true};

// Creates an unnamed file of the caller with the mirrors of `inode_id`, and opens it with
// kStagingOpenOptions.
struct CreateStagingFileRequest {
  static constexpr MethodId kMethod = 506;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId inode_id{};
};

struct ReplaceContentsReply {
  Attributes attributes;
  bool needs_resync = false;  // The file has immediate sync, and had a stale mirror before the put.
  bool is_pending = false;    // Nothing else is set. Send the same request again.
};

// Replaces the contents atomically, and deletes the staging file.
// Errors: kStaleHandle unless the inode still has `required_link`; those of
// LayoutEditor::begin_replacement().
struct ReplaceContentsRequest {
  static constexpr MethodId kMethod = 507;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ReplaceContentsReply;

  RequestHeader header;
  InodeId inode_id{};
  InodeId staging_inode_id{};
  Link required_link;
  std::optional<WallTime> modification_time;  // The default is the shard's clock.
};

}  // namespace ridge
