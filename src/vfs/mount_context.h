#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <map>
#include <memory>

#include "client/client.h"
#include "client/namespace/lookup_prefetcher.h"
#include "runtime/task_group.h"
#include "vfs/acl_cache.h"
#include "vfs/bounded_cache.h"
#include "vfs/directory_nodes.h"
#include "vfs/directory_placer.h"
#include "vfs/directory_refresher.h"
#include "vfs/inode_refresher.h"
#include "vfs/kernel_channel.h"
#include "vfs/kernel_leases.h"
#include "vfs/link_count_tracker.h"
#include "vfs/load_recorder.h"
#include "vfs/lock_dependents.h"
#include "vfs/lock_table.h"
#include "vfs/lookup_opens.h"
#include "vfs/monitored_kernel_cache.h"
#include "vfs/owner_watcher.h"
#include "vfs/page_cache.h"
#include "vfs/path_renewer.h"
#include "vfs/pending_creates.h"
#include "vfs/permission_checks.h"
#include "vfs/query_service.h"
#include "vfs/rename_cycles.h"
#include "vfs/rename_races.h"
#include "vfs/request_set.h"
#include "vfs/retry_clock.h"
#include "vfs/special_inode_table.h"
#include "vfs/step_batcher.h"
#include "vfs/stream_detector.h"
#include "vfs/thread_lookups.h"
#include "vfs/walk_tracker.h"

namespace ridge {

// For an open by the InodeRefresher. HandleTable starts at 1.
inline constexpr uint64_t kNoHandleId = 0;

// The open files or directories of the kernel.
template <typename Handle>
class HandleTable {
 public:
  uint64_t add(std::shared_ptr<Handle> handle) {
    handles_[next_id_] = std::move(handle);
    return next_id_++;
  }
  std::shared_ptr<Handle> get(uint64_t id) const { return handles_.at(id); }
  std::shared_ptr<Handle> remove(uint64_t id) { return std::move(handles_.extract(id).mapped()); }
  const auto& get_entries() const { return handles_; }

 private:
  absl::flat_hash_map<uint64_t, std::shared_ptr<Handle>> handles_;
  uint64_t next_id_ = 1;
};

// What remains of an append that the kernel has split into several requests.
struct IncompleteAppend {
  pid_t thread_id = 0;
  ByteRange range;  // In the kernel's offsets.
};

// Whether a FLUSH will follow a handle's writes. Linux sends none for a direct descriptor of io_uring.
enum class FlushOutlook : uint8_t {
  kExpected,
  kOpenedByIoUring,
  kUnchecked,  // The last descriptor may be closed, or io_uring may have opened the file without a worker.
  kNotExpected,
};

struct FileHandle {
  OpenFile file;
  // O_SYNC or O_DSYNC. A copy request, unlike a write, does not carry the flags.
  bool is_synchronous = false;
  bool may_have_lost_lock = false;  // The mount had a lost lock at the last close of a descriptor.
  pid_t opening_thread_id = 0;
  uint32_t opening_user_id = 0;
  InodeId leased_inode_id{};      // That of `file`.
  bool has_failed_write = false;  // True if a write has failed, and no truncation has followed.
  // OpenFile::get_failure_count() when the reply to an asynchronous request had a failed save. Its process
  // may not have lived to get it.
  std::optional<uint64_t> unconfirmed_failure_count;
  FlushOutlook flush_outlook = FlushOutlook::kExpected;
  IncompleteAppend incomplete_append;
  Semaphore write_mutex{1};  // The kernel sends all requests of one asynchronous write at once.
  // Set while the file is new and small, and has had no fsync or close.
  StepBatcher* save_batcher = nullptr;
  StepBatcher* next_batcher = nullptr;  // Of the thread's step after that save.
  TaskGroup initial_refresh;
};

struct DirectoryHandle {
  Credentials credentials;
  InodeId inode_id{};
  InodeId parent_id{};
  OwnerWatcher::Watch owner_watch;
  // The page that the kernel is reading, and the cursor that it starts at.
  std::optional<DirectoryPage> page;
  DirectoryCursor page_cursor = 0;
  // The listed entries that are followed by a name with the same hash. No cursor points between the two.
  std::vector<DirectoryEntry> colliding_entries;
  absl::flat_hash_map<std::string, size_t> colliding_entry_indexes;  // By name.
};

struct ThreadCredentials {
  Credentials credentials;
  TimePoint expiry_time;
};

// The kernel's only repetition of a call after ESTALE.
struct Retry {
  RetryClock::Tick end_tick = 0;
  bool has_reserved_name = false;
  NodeId directory_node_id = 0;        // Its last lookup has found this directory.
  bool has_fetched_directory = false;  // A getattr has followed that lookup.
  bool is_target_nonempty = false;  // That directory is a rename's target, and had entries under that name.
};

// A reply to a lookup that has asked the kernel to move a directory's node.
struct NodeMove {
  NodeId node_id = 0;
  NodeLink destination;
  // Until then the kernel's retry after a failed move would begin with a getattr.
  TimePoint uncached_end_time = TimePoint::max();
};

struct PrivateMountState {
  bool is_closed = false;   // False also if it cannot be opened.
  bool has_failed = false;  // It cannot be opened, so only the mount point leads to the file system.
  uint32_t open_count = 0;  // Of the running opens that PageCache does not count yet.
  Condition changed;
};

// The state of a mount.
struct MountContext {
  Client& client;
  KernelChannel& channel;
  KernelCache& kernel_cache;
  CallerInspector& inspector;
  PageWatchdog& page_watchdog;

