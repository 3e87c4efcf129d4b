#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "vfs/caller_inspector.h"
#include "vfs/pending_creates.h"

namespace ridge {

// The files that the last FUSE_LOOKUP of an open(2) has opened, until its FUSE_OPEN
// (journal/480-compound-open.md). A thread has at most one.
class LookupOpens {
 public:
  struct Open {
    PendingCreates::Caller caller;
    OpenCall call;
    uint64_t recall_count = 0;  // PageCache::get_recall_count() before the request was sent.
    OpenFile file;
    TimePoint expiry_time;  // It only bounds the time for which an unused file stays open.
  };

  void add_open(const PendingCreates::Caller& caller, OpenCall call, uint64_t recall_count, OpenFile file);
  void remove_open(pid_t thread_id) { opens_.erase(thread_id); }
  // The result is valid until the next suspension. Returns null unless `caller` has an open of the inode.
  const Open* find_open(const PendingCreates::Caller& caller, InodeId inode_id) const;
  // The same, and removes the thread's open.
  std::optional<Open> take_open(const PendingCreates::Caller& caller, InodeId inode_id);

 private:
  Task<> remove_expired_opens();

  absl::btree_map<pid_t, Open> opens_;
  TaskGroup expiry_task_;
};

}  // namespace ridge
