#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <sys/types.h>

#include "client/open_file.h"
#include "runtime/task_group.h"
#include "vfs/bounded_cache.h"
#include "vfs/step_batcher.h"

namespace ridge {

// The creates whose open(2) has sent its FUSE_MKNOD and not yet its FUSE_OPEN
// (journal/261-parallel-creates.md).
//
// The kernel locks a directory during FUSE_CREATE, so the creates in it wait for one log write after another.
// Once a mount refuses that request, the kernel sends FUSE_MKNOD under the lock and FUSE_OPEN after it. The
// first is answered at once, with a reserved inode id. The second waits until the create is durable.
class PendingCreates {
 public:
  // All threads of other PID namespaces have the id 0, so the thread id alone does not identify a user.
  struct Caller {
    auto operator<=>(const Caller&) const = default;

    pid_t thread_id = 0;
    uint32_t user_id = 0;
    uint32_t group_id = 0;
  };
  struct Create {
    // Those of open(2). Absent if the mount may not inspect the caller, and then `file` is open with O_RDWR.
    std::optional<int> flags;
    uint64_t recall_count = 0;          // PageCache::get_recall_count() before the request was sent.
    WriteBatchers* batchers = nullptr;  // If the create was batched.
    std::optional<Result<OpenFile>> file;
    Event finished;
    Event taken;
    int request_count = 0;  // See track_request().
  };

  // Returns true once several threads have created files in one directory at the same time.
  bool record_create(InodeId directory_id, pid_t thread_id);
  bool has_concurrent_creates() const { return concurrent_create_count_ > 0; }
  // Call it when the FUSE_CREATE of record_create() has opened `handle`.
  void record_handle(InodeId directory_id, pid_t thread_id, std::weak_ptr<void> handle);

  bool is_enabled() const { return is_enabled_; }
  void enable() { is_enabled_ = true; }

  // Runs `task`, and keeps its result for the caller's next open of the inode.
  void add_create(InodeId inode_id, Caller caller, std::optional<int> flags, uint64_t recall_count,
                  Task<Result<OpenFile>> task, WriteBatchers* batchers = nullptr);
  // Until the result is destroyed, the caller's create of the inode does not time out. Its request may wait
  // for a rate limit or a shard.
  [[nodiscard]] auto track_request(InodeId inode_id, Caller caller) {
    const auto entry = creates_.find({inode_id, caller});
    const std::shared_ptr<Create> create = entry == creates_.end() ? nullptr : entry->second;
    if (create) ++create->request_count;
    return absl::Cleanup([create] {
      if (create) --create->request_count;
    });
  }
  // Returns null unless the inode's create is still running.
  std::shared_ptr<Create> find_running_create(InodeId inode_id) const;
  // Returns null unless `caller` has a create of the inode. The result is valid until the next suspension.
  const Create* find_create(InodeId inode_id, Caller caller) const;
  // Returns null unless `caller` has a finished create that permits an open with `flags`.
  std::shared_ptr<Create> take_create(InodeId inode_id, Caller caller, int flags);

 private:
  using Key = std::pair<InodeId, Caller>;
  struct LastCreate {
    pid_t thread_id = 0;
    std::weak_ptr<void> handle;
  };

  Task<> run_create(Key key, std::shared_ptr<Create> create, Task<Result<OpenFile>> task);

  bool is_enabled_ = false;
  uint64_t concurrent_create_count_ = 0;
  BoundedCache<InodeId, LastCreate> last_creates_;  // By directory.
  absl::btree_map<Key, std::shared_ptr<Create>> creates_;
  TaskGroup tasks_;
};

}  // namespace ridge
