#include "client/write_path.h"

#include "protocol/mirror_messages.h"

namespace ridge {
namespace {

// Grants that are not released in this time expire.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kMapRefreshTimeout = 2s;
// A copy that misses the commit of its chunk costs the shard a second transaction. So a small chunk waits for
// it, for this fraction of the last commit's duration (journal/807-fewer-requests-for-a-small-file.md).
constexpr int kRedundancyWaitDivisor = 4;
constexpr Duration kMinRedundancyWait = 2ms;  // A shard with faster commits has time for the second one.
constexpr Duration kMaxRedundancyWait = 25ms;
constexpr uint64_t kMaxWaitingChunkBytes = 256 * kKiB;

bool is_grant_lost(ErrorCode code) {
  return code == ErrorCode::kGrantClosed || code == ErrorCode::kSessionExpired;
}

// The chunks of one commit.
class PendingCommit {
 public:
  PendingCommit(StoredChunks chunks, FileWrite& write, ClusterConnection& connection)
      : chunks_(std::move(chunks)), connection_(connection) {
    write.map_epoch = connection.get_map()->epoch;
    for (std::unique_ptr<StoredChunk>& chunk : chunks_) {
      write.map_epoch = std::min(write.map_epoch, chunk->map_epoch);
      write.chunks.push_back(chunk->upload.get_write());
      if (write.chunks.back().redundancy_mode == RedundancyMode::kClaimed)
        chunk.swap(chunks_[claimed_count_++]);
    }
    std::ranges::sort(write.chunks, {}, &ChunkWrite::index);
  }

  Duration get_duration() const { return get_time() - start_time_; }

  void record_success(InodeId inode_id, RedundancyCommitter& committer) {
    for (size_t index = 0; index < claimed_count_; ++index)
      committer.add_chunk(inode_id, std::move(chunks_[index]), get_duration());
  }

  Task<> record_failure(ErrorCode code) {
    if (!is_grant_lost(code)) co_return;
    for (const std::unique_ptr<StoredChunk>& chunk : chunks_) chunk->blob_ids.retire_grants();
    // The shard may have refused a target that this client's map still has as writable.
    if (code == ErrorCode::kGrantClosed) co_await with_timeout(kMapRefreshTimeout, connection_.refresh_map());
  }

 private:
  StoredChunks chunks_;  // The claimed ones first.
  ClusterConnection& connection_;
  size_t claimed_count_ = 0;
  TimePoint start_time_ = get_time();
};

// Returns true, because when_all() needs a value.
Task<bool> release_grants(GrantPool& pool) {
  co_await pool.close();
  co_return true;
}

}  // namespace

size_t get_max_commit_chunk_count(const FileLayout& layout, size_t limit) {
  // An upper bound for one chunk. With delayed sync too, a commit may carry all copies and parity.
  size_t blob_count = 0;
  for (const Mirror& mirror : layout.mirrors)
    blob_count += 1 + mirror.geometry.data_unit_count + mirror.geometry.parity_unit_count;
  return std::min(limit, kMaxCommitBlobCount / blob_count);
}

size_t get_max_group_chunk_count(const FileLayout& layout, size_t limit) {
  if (layout.sync_mode != SyncMode::kImmediate) return get_max_commit_chunk_count(layout, limit);
  return std::min(
      limit, kMaxCommitBlobCount / (size_t{kMaxDataMirrorCount} * (kMaxDataUnitCount + kMaxParityUnitCount)));
}

bool have_mirrors_changed(const FileLayout& old_layout, const FileLayout& new_layout) {
  return get_mirror_set(old_layout) != get_mirror_set(new_layout) ||
         old_layout.sync_mode != new_layout.sync_mode ||
         get_primary_mirror(old_layout).id != get_primary_mirror(new_layout).id;
}

bool should_store_again(ErrorCode code) { return code == ErrorCode::kConflict || is_grant_lost(code); }

WritePath::WritePath(ShardCaller& caller, NamespaceClient& names, const ConnectionOptions& options)
    : caller_(caller), names_(names), chunk_writer_(caller.get_connection(), options.write_shape) {}

GrantPool& WritePath::get_grant_pool(ShardId shard_id) {
  std::unique_ptr<GrantPool>& pool = grant_pools_[shard_id];
  if (!pool) pool = std::make_unique<GrantPool>(caller_, shard_id);
  return *pool;
}

Task<Result<std::unique_ptr<StoredChunk>>> WritePath::store_chunk(ShardId shard_id, const FileLayout& layout,
                                                                  ChunkData data) {
  auto chunk = std::make_unique<StoredChunk>(get_grant_pool(shard_id), chunk_writer_);
  chunk->map_epoch = caller_.get_connection().get_map()->epoch;
  const bool is_small = data.data.size() <= kMaxWaitingChunkBytes;
  RIDGE_CO_TRY(co_await chunk->upload.store(layout, std::move(data)));
  const Duration timeout = std::min(last_commit_duration_ / kRedundancyWaitDivisor, kMaxRedundancyWait);
  if (is_small && timeout >= kMinRedundancyWait)
    co_await with_timeout(timeout, chunk->upload.wait_for_redundancy());
  co_return chunk;
}

Task<Result<ChangeContentsReply>> WritePath::commit(CommitWriteRequest request, StoredChunks chunks) {
  PendingCommit pending(std::move(chunks), request.write, caller_.get_connection());
  LeaseCache::ChangeScope scope(names_.get_leases(), get_shard_id(request.inode_id), request.header);
  scope.add_inode(request.inode_id);
  Result<ChangeContentsReply> reply = co_await caller_.send_mutation(get_shard_id(request.inode_id), request);
  last_commit_duration_ = pending.get_duration();
  if (reply) scope.mark_as_applied();
  if (reply)
    pending.record_success(request.inode_id, redundancy_committer_);
  else
    co_await pending.record_failure(reply.error().code);
  co_return reply;
}

Task<Result<InodeReply>> WritePath::commit(CreateRequest request, StoredChunks chunks) {
  PendingCommit pending(std::move(chunks), *request.contents, caller_.get_connection());
  Result<InodeReply> reply = co_await names_.create(std::move(request));
  last_commit_duration_ = pending.get_duration();
  if (!reply)
    co_await pending.record_failure(reply.error().code);
  else if (reply->is_written)
    pending.record_success(reply->attributes.inode_id, redundancy_committer_);
  co_return reply;
}

Task<> WritePath::close() {
  co_await redundancy_committer_.close();
  std::vector<Task<bool>> releases;
  for (const auto& [shard_id, pool] : grant_pools_) releases.push_back(release_grants(*pool));
  co_await with_timeout(kReleaseTimeout, when_all(std::move(releases)));
}

}  // namespace ridge
