#include "vfs/page_cache.h"

#include <unistd.h>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// Well within the time between the end of a content lease here and on its shard.
constexpr Duration kDropTimeout = 150ms;
constexpr Duration kWatchdogRenewalInterval = 100ms;
constexpr size_t kMaxThreadCount = 64;
constexpr Duration kTruncationTimeout = 3s;
constexpr Duration kBlockedDropTimeout = 1500ms;
constexpr Duration kRefreshTimeout = 5s;
constexpr Duration kRefreshRetryDelay = 500ms;
constexpr Duration kInodeLockTimeout = 1s;
constexpr Duration kWriteBackTimeout = 10s;
constexpr size_t kMaxReadRangeCount = 256;
constexpr size_t kMaxSizeRangeCount = 256;
constexpr uint64_t kMaxSplicedSnapshotBytes = 32 * kMiB;  // Of each file.
constexpr uint64_t kSnapshotMemoryDivisor = 8;            // Of the host's memory, for all files.
// A write-back with more changed ranges than one in this many bytes is merged with the file's bytes.
constexpr uint64_t kMinBytesPerRange = 128;
constexpr Duration kMergeTimeout = 5s;

}  // namespace

PageCache::PageCache(Client& client, KernelCache& kernel_cache, CallerInspector& inspector,
                     InodeRefresher& refresher, PageWatchdog& watchdog)
    : client_(client),
      kernel_cache_(kernel_cache),
      inspector_(inspector),
      refresher_(refresher),
      watchdog_(watchdog),
      leases_(client.get_shard_caller(), client.get_namespace().get_leases(), *this) {
  client_.set_discard_handler(
      [this](InodeId inode_id) { tasks_.spawn(invalidate_discarded_pages(inode_id)); });
  tasks_.spawn(renew_watchdog_deadline());
}

PageCache::~PageCache() { client_.set_discard_handler(nullptr); }

Task<Result<bool>> PageCache::add_file(const OpenFile& file, uint64_t recall_count_before_open,
                                       pid_t thread_id, bool is_read_write) {
  const InodeId inode_id = file.get_inode_id();
  const WriteAccess access = file.is_writable() ? WriteAccess::kWrite : WriteAccess::kNone;
  RIDGE_CO_ASSIGN(const bool has_changed,
                  co_await leases_.add_file(file.get_cached_attributes(), recall_count_before_open, access,
                                            file.get_open_lease()));
  std::shared_ptr<CachedPages>& state = inodes_.find_or_add(inode_id).pages;
  if (!state) {
    state = std::make_shared<CachedPages>();
    state->page_generation = file.get_cached_attributes().data_generation;
    ++open_file_count_;
  }
  ++state->handle_count;
  if (file.is_writable()) ++state->writable_handle_count;
  state->has_writer |= file.is_writable();
  state->has_writable_handle |= is_read_write;
  if (is_read_write && state->has_pages) mapped_inode_ids_.insert(inode_id);
  state->add_thread(thread_id);
  state->add_possible_size(file.get_cached_attributes().size);
  co_return has_changed;
}

bool CachedPages::is_possible_size(uint64_t size) const {
  return !intersect_ranges(possible_sizes, {{size, size + 1}}).empty();
}

void CachedPages::add_possible_sizes(ByteRange sizes) {
  min_recent_size = std::min(min_recent_size, sizes.begin);
  possible_sizes = unite_ranges(possible_sizes, {sizes});
  if (sizes.begin <= write_end) {
    possible_sizes = unite_ranges(possible_sizes, {{write_end, write_end + 1}});
    is_write_end_inferred = false;
  }
  if (possible_sizes.size() > kMaxSizeRangeCount) possible_sizes = fill_gaps(possible_sizes, kMaxFileSize);
}

void PageCache::record_possible_sizes(InodeId inode_id, ByteRange sizes) {
  if (const std::shared_ptr<CachedPages> file = find_file(inode_id)) file->add_possible_sizes(sizes);
}

// An append holds the inode's lock from the choice of its offset, so a later one starts after `range`.
bool PageCache::record_write_request(InodeId inode_id, ByteRange range) {
  forced_sizes_.record_locked_request(inode_id);
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file) return true;
  const bool may_be_append = file->is_possible_size(range.begin);
  // Only further requests of the failed call could start at its end, and they precede this one. Without this,
  // each write of a sequential overwrite would start at a possible size.
  if (std::exchange(file->has_failed_overwrite, false) && file->is_write_end_inferred && !may_be_append &&
      file->possible_sizes.back().end > file->write_end + 1)
    file->possible_sizes = subtract_ranges(file->possible_sizes, {{file->write_end, file->write_end + 1}});
  const bool was_end_possible = file->is_possible_size(range.end);
  file->write_end = range.end;
  record_minimum_size(inode_id, range.end);
  file->is_write_end_inferred = !was_end_possible;
  if (file->next_write_event) std::exchange(file->next_write_event, nullptr)->set();
  return may_be_append;
}

