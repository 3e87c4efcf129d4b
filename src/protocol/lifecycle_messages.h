#pragma once

// Lifecycle rules: see docs/lifecycle.md.

#include <optional>
#include <string>
#include <vector>

#include "protocol/namespace_types.h"
#include "protocol/session_messages.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {

// The shard that has the original of the LifecycleRuleTable.
inline constexpr ShardId kLifecycleShard = get_shard_id(kRootInode);
inline constexpr size_t kMaxLifecycleRuleCount = 4096;
inline constexpr size_t kMaxUserLifecycleRuleCount = 256;  // Of one uid other than root.
inline constexpr Duration kMinExpiryDelay = 1s;
inline constexpr Duration kMaxLifecycleDelay = 36500 * 24h;

struct LifecycleConversion {
  Duration delay{};  // From the last change of a file's contents.
  Policy policy;     // Each file keeps its sync mode.
  // As in ConversionOptions.
  bool should_keep_mirrors = false;
  bool should_keep_pools = false;
};

struct LifecycleActions {
  std::optional<LifecycleConversion> conversion;
  std::optional<Duration> expiry_delay;  // From the last use of a file.
};

struct LifecycleRule {
  InodeId directory_id{};
  // A changed rule keeps it, unless it gains an expiry: uses are recorded only for rules that have one.
  uint64_t id = 0;
  LifecycleActions actions;
  Credentials author;  // Each action has this user's permissions.
};

struct LifecycleRuleTable {
  std::vector<LifecycleRule> rules;  // Sorted by directory_id.
  uint64_t last_rule_id = 0;
};

// A mutation for the directory's owner, to kLifecycleShard. It replies once every shard follows the change.
// Errors: kInvalidArgument; kNotDirectory; kRefused for a layout that cannot be placed; kTooLarge past the
// rule limits; kNotFound if there is no rule to remove.
struct SetLifecycleRuleRequest {
  static constexpr MethodId kMethod = 600;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId directory_id{};
  std::optional<LifecycleActions> actions;  // Empty to remove the rule.
  bool is_dry_run = false;
};

struct LifecycleFailure {
  WallTime time;
  InodeId inode_id{};
  std::string message;
};

struct LifecycleProgress {
  uint64_t rule_id = 0;
  LifecycleCounts counts;
  std::optional<LifecycleFailure> last_failure;  // Only while some file is failing.
};

struct LifecycleReport {
  InodeId directory_id{};
  LifecycleActions actions;
  uint32_t author_user_id = 0;
  bool is_scanning = false;  // The counts lack some files that are older than the rule.
  LifecycleProgress progress;
  std::string path;  // Of the directory.
};

// To kLifecycleShard. Safe to retry.
struct GetLifecycleRulesRequest {
  static constexpr MethodId kMethod = 601;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    std::vector<LifecycleReport> reports;
  };

  RequestHeader header;
  // Selects the rule that covers this directory, which the caller must be allowed to list. Zero selects all
  // rules for root, and otherwise those of the caller's own that it can reach.
  InodeId directory_id{};
};

// The remaining requests are between shards, and are safe to retry.

// To kLifecycleShard.
struct GetLifecycleTableRequest {
  static constexpr MethodId kMethod = 602;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = LifecycleRuleTable;
};

// Replies once the shard has committed a table that it fetched after the request arrived.
struct RefreshLifecycleTableRequest {
  static constexpr MethodId kMethod = 603;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;
};

struct GetLifecycleProgressRequest {
  static constexpr MethodId kMethod = 604;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::vector<LifecycleProgress> rules;  // In the order of `rule_ids`.
  };

  std::vector<uint64_t> rule_ids;
};

// Returns one step of a path. Fails with kStaleHandle if the directory no longer exists.
struct GetLifecycleDirectoryRequest {
  static constexpr MethodId kMethod = 606;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::optional<Link> link;  // Empty if the directory has no name.
    uint64_t entry_token = 0;
  };

  InodeId directory_id{};
};

// Durably makes the shard apply the present rules to some of its inodes.
struct QueueLifecycleFilesRequest {
  static constexpr MethodId kMethod = 605;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  std::vector<InodeId> inode_ids;
};

}  // namespace ridge
