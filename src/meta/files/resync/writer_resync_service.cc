#include "meta/files/resync/writer_resync_service.h"

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

// Returns the blobs of `write` other than the data units of its first copy, sorted by id.
std::vector<BlobRef> list_redundant_blobs(const ChunkWrite& write) {
  std::vector<BlobRef> blobs;
  if (write.layer.parity) blobs.assign(write.layer.parity->units.begin(), write.layer.parity->units.end());
  for (const Layer& layer : write.extra_layers)
    visit_blobs(layer, [&](const BlobRef& blob) { blobs.push_back(blob); });
  std::ranges::sort(blobs, {}, &BlobRef::blob_id);
  return blobs;
}

}  // namespace

void WriterResyncService::add_handlers(RpcService& service) {
  service.add_handler(this, &WriterResyncService::commit_redundancy);
}

void WriterResyncService::attach_redundancy(RequestContext& context, Inode& inode, ChunkWrite write) {
  // The editor requires these blobs in the file. Only a commit of this session can have put them there, and
  // that has passed the permission checks.
  const auto is_own_blob = [&](const BlobRef& blob) {
    return state_.grants.is_in_open_grant(context.session_id, blob.blob_id);
  };
  if (!std::ranges::all_of(write.layer.units, is_own_blob) &&
      !RIDGE_IS_BUG_PLANTED("redundancy-for-another-session"))
    return;
  const std::vector<BlobRef> blobs = list_redundant_blobs(write);
  const ClusterMap& map = state_.map_tracker.update_map(context.transaction);
  // A late blob is left to resync, so that no request for the other chunks waits for its target.
  const auto is_valid = [&](const BlobRef& blob) {
    return !blob.is_missing && map.find_target(blob.target_id) != nullptr &&
           !state_.map_tracker.refuses_new_blobs(blob.target_id) && !state_.map_tracker.is_late_blob(blob);
  };
  if (blobs.empty() || !std::ranges::all_of(blobs, is_valid) ||
      !state_.grants.check_claim(context.session_id, blobs) || !verifier_.verify_write(inode.id, write))
    return;
  state_.claim_blobs(context.transaction, blobs);
  const uint64_t byte_count = get_redundancy_bytes(inode.contents.layout, count_bytes(write.layer.ranges));
  FileEdit edit(state_, context.transaction, inode);
  if (state_.is_resync_paused() || !edit.get_editor().add_redundancy(std::move(write))) {
    RIDGE_RECORD_BRANCH("writer's redundancy rejected");
    state_.chunks.queue_dropped_blobs();
    return;
  }
  RIDGE_RECORD_BRANCH("writer's redundancy committed later");
  edit.finish_and_store();
  state_.statistics.written_bytes += byte_count;
}

Task<Result<EmptyReply>> WriterResyncService::commit_redundancy(const Identity& identity,
                                                                CommitRedundancyRequest request) {
  const size_t chunk_count = std::max(request.chunks.size(), request.renewed_inode_ids.size());
  if (chunk_count > kMaxRedundancyChunkCount) {
    co_return make_error(ErrorCode::kTooLarge, "a request has the redundancy of {} chunks; the limit is {}",
                         chunk_count, kMaxRedundancyChunkCount);
  }
  for (const ChunkRedundancy& chunk : request.chunks) {
    if (chunk.write.has_redundancy()) RIDGE_CO_TRY(validate_layer(chunk.write.layer));
  }
  co_await state_.leadership.wait_for_capacity();
  co_return co_await state_.shard.run_read<EmptyReply>(
      identity, request.header, {}, [&](RequestContext& context) -> Result<EmptyReply> {
        // This refuses the session of another key.
        RIDGE_TRY(state_.shard.activate_session(context));
        for (const InodeId inode_id : request.renewed_inode_ids)
          state_.claims.renew_claims(inode_id, context.session_id);
        for (auto& [inode_id, write] : request.chunks) {
          const ChunkIndex index = write.index;
          std::optional<Inode> inode = state_.find_file(context.transaction, inode_id);
          if (inode) attach_redundancy(context, *inode, std::move(write));
          state_.claims.release_claim(inode_id, index, context.session_id,
                                      inode && inode->contents.queue_entry);
        }
        return EmptyReply();
      });
}

}  // namespace ridge
