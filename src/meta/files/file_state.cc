#include "meta/files/file_state.h"

#include <algorithm>
#include <bit>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/files/chunk_checks.h"

namespace ridge {
namespace {

bool has_blob_on(const Chunk& chunk, const TargetSet& target_ids) {
  return has_blob(chunk, [&](const BlobRef& blob) {
    return target_ids.contains(blob.target_id) ||
           (blob.is_missing && target_ids.contains(kMissingBlobTarget));
  });
}

constexpr size_t kGroupSuffixSize = sizeof(InodeId) + sizeof(ChunkIndex);
constexpr uint64_t kScanStepBytes = RIDGE_STEP_SIZE(kStepRecordBytes / kKiB) * kKiB;
constexpr Duration kScanStepTime = 200ms;
constexpr uint64_t kSmallInodeBytes = 128;
constexpr uint64_t kScanTurnBytes = RIDGE_STEP_SIZE(16) * kSmallInodeBytes;

struct PendingGroup {
  ChunkGroup group;
  uint64_t slice_mask = 0;
  uint64_t offset = 0;  // Counts the inodes or the chunks of the group.
};

// A scan that ends inside a group appends the next offset in it to the cursor of the TargetIndex.
std::string make_scan_cursor(const PendingGroup& pending) {
  return make_key(pending.group.first_inode_id, pending.group.first_chunk_index) +
         static_cast<char>(pending.offset);
}

// Returns the next few groups, and advances `cursor` past them.
std::vector<PendingGroup> find_pending_groups(FileState& state, Transaction& transaction,
                                              const TargetSet& target_ids, std::string& cursor) {
  const std::string start_cursor = cursor;
  cursor.resize(std::min(cursor.size(), kGroupSuffixSize));
  std::vector<PendingGroup> groups;
  for (const auto [group, slice_mask] : state.target_index.find_groups(
           transaction, target_ids, cursor, state.statistics.scanned_record_count)) {
    const bool is_continued =
        start_cursor.size() > kGroupSuffixSize &&
        start_cursor.starts_with(make_key(group.first_inode_id, group.first_chunk_index));
    groups.push_back(
        {group, slice_mask, is_continued ? uint64_t{static_cast<uint8_t>(start_cursor.back())} : 0});
  }
  return groups;
}

// The part of a scan that runs without a suspension.
struct TargetScanStep {
  // Returns the groups that are left for the next step.
  std::span<PendingGroup> scan_groups(std::span<PendingGroup> groups) {
    for (; !groups.empty(); groups = groups.subspan(1)) {
      PendingGroup& pending = groups.front();
      if (const std::optional<uint64_t> offset =
              scan_group(pending.group, pending.slice_mask, pending.offset)) {
        pending.offset = *offset;
        break;
      }
    }
    return groups;
  }

  // Returns the offset at which the next step continues, or nullopt at the end of the group.
  std::optional<uint64_t> scan_group(ChunkGroup group, uint64_t slice_mask, uint64_t offset) {
    const bool has_first_chunks = group.first_chunk_index == 0;
    const uint64_t slice_size =
        (has_first_chunks ? ChunkGroup::kInodeCount : ChunkGroup::kChunkCount) / ChunkGroup::kSliceCount;
    // Each run of consecutive slices is one scan.
    while (slice_mask != 0) {
      const int first_slice = std::countr_zero(slice_mask);
      const int end_slice = first_slice + std::countr_one(slice_mask >> first_slice);
      slice_mask &= UINT64_MAX << end_slice;
      const uint64_t end_offset = end_slice * slice_size;
      for (offset = std::max(offset, first_slice * slice_size); offset < end_offset;) {
        if (record_bytes >= max_record_bytes || (record_bytes > 0 && get_time() >= deadline)) return offset;
        offset = has_first_chunks ? scan_first_chunks(group, offset, end_offset)
                                  : scan_later_chunks(group, offset, end_offset);
      }
    }
    return std::nullopt;
  }

  // These two return the offset that they reached.
  uint64_t scan_first_chunks(ChunkGroup group, uint64_t offset, uint64_t end_offset) {
    InodeTable::Page page = scan_inodes(group, offset, end_offset);
    for (Inode& inode : page.inodes) {
      if (inode.contents.first_chunk) add_file(inode, std::vector<Chunk>(1, *inode.contents.first_chunk));
    }
    return to_integer(page.end_id) - to_integer(group.first_inode_id);
  }

  uint64_t scan_later_chunks(ChunkGroup group, uint64_t offset, uint64_t end_offset) {
    std::vector<Inode> inodes = scan_inodes(group, 0, 1).inodes;
    if (inodes.empty()) return end_offset;
    // Each step decodes the inode again, so it reads at least as many bytes of chunks.
    ChunkTable::Page page = state.chunks.scan_chunks(
        transaction, inodes.front(), group.first_chunk_index + offset, group.first_chunk_index + end_offset,
        SIZE_MAX, std::max(max_record_bytes, record_bytes));
    state.statistics.scanned_record_count += page.chunks.size();
    for (const Chunk& chunk : page.chunks) record_bytes += estimate_record_size(chunk);
    add_file(inodes.front(), std::move(page.chunks));
    return page.end_index - group.first_chunk_index;
  }

