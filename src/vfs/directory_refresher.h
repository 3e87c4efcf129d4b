#pragma once

#include "runtime/synchronization.h"
#include "vfs/caller_inspector.h"
#include "vfs/directory_nodes.h"
#include "vfs/kernel_cache.h"

namespace ridge {

// Gives the kernel a directory's new permissions (journal/490-displaced-permissions.md).
//
// The kernel discards the reply to a getattr if it has applied another reply since that request began, and
// then checks the permissions of the other. So before a getattr returns new permissions, a helper thread
// walks to the directory and searches it twice. An older reply can displace the first of these two requests,
// but that displaces all other older ones.
class DirectoryRefresher {
 public:
  DirectoryRefresher(DirectoryNodes& nodes, KernelCache& kernel_cache, CallerInspector& inspector)
      : nodes_(nodes), kernel_cache_(kernel_cache), inspector_(inspector) {}

  // Call it before the reply to a getattr of `thread_id`. Returns once the kernel has the node's recorded
  // permissions, or the helper thread cannot reach the node.
  Task<> refresh_node(NodeId node_id, pid_t thread_id);
  // Looks up a directory's current `path` with ordinary requests, whose replies rename or move its node and
  // give it the current permissions.
  Task<> look_up_path(std::string path);
  // refresh_node()'s requests must be answered from DirectoryNodes, so that they move and invalidate no
  // entry.
  bool is_helper_thread(pid_t thread_id) const { return *helper_thread_id_ == thread_id; }

 private:
  Task<> walk_path(std::string path, Event& finished);

  DirectoryNodes& nodes_;
  KernelCache& kernel_cache_;
  CallerInspector& inspector_;
  Semaphore mutex_{1};
  KernelCache::SharedThreadId helper_thread_id_ = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
};

}  // namespace ridge
