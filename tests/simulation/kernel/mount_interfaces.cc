#include "simulation/kernel/mount_interfaces.h"

#include "simulation/cluster/hooks.h"

namespace ridge::kernel {
namespace {

constexpr Duration kWatchdogPollInterval = 20ms;

Task<Result<CachedAttributes>> make_helper_calls(Thread& thread, const std::string& path, PathAccess access) {
  if (access == PathAccess::kRename) {
    RIDGE_CO_TRY(co_await thread.rename(fmt::format("{}/{}", path, kRenameSourcePath),
                                        fmt::format("{}/{}", path, kRenameTargetPath)));
    co_return CachedAttributes();
  }
  std::optional<uint64_t> end_offset;
  const int open_count = access == PathAccess::kLookUp ? 0 : access == PathAccess::kWriteBackAndOpen ? 2 : 1;
  for (int index = 0; index < open_count; ++index) {
    RIDGE_CO_ASSIGN(File file,
                    co_await thread.open(path, access == PathAccess::kWriteBack ? kWriteBackFlag : O_RDONLY));
    if (access == PathAccess::kSeek) {
      const Result<uint64_t> offset = co_await thread.seek_to_end(file);
      end_offset = offset ? *offset : 0;
    }
    std::ignore = co_await thread.close(std::move(file));
  }
  if (open_count > 0 && !end_offset) co_return CachedAttributes();
  RIDGE_CO_ASSIGN(const Attributes attributes, co_await thread.stat(path, /*should_synchronize=*/false));
  co_return CachedAttributes{end_offset.value_or(attributes.size), attributes.modification_time,
                             attributes.access_time};
}

Task<> run_helper_thread(Kernel& kernel, std::string path, PathAccess access,
                         KernelCache::SharedThreadId thread_id,
                         std::shared_ptr<Result<CachedAttributes>> result) {
  Thread thread(kernel);
  *thread_id = thread.get_id();
  *result = co_await make_helper_calls(thread, path, access);
  *thread_id = kNoThreadId;
}

// fuse_reverse_inval_inode().
Task<> notify_invalidation(Kernel& kernel, NodeId node_id, ByteRange range) {
  const std::shared_ptr<Inode> inode = kernel.cache.find_inode(node_id);
  if (!inode) co_return;
  kernel.cache.invalidate_attributes(*inode);
  co_await inode->drop_pages(range);
}

// fuse_notify_store(), whose copy fails.
Task<> notify_size(Kernel& kernel, NodeId node_id, uint64_t size) {
  const std::shared_ptr<Inode> inode = kernel.cache.find_inode(node_id);
  if (!inode) co_return;
  if (size > inode->attributes.size) kernel.cache.raise_size(*inode, size);
  const uint64_t offset = (size - 1) / ::getpagesize() * ::getpagesize();
  while (inode->pages.contains(offset) && !inode->pages.at(offset)) co_await inode->page_unlocked.wait();
}

Task<> run_in_pool(Kernel& kernel, Semaphore& pool, Task<> job) {
  const Semaphore::Permit permit = co_await pool.acquire();
  co_await sleep_for(kernel.draw_wake_up_delay());
  co_await job;
}

}  // namespace

Task<> SimulatedKernelCache::run_job(HelperPool pool, Task<> job) {
  Semaphore& threads = pool == HelperPool::kRefresh ? kernel_.refresh_threads : kernel_.notification_threads;
  const std::shared_ptr<Event> finished = kernel_.start_task(run_in_pool(kernel_, threads, std::move(job)));
  co_await finished->wait();
}

Task<Result<CachedAttributes>> SimulatedKernelCache::run_access(HelperPool pool, std::string path,
                                                                PathAccess access, SharedThreadId thread_id) {
  const auto result = std::make_shared<Result<CachedAttributes>>();
  co_await run_job(pool, run_helper_thread(kernel_, std::move(path), access, std::move(thread_id), result));
  co_return *result;
}

bool SimulatedKernelCache::invalidate_attributes(InodeId inode_id) {
  const std::shared_ptr<Inode> inode = kernel_.cache.find_inode(to_integer(inode_id));
  if (inode) kernel_.cache.invalidate_attributes(*inode);
  return inode != nullptr;
}

Task<> SimulatedKernelCache::invalidate_pages(InodeId inode_id, ByteRange range) {
  return run_job(HelperPool::kNotification, notify_invalidation(kernel_, to_integer(inode_id), range));
}

Task<> SimulatedKernelCache::raise_size(InodeId inode_id, uint64_t size) {
  return run_job(HelperPool::kNotification, notify_size(kernel_, to_integer(inode_id), size));
}

SystemCall SimulatedInspector::get_call(pid_t thread_id) const {
  const auto entry = kernel_.threads.find(thread_id);
  return may_inspect_calls_ && entry != kernel_.threads.end() ? entry->second->get_system_call()
                                                              : SystemCall();
}

Task<CreateCall> SimulatedInspector::inspect_create_call(pid_t thread_id) {
  const SystemCall call = get_call(thread_id);
  if (call.kind == kOpen && (call.open_flags & O_CREAT) != 0) co_return {.open_flags = call.open_flags};
  co_return {.has_unknown_flags = !may_inspect_calls_};
}

Task<> SimulatedInspector::wait_for_preempted_threads(std::vector<pid_t> thread_ids) {
  for (const pid_t thread_id : thread_ids) {
    // The first wait lets the kernel's process take a reply that was just sent.
    do {
      co_await sleep_for(200us);
    } while (!has_thread_ended(thread_id) && kernel_.threads.at(thread_id)->is_preempted());
  }
}

// Each page has its own invalidation, because a locked one must not delay the others.
Task<> SimulatedWatchdog::watch_deadline(Kernel& kernel, const SimulatedClock& clock,
                                         std::shared_ptr<State> state) {
  const uint64_t page_size = ::getpagesize();
  for (TimePoint handled_deadline;; co_await sleep_for(kWatchdogPollInterval)) {
    if (clock.get_time() < state->deadline ||
        std::exchange(handled_deadline, state->deadline) == state->deadline)
      continue;
    increment_counter("kernel: drop by the watchdog");
    for (const auto& [node_id, end_offset] : state->end_offsets) {
      for (uint64_t offset = 0; offset < end_offset; offset += page_size)
        kernel.start_task(notify_invalidation(kernel, node_id, {offset, offset + page_size}));
    }
  }
}

}  // namespace ridge::kernel
