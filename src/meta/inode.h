#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "meta/files/inode_contents.h"
#include "protocol/namespace_types.h"

namespace ridge {

// Each shard with a partition of a directory has a copy of its inode, in which the counts and times are that
// partition's.
struct DirectoryState {
  Policy policy;
  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
  uint32_t partition_count = 0;  // Zero if the directory is not partitioned.
  // See PartitionTimes. Both stay zero until the directory is partitioned.
  uint64_t time_assignment_count = 0;
  bool has_entry_time = false;
  Duration trash_retention{};  // For the names that are removed from it. Zero turns the trash off.
};

// A removed name that is in the trash.
struct TrashedLink {
  Link link;
  WallTime deletion_time;
};

// What a file in the trash stores in one pool.
struct TrashCharge {
  PoolId pool_id{};
  uint64_t stored_bytes = 0;
};

// The stored record of a file, directory, symbolic link or special file.
struct Inode {
  InodeId id{};
  FileType type = FileType::kRegular;
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  WallTime access_time;
  WallTime modification_time;
  WallTime change_time;
  // Every name of the inode. Empty for the root, and for a file that is only kept because it is open.
  absl::InlinedVector<Link, 1> links;
  InodeContents contents;  // Regular files only.
  std::optional<DirectoryState> directory;
  std::string symlink_target;
  uint64_t device_number = 0;
  uint32_t xattr_total_size = 0;
  uint32_t xattr_list_size = 0;
  bool is_linkable = false;       // It was created without a name, and has not had one yet.
  InodeId former_directory_id{};  // Where a file without a name was created or last had one.
  // The bytes of a file without a name that quotas omit: its size at an unlink at which only expired sessions
  // had it open.
  uint64_t size_at_unlink = 0;
  // The file's data_generation when it last gained readers. See get_mode_for_generation().
  // UINT64_MAX if another session had it open then, because any later commit may hold writes from before.
  Generation disclosed_generation = 0;
  uint64_t modification_count = 0;  // See Attributes.
  AclEntries acl_entries;
  std::optional<Acl> default_acl;          // Directories only.
  std::vector<TrashedLink> trashed_links;  // Oldest first.
  // It has no name and is not open, so only `trashed_links` keep it. For requests it no longer exists.
  bool is_trashed = false;
  std::vector<TrashCharge> trash_charges;  // Empty unless `is_trashed`.
  // Both are zero before format version 6.
  uint32_t charged_xattr_bytes = 0;     // The part of `xattr_total_size` that quotas count.
  uint64_t trashed_metadata_bytes = 0;  // Its part of TrashShares. Zero unless `is_trashed`.
  // The removed names that are older than `trashed_links`, and that only their entries record. Both are zero
  // before format version 6.
  uint64_t unlisted_name_count = 0;
  WallTime unlisted_deletion_time;  // No such name has a later one.
};

// Returns the directory of the first name, or `former_directory_id`. The root is its own parent.
InodeId get_parent_id(const Inode& inode);
Attributes get_attributes(const Inode& inode);
// Returns kStaleHandle for an inode that only the trash keeps.
Result<Inode> hide_trashed_inode(Result<Inode> inode);

}  // namespace ridge
