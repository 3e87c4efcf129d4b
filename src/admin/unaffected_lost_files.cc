#include "admin/unaffected_lost_files.h"

#include "base/inode_set.h"
#include "layout/unsaved_bytes.h"
#include "protocol/file_messages.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {
namespace {

Task<Result<bool>> is_file_unaffected(ClusterConnection& connection, InodeId inode_id,
                                      std::span<const std::string> server_names) {
  GetLayoutRequest request{
      .inode_id = inode_id, .end_chunk_index = kEndChunkIndex, .chunk_limit = kMaxChunkPageSize};
  while (request.first_chunk_index != kEndChunkIndex) {
    const Result<GetLayoutReply> page = co_await connection.call_shard(get_shard_id(inode_id), request);
    if (!page || !page->layout) co_return false;
    RIDGE_CO_TRY(co_await connection.require_map_epoch(page->map_epoch));
    const ClusterMap& map = *connection.get_map();
    const auto is_stopped = [&](const BlobRef& blob) {
      return map.find_target(blob.target_id) != nullptr &&
             std::ranges::count(server_names, get_server_name(map, blob.target_id)) > 0;
    };
    for (const Chunk& chunk : page->chunks) {
      if (blocks_maintenance(*page->layout, chunk, map, has_blob(chunk, is_stopped))) co_return false;
    }
    request.first_chunk_index = page->end_chunk_index;
  }
  co_return true;
}

}  // namespace

Task<Result<bool>> are_lost_files_unaffected(ClusterConnection& connection, ShardId shard_id,
                                             std::span<const std::string> server_names) {
  InodeSet inode_ids;
  uint64_t file_count = 0;
  ListDamagedFilesRequest request{connection.get_map()->epoch};
  do {
    RIDGE_CO_ASSIGN(ListDamagedFilesReply page, co_await connection.call_shard(shard_id, request));
    if (page.is_partial) co_return false;
    for (const DamagedFile& file : page.files) {
      if (file.lost_ranges.empty() || !inode_ids.insert_id(file.inode_id)) continue;
      RIDGE_CO_ASSIGN(const bool is_unaffected,
                      co_await is_file_unaffected(connection, file.inode_id, server_names));
      if (!is_unaffected) co_return false;
      ++file_count;
    }
    request.cursor = std::move(page.next_cursor);
  } while (!request.cursor.empty());
  // The list omits the files that a user key cannot see.
  RIDGE_CO_ASSIGN(const ShardStatus status,
                  co_await connection.call_shard(shard_id, GetShardStatusRequest{}));
  co_return status.counts.lost_file_count <= file_count;
}

}  // namespace ridge
