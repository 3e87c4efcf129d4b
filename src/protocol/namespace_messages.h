#pragma once

// Requests from a client to a shard about names and attributes.
//
// A request with `directory_id` and `name` goes to the shard of that name (protocol/partitioning.h), and
// fails with kWrongShard if it reached another. The others go to the shard of `inode_id`, and fail with
// kStaleHandle if it no longer exists. A "read" is linearizable and safe to retry. A "mutation" takes effect
// once however often it is retried (see RequestHeader), and is atomic even if it spans shards.

#include <optional>
#include <string>
#include <vector>

#include "layout/editor.h"
#include "protocol/lease_messages.h"
#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"

namespace ridge {

inline constexpr Duration kNameReservationTime = 1s;

// What to do with a regular file besides returning its attributes. Other types only get the access check,
// and a directory with kWriteAccess and `should_keep_open` is kIsDirectory.
struct OpenOptions {
  AccessMask access = 0;  // Checked against the mode. If it is not zero, the reply has the layout.
  // Keeps the file's contents after its last unlink, for as long as the session reports it as open.
  bool should_keep_open = false;
  uint32_t chunk_limit = 0;  // With kReadAccess, returns up to this many stored chunks from the file's start.
  // In a read, asks for leases. A leased file that the caller may read has its layout and first chunk.
  bool should_lease = false;
  // Extends `should_lease` to a directory that the caller may list and search. Each change of one of its
  // names then costs a recall, so it is for programs that walk a tree.
  bool should_lease_directory = false;
  // In a lookup, keeps an absent name absent until the session creates it without `reserved_id`, or for
  // kNameReservationTime. Other requests that would add or reserve it wait. It survives one failover.
  bool should_reserve_name = false;
  // With `should_keep_open`, the number of ReportCloseRequests that the session has sent before.
  uint64_t close_report_count = 0;
  // With `should_keep_open` and kWriteAccess, also acts as a LeaseRangeRequest with an empty range.
  bool should_lease_whole_file = false;
  uint64_t open_number = 0;  // That of the LeaseRangeRequest.
  // In a read, ignores the other options unless the inode is a regular file that permits `access`. The reply
  // then has no layout.
  bool is_optional = false;
  // With `should_lease`: the client's kernel uses the leases for up to kLeaseGracePeriodCount periods beyond
  // their validity. A directory gets LeaseKind::kPermissions, and kInode unless it has just changed.
  bool has_kernel_cache = false;
  bool should_watch_owner = false;  // In a read (owner_watch_messages.h). `has_kernel_cache` implies it.
  // In a read without `access`: sets InodeReply::quota_room_bytes if the caller may save the file.
  bool should_report_quota_room = false;

