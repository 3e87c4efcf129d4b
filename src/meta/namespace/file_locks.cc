#include "meta/namespace/file_locks.h"

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/lock_holders.h"
#include "meta/namespace/lock_queue.h"
#include "meta/namespace/lost_lock_table.h"
#include "meta/records.h"
#include "meta/session_table.h"

namespace ridge {
namespace {

constexpr Duration kMaxLockWait = 5s;
// After this time, a SetLockRequest passes the waiters that do not accept their offers.
constexpr Duration kMaxOfferWait = 2s;
// At this count, the shard forgets a quarter of the holders, as far as they have expired.
constexpr size_t kMaxHolderCount = 16384;
constexpr size_t kMinRetainedHolderCount = kMaxHolderCount / 4 * 3;

std::optional<uint32_t> get_key_user_id(const Caller& caller) {
  return caller.is_user_key ? std::optional(caller.credentials.user_id) : std::nullopt;
}

Status validate_lock(const FileLock& lock) {
  if (lock.kind <= LockKind::kFlock && lock.mode <= LockMode::kExclusive &&
      lock.begin_offset < lock.end_offset) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid lock of kind {} and mode {} on the range [{}, {})",
                    lock.kind, lock.mode, lock.begin_offset, lock.end_offset);
}

// The caller must be able to have the file open in a way that allows the lock.
Status check_lock_access(const Caller& caller, const Inode& inode, const FileLock& lock) {
  if (lock.kind == LockKind::kPosix) {
    return check_content_access(caller, inode, lock.mode == LockMode::kShared ? kReadAccess : kWriteAccess);
  }
  if (check_content_access(caller, inode, kWriteAccess)) return {};
  return check_content_access(caller, inode, kReadAccess);
}

}  // namespace

FileLocks::FileLocks(Shard& shard) : shard_(shard) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  table_.recover_locks(*transaction, [this](InodeId inode_id, const HeldLock& held) {
    ++holders_[{held.session_id, inode_id}];
    change_conditions_[inode_id] = std::make_shared<Condition>();
  });
  shard_.add_session_end_hook([this](Transaction&, SessionId session_id) { end_session(session_id); });
}

bool FileLocks::is_live(const HeldLock& held) const {
  return !shard_.get_lock_holders().is_expired(held.session_id);
}

std::vector<HeldLock> FileLocks::load_locks(Transaction& transaction, InodeId inode_id,
                                            const HeldLock& request) const {
  std::vector<HeldLock> locks = FileLockTable::load_main_locks(transaction, inode_id);
  table_.append_separate_locks(locks, inode_id, request, std::bind_front(&FileLocks::is_live, this));
  return locks;
}

std::vector<HeldLock> FileLocks::load_conflicting_locks(Transaction& transaction, InodeId inode_id,
                                                        const HeldLock& request) const {
  std::vector<HeldLock> locks = FileLockTable::load_main_locks(transaction, inode_id);
  table_.append_separate_locks(locks, inode_id, request, [](const HeldLock&) { return false; });
  return locks;
}

void FileLocks::replace_locks(Transaction& transaction, InodeId inode_id,
                              const std::vector<HeldLock>& old_locks,
                              const std::vector<HeldLock>& new_locks) {
  if (new_locks == old_locks) return;
  for (const HeldLock& held : new_locks) ++holders_[{held.session_id, inode_id}];
  for (const HeldLock& held : old_locks) {
    if (--holders_.at({held.session_id, inode_id}) > 0) continue;
    holders_.erase({held.session_id, inode_id});
    close_deadlines_.erase({inode_id, held.session_id});
  }
  std::shared_ptr<Condition>& condition = change_conditions_[inode_id];
  if (condition == nullptr) condition = std::make_shared<Condition>();
  condition->notify_all();
  const bool may_separate = is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version);
  if (!table_.replace_locks(transaction, inode_id, old_locks, new_locks, may_separate))
    change_conditions_.erase(inode_id);
}

std::vector<HeldLock> FileLocks::filter_live_locks(std::vector<HeldLock> locks) const {
  std::erase_if(locks, [this](const HeldLock& held) { return !is_live(held); });
  return locks;
}

