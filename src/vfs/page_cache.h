#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "client/namespace/content_leases.h"
#include "vfs/cached_pages.h"
#include "vfs/forced_size_tracker.h"
#include "vfs/inode_refresher.h"
#include "vfs/page_watchdog.h"

namespace ridge {

// Keeps the kernel's page cache coherent (journal/274-page-cache.md). read(2) bypasses that cache, but
// mappings use it, and on some kernels sendfile(2) and splice(2) do too.
//
// The kernel applies a new size before it drops the pages. A larger size exposes the zeros that pad the last
// page, and a smaller one zeroes part of a page that may be in a pipe. So the pages are dropped before such a
// reply.
//
// A drop also detaches the pages that direct I/O has pinned, whose new bytes are then lost. So only pages
// that may be outdated are dropped (journal/bugs/c1-read-into-mapping.md).
class PageCache final : private ExternalCache {
 public:
  PageCache(Client& client, KernelCache& kernel_cache, CallerInspector& inspector, InodeRefresher& refresher,
            PageWatchdog& watchdog);
  ~PageCache() override;

  // These three are those of ContentLeases, for each handle. `thread_id` opens the file.
  uint64_t get_recall_count() const { return leases_.get_recall_count(); }
  Task<Result<bool>> add_file(const OpenFile& file, uint64_t recall_count_before_open, pid_t thread_id,
                              bool is_read_write);
  void remove_file(InodeId inode_id, bool is_writable);
  bool is_open(InodeId inode_id) const { return inodes_.get_state(inode_id).pages != nullptr; }
  // True if the file has had a writable handle since its first open.
  bool has_writer(InodeId inode_id) const { return is_open(inode_id) && find_file(inode_id)->has_writer; }
  size_t count_writable_handles(InodeId inode_id) const {
    return is_open(inode_id) ? find_file(inode_id)->writable_handle_count : 0;
  }
  bool has_open_files() const { return open_file_count_ > 0; }
  // Returns the files that may have pages in a writable shared mapping.
  const absl::btree_set<InodeId>& get_mapped_inode_ids() const { return mapped_inode_ids_; }

  ForcedSizeTracker& get_forced_sizes() { return forced_sizes_; }
  RangeLeases& get_range_leases() { return leases_.get_range_leases(); }

