#pragma once

// Quotas and usage: see docs/quotas.md. A tree is all that is below a directory, and has that directory's id.

#include <optional>
#include <string>
#include <vector>

#include "layout/file_layout.h"
#include "protocol/session_messages.h"

namespace ridge {

// The shard that has the original of the QuotaTable. It also has the lock on directory moves.
inline constexpr ShardId kQuotaShard = get_shard_id(kRootInode);
inline constexpr size_t kMaxQuotaCount = 16384;  // Of trees, and separately of users and groups.

// Totals over the regular files that have a name. Targets that are only down do not count as damage. The
// operators wrap around.
struct TreeTotals {
  uint64_t file_count = 0;
  uint64_t logical_bytes = 0;
  uint64_t unprotected_file_count = 0;
  uint64_t lost_file_count = 0;

  bool operator==(const TreeTotals&) const = default;
  TreeTotals operator+(TreeTotals other) const {
    return {file_count + other.file_count, logical_bytes + other.logical_bytes,
            unprotected_file_count + other.unprotected_file_count, lost_file_count + other.lost_file_count};
  }
  TreeTotals operator-() const {
    return {-file_count, -logical_bytes, -unprotected_file_count, -lost_file_count};
  }
  // Adds `other`. `logical_bytes` saturates at UINT64_MAX.
  void add_saturated(TreeTotals other) {
    *this = *this + other;
    if (logical_bytes < other.logical_bytes) logical_bytes = UINT64_MAX;
  }
};

// The operators wrap around, so a Usage can also be a negative difference.
struct Usage {
  uint64_t byte_count = 0;      // The sum of the sizes of the regular files.
  uint64_t file_count = 0;      // Inodes of all types.
  int64_t byte_count_high = 0;  // Bits 64 to 127 of `byte_count`. 16 files of the maximum size reach them.
  int64_t orphan_count =
      0;  // Files without a name. They keep the counter of their directory, with its trees.
  TreeTotals totals;
  uint64_t foreign_link_count = 0;  // Names of regular files that count in another directory.
  uint64_t stored_bytes = 0;        // `byte_count` with all mirrors and parity: see get_content_usage().
  int64_t stored_bytes_high = 0;

  bool operator==(const Usage&) const = default;
  Usage operator+(Usage other) const {
    const bool has_carry = byte_count + other.byte_count < byte_count;
    return {byte_count + other.byte_count,
            file_count + other.file_count,
            byte_count_high + other.byte_count_high + int64_t{has_carry},
            orphan_count + other.orphan_count,
            totals + other.totals,
            foreign_link_count + other.foreign_link_count,
            stored_bytes + other.stored_bytes,
            stored_bytes_high + other.stored_bytes_high +
                int64_t{stored_bytes + other.stored_bytes < stored_bytes}};
  }
  Usage operator-(Usage other) const {
    const bool has_borrow = byte_count < other.byte_count;
    return {byte_count - other.byte_count,
            file_count - other.file_count,
            byte_count_high - other.byte_count_high - int64_t{has_borrow},
            orphan_count - other.orphan_count,
            totals + -other.totals,
            foreign_link_count - other.foreign_link_count,
            stored_bytes - other.stored_bytes,
            stored_bytes_high - other.stored_bytes_high - int64_t{stored_bytes < other.stored_bytes}};
  }
  // Returns the members that have limits. They saturate at UINT64_MAX.
  Usage get_saturated_counts() const {
    return {.byte_count = byte_count_high > 0 ? UINT64_MAX : byte_count,
            .file_count = file_count,
            .stored_bytes = stored_bytes_high > 0 ? UINT64_MAX : stored_bytes};
  }
  void operator+=(Usage other) { *this = *this + other; }
};

struct Quota {
  InodeId tree_id{};
  Usage limit;  // A member that is zero has no limit.
};

enum class QuotaKind : uint8_t { kTree = 0, kUser, kGroup };

// What a quota limits. A user and a group are the owners of an inode.
struct QuotaKey {
  QuotaKind kind = QuotaKind::kTree;
  uint64_t id = 0;  // An InodeId, a uid or a gid.