void PageCache::record_failed_overwrite(InodeId inode_id, uint64_t end_offset) {
  if (const std::shared_ptr<CachedPages> file = find_file(inode_id); file && file->write_end == end_offset)
    file->has_failed_overwrite = true;
}

std::shared_ptr<Event> PageCache::get_next_write_event(InodeId inode_id) {
  std::shared_ptr<Event>& event = find_file(inode_id)->next_write_event;
  if (!event) event = std::make_shared<Event>();
  return event;
}

void PageCache::record_minimum_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || file->possible_sizes.front().begin >= size) return;
  file->possible_sizes = subtract_ranges(file->possible_sizes, {{0, size}});
  file->add_possible_size(size);
}

std::shared_ptr<CachedPages> PageCache::begin_locked_request(InodeId inode_id) {
  std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (file && ++file->locked_request_count == 1) file->lock_state_changed.notify_all();
  return file;
}

void CachedPages::add_thread(pid_t thread_id) {
  if (thread_ids.size() == kMaxThreadCount) thread_ids.erase(thread_ids.begin());
  thread_ids.insert(thread_id);
}

void PageCache::remove_file(InodeId inode_id, bool is_writable) {
  leases_.remove_file(inode_id, is_writable);
  std::shared_ptr<CachedPages>& file = inodes_.find(inode_id)->pages;
  if (is_writable) --file->writable_handle_count;
  if (--file->handle_count > 0) return;
  file = nullptr;
  --open_file_count_;
  mapped_inode_ids_.erase(inode_id);
  if (const auto entry = watchdog_indexes_.extract(inode_id)) watchdog_.remove_file(entry.mapped());
}

Status PageCache::add_pages_to_watchdog(InodeId inode_id, uint64_t end_offset) {
  if (!watchdog_indexes_.contains(inode_id)) {
    RIDGE_ASSIGN(const size_t index, watchdog_.add_file(inode_id));
    watchdog_indexes_[inode_id] = index;
    watchdog_.set_deadline(
        std::min(watchdog_.get_deadline(), compute_watchdog_deadline(inode_id, get_time())));
    watchdog_file_added_.notify_all();
  }
  if (!RIDGE_IS_BUG_PLANTED("paused-mount-keeps-pages"))
    watchdog_.record_pages(watchdog_indexes_.at(inode_id), end_offset);
  return {};
}

TimePoint PageCache::compute_watchdog_deadline(InodeId inode_id, TimePoint now) {
  return std::max(leases_.get_expiry_time(inode_id), now + kWatchdogTimeout);
}

Task<> PageCache::renew_watchdog_deadline() {
  for (;; co_await sleep_for(kWatchdogRenewalInterval)) {
    watchdog_.restart_ended_process();
    const TimePoint now = get_time();
    TimePoint deadline = TimePoint::max();
    for (const auto& [inode_id, index] : watchdog_indexes_)
      deadline = std::min(deadline, compute_watchdog_deadline(inode_id, now));
    watchdog_.set_deadline(deadline);
    if (watchdog_indexes_.empty()) co_await watchdog_file_added_.wait();
  }
}

// Pages are read only through a handle, and the open of the first handle has dropped all earlier ones.
bool PageCache::may_keep_pages(InodeId inode_id) const {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  return file && file->has_started_page_read && file->drop_mutex.get_used_count() == 0;
}

