#pragma once

#include <absl/container/flat_hash_set.h>

#include "meta/files/file_state.h"
#include "meta/files/resync/resync_blob_id_allocator.h"
#include "meta/files/resync/worker_pool.h"

namespace ridge {

struct ChunkSnapshot {
  FileLayout layout;
  Chunk chunk;                // Normalized.
  bool is_candidate = false;  // `chunk` is the version of the file's candidate snapshot.
};

// Why a chunk still needs work.
struct ChunkFailure {
  // A client would retry the codes of transport errors for a long time.
  Error get_client_error() const {
    return {section == QueueSection::kUnplaceable ? error.code : ErrorCode::kDataUnavailable, error.message};
  }

  QueueSection section = QueueSection::kRetrying;  // Where to park its file.
  Error error;
};

struct ChunkAssignment {
  InodeId inode_id{};
  ChunkIndex index = 0;
  ResyncScope scope;
  bool is_pausable = false;                   // It commits nothing while resync is paused.
  std::vector<TargetId> excluded_target_ids;  // They get no new blobs.
};

struct ChunkOutcome {
  std::optional<ChunkFailure> failure;
  bool is_file_dequeued = false;  // Its commit left the file with no background work.
  uint64_t moved_bytes = 0;       // The size of the blobs that it replaced.
};

// Resyncs and repairs single chunks: plans from a snapshot, has a worker write the blobs, and commits them.
class ChunkResyncer {
 public:
  explicit ChunkResyncer(FileState& state)
      : state_(state),
        workers_(state.connection, state.options, state.pacer),
        blob_ids_(state.leadership, state.grants) {}

  // Succeeds once the mirrors in scope hold what the chunk held at the call, or it was overwritten. Calls for
  // one chunk run one after another. `snapshot`, if set, was read in the present iteration of the event loop.
  Task<ChunkOutcome> resync_chunk(ChunkAssignment task, std::optional<ChunkSnapshot> snapshot = std::nullopt);

  // Returns nullopt if there is no such chunk.
  std::optional<ChunkSnapshot> read_snapshot(InodeId inode_id, ChunkIndex index);

  uint64_t get_running_task_count() const { return workers_.get_running_task_count(); }

 private:
  using ChunkId = std::pair<InodeId, ChunkIndex>;
  class ChunkLock;

  struct Attempt {
    std::optional<ChunkFailure> failure;
    bool has_changed_chunk = false;
    bool is_accepted = false;
  };

  ResyncPlan make_plan(const ChunkAssignment& task, const ChunkSnapshot& snapshot) const;
  std::optional<ChunkFailure> explain_empty_plan(const ChunkAssignment& task);
  std::optional<ChunkFailure> check_sources(const ChunkSnapshot& snapshot, const ResyncPlan& plan) const;
  Task<ChunkOutcome> run_attempts(const ChunkAssignment& task, std::optional<ChunkSnapshot> snapshot);
  Task<> protect_candidate(const ChunkAssignment& task);
  Task<Attempt> run_plan(const ChunkAssignment& task, ChunkSnapshot snapshot, ResyncPlan plan,
                         ChunkOutcome& outcome);
  Attempt commit_result(const ChunkAssignment& task, const FileLayout& snapshot,
                        const ResyncChunkRequest& request, ResyncChunkReply reply, ChunkOutcome& outcome);

  FileState& state_;
  WorkerPool workers_;
  ResyncBlobIdAllocator blob_ids_;
  absl::flat_hash_set<ChunkId> locked_chunks_;
  Condition chunk_unlocked_;
};

}  // namespace ridge
