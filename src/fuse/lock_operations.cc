#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "fuse/operations.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

// close(2) and munmap(2) return before the kernel tells the mount to release the locks of an open file
// description. The RELEASE usually arrives within this time.
constexpr Duration kReleaseDelay = 50ms;
constexpr Duration kLockCheckTimeout = 2s;

// The next owner must read what this one wrote, and no change of a killed process may follow that owner's.
Task<Status> finish_guarded_changes(MountContext& context, OpenFile& file) {
  for (const auto changes = context.abandoned_changes; const auto& finished : changes)
    co_await finished->wait();
  // The stores that were made under a lost lock must be written back before its fence ends.
  if (!context.page_cache.get_mapped_inode_ids().empty()) {
    const std::optional<Status> status = co_await with_timeout(kLockCheckTimeout, file.check_own_lock());
    if (!status || status->has_error_code(ErrorCode::kIo)) {
      for (const auto inode_ids = context.page_cache.get_mapped_inode_ids();
           const InodeId inode_id : inode_ids)
        co_await context.page_cache.write_back_pages(inode_id);
    }
  }
  co_await file.save_fenced_files();
  co_return co_await file.sync_without_report();
}

// A process that exits ends its mappings and then closes its descriptors in ascending order, so the release
// of a lock can precede the save of a data file.
Task<> save_unflushed_handles(MountContext& context, uint64_t owner_id) {
  const auto entry = context.unflushed_handles.find(owner_id);
  if (entry == context.unflushed_handles.end()) co_return;
  for (const auto references = entry->second; const auto& [handle_id, reference] : references) {
    if (const std::shared_ptr<FileHandle> handle = reference.lock())
      std::ignore = co_await handle->file.sync_without_report();
  }
}

// The lock is released even if the save fails.
Task<Status> save_and_unlock(MountContext& context, OpenFile& file, FileLock lock) {
  const Status save_status = co_await finish_guarded_changes(context, file);
  RIDGE_CO_TRY(co_await context.locks.unlock_range(file.get_inode_id(), lock));
  co_return save_status;
}

Task<> unlock_in_background(LockTable& locks, InodeId inode_id, FileLock lock) {
  std::ignore = co_await locks.unlock_range(inode_id, lock);
}

// Returns the file's failed save instead of the error `status`, if there is one and the caller is waiting.
Task<Status> report_save_failure(const Request& request, OpenFile& file, Status status) {
  if (!status) co_await request.get_context().page_cache.wait_for_discarded_pages(file.get_inode_id());
  if (!status && !request.is_abandoned()) RIDGE_CO_TRY(file.report_failure());
  co_return status;
}

Task<Status> prepare_lock(Request& request, OpenFile& file, FileLock lock) {
  MountContext& context = request.get_context();
  const InodeId inode_id = co_await context.client.finish_create(file.get_inode_id());
  co_await wait_for_lock_releases(context, inode_id);
  // The kernel can reuse the owner id of a killed process, whose late unlock would release this lock.
  while (context.abandoned_node_ids.contains(request.get_node_id()) && !request.is_abandoned())
    co_await context.unlock_finished.wait();
  if (lock.mode != LockMode::kShared || context.locks.get_held_mode(inode_id, lock) != LockMode::kExclusive)
    co_return {};
  // A downgrade admits readers. It cannot be undone, so only a fatal signal ends it.
  request.mark_as_lock_change(/*is_lock_wait=*/false);
  co_return co_await report_save_failure(request, file, co_await finish_guarded_changes(context, file));
}

std::vector<pid_t> list_fenced_processes(const Request& request, const FileHandle& handle,
                                         const FileLock& lock) {
  std::vector<pid_t> process_ids = read_lineage(request.get_thread_id(), 1);
  if (handle.opening_thread_id == request.get_thread_id()) return process_ids;
  // `flock 9` locks the descriptor for the shell that opened it.
  request.get_context().fence_finder.forget_descriptors(read_lineage(request.get_thread_id(), 2));
  if (lock.kind == LockKind::kFlock)
    std::ranges::copy(read_lineage(handle.opening_thread_id, 1), std::back_inserter(process_ids));
  return process_ids;
}

Task<> end_close_announcement(MountContext& context, InodeId inode_id, pid_t thread_id) {
  co_await sleep_for(kReleaseDelay / 2);
  co_await wait_for_preempted_threads({thread_id});
  co_await sleep_for(kReleaseDelay / 2);
  co_await wait_for_lock_releases(context, inode_id);
  context.closing_inode_ids.erase(context.closing_inode_ids.find(inode_id));
  if (!context.closing_inode_ids.contains(inode_id))
    co_await context.client.get_namespace().announce_close(inode_id, /*is_finished=*/true);
}

