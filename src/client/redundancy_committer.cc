#include "client/redundancy_committer.h"

#include "protocol/writer_resync_messages.h"

namespace ridge {
namespace {

// For the stores in progress, and again for the release of the others' claims.
constexpr Duration kCloseTimeout = 250ms;
// Keeps a request far below kMaxMessageSize.
constexpr size_t kMaxRequestRangeCount = 65536;

}  // namespace

void RedundancyCommitter::add_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk) {
  tasks_.spawn(finish_chunk(inode_id, std::move(chunk)));
}

Task<> RedundancyCommitter::finish_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk) {
  const auto position = running_uploads_.insert(running_uploads_.end(), &chunk->upload);
  co_await chunk->upload.wait_for_redundancy();
  running_uploads_.erase(position);
  const auto [entry, is_first] = finished_chunks_.try_emplace(get_shard_id(inode_id));
  entry->second.push_back({inode_id, std::move(chunk)});
  if (is_first) tasks_.spawn(send_chunks(entry->first));
}

Task<> RedundancyCommitter::send_chunks(ShardId shard_id) {
  // Lets the other chunks of this iteration of the event loop join.
  co_await yield_now();
  while (!finished_chunks_[shard_id].empty()) {
    CommitRedundancyRequest request;
    StoredChunks sent_chunks;  // They keep their grants open.
    size_t range_count = 0;
    for (auto& queue = finished_chunks_[shard_id];
         !queue.empty() && request.chunks.size() < kMaxRedundancyChunkCount &&
         range_count < kMaxRequestRangeCount;
         queue.pop_front()) {
      ChunkWrite write = queue.front().chunk->upload.get_write();
      range_count += write.layer.ranges.size() * (1 + write.extra_layers.size());
      request.chunks.push_back({queue.front().inode_id, std::move(write)});
      sent_chunks.push_back(std::move(queue.front().chunk));
    }
    // After a failure the claims expire.
    std::ignore = co_await caller_.call_read(shard_id, std::move(request));
  }
  finished_chunks_.erase(shard_id);
}

Task<bool> RedundancyCommitter::wait_until_idle() {
  co_await tasks_.join();
  co_return true;
}

Task<> RedundancyCommitter::close() {
  if (co_await with_timeout(kCloseTimeout, wait_until_idle())) co_return;
  for (ChunkUpload* upload : running_uploads_) upload->abandon_redundancy();
  co_await with_timeout(kCloseTimeout, wait_until_idle());
  tasks_.cancel_all();
  running_uploads_.clear();
  finished_chunks_.clear();
}

}  // namespace ridge
