#include "admin/layout_fetcher.h"

namespace ridge {

Task<Result<GetLayoutReply>> LayoutFetcher::fetch_page(InodeId inode_id, ChunkIndex first_index,
                                                       uint32_t chunk_limit, bool should_check_blobs) const {
  GetLayoutRequest request{.header = make_header(),
                           .inode_id = inode_id,
                           .first_chunk_index = first_index,
                           .end_chunk_index = kEndChunkIndex,
                           .chunk_limit = chunk_limit,
                           .should_check_blobs = should_check_blobs};
  RIDGE_CO_ASSIGN(GetLayoutReply reply,
                  co_await caller_.call_read(get_shard_id(inode_id), std::move(request)));
  if (!reply.layout)
    co_return make_error(ErrorCode::kProtocol, "the reply for inode {} has no layout", inode_id);
  RIDGE_CO_TRY(co_await get_connection().require_map_epoch(reply.map_epoch));
  co_return reply;
}

Task<Result<FileLayout>> LayoutFetcher::fetch_layout(InodeId inode_id) const {
  RIDGE_CO_ASSIGN(GetLayoutReply reply, co_await fetch_page(inode_id, 0, 0));
  co_return std::move(*reply.layout);
}

}  // namespace ridge
