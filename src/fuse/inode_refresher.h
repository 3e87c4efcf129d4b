#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "fuse/bounded_cache.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// Gives the kernel a file's current size and drops its cached pages (journal/163-file-watches.md).
//
// No FUSE notification can set the size; only the reply to a request can. So a helper thread calls statx(2)
// on a secret name in the mount's root directory, and the mount answers that lookup with the file's
// attributes. Their modification time is changed by less than a millisecond, which makes the kernel drop the
// pages and shows whether it applied the reply. They expire at once, so stat(2) never returns them.
class InodeRefresher {
 public:
  // The FUSE session must end before `threads` is destroyed, because a thread may be waiting for a reply.
  InodeRefresher(Client& client, ThreadPool& threads, std::string mount_point)
      : client_(client), threads_(threads), mount_point_(std::move(mount_point)) {}

  // Returns once the kernel's state of the file is as new as the call, or the file cannot be reached.
  Task<> refresh_inode(InodeId inode_id);

  bool is_refresh_lookup(const Link& link) const;
  Task<Result<Attributes>> handle_refresh_lookup(std::string name);

  // Call it for the attributes in each reply to another lookup or to a getattr.
  void record_reported_size(const Attributes& attributes);
  // For a handle that is not watched: its writes may make the kernel discard replies, until it is released.
  void mark_size_as_uncertain(InodeId inode_id) { reported_sizes_.insert(inode_id, std::nullopt); }
  void forget_reported_size(InodeId inode_id) { reported_sizes_.erase(inode_id); }
  // Returns the size in the replies since the last refresh, if they are known and all had the same.
  std::optional<uint64_t> find_reported_size(InodeId inode_id) const;

  // The kernel discards the reply to a lookup if a write finished meanwhile. Call this before replying to a
  // write, so that a stream of writes cannot starve a refresh. The wait is bounded.
  Task<> wait_for_repeated_refresh(InodeId inode_id);

 private:
  struct Attempt {
    InodeId inode_id{};
    bool is_repeated = false;
    std::optional<Result<Attributes>> reply;  // The last one.
  };

  Client& client_;
  ThreadPool& threads_;
  const std::string mount_point_;
  absl::flat_hash_map<std::string, std::shared_ptr<Attempt>> attempts_;  // By secret name.
  Condition attempt_finished_;
  uint64_t reply_count_ = 0;
  bool has_logged_failure_ = false;
  BoundedCache<InodeId, std::optional<uint64_t>> reported_sizes_;
};

}  // namespace ridge
