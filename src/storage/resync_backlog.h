#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "runtime/task_group.h"

namespace ridge::storage {

// The blobs of one target that await resync: the space reserved for their redundancy, and the contents of as
// many as fit in the cache. Resync goes oldest first, so a full cache keeps its blobs and admits no new ones.
class ResyncBacklog {
 public:
  static constexpr size_t kMaxBlobCount = 262144;
  // Ends the reservation of a blob that resync never reads, such as one whose other mirror was deleted.
  static constexpr Duration kReservationLifetime = 1h;
  static constexpr Duration kCacheLifetime = 60s;
  // A cached blob gives way once resync has read a blob that is this much newer.
  static constexpr Duration kMaxResyncReordering = 10s;
  // After resync has read a blob, its reservation lasts one to two of these, while the copies are written.
  static constexpr Duration kHandoverPeriod = 1s;
  static constexpr Duration kMaxThrottleDelay = 1s;

  explicit ResyncBacklog(uint64_t cache_capacity_bytes);

  // The blob is not in the backlog. Past kMaxBlobCount, the oldest blob is forgotten.
  void add_blob(BlobId blob_id, const ByteChain& data, uint64_t redundancy_bytes, bool should_cache);
  // Both ignore an unknown blob.
  void remove_blob(BlobId blob_id);
  void record_resync_read(BlobId blob_id);
  std::optional<Bytes> find_cached_data(BlobId blob_id) const;

  uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  // For the blobs that resync has not read.
  uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // For the blobs that resync has just read.
  uint64_t get_handover_bytes();

  // Waits, at most kMaxThrottleDelay, while resync is running and the backlog is above `max_backlog_bytes` or
  // half of kMaxBlobCount. A paused or blocked resync does not slow writers.
  Task<> throttle_write(uint64_t max_backlog_bytes);

 private:
  struct Entry {
    BlobId blob_id{};
    uint32_t blob_size = 0;
    uint64_t redundancy_bytes = 0;
    TimePoint write_time;
  };

  Task<> expire_entries();
  TimePoint get_oldest_cached_time() const;
  void evict_cached_data(uint64_t sequence);
  void advance_handover_period();
  bool is_above_bound() const;

  uint64_t cache_capacity_bytes_;
  // Sequence numbers follow the order of writing.
  uint64_t last_sequence_ = 0;
  absl::btree_map<BlobId, uint64_t> sequences_;
  absl::btree_map<uint64_t, Entry> entries_;
  absl::btree_map<uint64_t, Bytes> cached_data_;
  uint64_t backlog_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t max_backlog_bytes_ = UINT64_MAX;
  std::array<uint64_t, 2> handover_bytes_{};  // The current period, then the previous one.
  int64_t handover_period_index_ = 0;
  TimePoint last_resync_time_ = TimePoint::min();
  TimePoint newest_resynced_write_time_ = TimePoint::min();
  Condition became_nonempty_;
  Condition fell_below_bound_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
