#include "fuse/fence_finder.h"

#include <unistd.h>

#include <filesystem>
#include <future>

#include "fuse/system_call.h"

namespace ridge {
namespace {

// Far below the session timeout.
constexpr Duration kCacheTime = 1s;
// These bound the time for which one process blocks the event loop.
constexpr size_t kMaxDescriptorCount = 4096;
constexpr Duration kPollInterval = 100ms;
constexpr int kMaxPollCount = 10;
// All reads together may block it for this burst, and then for a tenth of the time.
constexpr Duration kMaxBurstTime = 1500ms;
constexpr int kBudgetDivisor = 10;
constexpr Duration kTimeoutCacheTime = 10s;
constexpr Duration kLostLockSearchInterval = 10s;
// A process that hangs on another file system must not prevent the start of the mount.
constexpr Duration kMappingSearchTimeout = 10s;

bool has_ended(pid_t process_id) {
  return process_id != 0 && (::getpgid(process_id) < 0 || is_exiting(process_id));
}

}  // namespace

// A read of /proc can wait for a call of that process, which waits for the event loop. Returns nullopt then.
template <typename Value>
std::optional<Value> FenceFinder::run_proc_read(std::function<Value()> function) {
  const auto start_time = std::chrono::steady_clock::now();
  std::packaged_task<Value()> read(std::move(function));
  std::future<Value> result = read.get_future();
  threads_.run_detached(std::move(read));
  std::optional<Value> value;
  // Unlike one timeout, the polls outlast a pause of the mount.
  for (int poll_count = 0; !value && poll_count < kMaxPollCount; ++poll_count) {
    if (result.wait_for(kPollInterval) == std::future_status::ready) value = result.get();
  }
  const auto blocked_time =
      std::min<Duration>(std::chrono::steady_clock::now() - start_time, kMaxPollCount * kPollInterval);
  budget_refill_time_ = std::max(budget_refill_time_, get_time()) + kBudgetDivisor * blocked_time;
  return value;
}

bool FenceFinder::has_read_budget() const {
  return budget_refill_time_ < get_time() + kBudgetDivisor * kMaxBurstTime;
}

Task<> FenceFinder::find_lost_locks(LockRecords records, bool includes_mappings) {
  LostLocks locks =
      co_await threads_.run(std::bind_front(&LockRecords::find_lost_locks, records, includes_mappings));
  lost_locks_ = std::move(locks.files);
  lost_lock_group_ids_ = std::move(locks.holder_group_ids);
}

Task<> FenceFinder::load_lost_locks(LockRecords records) {
  if (!records.has_earlier_records()) co_return;
  co_await find_lost_locks(records, /*includes_mappings=*/false);
  tasks_.spawn(update_lost_locks(std::move(records)));
  co_await mappings_searched_.wait_until(get_time() + kMappingSearchTimeout);
}

Task<> FenceFinder::update_lost_locks(LockRecords records) {
  while (true) {
    co_await find_lost_locks(records, /*includes_mappings=*/true);
    if (!mappings_searched_.is_set()) mappings_searched_.set();
    if (lost_locks_.empty()) co_return;
    co_await sleep_for(kLostLockSearchInterval);
  }
}

void FenceFinder::replace_ended_holders(pid_t group_id) {
  const auto is_ended_member = [group_id](const auto& holder) {
    return holder.second == group_id && has_ended(holder.first);
  };
  if (std::erase_if(lost_lock_group_ids_, is_ended_member) == 0) return;
  for (const pid_t process_id : list_process_ids()) {
    if (::getpgid(process_id) == group_id && get_open_files(process_id, process_id).has_lost_lock)
      lost_lock_group_ids_[process_id] = group_id;
  }
}

FenceFinder::Lineage FenceFinder::get_lineage(pid_t thread_id) {
  if (const Lineage* cached = lineages_.find(thread_id);
      cached != nullptr && get_time() < cached->expiry_time)
    return *cached;
  const std::vector<pid_t> process_ids = read_lineage(thread_id);
  Lineage lineage{.process_ids = process_ids, .expiry_time = get_time() + kCacheTime};
  if (thread_id != 0) lineage.group_id = ::getpgid(thread_id);
  for (size_t index = 0; index + 1 < process_ids.size() && lineage.orphan_id == 0; ++index) {
    const pid_t session_id = ::getsid(process_ids[index]);
    if (session_id == process_ids[index] || session_id == ::getsid(process_ids[index + 1])) continue;
    lineage.orphan_id = process_ids[index];
    lineage.orphan_group_id = ::getpgid(lineage.orphan_id);
  }
  lineages_.insert(thread_id, lineage);
  return lineage;
}

FenceFinder::OpenFiles FenceFinder::read_open_files(pid_t thread_id, const std::set<MountedFile>& lost_locks,
                                                    bool includes_mappings) {
  OpenFiles files;
  std::error_code error;
  size_t descriptor_count = 0;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", thread_id), error), end;
       !error && entry != end; entry.increment(error)) {
    if (++descriptor_count > kMaxDescriptorCount) return {.is_incomplete = true};
    const InodeId inode_id = read_descriptor_info(entry->path().string()).inode_id;
    if (get_shard_id(inode_id) != kRootShard) ++files.descriptor_counts[inode_id];
    if (const auto lock = lost_locks.lower_bound({inode_id, 0});
        lock != lost_locks.end() && lock->first == inode_id) {
      const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, entry->path().filename().string());
      const MountedFile file{inode_id, read_device_id(path)};
      if (!lost_locks.contains(file)) continue;
      return {.has_lost_lock = [file, path, info_path = entry->path().string()] {
        return read_descriptor_info(info_path).inode_id == file.first && read_device_id(path) == file.second;
      }};
    }
  }
  for (const MountedFile& file : includes_mappings ? list_mapped_files(thread_id) : std::set<MountedFile>()) {
    if (lost_locks.contains(file))
      return {.has_lost_lock = [file, thread_id] { return list_mapped_files(thread_id).contains(file); }};
  }
  files.is_denied = error == std::errc::permission_denied;
  return files;
}

