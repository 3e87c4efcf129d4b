#pragma once

#include "fuse/bounded_cache.h"
#include "fuse/lock_table.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// Decides on which locks of this mount a thread's request may depend.
//
// FUSE reports neither fork(2) nor the passing of a descriptor, so holders are not tracked. A process counts
// as a holder if it made the lock call or may have the locked descriptor at its own request. So do its
// descendants.
class FenceFinder {
 public:
  // Returns the number of handles of the file that the process has opened, and that have no lock.
  using HandleCounter = std::function<size_t(InodeId, pid_t)>;

  FenceFinder(const LockTable& locks, ThreadPool& threads, HandleCounter count_own_handles)
      : locks_(locks), threads_(threads), count_own_handles_(std::move(count_own_handles)) {}

  // Also fences the processes that have a file open on an ended mount on which that file was locked.
  Task<> load_lost_locks(LockRecords records);
  bool has_fences() const { return locks_.has_fences() || !lost_locks_.empty(); }
  // With `is_change`, a thread whose descriptors cannot be read gets the fences of all locks. A write-back
  // must not set it, because its failure can mark saved bytes as lost.
  std::vector<SessionFence> list_fences(pid_t thread_id, bool is_change);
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
    bool has_lost_lock = false;  // One of the files is in `lost_locks_`.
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
  bool may_have_mapping(pid_t process_id, InodeId inode_id);
  Lineage get_lineage(pid_t thread_id);
  const OpenFiles& get_open_files(pid_t process_id, pid_t thread_id);
  static OpenFiles read_open_files(pid_t thread_id, const std::set<MountedFile>& lost_locks);
  Task<> update_lost_locks(LockRecords records);

  const LockTable& locks_;
  ThreadPool& threads_;
  HandleCounter count_own_handles_;
  TimePoint budget_refill_time_ = TimePoint::min();
  BoundedCache<pid_t, Lineage> lineages_;
  BoundedCache<pid_t, OpenFiles> open_files_;
  BoundedCache<std::pair<pid_t, InodeId>, Mapping> mappings_;
  std::set<MountedFile> lost_locks_;
  TaskGroup tasks_;
};

}  // namespace ridge