Task<Result<ByteChain>> PageCache::read_pages(OpenFile& file, ByteRange range, pid_t thread_id,
                                              bool is_spliced) {
  const InodeId inode_id = file.get_inode_id();
  const std::shared_ptr<CachedPages> state = find_file(inode_id);
  if (!state)
    co_return make_error(ErrorCode::kPermissionDenied, "inode {} is not open for reading", inode_id);
  const auto read = state->reads.emplace(state->reads.end(), range);
  const absl::Cleanup erase_read = [&] { state->reads.erase(read); };
  state->has_started_page_read = true;
  if (const uint64_t size = state->unconfirmed_size; size > 0 && state->has_writable_handle) {
    co_await with_timeout(kRefreshTimeout,
                          wait_for_kernel_size(inode_id, std::min(size, file.get_cached_attributes().size)));
    state->unconfirmed_size = 0;
  }
  Backoff backoff(200us, 50ms);
  std::optional<TimePoint> truncation_deadline;
  const absl::Cleanup finish_wait = [&] { state->delayed_read_count -= truncation_deadline ? 1 : 0; };
  while (true) {
    RIDGE_CO_ASSIGN(const uint64_t epoch, co_await leases_.wait_until_valid(inode_id));
    *read = {range};
    RIDGE_CO_TRY(co_await leases_.lease_pages(inode_id));
    RIDGE_CO_ASSIGN(ByteChain data, co_await file.read(range.begin, range.size()));
    RIDGE_CO_TRY(file.check_discarded_stores(range));
    const uint64_t end_offset = range.begin + data.size();
    const PageSizeBounds bounds{data.empty() ? 0 : end_offset,
                                end_offset < range.end ? end_offset : UINT64_MAX};
    // The kernel lowers its size after a short read only if no other reply has changed the inode meanwhile.
    std::optional<uint64_t> kernel_size;
    if (bounds.has_padded_page()) {
      co_await wait_for_size_increases(inode_id);
      kernel_size = co_await inspector_.find_spliced_file_size(thread_id);
    }
    const bool has_timed_out = truncation_deadline && get_time() >= *truncation_deadline;
    // Another thread's splice can take the pages of a page fault. Only its readahead may fail at the timeout:
    // that unlocks the pages, and the kernel then reads a single one.
    const bool may_fail = std::cmp_greater(range.size(), ::getpagesize());
    if (bounds.has_padded_page() && !kernel_size && (may_fail || !has_timed_out) &&
        refresher_.find_reported_size(inode_id).value_or(UINT64_MAX) > bounds.maximum) {
      // All threads of `refresher_` may be waiting for the pages of such reads.
      const auto cached = co_await with_timeout(
          kTruncationTimeout, refresher_.read_kernel_attributes(inode_id, HelperPool::kNotification));
      if (cached && *cached) kernel_size = (*cached)->size;
    }
    if (kernel_size > bounds.maximum) {
      if (!truncation_deadline) {
        truncation_deadline = get_time() + kTruncationTimeout;
        ++state->delayed_read_count;
        tasks_.spawn(refresh_size(inode_id));
      }
      if (has_timed_out)
        co_return make_error(ErrorCode::kInvalidArgument, "inode {} is being truncated", inode_id);
      co_await backoff.wait();
      continue;
    }
    co_await forced_sizes_.prepare_page_reply(inode_id, bounds.minimum);
    if (!leases_.is_valid(inode_id, epoch) || read->is_outdated || read->min_replied_size < bounds.minimum ||
        read->max_replied_size > bounds.maximum) {
      continue;
    }
    RIDGE_CO_TRY(add_pages_to_watchdog(inode_id, range.end));
    if (bounds.has_padded_page()) state->add_possible_size(end_offset);
    state->has_pages = true;
    // mmap(2) drops the file's pages, so each page that gets a store was read after an open with O_RDWR.
    if (state->has_writable_handle) {
      mapped_inode_ids_.insert(inode_id);
      state->snapshots.record_read(range.begin, data, is_spliced);
      tasks_.spawn(limit_snapshots(inode_id));
    }
    state->recently_read_ranges = state->recently_read_ranges.size() < kMaxReadRangeCount
                                      ? unite_ranges(state->recently_read_ranges, {range})
                                      : RangeList{kWholeFile};
    state->has_writable_reader |= file.is_writable();
    state->size_bounds = {std::max(state->size_bounds.minimum, bounds.minimum),
                          std::min(state->size_bounds.maximum, bounds.maximum)};
    state->add_thread(thread_id);
    co_return data;
  }
}

Task<> PageCache::limit_snapshots(InodeId inode_id) {
  static const uint64_t max_size_bytes = ::sysconf(_SC_PHYS_PAGES) * ::getpagesize() / kSnapshotMemoryDivisor;
  if (find_file(inode_id)->snapshots.get_spliced_size_bytes() <= kMaxSplicedSnapshotBytes) {
    const auto get_size_bytes = [this](InodeId id) { return find_file(id)->snapshots.get_size_bytes(); };
    uint64_t size_bytes = 0;
    for (const InodeId mapped_id : mapped_inode_ids_) size_bytes += get_size_bytes(mapped_id);
    if (size_bytes <= max_size_bytes) co_return;
    inode_id = std::ranges::max(mapped_inode_ids_, {}, get_size_bytes);
  }
  co_await yield_now();  // The reply to the read must precede the drop.
  if (may_keep_pages(inode_id)) co_await drop_pages(inode_id);
}