Status FileLocks::check_revocation(const std::vector<HeldLock>& locks,
                                   absl::FunctionRef<bool(const HeldLock&)> is_lost,
                                   SessionIds& cached_ids) const {
  cached_ids.clear();
  for (const HeldLock& held : locks) {
    if (is_lost(held) && shard_.get_lock_holders().has_cached_fences(held.session_id))
      cached_ids.insert(held.session_id);
  }
  if (cached_ids.empty()) return {};
  return make_error(ErrorCode::kBusy,
                    "metadata shard {} may still accept changes of the expired lock holder {}",
                    shard_.get_lock_holders().get_records().at(*cached_ids.begin()).caching_shard_ids.front(),
                    *cached_ids.begin());
}

template <typename RunRequest>
std::invoke_result_t<RunRequest> FileLocks::run_with_recall(RunRequest run_request, SessionIds& cached_ids) {
  auto reply = co_await run_request();
  if (cached_ids.empty()) co_return reply;
  co_await shard_.get_lock_holders().recall_fences(cached_ids);
  co_return co_await run_request();
}

void FileLocks::revoke_locks(Transaction& transaction, InodeId inode_id, std::vector<HeldLock>& locks,
                             absl::FunctionRef<bool(const HeldLock&)> is_lost) {
  absl::btree_map<SessionId, std::vector<HeldLock>> revoked_locks;
  for (const HeldLock& held : locks) {
    if (is_lost(held) && shard_.get_lock_holders().get_records().contains(held.session_id))
      revoked_locks[held.session_id].push_back(held);
  }
  std::erase_if(locks, is_lost);
  for (auto& [session_id, new_locks] : revoked_locks) {
    RIDGE_RECORD_BRANCH("lock of an expired session lost");
    LostLockTable(transaction, shard_.get_lock_holders(), session_id, inode_id)
        .add_locks(std::move(new_locks),
                   is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version));
  }
}

bool FileLocks::holds_locks(SessionId session_id) const {
  const auto holder = holders_.lower_bound({session_id, InodeId{}});
  return (holder != holders_.end() && holder->first.first == session_id) ||
         shard_.get_lock_holders().get_records().at(session_id).has_lost_locks();
}

void FileLocks::limit_holder_count(Transaction& transaction) {
  LockHolders& holders = shard_.get_lock_holders();
  if (holders.get_records().size() < kMaxHolderCount) return;
  std::vector<std::tuple<bool, uint64_t, SessionId>> candidates;
  for (const auto& [session_id, record] : holders.get_records()) {
    if (holders.is_expired(session_id))
      candidates.emplace_back(holds_locks(session_id), record.creation_time_s, session_id);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxHolderCount - kMinRetainedHolderCount));
  SessionIds cached_ids;
  for (const auto& [has_locks, creation_time_s, session_id] : candidates) {
    // Without its record, its locks could be taken without a recall. A later call erases it.
    if (has_locks && holders.has_cached_fences(session_id)) {
      cached_ids.insert(session_id);
      continue;
    }
    holders.erase_holder(transaction, session_id, has_locks);
    holder_checks_.erase(session_id);
  }
  if (!cached_ids.empty() && recall_tasks_.size() == 0)
    recall_tasks_.spawn(recall_fences_after_transaction(std::move(cached_ids)));
}

Task<> FileLocks::recall_fences_after_transaction(SessionIds session_ids) {
  co_await yield_now();
  co_await shard_.get_lock_holders().recall_fences(std::move(session_ids));
}

void FileLocks::add_holder(RequestContext& context, const RequestHeader& header, const MountIdentity& mount) {
  LockHolders& holders = shard_.get_lock_holders();
  if (!holders.get_records().contains(context.session_id)) limit_holder_count(context.transaction);
  holders.add_holder(context.transaction, context.session_id,
                     {.mount = mount,
                      .key_user_id = get_key_user_id(context.caller),
                      .user_id = header.credentials.user_id});
}

Task<Result<EmptyReply>> FileLocks::handle_register_holder(const Identity& identity,
                                                           RegisterLockHolderRequest request) {
  co_return co_await shard_.run_mutation<EmptyReply>(identity, request.header, InodeId{},
                                                     [&](RequestContext& context) {
                                                       add_holder(context, request.header, request.mount);
                                                       return EmptyReply{};
                                                     });
}