// The first writes of a process that has received a locked descriptor can lack the lock's fence.
Task<> save_writes_of_receiver(const Request& request, const FileHandle& handle) {
  MountContext& context = request.get_context();
  if (request.get_thread_id() == handle.opening_thread_id ||
      context.locks.list_fences(read_lineage(request.get_thread_id()))
          .contains(request.get_namespace().get_lock_fence(handle.file.get_inode_id())))
    co_return;
  for (const auto handles = context.unflushed_handles; const auto& [owner_id, references] : handles)
    co_await save_unflushed_handles(context, owner_id);
}

Task<Status> store_conflict(NamespaceClient& names, InodeId inode_id, FileLock lock,
                            std::optional<FileLock>& conflict) {
  RIDGE_CO_ASSIGN(conflict, co_await names.test_lock(make_lock_credentials(), inode_id, lock));
  co_return {};
}

// Programs infer from a shared lock that its holder is alive: SQLite and LMDB then skip their recovery. A
// killed mount's locks last until its session expires, so this can take that long.
Task<Result<std::optional<FileLock>>> find_conflict(Request& request, InodeId inode_id, FileLock lock) {
  request.mark_as_repeatable();
  std::optional<FileLock> conflict;
  RIDGE_CO_TRY(co_await request.run_until_abandoned(
      store_conflict(request.get_namespace(), inode_id, lock, conflict)));
  co_return conflict;
}

// HDF5 uses the size from before its non-blocking flock. A request that was refused at first must therefore
// not succeed after the holder has resized the file.
Task<Status> undo_flock_after_resize(const Request& request, InodeId inode_id, FileLock lock,
                                     uint64_t initial_size) {
  MountContext& context = request.get_context();
  const auto reply = co_await context.client.get_namespace().get_inode(make_lock_credentials(), inode_id);
  Status status = Error{ErrorCode::kWouldBlock, "the file was locked when the request began"};
  if (reply) {
    Attributes attributes = reply->attributes;
    context.client.apply_buffered_writes(attributes);
    if (attributes.size == initial_size && !request.is_abandoned()) co_return {};
  } else {
    status = reply.error();
  }
  RIDGE_CO_ASSIGN(const bool is_undone, co_await context.locks.undo_flock(inode_id, lock));
  co_return is_undone ? status : Status();
}

Task<Status> handle_setlk(Request& request, uint64_t handle_id, FileLock lock, bool should_wait) {
  MountContext& context = request.get_context();
  const std::shared_ptr<FileHandle> handle = context.files.get(handle_id);
  OpenFile& file = handle->file;
  request.mark_as_lock_change(should_wait && lock.mode != LockMode::kUnlocked);
  // The kernel writes mapped stores back for a close, but not for an unlock or a downgrade.
  if (lock.mode != LockMode::kExclusive &&
      context.locks.get_held_mode(file.get_inode_id(), lock) == LockMode::kExclusive)
    co_await context.page_cache.write_back_pages(handle->leased_inode_id);
  if (lock.mode != LockMode::kExclusive &&
      context.locks.get_held_mode(file.get_inode_id(), lock) != LockMode::kUnlocked)
    co_await save_writes_of_receiver(request, *handle);
  if (lock.mode == LockMode::kUnlocked) {
    co_return co_await report_save_failure(request, file, co_await save_and_unlock(context, file, lock));
  }
  const uint64_t initial_size = file.get_cached_attributes().size;
  RIDGE_CO_TRY(co_await prepare_lock(request, file, lock));
  const std::vector<pid_t> process_ids = list_fenced_processes(request, *handle, lock);
  for (bool is_retry = false;; is_retry = true) {
    const Status status = co_await context.locks.try_lock(file.get_inode_id(), handle_id, lock, process_ids,
                                                          [&request] { return request.is_abandoned(); });
    if (status && is_retry && !should_wait && lock.kind == LockKind::kFlock)
      co_return co_await undo_flock_after_resize(request, file.get_inode_id(), lock, initial_size);
    if (!status.has_error_code(ErrorCode::kWouldBlock)) co_return status;
    if (should_wait) {
      RIDGE_CO_TRY(co_await request.run_until_interrupted(
          request.get_namespace().wait_for_lock(make_lock_credentials(), file.get_inode_id(), lock)));
    } else if (lock.kind == LockKind::kFlock && !is_retry) {
      co_await sleep_for(kReleaseDelay);
    } else if (lock.mode == LockMode::kExclusive && !request.is_abandoned()) {
      RIDGE_CO_ASSIGN(const std::optional<FileLock> conflict,
                      co_await find_conflict(request, file.get_inode_id(), lock));
      if (conflict) co_return status;
      request.mark_as_lock_change(/*is_lock_wait=*/false);
    } else {
      co_return status;
    }
  }
}

Task<Status> handle_getlk(Request& request, InodeId inode_id, FileLock lock) {
  RIDGE_CO_ASSIGN(const std::optional<FileLock> conflict, co_await find_conflict(request, inode_id, lock));
  struct flock result = to_flock(conflict.value_or(lock));
  if (!conflict) result.l_type = F_UNLCK;
  request.reply(fuse_reply_lock, &result);
  co_return {};
}

}  // namespace

