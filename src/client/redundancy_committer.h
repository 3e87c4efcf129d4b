#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>

#include "client/stored_chunk.h"

namespace ridge {

// Commits the copies and parity that were still being stored when their chunk was committed. One request
// covers all chunks of a shard that have finished, and goes out with the client's next mutation if there is
// one soon.
class RedundancyCommitter {
 public:
  explicit RedundancyCommitter(ShardCaller& caller) : caller_(caller) {}

  // `chunk` was committed with RedundancyMode::kClaimed, which took `commit_duration`.
  void add_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk, Duration commit_duration);
  // Waits briefly for the stores in progress, and leaves the unfinished ones to their shards.
  Task<> close();

 private:
  struct FinishedChunk {
    InodeId inode_id{};
    std::unique_ptr<StoredChunk> chunk;
  };

  struct RunningUpload {
    InodeId inode_id{};
    ChunkUpload* upload = nullptr;
    TimePoint commit_time;
  };

  Task<> renew_claims();
  Task<> send_renewal(ShardId shard_id, std::vector<InodeId> renewed_inode_ids);
  Task<> finish_chunk(InodeId inode_id, std::unique_ptr<StoredChunk> chunk);
  Task<> send_chunks(ShardId shard_id);

  ShardCaller& caller_;
  Duration send_delay_{};
  // Has an entry for each shard whose send_chunks() is running.
  absl::btree_map<ShardId, std::deque<FinishedChunk>> finished_chunks_;
  std::list<RunningUpload> running_uploads_;
  TaskGroup tasks_;
  TaskGroup renewal_task_;
};

}  // namespace ridge