  InodeTable::Page scan_inodes(ChunkGroup group, uint64_t offset, uint64_t end_offset) {
    const uint64_t first_id = to_integer(group.first_inode_id);
    InodeTable::Page page =
        state.shard.get_inodes().scan(transaction, InodeId{first_id + offset}, InodeId{first_id + end_offset},
                                      divide_rounding_up(max_record_bytes - record_bytes, kSmallInodeBytes));
    state.statistics.scanned_record_count += page.inodes.size();
    record_bytes += page.encoded_bytes;
    return page;
  }

  // Moves from `inode` if one of `chunks` is selected.
  void add_file(Inode& inode, std::vector<Chunk> chunks) {
    std::erase_if(chunks, [&](const Chunk& chunk) { return !has_blob_on(chunk, target_ids); });
    if (chunks.empty() || !state.shard.get_inodes().check_file(inode)) return;
    for (Chunk& chunk : chunks) normalize_stored_chunk(inode, chunk);
    files.push_back({std::move(inode), std::move(chunks)});
  }

  FileState& state;
  Transaction& transaction;
  const TargetSet& target_ids;
  uint64_t max_record_bytes;
  std::vector<FileChunks> files;
  uint64_t record_bytes = 0;
  TimePoint deadline = get_time() + kScanStepTime;
};

}  // namespace

FileState::FileState(Shard& owner, Transaction& transaction, const FileOptions& file_options)
    : shard(owner),
      leadership(owner.get_leadership()),
      connection(owner.get_connection()),
      options(file_options),
      totals(transaction),
      changes(transaction),
      grants(transaction, owner.get_id(), totals, changes.get_state(), options.grant_lifetime),
      deletions(totals),
      target_index(transaction),
      chunks(totals, target_index, deletions, options),
      transfers(transaction),
      map_tracker(transaction, connection, grants),
      queue(totals) {
  chunks.load_full_chunks(transaction);
  grants.close_session_grants(transaction, kLeaderSession);
}

Task<Status> FileState::adopt_map(uint64_t map_epoch) {
  RIDGE_CO_TRY(co_await connection.require_map_epoch(map_epoch));
  map_tracker.update_map(*BackgroundTransaction(leadership));
  co_return {};
}

std::optional<Inode> FileState::find_file(Transaction& transaction, InodeId inode_id) {
  Result<Inode> inode = shard.get_inodes().load(transaction, inode_id);
  if (!inode || inode->type != FileType::kRegular || !shard.get_inodes().check_file(*inode))
    return std::nullopt;
  return std::move(*inode);
}

std::vector<FileChunks> FileState::scan_target_chunks(Transaction& transaction, const TargetSet& target_ids,
                                                      std::string& cursor, uint64_t max_record_bytes) {
  std::vector<PendingGroup> groups = find_pending_groups(*this, transaction, target_ids, cursor);
  TargetScanStep step{*this, transaction, target_ids, std::min(max_record_bytes, kScanStepBytes)};
  if (const std::span<PendingGroup> rest = step.scan_groups(groups); !rest.empty())
    cursor = make_scan_cursor(rest.front());
  return std::move(step.files);
}

// The turns share one search of the index, which can cost more than several of them.
Task<std::vector<FileChunks>> FileState::scan_target_chunks_in_turns(const TargetSet& target_ids,
                                                                     std::string& cursor,
                                                                     uint64_t max_record_bytes) {
  co_await shard.wait_for_scan_turn();
  std::vector<PendingGroup> groups =
      find_pending_groups(*this, *BackgroundTransaction(leadership), target_ids, cursor);
  std::span<PendingGroup> rest = groups;
  std::vector<FileChunks> files;
  for (uint64_t record_bytes = 0;
       !rest.empty() && record_bytes < std::min(max_record_bytes, kScanStepBytes);) {
    co_await shard.wait_for_scan_turn();
    const BackgroundTransaction transaction(leadership);
    TargetScanStep step{*this, *transaction, target_ids, kScanTurnBytes};
    rest = step.scan_groups(rest);
    record_bytes += step.record_bytes;
    std::ranges::move(step.files, std::back_inserter(files));
  }
  if (!rest.empty()) cursor = make_scan_cursor(rest.front());
  co_return files;
}

void FileState::claim_blobs(Transaction& transaction, std::span<const BlobRef> blobs) {
  map_tracker.update_map(transaction);
  for (const BlobRef& blob : blobs) {
    grants.mark_live(blob.blob_id);
    chunks.add_unattached_blob(blob);
    late_blobs.forget_blob(blob.blob_id);
  }
  if (!blobs.empty()) leadership.mark_transaction_as_write();
}

bool FileState::is_blob_retained(BlobId blob_id) const {
  return changes.get_state().newer_blob_retention > 0s &&
         get_grant_id(blob_id) <= make_grant_id(shard.get_id(), totals.get().restored_grant_sequence);
}

void FileState::drop_blobs(Transaction& transaction, uint64_t change_sequence, bool is_automatic) {
  std::vector<BlobId> retained_ids;
  for (DroppedBlob& blob : chunks.take_dropped_blobs()) {
    blob.change_sequence = change_sequence;
    if (is_automatic && is_blob_retained(blob.blob_id))
      retained_ids.push_back(blob.blob_id);
    else
      deletions.push(blob);
  }
  grants.mark_deleted(transaction, retained_ids);
}

void FileState::flush(Transaction& transaction) {
  chunks.flush(transaction);
  grants.flush(transaction);
  deletions.flush(transaction);
  target_index.flush(transaction);
  if (is_feature_enabled(Feature::kFormatVersion6, shard.get_map().format_version)) totals.enable_high_bits();
  totals.flush(transaction);
  changes.flush(transaction);
}

}  // namespace ridge