Result<SetLockReply> FileLocks::set_lock(RequestContext& context, const SetLockRequest& request,
                                         SessionIds& cached_ids) {
  RIDGE_TRY(validate_lock(request.lock));
  Transaction& transaction = context.transaction;
  LockHolders& holders = shard_.get_lock_holders();
  const bool is_release = request.lock.mode == LockMode::kUnlocked;
  LostLockTable lost_locks(transaction, holders, context.session_id, request.inode_id);
  if (!is_release) {
    if (lost_locks.has_locks() ||
        (request.holder_id != 0 && request.holder_id != holders.get_fence(context.session_id).holder_id))
      return make_lost_lock_error();
    RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load(transaction, request.inode_id));
    RIDGE_TRY(check_lock_access(context.caller, inode, request.lock));
  }
  HeldLock change{context.session_id, request.lock};
  if (!context.caller.is_user_key &&
      is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version))
    change.user_id =
        request.header.credentials.user_id + (RIDGE_IS_BUG_PLANTED("lock-has-wrong-user") ? 1 : 0);
  // A release can also add a lock, by splitting one.
  const bool are_separate_locks_full =
      table_.count_separate_locks(request.inode_id) >= FileLockTable::kMaxSeparateLockCount;
  const size_t max_lock_count =
      are_separate_locks_full ? FileLockTable::kMaxSeparateLockCount : kMaxFileLockCount;
  const std::vector<HeldLock> old_locks = are_separate_locks_full
                                              ? table_.load_all_locks(transaction, request.inode_id)
                                              : load_locks(transaction, request.inode_id, change);
  std::vector<HeldLock> new_locks = old_locks;
  const std::optional<FileLock> conflict = find_lock_conflict(filter_live_locks(old_locks), change);
  if (!conflict) {
    apply_lock(new_locks, change);
  } else if (change.lock.kind == LockKind::kFlock) {
    // flock(2) drops the old lock before it converts, or two holders that both upgrade would deadlock.
    change.lock.mode = LockMode::kUnlocked;
    apply_lock(new_locks, change);
  }
  const bool is_full = new_locks.size() > std::max(max_lock_count, old_locks.size());
  if (is_full && filter_live_locks(new_locks).size() > max_lock_count) {
    return make_error(ErrorCode::kTooLarge, "inode {} has the most locked ranges allowed, {}",
                      request.inode_id, max_lock_count);
  }
  if (!conflict) {
    const auto is_lost = [&](const HeldLock& held) {
      return is_lock_conflict(held, change) || (is_full && holders.is_expired(held.session_id));
    };
    RIDGE_TRY(check_revocation(new_locks, is_lost, cached_ids));
    revoke_locks(transaction, request.inode_id, new_locks, is_lost);
  }
  replace_locks(transaction, request.inode_id, old_locks, new_locks);
  if (conflict) {
    return make_error(ErrorCode::kWouldBlock, "inode {} is locked by process {} of another owner",
                      request.inode_id, conflict->process_id);
  }
  const bool was_lost = is_release && lost_locks.release_locks(change);
  if (!is_release) add_holder(context, request.header, request.mount);
  return SetLockReply{
      .fence = holders.get_fence(context.session_id),
      .holds_locks = holders_.contains({context.session_id, request.inode_id}) || lost_locks.has_locks(),
      .was_lost = was_lost};
}

Task<Result<EmptyReply>> FileLocks::handle_confirm_fence(const Identity& identity,
                                                         ConfirmFenceRequest request) {
  const auto confirm_fence = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_TRY(shard_.get_lock_holders().renew_fence(context.transaction, request.fence, request.session_id));
    return EmptyReply{};
  };
  co_return co_await shard_.run_read<EmptyReply>(identity, {}, InodeId{}, confirm_fence);
}

Task<Result<EmptyReply>> FileLocks::handle_cache_fence(const Identity& identity, CacheFenceRequest request) {
  const auto cache_fence = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_TRY(shard_.get_lock_holders().add_caching_shard(context.transaction, request));
    return EmptyReply{};
  };
  co_return co_await shard_.run_read<EmptyReply>(identity, {}, InodeId{}, cache_fence);
}

Task<Result<ListLockHoldersReply>> FileLocks::handle_list_holders(const Identity& identity,
                                                                  ListLockHoldersRequest request) {
  const auto list_holders = [&](RequestContext& context) {
    LockHolders& holders = shard_.get_lock_holders();
    ListLockHoldersReply reply;
    for (const auto& [session_id, record] : holders.get_records()) {
      if (request.location_id != 0 && record.mount.location_id == request.location_id &&
          session_id != context.session_id && record.key_user_id == get_key_user_id(context.caller)) {
        holders.set_successor(session_id, context.session_id);
        reply.holders.push_back(
            {holders.get_fence(session_id), record.mount, record.user_id, holds_locks(session_id)});
      }
    }
    for (const auto& [fence, record] : holders.list_forgotten_holders(
             context.transaction, get_key_user_id(context.caller), request.location_id)) {
      if (fence.session_id != context.session_id)
        reply.holders.push_back({fence, record.mount, record.user_id, /*holds_locks=*/true});
    }
    // A forgotten registration may have stood for locks on other shards.
    if (holders.get_records().size() >= kMinRetainedHolderCount) reply.holders.emplace_back();
    return reply;
  };
  co_return co_await shard_.run_read<ListLockHoldersReply>(identity, request.header, InodeId{}, list_holders);
}

