#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

struct Namespace;

// One shared hold of the directory move lock. The moves that a coordinator begins within a short time join
// it.
struct SharedMoveLock {
  static constexpr uint64_t kMaxUserCount = UINT32_MAX;

  Event acquired;
  Status status;
  Semaphore users{kMaxUserCount};
};

// The attempts that update one directory's partitions.
struct DirectoryUpdateQueue {
  Semaphore mutex{1};
  // Since the last pause.
  int attempt_count = 0;
  TimePoint start_time = get_time();
};

struct DirectoryMove {
  InodeId directory_id{};
  InodeId new_parent_id{};
};

// One attempt at an operation: what it read, and the changes that it makes on each shard.
struct Plan {
  Caller caller;
  absl::btree_map<ShardId, ShardChanges> changes;
  // The request's own name, which is on this shard, as the planner saw it. Only `link` and `expected_id`
  // count. Even an error is returned only if the name has not changed since.
  std::optional<EntryChange> observed_entry;
  std::shared_ptr<bool> is_observed_entry_changed;  // Also true if it was changed back.
  // The inodes that the planner read. The reply waits for this shard's recalls of their leases.
  absl::InlinedVector<InodeId, 2> read_inode_ids;
  std::shared_ptr<SharedMoveLock> shared_move_lock;
  Semaphore::Permit directory_move_permit;  // Of `shared_move_lock` if that is set.
  std::optional<TransactionId> directory_move_lock_id;
  std::shared_ptr<DirectoryUpdateQueue> directory_update_queue;
  Semaphore::Permit directory_update_permit;
  // A move under the shared lock. The coordinator checks it for a cycle once the directory is locked.
  std::optional<DirectoryMove> unchecked_move;
  bool may_form_cycle = false;  // That check of an earlier attempt has found one.
};

// Runs operations that may span shards, by two-phase commit with presumed abort.
//
// The other shards prepare first. This shard then checks and applies its own changes, and stores the decision
// and the client's result, in one transaction. So it holds no locks and writes nothing before the decision,
// and a transaction of an earlier term that has no decision is aborted. Without other shards it is one
// transaction.
class Coordinator {
 public:
  // Fills the plan. kConflict starts another attempt, and any other error is the operation's result.
  using Planner = absl::FunctionRef<Task<Status>(Plan&)>;

  struct PreparedShard {
    ShardId shard_id{};
    uint64_t token = 0;  // Zero if the shard did not confirm.
  };
  // The state of a transaction between prepare() and finish().
  struct Attempt {
    TransactionId id;
    std::vector<PreparedShard> participants;
    bool is_committed = false;
  };

  // Resumes the delivery of the decisions of earlier terms.
  explicit Coordinator(Namespace& services);

  // Like Shard::run_encoded_mutation(). `decide` runs in the deciding transaction, after the checks and
  // before this shard's changes are applied. It may write, or refuse with an error; kConflict starts another
  // attempt.
  Task<Result<std::string>> run(const Identity& identity, const RequestHeader& header, InodeId subject_id,
                                Planner planner, RequestBody<std::string> decide,
                                ReplyBarrier* barrier = nullptr);
  // For a planner. No other directory changes its parent until the attempt ends.
  Task<Status> lock_directory_moves(Plan& plan);
  // For a planner. Until the attempt ends, this shard's quota table is current, and no directory enters or
  // leaves a tree with a quota.
  Task<Status> share_directory_moves(Plan& plan);
  // For a planner of DirectoryUpdates, on the directory's own shard. Concurrent attempts would lock different
  // partitions and abort each other, so they run in their order of arrival.
  Task<Status> lock_directory_updates(Plan& plan, InodeId directory_id);
  // For a planner. Sets `plan.observed_entry`, and tracks changes of the name until the attempt ends.
  void observe_entry(Plan& plan, const Link& link, InodeId inode_id);
  void record_entry_change(const std::string& entry_key);

  // The steps of run(). After prepare(), whatever its result, call finish(): at once to abort, or once the
  // transaction that called record_decision() is committed.
  Task<Status> prepare(Attempt& attempt, Plan& plan, Duration timeout);
  void record_decision(Transaction& transaction, Attempt& attempt);
  void finish(Attempt attempt);

  // No attempt of run() that has begun can commit. An override may have discarded one of its preparations.
  void abort_undecided_attempts();

  Task<Result<GetOutcomeReply>> handle_get_outcome(const Identity& identity, GetOutcomeRequest request);

 private:
  TransactionId start_transaction();
  Task<> hold_shared_move_lock(std::shared_ptr<SharedMoveLock> lock);
  Task<Status> prepare_remaining_shards(Attempt& attempt, const Plan& plan, Duration timeout);
  Result<std::string> decide_attempt(RequestContext& context, Attempt& attempt, const Plan& plan,
                                     const Status& preparation, RequestBody<std::string> decide);
  Task<> prepare_shard(ShardId shard_id, PrepareRequest request, Duration timeout, uint64_t& token,
                       Status& status);
  Task<> deliver_decision(Attempt attempt);
  Task<> deliver_recovered_decisions(std::vector<Attempt> decisions);
  Task<> commit_shard(TransactionId transaction_id, PreparedShard participant);
  Task<> abort_shard(TransactionId transaction_id, ShardId shard_id);

  Namespace& services_;
  uint64_t last_sequence_ = 0;
  uint64_t abort_count_ = 0;
  absl::btree_set<TransactionId> undecided_ids_;
  absl::flat_hash_map<std::string, std::shared_ptr<bool>> change_flags_by_entry_key_;
  size_t change_flag_limit_ = 0;  // The count at which the flags of ended attempts are erased.
  absl::flat_hash_map<InodeId, std::weak_ptr<DirectoryUpdateQueue>> update_queues_;
  Semaphore directory_move_queue_{1};
  std::shared_ptr<SharedMoveLock> joinable_move_lock_;
  TaskGroup tasks_;
};

// Adapts Coordinator::run() to a body that returns its reply as a struct.
template <typename Reply>
Task<Result<Reply>> run_planned(Coordinator& coordinator, const Identity& identity,
                                const RequestHeader& header, InodeId subject_id, Coordinator::Planner planner,
                                RequestBody<Reply> decide, ReplyBarrier* barrier = nullptr) {
  const auto encode_reply = [&](RequestContext& context) -> Result<std::string> {
    RIDGE_ASSIGN(const Reply reply, decide(context));
    return encode(reply);
  };
  RIDGE_CO_ASSIGN(const std::string reply,
                  co_await coordinator.run(identity, header, subject_id, planner, encode_reply, barrier));
  co_return decode<Reply>(reply);
}

}  // namespace ridge
