#include "vfs/inode_refresher.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/simulation_hooks.h"
#include "client/shared_result.h"
#include "runtime/secret_id.h"

namespace ridge {
namespace {

using enum CachedInode::Transition;

constexpr uint64_t kMaxTimeOffsetNs = 999'999;
// A write holds the inode's lock, which a refresh may be waiting for indirectly, through an unlink. So
// a write is delayed for longer than the minimum only if the refresh has proved to be slow.
constexpr Duration kMinWriteDelay = 100ms;
constexpr Duration kMaxWriteDelay = 2s;
constexpr Duration kAppendPollInterval = 10ms;
constexpr Duration kRecentResizeTime = 10s;
constexpr Duration kResizeTimeout = 10s;
constexpr Duration kStatRefreshTimeout = 10s;
// The lookup can wait for a rename in the root, which can wait for the inode's lock that the caller holds.
constexpr Duration kKernelSizeTimeout = 10s;
// All threads may be in path lookups, which wait for this refresh.
constexpr Duration kRootRefreshTimeout = 2s;

std::string generate_secret_name() { return fmt::format(".ridge-refresh-{:016x}", generate_secret_id()); }

template <typename T>
Task<T> run_with_permit(Semaphore::Permit permit, Task<T> task) {
  const Semaphore::Permit held_permit = std::move(permit);
  co_return co_await task;
}

// Once it has one of `permits`, `task` runs to its end even if the caller is cancelled.
Task<> run_detached(TaskGroup& tasks, Semaphore& permits, Task<Status> task) {
  Semaphore::Permit permit = co_await permits.acquire();
  const auto status =
      SharedResult<Status>::start_task(tasks, run_with_permit(std::move(permit), std::move(task)));
  co_await status->wait();
}

}  // namespace

InodeRefresher::InodeRefresher(Client& client, KernelCache& kernel_cache)
    : client_(client), kernel_cache_(kernel_cache), directory_name_(generate_secret_name()) {}

Task<> InodeRefresher::cache_directory() {
  const Semaphore::Permit permit = co_await directory_lookup_mutex_.acquire();
  if (!std::exchange(is_directory_cached_, true))
    std::ignore = co_await kernel_cache_.access_path(HelperPool::kRefresh, make_path(""), PathAccess::kLookUp,
                                                     std::make_shared<std::atomic<pid_t>>());
}

// Without an open file, the lookup could make an unmount fail.
void InodeRefresher::forget_directory(uint64_t lookup_count, bool has_open_files) {
  directory_lookup_count_ -= lookup_count;
  is_directory_cached_ = false;
  if (has_open_files) tasks_.spawn(cache_directory());
}

Attributes InodeRefresher::get_directory_attributes() {
  return {.inode_id = kDirectoryId,
          .type = FileType::kDirectory,
          .mode = S_IXUSR,
          .user_id = ::geteuid(),
          .group_id = ::getegid(),
          .link_count = 2};
}

Task<> InodeRefresher::refresh_inode(InodeId inode_id) { std::ignore = co_await try_refresh_inode(inode_id); }

void InodeRefresher::record_resize(InodeId inode_id) {
  CachedInode& inode = inodes_.find_or_add(inode_id);
  inode.resize_time = get_time();
  inode.apply_transition(kSizeUnobserved);
}

Task<> InodeRefresher::prepare_stat_reply(InodeId inode_id, uint64_t size) {
  // The kernel starts a resize before the mount reads its request, so a recent one counts too.
  const CachedInode& inode = inodes_.get_state(inode_id);
  const bool is_recent = inode.resize_time && get_time() - *inode.resize_time < kRecentResizeTime;
  if ((!is_recent && inode.resize_count == 0) || inode.find_size() == size) co_return;
  // The thread stays blocked after the timeout, so it must keep its permit and its attempt.
  co_await with_timeout(kResizeTimeout, run_detached(tasks_, stat_permits_,
                                                     run_refresh(inode_id, /*should_wait_for_resize=*/true)));
}

Task<> InodeRefresher::ensure_kernel_size(InodeId inode_id, uint64_t size, pid_t thread_id) {
  CachedInode& inode = inodes_.find_or_add(inode_id);
  // Another thread's write may not have returned yet.
  if (std::exchange(inode.extending_thread_id, std::nullopt).value_or(thread_id) != thread_id)
    inode.apply_transition(kSizeUnobserved);
  if (inode.find_size() == size || RIDGE_IS_BUG_PLANTED("mapping-ends-before-fstat-size")) co_return;
  co_await refresh_with_timeout(inode_id);
}

Task<> InodeRefresher::refresh_with_timeout(InodeId inode_id) {
  co_await with_timeout(kStatRefreshTimeout, refresh_with_permit(inode_id));
}

Task<> InodeRefresher::refresh_with_permit(InodeId inode_id) {
  const Semaphore::Permit permit = co_await getattr_permits_.acquire();
  co_await refresh_inode(inode_id);
}

Task<> InodeRefresher::prepare_root_reply(const Attributes& attributes) {
  record_reported_size(attributes);
  if (!is_root_outdated_) co_return;
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] = std::make_shared<Attempt>(kDirectoryId);
  const absl::Cleanup finish_attempt = [&] { attempts_.erase(name); };
  // Each "." makes a getattr. An older reply can displace the first, but that displaces all other older ones.
  co_await with_timeout(
      kRootRefreshTimeout,
      kernel_cache_.access_path(HelperPool::kRefresh, "./.", PathAccess::kLookUp, attempt->thread_id));
  if (get_permissions(attributes) == get_permissions(root_attributes_.value_or(attributes)))
    is_root_outdated_ = false;
}