Task<Result<EmptyReply>> FileLocks::handle_announce_close(const Identity& identity,
                                                          AnnounceCloseRequest request) {
  const auto announce_close = [&](RequestContext& context) -> Result<EmptyReply> {
    if (!holders_.contains({context.session_id, request.inode_id})) return EmptyReply{};
    RIDGE_TRY(shard_.activate_session(context));
    close_deadlines_[{request.inode_id, context.session_id}] =
        request.is_finished ? TimePoint::min() : get_time() + AnnounceCloseRequest::kMaxDuration;
    change_conditions_.at(request.inode_id)->notify_all();
    return EmptyReply{};
  };
  co_return co_await shard_.run_read<EmptyReply>(identity, request.header, InodeId{}, announce_close);
}

bool FileLocks::has_conflict(InodeId inode_id, const HeldLock& lock) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  return find_lock_conflict(filter_live_locks(load_locks(*transaction, inode_id, lock)), lock).has_value();
}

Task<> FileLocks::wait_for_announced_closes(InodeId inode_id, HeldLock lock) {
  const TimePoint deadline = get_time() + AnnounceCloseRequest::kMaxDuration;
  while (true) {
    TimePoint end_time = TimePoint::min();
    for (auto entry = close_deadlines_.lower_bound({inode_id, SessionId{}});
         entry != close_deadlines_.end() && entry->first.first == inode_id; ++entry)
      end_time = std::max(end_time, std::min(entry->second, deadline));
    if (end_time <= get_time() || !has_conflict(inode_id, lock)) co_return;
    const std::shared_ptr<Condition> condition = change_conditions_.at(inode_id);
    co_await condition->wait_until(end_time);
  }
}

std::shared_ptr<LockQueue> FileLocks::find_queue(InodeId inode_id) const {
  const auto entry = queues_.find(inode_id);
  return entry == queues_.end() ? nullptr : entry->second;
}

void FileLocks::mark_queue_changed(InodeId inode_id, const FileLock& lock) {
  if (const std::shared_ptr<LockQueue> queue = find_queue(inode_id)) queue->mark_changed(lock);
}

void FileLocks::update_queue(InodeId inode_id, LockQueue& queue) {
  queue.remove_expired_waiters();
  if (!queue.has_changed_range()) return;
  const BackgroundTransaction transaction(shard_.get_leadership());
  const std::vector<HeldLock> main_locks =
      filter_live_locks(FileLockTable::load_main_locks(*transaction, inode_id));
  queue.make_offers([&](const HeldLock& request) -> std::optional<HeldLock> {
    const auto is_blocker = [&](const HeldLock& held) {
      return is_lock_conflict(held, request) && is_live(held);
    };
    if (const auto held = std::ranges::find_if(main_locks, is_blocker); held != main_locks.end())
      return *held;
    std::vector<HeldLock> locks;
    table_.append_separate_locks(locks, inode_id, request, std::bind_front(&FileLocks::is_live, this));
    const auto held = std::ranges::find_if(locks, is_blocker);
    return held == locks.end() ? std::nullopt : std::optional(*held);
  });
}

Task<> FileLocks::run_queue(InodeId inode_id, std::shared_ptr<LockQueue> queue) {
  // The task starts inside a transaction.
  co_await yield_now();
  for (update_queue(inode_id, *queue); !queue->is_empty(); update_queue(inode_id, *queue))
    co_await queue->wait_for_change();
  queues_.erase(inode_id);
}

