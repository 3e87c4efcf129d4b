#include "fuse/fuse_kernel_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/wall_time.h"
#include "fuse/isolated_thread.h"

namespace ridge {
namespace {

// An open drops the cached pages, unless its reply has FOPEN_KEEP_CACHE. Returns the file offset.
Result<uint64_t> open_path(const std::string& path, PathAccess access) {
  const int flags = O_RDONLY | (access == PathAccess::kWriteBack ? kWriteBackFlag : 0);
  RIDGE_ASSIGN(const int descriptor, open_isolated_descriptor(path, flags));
  // It takes the inode's lock, which excludes a resize, and then asks for the size.
  const off_t offset = access == PathAccess::kSeek ? ::lseek(descriptor, 0, SEEK_END) : 0;
  // It sends large, concurrent requests. A drop would wait for one request for each dirty page.
  if (access == PathAccess::kWriteBackAndOpen) ::sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE);
  if (access == PathAccess::kWriteBack)
    ::sync_file_range(descriptor, 0, 0,
                      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  close_isolated_descriptor(descriptor);
  return static_cast<uint64_t>(std::max<off_t>(offset, 0));
}

Result<CachedAttributes> rename_below(const std::string& path) {
  if (::rename(fmt::format("{}/{}", path, kRenameSourcePath).c_str(),
               fmt::format("{}/{}", path, kRenameTargetPath).c_str()) != 0)
    return make_system_error(errno, "rename");
  return CachedAttributes();
}

// Returns the attributes that the kernel has cached for `path` after `access`. `thread_id` has the id of the
// thread that sends the requests, for as long as it does.
Result<CachedAttributes> run_access(const std::string& path, PathAccess access,
                                    const KernelCache::SharedThreadId& thread_id) {
  return run_on_isolated_thread([&]() -> Result<CachedAttributes> {
    *thread_id = ::gettid();
    const absl::Cleanup clear_thread_id = [&] { *thread_id = kNoThreadId; };
    if (access == PathAccess::kRename) return rename_below(path);
    RIDGE_ASSIGN(const uint64_t offset,
                 access == PathAccess::kLookUp ? Result<uint64_t>(0) : open_path(path, access));
    if (access == PathAccess::kWriteBackAndOpen) RIDGE_TRY(open_path(path, PathAccess::kOpen));
    if (access != PathAccess::kLookUp && access != PathAccess::kSeek) return CachedAttributes();
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_ATIME | STATX_MTIME | STATX_SIZE,
                &status) != 0) {
      return make_system_error(errno, "statx");
    }
    const auto to_time = [](statx_timestamp time) { return make_wall_time(time.tv_sec, time.tv_nsec); };
    return CachedAttributes{access == PathAccess::kSeek ? offset : status.stx_size, to_time(status.stx_mtime),
                            to_time(status.stx_atime)};
  });
}

}  // namespace

Task<Result<CachedAttributes>> FuseKernelCache::access_path(HelperPool pool, const std::string& path,
                                                            PathAccess access, SharedThreadId thread_id) {
  ThreadPool& threads = pool == HelperPool::kRefresh ? refresh_threads_ : notification_threads_;
  return threads.run(std::bind_front(run_access, make_absolute_path(path), access, std::move(thread_id)));
}

}  // namespace ridge
