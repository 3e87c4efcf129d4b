#include "fuse/inode_refresher.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "client/shared_result.h"
#include "runtime/secret_id.h"

namespace ridge {
namespace {

constexpr uint64_t kMaxTimeOffsetNs = 999'999;
// A write holds the inode's lock, which a refresh may be waiting for indirectly, through an unlink. So
// a write is delayed for longer than the minimum only if the refresh has proved to be slow.
constexpr Duration kMinWriteDelay = 100ms;
constexpr Duration kMaxWriteDelay = 2s;
constexpr Duration kReattachTimeout = 50ms;
constexpr Duration kRecentResizeTime = 10s;
constexpr Duration kResizeTimeout = 10s;

enum class Access : uint8_t { kLookUp, kOpen, kSeek };

std::string generate_secret_name() { return fmt::format(".ridge-refresh-{:016x}", generate_secret_id()); }

// Looks up `path`, and returns the modification time that the kernel has cached afterwards.
//
// A thread that waits for a FUSE reply survives SIGKILL until /dev/fuse is closed, so it must not share the
// descriptor table. The thread of a pool does need that table, so this starts another.
Result<WallTime> look_up_cached_time(const std::string& path, Access access) {
  const auto look_up = [&]() -> Result<WallTime> {
    if (::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return make_system_error(errno, "close_range");
    // An open drops the cached pages.
    if (access != Access::kLookUp) {
      const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
      if (descriptor < 0) return make_system_error(errno, "open");
      // It takes the inode's lock, which excludes a resize, and then asks for the size.
      if (access == Access::kSeek) ::lseek(descriptor, 0, SEEK_END);
      ::close(descriptor);
      if (access == Access::kOpen) return WallTime();
    }
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MTIME, &status) != 0) {
      return make_system_error(errno, "statx");
    }
    return WallTime(std::chrono::seconds(status.stx_mtime.tv_sec) + Duration(status.stx_mtime.tv_nsec));
  };
  return std::async(std::launch::async, look_up).get();
}

}  // namespace

Task<> InodeRefresher::refresh_inode(InodeId inode_id) {
  co_await run_refresh(inode_id, /*should_wait_for_resize=*/false);
}

void InodeRefresher::record_resize(InodeId inode_id) {
  resize_times_.insert(inode_id, get_time());
  mark_size_as_uncertain(inode_id);
}

Task<> InodeRefresher::prepare_stat_reply(InodeId inode_id, uint64_t size) {
  // The kernel starts a resize before the mount reads its request, so a recent one counts too.
  const TimePoint* resize_time = resize_times_.find(inode_id);
  const bool is_recent = resize_time != nullptr && get_time() - *resize_time < kRecentResizeTime;
  if ((!is_recent && !resizes_.contains(inode_id)) || find_reported_size(inode_id) == size) co_return;
  const Semaphore::Permit permit = co_await stat_permits_.acquire();
  co_await with_timeout(kResizeTimeout, run_refresh(inode_id, /*should_wait_for_resize=*/true));
}

Task<> InodeRefresher::run_refresh(InodeId inode_id, bool should_wait_for_resize) {
  const std::string name = generate_secret_name();
  const auto attempt = attempts_[name] = std::make_shared<Attempt>(inode_id);
  const absl::Cleanup finish_attempt = [&] {
    attempts_.erase(name);
    attempt_finished_.notify_all();
  };
  const TimePoint start_time = get_time();
  for (;; attempt->write_delay = std::clamp(4 * (get_time() - start_time), kMinWriteDelay, kMaxWriteDelay)) {
    attempt->reply.reset();
    const auto resize = resizes_.find(inode_id);
    const bool is_deferred = resize != resizes_.end();
    if (is_deferred) {
      resize->second.has_deferred_refresh = true;
      mark_size_as_uncertain(inode_id);
    }
    const Result<WallTime> cached_time = co_await threads_.run(
        std::bind_front(look_up_cached_time, mount_point_ + "/" + name,
                        is_deferred && should_wait_for_resize ? Access::kSeek : Access::kLookUp));
    if (!cached_time && !attempt->reply && !std::exchange(has_logged_failure_, true)) {
      spdlog::warn("cannot refresh the kernel's size of open files through mount point {}: {}", mount_point_,
                   cached_time.error().message);
    }
    if (!cached_time || !attempt->reply || attempt->reply->has_error()) break;
    if (*cached_time == (*attempt->reply)->modification_time) {
      reported_sizes_.insert(inode_id, (*attempt->reply)->size);
      break;
    }
    if (const auto entry = resizes_.find(inode_id); is_deferred && entry != resizes_.end()) {
      entry->second.has_deferred_refresh = true;
      break;
    }
  }
}

