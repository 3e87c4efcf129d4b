#include "vfs/path_renewer.h"

#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kMinRenewalInterval = 300ms;
// The path may no longer lead through a shard that does not answer.
constexpr Duration kRenewalTimeout = 100ms;

}  // namespace

Task<> PathRenewer::renew_path(pid_t thread_id, Credentials credentials) {
  const TimePoint* renewal_time = renewal_times_.find(thread_id);
  if (renewal_time != nullptr && get_time() < *renewal_time + kMinRenewalInterval) co_return;
  renewal_times_.insert(thread_id, get_time());
  if (std::optional<PathCall> call = co_await inspector_.inspect_path_call(thread_id);
      call && call->path.mount_root.empty())
    co_await with_timeout(kRenewalTimeout, send_requests(std::move(credentials), std::move(call->path)));
}

Task<> PathRenewer::send_requests(Credentials credentials, PathCall::Path path) {
  std::vector<InodeId> directory_ids{path.start_id};
  for (size_t index = 0; index + 1 < path.components.size(); ++index) {
    const std::optional<InodeId> inode_id =
        names_.get_directories().find_directory(directory_ids.back(), path.components[index].name);
    if (!inode_id) break;
    directory_ids.push_back(*inode_id);
  }
  std::vector<Task<Result<InodeReply>>> requests;
  for (const InodeId inode_id : directory_ids) {
    if (names_.get_leases().find_permissions(inode_id) == nullptr)
      requests.push_back(names_.get_inode(credentials, inode_id));
  }
  if (requests.size() <= 1) co_return;
  co_await when_all(std::exchange(requests, {}));
  // Those replies have made the leases on the names valid again, unless they have ended.
  for (size_t index = 0; index + 1 < directory_ids.size(); ++index)
    requests.push_back(names_.lookup_entry(credentials, directory_ids[index], path.components[index].name));
  co_await when_all(std::move(requests));
}

}  // namespace ridge
