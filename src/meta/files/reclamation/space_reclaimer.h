#pragma once

#include "meta/files/file_state.h"
#include "meta/files/reclamation/space_reporter.h"
#include "protocol/storage_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// Removes the next few chunks of a deleted file. Returns false once it has none.
bool reclaim_chunks(FileState& state, InodeId inode_id, ChunkIndex& next_index);

// Returns space in the background, in bounded steps: closes expired grants, drops the chunks of deleted
// files, releases the snapshots that ended sessions retained, and deletes dropped blobs on their targets.
class SpaceReclaimer {
 public:
  SpaceReclaimer(FileState& state, SpaceReporter& space_reporter);

  // Takes over the chunks that a deleted file still has under their own keys.
  void add_deleted_file(Transaction& transaction, InodeId inode_id);
  void end_session(Transaction& transaction, SessionId session_id);
  // Returns once the blobs of the files that are deleted now are gone from the targets that are up.
  Task<> wait_for_deletions();

 private:
  Task<> close_expired_grants();

  Task<> reclaim_deleted_files();

  Task<> release_truncated_files();
  // Advances `cursor`, which is empty at the end.
  void release_next_truncated_files(std::string& cursor);

  bool is_space_needed() const;
  Task<> wait_for_grace_period(TimePoint start_time);
  Task<> delete_dropped_blobs();
  Task<> unpark_deletions();
  bool is_target_down(TargetId target_id) const;
  Task<> delete_page(uint64_t end_sequence, uint64_t map_epoch);
  Task<> delete_target_blobs(TargetId target_id, DeleteBlobsRequest request, TargetSet& failed_target_ids);

  FileState& state_;
  SpaceReporter& space_reporter_;
  Condition file_deleted_;
  bool has_ended_session_ = true;
  Condition session_ended_;
  TargetSet silent_target_ids_;          // They failed a request in the present round of deletions.
  uint64_t previous_pending_count_ = 0;  // Of deletions, at the start of the previous grace period.
  uint64_t postponed_count_ = 0;         // Of the deletions that went back to the queue.
  Condition space_reclaimed_;            // While it has waiters, space is needed.
  TaskGroup tasks_;
};

}  // namespace ridge
