#include "fuse/page_cache.h"

#include "fuse/session.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

// Well within the time between the end of a content lease here and on its shard.
constexpr Duration kDropTimeout = 150ms;
constexpr size_t kMaxThreadCount = 64;
constexpr Duration kTruncationTimeout = 3s;
constexpr Duration kBlockedDropTimeout = 1500ms;

}  // namespace

PageCache::PageCache(Client& client, FuseSession& session, InodeRefresher& refresher, ThreadPool& threads)
    : session_(session),
      refresher_(refresher),
      threads_(threads),
      leases_(client.get_shard_caller(), client.get_namespace().get_leases(), *this) {}

std::shared_ptr<PageCache::File> PageCache::find_file(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

Task<Result<bool>> PageCache::add_file(const OpenFile& file, uint64_t recall_count_before_open,
                                       pid_t thread_id) {
  RIDGE_CO_ASSIGN(const bool has_changed,
                  co_await leases_.add_file(file.get_cached_attributes(), recall_count_before_open));
  std::shared_ptr<File>& state = files_[file.get_inode_id()];
  if (!state) state = std::make_shared<File>();
  ++state->handle_count;
  state->has_writable_handle |= file.is_writable();
  state->add_thread(thread_id);
  co_return has_changed;
}

void PageCache::File::add_thread(pid_t thread_id) {
  if (thread_ids.size() == kMaxThreadCount) thread_ids.erase(thread_ids.begin());
  thread_ids.insert(thread_id);
}

void PageCache::remove_file(InodeId inode_id) {
  leases_.remove_file(inode_id);
  if (--files_.at(inode_id)->handle_count == 0) files_.erase(inode_id);
}

// Pages are read only through a handle, and the open of the first handle has dropped all earlier ones.
bool PageCache::may_keep_pages(InodeId inode_id) const {
  const std::shared_ptr<File> file = find_file(inode_id);
  return file && file->has_pages && file->drop_mutex.get_used_count() == 0;
}

Task<Result<ByteChain>> PageCache::read_pages(OpenFile& file, ByteRange range, pid_t thread_id) {
  const InodeId inode_id = file.get_inode_id();
  const std::shared_ptr<File> state = find_file(inode_id);
  if (!state)
    co_return make_error(ErrorCode::kPermissionDenied, "inode {} is not open for reading", inode_id);
  const auto read = state->reads.emplace(state->reads.end(), range);
  const absl::Cleanup erase_read = [&] { state->reads.erase(read); };
  Backoff backoff(200us, 50ms);
  for (std::optional<TimePoint> truncation_deadline;;) {
    RIDGE_CO_ASSIGN(const uint64_t epoch, co_await leases_.wait_until_valid(inode_id));
    *read = {range};
    RIDGE_CO_ASSIGN(ByteChain data, co_await file.read(range.begin, range.size()));
    const uint64_t end_offset = range.begin + data.size();
    const SizeBounds bounds{data.empty() ? 0 : end_offset, end_offset < range.end ? end_offset : UINT64_MAX};
    // The kernel lowers its size after a short read only if no other reply has changed the inode meanwhile.
    if (bounds.has_padded_page() && co_await find_spliced_file_size(thread_id) > bounds.maximum) {
      if (!truncation_deadline) {
        truncation_deadline = get_time() + kTruncationTimeout;
        tasks_.spawn(refresh_size(inode_id));
      }
      if (get_time() >= *truncation_deadline)
        co_return make_error(ErrorCode::kInvalidArgument, "inode {} is being truncated", inode_id);
      co_await backoff.wait();
      continue;
    }
    if (!leases_.is_valid(inode_id, epoch) || read->is_outdated || read->min_replied_size < bounds.minimum ||
        read->max_replied_size > bounds.maximum) {
      continue;
    }
    state->has_pages = true;
    state->has_writable_reader |= file.is_writable();
    state->size_bounds = {std::max(state->size_bounds.minimum, bounds.minimum),
                          std::min(state->size_bounds.maximum, bounds.maximum)};
    state->add_thread(thread_id);
    co_return data;
  }
}

bool PageCache::File::record_replied_size(uint64_t size) {
  for (PageRead& read : reads) {
    read.min_replied_size = std::min(read.min_replied_size, size);
    read.max_replied_size = std::max(read.max_replied_size, size);
  }
  return !size_bounds.contains(size) || !dropping_size_bounds.contains(size);
}

Task<> PageCache::prepare_size_reply(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (file && file->record_replied_size(size)) co_await drop_pages(inode_id);
}

// A drop writes dirty pages back, and the kernel holds such writes until the reply to the truncation.
Task<> PageCache::prepare_truncation_reply(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file || !file->record_replied_size(size) || file->has_writable_reader) co_return;
  // A writable mapping can also dirty the pages that another handle has read.
  const auto dropped = std::make_shared<Event>();
  tasks_.spawn(drop_pages_and_notify(inode_id, dropped));
  co_await dropped->wait_until(get_time() + kBlockedDropTimeout);
}

Task<> PageCache::write_back_pages(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (file && file->has_writable_handle) co_await drop_pages(inode_id);
}

Task<> PageCache::drop_pages_and_notify(InodeId inode_id, std::shared_ptr<Event> dropped) {
  co_await drop_pages(inode_id);
  dropped->set();
}

// The kernel discards the attributes of a request that started before a notification. One without pages does
// not block.
Attributes PageCache::prepare_placeholder_reply(InodeId inode_id) {
  if (!session_.invalidate_attributes(inode_id)) refresher_.mark_size_as_uncertain(inode_id);
  return {.inode_id = inode_id, .mode = 0444, .link_count = 1};
}

Task<> PageCache::drop_pages(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return;
  const Semaphore::Permit permit = co_await file->drop_mutex.acquire();
  if (!std::exchange(file->has_pages, false) && file->reads.empty()) co_return;
  file->dropping_size_bounds = std::exchange(file->size_bounds, {});
  // An open is tried first, because a thread that waits for a locked page in a notification survives SIGKILL.
  std::optional<bool> is_dropped = co_await with_timeout(kDropTimeout, refresher_.drop_pages(inode_id));
  for (Duration timeout = kDropTimeout; is_dropped != true; timeout *= 2)
    is_dropped = co_await with_timeout(timeout, drop_unlocked_pages(inode_id, *file));
  // A splice takes the last page, and only then the size.
  if (file->dropping_size_bounds.has_padded_page())
    co_await wait_for_preempted_threads({file->thread_ids.begin(), file->thread_ids.end()});
  file->dropping_size_bounds = {};
}

// Skips the pages of the reads in progress, which may be waiting for the cluster. Those reads start again.
Task<bool> PageCache::drop_unlocked_pages(InodeId inode_id, File& file) {
  RangeList ranges = {{0, kMaxFileSize}};
  for (PageRead& read : file.reads) {
    read.is_outdated = true;
    ranges = subtract_ranges(ranges, {read.range});
  }
  TaskGroup notifications;
  for (const ByteRange range : ranges)
    notifications.spawn(threads_.run(session_.prepare_page_invalidation(inode_id, range)));
  co_await notifications.join();
  co_return true;
}

}  // namespace ridge