  auto operator<=>(const QuotaKey&) const = default;
};

// Returns text such as "uid 1001".
inline std::string format_owner(QuotaKey owner) {
  return (owner.kind == QuotaKind::kUser ? "uid " : "gid ") + std::to_string(owner.id);
}

struct OwnerQuota {
  QuotaKey owner;
  Usage limit;
};

struct QuotaTable {
  uint64_t version = 0;
  // The version of the last change after which some directory was in other trees with a quota than before.
  uint64_t tree_version = 0;
  std::vector<Quota> quotas;             // Sorted by tree_id.
  uint64_t move_id = 0;                  // If `version` is that of an announced directory move.
  std::vector<OwnerQuota> owner_quotas;  // Sorted by owner.
};

// To kQuotaShard. It replies once every shard enforces the change. A limit that is not set stays as it is.
// Errors: kNotDirectory; kTooLarge past kMaxQuotaCount.
struct SetQuotaRequest {
  static constexpr MethodId kMethod = 470;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId tree_id{};
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> file_limit;
  bool should_remove = false;
  std::optional<uint64_t> stored_byte_limit;
  std::optional<QuotaKey> owner;  // Instead of `tree_id`.
};

struct TreeReport {
  InodeId tree_id{};
  Usage usage;
  std::optional<Usage> limit;  // Empty if the directory has no quota.
};

// To the directory's shard. It needs read access to the directory. Safe to retry.
struct GetQuotaRequest {
  static constexpr MethodId kMethod = 471;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = TreeReport;

  RequestHeader header;
  InodeId tree_id{};
};

// To any shard. A user key may ask for its own uid and groups. The reply has no `tree_id`. Safe to retry.
struct GetOwnerQuotaRequest {
  static constexpr MethodId kMethod = 550;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = TreeReport;

  QuotaKey owner;
};

// Returns what limits new data in a directory, or in a file. To the inode's shard. Safe to retry.
struct GetSpaceLimitsRequest {
  static constexpr MethodId kMethod = 481;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    FileLayout layout;              // Only its mirrors are set.
    std::vector<TreeReport> trees;  // Those with a quota.
  };

  RequestHeader header;
  InodeId inode_id{};
};

// To any shard. It may list directories that were removed. Safe to retry.
struct ListQuotasRequest {
  static constexpr MethodId kMethod = 472;
  static constexpr Role kMinimumRole = Role::kMount;
  struct Reply {
    std::vector<TreeReport> trees;
    std::vector<OwnerQuota> owner_quotas;
  };
};

struct OwnerUsage {
  uint32_t owner_id = 0;
  Usage usage;
};

// Lists one shard's usage by owner. Safe to retry.
struct ListOwnerUsageRequest {
  static constexpr MethodId kMethod = 473;
  static constexpr Role kMinimumRole = Role::kMount;
  struct Reply {
    std::vector<OwnerUsage> owners;  // Sorted. Empty at the end of the listing.
  };

  uint64_t first_owner_id = 0;
  QuotaKind kind = QuotaKind::kTree;  // kUser or kGroup.
};

// Compares one shard's counters with its inodes. Repeat it with the same random id until it is finished.
struct CheckUsageRequest {
  static constexpr MethodId kMethod = 474;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    bool is_finished = false;
    std::vector<std::string> violations;
  };

  uint64_t check_id = 0;
};

// The remaining requests are between shards, and are safe to retry.

// To kQuotaShard. The reply omits the quotas unless it is newer than `known_version`.
struct GetQuotaTableRequest {
  static constexpr MethodId kMethod = 475;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = QuotaTable;

  uint64_t known_version = 0;
};

// Returns the shard's part of each tree, once it has applied `table_version`. For a tree without a quota, it
// visits all of its directories.
struct GetTreeUsageRequest {
  static constexpr MethodId kMethod = 476;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::vector<Usage> usages;
  };

  uint64_t table_version = 0;
  std::vector<InodeId> tree_ids;
  std::optional<QuotaKey> owner;  // Its usage follows those of the trees.
};

// Asks how much of a quota the shard may come to use without asking the other shards.
struct GetReservationRequest {
  static constexpr MethodId kMethod = 477;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    Usage usage;
    Usage reservation;  // At least `usage`.
    bool is_usage_exact = false;
  };

  uint64_t table_version = 0;
  QuotaKey key;
  bool should_release = false;  // The shard first gives up what it has reserved but not used.
};

// The next three requests announce a move of a directory between trees. A shard that has got all of them
// resolves only the moved directories at the table with their `move_id`. Any other shard resolves all.

// The shard starts to record the directories that get a counter, because the listing may miss those.
struct BeginTreeMoveRequest {
  static constexpr MethodId kMethod = 478;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    uint64_t token = 0;  // Identifies the recording, which a failover or a later request ends.
  };
};

// Reads the shard's partition of a directory at one instant. Fails with kTooLarge if that would take long.
struct ListSubdirectoriesRequest {
  static constexpr MethodId kMethod = 479;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::vector<InodeId> directory_ids;
    uint32_t partition_count = 0;
    WallTime change_time;

    bool operator==(const Reply&) const = default;
  };

  InodeId directory_id{};
};

// Returns the shard's part of the usage of the moved directories.
struct MeasureTreeMoveRequest {
  static constexpr MethodId kMethod = 480;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = Usage;

  uint64_t table_version = 0;
  uint64_t move_id = 0;          // Random, and not zero.
  std::vector<uint64_t> tokens;  // Of all shards.
  std::vector<InodeId> directory_ids;
};

}  // namespace ridge
