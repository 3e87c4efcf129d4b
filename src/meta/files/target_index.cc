#include "meta/files/target_index.h"

#include <algorithm>
#include <bit>

#include "base/simulation_hooks.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedGroupCount = 4096;
constexpr size_t kStepGroupCount = RIDGE_STEP_SIZE(64);
constexpr int kStepSliceCount = RIDGE_STEP_SIZE(128);
// For more targets, reading every group costs less than a seek for each target in each step.
constexpr size_t kMaxMergedTargetCount = 256;
// The value of FileKey::kIndexBuildCursor once no group lacks the keys of its targets.
constexpr std::string_view kFinishedBuild = "finished";

std::string make_group_key(ChunkGroup group) {
  return make_key(FileKey::kTargetGroup, group.first_inode_id, group.first_chunk_index);
}

ChunkGroup parse_group(std::string_view suffix) {
  return {take_key_component<InodeId>(suffix), take_key_component<ChunkIndex>(suffix)};
}

// Adds the key suffixes from `cursor` on to `suffixes`, and keeps the lowest: those of one step and the next.
void merge_key_suffixes(Transaction& transaction, const std::string& prefix, std::string_view cursor,
                        absl::btree_set<std::string>& suffixes, uint64_t& read_count) {
  const auto is_full = [&] { return suffixes.size() > kStepGroupCount; };
  transaction.scan(make_key(prefix, cursor), is_full() ? prefix + *suffixes.rbegin() : get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view /*value*/) {
                     ++read_count;
                     key.remove_prefix(prefix.size());
                     if (is_full() && key >= *suffixes.rbegin()) return false;
                     suffixes.emplace(key);
                     if (suffixes.size() > kStepGroupCount + 1) suffixes.erase(std::prev(suffixes.end()));
                     return true;
                   });
}

void count_blob(TargetCounts& counts, TargetId target_id, SliceMask slice_mask, int sign) {
  counts.slice_masks.resize(counts.target_ids.size(), ~SliceMask{});
  const auto position = std::ranges::lower_bound(counts.target_ids, target_id);
  const auto offset = position - counts.target_ids.begin();
  if (position == counts.target_ids.end() || *position != target_id) {
    if (sign < 0) return report_inconsistency(fmt::format("the index lacks a blob on target {}", target_id));
    counts.target_ids.insert(position, target_id);
    counts.blob_counts.insert(counts.blob_counts.begin() + offset, 0);
    counts.slice_masks.insert(counts.slice_masks.begin() + offset, 0);
  }
  counts.slice_masks[offset] |= slice_mask;
  counts.blob_counts[offset] += sign;
  if (counts.blob_counts[offset] > 0) return;
  counts.target_ids.erase(counts.target_ids.begin() + offset);
  counts.blob_counts.erase(counts.blob_counts.begin() + offset);
  counts.slice_masks.erase(counts.slice_masks.begin() + offset);
}

}  // namespace

ChunkGroup get_chunk_group(InodeId inode_id, ChunkIndex index) {
  if (index == 0) return {InodeId{round_down(to_integer(inode_id), ChunkGroup::kInodeCount)}, 0};
  return {inode_id, round_down(index - 1, ChunkGroup::kChunkCount) + 1};
}

SliceMask get_slice_mask(InodeId inode_id, ChunkIndex index) {
  const uint64_t group_size = index == 0 ? ChunkGroup::kInodeCount : ChunkGroup::kChunkCount;
  const uint64_t position = (index == 0 ? to_integer(inode_id) : index - 1) % group_size;
  return SliceMask{1} << position * ChunkGroup::kSliceCount / group_size;
}

void TargetCounts::add_blob(const BlobRef& blob, SliceMask slice_mask, int sign) {
  count_blob(*this, blob.target_id, slice_mask, sign);
  if (blob.is_missing) count_blob(*this, kMissingBlobTarget, slice_mask, sign);
}

SliceMask TargetCounts::find_slices(const TargetSet& selected_target_ids) const {
  SliceMask mask = 0;
  for (size_t index = 0; index < target_ids.size(); ++index) {
    if (selected_target_ids.contains(target_ids[index]))
      mask |= slice_masks.empty() ? ~SliceMask{} : slice_masks[index];
  }
  return mask;
}

