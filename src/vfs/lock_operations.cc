#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/namespace/lock_coverage.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// close(2) and munmap(2) return before the kernel tells the mount to release the locks of an open file
// description. The RELEASE usually arrives within this time.
constexpr Duration kReleaseDelay = 50ms;
constexpr Duration kLockCheckTimeout = 2s;

Task<> wait_for_lock_releases(MountContext& context, InodeId inode_id) {
  while (context.unlocking_inode_ids.contains(inode_id)) co_await context.unlock_finished.wait();
}

LockFences& get_lock_fences(MountContext& context) {
  return context.client.get_shard_caller().get_lock_fences();
}

Task<> write_back_mappings(MountContext& context, std::function<bool(InodeId)> is_selected) {
  TaskGroup write_backs;
  for (const auto inode_ids = context.page_cache.get_mapped_inode_ids(); const InodeId inode_id : inode_ids) {
    if (is_selected(inode_id)) write_backs.spawn(context.page_cache.write_back_pages(inode_id));
  }
  co_await write_backs.join();
}

// The next owner must read what this one wrote, and no change of a killed process may follow that owner's.
// Any process of a covered user may act for the owner, on any file.
Task<> finish_guarded_changes(MountContext& context, OpenFile& file, LockFences::UserIds lock_user_ids) {
  const InodeId locked_id = file.get_inode_id();
  const auto user_ids = get_lock_fences(context).list_dependent_users(locked_id, std::move(lock_user_ids));
  co_await context.unfinished_changes.wait_for_selected_requests(
      [&](uint64_t user_id) { return is_user_covered(static_cast<uint32_t>(user_id), user_ids); });
  co_await write_back_mappings(context, [&](InodeId inode_id) {
    return inode_id == locked_id || context.client.may_have_mapped_stores(inode_id, user_ids);
  });
  co_await context.client.flush_user_files(user_ids, locked_id);
}

// Each way of giving up a lock runs its `release` through this function. It runs even if the save fails.
Task<Status> save_and_release(MountContext& context, OpenFile& file, LockFences::UserIds lock_user_ids,
                              Task<Status> release, Status& save_status) {
  co_await finish_guarded_changes(context, file, std::move(lock_user_ids));
  save_status = co_await file.sync_without_report();
  co_return co_await release;
}

Task<> unlock_in_background(LockTable& locks, InodeId inode_id, FileLock lock) {
  std::ignore = co_await locks.unlock_range(inode_id, lock);
}

// Returns the file's failed save instead of the error `status`, if there is one and the caller is waiting.
Task<Status> report_save_failure(const Request& request, OpenFile& file, Status status) {
  if (!status) co_await request.get_context().page_cache.wait_for_discarded_pages(file.get_inode_id());
  // Programs ignore the result of an unlock.
  if (!status) file.flag_unreported_failure();
  if (!status && !request.is_abandoned()) RIDGE_CO_TRY(file.report_failure());
  co_return status;
}

Task<> prepare_lock(Request& request, OpenFile& file) {
  MountContext& context = request.get_context();
  const InodeId inode_id = file.get_inode_id();
  co_await wait_for_lock_releases(context, inode_id);
  // The loss of the lock would discard these earlier writes too.
  const uint32_t user_id = request.get_user_id();
  if (get_lock_fences(context).list_fences(user_id, kReadWithoutLockedFile).empty())
    co_await with_timeout(kLockCheckTimeout, context.client.flush_user_files({user_id}, inode_id));
  // The kernel can reuse the owner id of a killed process, whose late unlock would release this lock.
  if (!request.is_abandoned()) co_await context.abandoned_requests.wait_for_requests(request.get_node_id());
}

// A downgrade admits readers, and a refused upgrade of a flock drops the shared lock.
Task<Status> try_lock(Request& request, OpenFile& file, uint64_t handle_id, FileLock lock) {
  MountContext& context = request.get_context();
  const LockMode held_mode = context.locks.get_held_mode(file.get_inode_id(), lock);
  auto attempt = context.locks.try_lock(file.get_inode_id(), handle_id, lock, request.get_user_id(),
                                        [&request] { return request.is_abandoned(); });
  const bool is_downgrade = held_mode == LockMode::kExclusive && lock.mode == LockMode::kShared;
  const bool is_flock_upgrade =
      lock.kind == LockKind::kFlock && held_mode == LockMode::kShared && lock.mode == LockMode::kExclusive;
  if (!is_downgrade && !is_flock_upgrade) co_return co_await attempt;
  // It cannot be undone, so only a fatal signal ends it.
  if (is_downgrade) request.mark_as_lock_change(/*is_lock_wait=*/false);
  Status save_status;
  const Status status =
      co_await save_and_release(context, file, context.locks.list_owner_users(file.get_inode_id(), lock),
                                std::move(attempt), save_status);
  // An error of an upgrade would mean that the owner has no exclusive lock, so a later call reports the save.
  if (!is_downgrade) co_return status;
  co_return co_await report_save_failure(request, file, status ? save_status : status);
}