// A refresh sets the size and then waits for the locked pages, so a page read cannot wait for its end.
Task<> PageCache::wait_for_kernel_size(InodeId inode_id, uint64_t size) {
  Backoff backoff(1ms, 50ms);
  for (bool has_started_refresh = false;; co_await backoff.wait()) {
    const Result<uint64_t> kernel_size = co_await refresher_.read_kernel_size(inode_id);
    if (!kernel_size || *kernel_size >= size) co_return;
    if (!std::exchange(has_started_refresh, true)) tasks_.spawn(refresh_size(inode_id));
  }
}

bool CachedPages::record_replied_size(uint64_t size) {
  add_possible_size(size);
  for (PageRead& read : reads) {
    read.min_replied_size = std::min(read.min_replied_size, size);
    read.max_replied_size = std::max(read.max_replied_size, size);
  }
  return !size_bounds.contains(size) || !dropping_size_bounds.contains(size);
}

Task<> PageCache::prepare_size_reply(InodeId inode_id, uint64_t size) {
  while (is_open(inode_id)) {
    co_await forced_sizes_.wait_until_unblocked(inode_id, size);
    co_await prepare_forced_size_reply(inode_id, size);
    if (!forced_sizes_.is_reply_blocked(inode_id, size)) break;
  }
  forced_sizes_.record_other_reply(inode_id, size);
}

// Another client's save shows in the attributes before its recall arrives.
Task<> PageCache::prepare_attribute_reply(Attributes attributes) {
  const InodeId inode_id = attributes.inode_id;
  if (const std::shared_ptr<CachedPages> file = find_file(inode_id);
      file && attributes.data_generation > file->page_generation) {
    if (attributes.data_generation > client_.get_written_generation(inode_id)) co_await drop_pages(inode_id);
    file->page_generation = std::max(file->page_generation, attributes.data_generation);
  }
  co_await prepare_size_reply(inode_id, attributes.size);
}

Task<> PageCache::prepare_forced_size_reply(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (file && file->record_replied_size(size)) co_await drop_pages(inode_id);
}

Task<> PageCache::refresh_size(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || !file->has_writer) co_return co_await update_kernel_size(inode_id);
  if (file->refresh_count++ == 0) file->min_recent_size = UINT64_MAX;
  const absl::Cleanup finish_refresh = [&] { --file->refresh_count; };
  co_await update_kernel_size(inode_id);
  if (file->locked_request_count > 0 || file->is_waiting_for_lock || file->handle_count == 0 ||
      file->possible_sizes.front().begin >= file->min_recent_size)
    co_return;
  tasks_.spawn(remove_earlier_sizes(inode_id, file));
  for (const TimePoint deadline = get_time() + kInodeLockTimeout;
       file->is_waiting_for_lock && file->locked_request_count == 0 && get_time() < deadline;)
    co_await file->lock_state_changed.wait_until(deadline);
}

// An append that took its offset before the refresh has sent its request when another thread gets the lock.
Task<> PageCache::remove_earlier_sizes(InodeId inode_id, std::shared_ptr<CachedPages> file) {
  file->is_waiting_for_lock = true;
  ++file->refresh_count;
  const Result<uint64_t> size = co_await refresher_.read_locked_size(inode_id);
  if (size && file->handle_count > 0) record_minimum_size(inode_id, std::min(*size, file->min_recent_size));
  --file->refresh_count;
  file->is_waiting_for_lock = false;
  file->lock_state_changed.notify_all();
}

// It needs no path to the mount, but cannot lower the size.
Task<Result<bool>> PageCache::raise_kernel_size(InodeId inode_id, bool is_refresh_deferred) {
  RIDGE_CO_ASSIGN(InodeReply reply, co_await client_.get_namespace().get_inode({}, inode_id));
  Attributes& attributes = reply.attributes;
  RIDGE_CO_TRY(co_await client_.wait_for_concurrent_commit(attributes));
  client_.apply_buffered_writes(attributes);
  co_await prepare_attribute_reply(attributes);
  client_.apply_buffered_writes(attributes);
  // The reply to a truncation has a newer size.
  if (attributes.size == 0 || (!is_refresh_deferred && inodes_.get_state(inode_id).truncation_time))
    co_return true;
  refresher_.mark_size_as_uncertain(inode_id);
  if (is_refresh_deferred) {
    // The size may be outdated if the resize has ended, or a page read has found an earlier end of the file.
    const std::shared_ptr<CachedPages> file = find_file(inode_id);
    if (!file || !refresher_.has_deferred_refresh(inode_id) ||
        (file->record_replied_size(attributes.size) &&
         attributes.size > std::min(file->size_bounds.maximum, file->dropping_size_bounds.maximum)))
      co_return false;
    TaskGroup notification;
    co_await with_timeout(kTruncationTimeout,
                          apply_size_increase(inode_id, file, attributes.size, notification));
    // It sets the size and then waits for a page lock, which a truncation can block.
    co_await with_timeout(kBlockedDropTimeout, notification.join());
    co_return true;
  }
  co_await kernel_cache_.raise_size(inode_id, attributes.size);
  co_await drop_pages(inode_id);
  co_return true;
}

