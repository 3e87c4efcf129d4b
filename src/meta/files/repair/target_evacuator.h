#pragma once

#include "meta/files/resync/chunk_resyncer.h"

namespace ridge {

// The shard's part of rebalancing: moves blobs of its files off one target. They stay in its
// placement group. If the request excludes all of that group, whole stripes move to another of its pool.
class TargetEvacuator {
 public:
  TargetEvacuator(FileState& state, ChunkResyncer& resyncer) : state_(state), resyncer_(resyncer) {}

  Task<Result<EvacuateTargetReply>> evacuate_target(const Identity& identity, EvacuateTargetRequest request);

 private:
  struct Progress {
    uint64_t moving_bytes = 0;
    uint64_t moved_bytes = 0;
  };

  Task<> move_chunk(ChunkAssignment task, uint64_t byte_count, Progress& progress);

  FileState& state_;
  ChunkResyncer& resyncer_;
  absl::flat_hash_set<std::pair<InodeId, ChunkIndex>> moving_chunks_;
};

}  // namespace ridge
