#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "meta/files/resync/resync_pass.h"

namespace ridge {

// Takes files from the resync queue and runs a job for each. A job makes passes over its file until the file
// needs nothing, is parked, or goes to the end of the queue to let others run. The jobs are the only state
// that is not on disk, and their number is bounded.
class ResyncScheduler {
 public:
  ResyncScheduler(FileState& state, PassRunner& pass_runner);

  // Starts the file's job ahead of the queue, and makes it defer nothing that was saved before now. Returns
  // false if too many files are expedited. It may be called inside a transaction.
  bool expedite_file(InodeId inode_id);
  // Makes every job defer nothing that was saved before now.
  void expedite_all();
  bool has_job(InodeId inode_id) const {
    return jobs_.contains(inode_id) || expedited_inode_ids_.contains(inode_id);
  }

  // Asks for a retry of all parked files. is_retry_finished() holds once all that were asked for have ended.
  void request_retry();
  bool is_retry_finished() const;

 private:
  struct Job;
  struct PassContext;
  struct NextFile {
    InodeId inode_id{};
    bool is_expedited = false;
    std::optional<QueueEntry> entry;  // See QueuedFile.
  };
  struct RetryTimer {
    Duration delay{};
    TimePoint due_time = TimePoint::max();
  };

  Task<> dispatch_files();
  Task<> watch_map();
  TimePoint start_due_retries();
  std::optional<NextFile> pop_file();
  bool has_unread_parked_files() const;
  bool has_waiting_files() const;

  Task<> run_job(InodeId inode_id, bool is_expedited, std::optional<QueueEntry> popped_entry);
  PassContext begin_pass(Job& job, const Inode& inode);
  Task<> fold_overfull_chunks(InodeId inode_id);
  void park_quarantined_file(InodeId inode_id);
  void settle_entry_without_inode(InodeId inode_id, std::optional<QueueEntry> entry);
  bool end_pass(Job& job, const PassContext& pass, const PassResult& result);
  void record_parked_file(InodeId inode_id, const ChunkFailure& failure);
  std::pair<InodeId, TimePoint>& get_recent_pass(InodeId inode_id);

  FileState& state_;
  PassRunner& pass_runner_;
  absl::flat_hash_map<InodeId, Job*> jobs_;
  std::deque<InodeId> expedited_queue_;
  absl::flat_hash_set<InodeId> expedited_inode_ids_;  // Those of `expedited_queue_`.
  uint64_t expedited_before_ = 0;
  Condition jobs_expedited_;
  // A direct-mapped cache of when files last had a pass, which recognizes a hot file between its jobs.
  std::vector<std::pair<InodeId, TimePoint>> recent_passes_;
  uint64_t pop_count_ = 0;
  bool has_skipped_files_ = false;  // The cursors passed files because resync was paused.
  bool is_retry_requested_ = true;
  uint64_t retrying_job_count_ = 0;
  std::array<RetryTimer, kQueueSectionCount> retry_timers_;
  TimePoint next_warning_time_;
  TaskGroup job_tasks_;
  TaskGroup tasks_;
};

}  // namespace ridge