  MonitoredKernelCache monitored_cache{kernel_cache};
  InodeRefresher refresher{client, monitored_cache};
  PageCache page_cache{client, monitored_cache, inspector, refresher, page_watchdog};
  PrivateMountState private_mount;
  DirectoryNodes directory_nodes;
  ThreadLookups thread_lookups;
  DirectoryRefresher directory_refresher{directory_nodes, monitored_cache, inspector,
                                         refresher.get_directory_path()};
  RetryClock retry_clock;
  WalkTracker walks{client, inspector, directory_nodes, kernel_leases, retry_clock};
  OwnerWatcher owners{client, inspector, refresher, directory_nodes, directory_refresher, walks};
  KernelLeases kernel_leases{client.get_namespace(), kernel_cache, inspector, directory_nodes, walks};
  PermissionCheckDetector permission_checks{inspector};
  PathRenewer path_renewer{client.get_namespace(), inspector};
  DirectoryPlacer directory_placer{inspector};
  BoundedCache<pid_t, NodeMove> node_moves;  // Of the reply to each thread's last request.
  std::pair<pid_t, TimePoint> last_not_found_reply;
  std::map<ShardId, WriteBatchers> write_batchers;
  PendingCreates pending_creates;
  LookupOpens lookup_opens;
  // That of each thread's FUSE_CREATE, until the getattr that follows it.
  BoundedCache<pid_t, std::weak_ptr<FileHandle>> created_handles;
  StreamDetector read_streams;
  HandleTable<FileHandle> files;
  // The writable ones whose open(2) may still send its truncation: an inode, the opening thread and a handle
  // id.
  absl::btree_set<std::tuple<InodeId, pid_t, uint64_t>, std::greater<>> unused_handle_ids;
  HandleTable<DirectoryHandle> directories;
  LookupPrefetcher prefetcher{client.get_namespace(), std::bind_front(&Client::prefetch_file, &client)};
  // When each thread last read the start of a file.
  BoundedCache<pid_t, TimePoint> file_read_times;
  // Until when each thread is assumed to be no worker of io_uring. Its id can be reused.
  BoundedCache<pid_t, TimePoint> user_thread_expiry_times;
  LockTable locks{client.get_namespace()};
  std::function<Task<Status>(ShardId)> update_inherited_locks;  // LockInheritance::update_holders().
  // The handlers that are still running although their callers have stopped waiting, by node.
  RequestSet abandoned_requests;
  RequestSet abandoned_file_changes;  // Those of them that change a file, by inode.
  RequestSet unfinished_changes;      // Of callers that may have ended, by user. Unlocks wait for them.
  RequestSet running_writes;          // By lock owner.
  RequestSet exiting_writers;         // The lock owners whose writes are in `unfinished_changes`.
  RequestSet attribute_commits;       // The calls to a shard that can change a file's size, by inode.
  // The files whose locks a close is releasing.
  absl::btree_multiset<InodeId> unlocking_inode_ids;
  // The dependent users of those of them with FileHandle::may_have_lost_lock.
  absl::btree_multiset<uint32_t> recovering_user_ids;
  LockDependents lock_dependents{client, inspector};
  Condition unlock_finished;
  // The files for which announce_close() is in effect.
  absl::btree_multiset<InodeId> closing_inode_ids;

  RenameRaceDetector rename_races{client.get_namespace(), inspector, kernel_leases};
  RenameCycleDetector rename_cycles{client.get_namespace(), directory_nodes, thread_lookups,
                                    monitored_cache,        inspector,       kernel_leases,
                                    directory_refresher};
  LinkCountTracker link_counts{client.get_namespace(), inspector, refresher};
  // The target of a symbolic link never changes.
  BoundedCache<InodeId, std::string> symlink_targets;
  SpecialInodeTable special_inodes;
  AclCache acls;
  BoundedCache<pid_t, ThreadCredentials> thread_credentials;
  // The replaced directory node whose open last gave each thread ESTALE.
  BoundedCache<pid_t, NodeId> refused_node_ids;
  // That after each thread's last ESTALE.
  BoundedCache<pid_t, Retry> retries;
  QueryService queries{client};
  LoadRecorder load_recorder{client.get_connection(), inspector};
  TimePoint next_log_time = TimePoint::min();

  TaskGroup background_tasks;
  TaskGroup requests;
};

}  // namespace ridge
