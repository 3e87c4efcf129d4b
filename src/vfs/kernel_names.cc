#include "vfs/kernel_names.h"

#include <ranges>

#include "base/simulation_hooks.h"
#include "protocol/partitioning.h"
#include "vfs/kernel_channel.h"

namespace ridge {
namespace {

constexpr Duration kBatchInterval = 100ms;
// The kernel rounds a timeout up to its ticks, and uses a name during the last one too.
constexpr Duration kTickAllowance = 25ms;
// An older batch that has not expired is outdated, because its leases may end without a recall.
constexpr Duration kMaxBatchAge = 400ms;
// A request arrives within this many intervals of a running mount.
constexpr int kRecentIntervalCount = 5;
constexpr size_t kMaxBatchNameCount = 4096;
constexpr Duration kSuspensionTime = 2s;

static_assert(kMaxBatchAge + kLeasedReplyDelay + kLeasedAttributeTimeout + kTickAllowance <=
              kMinLeaseGraceTime);

}  // namespace

KernelNames::Batch& KernelNames::get_open_batch() {
  if (batches_.empty() || batches_.back().closed.is_set() ||
      get_time() >= batches_.back().start_time + kBatchInterval) {
    batches_.emplace_back().start_time = get_time();
    ++last_number_;
    tasks_.spawn(expire_batch(std::prev(batches_.end())));
  }
  return batches_.back();
}

// A timeout starts only when the thread runs after its reply.
Task<> KernelNames::expire_batch(std::list<Batch>::iterator batch) {
  co_await batch->closed.wait_until(batch->start_time + kBatchInterval);
  batch->closed.set();
  co_await yield_now();
  co_await inspector_.wait_for_preempted_threads({batch->thread_ids.begin(), batch->thread_ids.end()});
  co_await sleep_for(kLeasedNameTimeout + kTickAllowance);
  while (batch != batches_.begin()) {
    const std::shared_ptr<Event> earlier_expiry = batches_.front().expired;
    co_await earlier_expiry->wait();
  }
  batch->expired->set();
  batches_.pop_front();
  if (batches_.empty()) updates_.clear();
  for (int count = 0; count < kRecentIntervalCount; ++count) co_await sleep_for(kBatchInterval);
  ++first_recent_number_;
}

bool KernelNames::may_add_name(pid_t thread_id, InodeId directory_id, bool is_directory) {
  const TimePoint start_time = get_time() - kSuspensionTime;
  const TimePoint* change_time = own_change_times_.find(directory_id);
  if ((change_time != nullptr && *change_time > start_time) ||
      (!is_directory && last_wait_time_ > start_time) || has_outdated_names(directory_id))
    return false;
  if (observable_threads_.find(thread_id) == nullptr)
    observable_threads_.insert(thread_id, inspector_.can_observe_preemption(thread_id));
  return *observable_threads_.find(thread_id);
}

bool KernelNames::add_name(Reply reply, const NodeLink& link, InodeId directory_id,
                           const Attributes* attributes) {
  const bool is_directory = attributes != nullptr && attributes->type == FileType::kDirectory;
  if (!may_add_name(reply.thread_id, directory_id, is_directory)) return false;
  Batch& batch = get_open_batch();
  if (batch.name_count == kMaxBatchNameCount) return false;
  Directory& directory = batch.directories.try_emplace(directory_id, Directory{link.parent_id}).first->second;
  if (directory.node_id != link.parent_id) return false;
  const uint64_t hash = hash_name(directory_id, link.name);
  directory.is_outdated.try_emplace(hash, false);
  (attributes != nullptr ? directory.has_present_names : directory.has_absent_names) = true;
  if (attributes != nullptr) {
    batch.names[{attributes->inode_id, is_directory ? LeaseKind::kPermissions : LeaseKind::kInode}].push_back(
        {directory_id, hash});
  }
  ++batch.name_count;
  batch.start_time = std::min(batch.start_time, reply.check_time);
  batch.thread_ids.insert(reply.thread_id);
  return true;
}

void KernelNames::record_request(pid_t thread_id) {
  if (batches_.empty()) return;
  batches_.back().thread_ids.erase(thread_id);
  apply_updates(thread_id);
}

bool KernelNames::mark_as_outdated(Batch& batch, NameKey key) {
  const auto directory = batch.directories.find(key.first);
  if (directory == batch.directories.end()) return false;
  const auto name = directory->second.is_outdated.find(key.second);
  if (name == directory->second.is_outdated.end()) return false;
  if (!std::exchange(name->second, true)) ++directory->second.outdated_count;
  return true;
}

KernelNames::DirectoryIds KernelNames::handle_recall(LeaseKey key) {
  DirectoryIds directory_ids;
  for (Batch& batch : batches_) {
    if (const auto entry = batch.directories.find(key.inode_id); entry != batch.directories.end()) {
      Directory& directory = entry->second;
      if ((key.kind == LeaseKind::kPresentNames && directory.has_present_names) ||
          (key.kind == LeaseKind::kAbsentNames && directory.has_absent_names)) {
        directory.is_recalled = batch.has_recall = true;
        directory_ids.push_back(key.inode_id);
      }
    }
    if (const auto entry = batch.names.find(key); entry != batch.names.end()) {
      for (const NameKey& name : entry->second) {
        if (mark_as_outdated(batch, name)) directory_ids.push_back(name.first);
      }
    }
  }
  // The shard grants this lease again at once, and each of its recalls would make the parent wait.
  if (key.kind == LeaseKind::kPermissions) {
    for (const InodeId directory_id : directory_ids) own_change_times_.insert(directory_id, get_time());
  }
  return directory_ids;
}

KernelNames::DirectoryIds KernelNames::handle_own_change(const Link& link) {
  own_change_times_.insert(link.directory_id, get_time());
  DirectoryIds directory_ids;
  for (Batch& batch : batches_) {
    if (mark_as_outdated(batch, {link.directory_id, hash_name(link.directory_id, link.name)}))
      directory_ids = {link.directory_id};
  }
  return directory_ids;
}

KernelNames::DirectoryIds KernelNames::handle_rename(pid_t thread_id, const Link& source,
                                                     InodeId new_directory_id) {
  if (handle_own_change(source).empty()) return {};
  Batch& batch = get_open_batch();
  batch.directories[new_directory_id].is_recalled = batch.has_recall = true;
  batch.thread_ids.insert(thread_id);
  return {new_directory_id};
}

void KernelNames::expect_update(pid_t thread_id, NodeId node_id, const Link& link) {
  const NameKey key{link.directory_id, hash_name(link.directory_id, link.name)};
  const auto has_name = [key](const Batch& batch) {
    const auto directory = batch.directories.find(key.first);
    return directory != batch.directories.end() && directory->second.is_outdated.contains(key.second);
  };
  if (std::ranges::none_of(batches_, has_name)) return;
  // No later reply may add the name again before the update removes it.
  own_change_times_.insert(link.directory_id, get_time());
  if (updates_.size() < kMaxBatchNameCount) updates_[thread_id].push_back({key, node_id});
}

void KernelNames::apply_updates(pid_t thread_id) {
  const auto entry = updates_.extract(thread_id);
  if (!entry) return;
  for (const auto& [key, node_id] : entry.mapped()) {
    for (Batch& batch : batches_) {
      const auto directory = batch.directories.find(key.first);
      if (directory == batch.directories.end() || directory->second.node_id != node_id) continue;
      const auto name = directory->second.is_outdated.find(key.second);
      if (name == directory->second.is_outdated.end()) continue;
      if (name->second) --directory->second.outdated_count;
      directory->second.is_outdated.erase(name);
    }
  }
}

bool KernelNames::is_outdated(const Batch& batch, const Directory& directory) {
  return directory.is_recalled || directory.outdated_count > 0 ||
         get_time() > batch.start_time + kMaxBatchAge;
}

bool KernelNames::has_names(InodeId directory_id) const {
  return std::ranges::any_of(batches_,
                             [&](const Batch& batch) { return batch.directories.contains(directory_id); });
}

bool KernelNames::has_outdated_names(InodeId directory_id) const {
  return std::ranges::any_of(batches_, [&](const Batch& batch) {
    const auto entry = batch.directories.find(directory_id);
    return entry != batch.directories.end() && is_outdated(batch, entry->second);
  });
}

std::shared_ptr<Event> KernelNames::find_recalled_names_expiry() const {
  for (const Batch& batch : std::views::reverse(batches_)) {
    if (batch.has_recall || get_time() > batch.start_time + kMaxBatchAge) return batch.expired;
  }
  return nullptr;
}

Task<> KernelNames::wait_for_outdated_names(InodeId directory_id) {
  if (RIDGE_IS_BUG_PLANTED("kernel-uses-recalled-names")) co_return;
  for (Backoff backoff(200us, 5ms); has_outdated_names(directory_id); co_await backoff.wait()) {
    RIDGE_RECORD_BRANCH("getattr waited for outdated names");
    if (batches_.back().directories.contains(directory_id)) batches_.back().closed.set();
    last_wait_time_ = get_time();
    std::vector<pid_t> ended_ids;
    for (const auto& [thread_id, updates] : updates_) {
      if (inspector_.has_thread_ended(thread_id)) ended_ids.push_back(thread_id);
    }
    for (const pid_t thread_id : ended_ids) apply_updates(thread_id);
  }
}

Task<> KernelNames::wait_for_all_names() {
  if (batches_.empty()) co_return;
  batches_.back().closed.set();
  const std::shared_ptr<Event> expired = batches_.back().expired;
  co_await expired->wait();
}

}  // namespace ridge
