#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <list>

#include "protocol/lease_messages.h"
#include "runtime/task_group.h"
#include "vfs/caller_inspector.h"
#include "vfs/directory_nodes.h"

namespace ridge {

// The names that the kernel may use without a lookup (journal/500-leases-in-the-kernel.md).
//
// No notification can revoke a name: it needs the directory's lock, and a delayed reply undoes it. But the
// kernel checks a directory's permissions before it uses any of its names. So the getattr of a directory with
// outdated names waits until those have expired.
class KernelNames {
 public:
  struct Reply {
    pid_t thread_id = 0;
    TimePoint check_time;  // The leases were valid after it.
  };

  explicit KernelNames(CallerInspector& inspector) : inspector_(inspector) {}

  // Call it before a reply with kLeasedNameTimeout. `attributes` is null for an absent name.
  // Returns false if the reply must have no timeout.
  bool add_name(Reply reply, const NodeLink& link, InodeId directory_id, const Attributes* attributes);
  // Call it for each request, which shows that the thread has applied its earlier replies.
  void record_request(pid_t thread_id);

  // These three return the directories that now have outdated names.
  using DirectoryIds = absl::InlinedVector<InodeId, 1>;
  DirectoryIds handle_recall(LeaseKey key);
  // The mount is about to add, replace or remove the name.
  DirectoryIds handle_own_change(const Link& link);
  // The kernel is about to move its entry, which keeps its timeout.
  DirectoryIds handle_rename(pid_t thread_id, const Link& source, InodeId new_directory_id);

  // The kernel updates its entry itself if the thread's present change of `link` succeeds.
  void expect_update(pid_t thread_id, NodeId node_id, const Link& link);
  void cancel_updates(pid_t thread_id) { updates_.erase(thread_id); }

  bool is_empty() const { return batches_.empty(); }
  bool has_names(InodeId directory_id) const;
  bool has_outdated_names(InodeId directory_id) const;
  Task<> wait_for_outdated_names(InodeId directory_id);
  // Returns once all earlier replies have expired.
  Task<> wait_for_all_names();
  // Returns an event that follows the expiry of all recalled names, or null if there are none.
  std::shared_ptr<Event> find_recalled_names_expiry() const;

  // The replies are numbered in batches. The kernel uses no name below this number any more.
  uint64_t get_first_live_number() const { return last_number_ + 1 - batches_.size(); }
  // The same for a request that the kernel has sent right after such a use, and that arrives now.
  uint64_t get_first_recent_number() const { return first_recent_number_; }
  // That of the last add_name().
  uint64_t get_last_number() const { return last_number_; }

 private:
  using NameKey = std::pair<InodeId, uint64_t>;  // The directory, and the hash of the name.

  struct Directory {
    NodeId node_id = 0;
    absl::flat_hash_map<uint64_t, bool> is_outdated;  // By the hash of the name.
    size_t outdated_count = 0;
    bool has_present_names = false;
    bool has_absent_names = false;
    bool is_recalled = false;
  };
  // The replies of a short interval, which expire together.
  struct Batch {
    TimePoint start_time;
    absl::flat_hash_map<InodeId, Directory> directories;
    // By the lease that covers the owner of the inode, which chmod(2) and unlink(2) check without a getattr.
    absl::flat_hash_map<LeaseKey, absl::InlinedVector<NameKey, 1>> names;
    size_t name_count = 0;
    bool has_recall = false;            // One of `directories` has `is_recalled`.
    absl::btree_set<pid_t> thread_ids;  // These may not have applied their reply.
    Event closed;
    std::shared_ptr<Event> expired = std::make_shared<Event>();
  };
  struct Update {
    NameKey key;
    NodeId node_id = 0;
  };

  Batch& get_open_batch();
  Task<> expire_batch(std::list<Batch>::iterator batch);
  bool may_add_name(pid_t thread_id, InodeId directory_id, bool is_directory);
  // Returns false if `batch` does not have the name.
  static bool mark_as_outdated(Batch& batch, NameKey key);
  static bool is_outdated(const Batch& batch, const Directory& directory);
  void apply_updates(pid_t thread_id);

  CallerInspector& inspector_;
  std::list<Batch> batches_;
  uint64_t last_number_ = 0;
  uint64_t first_recent_number_ = 1;
  absl::flat_hash_map<pid_t, absl::InlinedVector<Update, 2>> updates_;
  BoundedCache<pid_t, bool> observable_threads_;
  // These two only keep the waits rare.
  BoundedCache<InodeId, TimePoint> own_change_times_;
  TimePoint last_wait_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace ridge