Task<Result<TestLockReply>> FileLocks::wait_in_queue(const Identity& identity,
                                                     const TestLockRequest& request) {
  const TimePoint deadline = get_time() + kMaxLockWait;
  const bool is_cancellation = request.lock.mode == LockMode::kUnlocked;
  std::shared_ptr<LockQueue::Entry> entry;
  const auto change_queue = [&](RequestContext& context) -> Result<EmptyReply> {
    RIDGE_TRY(shard_.activate_session(context));
    HeldLock waiter{context.session_id, request.lock};
    std::shared_ptr<LockQueue> queue = find_queue(request.inode_id);
    if (is_cancellation) {
      for (const LockMode mode : {LockMode::kShared, LockMode::kExclusive}) {
        waiter.lock.mode = mode;
        if (queue != nullptr) queue->remove_waiter(waiter);
      }
      return EmptyReply{};
    }
    RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load(context.transaction, request.inode_id));
    RIDGE_TRY(check_lock_access(context.caller, inode, request.lock));
    if (queue == nullptr) {
      queue = queues_[request.inode_id] = std::make_shared<LockQueue>();
      queue_tasks_.spawn(run_queue(request.inode_id, queue));
    }
    entry = queue->add_waiter(waiter, deadline);
    return EmptyReply{};
  };
  RIDGE_CO_TRY(co_await shard_.run_read<EmptyReply>(
      identity, request.header, is_cancellation ? InodeId{} : request.inode_id, change_queue));
  if (is_cancellation) co_return TestLockReply{};
  if (entry->state == LockQueue::State::kWaiting) co_await entry->state_changed.wait_until(deadline);
  // The reply only tells the client when to send a SetLockRequest, so it need not wait for the release's
  // commit.
  co_return entry->state == LockQueue::State::kWaiting ? TestLockReply{request.lock} : TestLockReply{};
}

// An offer is no lock, and its waiter may be dead, so it delays a conflicting request instead of refusing it.
Task<> FileLocks::wait_for_offers(const SetLockRequest& request) {
  const TimePoint deadline = get_time() + kMaxOfferWait;
  while (const std::shared_ptr<LockQueue> queue = find_queue(request.inode_id)) {
    update_queue(request.inode_id, *queue);
    const HeldLock lock{request.header.session_id, request.lock};
    const auto offer = queue->find_conflicting_offer(lock);
    if (offer == nullptr || has_conflict(request.inode_id, lock) ||
        !co_await offer->state_changed.wait_until(deadline))
      break;
  }
}

Task<Result<SetLockReply>> FileLocks::handle_set_lock(const Identity& identity, SetLockRequest request) {
  co_await wait_for_announced_closes(request.inode_id, {request.header.session_id, request.lock});
  co_await wait_for_offers(request);
  SessionIds cached_ids;
  const auto set_lock_and_dequeue = [&](RequestContext& context) {
    Result<SetLockReply> reply = set_lock(context, request, cached_ids);
    if (reply.has_error_code(ErrorCode::kBusy)) return reply;  // The waiter keeps its offer.
    if (const std::shared_ptr<LockQueue> queue = find_queue(request.inode_id)) {
      if (reply.has_error_code(ErrorCode::kWouldBlock))
        queue->revoke_offer({context.session_id, request.lock});
      else
        queue->remove_waiter({context.session_id, request.lock});
      queue->mark_changed(request.lock);
    }
    return reply;
  };
  // Releasing a lock needs no permission.
  const InodeId subject_id = request.lock.mode == LockMode::kUnlocked ? InodeId{} : request.inode_id;
  const auto run_request = [&] {
    return shard_.run_mutation<SetLockReply>(identity, request.header, subject_id, set_lock_and_dequeue);
  };
  co_return co_await run_with_recall(run_request, cached_ids);
}

std::shared_ptr<FileLocks::HolderCheck> FileLocks::get_holder_check(SessionId session_id) {
  std::shared_ptr<HolderCheck>& check = holder_checks_[session_id];
  if (check == nullptr) check = std::make_shared<HolderCheck>();
  return check;
}

Task<Result<ConfirmLocksReply>> FileLocks::handle_confirm_locks(const Identity& identity,
                                                                ConfirmLocksRequest request) {
  SessionTable::Session* session = shard_.get_sessions().find_active(request.session_id);
  if (session == nullptr || session->key_id != identity.key_id)
    co_return make_error(ErrorCode::kSessionExpired, "this key has no active session {}", request.session_id);
  shard_.get_sessions().record_contact(*session);
  const uint64_t term = shard_.get_leadership().get_term();
  const std::shared_ptr<HolderCheck> check = get_holder_check(request.session_id);
  if (request.check_id.term == term && request.check_id.sequence > check->confirmed_sequence &&
      request.check_id.sequence <= check_sequence_) {
    check->confirmed_sequence = request.check_id.sequence;
    for (const InodeId inode_id : std::exchange(check->waiting_inode_ids, {})) {
      if (const auto entry = change_conditions_.find(inode_id); entry != change_conditions_.end())
        entry->second->notify_all();
    }
  }
  if (check->requested_sequence <= check->confirmed_sequence)
    co_await check->requested.wait_for(kMaxLockWait);
  co_return ConfirmLocksReply{{term, check_sequence_}};
}