Task<> PageCache::apply_size_increase(InodeId inode_id, std::shared_ptr<CachedPages> file, uint64_t size,
                                      TaskGroup& notification) {
  ++file->size_increase_count;
  const absl::Cleanup finish_increase = [&] {
    --file->size_increase_count;
    file->size_increase_finished.notify_all();
  };
  // The kernel's size shows that a notification has arrived only if no other one can have set it.
  const Semaphore::Permit permit = co_await file->size_increase_mutex.acquire();
  Backoff backoff(200us, 10ms);
  for (bool is_sent = false; !is_sent || notification.size() > 0; co_await backoff.wait()) {
    const Result<CachedAttributes> cached =
        co_await refresher_.read_kernel_attributes(inode_id, HelperPool::kNotification);
    if (cached && cached->size >= size) break;
    if (!std::exchange(is_sent, true)) notification.spawn(kernel_cache_.raise_size(inode_id, size));
  }
}

Task<> PageCache::wait_for_size_increases(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  while (file && file->size_increase_count > 0) co_await file->size_increase_finished.wait();
}

Task<> PageCache::update_kernel_size(InodeId inode_id) {
  Status status = co_await refresher_.try_refresh_inode(inode_id);
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (status.has_error_code(ErrorCode::kUnsupported)) {
    const Result<bool> is_raised = co_await raise_kernel_size(inode_id, /*is_refresh_deferred=*/false);
    if (is_raised) co_return;
  }
  // The kernel would discard the stores beyond its size. The next refresh corrects a size that is outdated by
  // then, and makes a truncation's reply include the new one. Another resize can defer that refresh too.
  for (const TimePoint deadline = get_time() + kTruncationTimeout;
       status && file && (file->has_started_page_read || file->has_writable_handle) &&
       refresher_.has_deferred_refresh(inode_id);) {
    const Result<bool> is_raised = co_await raise_kernel_size(inode_id, /*is_refresh_deferred=*/true);
    if (!is_raised) {
      status = is_raised.error();
      break;
    }
    status = co_await refresher_.try_refresh_inode(inode_id);
    if (*is_raised || get_time() >= deadline) break;
  }
  if (status) co_return;
  if (file && !std::exchange(file->is_repeating_refresh, true))
    tasks_.spawn(repeat_failed_refresh(inode_id, file));
}

// The recall is acknowledged, because a user who has lost access to a file must not delay its saves.
Task<> PageCache::repeat_failed_refresh(InodeId inode_id, std::shared_ptr<CachedPages> file) {
  co_await sleep_for(kRefreshRetryDelay);
  file->is_repeating_refresh = false;
  if (file->handle_count > 0) co_await refresh_size(inode_id);
}

// A drop writes dirty pages back, and the kernel holds such writes until the reply to the truncation.
Task<> PageCache::prepare_truncation_reply(InodeId inode_id, uint64_t size) {
  record_minimum_size(inode_id, size);
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || !file->record_replied_size(size) || file->has_writable_reader) co_return;
  // A writable mapping can also dirty the pages that another handle has read.
  const std::shared_ptr<Event> dropped = start_drop(inode_id, file);
  co_await dropped->wait_until(get_time() + kBlockedDropTimeout);
}

void PageCache::drop_truncated_pages(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || RIDGE_IS_BUG_PLANTED("abandoned-change-keeps-pages")) return;
  file->min_truncated_size = std::min(file->min_truncated_size, size);
  uint64_t cached_end = std::max(file->size_bounds.minimum, file->dropping_size_bounds.minimum);
  for (const PageRead& read : file->reads) cached_end = std::max(cached_end, read.range.end);
  if (!file->has_writable_handle || cached_end <= size) return;
  // A drop stops at a dirty page until the truncation's reply, and the new last page is often dirty.
  const uint64_t page_size = ::getpagesize();
  const uint64_t page_end = (size + page_size - 1) / page_size * page_size;
  for (const ByteRange range : {ByteRange{size, page_end}, ByteRange{page_end, kMaxFileSize}}) {
    if (!range.empty()) tasks_.spawn(run_range_drop(inode_id, file, range));
  }
}

