#include "vfs/link_count_tracker.h"

#include "protocol/partitioning.h"
#include "runtime/task_group.h"

namespace ridge {

void LinkCountTracker::record_name(const Link& link, const Attributes& attributes) {
  inode_ids_.insert(hash_name(link.directory_id, link.name), attributes.inode_id);
  if (attributes.link_count > 1) link_counts_.insert(attributes.inode_id, attributes.link_count);
}

void LinkCountTracker::record_request(pid_t thread_id) {
  const std::shared_ptr<Removal>* removal = removals_by_thread_.find(thread_id);
  if (removal == nullptr) return;
  (*removal)->applied.set();
  removals_by_thread_.erase(thread_id);
}

std::shared_ptr<LinkCountTracker::Removal> LinkCountTracker::begin_removal(const Link& link,
                                                                           pid_t thread_id) {
  const InodeId* inode_id = inode_ids_.find(hash_name(link.directory_id, link.name));
  const uint32_t* link_count = inode_id == nullptr ? nullptr : link_counts_.find(*inode_id);
  if (link_count == nullptr) return nullptr;
  const auto removal = std::make_shared<Removal>(thread_id, *link_count);
  removals_by_inode_.insert(*inode_id, removal);
  removals_by_thread_.insert(thread_id, removal);
  return removal;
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