  // False if an open must drop the file's pages, because they may be from before its lease.
  bool may_keep_pages(InodeId inode_id) const;
  // Reads `range` for the page cache. Reply with the result without suspending.
  Task<Result<ByteChain>> read_pages(OpenFile& file, ByteRange range, pid_t thread_id, bool is_spliced);
  // Call it before a reply after which the kernel's size of the file may be `size`.
  Task<> prepare_size_reply(InodeId inode_id, uint64_t size);
  // The same for a reply with `attributes`. The pages are then at least as new as those.
  Task<> prepare_attribute_reply(Attributes attributes);
  // The same for the reply that a ForcedSizeTracker::Scope spans.
  Task<> prepare_forced_size_reply(InodeId inode_id, uint64_t size);
  // The same for the reply to a truncation. It does not wait for dirty pages.
  Task<> prepare_truncation_reply(InodeId inode_id, uint64_t size);
  // Call it without suspending before a truncation to `size` enters the writer's queue, for which page reads
  // wait. It starts dropping the removed pages. A store into one would be discarded even after another
  // client's extension.
  void drop_truncated_pages(InodeId inode_id, uint64_t size);
  // If a setattr reply raises the size, the kernel zeroes the cached page from the old size on, while a
  // splice can take it. Returns a size for that reply that zeroes no bytes of another client, or else
  // `saved_size`.
  Task<uint64_t> find_max_setattr_size(InodeId inode_id, uint64_t requested_size, uint64_t saved_size);
  // The kernel does the same if fallocate(2) extends its size to `size`, and keeps that page. This raises the
  // size first.
  Task<> prepare_fallocate_reply(InodeId inode_id, uint64_t size);
  // Returns once the kernel has the sizes of the notifications that were sent during a resize. It cannot
  // discard an outdated one, so a truncation's reply or a padded page must not overtake them.
  Task<> wait_for_size_increases(InodeId inode_id);
  // Call it when a write request arrives. Returns false if `range` starts at no size that the kernel can have
  // had since the previous write, so that it is no append.
  bool record_write_request(InodeId inode_id, ByteRange range);
  // Call it when the last write has failed, and the kernel's size was above its `end_offset` before the
  // reply.
  void record_failed_overwrite(InodeId inode_id, uint64_t end_offset);
  // Call it right after record_write_request(). The event is set by its next call.
  std::shared_ptr<Event> get_next_write_event(InodeId inode_id);
  // The kernel's size is at least `size` when the present holder of the inode's lock releases it.
  void record_minimum_size(InodeId inode_id, uint64_t size);
  // For a request that holds the inode's lock until the result is destroyed, and may wait for other mounts.
  [[nodiscard]] auto track_locked_request(InodeId inode_id) {
    return absl::Cleanup([file = begin_locked_request(inode_id)] {
      if (file) --file->locked_request_count;
    });
  }
  // For `sizes` that the kernel may take without one of the calls above.
  void record_possible_sizes(InodeId inode_id, ByteRange sizes);
  Task<> drop_pages(InodeId inode_id) override;
  // Returns once no page lacks a save that has returned, even right after a pause of the mount.
  Task<> drop_outdated_pages(InodeId inode_id);
  Task<> refresh_size(InodeId inode_id) override;
  std::optional<Attributes> find_committed_attributes(InodeId inode_id) override {
    return client_.find_committed_attributes(inode_id);
  }
  Task<> flush_leased_writes(InodeId inode_id) override { return client_.flush_leased_writes(inode_id); }
  bool has_leased_writes(InodeId inode_id) override { return client_.has_leased_writes(inode_id); }
  Task<> run_between_appends(InodeId inode_id, std::function<void()> action) override {
    return refresher_.run_between_appends(inode_id, std::move(action));
  }
  // Returns once the kernel has passed the earlier stores into shared mappings to the mount.
  Task<> write_back_pages(InodeId inode_id);
  Task<> write_back_all_pages();
  // The kernel holds back the write-back of a file during its truncation, which must last until the result is
  // destroyed. The handler of a killed caller can end during the next truncation.
  [[nodiscard]] auto track_truncation(InodeId inode_id) {
    const TimePoint start_time = inodes_.find_or_add(inode_id).truncation_time.emplace(get_time());
    return absl::Cleanup([this, inode_id, start_time] {
      std::optional<TimePoint>& latest_time = inodes_.find_or_add(inode_id).truncation_time;
      if (latest_time == start_time) latest_time.reset();
    });
  }

  // These run `change`, a write or a hole punch of `range`, which bypasses the pages. A page that was read
  // before it has the old bytes, so those are excluded from write-backs until the page is dropped.
  Task<Status> run_write(InodeId inode_id, ByteRange range, Task<Status> change);
  Task<Status> run_punch(InodeId inode_id, ByteRange range, Task<Status> change);
  // The same as run_write() for a write request, which may extend the file from `old_size`. A write-back
  // zeroes the cached page beyond the kernel's size, and the kernel raises that size only some time after the
  // reply.
  Task<Status> run_extensible_write(InodeId inode_id, ByteRange range, uint64_t old_size,
                                    Task<Status> change);
  // Handles the kernel's write-back of dirty pages. It keeps other clients' changes of their other bytes.
  // With `follows_abandoned_change`, the kernel may have missed a truncation, which the pages must not undo.
  Task<Status> write_pages(OpenFile& file, uint64_t offset, ByteChain data, bool follows_abandoned_change);
  // Returns true if write_pages() was called since the file's first open.
  bool has_written_pages(InodeId inode_id) const;
  // Returns once the kernel has neither the bytes nor the size of the writes that failed saves have
  // discarded.
  Task<> wait_for_discarded_pages(InodeId inode_id);
  // For a change that may have taken effect although the kernel has got an error for it.
  Task<> handle_unreported_change(InodeId inode_id);
  // Returns the attributes for a reply to InodeRefresher::is_drop_thread(). The kernel discards them.
  Attributes prepare_placeholder_reply(InodeId inode_id);