Task<> PageCache::run_range_drop(InodeId inode_id, std::shared_ptr<CachedPages> file, ByteRange range) {
  const Semaphore::Permit permit = co_await truncation_drop_limit_.acquire();
  co_await drop_unlocked_pages(inode_id, *file, range);
}

Task<std::optional<uint64_t>> PageCache::find_smaller_kernel_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || !file->has_started_page_read || refresher_.find_reported_size(inode_id) == size)
    co_return std::nullopt;
  // All threads of `refresher_` may be waiting for the caller's reply.
  const auto cached = co_await with_timeout(
      kTruncationTimeout, refresher_.read_kernel_attributes(inode_id, HelperPool::kNotification));
  if (!cached || !*cached || (*cached)->size >= size) co_return std::nullopt;
  co_return (*cached)->size;
}

Task<uint64_t> PageCache::find_max_setattr_size(InodeId inode_id, uint64_t requested_size,
                                                uint64_t saved_size) {
  if (saved_size <= requested_size) co_return saved_size;
  const std::optional<uint64_t> kernel_size = co_await find_smaller_kernel_size(inode_id, saved_size);
  const uint64_t size = std::max(kernel_size.value_or(saved_size), requested_size);
  co_return size % ::getpagesize() == 0 ? saved_size : size;
}

Task<> PageCache::prepare_fallocate_reply(InodeId inode_id, uint64_t size) {
  const std::optional<uint64_t> kernel_size = co_await find_smaller_kernel_size(inode_id, size);
  if (kernel_size.value_or(0) % ::getpagesize() == 0) co_return;
  co_await prepare_size_reply(inode_id, size);
  co_await kernel_cache_.raise_size(inode_id, size);
}

Task<> PageCache::write_back_pages(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file || !file->has_writable_handle || !file->has_started_page_read) co_return;
  const auto finished = std::make_shared<Event>();
  tasks_.spawn(run_write_back(inode_id, file, finished));
  // The helper's lookup can wait for a rename in the root, which can wait for the caller's lock of the inode.
  if (!co_await finished->wait_until(get_time() + kWriteBackTimeout)) co_await drop_pages(inode_id);
}

Task<> PageCache::run_write_back(InodeId inode_id, std::shared_ptr<CachedPages> file,
                                 std::shared_ptr<Event> finished) {
  const Semaphore::Permit permit = co_await file->write_back_mutex.acquire();
  if (!co_await refresher_.write_back_pages(inode_id)) co_await drop_pages(inode_id);
  for (const uint64_t last_id = file->write_back_count;
       !file->write_back_ids.empty() && *file->write_back_ids.begin() <= last_id;)
    co_await file->write_back_finished.wait();
  finished->set();
}

Task<> PageCache::write_back_all_pages() {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, inode] : inodes_.get_entries()) {
    if (inode.pages && inode.pages->has_writable_handle) inode_ids.push_back(inode_id);
  }
  TaskGroup write_backs;
  for (const InodeId inode_id : inode_ids) write_backs.spawn(drop_pages(inode_id));
  co_await write_backs.join();
}

// The kernel invalidates the range before it sends a write, but a page can be read again before the change.
Task<Status> PageCache::run_write(InodeId inode_id, ByteRange range, Task<Status> change) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file) co_return co_await change;
  const auto entry = file->changing_ranges.insert(file->changing_ranges.end(), range);
  const absl::Cleanup erase_entry = [&] { file->changing_ranges.erase(entry); };
  const Status status = co_await change;
  for (PageRead& read : file->reads) read.is_outdated |= !intersect_range(read.range, range).empty();
  RangeList& read_ranges = file->recently_read_ranges;
  if (intersect_ranges(read_ranges, {range}).empty()) co_return status;
  if (read_ranges.size() < kMaxReadRangeCount) read_ranges = subtract_ranges(read_ranges, {range});
  co_await invalidate_range(inode_id, *file, range);
  co_return status;
}

// The kernel invalidates the range only after the reply.
Task<Status> PageCache::run_punch(InodeId inode_id, ByteRange range, Task<Status> change) {
  if (const std::shared_ptr<CachedPages> file = find_file(inode_id); file && file->has_started_page_read)
    file->recently_read_ranges = {kWholeFile};
  return run_write(inode_id, range, std::move(change));
}

Task<Status> PageCache::run_extensible_write(InodeId inode_id, ByteRange range, uint64_t old_size,
                                             Task<Status> change) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  const uint64_t page_size = ::getpagesize();
  const ByteRange padding{old_size, (old_size + page_size - 1) / page_size * page_size};
  if (file && !intersect_range(range, padding).empty())
    change = extend_last_page(inode_id, *file, range.end, std::move(change));
  co_return co_await run_write(inode_id, range, std::move(change));
}

