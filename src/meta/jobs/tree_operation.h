#pragma once

// What one kind of tree job does on a shard. To add a kind, extend TreeJobKind and find_tree_operation().

#include <span>

#include "meta/jobs/job_messages.h"
#include "meta/namespace/namespace.h"

namespace ridge {

// The number of entries that an operation handles in one turn.
inline constexpr size_t kTreeTurnEntryCount = 64;

// An operation's access to the shard, in one directory. Each change takes effect only while the directory is
// still in the job's tree, and the job has not ended.
class TreeStep {
 public:
  virtual Namespace& get_services() = 0;
  virtual const TreeStepScope& get_scope() const = 0;
  // Call it before each transaction. All jobs on a thread get one turn for each iteration of its event loop.
  virtual Task<> wait_for_turn() = 0;
  // Runs `body` with the requester's credentials. Await `barrier` before the step returns.
  virtual Task<Status> run_mutation(absl::FunctionRef<void(RequestContext&)> body, ReplyBarrier& barrier) = 0;
  // The same for a change that may span shards.
  virtual Task<Status> run_plan(Coordinator::Planner planner) = 0;

 protected:
  ~TreeStep() = default;
};

// A step may run more than once, also concurrently, so both functions must be idempotent.
struct TreeOperation {
  bool changes_tree = false;
  // Handles entries that are not directories, and adds the refusals to `result`. After an error the page is
  // repeated, and only the successes of `result` count.
  Task<Status> (*visit_files)(TreeStep& step, std::span<const NamedEntry> files,
                              TreePageResult& result) = nullptr;
  // Optional. Handles a directory after its contents, the root included. kNotFound is not a failure.
  Task<Status> (*finish_directory)(TreeStep& step, const NamedEntry& subdirectory) = nullptr;
};

// Returns null for an unknown kind.
const TreeOperation* find_tree_operation(TreeJobKind kind);

// True if the same step may succeed once the shards answer.
constexpr bool is_step_outage(ErrorCode code) {
  return code == ErrorCode::kBusy || code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable ||
         code == ErrorCode::kNotLeader;
}

}  // namespace ridge
