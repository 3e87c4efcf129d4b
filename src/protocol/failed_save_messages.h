#pragma once

// The requests that set, dismiss and list FileLayout::failed_save.

#include "protocol/file_messages.h"

namespace ridge {

// A mutation that raises the file's flag to `failed_save`. It needs write access, and changes no bytes or
// times.
struct FlagFailedSaveRequest {
  static constexpr MethodId kMethod = 510;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  FailedSave failed_save = FailedSave::kWrites;
  // A generation that was read after the failure. The request has no effect on contents that were replaced
  // since.
  std::optional<Generation> generation;
  // Since version 6. The stores were refused after the loss of a lock, so a save after `generation` lowers
  // the flag to FailedSave::kWrites.
  bool has_lost_lock = false;
};

struct DismissFailedSaveReply {
  bool was_flagged = false;
};

// A mutation of the file's owner that clears the flag.
struct DismissFailedSaveRequest {
  static constexpr MethodId kMethod = 523;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = DismissFailedSaveReply;

  RequestHeader header;
  InodeId inode_id{};
  bool is_dry_run = false;
};

struct FlaggedFile {
  InodeId inode_id{};
  FailedSave failed_save = FailedSave::kNone;
  uint64_t size = 0;
  std::string path;  // Only for a user key.
};

struct ListFailedSavesReply {
  std::vector<FlaggedFile> files;
  std::optional<InodeId> next_inode_id;  // Absent at the end.
};

// Lists a page of the flagged files that have a name. See DamageFilter for user keys.
struct ListFailedSavesRequest {
  static constexpr MethodId kMethod = 524;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListFailedSavesReply;

  InodeId first_inode_id{};
};

}  // namespace ridge
