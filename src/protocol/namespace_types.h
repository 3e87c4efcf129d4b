#pragma once

// The values and limits of the namespace. Names are any bytes except '/' and NUL.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "layout/policy.h"
#include "protocol/acl.h"

namespace ridge {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxPathLength = 4095;  // Also of a symbolic link's target.
inline constexpr size_t kMaxLinkCount = 1000;   // Hard links to one file.
inline constexpr size_t kMaxFollowedSymlinkCount = 40;
inline constexpr size_t kMaxXattrValueSize = 64 * kKiB;
inline constexpr size_t kMaxXattrTotalSize = 1 * kMiB;  // Names and values of one inode.
inline constexpr size_t kMaxXattrListSize = 64 * kKiB;  // Names of one inode, each with a terminator.
inline constexpr size_t kMaxFileLockCount = 4096;       // Locked ranges of one file.
inline constexpr uint32_t kMaxDirectoryPageSize = 4096;

enum class FileType : uint8_t {
  kRegular = 0,
  kDirectory,
  kSymlink,
  kFifo,
  kSocket,
  kCharacterDevice,
  kBlockDevice,
};

struct Attributes {
  bool operator==(const Attributes&) const = default;

  InodeId inode_id{};
  FileType type = FileType::kRegular;
  uint32_t mode = 0;  // The low 12 bits of st_mode.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t link_count = 0;  // 1 for a partitioned directory, whose subdirectories are not counted.
  uint64_t size = 0;
  WallTime access_time;  // Reads do not update it.
  WallTime modification_time;
  WallTime change_time;
  uint64_t allocated_bytes = 0;  // Regular files: the blocks that are not holes, at most `size`.
  uint64_t data_generation = 0;  // Regular files.
  uint64_t device_number = 0;    // Devices.
  InodeId parent_id{};           // Directories. The root is its own parent.
  std::optional<Policy> policy;  // Directories.
  uint32_t partition_count = 0;  // Directories. Zero if all entries are on the directory's shard.
  // Regular files. It rises with each change of the contents or the modification time, even to equal values.
  uint64_t modification_count = 0;
  AclEntries acl_entries;
  std::optional<Acl> default_acl;  // Directories.
};

// Returns the st_mode value, with the type bits.
uint32_t get_stat_mode(FileType type, uint32_t mode);
// Returns `mode` after a write or a change of owner, by Linux's rule: the set-group-id bit stays only if the
// group cannot execute the file, and the caller is root or a member of the group.
uint32_t remove_set_id_bits(uint32_t mode, bool is_root_or_group_member);
// Returns nullopt if `stat_mode` has no known type bits.
std::optional<FileType> get_file_type(uint32_t stat_mode);

// Returns kNameTooLong, or kInvalidArgument if `name` is empty, "." or "..", or contains '/' or NUL.
Status validate_name(std::string_view name);
// Returns `name` in quotes with control characters escaped, for messages.
std::string quote_name(std::string_view name);
Error make_not_found_error(std::string_view name);

struct TimeChange {
  std::optional<WallTime> time;  // Empty means the shard's present time.
};

// Only the members that are set change.
struct AttributeChange {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;
  std::optional<TimeChange> access_time;
  std::optional<TimeChange> modification_time;
  std::optional<Policy> policy;      // Directories. Files and directories that are created later inherit it.
  bool is_open_for_writing = false;  // ftruncate(2): write permission was checked when the file was opened.
  bool is_extension_only = false;    // fallocate(2): `size` is ignored unless it is above the present size.
  // As a write does. Ignored unless the caller owns the file or `is_open_for_writing` is set.
  bool should_clear_set_id_bits = false;
  // With `policy`: the directory keeps its mirror count and parity, its sync mode, or its pools.
  bool should_keep_mirrors = false;
  bool should_keep_sync_mode = false;
  bool should_keep_pools = false;
  // Values of the extended attributes. An empty one removes the ACL. The access ACL overrides the low 9 bits
  // of `mode`.
  std::optional<std::string> access_acl;
  std::optional<std::string> default_acl;

  bool changes_permissions() const { return mode || user_id || group_id || access_acl || default_acl; }
};

// One name of an inode.
struct Link {
  InodeId directory_id{};
  std::string name;

  bool operator==(const Link&) const = default;
};

// A position in a directory: 0 is the start, and no cursor is above kEndCursor, so it fits an off_t with room
// to spare. It stays valid whatever happens to the directory.
using DirectoryCursor = uint64_t;
inline constexpr DirectoryCursor kEndCursor = uint64_t{1} << 62;

struct DirectoryEntry {
  std::string name;
  InodeId inode_id{};
  FileType type = FileType::kRegular;
  DirectoryCursor next_cursor = 0;  // Continues after this entry.
  std::optional<Attributes> attributes;
};

// Omits "." and "..". An entry that exists during the whole listing is in exactly one page.
struct DirectoryPage {
  std::vector<DirectoryEntry> entries;
  DirectoryCursor next_cursor = 0;  // kEndCursor after the last page.
};

enum class LockKind : uint8_t { kPosix = 0, kFlock };  // Locks of different kinds never conflict.
enum class LockMode : uint8_t { kUnlocked = 0, kShared, kExclusive };

struct FileLock {
  LockKind kind = LockKind::kPosix;
  LockMode mode = LockMode::kUnlocked;
  uint64_t owner_id = 0;    // Identifies the owner within its session.
  uint32_t process_id = 0;  // Only reported.
  uint64_t begin_offset = 0;
  uint64_t end_offset = UINT64_MAX;  // Exclusive.

  bool operator==(const FileLock&) const = default;
};

enum class XattrCondition : uint8_t { kNone = 0, kCreate, kReplace };

}  // namespace ridge
