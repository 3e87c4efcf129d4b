#include "meta/files/file_state.h"

#include <algorithm>
#include <bit>

namespace ridge {
namespace {

bool has_blob_on(const Chunk& chunk, const TargetSet& target_ids) {
  return has_blob(chunk, [&](const BlobRef& blob) {
    return target_ids.contains(blob.target_id) ||
           (blob.is_missing && target_ids.contains(kMissingBlobTarget));
  });
}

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
      map_tracker(transaction, connection, grants),
      queue(totals) {
  grants.close_session_grants(transaction, kLeaderSession);
}

Task<Status> FileState::adopt_map(uint64_t map_epoch) {
  RIDGE_CO_TRY(co_await connection.require_map_epoch(map_epoch));
  map_tracker.update_map(*BackgroundTransaction(leadership));
  co_return {};
}

std::optional<Inode> FileState::find_file(Transaction& transaction, InodeId inode_id) {
  Result<Inode> inode = shard.get_inodes().load_file(transaction, inode_id);
  if (!inode) return std::nullopt;
  return std::move(*inode);
}

std::vector<FileChunks> FileState::scan_target_chunks(Transaction& transaction, const TargetSet& target_ids,
                                                      std::string& cursor) {
  std::vector<FileChunks> files;
  uint64_t& read_count = statistics.scanned_record_count;
  const auto add_chunks = [&](uint64_t first_inode, uint64_t inode_count, ChunkIndex first_index,
                              uint64_t chunk_count) {
    for (Inode& inode : shard.get_inodes().scan(transaction, InodeId{first_inode},
                                                InodeId{first_inode + inode_count}, inode_count)) {
      std::vector<Chunk> selected_chunks =
          chunks.scan_chunks(transaction, inode, first_index, first_index + chunk_count, chunk_count).chunks;
      read_count += 1 + (first_index == 0 ? 0 : selected_chunks.size());
      std::erase_if(selected_chunks, [&](const Chunk& chunk) { return !has_blob_on(chunk, target_ids); });
      for (Chunk& chunk : selected_chunks) normalize_chunk(inode.contents.layout, chunk);
      if (!selected_chunks.empty()) files.push_back({std::move(inode), std::move(selected_chunks)});
    }
  };
  for (const auto [group, slice_mask] :
       target_index.find_groups(transaction, target_ids, cursor, read_count)) {
    const bool has_first_chunks = group.first_chunk_index == 0;
    const uint64_t slice_size =
        (has_first_chunks ? ChunkGroup::kInodeCount : ChunkGroup::kChunkCount) / ChunkGroup::kSliceCount;
    // Each run of consecutive slices is one scan.
    for (uint64_t mask = slice_mask; mask != 0;) {
      const int first_slice = std::countr_zero(mask);
      const int slice_count = std::countr_one(mask >> first_slice);
      mask &= UINT64_MAX << (first_slice + slice_count);
      const uint64_t offset = first_slice * slice_size;
      if (has_first_chunks) {
        add_chunks(to_integer(group.first_inode_id) + offset, slice_count * slice_size, 0, 1);
      } else {
        add_chunks(to_integer(group.first_inode_id), 1, group.first_chunk_index + offset,
                   slice_count * slice_size);
      }
    }
  }
  return files;
}

void FileState::claim_blobs(Transaction& transaction, std::span<const BlobRef> blobs) {
  map_tracker.update_map(transaction);
  for (const BlobRef& blob : blobs) {
    grants.mark_live(blob.blob_id);
    chunks.add_unattached_blob(blob);
    map_tracker.record_committed_blob(transaction, blob);
  }
  if (!blobs.empty()) leadership.mark_transaction_as_write();
}

void FileState::flush(Transaction& transaction) {
  chunks.flush(transaction);
  grants.flush(transaction);
  deletions.flush(transaction);
  target_index.flush(transaction);
  totals.flush(transaction);
  changes.flush(transaction);
}

}  // namespace ridge
