#include "storage/blob_index.h"

#include <algorithm>

#include "base/assertion.h"

namespace ridge::storage {
namespace {

static_assert(sizeof(BlobIndex::BlobMap::value_type) == 24);

// Index entries that one iteration of the event loop visits.
constexpr size_t kScanStepSize = 32768;

}  // namespace

std::optional<BlobLocation> BlobIndex::find_blob(BlobId blob_id) const {
  const auto entry = blobs_.find(blob_id);
  if (entry == blobs_.end()) return std::nullopt;
  return entry->second;
}

bool BlobIndex::is_current(const IndexedBlob& blob) const {
  const std::optional<BlobLocation> location = find_blob(blob.blob_id);
  return location && location->segment_id == blob.location.segment_id &&
         location->offset == blob.location.offset;
}

void BlobIndex::insert_blob(const IndexedBlob& blob) {
  const auto [entry, is_new] = blobs_.try_emplace(blob.blob_id, blob.location);
  if (!is_new) {
    if (damaged_blob_ids_.erase(blob.blob_id) > 0) raise_damage_sequence();
    release_location(std::exchange(entry->second, blob.location));
  }
  SegmentInfo& segment = segments_.at(blob.location.segment_id);
  ++segment.blob_count;
  segment.needed_bytes += get_stored_size(blob.location.blob_size);
  needed_bytes_ += get_stored_size(blob.location.blob_size);
  live_bytes_ += blob.location.blob_size;
}

void BlobIndex::erase_blob(BlobId blob_id) {
  const auto entry = blobs_.find(blob_id);
  if (entry == blobs_.end()) return;
  release_location(entry->second);
  blobs_.erase(entry);
  damaged_blob_ids_.erase(blob_id);
}

void BlobIndex::release_location(const BlobLocation& location) {
  SegmentInfo& segment = segments_.at(location.segment_id);
  --segment.blob_count;
  segment.damaged_blob_count -= location.is_damaged;
  segment.needed_bytes -= get_stored_size(location.blob_size);
  segment.is_compaction_output = false;
  segment.last_deletion_time = get_time();
  needed_bytes_ -= get_stored_size(location.blob_size);
  live_bytes_ -= location.blob_size;
  changed_.notify_all();
}

bool BlobIndex::set_damaged(const IndexedBlob& blob, bool is_damaged) {
  if (!is_current(blob)) return false;
  BlobLocation& location = blobs_.at(blob.blob_id);
  if (location.is_damaged == is_damaged) return false;
  location.is_damaged = is_damaged;
  SegmentInfo& segment = segments_.at(location.segment_id);
  segment.has_damage = true;
  if (is_damaged) {
    ++segment.damaged_blob_count;
    damaged_blob_ids_.insert(blob.blob_id);
    damage_found_.notify_all();
  } else {
    --segment.damaged_blob_count;
    damaged_blob_ids_.erase(blob.blob_id);
  }
  raise_damage_sequence();
  return true;
}

void BlobIndex::raise_damage_sequence() {
  ++damage_sequence_;
  if (damage_observer_) damage_observer_();
}

template <typename Visitor>
Task<> BlobIndex::scan_blobs(Visitor visitor) const {
  auto entry = blobs_.begin();
  for (size_t visited_count = 1; entry != blobs_.end(); ++visited_count) {
    const auto [blob_id, location] = *entry++;
    visitor(IndexedBlob{blob_id, location});
    if (visited_count % kScanStepSize != 0) continue;
    co_await yield_now();
    entry = blobs_.upper_bound(blob_id);
  }
}

Task<> BlobIndex::set_segments_damaged(absl::btree_set<SegmentId> segment_ids) {
  co_await scan_blobs([&](const IndexedBlob& blob) {
    if (segment_ids.contains(blob.location.segment_id)) set_damaged(blob, true);
  });
}

// A scan of the index needs no memory for each blob, and works for a segment without an intact footer.
Task<std::vector<IndexedBlob>> BlobIndex::list_segment_blobs(SegmentId segment_id) const {
  std::vector<IndexedBlob> result;
  co_await scan_blobs([&](const IndexedBlob& blob) {
    if (blob.location.segment_id == segment_id) result.push_back(blob);
  });
  std::ranges::sort(result, {}, [](const IndexedBlob& blob) { return blob.location.offset; });
  co_return result;
}

void BlobIndex::set_segment_size(SegmentId segment_id, uint64_t stored_bytes) {
  stored_bytes_ += stored_bytes - std::exchange(segments_[segment_id].stored_bytes, stored_bytes);
  changed_.notify_all();
}

void BlobIndex::erase_segment(SegmentId segment_id) {
  RIDGE_ASSERT(segments_.at(segment_id).blob_count == 0);
  set_segment_size(segment_id, 0);
  segments_.erase(segment_id);
}

}  // namespace ridge::storage
