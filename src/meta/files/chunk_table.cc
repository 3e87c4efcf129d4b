#include "meta/files/chunk_table.h"

#include <algorithm>

#include "layout/accounting.h"
#include "layout/merge_rule.h"
#include "layout/validation.h"
#include "meta/files/chunk_checks.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr size_t kMaxReplyPageBytes = 2 * kMiB;

bool has_later_chunks(const Inode& inode) {
  return inode.contents.layout.chunk_counts.total > (inode.contents.first_chunk ? 1 : 0);
}

bool needs_work(const Chunk* chunk) { return chunk != nullptr && chunk->flags.needs_work(); }

bool is_colocated(const Chunk* chunk) { return chunk != nullptr && chunk->flags.is_colocated; }

bool is_displaced(const Chunk* chunk) { return chunk != nullptr && chunk->flags.is_displaced; }

bool is_foldable(const Chunk* chunk) { return chunk != nullptr && has_reclaimable_bytes(*chunk); }

// Returns nullopt for a damaged record of a quarantined file, so that the file can be removed. The
// transaction that first finds the damage fails, because it would take the chunk for a hole.
std::optional<Chunk> decode_chunk(InodeId inode_id, ChunkIndex index, std::string_view value) {
  Result<Chunk> chunk = decode<Chunk>(value);
  Status status = chunk ? validate_stored_chunk(*chunk, index) : chunk.error();
  if (status) status = check_current_copy(*chunk);
  if (status) return std::move(*chunk);
  const absl::btree_set<InodeId>* quarantined_ids = find_quarantined_inode_ids();
  if (quarantined_ids == nullptr || !quarantined_ids->contains(inode_id))
    assert_valid_chunk(inode_id, status);
  return std::nullopt;
}

}  // namespace

uint64_t get_patch_load_percent(const Chunk& chunk, const FileOptions& options) {
  const uint64_t hole_bytes = estimate_uncopied_hole_size(chunk);
  if (estimate_record_size(chunk) + hole_bytes >= kMaxPatchedRecordBytes ||
      estimate_copy_list_size(chunk.copies) + hole_bytes >= kMaxCopyListBytes)
    return kFullRecordLoadPercent;
  uint64_t load_percent = 0;
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation != chunk.generation || copy.layers.empty()) continue;
    // Folding cannot shrink the first layer, so only those above it count.
    const auto patches = std::span(copy.layers).subspan(1);
    uint64_t range_count = 0;
    for (const Layer& layer : patches) range_count += layer.ranges.size();
    // Holes add ranges without a layer, and a fold that a write overtakes does not merge them.
    const size_t base_count = std::min(copy.data_ranges.size(), copy.layers.front().ranges.size());
    range_count = std::max(range_count, copy.data_ranges.size() - base_count);
    load_percent = std::max({load_percent, 100 * patches.size() / options.max_layer_count,
                             100 * range_count / options.max_range_count});
  }
  return load_percent;
}

void ChunkTable::load_full_chunks(Transaction& transaction) {
  scan_prefix(transaction, make_key(FileKey::kFullChunk),
              [&](std::string_view key, std::string_view /*value*/) {
                const auto inode_id = take_key_component<InodeId>(key);
                overfull_chunks_[{inode_id, take_key_component<ChunkIndex>(key)}] = kFullRecordLoadPercent;
              });
}

void ChunkTable::set_load_percent(Transaction& transaction, InodeId inode_id, ChunkIndex index,
                                  uint64_t load_percent) {
  const auto old_entry = overfull_chunks_.extract({inode_id, index});
  const bool was_full = old_entry && old_entry.mapped() == kFullRecordLoadPercent;
  const bool is_full = load_percent == kFullRecordLoadPercent;
  if (load_percent >= 100) overfull_chunks_[{inode_id, index}] = load_percent;
  if (load_percent < get_residual_load_percent(inode_id, index))
    residual_load_percents_.erase({inode_id, index});
  if (is_full && !was_full) transaction.put(make_key(FileKey::kFullChunk, inode_id, index), {});
  if (was_full && !is_full) transaction.erase(make_key(FileKey::kFullChunk, inode_id, index));
}

std::optional<Chunk> ChunkTable::load_chunk(Transaction& transaction, const Inode& inode,
                                            ChunkIndex index) const {
  if (index == 0) return inode.contents.first_chunk;
  if (!has_later_chunks(inode)) return std::nullopt;
  std::optional<Chunk> chunk = cache_.load_chunk(transaction, inode.id, index);
  if (chunk) std::ignore = get_current_copy(*chunk);  // No damaged chunk may reach a worker or a client.
  return chunk;
}

