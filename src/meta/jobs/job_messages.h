#pragma once

// The requests between the coordinator of a tree job and the shards that run its steps. All are safe to
// retry.

#include "meta/namespace/peer_messages.h"
#include "protocol/tree_job_messages.h"

namespace ridge {

// What all steps in one directory have in common.
struct TreeStepScope {
  ShardId coordinator_id{};
  uint64_t job_id = 0;
  TreeJobKind kind = TreeJobKind::kMeasure;
  bool should_report_successes = false;
  // For a job that changes the tree, `assumed_path` leads from the root's parent to `directory_id`.
  Credentials credentials;
  InodeId directory_id{};
  std::vector<SessionFence> lock_fences;  // For each change. Since format version 6.
};

// A file with several names, which the coordinator counts once.
struct LinkedFile {
  InodeId inode_id{};
  TreeTotals totals;
};

// What an operation did with the files of a page.
struct TreePageResult {
  uint64_t success_count = 0;
  std::vector<TreeEvent> events;  // Each path is a name.
  TreeTotals totals;              // Without `linked_files`.
  std::vector<LinkedFile> linked_files;
};

// Lists a page of the directory, and applies the job's operation to the entries that are not directories.
// Errors: kStalePath if the directory has left its path, and those of JoinTreeJobRequest.
struct VisitTreePageRequest {
  static constexpr MethodId kMethod = 543;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    TreePageResult result;
    std::vector<NamedEntry> subdirectories;
    DirectoryCursor next_cursor = 0;  // It equals `cursor` if only part of the page was done.
    uint32_t partition_count = 0;
  };

  TreeStepScope scope;
  DirectoryCursor cursor = 0;
};

// Applies the job's operation to a subdirectory whose contents are done. It has the same errors.
struct FinishTreeDirectoryRequest {
  static constexpr MethodId kMethod = 544;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  TreeStepScope scope;
  NamedEntry subdirectory;
};

// Durably registers `shard_id`, which then gets an EndTreeJobRequest before the job is reported as finished.
// The reply proves that the job's requester was running after this request was sent.
// Errors: kInterrupted if the job has ended or is cancelled; kWouldBlock if its requester is silent.
struct JoinTreeJobRequest {
  static constexpr MethodId kMethod = 545;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  uint64_t job_id = 0;
  ShardId shard_id{};
  bool is_member = false;  // An earlier request has registered it. Since format version 6.
};

// Ends the shard's registration, also one that is still in flight, so that a delayed step changes nothing.
// The reply follows the commit of the job's earlier steps.
struct EndTreeJobRequest {
  static constexpr MethodId kMethod = 546;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  uint64_t job_id = 0;
};

// Returns the totals of inodes of the receiving shard. It skips those that no longer exist.
struct MeasureFilesRequest {
  static constexpr MethodId kMethod = 547;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = TreePageResult;

  std::vector<InodeId> inode_ids;
};

}  // namespace ridge