Task<Status> handle_unlock(Request& request, OpenFile& file, FileLock lock) {
  MountContext& context = request.get_context();
  auto unlock = context.locks.unlock_range(file.get_inode_id(), lock);
  Status save_status;
  if (context.locks.get_held_mode(file.get_inode_id(), lock) == LockMode::kUnlocked) {
    save_status = co_await file.sync_without_report();
  } else {
    unlock = save_and_release(context, file, context.locks.list_owner_users(file.get_inode_id(), lock),
                              std::move(unlock), save_status);
  }
  const Status status = co_await unlock;
  co_return co_await report_save_failure(request, file, status ? save_status : status);
}

Task<> end_close_announcement(MountContext& context, InodeId inode_id, pid_t thread_id) {
  co_await sleep_for(kReleaseDelay / 2);
  co_await context.inspector.wait_for_preempted_threads({thread_id});
  co_await sleep_for(kReleaseDelay / 2);
  co_await wait_for_lock_releases(context, inode_id);
  context.closing_inode_ids.erase(context.closing_inode_ids.find(inode_id));
  if (!context.closing_inode_ids.contains(inode_id))
    co_await context.client.get_namespace().announce_close(inode_id, /*is_finished=*/true);
}

// From send() until the RELEASE that may follow its destruction is handled, conflicting lock requests on all
// clients wait, for at most AnnounceCloseRequest::kMaxDuration after each send().
class CloseAnnouncement {
 public:
  CloseAnnouncement(Request& request, InodeId inode_id) : request_(request), inode_id_(inode_id) {}
  CloseAnnouncement(const CloseAnnouncement&) = delete;
  ~CloseAnnouncement() {
    MountContext& context = request_.get_context();
    if (send_time_)
      context.background_tasks.spawn(end_close_announcement(context, inode_id_, request_.get_thread_id()));
  }

  // It sends nothing if the last announcement is recent.
  Task<> send() {
    if (send_time_ && get_time() - *send_time_ < AnnounceCloseRequest::kMaxDuration / 4) co_return;
    if (!std::exchange(send_time_, get_time())) request_.get_context().closing_inode_ids.insert(inode_id_);
    co_await request_.get_namespace().announce_close(inode_id_, /*is_finished=*/false);
  }
  Task<> send_after_kill() {
    co_await request_.wait_until_abandoned();
    co_await send();
  }

 private:
  Request& request_;
  const InodeId inode_id_;
  std::optional<TimePoint> send_time_;
};

// Linux interrupts no asynchronous write, and ends a process without waiting for those of io_uring.
Task<> wait_for_owner_writes(MountContext& context, uint64_t owner_id, uint32_t user_id) {
  const RequestSet::Membership change = context.unfinished_changes.add_request(user_id);
  const RequestSet::Membership writer = context.exiting_writers.add_request(owner_id);
  context.monitored_cache.notify_waiters();
  co_await context.running_writes.wait_for_requests(owner_id);
}

// For a close(2) that may be the last of a description with locks. It does not wait for the RELEASE, so that
// must find nothing to save.
Task<> prepare_lock_release(MountContext& context, FileHandle& handle, uint64_t handle_id, uint32_t user_id) {
  const InodeId inode_id = handle.leased_inode_id;
  co_await finish_guarded_changes(context, handle.file, context.locks.list_handle_users(inode_id, handle_id));
  const auto status = co_await with_timeout(
      kLockCheckTimeout, context.client.get_shard_caller().check_fences(user_id, inode_id));
  handle.may_have_lost_lock = status && status->has_error_code(ErrorCode::kIo);
}

