#include "client/unsynced_ranges.h"

#include "layout/health.h"
#include "protocol/file_messages.h"

namespace ridge {

void UnsyncedRanges::add_ranges(const RangeList& file_ranges) {
  if (file_ranges.empty()) return;
  const ChunkIndex last_index = (file_ranges.back().end - 1) / kChunkSize;
  for (ChunkIndex index = file_ranges.front().begin / kChunkSize; index <= last_index; ++index) {
    RangeList& ranges = chunk_ranges[index];
    ranges = unite_ranges(ranges, intersect_ranges(file_ranges, {get_chunk_range(index)}));
  }
}

Task<Status> check_ranges_are_intact(ClientContext& context, Credentials credentials, InodeId inode_id,
                                     UnsyncedRanges ranges) {
  GetLayoutRequest request{.header = {std::move(credentials)},
                           .inode_id = inode_id,
                           .chunk_limit = kMaxChunkPageSize,
                           .should_check_blobs = true};
  const auto& chunk_ranges = ranges.chunk_ranges;
  for (auto next_entry = chunk_ranges.begin(); next_entry != chunk_ranges.end();) {
    request.first_chunk_index = next_entry->first;
    request.end_chunk_index = chunk_ranges.rbegin()->first + 1;
    const Result<GetLayoutReply> page = co_await context.caller.call_read(get_shard_id(inode_id), request);
    // A deleted file has no bytes to lose.
    if (page.has_error_code(ErrorCode::kStaleHandle)) co_return {};
    if (page.has_error_code(ErrorCode::kPermissionDenied)) {
      // A caller without read access gets only the number of lost chunks.
      RIDGE_CO_ASSIGN(const GetLayoutReply reply,
                      co_await context.fetch_layout(request.header.credentials, inode_id));
      if (reply.layout->chunk_counts.lost == 0) co_return {};
      co_return Error{ErrorCode::kDataUnavailable,
                      "the file has lost bytes, which may include the unsynced writes"};
    }
    if (!page) co_return page.error();
    RIDGE_CO_TRY(co_await context.connection->require_map_epoch(page->map_epoch));
    for (const Chunk& chunk : page->chunks) {
      const auto entry = chunk_ranges.find(chunk.index);
      if (entry == chunk_ranges.end()) continue;
      const uint64_t offset = get_chunk_range(chunk.index).begin;
      RangeList lost_ranges = find_lost_ranges(chunk, *context.connection->get_map());
      for (ByteRange& range : lost_ranges) range = {range.begin + offset, range.end + offset};
      lost_ranges = intersect_ranges(lost_ranges, entry->second);
      if (lost_ranges.empty()) continue;
      co_return make_error(ErrorCode::kDataUnavailable, "bytes {} were lost between their write and its sync",
                           format_ranges(lost_ranges));
    }
    next_entry = chunk_ranges.lower_bound(page->end_chunk_index);
  }
  co_return {};
}

}  // namespace ridge
