#pragma once

#include "fuse/bounded_cache.h"
#include "fuse/lock_table.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// Of the locks of an earlier mount. No session has this incarnation.
inline constexpr SessionFence kLostFence{get_shard_id(kRootInode), 1};

// Decides on which locks of this mount a thread's request may depend.
//
// FUSE reports neither fork(2) nor the passing of a descriptor, so holders are not tracked. A process counts
// as a holder if it made the lock call or may have the locked descriptor at its own request. So do its
// descendants.
class FenceFinder {
 public:
  struct OwnHandle {
    uint64_t handle_id = 0;
    bool is_flushed = false;  // Only a mapping may be left of it.
  };
  using OwnHandles = absl::btree_multimap<InodeId, OwnHandle>;
  // Returns the handles that the process has opened.
  using HandleLister = std::function<OwnHandles(pid_t)>;

  FenceFinder(const LockTable& locks, ThreadPool& threads, HandleLister list_own_handles)
      : locks_(locks), threads_(threads), list_own_handles_(std::move(list_own_handles)) {}

  // Also fences the processes that have a file open on an ended mount on which that file was locked.
  Task<> load_lost_locks(LockRecords records);
  bool has_lost_locks() const { return !lost_locks_.empty(); }
  bool has_fences() const { return locks_.has_fences() || has_lost_locks(); }
  // With `is_change`, a thread whose descriptors cannot be read gets the fences of all locks. A write-back
  // must not set it, because its failure can mark saved bytes as lost. Its stores may precede the close of
  // a lock that is being released, so `is_write_back` includes such locks.
  std::vector<SessionFence> list_fences(pid_t thread_id, bool is_change, bool is_write_back = false);
  // Returns the fences of the process, and of the lock holders that may have inherited its mapping of the
  // file.
  std::vector<SessionFence> list_mapping_fences(InodeId inode_id, pid_t opening_process_id);
  // Call it when the cached descriptors of the processes are outdated.
  void forget_descriptors(std::span<const pid_t> process_ids);

 private:
  struct Lineage {
    std::vector<pid_t> process_ids;
    pid_t group_id = 0;
    // The first of `process_ids` that was reparented out of its session, and its process group.
    pid_t orphan_id = 0;
    pid_t orphan_group_id = 0;
    TimePoint expiry_time;
  };
  struct OpenFiles {
    absl::btree_map<InodeId, size_t> descriptor_counts;
    mutable std::optional<OwnHandles> own_handles;  // Listed at their first use.
    std::function<bool()>
        has_lost_lock;  // Set if a file is in `lost_locks_`. It checks that descriptor again.
    bool is_denied = false;
    bool is_incomplete = false;
    TimePoint expiry_time;
  };
  struct Mapping {
    bool may_exist = false;
    TimePoint expiry_time;
  };

  template <typename Value>
  std::optional<Value> run_proc_read(std::function<Value()> function);
  bool has_read_budget() const;
  bool may_have_mapping(pid_t process_id, InodeId inode_id, bool must_be_writable);
  bool may_have_locked_descriptor(pid_t process_id, const OpenFiles& files, InodeId inode_id);
  Lineage get_lineage(pid_t thread_id);
  const OpenFiles& get_open_files(pid_t process_id, pid_t thread_id);
  static OpenFiles read_open_files(pid_t thread_id, const std::set<MountedFile>& lost_locks,
                                   bool includes_mappings);
  Task<> find_lost_locks(LockRecords records, bool includes_mappings);
  // If a holder of an earlier mount's lock in the process group has ended, searches the group again.
  void replace_ended_holders(pid_t group_id);
  Task<> update_lost_locks(LockRecords records);

  const LockTable& locks_;
  ThreadPool& threads_;
  HandleLister list_own_handles_;
  TimePoint budget_refill_time_ = TimePoint::min();
  BoundedCache<pid_t, Lineage> lineages_;
  BoundedCache<pid_t, OpenFiles> open_files_;
  BoundedCache<std::tuple<pid_t, InodeId, bool>, Mapping> mappings_;
  std::set<MountedFile> lost_locks_;
  // By process id. The descriptors and mappings of these holders are read even without budget.
  std::map<pid_t, pid_t> lost_lock_group_ids_;
  Event mappings_searched_;
  TaskGroup tasks_;
};

}  // namespace ridge