bool TargetCounts::covers(const TargetCounts& recount) const {
  const auto includes = [](SliceMask stored, SliceMask actual) { return (actual & ~stored) == 0; };
  return target_ids == recount.target_ids && blob_counts == recount.blob_counts &&
         (slice_masks.empty() || std::ranges::equal(slice_masks, recount.slice_masks, includes));
}

TargetIndex::TargetIndex(Transaction& transaction)
    : build_cursor_(transaction.get(make_key(FileKey::kIndexBuildCursor)).value_or("")) {
  if (build_cursor_ == kFinishedBuild) build_cursor_.reset();
}

std::string TargetIndex::make_target_key(TargetId target_id, ChunkGroup group) {
  return make_key(FileKey::kGroupOfTarget, target_id, group.first_inode_id, group.first_chunk_index);
}

TargetCounts& TargetIndex::modify_group(Transaction& transaction, ChunkGroup group) {
  const auto [entry, is_new] = cache_.try_emplace(group);
  CachedGroup& cached = entry->second;
  if (is_new) {
    cached.counts = load_record<TargetCounts>(transaction, make_group_key(group)).value_or(TargetCounts());
    cached.stored_target_ids = cached.counts.target_ids;
  }
  if (!std::exchange(cached.is_dirty, true)) dirty_groups_.push_back(group);
  return cached.counts;
}

std::vector<TargetIndex::Match> TargetIndex::find_groups(Transaction& transaction,
                                                         const TargetSet& target_ids, std::string& cursor,
                                                         uint64_t& read_count) {
  flush(transaction);
  absl::btree_set<std::string> suffixes;
  if (is_complete() && target_ids.size() <= kMaxMergedTargetCount) {
    for (const TargetId target_id : target_ids)
      merge_key_suffixes(transaction, make_key(FileKey::kGroupOfTarget, target_id), cursor, suffixes,
                         read_count);
  } else {
    merge_key_suffixes(transaction, make_key(FileKey::kTargetGroup), cursor, suffixes, read_count);
  }
  cursor.clear();
  std::vector<Match> matches;
  size_t group_count = 0;
  int slice_count = 0;
  for (const std::string& suffix : suffixes) {
    if (group_count++ == kStepGroupCount || slice_count >= kStepSliceCount) {
      cursor = suffix;
      break;
    }
    ++read_count;
    const ChunkGroup group = parse_group(suffix);
    const auto counts = load_record<TargetCounts>(transaction, make_group_key(group));
    const SliceMask slice_mask = counts ? counts->find_slices(target_ids) : 0;
    slice_count += std::popcount(slice_mask);
    if (slice_mask != 0) matches.push_back({group, slice_mask});
  }
  return matches;
}

void TargetIndex::continue_build(Transaction& transaction) {
  flush(transaction);
  absl::btree_set<std::string> suffixes;
  uint64_t read_count = 0;
  merge_key_suffixes(transaction, make_key(FileKey::kTargetGroup), *build_cursor_, suffixes, read_count);
  build_cursor_.reset();
  if (suffixes.size() > kStepGroupCount) build_cursor_ = suffixes.extract(std::prev(suffixes.end())).value();
  for (const std::string& suffix : suffixes) {
    const ChunkGroup group = parse_group(suffix);
    const auto counts = load_record<TargetCounts>(transaction, make_group_key(group));
    for (const TargetId target_id : counts->target_ids)
      transaction.put(make_target_key(target_id, group), {});
  }
  transaction.put(make_key(FileKey::kIndexBuildCursor), build_cursor_.value_or(std::string(kFinishedBuild)));
}

void TargetIndex::flush(Transaction& transaction) {
  for (const ChunkGroup group : dirty_groups_) {
    CachedGroup& cached = cache_.at(group);
    cached.is_dirty = false;
    std::vector<TargetId> changed_target_ids;
    std::ranges::set_symmetric_difference(cached.stored_target_ids, cached.counts.target_ids,
                                          std::back_inserter(changed_target_ids));
    for (const TargetId target_id : changed_target_ids) {
      if (std::ranges::binary_search(cached.stored_target_ids, target_id)) {
        transaction.erase(make_target_key(target_id, group));
      } else if (!RIDGE_IS_BUG_PLANTED("target-index-omits-group") || cached.stored_target_ids.empty()) {
        transaction.put(make_target_key(target_id, group), {});
      }
    }
    cached.stored_target_ids = cached.counts.target_ids;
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