// The lookup of an evicted hidden directory waits for the root's lock, whose holder can be waiting for the
// caller.
Task<Result<CachedAttributes>> InodeRefresher::run_until_blocked(
    Task<Result<CachedAttributes>> access) const {
  std::optional<Result<CachedAttributes>> result;
  Event finished;
  TaskGroup group;
  group.spawn(store_result(std::move(access), result, &finished));
  while (!co_await finished.wait_until(get_time() + kKernelSizeTimeout)) {
    if (directory_lookup_count_ == 0) break;
  }
  co_return result.value_or(Error{ErrorCode::kTimeout, "the lookup of the hidden directory timed out"});
}

bool InodeRefresher::defer_refresh(InodeId inode_id) {
  CachedInode* inode = inodes_.find(inode_id);
  if (inode == nullptr || inode->resize_count == 0) return false;
  inode->has_deferred_refresh = true;
  return true;
}

Task<Status> InodeRefresher::run_refresh(InodeId inode_id, bool should_wait_for_resize) {
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] = std::make_shared<Attempt>(inode_id);
  const absl::Cleanup finish_attempt = [&] {
    attempts_.erase(name);
    attempt_finished_.notify_all();
  };
  const TimePoint start_time = get_time();
  for (;; attempt->write_delay = std::clamp(4 * (get_time() - start_time), kMinWriteDelay, kMaxWriteDelay)) {
    attempt->reply.reset();
    attempt->has_other_size = false;
    const bool is_deferred = defer_refresh(inode_id);
    if (is_deferred) mark_size_as_uncertain(inode_id);
    const PathAccess access = is_deferred && should_wait_for_resize ? PathAccess::kSeek : PathAccess::kLookUp;
    const Result<CachedAttributes> cached = co_await run_until_blocked(
        kernel_cache_.access_path(HelperPool::kRefresh, make_path(name), access, attempt->thread_id));
    if (!cached && !attempt->reply && !std::exchange(has_logged_failure_, true)) {
      spdlog::warn("cannot refresh the kernel's size of open files through mount point {}: {}",
                   kernel_cache_.get_mount_point(), cached.error().message);
    }
    if (!attempt->reply)
      co_return make_error(ErrorCode::kUnsupported, "{} does not lead to this mount",
                           kernel_cache_.get_mount_point());
    RIDGE_CO_TRY(*attempt->reply);
    if (!cached) break;
    if (cached->access_time == (*attempt->reply)->access_time) {
      if (!attempt->has_other_size)
        inodes_.find_or_add(inode_id).apply_transition(kSizeConfirmed, (*attempt->reply)->size);
      break;
    }
    if (is_deferred && defer_refresh(inode_id)) break;
  }
  co_return {};
}

Task<bool> InodeRefresher::drop_pages(InodeId inode_id, bool may_be_dirty) {
  const PathAccess access = may_be_dirty ? PathAccess::kWriteBackAndOpen : PathAccess::kOpen;
  Semaphore::Permit permit = co_await drop_permits_.acquire();
  // The thread's requests must be recognized even if the caller stops waiting.
  const auto is_opened =
      SharedResult<bool>::start_task(tasks_, run_with_permit(std::move(permit), open_file(inode_id, access)));
  co_await is_opened->wait();
  co_return is_opened->get_value();
}

