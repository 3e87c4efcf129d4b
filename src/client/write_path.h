#pragma once

#include "client/namespace/namespace_client.h"
#include "client/redundancy_committer.h"
#include "protocol/file_messages.h"

namespace ridge {

// The two steps of every save, of an open file or of a put: store the chunks, then commit them, to an inode
// or to a name.
class WritePath {
 public:
  WritePath(ShardCaller& caller, NamespaceClient& names, const ConnectionOptions& options);

  // Lets the next store_chunk() for the shard start without a round trip.
  void prefetch_grant(ShardId shard_id) { get_grant_pool(shard_id).prefetch_grant(); }
  // Only `shard_id` can commit the result. `layout` must outlive the task.
  Task<Result<std::unique_ptr<StoredChunk>>> store_chunk(ShardId shard_id, const FileLayout& layout,
                                                         ChunkData data);

  // These send `request` with `chunks`, which have distinct indexes, as its contents. Redundancy that is
  // still being stored is committed in the background. After an error, the chunks must be stored again.
  Task<Result<ChangeContentsReply>> commit(CommitWriteRequest request, StoredChunks chunks);
  // `request.contents` is set.
  Task<Result<InodeReply>> commit(CreateRequest request, StoredChunks chunks);

  // Ends the background work and releases the grants, waiting at most a few seconds. No StoredChunk may
  // exist.
  Task<> close();

 private:
  GrantPool& get_grant_pool(ShardId shard_id);

  ShardCaller& caller_;
  NamespaceClient& names_;
  ChunkWriter chunk_writer_;
  absl::btree_map<ShardId, std::unique_ptr<GrantPool>> grant_pools_;
  RedundancyCommitter redundancy_committer_{caller_};
  Duration last_commit_duration_{};
};

// Returns how many chunks of a file with `layout` always fit in one commit, up to `limit`.
size_t get_max_commit_chunk_count(const FileLayout& layout, size_t limit);

// The same for chunks that must be stored again for whatever mirrors an immediate file has at their commit.
size_t get_max_group_chunk_count(const FileLayout& layout, size_t limit);

// True if a mirror command lies between the layouts. A conflict that it causes is no failed attempt.
bool have_mirrors_changed(const FileLayout& old_layout, const FileLayout& new_layout);

// True if a commit that failed with `code` may succeed with newly stored chunks.
bool should_store_again(ErrorCode code);

}  // namespace ridge
