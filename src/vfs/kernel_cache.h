#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "layout/ranges.h"
#include "runtime/runtime.h"

namespace ridge {

struct CachedAttributes {
  uint64_t size = 0;
  WallTime modification_time;
  WallTime access_time;
};

// Not 0, which is the id of all threads of other PID namespaces.
inline constexpr pid_t kNoThreadId = -1;
// It has no effect on a regular file, and identifies the release of PathAccess::kWriteBack.
inline constexpr int kWriteBackFlag = O_NONBLOCK;

// The system calls that a helper thread makes on a path.
enum class PathAccess : uint8_t {
  kLookUp,            // statx(2) with AT_STATX_DONT_SYNC.
  kOpen,              // It drops the pages, unless its reply has FileInfo::should_keep_pages.
  kWriteBack,         // An open with kWriteBackFlag, and sync_file_range(2) that waits.
  kWriteBackAndOpen,  // An open, sync_file_range(2) that does not wait, and kOpen.
  kSeek,              // An open, and lseek(2) to the end, which takes the inode's lock. Then kLookUp.
  kRename,            // rename(2) of kRenameSourcePath to kRenameTargetPath, which are relative to the path.
};

inline constexpr std::string_view kRenameSourcePath = "child/source";
inline constexpr std::string_view kRenameTargetPath = "target";

// All threads of one pool can be waiting for a reply that needs a thread of the other.
enum class HelperPool : uint8_t { kRefresh, kNotification };

// The kernel's cache of this mount's attributes and pages. A Task's work continues after its cancellation.
class KernelCache {
 public:
  // Has the id of a helper thread for as long as that sends requests, and otherwise kNoThreadId.
  using SharedThreadId = std::shared_ptr<std::atomic<pid_t>>;

  virtual ~KernelCache() = default;

  // `path` is relative to the mount's root. Returns the cached attributes after kLookUp and kSeek, for
  // kSeek with the offset as the size.
  virtual Task<Result<CachedAttributes>> access_path(HelperPool pool, const std::string& path,
                                                     PathAccess access, SharedThreadId thread_id) = 0;
  // The kernel discards the attributes in the replies to earlier requests. Returns false if it does not have
  // the inode.
  virtual bool invalidate_attributes(InodeId inode_id) = 0;
  // The same for the timeout of a node's attributes. The kernel does not receive it after `deadline`.
  virtual void revoke_attributes(uint64_t node_id, TimePoint deadline) = 0;
  // invalidate_attributes(), which also drops the pages of `range`. It waits for locked pages, and writes
  // dirty ones back.
  virtual Task<> invalidate_pages(InodeId inode_id, ByteRange range) = 0;
  // Raises the kernel's size to `size`, which must not be zero, and then waits for the last page's lock.
  virtual Task<> raise_size(InodeId inode_id, uint64_t size) = 0;

  virtual const std::string& get_mount_point() const = 0;
  // False if the mount was detached, moved or covered.
  virtual bool is_at_mount_point() const = 0;
};

}  // namespace ridge