// Programs infer from a shared lock that its holder is alive: SQLite and LMDB then skip their recovery. A
// killed mount's locks last until its session expires, so this can take that long.
Task<Result<std::optional<FileLock>>> find_conflict(Request& request, InodeId inode_id, FileLock lock) {
  request.mark_as_repeatable();
  co_return co_await request.get_namespace().test_lock(make_lock_credentials(), inode_id, lock);
}

// HDF5 uses the size from before its non-blocking flock. A request that was refused at first must therefore
// not succeed after the holder has resized the file. This check must not hold the lock, or it would refuse
// other requests on behalf of one that fails.
Task<Result<bool>> has_size_changed(MountContext& context, InodeId inode_id, uint64_t initial_size) {
  RIDGE_CO_ASSIGN(InodeReply reply,
                  co_await context.client.get_namespace().get_inode(make_lock_credentials(), inode_id));
  context.client.apply_buffered_writes(reply.attributes);
  co_return reply.attributes.size != initial_size;
}

// Returns true if a refused non-blocking request may be repeated.
Task<Result<bool>> has_conflict_ended(Request& request, InodeId inode_id, FileLock lock,
                                      uint64_t initial_size) {
  RIDGE_CO_ASSIGN(const std::optional<FileLock> conflict, co_await find_conflict(request, inode_id, lock));
  if (conflict) co_return false;
  if (lock.kind != LockKind::kFlock) co_return true;
  RIDGE_CO_ASSIGN(const bool is_resized,
                  co_await has_size_changed(request.get_context(), inode_id, initial_size));
  co_return !is_resized;
}

// Without it, the next owner would wait until the offer to this waiter has expired.
Task<> cancel_lock_wait(NamespaceClient& names, InodeId inode_id, FileLock lock) {
  lock.mode = LockMode::kUnlocked;
  co_await with_timeout(kLockCheckTimeout, names.wait_for_lock(make_lock_credentials(), inode_id, lock));
}

void record_lock_users(const Request& request, const FileHandle& handle, uint64_t handle_id) {
  MountContext& context = request.get_context();
  context.lock_dependents.record_lock(handle_id);
  // The opener may still have the descriptor, and LockDependents passes over it.
  if (handle.opening_user_id != request.get_user_id())
    get_lock_fences(context).add_dependent_user(handle.leased_inode_id, handle.opening_user_id);
  // A store into an existing mapping sends no request.
  const auto& mapped_ids = context.page_cache.get_mapped_inode_ids();
  if (mapped_ids.empty() || request.get_user_id() == kRootUserId) return;
  for (const auto& [other_id, other] : context.files.get_entries()) {
    if (other->opening_user_id != request.get_user_id() && mapped_ids.contains(other->leased_inode_id))
      context.lock_dependents.record_ancestors(other->opening_thread_id, other->opening_user_id);
  }
}

Task<Status> handle_setlk(Request& request, uint64_t handle_id, FileLock lock, bool should_wait) {
  MountContext& context = request.get_context();
  const std::shared_ptr<FileHandle> handle = context.files.get(handle_id);
  OpenFile& file = handle->file;
  request.mark_as_lock_change(should_wait && lock.mode != LockMode::kUnlocked);
  if (lock.mode == LockMode::kUnlocked) co_return co_await handle_unlock(request, file, lock);
  const uint64_t initial_size = file.get_cached_attributes().size;
  co_await prepare_lock(request, file);
  for (bool is_retry = false;; is_retry = true) {
    const Status status = co_await try_lock(request, file, handle_id, lock);
    if (status) record_lock_users(request, *handle, handle_id);
    if (!status.has_error_code(ErrorCode::kWouldBlock)) co_return status;
    if (should_wait) {
      NamespaceClient& names = request.get_namespace();
      const Status wait_status = co_await request.run_until_interrupted(
          names.wait_for_lock(make_lock_credentials(), file.get_inode_id(), lock));
      if (!wait_status) {
        context.background_tasks.spawn(cancel_lock_wait(names, file.get_inode_id(), lock));
        co_return wait_status;
      }
      continue;
    }
    const bool may_await_release = lock.kind == LockKind::kFlock && !is_retry;
    if (may_await_release) co_await sleep_for(kReleaseDelay);
    if ((!may_await_release && lock.mode == LockMode::kShared) || request.is_abandoned()) co_return status;
    RIDGE_CO_ASSIGN(const bool should_retry,
                    co_await has_conflict_ended(request, file.get_inode_id(), lock, initial_size));
    if (!should_retry) co_return status;
    request.mark_as_lock_change(/*is_lock_wait=*/false);
  }
}

