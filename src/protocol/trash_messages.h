#pragma once

// Requests about the trash (docs/trash.md). An entry is on the shard of its inode.

#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

inline constexpr Duration kMaxTrashRetention = 10 * 365 * 24h;
// The shard that keeps the trash of all shards within its share of each pool.
inline constexpr ShardId kTrashLimitShard{1};
// The TrashListing::position of an alias is above this value, and that of a name is below it.
inline constexpr std::string_view kFirstAliasPosition = "\x01";

// Identifies one removed name. An empty `link.name` stands for an alias: `link.directory_id` is the restored
// form of the removed directory `inode_id`, whose remaining entries belong to it.
struct TrashEntryId {
  Link link;
  WallTime deletion_time;
  InodeId inode_id{};

  bool is_alias() const { return link.name.empty(); }
  bool operator==(const TrashEntryId&) const = default;
};

// The tokens prove that the caller has reached the entry by a path. They are valid only for the same key.
struct TrashListing {
  TrashEntryId id;
  FileType type = FileType::kRegular;
  uint64_t size = 0;
  uint32_t deleting_user_id = 0;
  std::string position;       // Entries are ordered by name and then newest first. Aliases come last.
  std::string restore_token;  // Empty for a directory that only leads to entries of the caller.
  std::string purge_token;    // Empty unless the caller may purge it.
  std::string list_token;     // Empty unless it is a directory that the caller could list.
  bool is_expired = false;    // A directory that is kept only for the entries below it.
  bool is_lost = false;       // A file with lost chunks.
  // The wall time of the removal. `id.deletion_time` orders versions, and stays ahead after a clock was
  // ahead. Zero for an entry from before format version 6.
  WallTime removal_time;

  WallTime get_removal_time() const { return removal_time != WallTime() ? removal_time : id.deletion_time; }
};

// A read. It returns this shard's entries of one directory that the caller may see.
struct ListTrashRequest {
  static constexpr MethodId kMethod = 551;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    std::vector<TrashListing> entries;
    std::string next_position;  // Empty after the last page.
  };

  RequestHeader header;
  InodeId directory_id{};
  std::string list_token;  // Of a removed directory.
  std::string name;        // If it is not empty, only the entries with this name, and aliases.
  std::string first_position;
};

// A mutation that gives the entry its name in `destination_id`. A directory gets a new inode id, or is merged
// into a directory that has its name. Errors: kNotFound, kAlreadyExists, kQuotaExceeded, and kRefused if a
// merge would add readers.
struct RestoreTrashRequest {
  static constexpr MethodId kMethod = 552;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    InodeId inode_id{};
  };

  RequestHeader header;
  TrashEntryId id;
  std::string restore_token;
  InodeId destination_id{};
  // Runs the checks and changes nothing. Reply::inode_id is then zero, unless a directory would be merged.
  bool is_dry_run = false;
};

// A mutation that deletes the entry. A directory expires instead, so the entries below it stay reachable.
struct PurgeTrashRequest {
  static constexpr MethodId kMethod = 553;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  TrashEntryId id;
  std::string purge_token;
};

// A mutation by the directory's owner. New subdirectories inherit the value. Zero turns the trash off.
struct SetTrashRetentionRequest {
  static constexpr MethodId kMethod = 554;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  Duration retention{};
};

// A read.
struct GetTrashRetentionRequest {
  static constexpr MethodId kMethod = 555;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    Duration retention{};
  };

  RequestHeader header;
  InodeId inode_id{};
};

// To kTrashLimitShard. Purges the pool's oldest files while the trash is above its limit. With
// `full_target_ids` it purges the oldest files on those targets instead, if the map shows them as nearly
// full. Safe to retry.
struct TrimTrashRequest {
  static constexpr MethodId kMethod = 556;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    uint64_t stored_bytes = 0;    // Of the pool's trash, without `full_target_ids`.
    bool may_gain_space = false;  // A purge may still free space on `full_target_ids`.
    // With `full_target_ids`, since format version 6. The last round of purges whose deletions have ended.
    uint64_t round_id = 0;
  };

  PoolId pool_id{};
  std::vector<TargetId> full_target_ids;  // Each could take a blob of a waiting writer if it had space.
  uint64_t known_round_id = 0;  // From a reply that the writer had before the attempt that found them full.
};

struct TrashedFile {
  WallTime deletion_time;
  InodeId inode_id{};
  uint64_t stored_bytes = 0;
  // As in TrashListing, if `deletion_time` is in the future. Only a survey sets it, since format version 6.
  WallTime removal_time;
};

// Purges `purged_files`, and then describes the shard's trash in the pool. Safe to retry.
struct SurveyTrashRequest {
  static constexpr MethodId kMethod = 557;
  static constexpr Role kMinimumRole = Role::kServer;
  static constexpr size_t kMaxFileCount = 256;
  struct Reply {
    uint64_t stored_bytes = 0;
    std::vector<TrashedFile> oldest_files;  // Oldest first, from a page of at most kMaxFileCount.
    std::optional<TrashedFile> next_file;   // The `first_file` of the next page.
  };

  PoolId pool_id{};
  std::vector<TrashedFile> purged_files;
  TrashedFile first_file;
  // If it is not empty, the reply has only the files with blobs on these targets, and their bytes there.
  std::vector<TargetId> target_ids;
};

// Replies once the targets that are up have deleted the blobs of the files that the shard has purged, or
// after kMaxWait. Since format version 6. Safe to retry.
struct WaitForDeletionsRequest {
  static constexpr MethodId kMethod = 567;
  static constexpr Role kMinimumRole = Role::kServer;
  static constexpr Duration kMaxWait = 10s;
  using Reply = EmptyReply;
};

// Calls TrashTable::mark_enabled(). Safe to retry.
struct EnableTrashRequest {
  static constexpr MethodId kMethod = 558;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;
};

// Asks which removed directories still have entries on the shard. Safe to retry.
struct FindTrashChildrenRequest {
  static constexpr MethodId kMethod = 559;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Child {
    InodeId directory_id{};
    WallTime expiry_time;
  };
  struct Reply {
    std::vector<Child> children;  // One for each directory that has any.
  };

  std::vector<InodeId> directory_ids;
};

}  // namespace ridge
