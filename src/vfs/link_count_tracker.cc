#include "vfs/link_count_tracker.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/task_group.h"

namespace ridge {
namespace {

// The first refresh of a mount needs the root's lock, which the caller may hold.
constexpr Duration kRefreshTimeout = 1s;

}  // namespace

void LinkCountTracker::record_name(const Link& link, const Attributes& attributes) {
  named_files_.insert(hash_name(link.directory_id, link.name), {attributes.inode_id, attributes.link_count});
  if (attributes.link_count > 1) link_counts_.insert(attributes.inode_id, attributes.link_count);
}

void LinkCountTracker::record_request(pid_t thread_id) {
  const std::shared_ptr<Removal>* removal = removals_by_thread_.find(thread_id);
  if (removal == nullptr) return;
  (*removal)->applied.set();
  removals_by_thread_.erase(thread_id);
}

std::shared_ptr<LinkCountTracker::Removal> LinkCountTracker::begin_removal(InodeId inode_id,
                                                                           uint32_t link_count,
                                                                           pid_t thread_id) {
  const auto removal = std::make_shared<Removal>(thread_id, link_count);
  removals_by_inode_.insert(inode_id, removal);
  removals_by_thread_.insert(thread_id, removal);
  return removal;
}

Task<Status> LinkCountTracker::run_removal(Link link, pid_t thread_id, Task<Result<RemoveReply>> change) {
  const NamedFile* named_file = named_files_.find(hash_name(link.directory_id, link.name));
  const NamedFile file = named_file == nullptr ? NamedFile() : *named_file;
  std::shared_ptr<Removal> removal;
  if (const uint32_t* link_count = link_counts_.find(file.inode_id))
    removal = begin_removal(file.inode_id, *link_count, thread_id);
  const absl::Cleanup finish_removal = [&] {
    if (removal != nullptr) removal->answered.set();
  };
  RIDGE_CO_ASSIGN(const RemoveReply reply, co_await change);
  forget_name(link);
  if (file.link_count != 1 || file.inode_id == reply.unnamed_inode_id) co_return {};
  const Result<InodeReply> inode = co_await names_.get_inode({.is_prechecked = true}, file.inode_id);
  if (!inode || inode->attributes.link_count == 0) co_return {};
  if (removal == nullptr) removal = begin_removal(file.inode_id, 0, thread_id);
  removal->link_count = UINT32_MAX;
  co_await with_timeout(kRefreshTimeout, refresher_.refresh_inode(file.inode_id));
  co_return {};
}

std::shared_ptr<LinkCountTracker::Removal> LinkCountTracker::find_removal(
    const Attributes& attributes) const {
  const std::shared_ptr<Removal>* removal = removals_by_inode_.find(attributes.inode_id);
  const bool is_pending = removal != nullptr && !(*removal)->applied.is_set() && attributes.link_count > 0 &&
                          attributes.link_count < (*removal)->link_count;
  return is_pending ? *removal : nullptr;
}

Task<> LinkCountTracker::observe_caller(std::shared_ptr<Removal> removal) {
  co_await removal->answered.wait();
  co_await inspector_.wait_for_call_return(removal->thread_id);
  removal->applied.set();
}

Task<bool> LinkCountTracker::wait_for_decrement(const Attributes& attributes) {
  const std::shared_ptr<Removal> removal = find_removal(attributes);
  if (removal == nullptr) co_return false;
  TaskGroup observer;
  observer.spawn(observe_caller(removal));
  co_await removal->applied.wait();
  co_return true;
}

uint32_t LinkCountTracker::get_safe_link_count(const Attributes& attributes) const {
  return attributes.link_count + (find_removal(attributes) == nullptr ? 0 : 1);
}

}  // namespace ridge