 private:
  // Returns the kernel's size if it is known to be below `size`, and the file may have pages.
  Task<std::optional<uint64_t>> find_smaller_kernel_size(InodeId inode_id, uint64_t size);
  Task<> update_kernel_size(InodeId inode_id);
  // Returns false if it has skipped a size that may be outdated.
  Task<Result<bool>> raise_kernel_size(InodeId inode_id, bool is_refresh_deferred);
  // Returns once the kernel's size is at least `size`. The task that it adds to `notification` can last
  // longer.
  Task<> apply_size_increase(InodeId inode_id, std::shared_ptr<CachedPages> file, uint64_t size,
                             TaskGroup& notification);
  Task<> remove_earlier_sizes(InodeId inode_id, std::shared_ptr<CachedPages> file);
  Task<> repeat_failed_refresh(InodeId inode_id, std::shared_ptr<CachedPages> file);

  std::shared_ptr<CachedPages> find_file(InodeId inode_id) const { return inodes_.get_state(inode_id).pages; }
  std::shared_ptr<CachedPages> begin_locked_request(InodeId inode_id);
  Status add_pages_to_watchdog(InodeId inode_id, uint64_t end_offset);
  // Drops the pages of a file if their snapshots need too much memory.
  Task<> limit_snapshots(InodeId inode_id);
  // Writes `ranges` of `data`, which starts at `offset`, together with the file's bytes between them. Returns
  // false if it has written nothing.
  Task<bool> write_merged_ranges(OpenFile& file, const CachedPages& state, uint64_t offset, ByteChain data,
                                 const RangeList& ranges);
  TimePoint compute_watchdog_deadline(InodeId inode_id, TimePoint now);
  Task<> renew_watchdog_deadline();
  Task<Status> extend_last_page(InodeId inode_id, CachedPages& file, uint64_t size, Task<Status> change);
  // Returns once the kernel's size is at least `size`, or cannot be read.
  Task<> wait_for_kernel_size(InodeId inode_id, uint64_t size);
  // Returns an event that is set when the pages are dropped.
  std::shared_ptr<Event> start_drop(InodeId inode_id, std::shared_ptr<CachedPages> file);
  Task<> run_drop(InodeId inode_id, std::shared_ptr<CachedPages> file, std::shared_ptr<Event> dropped);
  Task<> invalidate_discarded_pages(InodeId inode_id);
  Task<> refresh_size_and_notify(InodeId inode_id, std::shared_ptr<Event> refreshed);
  Task<> run_write_back(InodeId inode_id, std::shared_ptr<CachedPages> file, std::shared_ptr<Event> finished);
  Task<> invalidate_range(InodeId inode_id, CachedPages& file, ByteRange range);
  Task<> run_range_drop(InodeId inode_id, std::shared_ptr<CachedPages> file, ByteRange range);
  Task<bool> drop_unlocked_pages(InodeId inode_id, CachedPages& file, ByteRange dropped_range);

  Client& client_;
  KernelCache& kernel_cache_;
  CallerInspector& inspector_;
  InodeRefresher& refresher_;
  PageWatchdog& watchdog_;
  absl::flat_hash_map<InodeId, size_t> watchdog_indexes_;  // Of the files that have had pages.
  Condition watchdog_file_added_;
  CachedInodeTable& inodes_ = refresher_.get_inodes();
  size_t open_file_count_ = 0;
  absl::btree_set<InodeId> mapped_inode_ids_;
  ForcedSizeTracker forced_sizes_{refresher_, inspector_};
  ContentLeases leases_;
  // Such a drop can block a thread of HelperPool::kNotification until its truncation's reply. This is half
  // of those threads.
  Semaphore truncation_drop_limit_{64};
  TaskGroup tasks_;
};

}  // namespace ridge
