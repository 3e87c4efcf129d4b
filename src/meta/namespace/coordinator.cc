#include "meta/namespace/coordinator.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/cycle_checker.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/namespace.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"

namespace ridge {
namespace {

// After this time the request goes back to its sender as kBusy.
constexpr Duration kMaxConflictRetryDuration = 5s;
// Bounds how long the shards that did prepare hold their locks for one that is unavailable.
constexpr Duration kPrepareTimeout = 10s;
constexpr Duration kDirectoryMoveQueueTimeout = 20s;
constexpr Duration kDirectoryUpdateQueueTimeout = 20s;
// Other cross-shard operations do not wait for a locked partition. So after this many successive updates, the
// partitions stay unlocked for a third of the time that those took.
constexpr int kMaxSuccessiveUpdateCount = 8;
constexpr Duration kMaxUpdatePause = 1s;
// It bounds both a coordinator's requests for the shared lock, and the wait for the exclusive one.
constexpr Duration kSharedMoveLockJoinTime = 50ms;
// Crossing moves can abort each other in every attempt. The exclusive lock orders them.
constexpr int kMaxFailedMoveCheckCount = 2;
constexpr size_t kMinChangeFlagLimit = 64;

std::string make_decision_key(const TransactionId& id) {
  return make_key(KeyPrefix::kCommitDecision, id.term, id.sequence);
}

// The errors of a shard that did not answer. The operation has changed nothing, and its sender may retry.
bool is_unanswered(const Status& status) {
  return status.has_error_code(ErrorCode::kTimeout) || status.has_error_code(ErrorCode::kUnreachable);
}

Task<Semaphore::Permit> acquire_permit(Semaphore& semaphore) { co_return co_await semaphore.acquire(); }

Status check_observed_entry(Namespace& services, RequestContext& context, const Plan& plan) {
  const EntryChange& observed = *plan.observed_entry;
  const Result<NameSlot> slot = find_name(services, context, observed.link.directory_id, observed.link.name);
  if (!slot) return refuse_to_wait(services.shard, slot.error());
  if (slot->entry.inode_id == observed.expected_id && !*plan.is_observed_entry_changed) return {};
  return make_error(ErrorCode::kConflict, "{} changed while the operation was planned",
                    quote_name(observed.link.name));
}

}  // namespace

Coordinator::Coordinator(Namespace& services) : services_(services) {
  std::vector<Attempt> decisions;
  {
    const BackgroundTransaction transaction(services_.shard.get_leadership());
    scan_prefix(*transaction, make_key(KeyPrefix::kCommitDecision),
                [&](std::string_view, std::string_view value) {
                  decisions.push_back(decode_record<Attempt>(value));
                });
  }
  tasks_.spawn(deliver_recovered_decisions(std::move(decisions)));
}

Task<> Coordinator::deliver_recovered_decisions(std::vector<Attempt> decisions) {
  co_await services_.shard.get_leases().wait_for_recalls();
  for (Attempt& decision : decisions) tasks_.spawn(deliver_decision(std::move(decision)));
}

TransactionId Coordinator::start_transaction() {
  const TransactionId id{services_.shard.get_id(), services_.shard.get_leadership().get_term(),
                         ++last_sequence_};
  undecided_ids_.insert(id);
  return id;
}

Task<Result<std::string>> Coordinator::run(const Identity& identity, const RequestHeader& header,
                                           InodeId subject_id, Planner planner,
                                           RequestBody<std::string> decide, ReplyBarrier* barrier) {
  const TimePoint deadline = get_time() + kMaxConflictRetryDuration;
  bool may_form_cycle = false;
  int failed_move_check_count = 0;
  for (Backoff backoff(200us, 100ms);; co_await backoff.wait()) {
    Plan plan{.caller = make_caller(identity, header.credentials), .may_form_cycle = may_form_cycle};
    CycleChecker cycle_checker(services_.shard);
    Attempt attempt;
    const uint64_t abort_count = abort_count_;
    Status preparation = Error{ErrorCode::kBusy, {}};
    if (!services_.shard.has_stored_result(header)) {
      preparation = co_await planner(plan);
      if (preparation) preparation = co_await prepare(attempt, plan, kPrepareTimeout);
      // A cycle takes precedence over the other errors.
      if (plan.unchecked_move && !preparation.has_error_code(ErrorCode::kConflict) &&
          !is_unanswered(preparation)) {
        const Status status = co_await cycle_checker.check_move(*plan.unchecked_move, may_form_cycle);
        if (!status) preparation = status;
        if (!status && ++failed_move_check_count == kMaxFailedMoveCheckCount) may_form_cycle = true;
      }
    }
    bool has_conflict = false;
    const auto run_decision = [&](RequestContext& context) {
      if (abort_count != abort_count_)
        preparation = Error{ErrorCode::kConflict, "a metadata shard was overridden during the operation"};
      if (const Status status = cycle_checker.unlock_directory(); !status) preparation = status;
      Result<std::string> result = decide_attempt(context, attempt, plan, preparation, decide);
      has_conflict = result.has_error_code(ErrorCode::kConflict);
      if (has_conflict || is_unanswered(preparation))
        return Result<std::string>(Error{ErrorCode::kBusy, result.error().message});
      return result;
    };
    // Other shards may learn a decision only once it is committed.
    const bool is_local =
        attempt.participants.empty() && !plan.directory_move_lock_id && !plan.shared_move_lock;
    Result<std::string> result = co_await services_.shard.run_encoded_mutation(
        identity, header, subject_id, run_decision, is_local ? barrier : nullptr);
    finish(std::move(attempt));
    if (plan.directory_move_lock_id) finish({*plan.directory_move_lock_id, {{get_shard_id(kRootInode)}}});
    if (!has_conflict || get_time() >= deadline) co_return result;
  }
}

Result<std::string> Coordinator::decide_attempt(RequestContext& context, Attempt& attempt, const Plan& plan,
                                                const Status& preparation, RequestBody<std::string> decide) {
  for (const InodeId inode_id : plan.read_inode_ids) services_.shard.get_leases().record_read(inode_id);
  const auto own_changes = plan.changes.find(services_.shard.get_id());
  const bool has_own_changes = own_changes != plan.changes.end();
  // An error or an empty plan rests on reads of other shards that hold no locks. They are consistent with the
  // request's own name only if it was constant meanwhile.
  if (plan.observed_entry && (!preparation || !has_own_changes)) {
    RIDGE_TRY(check_observed_entry(services_, context, plan));
  }
  const Status own_status =
      has_own_changes ? check_changes(services_, context, own_changes->second) : Status{};
  // A conflict on either side takes precedence, because the other side's error may come from a stale plan.
  if (!own_status.has_error_code(ErrorCode::kConflict)) RIDGE_TRY(preparation);
  RIDGE_TRY(own_status);
  Result<std::string> reply = decide(context);
  if (!reply) return refuse_to_wait(services_.shard, reply.error());
  if (has_own_changes) apply_changes(services_, context, own_changes->second);
  record_decision(context.transaction, attempt);
  return reply;
}

void Coordinator::observe_entry(Plan& plan, const Link& link, InodeId inode_id) {
  if (change_flags_by_entry_key_.size() >= change_flag_limit_) {
    absl::erase_if(change_flags_by_entry_key_,
                   [](const auto& entry) { return entry.second.use_count() == 1; });
    change_flag_limit_ = kMinChangeFlagLimit + 2 * change_flags_by_entry_key_.size();
  }
  std::shared_ptr<bool>& is_changed = change_flags_by_entry_key_[make_entry_key(link)];
  if (!is_changed) is_changed = std::make_shared<bool>(false);
  plan.observed_entry = {link, inode_id};
  plan.is_observed_entry_changed = is_changed;
}

void Coordinator::record_entry_change(const std::string& entry_key) {
  if (const auto node = change_flags_by_entry_key_.extract(entry_key)) *node.mapped() = true;
}

Task<Status> Coordinator::lock_directory_moves(Plan& plan) {
  std::optional<Semaphore::Permit> permit =
      co_await with_timeout(kDirectoryMoveQueueTimeout, acquire_permit(directory_move_queue_));
  if (!permit) co_return Error{ErrorCode::kConflict, "earlier directory moves are still queued"};
  plan.directory_move_permit = std::move(*permit);
  plan.directory_move_lock_id = start_transaction();
  uint64_t token = 0;
  Status status;
  co_await prepare_shard(get_shard_id(kRootInode),
                         {*plan.directory_move_lock_id, plan.caller, {.locks_directory_moves = true}},
                         kPrepareTimeout, token, status);
  co_return status;
}

Task<Status> Coordinator::lock_directory_updates(Plan& plan, InodeId directory_id) {
  std::shared_ptr<DirectoryUpdateQueue>& queue = plan.directory_update_queue;
  queue = update_queues_[directory_id].lock();
  if (!queue) {
    const auto erase_queue = [this, directory_id](DirectoryUpdateQueue* unused_queue) {
      update_queues_.erase(directory_id);
      delete unused_queue;
    };
    queue.reset(new DirectoryUpdateQueue, erase_queue);
    update_queues_[directory_id] = queue;
  }
  std::optional<Semaphore::Permit> permit =
      co_await with_timeout(kDirectoryUpdateQueueTimeout, acquire_permit(queue->mutex));
  if (!permit)
    co_return make_error(ErrorCode::kConflict, "earlier changes of directory inode {} are still queued",
                         directory_id);
  plan.directory_update_permit = std::move(*permit);
  if (++queue->attempt_count > kMaxSuccessiveUpdateCount) {
    co_await sleep_for(std::min((get_time() - queue->start_time) / 3, kMaxUpdatePause));
    queue->attempt_count = 1;
    queue->start_time = get_time();
  }
  co_return {};
}

Task<Status> Coordinator::share_directory_moves(Plan& plan) {
  const bool is_first_user = !joinable_move_lock_;
  if (is_first_user) joinable_move_lock_ = std::make_shared<SharedMoveLock>();
  plan.shared_move_lock = joinable_move_lock_;
  plan.directory_move_permit = co_await plan.shared_move_lock->users.acquire();
  if (is_first_user) tasks_.spawn(hold_shared_move_lock(plan.shared_move_lock));
  co_await plan.shared_move_lock->acquired.wait();
  co_return plan.shared_move_lock->status;
}

Task<> Coordinator::hold_shared_move_lock(std::shared_ptr<SharedMoveLock> lock) {
  const TransactionId id = start_transaction();
  uint64_t token = 0;
  co_await prepare_shard(get_shard_id(kRootInode), {id, {}, {.shares_directory_moves = true}},
                         kPrepareTimeout, token, lock->status);
  if (lock->status) lock->status = co_await services_.shard.get_quotas().get_tracker().refresh_table();
  lock->acquired.set();
  if (lock->status) co_await sleep_for(kSharedMoveLockJoinTime);
  if (joinable_move_lock_ == lock) joinable_move_lock_.reset();
  std::ignore = co_await lock->users.acquire(SharedMoveLock::kMaxUserCount);
  finish({id, {{get_shard_id(kRootInode)}}});
}

void Coordinator::abort_undecided_attempts() {
  ++abort_count_;
  joinable_move_lock_.reset();
}

Task<Status> Coordinator::prepare(Attempt& attempt, Plan& plan, Duration timeout) {
  for (const auto& [shard_id, changes] : plan.changes) {
    if (shard_id != services_.shard.get_id()) attempt.participants.push_back({shard_id});
  }
  if (attempt.participants.empty()) co_return {};
  attempt.id = start_transaction();
  const Status status = co_await prepare_remaining_shards(attempt, plan, timeout);
  if (status || status.has_error_code(ErrorCode::kConflict) || is_unanswered(status)) co_return status;
  // A refusal may concern an inode that did not have its name at that time. It is repeated under the name's
  // lock.
  const bool has_locked_name = std::ranges::any_of(attempt.participants, [&](const PreparedShard& shard) {
    return shard.token != 0 && !plan.changes.at(shard.shard_id).entry_changes.empty();
  });
  if (!has_locked_name) co_return status;
  co_return co_await prepare_remaining_shards(attempt, plan, timeout);
}

Task<Status> Coordinator::prepare_remaining_shards(Attempt& attempt, const Plan& plan, Duration timeout) {
  Status status;
  TaskGroup preparations;
  for (auto& [shard_id, token] : attempt.participants) {
    if (token != 0) continue;
    preparations.spawn(prepare_shard(shard_id, {attempt.id, plan.caller, plan.changes.at(shard_id)}, timeout,
                                     token, status));
  }
  co_await preparations.join();
  co_return status;
}

Task<> Coordinator::prepare_shard(ShardId shard_id, PrepareRequest request, Duration timeout, uint64_t& token,
                                  Status& status) {
  TrashTable& trash = services_.lifetime.get_trash();
  request.removal_time = trash.get_shared_removal_time();
  const std::optional<Result<PrepareReply>> reply =
      co_await with_timeout(timeout, services_.shard.get_connection().call_shard(shard_id, request));
  if (reply && *reply) {
    token = (*reply)->token;
    trash.merge_removal_time((*reply)->removal_time);
  } else if (!status.has_error_code(ErrorCode::kConflict)) {
    // A conflict takes precedence, because the other errors may come from a stale plan.
    status = reply ? reply->error()
                   : make_error(ErrorCode::kTimeout, "metadata shard {} did not prepare within {} s",
                                shard_id, to_seconds(timeout));
  }
}

void Coordinator::record_decision(Transaction& transaction, Attempt& attempt) {
  RIDGE_RECORD_BRANCH("two-phase commit decided");
  attempt.is_committed = true;
  if (!attempt.participants.empty()) transaction.put(make_decision_key(attempt.id), encode(attempt));
}

void Coordinator::finish(Attempt attempt) {
  if (attempt.participants.empty()) return;
  undecided_ids_.erase(attempt.id);
  if (attempt.is_committed) {
    tasks_.spawn(deliver_decision(std::move(attempt)));
    return;
  }
  for (const PreparedShard& participant : attempt.participants) {
    tasks_.spawn(abort_shard(attempt.id, participant.shard_id));
  }
}

Task<> Coordinator::deliver_decision(Attempt attempt) {
  TaskGroup deliveries;
  for (const PreparedShard& participant : attempt.participants) {
    deliveries.spawn(commit_shard(attempt.id, participant));
  }
  co_await deliveries.join();
  const BackgroundTransaction transaction(services_.shard.get_leadership());
  transaction->erase(make_decision_key(attempt.id));
}

Task<> Coordinator::commit_shard(TransactionId transaction_id, PreparedShard participant) {
  const FinishRequest request{transaction_id, participant.token};
  while (!co_await services_.shard.get_connection().call_shard(participant.shard_id, request))
    co_await sleep_for(1s);
}

// A participant that misses it asks for the outcome.
Task<> Coordinator::abort_shard(TransactionId transaction_id, ShardId shard_id) {
  co_await with_timeout(kPrepareTimeout,
                        services_.shard.get_connection().call_shard(shard_id, FinishRequest{transaction_id}));
}

Task<Result<GetOutcomeReply>> Coordinator::handle_get_outcome(const Identity& identity,
                                                              GetOutcomeRequest request) {
  const Result<GetOutcomeReply> outcome = co_await services_.shard.run_read<GetOutcomeReply>(
      identity, {}, InodeId{}, [&](RequestContext& context) {
        const auto decision =
            load_record<Attempt>(context.transaction, make_decision_key(request.transaction_id));
        if (!decision) return GetOutcomeReply{.is_decided = !undecided_ids_.contains(request.transaction_id)};
        const auto participant =
            std::ranges::find(decision->participants, request.participant_id, &PreparedShard::shard_id);
        return GetOutcomeReply{true, participant == decision->participants.end() ? 0 : participant->token};
      });
  co_await services_.shard.get_leases().wait_for_recalls();
  co_return outcome;
}

}  // namespace ridge
