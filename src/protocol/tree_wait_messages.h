#pragma once

// What `ridge resync wait DIRECTORY` asks each shard: see docs/resync.md. All requests are safe to retry.

#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

struct TreeFile {
  InodeId inode_id{};
  // Relative to the tree's root. It ends early at a directory that the caller may not list.
  std::string path;
};

// A file below `root_id` that is unprotected only because targets are down.
struct ExposedFile {
  InodeId root_id{};
  InodeId inode_id{};
  bool is_listable = false;  // The caller may list each directory from `root_id` down to this name.
};

struct UnprotectedScanCursor {
  uint32_t phase_index = 0;
  uint64_t barrier = 0;   // A timestamp of the resync queue.
  uint64_t position = 0;  // In the resync queue, or an inode id.
  std::string target_cursor;
};

// Lists a page of the shard's files below the directory `inode_id` that may be unprotected. Every file that
// is in the tree throughout the scan and is not listed has protected all that was saved before the first
// request. A file may be listed more than once.
struct ListUnprotectedFilesRequest {
  static constexpr MethodId kMethod = 548;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    std::vector<TreeFile> files;
    std::optional<UnprotectedScanCursor> next_cursor;  // Empty at the end.
    uint64_t estimated_file_count = 0;                 // That a scan reads, in any tree.
    std::vector<ExposedFile> exposed_files;            // Since format version 6.
  };

  RequestHeader header;
  InodeId inode_id{};
  uint64_t map_epoch = 0;
  std::vector<TargetId> down_target_ids;  // They count as down, whatever the map says.
  bool is_estimate_only = false;
  UnprotectedScanCursor cursor;
  // If not empty, the reply has the `exposed_files` of these directories instead of `files`, and omits
  // those of a directory that the caller cannot reach. Since format version 6.
  std::vector<InodeId> outage_root_ids;
};

// Returns the names and attributes of an inode once no cross-shard transaction is about to change it.
struct GetNamedInodeRequest {
  static constexpr MethodId kMethod = 549;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::vector<Link> links;  // Empty if the inode does not exist.
    Attributes attributes;
  };

  InodeId inode_id{};
};

}  // namespace ridge
