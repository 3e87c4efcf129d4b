#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "simulation/cluster/hooks.h"
#include "simulation/kernel/thread.h"

namespace ridge::kernel {

using enum SystemCall::Kind;

std::optional<PathCall::Path> Thread::parse_path(const std::string& text) const {
  const Entry& start = *get_start_entry(text);
  PathCall::Path path{start.parent ? start.inode->attributes.inode_id : kRootInode};
  uint32_t dot_count = 0;
  for (const std::vector<std::string> names = absl::StrSplit(text.substr(text.starts_with('/') ? 1 : 0), '/');
       const std::string& name : names) {
    if (name.empty() || name == "..") return std::nullopt;
    if (name == ".") {
      ++dot_count;
    } else {
      path.components.push_back({name, std::exchange(dot_count, 0)});
    }
  }
  return dot_count > 0 ? std::nullopt : std::optional(path);
}

SystemCall Thread::describe_call(SystemCall call, PathCallKind kind, const std::string& path,
                                 const std::string& new_path) const {
  // All calls of one kind have the same registers, which is the worst case.
  call.register_hash = 1 + static_cast<uint64_t>(kind) + (static_cast<uint64_t>(call.kind) << 8) +
                       (static_cast<uint64_t>(call.open_flags) << 16);
  const std::optional<PathCall::Path> first = parse_path(path);
  const std::optional<PathCall::Path> second =
      kind == PathCallKind::kRename ? parse_path(new_path) : PathCall::Path();
  if (first && second) call.path_call = {kind, *first, *second, call.open_flags, call.register_hash};
  return call;
}

template <typename Function, typename... Arguments>
std::invoke_result_t<Function, Thread&, Arguments&...> Thread::run_with_retry(SystemCall call,
                                                                              Function attempt,
                                                                              Arguments... arguments) {
  const auto scope = enter_call(std::move(call));
  may_retry_ = true;
  auto result = co_await (this->*attempt)(arguments...);
  if (!result.has_error_code(ErrorCode::kStaleHandle) || !may_retry_) co_return result;
  increment_counter("kernel: retry after ESTALE");
  is_retry_ = true;
  const absl::Cleanup finish_retry = [this] { is_retry_ = false; };
  co_return co_await (this->*attempt)(arguments...);
}

Task<Result<Attributes>> Thread::stat(std::string path, bool should_synchronize) {
  return run_with_retry(
      describe_call({kStat}, should_synchronize ? PathCallKind::kStat : PathCallKind::kLookup, path),
      &Thread::try_stat, path, should_synchronize);
}

Task<Result<Attributes>> Thread::try_stat(const std::string& path, bool should_synchronize) {
  RIDGE_CO_ASSIGN(const auto entry, co_await walk_path(path));
  if (!should_synchronize) co_return entry->inode->attributes;
  co_return co_await update_attributes(*entry->inode);
}

Task<Status> Thread::access(std::string path, uint32_t mask) {
  return run_with_retry(describe_call({kAccess}, PathCallKind::kStat, path), &Thread::try_access, path, mask);
}

Task<Status> Thread::try_access(const std::string& path, uint32_t mask) {
  RIDGE_CO_ASSIGN(const auto entry, co_await walk_path(path));
  co_return co_await check_permission(*entry->inode, mask);
}

Task<Status> Thread::chmod(std::string path, uint32_t mode) {
  return run_with_retry(describe_call({}, PathCallKind::kLookup, path), &Thread::try_chmod, path, mode);
}

Task<Status> Thread::try_chmod(const std::string& path, uint32_t mode) {
  RIDGE_CO_ASSIGN(const auto entry, co_await walk_path(path));
  co_return co_await change_attributes(*entry->inode, kNoHandleId, {.mode = mode});
}

Task<Status> Thread::mkdir(std::string path, uint32_t mode) {
  return run_with_retry(describe_call({}, PathCallKind::kMake, path), &Thread::try_mkdir, path, mode);
}

Task<Status> Thread::try_mkdir(const std::string& path, uint32_t mode) {
  RIDGE_CO_ASSIGN(const Name name, co_await walk_to_parent(path));
  Inode& directory = *name.parent->inode;
  const Semaphore::Permit lock = co_await directory.lock_exclusive();
  may_retry_ = false;
  RIDGE_CO_ASSIGN(const auto entry, co_await look_up_locked({name.parent, name.name, /*needs_lookup=*/true}));
  may_retry_ = true;
  if (entry) co_return make_system_error(EEXIST, path);
  if (directory.is_dead) co_return make_system_error(ENOENT, path);
  RIDGE_CO_TRY(co_await check_permission(directory, W_OK | X_OK));
  RIDGE_CO_ASSIGN(const Reply reply,
                  co_await send_request(directory, &Dispatcher::start_mkdir, name.name.c_str(), mode));
  RIDGE_CO_TRY(co_await add_entry(name, reply));
  co_return {};
}

Task<Status> Thread::link(std::string path, std::string new_path) {
  return run_with_retry({}, &Thread::try_link, std::move(path), std::move(new_path));
}

Task<Status> Thread::try_link(const std::string& path, const std::string& new_path) {
  RIDGE_CO_ASSIGN(const auto source, co_await walk_path(path));
  RIDGE_CO_ASSIGN(const Name name, co_await walk_to_parent(new_path));
  Inode& directory = *name.parent->inode;
  const Semaphore::Permit directory_lock = co_await directory.lock_exclusive();
  RIDGE_CO_ASSIGN(const auto entry, co_await look_up_locked({name.parent, name.name, /*needs_lookup=*/true}));
  if (entry) co_return make_system_error(EEXIST, new_path);
  RIDGE_CO_TRY(co_await check_permission(directory, W_OK | X_OK));
  const Semaphore::Permit file_lock = co_await source->inode->lock_exclusive();
  RIDGE_CO_ASSIGN(const Reply reply, co_await send_request(directory, &Dispatcher::start_link,
                                                           name.name.c_str(), source->inode->node_id));
  RIDGE_CO_TRY(co_await add_entry(name, reply));
  co_return {};
}

Task<Status> Thread::unlink(std::string path) {
  return run_with_retry(describe_call({}, PathCallKind::kUnlink, path), &Thread::try_remove, path,
                        /*is_directory=*/false);
}

Task<Status> Thread::rmdir(std::string path) {
  return run_with_retry(describe_call({}, PathCallKind::kRemoveDirectory, path), &Thread::try_remove, path,
                        /*is_directory=*/true);
}

Task<Status> Thread::try_remove(const std::string& path, bool is_directory) {
  RIDGE_CO_ASSIGN(const Name name, co_await walk_to_parent(path));
  Inode& directory = *name.parent->inode;
  const Semaphore::Permit directory_lock = co_await directory.lock_exclusive();
  RIDGE_CO_ASSIGN(const auto entry, co_await look_up_locked(name));
  if (!entry) co_return make_system_error(ENOENT, path);
  RIDGE_CO_TRY(co_await check_permission(directory, W_OK | X_OK));
  if (entry->inode->is_directory() != is_directory)
    co_return make_system_error(is_directory ? ENOTDIR : EISDIR, path);
  const Semaphore::Permit lock = co_await entry->inode->lock_exclusive();
  RIDGE_CO_TRY(co_await send_request(
      directory, is_directory ? &Dispatcher::start_rmdir : &Dispatcher::start_unlink, name.name.c_str()));
  entry->inode->is_dead = is_directory;
  kernel_.cache.advance_version(*entry->inode);
  directory.has_invalid_times = entry->inode->has_invalid_times = true;
  kernel_.cache.invalidate_entry(*entry);
  co_return {};
}

Task<Status> Thread::rename(std::string path, std::string new_path) {
  return run_with_retry(describe_call({kRename}, PathCallKind::kRename, path, new_path), &Thread::try_rename,
                        path, new_path);
}

// lock_rename().
Task<Status> Thread::try_rename(const std::string& path, const std::string& new_path) {
  may_retry_ = false;
  RIDGE_CO_ASSIGN(const Name source, co_await walk_to_parent_with_retry(path));
  RIDGE_CO_ASSIGN(const Name destination, co_await walk_to_parent_with_retry(new_path));
  may_retry_ = true;
  Entry* first = source.parent.get();
  Entry* second = destination.parent.get();
  std::vector<Semaphore::Permit> locks;
  if (first != second) {
    locks.push_back(co_await kernel_.cache.rename_mutex.acquire());
    if (second->is_ancestor_of(*first)) std::swap(first, second);
    locks.push_back(co_await first->inode->lock_exclusive());
  }
  locks.push_back(co_await second->inode->lock_exclusive());
  co_return co_await rename_locked(source, destination);
}

// vfs_rename(). It finds cycles and equal files in the cache, without a request.
Task<Status> Thread::rename_locked(const Name& source, const Name& destination) {
  RIDGE_CO_ASSIGN(const auto entry, co_await look_up_locked(source));
  if (!entry) co_return make_system_error(ENOENT, source.name);
  RIDGE_CO_ASSIGN(const auto target,
                  co_await look_up_locked({destination.parent, destination.name, /*needs_lookup=*/true}));
  if (destination.parent->inode->is_dead) co_return make_system_error(ENOENT, destination.name);
  if (entry->is_ancestor_of(*destination.parent)) co_return make_system_error(EINVAL, source.name);
  if (target && target->is_ancestor_of(*source.parent))
    co_return make_system_error(ENOTEMPTY, destination.name);
  if (target && target->inode == entry->inode) co_return {};
  RIDGE_CO_TRY(co_await check_permission(*source.parent->inode, W_OK | X_OK));
  RIDGE_CO_TRY(co_await check_permission(*destination.parent->inode, W_OK | X_OK));
  const bool is_directory = entry->inode->is_directory();
  if (target && target->inode->is_directory() != is_directory)
    co_return make_system_error(is_directory ? ENOTDIR : EISDIR, destination.name);
  const bool changes_parent = source.parent != destination.parent;
  if (is_directory && changes_parent) RIDGE_CO_TRY(co_await check_permission(*entry->inode, W_OK));
  std::vector<Semaphore::Permit> locks;
  if (!is_directory || changes_parent) locks.push_back(co_await entry->inode->lock_exclusive());
  if (target) locks.push_back(co_await target->inode->lock_exclusive());
  RIDGE_CO_TRY(co_await send_request(*source.parent->inode, &Dispatcher::start_rename, source.name.c_str(),
                                     destination.parent->inode->node_id, destination.name.c_str(), 0U));
  if (target) {
    target->inode->is_dead = is_directory;
    kernel_.cache.advance_version(*target->inode);
    kernel_.cache.invalidate_entry(*target);
  }
  kernel_.cache.move_entry(entry, destination.parent, destination.name);
  co_return {};
}

Task<Result<File>> Thread::open(std::string path, int flags, uint32_t mode) {
  const PathCallKind kind = (flags & O_CREAT) != 0 ? PathCallKind::kCreate : PathCallKind::kOpen;
  return run_with_retry(describe_call({kOpen, flags}, kind, path), &Thread::try_open, path, flags, mode);
}

Task<Result<File>> Thread::try_open(const std::string& path, int flags, uint32_t mode) {
  RIDGE_CO_ASSIGN(const Name name, co_await walk_to_parent(path));
  File file;
  bool is_created = false;
  if ((flags & O_CREAT) != 0) {
    RIDGE_CO_ASSIGN(is_created, co_await look_up_or_create({name.parent, name.name, (flags & O_EXCL) != 0},
                                                           flags, mode, file));
  } else {
    RIDGE_CO_ASSIGN(file.entry, co_await look_up_name(name));
  }
  const Status status = co_await finish_open(file, flags, is_created);
  if (status) co_return file;
  if (file.info.handle_id != kNoHandleId) release_file(std::move(file));
  co_return status.error();
}

// lookup_open() and fuse_atomic_open().
Task<Result<bool>> Thread::look_up_or_create(const Name& name, int flags, uint32_t mode, File& file) {
  Inode& directory = *name.parent->inode;
  const Semaphore::Permit lock = co_await directory.lock_exclusive();
  if (directory.is_dead) co_return make_system_error(ENOENT, name.name);
  RIDGE_CO_ASSIGN(file.entry, co_await revalidate_entry(name));
  if (file.entry) co_return false;
  const Status permission = co_await check_permission(directory, W_OK | X_OK);
  RIDGE_CO_ASSIGN(file.entry, co_await send_lookup(name));
  if (file.entry) co_return false;
  RIDGE_CO_TRY(permission);
  if (!kernel_.is_create_refused) {
    const Result<Reply> reply =
        co_await send_request(directory, &Dispatcher::start_create, name.name.c_str(), S_IFREG | mode, flags);
    if (!reply.has_error_code(ErrorCode::kUnsupported)) {
      RIDGE_CO_TRY(reply);
      file.info = reply->file;
      RIDGE_CO_ASSIGN(file.entry, co_await add_entry(name, *reply));
      co_return true;
    }
    kernel_.is_create_refused = true;
  }
  increment_counter("kernel: mknod before an open");
  RIDGE_CO_ASSIGN(const Reply reply, co_await send_request(directory, &Dispatcher::start_mknod,
                                                           name.name.c_str(), S_IFREG | mode, dev_t{0}));
  RIDGE_CO_ASSIGN(file.entry, co_await add_entry(name, reply));
  co_return true;
}

// do_open(). The truncation of O_TRUNC is a request of its own, without the handle.
Task<Status> Thread::finish_open(File& file, int flags, bool is_created) {
  Inode& inode = *file.entry->inode;
  const int access_mode = flags & O_ACCMODE;
  if ((flags & O_EXCL) != 0 && !is_created) co_return make_system_error(EEXIST, file.entry->name);
  if (inode.is_directory() && (access_mode != O_RDONLY || (flags & O_CREAT) != 0))
    co_return make_system_error(EISDIR, file.entry->name);
  const uint32_t mask = (access_mode != O_WRONLY ? R_OK : 0) | (access_mode != O_RDONLY ? W_OK : 0);
  RIDGE_CO_TRY(co_await check_permission(inode, is_created ? 0 : mask));
  if (inode.attributes.type == FileType::kFifo) co_return {};
  if (file.info.handle_id == kNoHandleId) {
    auto request = inode.is_directory()
                       ? send_request(inode, &Dispatcher::start_opendir)
                       : send_request(inode, &Dispatcher::start_open, flags & ~(O_CREAT | O_EXCL | O_TRUNC));
    RIDGE_CO_ASSIGN(const Reply reply, co_await request);
    file.info = reply.file;
  }
  file.info.flags = flags;
  file.info.lock_owner_id = id_;
  if (!file.info.should_keep_pages) co_await inode.drop_pages();
  if ((flags & O_TRUNC) == 0 || is_created) co_return {};
  co_return co_await change_attributes(inode, kNoHandleId, {.size = 0});
}

}  // namespace ridge::kernel