// In Linux 6.12, sync_file_range(2) returns once its requests are queued. The release follows them in
// that queue.
Task<bool> InodeRefresher::write_back_pages(InodeId inode_id) {
  const auto released = inodes_.find_or_add(inode_id).write_back_release = std::make_shared<Event>();
  const bool is_opened = co_await open_file(inode_id, PathAccess::kWriteBack);
  if (is_opened) co_await released->wait();
  inodes_.find_or_add(inode_id).write_back_release = nullptr;
  co_return is_opened;
}

void InodeRefresher::handle_refresh_release(InodeId inode_id, int flags) {
  const std::shared_ptr<Event>& released = inodes_.get_state(inode_id).write_back_release;
  if (released && (flags & kWriteBackFlag) != 0) released->set();
}

Task<bool> InodeRefresher::open_file(InodeId inode_id, PathAccess access) {
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] =
      std::make_shared<Attempt>(inode_id, /*is_drop=*/true, access != PathAccess::kOpen);
  const Result<CachedAttributes> result =
      co_await kernel_cache_.access_path(HelperPool::kRefresh, make_path(name), access, attempt->thread_id);
  attempts_.erase(name);
  co_return result.has_value();
}

Task<bool> InodeRefresher::wait_for_inode_lock(InodeId inode_id) {
  co_return (co_await read_locked_size(inode_id)).has_value();
}

Task<Result<uint64_t>> InodeRefresher::read_locked_size(InodeId inode_id) {
  const auto size = SharedResult<Result<uint64_t>>::start_task(tasks_, seek_file(inode_id));
  co_await size->wait();
  co_return size->get_value();
}

Task<> InodeRefresher::run_between_appends(InodeId inode_id, std::function<void()> action) {
  const auto finished = std::make_shared<Event>();
  const auto finish = [finished, action = std::move(action)] {
    if (!finished->is_set()) action();
    finished->set();
  };
  if (client_.has_open_leased_append(inode_id)) {
    const auto size = SharedResult<Result<uint64_t>>::start_task(tasks_, seek_file(inode_id, finish));
    // A call that seals the append, such as fsync(2), can keep the lock while it waits for the recalling
    // client.
    while (!size->has_value() && client_.has_open_leased_append(inode_id) &&
           !co_await finished->wait_until(get_time() + kAppendPollInterval)) {
    }
  }
  finish();
}

void InodeRefresher::handle_locked_getattr(pid_t thread_id) {
  if (const Attempt* attempt = find_attempt(thread_id); attempt != nullptr && attempt->locked_action)
    attempt->locked_action();
}

Task<Result<uint64_t>> InodeRefresher::seek_file(InodeId inode_id, std::function<void()> locked_action) {
  const Semaphore::Permit permit = co_await stat_permits_.acquire();
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] =
      std::make_shared<Attempt>(inode_id, /*is_drop=*/true, /*should_keep_pages=*/true);
  attempt->locked_action = std::move(locked_action);
  const Result<CachedAttributes> result = co_await kernel_cache_.access_path(
      HelperPool::kRefresh, make_path(name), PathAccess::kSeek, attempt->thread_id);
  attempts_.erase(name);
  RIDGE_CO_TRY(result);
  co_return result->size;
}

Task<Result<uint64_t>> InodeRefresher::read_kernel_size(InodeId inode_id) {
  const auto cached =
      co_await with_timeout(kKernelSizeTimeout, read_kernel_attributes(inode_id, HelperPool::kRefresh));
  if (!cached)
    co_return make_error(ErrorCode::kIo, "the lookup of the kernel's size of inode {} timed out", inode_id);
  RIDGE_CO_TRY(*cached);
  co_return (*cached)->size;
}

Task<Result<CachedAttributes>> InodeRefresher::read_kernel_attributes(InodeId inode_id, HelperPool pool) {
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] = std::make_shared<Attempt>(inode_id, /*is_drop=*/true);
  const absl::Cleanup finish_attempt = [&] { attempts_.erase(name); };
  co_return co_await kernel_cache_.access_path(pool, make_path(name), PathAccess::kLookUp,
                                               attempt->thread_id);
}

InodeRefresher::ResizeScope::ResizeScope(InodeRefresher& refresher, InodeId inode_id)
    : refresher_(refresher), inode_id_(inode_id) {
  ++refresher_.inodes_.find_or_add(inode_id_).resize_count;
}

