#include "vfs/directory_refresher.h"

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// The lookup of an ancestor that the kernel has invalidated waits for a lock, which the caller may hold. The
// intervals are counted, so that a pause of the mount does not end the wait.
constexpr Duration kWaitInterval = 100ms;
constexpr int kMaxWaitCount = 100;

}  // namespace

Task<> DirectoryRefresher::refresh_node(NodeId node_id, pid_t thread_id) {
  if (!nodes_.find_pending_change(node_id) || RIDGE_IS_BUG_PLANTED("directory-permissions-not-refreshed"))
    co_return;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const std::optional<DirectoryNodes::PendingChange> change = nodes_.find_pending_change(node_id);
  if (!change) co_return;
  // The kernel applies the reply to a setattr whenever its caller runs again, and discards all older ones.
  const bool is_same_thread = change->setattr_thread_id == thread_id;
  if (change->setattr_thread_id != 0 && !is_same_thread)
    co_await inspector_.wait_for_preempted_threads({change->setattr_thread_id});
  if (auto path = is_same_thread && change->is_from_setattr ? std::nullopt : nodes_.find_path(node_id)) {
    RIDGE_RECORD_BRANCH("directory permissions refreshed");
    Event finished;
    TaskGroup walk;
    walk.spawn(walk_path(*path + "/./.", finished));
    for (int count = 0; count < kMaxWaitCount; ++count) {
      if (co_await finished.wait_until(get_time() + kWaitInterval)) break;
    }
  }
  nodes_.finish_change(node_id, change->number);
}

Task<> DirectoryRefresher::look_up_path(std::string path) {
  path = "." + path + "/./.";
  co_await with_timeout(kMaxWaitCount * kWaitInterval,
                        kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp,
                                                  std::make_shared<std::atomic<pid_t>>(kNoThreadId)));
}

Task<> DirectoryRefresher::walk_path(std::string path, Event& finished) {
  helper_thread_id_ = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
  std::ignore =
      co_await kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp, helper_thread_id_);
  finished.set();
}

}  // namespace ridge
