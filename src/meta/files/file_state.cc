#include "meta/files/file_state.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kScanStepMatchCount = 4;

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
      grants(transaction, owner.get_id(), totals, options.grant_lifetime),
      deletions(totals),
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
  std::vector<ChunkGroup> groups;
  cursor = target_index.scan_groups(transaction, cursor, [&](ChunkGroup group, const TargetCounts& counts) {
    if (std::ranges::any_of(counts.target_ids, [&](TargetId id) { return target_ids.contains(id); })) {
      groups.push_back(group);
    }
    return groups.size() < kScanStepMatchCount;
  });
  std::vector<FileChunks> files;
  for (const ChunkGroup group : groups) {
    const bool has_first_chunks = group.first_chunk_index == 0;
    const uint64_t inode_count = has_first_chunks ? ChunkGroup::kInodeCount : 1;
    const uint64_t chunk_count = has_first_chunks ? 1 : ChunkGroup::kChunkCount;
    const InodeId end_inode_id{to_integer(group.first_inode_id) + inode_count};
    for (Inode& inode :
         shard.get_inodes().scan(transaction, group.first_inode_id, end_inode_id, inode_count)) {
      std::vector<Chunk> selected_chunks =
          chunks
              .scan_chunks(transaction, inode, group.first_chunk_index, group.first_chunk_index + chunk_count,
                           chunk_count)
              .chunks;
      std::erase_if(selected_chunks, [&](const Chunk& chunk) { return !has_blob_on(chunk, target_ids); });
      for (Chunk& chunk : selected_chunks) normalize_chunk(inode.contents.layout, chunk);
      if (!selected_chunks.empty()) files.push_back({std::move(inode), std::move(selected_chunks)});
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
}

}  // namespace ridge
