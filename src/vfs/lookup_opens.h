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
    // The lookup was that of the call's last name, so the thread's next request is this call's getattr.
    bool expects_getattr = false;
  };

  void add_open(const PendingCreates::Caller& caller, OpenCall call, uint64_t recall_count, OpenFile file,
                bool is_last_name);
  void remove_open(pid_t thread_id) { opens_.erase(thread_id); }
  // The result is valid until the next suspension. Returns null unless `caller` has an open of the inode.
  const Open* find_open(const PendingCreates::Caller& caller, InodeId inode_id) const;
  // The same, and removes the thread's open.
  std::optional<Open> take_open(const PendingCreates::Caller& caller, InodeId inode_id);
  // Returns and clears Open::expects_getattr.
  bool take_expected_getattr(const PendingCreates::Caller& caller, InodeId inode_id);

  // A getattr that repeats the attributes of an earlier reply can displace a later reply in the kernel, also
  // after a lookup. These functions keep its permissions until a refresh or a setattr has replaced them.
  void record_repeated_permissions(const Attributes& attributes) {
    repeated_permissions_.insert(attributes.inode_id, get_permissions(attributes));
  }
  bool has_repeated_other_permissions(const Attributes& attributes) const {
    const Permissions* permissions = repeated_permissions_.find(attributes.inode_id);
    return permissions != nullptr && *permissions != get_permissions(attributes);
  }
  void erase_repeated_permissions(InodeId inode_id) { repeated_permissions_.erase(inode_id); }

 private:
  Task<> remove_expired_opens();

  absl::btree_map<pid_t, Open> opens_;
  BoundedCache<InodeId, Permissions> repeated_permissions_;
  TaskGroup expiry_task_;
};

}  // namespace ridge
