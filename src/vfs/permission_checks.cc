#include "vfs/permission_checks.h"

namespace ridge {

Task<bool> PermissionCheckDetector::is_permission_check(pid_t thread_id, std::string name) {
  if (!co_await inspector_.may_return_times(thread_id)) co_return true;
  const std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread_id);
  if (!call) co_return false;
  if (const auto entry = symlink_calls_.find(thread_id); entry != symlink_calls_.end()) {
    if (!entry->second) entry->second = call;
    if (entry->second == call) co_return false;
    symlink_calls_.erase(entry);
  }
  co_return !call->path.components.empty() && call->path.components.back().name != name;
}

void PermissionCheckDetector::record_readlink(pid_t thread_id) {
  constexpr size_t kMinSweepInterval = 256;
  if (symlink_calls_.size() >= max_thread_count_) {
    absl::erase_if(symlink_calls_,
                   [this](const auto& entry) { return inspector_.has_thread_ended(entry.first); });
    max_thread_count_ = 2 * symlink_calls_.size() + kMinSweepInterval;
  }
  symlink_calls_[thread_id].reset();
}

}  // namespace ridge
