#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>

#include "protocol/namespace_types.h"
#include "runtime/synchronization.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// The kernel decrements its link count of a file when the caller of an unlink, or of a rename over one of its
// names, runs again. If another reply has already lowered that count, it can reach zero, and link(2) then
// fails without a request. This class orders such replies after the decrement
// (journal/bugs/link-fails-beside-unlink.md).
class LinkCountTracker {
 public:
  explicit LinkCountTracker(CallerInspector& inspector) : inspector_(inspector) {}

  // Call it for each reply that gives the kernel a name of a file.
  void record_name(const Link& link, const Attributes& attributes);
  // Call it for each request, which shows that the thread has applied its earlier replies.
  void record_request(pid_t thread_id);
  // Call it for a request that removes `link`, and keep the result until after the reply.
  [[nodiscard]] auto track_removal(const Link& link, pid_t thread_id) {
    return absl::Cleanup([removal = begin_removal(link, thread_id)] {
      if (removal != nullptr) removal->answered.set();
    });
  }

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

  std::shared_ptr<Removal> begin_removal(const Link& link, pid_t thread_id);
  // Returns null unless the kernel may still decrement the count of `attributes` a second time.
  std::shared_ptr<Removal> find_removal(const Attributes& attributes) const;
  Task<> observe_caller(std::shared_ptr<Removal> removal);

  CallerInspector& inspector_;
  BoundedCache<uint64_t, InodeId> inode_ids_;    // By the hash of the name.
  BoundedCache<InodeId, uint32_t> link_counts_;  // The last one above 1.
  // The kernel holds the inode's lock during a removal, so only the last one can be pending.
  BoundedCache<InodeId, std::shared_ptr<Removal>> removals_by_inode_;
  BoundedCache<pid_t, std::shared_ptr<Removal>> removals_by_thread_;
};

}  // namespace ridge
