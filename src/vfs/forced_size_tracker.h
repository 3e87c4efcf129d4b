#pragma once

#include <absl/container/flat_hash_map.h>

#include "vfs/caller_inspector.h"
#include "vfs/inode_refresher.h"

namespace ridge {

// The kernel discards the attributes of a lookup or getattr if newer ones have overtaken them. The size of a
// setattr, a link or a truncating open is *forced*: the caller's thread applies it whenever it next runs, and
// discards the dirty pages beyond it. This class orders such replies with the file's other replies
// (journal/bugs/link-lowers-kernel-size.md).
class ForcedSizeTracker {
 public:
  // Spans a setattr or link request, for which the kernel holds the inode's lock.
  class Scope {
   public:
    Scope(ForcedSizeTracker& tracker, InodeId inode_id);
    Scope(const Scope&) = delete;
    ~Scope();

    // True if the kernel may have got a newer size than `size`, or bytes beyond it.
    bool may_be_outdated(uint64_t size) const { return other_size_ || page_end_offset_ > size; }
    // Blocks other attribute replies until the scope ends, and resets may_be_outdated(). Returns the largest
    // size that the kernel has evidence of.
    uint64_t begin_refetch();

   private:
    friend ForcedSizeTracker;

    ForcedSizeTracker& tracker_;
    const InodeId inode_id_;
    std::optional<uint64_t> other_size_;
    uint64_t page_end_offset_ = 0;
    bool is_exclusive_ = false;
  };

  ForcedSizeTracker(InodeRefresher& refresher, CallerInspector& inspector)
      : refresher_(refresher), inspector_(inspector) {}

  // Changes the access time of `attributes` by less than a millisecond, which shows when the kernel has
  // applied them. They expire at once, so stat(2) never returns that time.
  void add_marker(Attributes& attributes);
  // Call it after the kernel has got the reply. `marker` is the access time from add_marker(), if any.
  void record_forced_reply(InodeId inode_id, uint64_t size, pid_t thread_id, std::optional<WallTime> marker);
  // For a request that holds the inode's lock, and so follows the use of the last forced reply.
  void record_locked_request(InodeId inode_id) { pending_replies_.erase(inode_id); }
  // The same conclusion holds if `thread_id` is that reply's.
  void record_thread_request(InodeId inode_id, pid_t thread_id);

  // True while another reply must not give the kernel `size` for an open file.
  bool is_reply_blocked(InodeId inode_id, uint64_t size) const;
  Task<> wait_until_unblocked(InodeId inode_id, uint64_t size);
  void record_other_reply(InodeId inode_id, uint64_t size);
  // Call it before a reply that fills the page cache up to `end_offset`.
  Task<> prepare_page_reply(InodeId inode_id, uint64_t end_offset);

 private:
  // A forced reply that the kernel may not have applied yet.
  struct PendingReply {
    uint64_t id = 0;
    uint64_t size = 0;
    pid_t thread_id = 0;
    std::optional<WallTime> marker;
  };

  Scope* find_scope(InodeId inode_id) const;
  Task<> wait_until_applied(InodeId inode_id, PendingReply reply);
  Task<> wait_for_marker(InodeId inode_id, PendingReply reply);
  bool is_pending(InodeId inode_id, const PendingReply& reply) const;

  InodeRefresher& refresher_;
  CallerInspector& inspector_;
  absl::flat_hash_map<InodeId, Scope*> scopes_;
  Condition scope_finished_;
  BoundedCache<InodeId, PendingReply> pending_replies_;
  uint64_t reply_count_ = 0;
};

}  // namespace ridge