  // For lifecycle rules. False for stat(2), access(2) and the like.
  bool is_use() const { return should_keep_open || chunk_limit > 0; }
};

// A tree with less room than this counts as being at its quota.
inline constexpr uint64_t kMinQuotaRoomBytes = 16 * kKiB;

struct InodeReply {
  Attributes attributes;
  std::optional<FileLayout> layout;
  // Normalized. They are all the stored chunks if there are `layout->chunk_counts.total` of them. There are
  // none while `layout->is_receiving_chunks` is set.
  std::vector<Chunk> chunks;
  std::string symlink_target;
  bool is_created = false;  // CreateRequest only.
  bool is_written = false;  // CreateRequest only: `contents` were applied.
  // The inode is on another shard than the name: only its id and type are set, and it was not opened.
  // NamespaceClient asks that shard, and never returns such a reply.
  bool is_remote = false;
  bool is_invalidation_pending = false;  // See RequestHeader::defers_invalidation_wait.
  std::optional<LeaseGrant> lease;
  InodeId first_reserved_id{};  // After CreateRequest::should_reserve_ids, if a file was created.
  bool has_no_xattrs = false;   // Set only with a lease.
  // For a user key that opens the file for writing. With it, later changes of permissions do not refuse its
  // saves.
  uint64_t open_capability = 0;
  uint64_t lookup_capability = 0;       // The same for an open with read access, and its reads.
  uint64_t reference_capability = 0;    // For a user key's SessionReport.
  uint64_t lease_incarnation = 0;       // After OpenOptions::should_lease_whole_file, as in LeaseRangeReply.
  bool is_at_quota = false;             // An estimate that stands for `quota_room_bytes` in format version 5.
  uint64_t whole_file_open_number = 0;  // OpenOptions::open_number, if the session got the whole file.
  // For write access to a file with a quota of bytes: the growth that the shard has reserved in all of its
  // quotas. The shard's other files share that reservation.
  std::optional<uint64_t> quota_room_bytes;
  uint32_t charged_xattr_bytes =
      0;  // Of a directory: the bytes of its extended attributes that quotas count.
};

// A read.
struct LookupRequest {
  static constexpr MethodId kMethod = 410;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId directory_id{};
  std::string name;
  OpenOptions open;
};

// A read.
struct GetInodeRequest {
  static constexpr MethodId kMethod = 411;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId inode_id{};
  OpenOptions open;
};

// A mutation. If `open.access` is not zero it also opens the file, and a size of zero then acts as O_TRUNC:
// the file's retained snapshot is kept until the session commits its close.
struct SetAttributesRequest {
  static constexpr MethodId kMethod = 412;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId inode_id{};
  AttributeChange change;
  OpenOptions open;
};

enum class CreateMode : uint8_t {
  kExclusive = 0,  // kAlreadyExists if the name exists.
  // Opens an existing inode. `should_truncate` and `contents` apply to it only if it is a regular file on
  // the shard of the name.
  kOpenExisting,
  kReplace,  // Replaces any inode but a directory, as rename(2) does.
  // Creates a regular file without a name, on the shard of `name`. It lives while it is open, and a
  // LinkRequest can name it.
  kUnnamed,
};

inline constexpr uint64_t kReservedIdCount = 1024;

// A mutation that creates an inode of any type. `contents` must come from a grant of the name's shard.
struct CreateRequest {
  static constexpr MethodId kMethod = 413;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId directory_id{};
  std::string name;
  CreateMode create_mode = CreateMode::kExclusive;
  FileType type = FileType::kRegular;
  uint32_t mode = 0;  // Before the umask, or the directory's default ACL.
  OpenOptions open;   // A new file is opened whatever its mode. The reply has no chunks.
  bool should_truncate = false;
  std::optional<FileWrite> contents;  // The whole file. Applying it to an existing file empties that first.
  std::string symlink_target;
  uint64_t device_number = 0;
  std::optional<Policy> policy;  // Replaces the directory's policy for a new file or directory.
  std::optional<WallTime> modification_time;
  // Asks for kReservedIdCount consecutive inode ids, which only this session may use, each once.
  bool should_reserve_ids = false;
  // If not zero, the id of the new regular file. It is kConflict unless the id is from one of the session's
  // last two reservations with this leader. Not for CreateMode::kReplace.
  InodeId reserved_id{};
  // If it names a shard, a new directory is placed there.
  ShardId directory_shard_id{};
};

struct RemoveReply {
  InodeId unnamed_inode_id{};  // The file that has lost its last name. Zero also if it is on another shard.
  // The file may count in a quota until the caller's session reports its close. Since format version 6.
  bool is_charged_until_close = false;
};

// A mutation: unlink(2), or rmdir(2) if `is_directory`.
struct RemoveRequest {
  static constexpr MethodId kMethod = 414;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RemoveReply;

  RequestHeader header;
  InodeId directory_id{};
  std::string name;
  bool is_directory = false;
  // Version 6. The directory that the caller's lookup of `name` has found in the same call, or zero. If that
  // directory now has another name, `name` has been absent in between, and the request is kNotFound.
  InodeId expected_id{};
};

// A mutation that gives the inode `target_id` one more name.
struct LinkRequest {
  static constexpr MethodId kMethod = 415;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = InodeReply;

  RequestHeader header;
  InodeId directory_id{};
  std::string name;
  InodeId target_id{};
  bool should_replace = false;  // Replaces any inode but a directory.
};

enum class RenameMode : uint8_t { kReplace = 0, kNoReplace };

// A mutation.
struct RenameRequest {
  static constexpr MethodId kMethod = 416;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = RemoveReply;

  RequestHeader header;
  InodeId directory_id{};
  std::string name;
  InodeId new_directory_id{};
  std::string new_name;
  RenameMode mode = RenameMode::kReplace;
  InodeId expected_id{};  // Version 6. As in RemoveRequest.
  // Version 6. The same for `new_name`, but the request is then kStalePath.
  InodeId expected_target_id{};
};

// A read, on the shard that holds the position `cursor`. A page ends where that shard's partition does, so it
// can be empty and not be the last. Attributes are set only for inodes on the same shard.
struct ReadDirectoryRequest {
  static constexpr MethodId kMethod = 417;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = DirectoryPage;

  RequestHeader header;
  InodeId directory_id{};
  DirectoryCursor cursor = 0;
  uint32_t entry_limit = 0;  // 1 to kMaxDirectoryPageSize.
  bool should_include_attributes = false;
};

struct GetLinksReply {
  std::vector<Link> links;  // Empty for the root and for a file without a name.
};

// A read.
struct GetLinksRequest {
  static constexpr MethodId kMethod = 418;
  static constexpr Role kMinimumRole = Role::kMount;
  using Reply = GetLinksReply;

  RequestHeader header;
  InodeId inode_id{};
};

struct GetXattrReply {
  std::string value;
};

// A read. Fails with kNoAttribute.
struct GetXattrRequest {
  static constexpr MethodId kMethod = 420;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetXattrReply;

  RequestHeader header;
  InodeId inode_id{};
  std::string name;
};

struct ListXattrsReply {
  std::vector<std::string> names;
};

// A read.
struct ListXattrsRequest {
  static constexpr MethodId kMethod = 421;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListXattrsReply;