Task<bool> InodeRefresher::drop_pages(InodeId inode_id) {
  // The thread's requests must be recognized even if the caller stops waiting.
  const auto is_opened = SharedResult<bool>::start_task(tasks_, open_file(inode_id));
  co_await is_opened->wait();
  co_return is_opened->get_value();
}

Task<bool> InodeRefresher::open_file(InodeId inode_id) {
  const std::string name = generate_secret_name();
  attempts_[name] = std::make_shared<Attempt>(inode_id, /*is_drop=*/true);
  const Result<WallTime> result =
      co_await threads_.run(std::bind_front(look_up_cached_time, mount_point_ + "/" + name, Access::kOpen));
  attempts_.erase(name);
  co_return result.has_value();
}

Task<> InodeRefresher::reattach_directory(InodeId directory_id) {
  const Result<std::string> path = co_await client_.get_namespace().get_path(directory_id);
  if (!path) co_return;
  // The thread's last lookup may wait for the reply to the caller's, and continues after the timeout.
  co_await with_timeout(kReattachTimeout, threads_.run(std::bind_front(
                                              look_up_cached_time, mount_point_ + *path, Access::kLookUp)));
}

InodeRefresher::ResizeScope::ResizeScope(InodeRefresher& refresher, InodeId inode_id)
    : refresher_(refresher), inode_id_(inode_id) {
  ++refresher_.resizes_[inode_id_].scope_count;
}

InodeRefresher::ResizeScope::~ResizeScope() {
  if (--refresher_.resizes_.at(inode_id_).scope_count > 0) return;
  if (refresher_.resizes_.extract(inode_id_).mapped().has_deferred_refresh) {
    refresher_.tasks_.spawn(refresher_.refresh_inode(inode_id_));
  }
}

bool InodeRefresher::is_refresh_thread(pid_t thread_id) const {
  return std::ranges::any_of(attempts_,
                             [&](const auto& entry) { return entry.second->thread_id == thread_id; });
}

bool InodeRefresher::is_drop_thread(pid_t thread_id) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    return entry.second->thread_id == thread_id && entry.second->is_drop;
  });
}

bool InodeRefresher::is_refresh_lookup(const Link& link) const {
  return link.directory_id == kRootInode && attempts_.contains(link.name);
}

Task<Result<Attributes>> InodeRefresher::handle_refresh_lookup(std::string name, pid_t thread_id) {
  const std::shared_ptr<Attempt> attempt = attempts_.at(name);
  attempt->thread_id = thread_id;
  if (attempt->is_drop) co_return Attributes{attempt->inode_id};
  Result<InodeReply> reply = co_await client_.get_namespace().get_inode({}, attempt->inode_id);
  if (!reply) co_return attempt->reply.emplace(reply.error());
  client_.apply_buffered_writes(reply->attributes);
  reply->attributes.modification_time += Duration(1 + reply_count_++ % kMaxTimeOffsetNs);
  co_return attempt->reply.emplace(reply->attributes);
}

void InodeRefresher::record_reported_size(const Attributes& attributes) {
  if (attributes.type != FileType::kRegular) return;
  const std::optional<uint64_t>* size = reported_sizes_.find(attributes.inode_id);
  // Of two concurrent replies the kernel keeps the one that it processes first, which may be the older.
  const bool is_certain = size == nullptr || *size == attributes.size;
  reported_sizes_.insert(attributes.inode_id, is_certain ? std::optional(attributes.size) : std::nullopt);
}

std::optional<uint64_t> InodeRefresher::find_reported_size(InodeId inode_id) const {
  const std::optional<uint64_t>* size = reported_sizes_.find(inode_id);
  return size == nullptr ? std::nullopt : *size;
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