Task<Status> handle_getlk(Request& request, InodeId inode_id, FileLock lock) {
  RIDGE_CO_ASSIGN(const std::optional<FileLock> conflict, co_await find_conflict(request, inode_id, lock));
  lock.mode = LockMode::kUnlocked;
  request.reply(&KernelChannel::send_lock, conflict.value_or(lock));
  co_return {};
}

}  // namespace

Task<> save_all_changes(MountContext& context) {
  co_await write_back_mappings(context, [](InodeId) { return true; });
  co_await context.client.flush_all_files();
}

Task<Status> close_descriptor(Request& request, FileHandle& handle, uint64_t handle_id, uint64_t owner_id,
                              Task<Status> save) {
  MountContext& context = request.get_context();
  const InodeId inode_id = handle.leased_inode_id;
  const FileLock lock{.owner_id = owner_id};
  const auto has_posix_lock = [&] {
    return context.locks.get_held_mode(inode_id, lock) != LockMode::kUnlocked;
  };
  if (context.running_writes.has_request(owner_id) &&
      !context.inspector.has_descriptor_table(request.get_thread_id()))
    context.background_tasks.spawn(wait_for_owner_writes(context, owner_id, request.get_user_id()));
  CloseAnnouncement announcement(request, inode_id);
  TaskGroup early_announcement;
  // A killed process ends before its saves do.
  if (context.locks.has_handle(inode_id, handle_id) || has_posix_lock())
    early_announcement.spawn(announcement.send_after_kill());
  Status status = co_await save;
  request.mark_as_lock_change(/*is_lock_wait=*/false);
  if (has_posix_lock()) {
    Status save_status;
    const Status unlock_status =
        co_await save_and_release(context, handle.file, context.locks.list_owner_users(inode_id, lock),
                                  context.locks.unlock_range(inode_id, lock), save_status);
    // The loss of the lock concerns only the writes that it has kept from being saved.
    if (status)
      status = unlock_status || unlock_status.has_error_code(ErrorCode::kIo) ? save_status : unlock_status;
  } else if (context.locks.has_owner(inode_id, lock)) {
    context.background_tasks.spawn(unlock_in_background(context.locks, inode_id, lock));
  }
  if (context.locks.has_other_holder(inode_id, handle_id, owner_id)) {
    co_await prepare_lock_release(context, handle, handle_id, request.get_user_id());
    co_await announcement.send();
  }
  if (request.is_abandoned()) co_await early_announcement.join();
  co_return status;
}

Task<> release_handle_locks(MountContext& context, FileHandle& handle, uint64_t handle_id) {
  const InodeId inode_id = handle.file.get_inode_id();
  if (!context.locks.has_handle(inode_id, handle_id)) co_return;
  context.unlocking_inode_ids.insert(inode_id);
  const LockFences::UserIds lock_user_ids = context.locks.list_handle_users(inode_id, handle_id);
  LockFences::UserIds fenced_user_ids;
  if (handle.may_have_lost_lock)
    fenced_user_ids = get_lock_fences(context).list_dependent_users(inode_id, lock_user_ids);
  context.recovering_user_ids.insert(fenced_user_ids.begin(), fenced_user_ids.end());
  const absl::Cleanup finish_unlock = [&] {
    for (const uint32_t user_id : fenced_user_ids)
      context.recovering_user_ids.erase(context.recovering_user_ids.find(user_id));
    context.unlocking_inode_ids.erase(context.unlocking_inode_ids.find(inode_id));
    context.unlock_finished.notify_all();
  };
  Status save_status;  // A failed save flags the file.
  const Status status = co_await save_and_release(
      context, handle.file, lock_user_ids, context.locks.unlock_handle(inode_id, handle_id), save_status);
  if (!status) spdlog::warn("the unlock of inode {} failed: {}", inode_id, status.error().message);
}

void Dispatcher::start_getlk(const KernelRequest& request, const FileLock& lock) {
  start_request(request, handle_getlk, to_inode_id(request.node_id), lock);
}

void Dispatcher::start_setlk(const KernelRequest& request, uint64_t handle_id, const FileLock& lock,
                             bool should_wait) {
  start_request(request, LimitClass::kExempt, handle_setlk, handle_id, lock, should_wait);
}

}  // namespace ridge
