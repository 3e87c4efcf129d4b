#include "client/redundancy_committer.h"

#include "protocol/writer_resync_messages.h"

namespace ridge {
namespace {

// For the stores in progress, and again for the release of the others' claims.
constexpr Duration kCloseTimeout = 250ms;
// A claim that expires while its blobs wait for a busy disk makes the servers write them a second time.
constexpr Duration kRenewalInterval = 1s;
// A writer's next mutation usually follows within this multiple of the duration of its last commit.
constexpr int kSendDelayFactor = 3;
constexpr Duration kMaxSendDelay = 100ms;
// Keeps a request far below kMaxMessageSize.
constexpr size_t kMaxRequestRangeCount = 65536;

}  // namespace

void RedundancyCommitter::add_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk,
                                    Duration commit_duration) {
  send_delay_ = std::min(kSendDelayFactor * commit_duration, kMaxSendDelay);
  tasks_.spawn(finish_chunk(inode_id, std::move(chunk)));
}

Task<> RedundancyCommitter::finish_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk) {
  const auto position =
      running_uploads_.insert(running_uploads_.end(), {inode_id, &chunk->upload, get_time()});
  if (renewal_task_.size() == 0) renewal_task_.spawn(renew_claims());
  co_await chunk->upload.wait_for_redundancy();
  running_uploads_.erase(position);
  const auto [entry, is_first] = finished_chunks_.try_emplace(get_shard_id(inode_id));
  entry->second.push_back({inode_id, std::move(chunk)});
  if (is_first) tasks_.spawn(send_chunks(entry->first));
}

Task<> RedundancyCommitter::renew_claims() {
  TaskGroup requests;
  while (!running_uploads_.empty()) {
    co_await sleep_for(kRenewalInterval);
    requests.cancel_all();
    absl::btree_map<ShardId, std::vector<InodeId>> inode_ids_by_shard;
    for (const RunningUpload& running : running_uploads_) {
      const Duration age = get_time() - running.commit_time;
      if (age < kRenewalInterval / 2 || age > kMaxClaimAge) continue;
      std::vector<InodeId>& inode_ids = inode_ids_by_shard[get_shard_id(running.inode_id)];
      if (inode_ids.size() < kMaxRedundancyChunkCount) inode_ids.push_back(running.inode_id);
    }
    for (auto& [shard_id, inode_ids] : inode_ids_by_shard)
      requests.spawn(send_renewal(shard_id, std::move(inode_ids)));
  }
}

Task<> RedundancyCommitter::send_renewal(ShardId shard_id, std::vector<InodeId> renewed_inode_ids) {
  std::ignore = co_await caller_.call_read(
      shard_id, CommitRedundancyRequest{.renewed_inode_ids = std::move(renewed_inode_ids)});
}

Task<> RedundancyCommitter::send_chunks(ShardId shard_id) {
  while (!finished_chunks_[shard_id].empty()) {
    if (finished_chunks_[shard_id].size() < kMaxRedundancyChunkCount)
      co_await caller_.get_mutation_condition(shard_id).wait_for(send_delay_);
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

Task<> RedundancyCommitter::close() {
  send_delay_ = 0s;
  for (const auto& [shard_id, chunks] : finished_chunks_)
    caller_.get_mutation_condition(shard_id).notify_all();
  renewal_task_.cancel_all();
  if (co_await with_timeout(kCloseTimeout, tasks_.join())) co_return;
  for (const RunningUpload& running : running_uploads_) running.upload->abandon_redundancy();
  co_await with_timeout(kCloseTimeout, tasks_.join());
  tasks_.cancel_all();
  running_uploads_.clear();
  finished_chunks_.clear();
}

}  // namespace ridge
