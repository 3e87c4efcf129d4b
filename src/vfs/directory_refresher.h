#pragma once

#include "runtime/synchronization.h"
#include "runtime/task_group.h"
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
  // `hidden_path` is InodeRefresher::get_directory_path().
  DirectoryRefresher(DirectoryNodes& nodes, KernelCache& kernel_cache, CallerInspector& inspector,
                     std::string hidden_path)
      : nodes_(nodes),
        kernel_cache_(kernel_cache),
        inspector_(inspector),
        hidden_path_(std::move(hidden_path)) {}

  // Call it before the reply to a getattr of `thread_id`. Returns once the kernel has the node's recorded
  // permissions, or false if the helper thread cannot reach the node.
  Task<bool> refresh_node(NodeId node_id, pid_t thread_id);
  // The same for a node to which no path leads (journal/bugs/owner-of-unreachable-directory.md).
  //
  // A lookup in the hidden directory returns the node. The kernel applies its attributes, and then tries to
  // move it there. That fails with ESTALE while its rename mutex is locked, so a second helper thread stays
  // in a rename between two hidden subdirectories. The retry after ESTALE is the second request.
  Task<> refresh_unreachable_node(NodeId node_id);
  // Returns true if that second thread gets the kernel's rename mutex within a second. No call that was
  // waiting for a reply meanwhile is then a rename between two directories.
  Task<bool> probe_rename_mutex();
  // Gives the kernel the root's current permissions, with ordinary requests.
  Task<> look_up_root();
  // Its requests must be answered from DirectoryNodes, so that they move and invalidate no entry.
  bool is_helper_thread(pid_t thread_id) const {
    return *helper_thread_id_ == thread_id || (rename_ && *rename_->thread_id == thread_id);
  }
  // For a helper thread's lookup below the hidden directory. Returns the node for the reply, which has
  // recorded attributes and one more reference.
  Task<Result<NodeId>> handle_hidden_lookup(pid_t thread_id, NodeLink link);

 private:
  struct Rename {
    KernelCache::SharedThreadId thread_id = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
    bool has_locked = false;
    Event locked_or_failed;
  };

  // Returns false after an error or a timeout.
  Task<bool> walk_path(std::string path);
  Task<> run_rename(std::shared_ptr<Rename> rename);

  DirectoryNodes& nodes_;
  KernelCache& kernel_cache_;
  CallerInspector& inspector_;
  const std::string hidden_path_;
  Semaphore mutex_{1};
  KernelCache::SharedThreadId helper_thread_id_ = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
  std::optional<NodeId> unreachable_node_id_;  // During refresh_unreachable_node().
  Condition refresh_finished_;
  std::shared_ptr<Rename> rename_;  // Null unless it has the rename mutex, or is about to lock it.
  TaskGroup tasks_;
};

}  // namespace ridge