Task<> wait_for_lock_releases(MountContext& context, InodeId inode_id) {
  while (context.unlocking_inode_ids.contains(inode_id)) co_await context.unlock_finished.wait();
}

FenceFinder::OwnHandles list_own_handles(const MountContext& context, pid_t process_id) {
  FenceFinder::OwnHandles handles;
  absl::flat_hash_map<pid_t, bool> is_own_thread;
  for (const auto& [handle_id, handle] : context.files.get_entries()) {
    const auto [entry, is_new] = is_own_thread.try_emplace(handle->opening_thread_id);
    if (is_new) entry->second = is_same_process(process_id, handle->opening_thread_id);
    if (entry->second) handles.insert({handle->leased_inode_id, {handle_id, handle->is_flushed}});
  }
  return handles;
}

void forget_closed_descriptor(const Request& request, InodeId inode_id) {
  if (request.get_namespace().get_lock_fence(inode_id).incarnation != 0)
    request.get_context().fence_finder.forget_descriptors(read_lineage(request.get_thread_id(), 1));
}

std::vector<SessionFence> list_write_back_fences(MountContext& context, InodeId inode_id) {
  std::vector<SessionFence> fences;
  if (!context.fence_finder.has_fences()) return fences;
  FenceFinder& finder = context.fence_finder;
  for (auto entry = context.read_write_handle_ids.lower_bound({inode_id, 0});
       entry != context.read_write_handle_ids.end() && entry->first == inode_id; ++entry) {
    const std::shared_ptr<FileHandle> handle = context.files.get(entry->second);
    std::ranges::copy(finder.list_mapping_fences(inode_id, handle->opening_process_id),
                      std::back_inserter(fences));
    if (handle->faulting_thread_id == 0) continue;
    std::ranges::copy(
        finder.list_fences(handle->faulting_thread_id, /*is_change=*/false, /*is_write_back=*/true),
        std::back_inserter(fences));
  }
  return fences;
}

Task<Status> release_posix_locks(MountContext& context, FileHandle& handle, uint64_t owner_id) {
  const FileLock lock{.owner_id = owner_id};
  const InodeId inode_id = handle.file.get_inode_id();
  if (!context.locks.has_owner(inode_id, lock)) co_return {};
  if (context.locks.get_held_mode(inode_id, lock) == LockMode::kUnlocked) {
    context.background_tasks.spawn(unlock_in_background(context.locks, inode_id, lock));
    co_return {};
  }
  co_await save_unflushed_handles(context, owner_id);
  co_await save_unflushed_handles(context, kUnknownOwnerId);
  co_return co_await save_and_unlock(context, handle.file, lock);
}

Task<> announce_close(const Request& request, InodeId inode_id, uint64_t owner_id) {
  MountContext& context = request.get_context();
  co_await save_unflushed_handles(context, owner_id);
  context.closing_inode_ids.insert(inode_id);
  co_await request.get_namespace().announce_close(inode_id, /*is_finished=*/false);
  context.background_tasks.spawn(end_close_announcement(context, inode_id, request.get_thread_id()));
}

Task<> release_handle_locks(MountContext& context, FileHandle& handle, uint64_t handle_id) {
  const InodeId inode_id = handle.file.get_inode_id();
  if (!context.locks.has_handle(inode_id, handle_id)) co_return;
  context.unlocking_inode_ids.insert(inode_id);
  context.locks.add_closed_handle(inode_id, handle_id);
  const absl::Cleanup finish_unlock = [&] {
    context.locks.remove_closed_handle(inode_id, handle_id);
    context.unlocking_inode_ids.erase(context.unlocking_inode_ids.find(inode_id));
    context.unlock_finished.notify_all();
  };
  if (context.locks.has_other_holder(inode_id, handle_id, kUnknownOwnerId))
    co_await save_unflushed_handles(context, kUnknownOwnerId);
  // A failed save flags the file.
  std::ignore = co_await finish_guarded_changes(context, handle.file);
  const Status status = co_await context.locks.unlock_handle(inode_id, handle_id);
  if (!status) spdlog::warn("the unlock of inode {} failed: {}", inode_id, status.error().message);
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, struct flock* lock) {
    start_request(request, handle_getlk, to_inode_id(request, node), to_file_lock(*lock, file->lock_owner));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* file, struct flock* lock,
                        int should_wait) {
    start_request(request, handle_setlk, file->fh, to_file_lock(*lock, file->lock_owner), should_wait != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* file, int operation) {
    FileLock lock{.kind = LockKind::kFlock, .owner_id = file->lock_owner};
    if ((operation & LOCK_SH) != 0) lock.mode = LockMode::kShared;
    if ((operation & LOCK_EX) != 0) lock.mode = LockMode::kExclusive;
    start_request(request, handle_setlk, file->fh, lock, (operation & LOCK_NB) == 0);
  };
}

}  // namespace ridge
