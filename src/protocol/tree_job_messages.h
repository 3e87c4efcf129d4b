#pragma once

// Jobs that the shards run on a whole directory tree: see docs/trees.md. Each request goes to the shard of
// the tree's root.

#include <optional>
#include <string>
#include <vector>

#include "protocol/quota_messages.h"

namespace ridge {

// A job reports a directory that is further below its root as a failure.
inline constexpr size_t kMaxTreeJobDepth = 4096;

// Only a shard starts kApplyRules.
enum class TreeJobKind : uint8_t { kMeasure = 0, kRemove, kApplyRules };

// A mutation. The job acts with the request's credentials.
// Errors: kNotDirectory; kConflict if the root no longer has `link`.
struct StartTreeJobRequest {
  static constexpr MethodId kMethod = 540;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    uint64_t job_id = 0;
  };

  RequestHeader header;
  InodeId inode_id{};
  TreeJobKind kind = TreeJobKind::kMeasure;
  Link link;  // The root's name. A job that changes the tree stops when the root loses it.
  bool should_report_successes = false;
};

// The result for one entry.
struct TreeEvent {
  std::string path;  // Relative to the root, and empty for the root.
  std::optional<Error> error;
};

// Of one run. Each leader of the root's shard starts a new run of an unfinished job, from its root.
struct TreeJobProgress {
  uint64_t run_id = 0;
  uint64_t success_count = 0;
  uint64_t failure_count = 0;
  TreeTotals totals;
  bool was_cancelled =
      false;  // The run has skipped some entries, after `should_cancel` or a rename of the root.
};

struct PollTreeJobReply {
  TreeJobProgress progress;
  // They follow the acknowledged ones of `progress.run_id`.
  std::vector<TreeEvent> events;
  std::optional<Error> stall_cause;  // The job is waiting for a shard that has not answered for a minute.
  bool is_finished = false;          // No step can take effect any more, and no further event follows.
  uint64_t challenge = 0;            // For the next poll. Since format version 6.
};

// Waits briefly for events or the job's end. A job changes nothing that it lists after the last poll. Safe to
// retry.
// Errors: kNotFound if the job is another key's, or was forgotten, or a restore or override has cancelled it.
struct PollTreeJobRequest {
  static constexpr MethodId kMethod = 541;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = PollTreeJobReply;

  uint64_t job_id = 0;
  uint64_t run_id = 0;
  uint64_t received_event_count = 0;  // Of `run_id`.
  bool should_cancel = false;
  bool should_forget = false;  // The sender has seen `is_finished`.
  uint64_t challenge = 0;      // Of the last reply. It proves that the sender was running after that reply.
};

// Returns the totals that need no job. It needs read and search access to a directory. Safe to retry.
struct GetTreeTotalsRequest {
  static constexpr MethodId kMethod = 542;
  static constexpr Role kMinimumRole = Role::kUser;
  struct Reply {
    // Empty for a directory, unless it has a quota and no file has a name in it and in another directory.
    std::optional<TreeTotals> totals;
  };

  RequestHeader header;
  InodeId inode_id{};
};

}  // namespace ridge
