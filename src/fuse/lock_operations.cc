#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "fuse/operations.h"

namespace ridge {
namespace {

// close(2) returns before the kernel tells the mount to release a flock, so a program on another host that
// opens the file right afterwards can meet that lock. A conflict is reported only if it lasts this long.
constexpr Duration kFlockRetryDelay = 50ms;

// The kernel has checked that the descriptor permits the lock.
const Credentials kPrecheckedCredentials{.is_prechecked = true};

// The next owner must read what this one wrote. The lock is released even if the save fails.
Task<Status> save_and_unlock(Client& client, OpenFile& file, FileLock lock) {
  const Status save_status = co_await file.sync();
  RIDGE_CO_TRY(co_await client.get_namespace().set_lock(kPrecheckedCredentials, file.get_inode_id(), lock));
  co_return save_status;
}

Task<Status> acquire_lock(MountContext& context, OpenFile& file, FileLock lock, bool should_wait) {
  const InodeId inode_id = co_await context.client.finish_create(file.get_inode_id());
  co_await wait_for_lock_releases(context, inode_id);
  NamespaceClient& names = context.client.get_namespace();
  // It may replace an exclusive lock, and so admit readers.
  if (lock.mode == LockMode::kShared && names.may_hold_lock(inode_id, lock.kind, lock.owner_id))
    RIDGE_CO_TRY(co_await file.sync());
  Status status = co_await names.set_lock(kPrecheckedCredentials, inode_id, lock, should_wait);
  if (lock.kind != LockKind::kFlock || !status.has_error_code(ErrorCode::kWouldBlock)) co_return status;
  co_await sleep_for(kFlockRetryDelay);
  co_return co_await names.set_lock(kPrecheckedCredentials, inode_id, lock);
}

Task<Status> handle_setlk(Request& request, uint64_t handle_id, FileLock lock, bool should_wait) {
  MountContext& context = request.get_context();
  const std::shared_ptr<FileHandle> handle = context.files.get(handle_id);
  if (lock.mode == LockMode::kUnlocked)
    co_return co_await save_and_unlock(context.client, handle->file, lock);
  // Before the call, because an interrupted request may still take the lock.
  handle->lock_owners.emplace(lock.kind, lock.owner_id);
  Task<Status> acquisition = acquire_lock(context, handle->file, lock, should_wait);
  if (should_wait) acquisition = request.run_until_interrupted(std::move(acquisition));
  co_return co_await acquisition;
}

Task<Status> handle_getlk(Request& request, InodeId inode_id, FileLock lock) {
  request.mark_as_repeatable();
  RIDGE_CO_ASSIGN(const std::optional<FileLock> conflict,
                  co_await request.get_namespace().test_lock(kPrecheckedCredentials, inode_id, lock));
  struct flock result = to_flock(conflict.value_or(lock));
  if (!conflict) result.l_type = F_UNLCK;
  request.reply(fuse_reply_lock, &result);
  co_return {};
}

}  // namespace

Task<> wait_for_lock_releases(MountContext& context, InodeId inode_id) {
  while (context.unlocking_inode_ids.contains(inode_id)) co_await context.unlock_finished.wait();
}

Task<Status> release_posix_locks(MountContext& context, FileHandle& handle, uint64_t owner_id) {
  handle.lock_owners.erase({LockKind::kPosix, owner_id});
  const InodeId inode_id = handle.file.get_inode_id();
  if (!context.client.get_namespace().may_hold_lock(inode_id, LockKind::kPosix, owner_id)) co_return {};
  co_return co_await save_and_unlock(context.client, handle.file, {.owner_id = owner_id});
}

Task<> release_handle_locks(MountContext& context, FileHandle& handle) {
  const InodeId inode_id = handle.file.get_inode_id();
  context.unlocking_inode_ids.insert(inode_id);
  const absl::Cleanup finish_unlock = [&] {
    context.unlocking_inode_ids.erase(context.unlocking_inode_ids.find(inode_id));
    context.unlock_finished.notify_all();
  };
  for (const auto& [kind, owner_id] : std::exchange(handle.lock_owners, {})) {
    const Status status =
        co_await save_and_unlock(context.client, handle.file, {.kind = kind, .owner_id = owner_id});
    if (!status) spdlog::warn("the unlock of inode {} failed: {}", inode_id, status.error().message);
  }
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