// Until the kernel has `size`, run_write() must exclude the range from write-backs. It then drops the page.
Task<Status> PageCache::extend_last_page(InodeId inode_id, CachedPages& file, uint64_t size,
                                         Task<Status> change) {
  RIDGE_CO_TRY(co_await change);
  if (file.has_writable_handle && file.has_started_page_read) {
    // A drop during the refresh would make the kernel discard its first reply.
    co_await prepare_size_reply(inode_id, size);
    co_await refresh_size(inode_id);
  } else {
    file.unconfirmed_size = size;
  }
  co_return {};
}

// A drop waits for this write-back, and must not outlast the content lease.
Task<bool> PageCache::write_merged_ranges(OpenFile& file, const CachedPages& state, uint64_t offset,
                                          ByteChain data, const RangeList& ranges) {
  const InodeId inode_id = file.get_inode_id();
  const ByteRange range{offset, offset + data.size()};
  const Bytes pages = data.flatten();
  const auto merge_stores = [&](const ByteChain& saved_bytes) -> std::optional<ByteChain> {
    if (saved_bytes.size() != range.size() ||
        std::ranges::any_of(state.changing_ranges, [&](ByteRange changing_range) {
          return !intersect_range(changing_range, range).empty();
        }))
      return std::nullopt;
    std::string merged = saved_bytes.to_string();
    for (const ByteRange changed_range : ranges)
      std::copy_n(pages.data() + (changed_range.begin - offset), changed_range.size(),
                  &merged[changed_range.begin - offset]);
    return ByteChain(Bytes::copy_from(merged));
  };
  for (const TimePoint deadline = get_time() + kMergeTimeout;;) {
    const Duration timeout =
        std::min(deadline, std::max(leases_.get_expiry_time(inode_id), get_time())) - get_time();
    if (timeout <= 0s) co_return false;
    const auto status =
        co_await with_timeout(timeout, get_range_leases().modify_bytes(inode_id, file, range, merge_stores));
    if (status && !status->has_error_code(ErrorCode::kConflict)) co_return status->has_value();
  }
}

Task<Status> PageCache::write_pages(OpenFile& file, uint64_t offset, ByteChain data,
                                    bool follows_abandoned_change) {
  const std::shared_ptr<CachedPages> state = find_file(file.get_inode_id());
  const uint64_t id = *state->write_back_ids.insert(++state->write_back_count).first;
  const absl::Cleanup finish_write_back = [&] {
    state->write_back_ids.erase(id);
    state->write_back_finished.notify_all();
  };
  RangeList ranges = state->snapshots.find_changed_ranges(offset, data);
  for (const ByteRange range : state->changing_ranges) ranges = subtract_ranges(ranges, {range});
  const bool may_be_truncated =
      follows_abandoned_change && !ranges.empty() && ranges.back().end > state->min_truncated_size;
  // Small integers in a new file leave hundreds of ranges in each page, which are slow to commit. A merge
  // waits for the rest of an append, which can be waiting for this write-back.
  if (may_be_truncated || ranges.size() <= 1 || ranges.size() <= data.size() / kMinBytesPerRange ||
      file.is_append_incomplete() || !co_await write_merged_ranges(file, *state, offset, data, ranges)) {
    if (count_bytes(ranges) < data.size()) file.record_dirty_pages({offset, offset + data.size()});
    if (may_be_truncated) {
      RIDGE_CO_TRY(co_await file.write_truncated_stores(offset, data, std::move(ranges)));
    } else {
      for (const ByteRange range : ranges) {
        RIDGE_CO_TRY(co_await file.write(range.begin, data.slice(range.begin - offset, range.size()),
                                         WriteSource::kMapping));
      }
    }
  }
  state->snapshots.record_write_back(offset, data);
  co_return {};
}

bool PageCache::has_written_pages(InodeId inode_id) const {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  return file && file->write_back_count > 0;
}

Task<> PageCache::invalidate_discarded_pages(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file) co_return;
  ++file->discard_count;
  co_await drop_pages(inode_id);
  // A refresh needs the shard, whose outage may have caused the failure.
  const auto refreshed = std::make_shared<Event>();
  tasks_.spawn(refresh_size_and_notify(inode_id, refreshed));
  co_await refreshed->wait_until(get_time() + kRefreshTimeout);
  --file->discard_count;
  file->discard_finished.notify_all();
}

Task<> PageCache::handle_unreported_change(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file) co_return;
  // The handler may have assumed that the kernel raises its size.
  file->add_possible_sizes({0, file->possible_sizes.front().end});
  refresher_.mark_size_as_uncertain(inode_id);
  co_await drop_pages(inode_id);
  co_await refresh_size(inode_id);
}