ChunkTable::Page ChunkTable::scan_later_chunks(Transaction& transaction, InodeId inode_id,
                                               ChunkIndex first_index, ChunkIndex end_index, size_t limit,
                                               size_t max_encoded_bytes) const {
  Page page{.end_index = std::max(first_index, end_index)};
  if (first_index >= end_index) return page;
  size_t encoded_bytes = 0;
  transaction.scan(make_key(FileKey::kChunk, inode_id, first_index),
                   make_key(FileKey::kChunk, inode_id, end_index),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(sizeof(FileKey) + sizeof(InodeId));
                     const auto index = take_key_component<ChunkIndex>(key);
                     if (page.chunks.size() == limit || encoded_bytes >= max_encoded_bytes) {
                       page.end_index = index;
                       return false;
                     }
                     encoded_bytes += value.size();
                     if (const Chunk* cached_chunk = cache_.find_chunk(inode_id, index))
                       page.chunks.push_back(*cached_chunk);
                     else if (std::optional<Chunk> chunk = decode_chunk(inode_id, index, value))
                       page.chunks.push_back(std::move(*chunk));
                     return true;
                   });
  return page;
}

ChunkTable::Page ChunkTable::scan_chunks(Transaction& transaction, const Inode& inode, ChunkIndex first_index,
                                         ChunkIndex end_index, size_t limit, size_t max_encoded_bytes) const {
  if (limit == 0 || first_index >= end_index) return {.end_index = first_index};
  const bool has_first_chunk = first_index == 0 && inode.contents.first_chunk;
  Page page{.end_index = end_index};
  if (has_later_chunks(inode)) {
    page = scan_later_chunks(transaction, inode.id, first_index, end_index, limit - has_first_chunk,
                             max_encoded_bytes);
  }
  if (has_first_chunk) page.chunks.insert(page.chunks.begin(), *inode.contents.first_chunk);
  return page;
}

ChunkTable::Page ChunkTable::read_chunks(Transaction& transaction, const Inode& inode, ChunkIndex first_index,
                                         ChunkIndex end_index, size_t limit) const {
  Page page = scan_chunks(transaction, inode, first_index, end_index, limit, kMaxReplyPageBytes);
  for (Chunk& chunk : page.chunks) normalize_stored_chunk(inode, chunk);
  return page;
}

std::vector<ChunkIndex> ChunkTable::list_chunks_with_work(Transaction& transaction, const Inode& inode,
                                                          ChunkIndex first_index, size_t limit) {
  std::vector<ChunkIndex> indexes;
  const std::optional<Chunk>& first_chunk = inode.contents.first_chunk;
  if (first_index == 0 && first_chunk && first_chunk->flags.needs_work()) indexes.push_back(0);
  if (!has_later_chunks(inode)) return indexes;
  scan_key_suffixes(transaction, make_key(FileKey::kChunkWork, inode.id), make_key(first_index),
                    [&](std::string_view key, std::string_view /*value*/) {
                      if (indexes.size() == limit) return false;
                      indexes.push_back(take_key_component<ChunkIndex>(key));
                      return true;
                    });
  return indexes;
}

void ChunkTable::account_blobs(Transaction& transaction, InodeId inode_id, ChunkIndex index,
                               const Chunk* old_chunk, const Chunk* new_chunk) {
  const std::vector<SizedBlob> old_blobs = old_chunk ? list_blobs(*old_chunk) : std::vector<SizedBlob>();
  const std::vector<SizedBlob> new_blobs = new_chunk ? list_blobs(*new_chunk) : std::vector<SizedBlob>();
  TargetCounts* target_counts = nullptr;
  FileCounts counts;
  const auto account_blob = [&](const SizedBlob& sized, int sign) {
    if (target_counts == nullptr) {
      target_counts = &target_index_.modify_group(transaction, get_chunk_group(inode_id, index));
    }
    target_counts->add_blob(sized.blob, get_slice_mask(inode_id, index), sign);
    counts.blob_count += static_cast<uint64_t>(sign);
    counts.stored_bytes += static_cast<uint64_t>(sign) * sized.size;
    reference_changes_.push_back({sized.blob.blob_id, sized.blob.target_id, sign});
  };
  auto old_blob = old_blobs.begin();
  auto new_blob = new_blobs.begin();
  while (old_blob != old_blobs.end() && new_blob != new_blobs.end()) {
    if (old_blob->blob == new_blob->blob) {
      ++old_blob;
      ++new_blob;
    } else if (old_blob->blob.blob_id <= new_blob->blob.blob_id) {
      account_blob(*old_blob++, -1);
    } else {
      account_blob(*new_blob++, 1);
    }
  }
  for (; old_blob != old_blobs.end(); ++old_blob) account_blob(*old_blob, -1);
  for (; new_blob != new_blobs.end(); ++new_blob) account_blob(*new_blob, 1);
  if (target_counts != nullptr) totals_.add_counts(inode_id, counts, index);

  const int unsaved_change = int{new_chunk != nullptr && has_unsaved_layer(*new_chunk)} -
                             int{old_chunk != nullptr && has_unsaved_layer(*old_chunk)};
  if (unsaved_change == 0) return;
  target_index_.modify_group(transaction, get_chunk_group(inode_id, index))
      .add_blob({.target_id = kMissingBlobTarget}, get_slice_mask(inode_id, index), unsaved_change);
}