  RequestHeader header;
  InodeId inode_id{};
};

// A mutation.
struct SetXattrRequest {
  static constexpr MethodId kMethod = 422;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  std::string name;
  std::optional<std::string> value;  // Empty removes the attribute.
  XattrCondition condition = XattrCondition::kNone;
};

struct SetLockReply {
  SessionFence fence;
  bool holds_locks = false;  // The session has a lock on the inode after the request, or a lost one.
  bool was_lost = false;     // The request has released a lost lock.
};

// A mutation that takes, converts or releases a lock. A conflict is kWouldBlock. Conflicting locks of expired
// sessions become lost. A session with a lost lock on the file gets kIo for any request but a release.
struct SetLockRequest {
  static constexpr MethodId kMethod = 425;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = SetLockReply;

  RequestHeader header;
  InodeId inode_id{};
  FileLock lock;
  uint64_t holder_id = 0;  // Of the client's earlier locks on the file, or zero.
  MountIdentity mount;
};

constexpr ShardId get_location_shard(uint64_t location_id, uint32_t shard_count) {
  return ShardId{static_cast<uint32_t>(location_id % shard_count) + 1};
}

// A mutation on get_location_shard(), before a mount's first lock on any shard. It makes the session a
// LockHolder there, so the next mount at its path asks the other shards only if it finds one.
struct RegisterLockHolderRequest {
  static constexpr MethodId kMethod = 638;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  MountIdentity mount;
};

struct LockHolder {
  SessionFence fence;
  MountIdentity mount;
  std::optional<uint32_t> user_id;  // Of the lock owners, if all had the same.
  bool holds_locks = false;         // Lost ones count.
};

struct ListLockHoldersReply {
  std::vector<LockHolder> holders;  // One with a `holder_id` of zero stands for any that were forgotten.
};

// A read. It lists the other sessions with MountIdentity::location_id. A user key sees only those of its
// user's keys, and any other key only those of such keys.
struct ListLockHoldersRequest {
  static constexpr MethodId kMethod = 424;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListLockHoldersReply;

  RequestHeader header;
  uint64_t location_id = 0;
};

// A read. The session may be about to release locks on the file, so a SetLockRequest that has a conflict
// waits for a request with `is_finished`, for at most kMaxDuration.
struct AnnounceCloseRequest {
  static constexpr MethodId kMethod = 427;
  static constexpr Role kMinimumRole = Role::kUser;
  static constexpr Duration kMaxDuration = 2s;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
  bool is_finished = false;
};

struct TestLockReply {
  std::optional<FileLock> conflict;
  // All conflicts are shared locks of other sessions that have not confirmed them since the request arrived.
  bool is_unconfirmed = false;
};

// A read. The reply is delayed, for a few seconds at most, while it would have `is_unconfirmed`. With
// `should_wait`, it is delayed while there is any conflict, and no holder is asked to confirm. Without it, a
// reply with no conflict makes the conflicting locks of expired sessions lost.
struct TestLockRequest {
  static constexpr MethodId kMethod = 426;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = TestLockReply;

  RequestHeader header;
  InodeId inode_id{};
  FileLock lock;
  bool should_wait = false;
};

// Orders the checks of lock holders in one term of a shard's leader.
struct LockCheckId {
  uint64_t term = 0;
  uint64_t sequence = 0;
};

struct ConfirmLocksReply {
  LockCheckId check_id;
};

// A long poll that a client repeats while it may hold a lock on the shard. It proves that the client ran
// after the earlier reply with `check_id`. The reply is delayed for a few seconds or until a TestLockRequest
// needs a newer proof. It renews an active session, and is kSessionExpired for any other. Safe to retry.
struct ConfirmLocksRequest {
  static constexpr MethodId kMethod = 428;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ConfirmLocksReply;

  SessionId session_id{};
  LockCheckId check_id;
};

// After an override: a name that only its inode records, or an entry of a directory that has another link.
struct LostLink {
  InodeId inode_id{};
  Link link;
  std::string violation;  // Its line in CheckNamespaceReply::violations.
};

// To the inode's shard. Replaces the lost link with `new_link`. If that is empty, the inode does not record
// the entry: a directory keeps one name, and a file gets a hard link. Errors: kNotFound if the link is not
// lost; kAlreadyExists.
struct RelinkInodeRequest {
  static constexpr MethodId kMethod = 431;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  RequestHeader header;
  LostLink lost_link;
  Link new_link;
};

struct CheckNamespaceReply {
  uint64_t inode_count = 0;
  uint64_t entry_count = 0;
  std::vector<std::string> violations;
  std::string next_cursor;  // Empty after the last page.
  std::vector<LostLink> lost_links;
};

// Checks one page of a shard's inodes and entries against each other and against the other shards. A
// mismatch is read again before it is reported, so the namespace may change meanwhile. Safe to retry.
struct CheckNamespaceRequest {
  static constexpr MethodId kMethod = 430;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = CheckNamespaceReply;

  std::string cursor;  // Empty for the first page.
};

}  // namespace ridge
