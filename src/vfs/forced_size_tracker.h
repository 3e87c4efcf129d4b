#pragma once

#include "vfs/caller_inspector.h"
#include "vfs/inode_refresher.h"

namespace ridge {

// The kernel discards the attributes of a lookup or getattr if newer ones have overtaken them. The size of a
// setattr, a link or a truncating open is *forced*: the caller's thread applies it whenever it next runs, and
// discards the dirty pages beyond it. This class orders such replies with the file's other replies
// (journal/bugs/link-lowers-kernel-size.md).
class ForcedSizeTracker {
 public:
  using Scope = ForcedSizeScope;

  ForcedSizeTracker(InodeRefresher& refresher, CallerInspector& inspector)
      : refresher_(refresher), inspector_(inspector), inodes_(refresher.get_inodes()) {}

  // Changes the access time of `attributes` by less than a millisecond, which shows when the kernel has
  // applied them. They expire at once, so stat(2) never returns that time.
  void add_marker(Attributes& attributes);
  // Call it after the kernel has got the reply. `marker` is the access time from add_marker().
  void record_forced_reply(InodeId inode_id, uint64_t size, pid_t thread_id, WallTime marker);
  // For a request that holds the inode's lock, and so follows the use of the last forced reply.
  void record_locked_request(InodeId inode_id);
  // The same conclusion holds if `thread_id` is that reply's.
  void record_thread_request(InodeId inode_id, pid_t thread_id);

  // True while another reply must not give the kernel `size` for an open file.
  bool is_reply_blocked(InodeId inode_id, uint64_t size) const;
  Task<> wait_until_unblocked(InodeId inode_id, uint64_t size);
  void record_other_reply(InodeId inode_id, uint64_t size);
  // Call it before a reply that fills the page cache up to `end_offset`.
  Task<> prepare_page_reply(InodeId inode_id, uint64_t end_offset);

 private:
  friend ForcedSizeScope;

  // The file has a pending reply.
  Task<> wait_until_applied(InodeId inode_id);
  Task<> wait_for_marker(InodeId inode_id, CachedInode::ForcedReply reply);
  bool is_pending(InodeId inode_id, uint64_t reply_id) const;

  InodeRefresher& refresher_;
  CallerInspector& inspector_;
  CachedInodeTable& inodes_;
  Condition scope_finished_;
  uint64_t reply_count_ = 0;
};

// Spans a setattr or link request, for which the kernel holds the inode's lock.
class ForcedSizeScope {
 public:
  ForcedSizeScope(ForcedSizeTracker& tracker, InodeId inode_id);
  ForcedSizeScope(const ForcedSizeScope&) = delete;
  ~ForcedSizeScope();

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

}  // namespace ridge