InodeRefresher::ResizeScope::~ResizeScope() {
  CachedInode& inode = *refresher_.inodes_.find(inode_id_);
  if (--inode.resize_count == 0 && std::exchange(inode.has_deferred_refresh, false))
    refresher_.tasks_.spawn(refresher_.refresh_inode(inode_id_));
}

InodeRefresher::Attempt* InodeRefresher::find_attempt(pid_t thread_id) const {
  const auto entry = std::ranges::find(attempts_, thread_id,
                                       [](const auto& other) { return other.second->thread_id->load(); });
  return entry == attempts_.end() ? nullptr : entry->second.get();
}

bool InodeRefresher::is_drop_thread(pid_t thread_id) const {
  const Attempt* attempt = find_attempt(thread_id);
  return attempt != nullptr && attempt->is_drop;
}

bool InodeRefresher::handle_refresh_open(pid_t thread_id) {
  return std::exchange(find_attempt(thread_id)->should_keep_pages, false);
}

bool InodeRefresher::is_directory_lookup(const Link& link) const {
  return link.directory_id == kRootInode && link.name == directory_name_;
}

Task<Result<Attributes>> InodeRefresher::handle_refresh_lookup(std::string name, pid_t thread_id) {
  const auto entry = attempts_.find(name);
  if (entry == attempts_.end() || *entry->second->thread_id != thread_id)
    co_return make_error(ErrorCode::kNotFound, "thread {} is not refreshing a file under this name",
                         thread_id);
  const std::shared_ptr<Attempt> attempt = entry->second;
  if (attempt->is_drop) co_return Attributes{attempt->inode_id};
  Result<InodeReply> reply = co_await client_.get_namespace().get_inode({}, attempt->inode_id);
  if (!reply) co_return attempt->reply.emplace(reply.error());
  if (const Status status = co_await client_.wait_for_concurrent_commit(reply->attributes); !status)
    co_return attempt->reply.emplace(status.error());
  client_.apply_buffered_writes(reply->attributes);
  // The offset differs from each of ForcedSizeTracker::add_marker().
  reply->attributes.access_time +=
      Duration(1 + reply_count_++ % kMaxTimeOffsetNs) * (reply->attributes.access_time > WallTime() ? 1 : -1);
  co_return attempt->reply.emplace(reply->attributes);
}

void InodeRefresher::record_reported_size(const Attributes& attributes) {
  if (attributes.inode_id == kRootInode) {
    is_root_outdated_ |=
        get_permissions(attributes) != get_permissions(root_attributes_.value_or(attributes));
    root_attributes_ = attributes;
  }
  if (attributes.type != FileType::kRegular) return;
  CachedInode& inode = inodes_.find_or_add(attributes.inode_id);
  inode.reported_permissions = get_permissions(attributes);
  inode.apply_transition(inode.find_size() == attributes.size ? kSameSizeReported : kOtherSizeReported,
                         attributes.size);
  for (const auto& [name, attempt] : attempts_) {
    attempt->has_other_size |= attempt->inode_id == attributes.inode_id && attempt->reply &&
                               *attempt->reply && (*attempt->reply)->size != attributes.size;
  }
}

bool InodeRefresher::has_reported_other_permissions(const Attributes& attributes) const {
  const std::optional<Permissions>& permissions = inodes_.get_state(attributes.inode_id).reported_permissions;
  return permissions && *permissions != get_permissions(attributes);
}

void InodeRefresher::record_write_reply(InodeId inode_id, uint64_t end_offset, pid_t thread_id) {
  CachedInode& inode = inodes_.find_or_add(inode_id);
  const uint64_t size = inode.find_size().value_or(UINT64_MAX);
  if (end_offset > size) inode.extending_thread_id = thread_id;
  inode.apply_transition(kWriteReplied, std::max(size, end_offset));
}

Task<> InodeRefresher::wait_for_repeated_refresh(InodeId inode_id) {
  for (const TimePoint start_time = get_time();;) {
    TimePoint deadline = start_time;
    for (const auto& [name, attempt] : attempts_) {
      if (attempt->inode_id == inode_id) deadline = std::max(deadline, start_time + attempt->write_delay);
    }
    if (get_time() >= deadline) co_return;
    co_await attempt_finished_.wait_until(deadline);
  }
}

}  // namespace ridge
