#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "runtime/synchronization.h"
#include "storage/segment_format.h"

namespace ridge::storage {

struct BlobLocation {
  SegmentId segment_id{};
  uint32_t offset = 0;  // Of the record.
  uint32_t blob_size : 31 = 0;
  uint32_t is_damaged : 1 = 0;  // The last attempt to read it failed.
  uint32_t checksum = 0;

  uint64_t get_end_offset() const { return uint64_t{offset} + get_record_size(blob_size); }
};

struct IndexedBlob {
  BlobId blob_id{};
  BlobLocation location;
};

enum class SegmentState : uint8_t {
  kOpen,     // It takes appends.
  kSealing,  // Its footer is being written.
  kSealed,
  kPinned,  // Recovery could not read all of it. It stays as it is, for the next recovery.
};

struct SegmentInfo {
  SegmentState state = SegmentState::kOpen;
  uint64_t stored_bytes = 0;  // Includes the footer entries that an open segment will need.
  uint64_t needed_bytes = 0;  // The sum of get_stored_size() over its live blobs.
  uint32_t blob_count = 0;
  uint32_t damaged_blob_count = 0;
  // True while it holds only blobs that compaction moved here, and has lost none of them.
  bool is_compaction_output = true;
  std::vector<uint32_t> unread_offsets;  // Of the first and the last block that recovery could not read.
  bool has_damage = false;               // A read of it has failed.
  TimePoint last_deletion_time = TimePoint::min();
  TimePoint retry_time = TimePoint::min();  // After a failed compaction.

  uint64_t get_garbage_bytes() const { return stored_bytes - std::min(stored_bytes, needed_bytes); }
};

// Where each durable blob is, and how much of each segment is in use.
class BlobIndex {
 public:
  using BlobMap = absl::btree_map<BlobId, BlobLocation>;
  using SegmentMap = absl::btree_map<SegmentId, SegmentInfo>;

  // Iterators and references are invalid after a change, and so after a suspension.
  const BlobMap& get_blobs() const { return blobs_; }
  const SegmentMap& get_segments() const { return segments_; }

  std::optional<BlobLocation> find_blob(BlobId blob_id) const;
  // False if the blob was moved or deleted.
  bool is_current(const IndexedBlob& blob) const;
  // Replaces any other location of the blob.
  void insert_blob(const IndexedBlob& blob);
  void erase_blob(BlobId blob_id);
  // Returns true if it changed the flag. It ignores a blob that is not current.
  bool set_damaged(const IndexedBlob& blob, bool is_damaged);
  Task<> set_segments_damaged(absl::btree_set<SegmentId> segment_ids);
  // `observer` is called when the damage sequence rises.
  void set_damage_observer(std::function<void()> observer) { damage_observer_ = std::move(observer); }
  // Returns the blobs of a segment, sorted by offset. Some may no longer be current.
  Task<std::vector<IndexedBlob>> list_segment_blobs(SegmentId segment_id) const;

  // Adds the segment if it is new. Change `stored_bytes` only through set_segment_size().
  SegmentInfo& get_segment(SegmentId segment_id) { return segments_[segment_id]; }
  void set_segment_size(SegmentId segment_id, uint64_t stored_bytes);
  // The segment has no blobs.
  void erase_segment(SegmentId segment_id);

  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t get_garbage_bytes() const { return stored_bytes_ - std::min(stored_bytes_, needed_bytes_); }
  // The sum of the blobs' sizes.
  uint64_t get_live_bytes() const { return live_bytes_; }
  // Counts the changes of `is_damaged`.
  uint64_t get_damage_sequence() const { return damage_sequence_; }
  const absl::btree_set<BlobId>& get_damaged_blob_ids() const { return damaged_blob_ids_; }
  // Notified when a blob becomes damaged.
  Condition& get_damage_condition() { return damage_found_; }
  // Notified when a blob is removed or the size of a segment is set.
  Condition& get_change_condition() { return changed_; }

 private:
  void release_location(const BlobLocation& location);
  void raise_damage_sequence();
  // Calls visitor(IndexedBlob) for all blobs, in several iterations of the event loop.
  template <typename Visitor>
  Task<> scan_blobs(Visitor visitor) const;

  BlobMap blobs_;
  SegmentMap segments_;
  uint64_t stored_bytes_ = 0;
  uint64_t needed_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t damage_sequence_ = 0;
  absl::btree_set<BlobId> damaged_blob_ids_;
  std::function<void()> damage_observer_;
  Condition damage_found_;
  Condition changed_;
};

}  // namespace ridge::storage
