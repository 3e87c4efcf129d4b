#include "client/upload_check.h"

#include "layout/health.h"
#include "protocol/file_messages.h"

namespace ridge {
namespace {

constexpr Duration kMapRefreshTimeout = 2s;
constexpr Duration kOutagePollInterval = 1s;

}  // namespace

Task<> refresh_map_before_commit(ClientContext& context) {
  co_await with_timeout(kMapRefreshTimeout, context.connection->refresh_map());
}

Task<Status> wait_until_upload_is_readable(ClientContext& context, Credentials credentials,
                                           InodeId inode_id) {
  GetLayoutRequest request{.header = {std::move(credentials)},
                           .inode_id = inode_id,
                           .end_chunk_index = kEndChunkIndex,
                           .chunk_limit = kMaxChunkPageSize,
                           .should_check_blobs = true};
  bool needs_repair = false;
  for (const TimePoint deadline = get_time() + kStoreRetryPeriod;
       request.first_chunk_index < kEndChunkIndex;) {
    RIDGE_CO_ASSIGN(const GetLayoutReply page,
                    co_await context.caller.call_read(get_shard_id(inode_id), request));
    if (!page.layout) co_return Error{ErrorCode::kProtocol, "the reply for an upload has no layout"};
    // A request for each small file would overload the root group.
    if (request.first_chunk_index == 0 && page.chunks.size() > 1) co_await refresh_map_before_commit(context);
    RIDGE_CO_TRY(co_await context.connection->require_map_epoch(page.map_epoch));
    request.first_chunk_index = page.end_chunk_index;
    for (const Chunk& chunk : page.chunks) {
      const ChunkHealth health = assess_chunk(*page.layout, chunk, *context.connection->get_map());
      needs_repair |= page.layout->sync_mode == SyncMode::kImmediate && health.fault_tolerance == 0 &&
                      !health.degraded_mirror_ids.empty();
      const bool is_lost = !health.lost_ranges.empty();
      if (!is_lost && health.unavailable_ranges.empty()) continue;
      if (is_lost || get_time() >= deadline) {
        co_return make_error(
            ErrorCode::kDataUnavailable,
            "chunk {} of the new contents became {} during the upload, so the destination was not changed",
            chunk.index, is_lost ? "lost" : "unavailable");
      }
      request.first_chunk_index = chunk.index;
      co_await sleep_for(kOutagePollInterval);
      break;
    }
  }
  if (!needs_repair) co_return {};
  const Status status = co_await context.repair_exposed_chunks(request.header.credentials, inode_id, 0);
  if (status) co_return {};
  co_return add_context(status.error(), "the destination was not changed; in the temporary file");
}

}  // namespace ridge
