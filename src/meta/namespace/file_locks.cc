#include "meta/namespace/file_locks.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/session_table.h"

namespace ridge {
namespace {

constexpr Duration kMaxLockWait = 5s;

struct LockRecord {
  std::vector<HeldLock> locks;
};

std::string make_lock_key(InodeId inode_id) { return make_key(KeyPrefix::kFileLock, inode_id); }

std::vector<HeldLock> load_locks(Transaction& transaction, InodeId inode_id) {
  return load_record<LockRecord>(transaction, make_lock_key(inode_id)).value_or(LockRecord{}).locks;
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
  scan_prefix(*transaction, make_key(KeyPrefix::kFileLock),
              [&](std::string_view key, std::string_view value) {
                const auto inode_id = take_key_component<InodeId>(key);
                for (const HeldLock& held : decode_record<LockRecord>(value).locks)
                  holders_.emplace(held.session_id, inode_id);
                change_conditions_[inode_id] = std::make_shared<Condition>();
              });
  shard_.add_session_end_hook(std::bind_front(&FileLocks::end_session, this));
}

void FileLocks::replace_locks(Transaction& transaction, InodeId inode_id,
                              const std::vector<HeldLock>& old_locks, std::vector<HeldLock> new_locks) {
  if (new_locks == old_locks) return;
  for (const HeldLock& held : old_locks) holders_.erase({held.session_id, inode_id});
  for (const HeldLock& held : new_locks) holders_.emplace(held.session_id, inode_id);
  for (const HeldLock& held : old_locks) {
    if (!holders_.contains({held.session_id, inode_id})) close_deadlines_.erase({inode_id, held.session_id});
  }
  std::shared_ptr<Condition>& condition = change_conditions_[inode_id];
  if (condition == nullptr) condition = std::make_shared<Condition>();
  condition->notify_all();
  if (new_locks.empty()) {
    change_conditions_.erase(inode_id);
    transaction.erase(make_lock_key(inode_id));
  } else {
    transaction.put(make_lock_key(inode_id), encode(LockRecord{std::move(new_locks)}));
  }
}

Result<SetLockReply> FileLocks::set_lock(RequestContext& context, const SetLockRequest& request) {
  RIDGE_TRY(validate_lock(request.lock));
  if (request.lock.mode != LockMode::kUnlocked) {
    RIDGE_ASSIGN(const Inode inode, shard_.get_inodes().load(context.transaction, request.inode_id));
    RIDGE_TRY(check_lock_access(context.caller, inode, request.lock));
  }
  const std::vector<HeldLock> old_locks = load_locks(context.transaction, request.inode_id);
  std::vector<HeldLock> new_locks = old_locks;
  HeldLock change{context.session_id, request.lock};
  const std::optional<FileLock> conflict = find_lock_conflict(old_locks, change);
  if (!conflict) {
    apply_lock(new_locks, change);
  } else if (change.lock.kind == LockKind::kFlock) {
    // flock(2) drops the old lock before it converts, or two holders that both upgrade would deadlock.
    change.lock.mode = LockMode::kUnlocked;
    apply_lock(new_locks, change);
  }
  if (new_locks.size() > kMaxFileLockCount) {
    return make_error(ErrorCode::kTooLarge, "inode {} has the most locked ranges allowed, {}",
                      request.inode_id, kMaxFileLockCount);
  }
  replace_locks(context.transaction, request.inode_id, old_locks, std::move(new_locks));
  if (!conflict) {
    return SetLockReply{.incarnation = shard_.get_sessions().find_active(context.session_id)->incarnation,
                        .holds_locks = holders_.contains({context.session_id, request.inode_id})};
  }
  return make_error(ErrorCode::kWouldBlock, "inode {} is locked by process {} of another owner",
                    request.inode_id, conflict->process_id);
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

Task<> FileLocks::wait_for_announced_closes(const SetLockRequest& request) {
  const TimePoint deadline = get_time() + AnnounceCloseRequest::kMaxDuration;
  const auto has_conflict = [&] {
    const BackgroundTransaction transaction(shard_.get_leadership());
    return find_lock_conflict(load_locks(*transaction, request.inode_id),
                              {request.header.session_id, request.lock})
        .has_value();
  };
  while (true) {
    TimePoint end_time = TimePoint::min();
    for (auto entry = close_deadlines_.lower_bound({request.inode_id, SessionId{}});
         entry != close_deadlines_.end() && entry->first.first == request.inode_id; ++entry)
      end_time = std::max(end_time, std::min(entry->second, deadline));
    if (end_time <= get_time() || !has_conflict()) co_return;
    const std::shared_ptr<Condition> condition = change_conditions_.at(request.inode_id);
    co_await condition->wait_until(end_time);
  }
}

Task<Result<SetLockReply>> FileLocks::handle_set_lock(const Identity& identity, SetLockRequest request) {
  co_await wait_for_announced_closes(request);
  // Releasing a lock needs no permission.
  const InodeId subject_id = request.lock.mode == LockMode::kUnlocked ? InodeId{} : request.inode_id;
  co_return co_await shard_.run_mutation<SetLockReply>(
      identity, request.header, subject_id,
      [&](RequestContext& context) { return set_lock(context, request); });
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
  session->last_contact_time = get_time();
  const uint64_t incarnation = session->incarnation;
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
  co_return ConfirmLocksReply{{term, check_sequence_}, incarnation};
}

TestLockReply FileLocks::test_lock(Transaction& transaction, const TestLockRequest& request,
                                   uint64_t check_sequence) {
  TestLockReply reply;
  std::vector<SessionId> unconfirmed_ids;
  for (const HeldLock& held : load_locks(transaction, request.inode_id)) {
    if (!is_lock_conflict(held, {request.header.session_id, request.lock})) continue;
    if (request.should_wait || held.lock.mode == LockMode::kExclusive ||
        held.session_id == request.header.session_id ||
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
  const uint64_t check_sequence = ++check_sequence_;
  const auto should_delay_reply = [&] {
    const BackgroundTransaction transaction(shard_.get_leadership());
    const TestLockReply reply = test_lock(*transaction, request, check_sequence);
    return request.should_wait ? reply.conflict.has_value() : reply.is_unconfirmed;
  };
  const TimePoint deadline = get_time() + kMaxLockWait;
  while (should_delay_reply()) {
    const std::shared_ptr<Condition> condition = change_conditions_.at(request.inode_id);
    if (!co_await condition->wait_until(deadline)) break;
  }
  co_return co_await shard_.run_read<TestLockReply>(
      identity, request.header, request.inode_id,
      [&](RequestContext& context) { return test_lock(context.transaction, request, check_sequence); });
}

void FileLocks::erase_locks(Transaction& transaction, InodeId inode_id) {
  if (change_conditions_.contains(inode_id)) {
    replace_locks(transaction, inode_id, load_locks(transaction, inode_id), {});
  }
}

void FileLocks::end_session(Transaction& transaction, SessionId session_id) {
  if (const auto check = holder_checks_.extract(session_id)) check.mapped()->requested.notify_all();
  while (true) {
    const auto holder = holders_.lower_bound({session_id, InodeId{}});
    if (holder == holders_.end() || holder->first != session_id) return;
    const InodeId inode_id = holder->second;
    const std::vector<HeldLock> old_locks = load_locks(transaction, inode_id);
    std::vector<HeldLock> new_locks = old_locks;
    std::erase_if(new_locks, [&](const HeldLock& held) { return held.session_id == session_id; });
    replace_locks(transaction, inode_id, old_locks, std::move(new_locks));
  }
}

}  // namespace ridge
