#pragma once

#include <absl/container/btree_set.h>
#include <unistd.h>

#include <list>

#include "layout/file_layout.h"
#include "runtime/synchronization.h"
#include "vfs/page_snapshots.h"

namespace ridge {

// A read for which the kernel keeps the pages of `range` locked.
struct PageRead {
  ByteRange range;
  uint64_t min_replied_size = UINT64_MAX;  // These two cover the replies during this attempt.
  uint64_t max_replied_size = 0;
  bool is_outdated = false;
};

// The file sizes that agree with some cached pages.
struct PageSizeBounds {
  bool contains(uint64_t size) const { return minimum <= size && size <= maximum; }
  bool has_padded_page() const { return maximum != UINT64_MAX; }

  uint64_t minimum = 0;
  uint64_t maximum = UINT64_MAX;
};

// The part of a CachedInode that lasts from the first open to the last close. The functions that its comments
// name are those of PageCache.
struct CachedPages {
  void add_thread(pid_t thread_id);
  bool is_possible_size(uint64_t size) const;
  void add_possible_sizes(ByteRange sizes);
  void add_possible_size(uint64_t size) { add_possible_sizes({size, size + 1}); }
  // Returns true if some cached pages disagree with `size`.
  bool record_replied_size(uint64_t size);

  uint32_t handle_count = 0;
  uint32_t writable_handle_count = 0;  // Of those with O_WRONLY or O_RDWR.

  bool has_pages = false;            // That no drop has started on.
  bool has_writable_handle = false;  // It had one with O_RDWR, so its pages may be dirty.
  bool has_writable_reader = false;  // Pages were read through such a handle, so they probably are.
  bool has_writer = false;           // It had a handle with O_WRONLY or O_RDWR.
  bool has_started_page_read = false;
  Generation page_generation = 0;  // No page lacks another client's save up to this one.
  uint64_t unconfirmed_size = 0;   // Set by a write that extended the last page, if the kernel may lack it.
  uint64_t min_truncated_size = UINT64_MAX;  // Of all calls of drop_truncated_pages().
  RangeList recently_read_ranges;            // Since the last run_write() of their bytes.
  RangeList possible_sizes;  // Includes each offset that the kernel can have chosen for the next append.
  uint64_t write_end = 0;    // Of the last write request. The kernel raises a smaller size to it.
  bool is_write_end_inferred = false;  // Only that request has added it to `possible_sizes`.
  bool has_failed_overwrite = false;   // See record_failed_overwrite().
  uint64_t min_recent_size = 0;        // Of those that were added since `refresh_count` was zero.
  uint32_t refresh_count = 0;          // Of the running calls of refresh_size() and remove_earlier_sizes().
  uint32_t locked_request_count = 0;
  bool is_waiting_for_lock = false;
  Condition lock_state_changed;              // For the previous two.
  absl::btree_set<uint64_t> write_back_ids;  // Of the running calls of write_pages().
  uint64_t write_back_count = 0;
  Condition write_back_finished;
  Semaphore write_back_mutex{1};
  std::shared_ptr<Event> next_write_event;
  std::list<ByteRange> changing_ranges;
  uint32_t delayed_read_count = 0;  // Of the page reads that wait for a smaller size in the kernel.
  uint32_t discard_count = 0;       // Of the running calls of invalidate_discarded_pages().
  Condition discard_finished;
  uint32_t size_increase_count = 0;  // Of the running calls of apply_size_increase().
  Semaphore size_increase_mutex{1};
  Condition size_increase_finished;
  PageSizeBounds size_bounds;
  PageSizeBounds dropping_size_bounds;  // Of the pages that are being dropped.
  std::list<PageRead> reads;
  absl::btree_set<pid_t> thread_ids;  // That have opened the file or read pages.
  Semaphore drop_mutex{1};
  bool is_repeating_refresh = false;
  PageSnapshots snapshots{static_cast<uint64_t>(::getpagesize())};  // Since `has_writable_handle`.
};

}  // namespace ridge