const FenceFinder::OpenFiles& FenceFinder::get_open_files(pid_t process_id, pid_t thread_id) {
  static const OpenFiles unknown_files{.is_incomplete = true};
  const OpenFiles* cached = open_files_.find(process_id);
  if (cached != nullptr && get_time() < cached->expiry_time) return *cached;
  const bool is_former_holder = lost_lock_group_ids_.contains(process_id);
  if (!has_read_budget() && !is_former_holder) return cached != nullptr ? *cached : unknown_files;
  if (cached != nullptr && cached->has_lost_lock) {
    const TimePoint refill_time = budget_refill_time_;
    if (run_proc_read(cached->has_lost_lock).value_or(false)) {
      // The retries of a fenced process must not use up the budget of the others.
      budget_refill_time_ = refill_time;
      return *cached;
    }
  }
  const auto result =
      run_proc_read<OpenFiles>(std::bind_front(read_open_files, thread_id, lost_locks_, is_former_holder));
  OpenFiles files = result.value_or(OpenFiles{.is_incomplete = true});
  files.expiry_time = get_time() + (result ? kCacheTime : kTimeoutCacheTime);
  // This mount does not see the close of a descriptor of an ended mount.
  if (files.has_lost_lock) files.expiry_time = TimePoint::min();
  open_files_.insert(process_id, std::move(files));
  return *open_files_.find(process_id);
}

void FenceFinder::forget_descriptors(std::span<const pid_t> process_ids) {
  for (const pid_t process_id : process_ids) open_files_.erase(process_id);
}

bool FenceFinder::may_have_locked_descriptor(pid_t process_id, const OpenFiles& files, InodeId inode_id) {
  if (!files.own_handles) files.own_handles = list_own_handles_(process_id);
  size_t unlocked_count = 0;
  size_t unflushed_count = 0;
  for (auto [entry, end] = files.own_handles->equal_range(inode_id); entry != end; ++entry) {
    if (locks_.has_other_holder(inode_id, entry->second.handle_id, /*owner_id=*/0)) continue;
    ++unlocked_count;
    if (!entry->second.is_flushed) ++unflushed_count;
  }
  const size_t descriptor_count = files.descriptor_counts.at(inode_id);
  return descriptor_count > unlocked_count ||
         (descriptor_count > unflushed_count &&
          may_have_mapping(process_id, inode_id, /*must_be_writable=*/false));
}

