#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>

#include "client/client.h"
#include "runtime/task_group.h"

namespace ridge {

class FuseSession;

// A cache that empties itself when it is full.
template <typename Key, typename Value>
class BoundedCache {
 public:
  const Value* find(const Key& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  void insert(const Key& key, Value value) {
    if (entries_.size() >= kMaxEntryCount) entries_.clear();
    entries_.insert_or_assign(key, std::move(value));
  }

 private:
  static constexpr size_t kMaxEntryCount = 8192;

  absl::flat_hash_map<Key, Value> entries_;
};

// The open files or directories of the kernel. A request that outlives the release shares its handle.
template <typename Handle>
class HandleTable {
 public:
  uint64_t add(std::shared_ptr<Handle> handle) {
    handles_[next_id_] = std::move(handle);
    return next_id_++;
  }
  std::shared_ptr<Handle> get(uint64_t id) const { return handles_.at(id); }
  std::shared_ptr<Handle> remove(uint64_t id) { return std::move(handles_.extract(id).mapped()); }

 private:
  absl::flat_hash_map<uint64_t, std::shared_ptr<Handle>> handles_;
  uint64_t next_id_ = 1;
};

struct FileHandle {
  OpenFile file;
  // O_SYNC or O_DSYNC. A copy request, unlike a write, does not carry the flags.
  bool is_synchronous = false;
  // The owners that took a lock through this handle, and have not closed it since.
  absl::btree_set<std::pair<LockKind, uint64_t>> lock_owners;
};

struct DirectoryHandle {
  Credentials credentials;
  InodeId inode_id{};
  InodeId parent_id{};
  // The page that the kernel is reading, and the cursor that it starts at.
  std::optional<DirectoryPage> page;
  DirectoryCursor page_cursor = 0;
};

struct ThreadCredentials {
  Credentials credentials;
  TimePoint expiry_time;
};

// The state of a mount. A FUSE node id is the inode id, so nothing is kept for the inodes that the kernel
// knows.
struct MountContext {
  Client& client;
  FuseSession& session;
  bool uses_page_cache = false;

  HandleTable<FileHandle> files;
  HandleTable<DirectoryHandle> directories;
  // The files whose locks a close is releasing.
  absl::btree_multiset<InodeId> unlocking_inode_ids;
  Condition unlock_finished;

  // Only fill the attributes of lookup replies, which expire at once and never reach an application.
  BoundedCache<InodeId, Attributes> directory_attributes;
  // The target of a symbolic link never changes.
  BoundedCache<InodeId, std::string> symlink_targets;
  BoundedCache<pid_t, ThreadCredentials> thread_credentials;
  // When each thread last got ESTALE, after which the kernel repeats its path lookup once.
  BoundedCache<pid_t, TimePoint> stale_error_times;
  TimePoint next_log_time = TimePoint::min();

  TaskGroup background_tasks;
  TaskGroup requests;
};

}  // namespace ridge
