#include "meta/files/target_index.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kMaxCachedGroupCount = 4096;
constexpr size_t kScanStepGroupCount = 1024;

std::string make_group_key(ChunkGroup group) {
  return make_key(FileKey::kTargetGroup, group.first_inode_id, group.first_chunk_index);
}

}  // namespace

ChunkGroup get_chunk_group(InodeId inode_id, ChunkIndex index) {
  if (index == 0) return {InodeId{round_down(to_integer(inode_id), ChunkGroup::kInodeCount)}, 0};
  return {inode_id, round_down(index - 1, ChunkGroup::kChunkCount) + 1};
}

void TargetCounts::add_blobs(TargetId target_id, int count) {
  const auto position = std::ranges::lower_bound(target_ids, target_id);
  const auto offset = position - target_ids.begin();
  if (position == target_ids.end() || *position != target_id) {
    RIDGE_ASSERT(count > 0, "the index has no blob on target {}", target_id);
    target_ids.insert(position, target_id);
    blob_counts.insert(blob_counts.begin() + offset, count);
    return;
  }
  blob_counts[offset] += count;
  if (blob_counts[offset] > 0) return;
  target_ids.erase(position);
  blob_counts.erase(blob_counts.begin() + offset);
}

void TargetCounts::add_blob(const BlobRef& blob, int sign) {
  add_blobs(blob.target_id, sign);
  if (blob.is_missing) add_blobs(kMissingBlobTarget, sign);
}

TargetCounts& TargetIndex::modify_group(Transaction& transaction, ChunkGroup group) {
  const auto [entry, is_new] = cache_.try_emplace(group);
  CachedGroup& cached = entry->second;
  if (is_new) {
    cached.counts = load_record<TargetCounts>(transaction, make_group_key(group)).value_or(TargetCounts());
  }
  if (!std::exchange(cached.is_dirty, true)) dirty_groups_.push_back(group);
  return cached.counts;
}

std::string TargetIndex::scan_groups(Transaction& transaction, std::string_view cursor, Visitor visitor) {
  flush(transaction);
  std::string next_cursor;
  size_t remaining_count = kScanStepGroupCount;
  scan_key_suffixes(transaction, make_key(FileKey::kTargetGroup), cursor,
                    [&](std::string_view key, std::string_view value) {
                      if (remaining_count-- == 0) {
                        next_cursor = key;
                        return false;
                      }
                      const ChunkGroup group{take_key_component<InodeId>(key),
                                             take_key_component<ChunkIndex>(key)};
                      if (!visitor(group, decode_record<TargetCounts>(value))) remaining_count = 0;
                      return true;
                    });
  return next_cursor;
}

void TargetIndex::flush(Transaction& transaction) {
  for (const ChunkGroup group : dirty_groups_) {
    CachedGroup& cached = cache_.at(group);
    cached.is_dirty = false;
    if (cached.counts.target_ids.empty()) {
      transaction.erase(make_group_key(group));
    } else {
      transaction.put(make_group_key(group), encode(cached.counts));
    }
  }
  dirty_groups_.clear();
  if (cache_.size() > kMaxCachedGroupCount) cache_.clear();
}

}  // namespace ridge