Task<> PageCache::refresh_size_and_notify(InodeId inode_id, std::shared_ptr<Event> refreshed) {
  co_await refresh_size(inode_id);
  refreshed->set();
}

Task<> PageCache::wait_for_discarded_pages(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  while (file && file->discard_count > 0) co_await file->discard_finished.wait();
}

// The kernel discards the attributes of a request that started before a notification. One without pages does
// not block.
Attributes PageCache::prepare_placeholder_reply(InodeId inode_id) {
  if (!kernel_cache_.invalidate_attributes(inode_id)) refresher_.mark_size_as_uncertain(inode_id);
  const FileType type = inode_id == kRootInode ? FileType::kDirectory : FileType::kRegular;
  return {.inode_id = inode_id, .type = type, .mode = 0444, .link_count = 1};
}

Task<> PageCache::drop_pages(InodeId inode_id) {
  const std::shared_ptr<CachedPages> file = find_file(inode_id);
  if (!file) co_return;
  const std::shared_ptr<Event> dropped = start_drop(inode_id, file);
  // A truncation blocks the drop of dirty pages, and may itself wait for a mount in the same state.
  for (bool is_blocked = false; !is_blocked;) {
    if (co_await dropped->wait_until(get_time() + kDropTimeout)) break;
    const std::optional<TimePoint> start_time = inodes_.get_state(inode_id).truncation_time;
    is_blocked = file->has_writable_handle && start_time && get_time() >= *start_time + kTruncationTimeout;
  }
}

// The renewal of an expired lease starts a drop.
Task<> PageCache::drop_outdated_pages(InodeId inode_id) {
  const Result<uint64_t> epoch = co_await leases_.wait_until_valid(inode_id);
  if (!epoch || !may_keep_pages(inode_id)) co_await drop_pages(inode_id);
}

std::shared_ptr<Event> PageCache::start_drop(InodeId inode_id, std::shared_ptr<CachedPages> file) {
  auto dropped = std::make_shared<Event>();
  tasks_.spawn(run_drop(inode_id, std::move(file), dropped));
  return dropped;
}

Task<> PageCache::run_drop(InodeId inode_id, std::shared_ptr<CachedPages> file,
                           std::shared_ptr<Event> dropped) {
  const absl::Cleanup notify_waiters = [&] { dropped->set(); };
  const Semaphore::Permit permit = co_await file->drop_mutex.acquire();
  if (!std::exchange(file->has_pages, false) && file->reads.empty()) co_return;
  file->dropping_size_bounds = std::exchange(file->size_bounds, {});
  const uint64_t read_count = file->snapshots.get_read_count();
  // An open is tried first, because a thread that waits for a locked page in a notification survives SIGKILL.
  // At the page of a delayed read, it would block a thread that the refresh for that read needs.
  const TimePoint deadline = get_time() + kDropTimeout;
  for (Backoff backoff(200us, 10ms); file->delayed_read_count > 0 && get_time() < deadline;)
    co_await backoff.wait();
  std::optional<bool> is_dropped;
  if (file->delayed_read_count == 0) {
    is_dropped =
        co_await with_timeout(kDropTimeout, refresher_.drop_pages(inode_id, file->has_writable_handle));
  }
  if (is_dropped != true) co_await invalidate_range(inode_id, *file, {0, kMaxFileSize});
  file->snapshots.erase_reads(read_count);
  // A splice takes the last page, and only then the size.
  if (file->dropping_size_bounds.has_padded_page())
    co_await inspector_.wait_for_preempted_threads({file->thread_ids.begin(), file->thread_ids.end()});
  file->dropping_size_bounds = {};
}

Task<> PageCache::invalidate_range(InodeId inode_id, CachedPages& file, ByteRange range) {
  for (Duration timeout = kDropTimeout;
       !co_await with_timeout(timeout, drop_unlocked_pages(inode_id, file, range));)
    timeout *= 2;
}

// Skips the pages of the reads in progress, which may be waiting for the cluster. Those reads start again.
Task<bool> PageCache::drop_unlocked_pages(InodeId inode_id, CachedPages& file, ByteRange dropped_range) {
  RangeList ranges = {dropped_range};
  for (PageRead& read : file.reads) {
    read.is_outdated |= !intersect_range(read.range, dropped_range).empty();
    ranges = subtract_ranges(ranges, {read.range});
  }
  TaskGroup notifications;
  for (const ByteRange range : ranges) notifications.spawn(kernel_cache_.invalidate_pages(inode_id, range));
  co_await notifications.join();
  co_return true;
}

}  // namespace ridge
