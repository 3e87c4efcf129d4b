#include "vfs/directory_refresher.h"

#include <absl/cleanup/cleanup.h>

#include "base/simulation_hooks.h"
#include "vfs/inode_refresher.h"

namespace ridge {
namespace {

// The intervals are counted, so that a pause of the mount does not end a wait.
constexpr Duration kWaitInterval = 100ms;
// The lookup of an ancestor that the kernel has invalidated waits for a lock, which the caller may hold.
constexpr int kMaxLookupWaitCount = 100;
// After that another rename has the mutex, which also prevents a move. It may be waiting for the caller.
constexpr int kMaxMutexWaitCount = 10;

Task<> wait_for_event(Event& event, int max_wait_count) {
  for (int count = 0; count < max_wait_count; ++count) {
    if (co_await event.wait_until(get_time() + kWaitInterval)) break;
  }
}

}  // namespace

Task<bool> DirectoryRefresher::refresh_node(NodeId node_id, pid_t thread_id) {
  if (!nodes_.find_pending_change(node_id) || RIDGE_IS_BUG_PLANTED("directory-permissions-not-refreshed"))
    co_return true;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const std::optional<DirectoryNodes::PendingChange> change = nodes_.find_pending_change(node_id);
  if (!change) co_return true;
  // The kernel applies the reply to a setattr whenever its caller runs again, and discards all older ones.
  const bool is_same_thread = change->setattr_thread_id == thread_id;
  if (change->setattr_thread_id != 0 && !is_same_thread)
    co_await inspector_.wait_for_preempted_threads({change->setattr_thread_id});
  bool is_refreshed = is_same_thread && change->is_from_setattr;
  if (auto path = is_refreshed ? std::nullopt : nodes_.find_path(node_id)) {
    RIDGE_RECORD_BRANCH("directory permissions refreshed");
    is_refreshed = co_await walk_path(*path + "/./.");
  }
  nodes_.finish_change(node_id, change->number);
  co_return is_refreshed;
}

Task<> DirectoryRefresher::refresh_unreachable_node(NodeId node_id) {
  if (RIDGE_IS_BUG_PLANTED("unreachable-directory-not-refreshed")) co_return;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const std::string path = hidden_path_ + "directory";
  {
    unreachable_node_id_ = node_id;
    const absl::Cleanup finish_refresh = [this] {
      unreachable_node_id_.reset();
      refresh_finished_.notify_all();
    };
    co_await probe_rename_mutex();
    // The rename has failed, as it does on a read-only mount.
    if (!rename_) co_return;
    RIDGE_RECORD_BRANCH("unreachable directory refreshed");
    if (!co_await walk_path(path)) co_return;
  }
  // The kernel had no entry of the node any more, or the other rename has just ended. The second lookup
  // fails, which invalidates the hidden entry.
  if (nodes_.find_attributes(node_id) != nullptr) nodes_.retire_node(node_id);
  co_await walk_path(path);
}

Task<bool> DirectoryRefresher::probe_rename_mutex() {
  const std::shared_ptr<Rename> rename = rename_ ? rename_ : std::make_shared<Rename>();
  if (!std::exchange(rename_, rename)) tasks_.spawn(run_rename(rename));
  co_await wait_for_event(rename->locked_or_failed, kMaxMutexWaitCount);
  // A timeout counts as a failure for later probes too. Their waits would add up to the mailbox's timeout.
  rename->locked_or_failed.set();
  co_return rename->has_locked;
}

Task<> DirectoryRefresher::run_rename(std::shared_ptr<Rename> rename) {
  const std::string path = hidden_path_ + "rename";
  std::ignore =
      co_await kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kRename, rename->thread_id);
  if (rename_ == rename) rename_.reset();
  rename->locked_or_failed.set();
}

Task<Result<NodeId>> DirectoryRefresher::handle_hidden_lookup(pid_t thread_id, NodeLink link) {
  if (*helper_thread_id_ == thread_id) {
    if (!unreachable_node_id_ || nodes_.find_attributes(*unreachable_node_id_) == nullptr)
      co_return make_not_found_error(link.name);
    nodes_.add_reference(*unreachable_node_id_);
    co_return *unreachable_node_id_;
  }
  if (!kRenameSourcePath.ends_with(link.name)) {
    const NodeId node_id = nodes_.add_reference(link, InodeRefresher::kDirectoryId);
    nodes_.record_cached_attributes(node_id, InodeRefresher::get_directory_attributes());
    co_return node_id;
  }
  // The kernel looks up the source after it has locked the mutex.
  const std::shared_ptr<Rename> rename = rename_;
  rename->has_locked = true;
  rename->locked_or_failed.set();
  while (unreachable_node_id_) co_await refresh_finished_.wait();
  if (rename_ == rename) rename_.reset();
  co_return make_not_found_error(link.name);
}

Task<> DirectoryRefresher::look_up_root() {
  const std::string path = "././.";
  co_await with_timeout(kMaxLookupWaitCount * kWaitInterval,
                        kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp,
                                                  std::make_shared<std::atomic<pid_t>>(kNoThreadId)));
}

Task<bool> DirectoryRefresher::walk_path(std::string path) {
  helper_thread_id_ = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
  std::optional<Result<CachedAttributes>> result;
  Event finished;
  TaskGroup walk;
  walk.spawn(store_result(
      kernel_cache_.access_path(HelperPool::kRefresh, path, PathAccess::kLookUp, helper_thread_id_), result,
      &finished));
  co_await wait_for_event(finished, kMaxLookupWaitCount);
  co_return result && result->has_value();
}

}  // namespace ridge