std::vector<SessionFence> FenceFinder::list_fences(pid_t thread_id, bool is_change, bool is_write_back) {
  if (!has_fences()) return {};
  std::vector<SessionFence> all_fences = locks_.list_all_fences();
  const Lineage lineage = get_lineage(thread_id);
  std::vector<pid_t> holder_ids = lineage.process_ids;
  // Only its process group still links an orphan to its former ancestors.
  if (lineage.orphan_group_id > 0) {
    const auto may_be_former_ancestor = [&](pid_t holder_id) {
      const Lineage holder = get_lineage(holder_id);
      return holder.group_id == lineage.orphan_group_id &&
             std::ranges::count(holder.process_ids, lineage.orphan_id) == 0;
    };
    std::ranges::copy_if(locks_.list_holder_process_ids(), std::back_inserter(holder_ids),
                         may_be_former_ancestor);
    replace_ended_holders(lineage.orphan_group_id);
    for (const auto& [holder_id, group_id] : lost_lock_group_ids_) {
      if (may_be_former_ancestor(holder_id) && get_open_files(holder_id, holder_id).has_lost_lock)
        return {kLostFence};
    }
  }
  absl::btree_set<SessionFence> fences = locks_.list_fences(holder_ids);
  // The request of a killed thread can precede the close too.
  if (auto open_fences = locks_.list_fences(holder_ids, /*skips_closed_handles=*/true);
      !is_write_back && open_fences != fences && thread_id != 0 && !is_exiting(thread_id) &&
      ::getpgid(thread_id) >= 0)
    fences = std::move(open_fences);
  for (const pid_t process_id : lineage.process_ids) {
    if (process_id == 0 || (fences.size() == all_fences.size() && lost_locks_.empty())) break;
    const bool is_caller = process_id == lineage.process_ids.front();
    // The main thread of the caller's process may have ended.
    const OpenFiles& files = get_open_files(process_id, is_caller ? thread_id : process_id);
    if (files.has_lost_lock) return {kLostFence};
    // A user's mount can never read the descriptors of init.
    if (is_change && (files.is_incomplete || (files.is_denied && is_caller))) {
      if (files.is_incomplete && !lost_locks_.empty()) all_fences.push_back(kLostFence);
      return all_fences;
    }
    for (const auto& [inode_id, descriptor_count] : files.descriptor_counts) {
      absl::btree_set<SessionFence> file_fences;
      locks_.collect_file_fences(inode_id, file_fences);
      if (!std::ranges::includes(fences, file_fences) &&
          may_have_locked_descriptor(process_id, files, inode_id))
        fences.merge(file_fences);
    }
  }
  return {fences.begin(), fences.end()};
}

bool FenceFinder::may_have_mapping(pid_t process_id, InodeId inode_id, bool must_be_writable) {
  if (const auto* cached = mappings_.find({process_id, inode_id, must_be_writable});
      cached != nullptr && get_time() < cached->expiry_time)
    return cached->may_exist;
  if (!has_read_budget()) return false;
  const std::optional<bool> result =
      run_proc_read<bool>(std::bind_front(has_file_mapping, process_id, inode_id, must_be_writable));
  mappings_.insert({process_id, inode_id, must_be_writable},
                   {result.value_or(true), get_time() + (result ? kCacheTime : kTimeoutCacheTime)});
  return result.value_or(true);
}

std::vector<SessionFence> FenceFinder::list_mapping_fences(InodeId inode_id, pid_t opening_process_id) {
  if (!has_fences()) return {};
  const bool has_opener_ended = has_ended(opening_process_id);
  std::vector<pid_t> holder_ids = locks_.list_holder_process_ids();
  std::erase_if(holder_ids, [&](pid_t holder_id) {
    if (std::ranges::count(get_lineage(holder_id).process_ids, opening_process_id) > 0) return false;
    return !has_opener_ended || !may_have_mapping(holder_id, inode_id, /*must_be_writable=*/true);
  });
  std::vector<SessionFence> fences =
      list_fences(opening_process_id, /*is_change=*/false, /*is_write_back=*/true);
  std::ranges::copy(locks_.list_fences(holder_ids), std::back_inserter(fences));
  return fences;
}

}  // namespace ridge
