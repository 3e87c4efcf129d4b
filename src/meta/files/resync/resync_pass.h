#pragma once

#include "meta/files/resync/chunk_resyncer.h"

namespace ridge {

// Decides which chunks of a changing file a background pass leaves for a later one.
struct DeferralRule {
  // Chunks up to this generation have not changed for FileOptions::debounce_interval.
  Generation debounced_generation = 0;
  bool is_file_idle = false;  // No writer is likely to fill the gaps of a chunk.

  bool should_defer(const FileLayout& layout, const Chunk& chunk, const FileOptions& options) const;
};

struct PassOptions {
  ResyncScope scope;
  bool is_pausable = false;
  std::optional<DeferralRule> deferral_rule;
  ChunkIndex first_index = 0;
  TimePoint deadline = TimePoint::max();  // No chunk is started after it.
  Generation lost_base_generation = 0;    // As in ResyncFileRequest.
  // A lack of space is no failure for a chunk that has all of its redundancy, and only awaits a merge.
  bool is_merge_optional = false;
};

struct PassResult {
  std::optional<ChunkFailure> failure;  // The one whose section comes first.
  ChunkIndex failed_index = 0;          // The chunk of `failure`.
  bool has_deferred_chunks = false;
  bool is_file_dequeued = false;
  std::optional<ChunkIndex> next_index;  // Set if the deadline or a pause ended the pass.
};

// Runs the chunk tasks of whole files.
class PassRunner {
 public:
  PassRunner(FileState& state, ChunkResyncer& resyncer)
      : state_(state), resyncer_(resyncer), chunk_slots_(2 * uint64_t{state.options.max_task_count}) {}

  // Applies the file's sweeps in bounded steps. Returns the inode as of the present iteration of the event
  // loop, with no sweeps, or nullopt if the file is gone.
  Task<std::optional<Inode>> finish_sweeps(InodeId inode_id);

  // Visits each chunk that needs work once. `inode` is a result of finish_sweeps().
  Task<PassResult> run_pass(Inode inode, const PassOptions& options);
  // Merges the layers of an overfull chunk as far as their redundancy allows. While resync is paused, no
  // mirror's state changes.
  Task<> fold_chunk(const Inode& inode, ChunkIndex index);

 private:
  std::vector<ChunkIndex> list_candidates(InodeId inode_id, const PassOptions& options,
                                          ChunkIndex first_index);
  bool is_selected(InodeId inode_id, const FileLayout& layout, const Chunk& chunk, const PassOptions& options,
                   PassResult& result) const;
  std::optional<ChunkSnapshot> select_chunk(InodeId inode_id, ChunkIndex index, const PassOptions& options,
                                            PassResult& result);
  Task<> run_chunk(InodeId inode_id, ChunkSnapshot snapshot, const PassOptions& options, PassResult& result,
                   Semaphore::Permit permit);

  FileState& state_;
  ChunkResyncer& resyncer_;
  // For the chunks of files that have several. Each pass waits for one slot at a time, so huge files take
  // turns, and they bound the snapshots in memory.
  Semaphore chunk_slots_;
};

// Runs one step of the file's sweeps, if it has any. Returns the file, unless it was deleted.
std::optional<Inode> advance_sweeps(FileState& state, InodeId inode_id);

}  // namespace ridge
