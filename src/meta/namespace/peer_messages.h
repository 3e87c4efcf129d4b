#pragma once

// Requests between shards, and the changes that a cross-shard transaction is made of.

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "meta/permissions.h"
#include "protocol/namespace_messages.h"

namespace ridge {

// The stored value of a name. An `inode_id` of zero stands for a name that does not exist.
struct EntryRecord {
  InodeId inode_id{};
  FileType type = FileType::kRegular;

  bool exists() const { return inode_id != InodeId{}; }
  bool is_directory() const { return exists() && type == FileType::kDirectory; }
};

struct NamedEntry {
  std::string name;
  EntryRecord entry;
};

// Adds, replaces or removes a name, which must still refer to `expected_id`. Needs write and search access.
struct EntryChange {
  Link link;
  InodeId expected_id{};
  EntryRecord new_entry;
};

// Puts a removed name into the trash.
struct TrashOrder {
  Duration retention{};
  uint32_t user_id = 0;               // Who removed it.
  Permissions directory_permissions;  // Of the name's directory at that time.
  WallTime time;  // See InspectEntryReply. If it is zero, the inode's shard dates the entry.
};

// Updates the names that an inode records. A file that loses its last name is deleted once it is not open.
struct LinkChange {
  InodeId inode_id{};
  std::optional<Link> removed_link;
  std::optional<Link> added_link;
  bool requires_ownership = false;        // `removed_link` is in a sticky directory of another user.
  bool should_keep_open_file = false;     // Unused. Stored records may have it.
  std::optional<TrashOrder> trash_order;  // For `removed_link`.
};

struct ReservedName {
  std::string entry_key;
  SessionId session_id{};
};

// Creates a directory, or one partition of an existing one. After an override the partition may exist. It
// then gets the shared attributes and `entries`, and keeps its other entries.
struct DirectoryCreation {
  Inode inode;
  std::vector<NamedEntry> entries;
  std::vector<ReservedName> reserved_names;  // Of the whole directory. Their time starts again.
};

// Removes a directory, or one of its partitions, which must be empty.
struct DirectoryRemoval {
  InodeId directory_id{};
  uint32_t expected_partition_count = 0;
  bool requires_ownership = false;
  std::optional<TrashOrder> trash_order;  // The directory's own retention applies if that is longer.
};

// The attributes that all partitions of a directory have in common.
struct DirectoryUpdate {
  InodeId directory_id{};
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  Policy policy;
  uint64_t time_assignment_count = 0;
  AclEntries acl_entries;
  std::optional<Acl> default_acl;
  Duration trash_retention{};

  bool operator==(const DirectoryUpdate&) const = default;
};

// One shard's part of a transaction.
struct ShardChanges {
  std::vector<EntryChange> entry_changes;
  std::vector<LinkChange> link_changes;
  std::vector<DirectoryCreation> directory_creations;
  std::vector<DirectoryRemoval> directory_removals;
  std::vector<DirectoryUpdate> directory_updates;
  bool locks_directory_moves = false;   // The cluster-wide lock, on the root directory's shard.
  bool changes_quota_trees = false;     // On kQuotaShard: a directory enters or leaves a tree with a quota.
  uint64_t quota_move_id = 0;           // For QuotaTable::move_id.
  bool shares_directory_moves = false;  // The same lock as `locks_directory_moves`, in shared mode.
};

struct TransactionId {
  ShardId coordinator_id{};
  uint64_t term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const TransactionId&) const = default;
};

struct PrepareReply {
  // Identifies this preparation. A delayed duplicate of the request that arrives after the transaction has
  // finished gets another token, which no decision names, so the changes are never applied twice.
  uint64_t token = 0;
  WallTime removal_time;  // The participant's TrashTable::get_shared_removal_time().
};

// Checks the changes, and durably locks what they touch. Fails with kConflict, without waiting, if something
// is locked or is not as expected. Only the directory move lock has a queue. A retry returns the same token.
struct PrepareRequest {
  static constexpr MethodId kMethod = 450;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = PrepareReply;

  TransactionId transaction_id;
  Caller caller;
  ShardChanges changes;
  WallTime removal_time;  // The coordinator's TrashTable::get_shared_removal_time().
};

// Applies the prepared changes if `committed_token` is theirs, and otherwise discards them. Safe to retry.
struct FinishRequest {
  static constexpr MethodId kMethod = 451;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  TransactionId transaction_id;
  uint64_t committed_token = 0;  // Zero aborts.
};

struct GetOutcomeReply {
  bool is_decided = false;
  uint64_t committed_token = 0;  // Zero if the transaction is aborted.
};

// Asks the coordinator. A transaction that it does not know can never commit. Safe to retry.
struct GetOutcomeRequest {
  static constexpr MethodId kMethod = 452;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = GetOutcomeReply;

  TransactionId transaction_id;
  ShardId participant_id{};
};

struct InspectEntryReply {
  EntryRecord entry;
  Attributes directory;  // Of the name's partition.
  bool is_removal_restricted = false;
  Duration trash_retention{};  // Of the directory.
  // When the name's shard read the entry. It dates a removal, so that one clock orders the versions of a
  // name, however late their inodes' shards learn of it. Zero before format version 6.
  WallTime time;
};

// Reads a name on behalf of `caller`, who must be able to reach and search its directory. Safe to retry.
struct InspectEntryRequest {
  static constexpr MethodId kMethod = 453;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = InspectEntryReply;

  Caller caller;
  Link link;
};

// What a path walk reads of a directory.
struct DirectoryCopy {
  Link link;  // Empty for the root.
  Permissions permissions;
  uint64_t entry_token = 0;  // See LifecycleIndex. Only a reply to another shard has it.
};

// Durably registers `watcher_id`, which then gets an InvalidateDirectoryRequest before the reply becomes
// outdated. Fails with kConflict, without waiting, while a change is pending. Safe to retry.
struct WatchDirectoryRequest {
  static constexpr MethodId kMethod = 460;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = DirectoryCopy;

  InodeId directory_id{};
  ShardId watcher_id{};
};

// Drops the shard's copy, also one that is still in flight. The reply follows the commit of all transactions
// that have used it. Safe to retry.
struct InvalidateDirectoryRequest {
  static constexpr MethodId kMethod = 461;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  InodeId directory_id{};
};

struct GetParentReply {
  InodeId parent_id{};
};

// Fails with kConflict, without waiting, if the directory is locked or gone. Safe to retry.
struct GetParentRequest {
  static constexpr MethodId kMethod = 462;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = GetParentReply;

  InodeId directory_id{};
};

struct AllocateInodeRunReply {
  InodeId first_inode_id{};
};

// Reserves kInodeRunLength ids for directories that the sender will create there. A retry reserves others.
struct AllocateInodeRunRequest {
  static constexpr MethodId kMethod = 454;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = AllocateInodeRunReply;
};

// Tells a shard that the sender was overridden: see EntryRepairer. Safe to retry.
struct StartEntryRepairRequest {
  static constexpr MethodId kMethod = 458;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;
};

struct GetEntryRepairStateReply {
  bool is_scan_pending = false;
};

// Asks whether the scan that a StartEntryRepairRequest began has finished. Safe to retry.
struct GetEntryRepairStateRequest {
  static constexpr MethodId kMethod = 457;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = GetEntryRepairStateReply;
};

// Tells a directory's own shard that the sender has a partition of it, although an override has discarded the
// partitioning there. Safe to retry.
struct RepairPartitionsRequest {
  static constexpr MethodId kMethod = 459;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  InodeId directory_id{};
};

}  // namespace ridge