TestLockReply FileLocks::test_lock(Transaction& transaction, const TestLockRequest& request,
                                   uint64_t check_sequence) {
  TestLockReply reply;
  std::vector<SessionId> unconfirmed_ids;
  const HeldLock tested{request.header.session_id, request.lock};
  for (const HeldLock& held :
       filter_live_locks(load_conflicting_locks(transaction, request.inode_id, tested))) {
    if (!is_lock_conflict(held, tested)) continue;
    if (held.lock.mode == LockMode::kExclusive || held.session_id == request.header.session_id ||
        get_holder_check(held.session_id)->confirmed_sequence >= check_sequence ||
        RIDGE_IS_BUG_PLANTED("shared-lock-not-confirmed"))
      return {held.lock};
    reply = {.conflict = held.lock, .is_unconfirmed = true};
    unconfirmed_ids.push_back(held.session_id);
  }
  for (const SessionId session_id : unconfirmed_ids) {
    const std::shared_ptr<HolderCheck> check = get_holder_check(session_id);
    check->requested_sequence = std::max(check->requested_sequence, check_sequence);
    check->waiting_inode_ids.insert(request.inode_id);
    check->requested.notify_all();
  }
  return reply;
}

Task<Result<TestLockReply>> FileLocks::handle_test_lock(const Identity& identity, TestLockRequest request) {
  RIDGE_CO_TRY(validate_lock(request.lock));
  if (request.should_wait) co_return co_await wait_in_queue(identity, request);
  co_await wait_for_announced_closes(request.inode_id, {request.header.session_id, request.lock});
  const uint64_t check_sequence = ++check_sequence_;
  const auto should_delay_reply = [&] {
    const BackgroundTransaction transaction(shard_.get_leadership());
    return test_lock(*transaction, request, check_sequence).is_unconfirmed;
  };
  const TimePoint deadline = get_time() + kMaxLockWait;
  while (should_delay_reply()) {
    const std::shared_ptr<Condition> condition = change_conditions_.at(request.inode_id);
    if (!co_await condition->wait_until(deadline)) break;
  }
  SessionIds cached_ids;
  const auto test_and_revoke = [&](RequestContext& context) -> Result<TestLockReply> {
    const TestLockReply reply = test_lock(context.transaction, request, check_sequence);
    if (reply.conflict) return reply;
    // SQLite recovers a database after this answer.
    const std::vector<HeldLock> old_locks =
        load_locks(context.transaction, request.inode_id, {context.session_id, request.lock});
    const auto is_lost = [&](const HeldLock& held) {
      return is_lock_conflict(held, {context.session_id, request.lock});
    };
    RIDGE_TRY(check_revocation(old_locks, is_lost, cached_ids));
    std::vector<HeldLock> new_locks = old_locks;
    revoke_locks(context.transaction, request.inode_id, new_locks, is_lost);
    replace_locks(context.transaction, request.inode_id, old_locks, new_locks);
    return reply;
  };
  const auto run_request = [&] {
    return shard_.run_read<TestLockReply>(identity, request.header, request.inode_id, test_and_revoke);
  };
  co_return co_await run_with_recall(run_request, cached_ids);
}

void FileLocks::erase_locks(Transaction& transaction, InodeId inode_id) {
  if (!change_conditions_.contains(inode_id)) return;
  const std::vector<HeldLock> old_locks = table_.load_all_locks(transaction, inode_id);
  std::vector<HeldLock> new_locks = old_locks;
  revoke_locks(transaction, inode_id, new_locks, [](const HeldLock&) { return true; });
  replace_locks(transaction, inode_id, old_locks, {});
  mark_queue_changed(inode_id, FileLock{});
}

void FileLocks::end_session(SessionId session_id) {
  if (const auto check = holder_checks_.extract(session_id)) check.mapped()->requested.notify_all();
  for (auto holder = holders_.lower_bound({session_id, InodeId{}});
       holder != holders_.end() && holder->first.first == session_id; ++holder) {
    const InodeId inode_id = holder->first.second;
    change_conditions_.at(inode_id)->notify_all();
    mark_queue_changed(inode_id, FileLock{});
  }
}

}  // namespace ridge
