#pragma once

#include <memory>

#include "protocol/partitioning.h"
#include "runtime/synchronization.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"
#include "vfs/inode_refresher.h"

namespace ridge {

// The kernel decrements its link count of a file when the caller of an unlink, or of a rename over one of its
// names, runs again. If another reply has already lowered that count, it can reach zero, and link(2) then
// fails without a request. This class orders such replies after the decrement, and raises a count that
// lacks another client's link (journal/bugs/link-fails-beside-unlink.md).
class LinkCountTracker {
 public:
  LinkCountTracker(NamespaceClient& names, CallerInspector& inspector, InodeRefresher& refresher)
      : names_(names), inspector_(inspector), refresher_(refresher) {}

  // Call it for each reply that gives the kernel a name of a file.
  void record_name(const Link& link, const Attributes& attributes);
  // Call it for each request, which shows that the thread has applied its earlier replies.
  void record_request(pid_t thread_id);
  // Call it when the name has moved, or a reply gives it placeholder attributes.
  void forget_name(const Link& link) { named_files_.erase(hash_name(link.directory_id, link.name)); }
  // Runs `change`, which removes `link`. Reply with the result without suspending.
  Task<Status> run_removal(Link link, pid_t thread_id, Task<Result<RemoveReply>> change);

  // Call it before a reply with `attributes`. Returns true if it has waited, after which the kernel may
  // discard that reply.
  Task<bool> wait_for_decrement(const Attributes& attributes);
  // Returns the link count for a reply that must not wait, and that no stat(2) returns.
  uint32_t get_safe_link_count(const Attributes& attributes) const;

 private:
  struct Removal {
    pid_t thread_id = 0;
    uint32_t link_count = 0;  // Before the removal.
    Event answered;
    Event applied;
  };

  struct NamedFile {
    InodeId inode_id{};
    uint32_t link_count = 0;
  };

  std::shared_ptr<Removal> begin_removal(InodeId inode_id, uint32_t link_count, pid_t thread_id);
  // Returns null unless the kernel may still decrement the count of `attributes` a second time.
  std::shared_ptr<Removal> find_removal(const Attributes& attributes) const;
  Task<> observe_caller(std::shared_ptr<Removal> removal);

  NamespaceClient& names_;
  CallerInspector& inspector_;
  InodeRefresher& refresher_;
  BoundedCache<uint64_t, NamedFile> named_files_;  // By the hash of the name.
  BoundedCache<InodeId, uint32_t> link_counts_;    // The last one above 1.
  // The kernel holds the inode's lock during a removal, so only the last one can be pending.
  BoundedCache<InodeId, std::shared_ptr<Removal>> removals_by_inode_;
  BoundedCache<pid_t, std::shared_ptr<Removal>> removals_by_thread_;
};

}  // namespace ridge
