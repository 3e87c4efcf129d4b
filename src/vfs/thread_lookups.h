#pragma once

#include <sys/types.h>

#include <optional>

#include "vfs/bounded_cache.h"
#include "vfs/directory_nodes.h"

namespace ridge {

// The results of each thread's last two lookups. FUSE_RMDIR and FUSE_RENAME have only names, but the kernel
// applies their replies to the inodes that those lookups have returned.
class ThreadLookups {
 public:
  // Both ids are zero unless the name is a directory.
  struct Directory {
    NodeId node_id = 0;
    InodeId inode_id{};
  };

  // Call it at the start of a lookup, and again if the reply names a directory.
  void record_lookup(pid_t thread_id, const NodeLink& link, Directory directory);
  // With leases the result can be that of an earlier call.
  std::optional<Directory> find_lookup(pid_t thread_id, const NodeLink& link) const;
  bool is_last_result(pid_t thread_id, NodeId node_id) const;
  // True if the lookup before the last one had the same name below another node, and has returned `inode_id`.
  bool repeats_previous_result(pid_t thread_id, InodeId inode_id) const;
  // Call it when the thread's next request cannot belong to the same path walk.
  void clear_lookups(pid_t thread_id) { threads_.erase(thread_id); }

  // The thread's rename to `link` has got ESTALE. The mark ends with clear_lookups().
  void mark_refused_target(pid_t thread_id, NodeLink link, Directory directory);
  // Returns the `directory` of that mark, if it has `link`.
  std::optional<Directory> find_refused_target(pid_t thread_id, const NodeLink& link) const;

 private:
  struct Lookup {
    NodeLink link;
    Directory directory;
  };
  struct Thread {
    Lookup previous;
    Lookup last;
    Lookup refused_target;
  };

  BoundedCache<pid_t, Thread> threads_;
};

}  // namespace ridge