void ChunkTable::replace_chunk(Transaction& transaction, InodeId inode_id, const Chunk* old_chunk,
                               const Chunk* new_chunk) {
  const ChunkIndex index = (new_chunk != nullptr ? new_chunk : old_chunk)->index;
  totals_.count_chunk_flags(inode_id, old_chunk, new_chunk);
  account_blobs(transaction, inode_id, index, old_chunk, new_chunk);
  set_load_percent(transaction, inode_id, index,
                   new_chunk != nullptr ? get_patch_load_percent(*new_chunk, options_) : 0);
  if (const bool was_foldable = is_foldable(old_chunk); was_foldable && !is_foldable(new_chunk)) {
    transaction.erase(make_key(FileKey::kFoldableChunk, inode_id, index));
  } else if (!was_foldable && is_foldable(new_chunk)) {
    transaction.put(make_key(FileKey::kFoldableChunk, inode_id, index), {});
    ++foldable_sequence_;
  }
  if (is_colocated(old_chunk) && !is_colocated(new_chunk))
    transaction.erase(make_key(FileKey::kColocatedChunk, inode_id, index));
  if (!is_colocated(old_chunk) && is_colocated(new_chunk))
    transaction.put(make_key(FileKey::kColocatedChunk, inode_id, index), {});
  if (is_displaced(old_chunk) && !is_displaced(new_chunk))
    transaction.erase(make_displaced_chunk_key(inode_id, index));
  if (!is_displaced(old_chunk) && is_displaced(new_chunk))
    transaction.put(make_displaced_chunk_key(inode_id, index), {});
  if (index == 0) return;

  if (new_chunk != nullptr) {
    cache_.store_chunk(transaction, inode_id, *new_chunk);
  } else {
    cache_.erase_chunk(transaction, inode_id, index);
  }
  if (needs_work(old_chunk) == needs_work(new_chunk)) return;
  if (needs_work(new_chunk)) {
    transaction.put(make_key(FileKey::kChunkWork, inode_id, index), {});
  } else {
    transaction.erase(make_key(FileKey::kChunkWork, inode_id, index));
  }
}

void ChunkTable::queue_dropped_blobs(uint64_t change_sequence) {
  for (DroppedBlob& blob : take_dropped_blobs()) {
    blob.change_sequence = change_sequence;
    deletions_.push(blob);
  }
}

std::vector<DroppedBlob> ChunkTable::take_dropped_blobs() {
  std::vector<DroppedBlob> blobs;
  std::ranges::sort(reference_changes_, {}, &ReferenceChange::blob_id);
  for (auto change = reference_changes_.begin(); change != reference_changes_.end();) {
    const DroppedBlob blob{change->target_id, change->blob_id};
    int count = 0;
    for (; change != reference_changes_.end() && change->blob_id == blob.blob_id; ++change) {
      count += change->count;
    }
    if (count == -1)
      blobs.push_back(blob);
    else if (count != 0)  // The blob is kept, because a reference may remain.
      report_inconsistency(fmt::format("the references of blob {} changed by {}", blob.blob_id, count));
  }
  reference_changes_.clear();
  return blobs;
}

void ChunkTable::record_residual_load(InodeId inode_id, ChunkIndex index) {
  residual_load_percents_[{inode_id, index}] = overfull_chunks_.at({inode_id, index});
}

uint64_t ChunkTable::get_residual_load_percent(InodeId inode_id, ChunkIndex index) const {
  const auto entry = residual_load_percents_.find({inode_id, index});
  return entry == residual_load_percents_.end() ? 0 : entry->second;
}

std::vector<std::pair<ChunkIndex, uint64_t>> ChunkTable::list_overfull_chunks(InodeId inode_id) const {
  std::vector<std::pair<ChunkIndex, uint64_t>> chunks;
  for (auto entry = overfull_chunks_.lower_bound({inode_id, 0});
       entry != overfull_chunks_.end() && entry->first.first == inode_id; ++entry) {
    chunks.emplace_back(entry->first.second, entry->second);
  }
  return chunks;
}

}  // namespace ridge
