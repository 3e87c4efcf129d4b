#pragma once

#include "meta/files/file_state.h"
#include "runtime/task_group.h"

namespace ridge {

// The part of `ridge fsck` that runs on a shard. Each step checks a range of inodes, or of one file's chunks,
// in one transaction, and the totals follow later changes of the ranges behind it, so the result is exact
// while files change.
class ShardChecker {
 public:
  explicit ShardChecker(FileState& state) : state_(state) {}

  // One check runs at a time. A new one waits until the caller of the last has its result, or has gone.
  Task<Result<CheckShardReply>> continue_check(const CheckShardRequest& request);

 private:
  struct Step;
  struct LayoutRecount;

  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments);
  void report_if_failed(InodeId inode_id, const Status& status);

  Task<> run_check(bool should_read_blobs);
  Step check_inode_range(InodeId first_inode_id);
  Step check_next_chunks(InodeId inode_id, LayoutRecount& layout_recount);
  void check_file(Transaction& transaction, const Inode& inode, Step& step);
  std::optional<std::vector<Chunk>> read_or_defer_chunks(Transaction& transaction, InodeId inode_id,
                                                         Step& step);
  void check_file_chunks(Transaction& transaction, const Inode& inode, std::span<const Chunk> chunks,
                         Step& step);
  void check_chunk_flags(const Inode& inode, const Chunk& chunk, const ClusterMap& map);
  void count_deleted_files(Transaction& transaction, InodeId first_inode_id, Step& step);
  void count_chunk(Transaction& transaction, InodeId inode_id, const Chunk& chunk, Step& step);
  void compare_indexes(Transaction& transaction, InodeId first_inode_id, const Step& step);
  Task<> check_stored_blobs(const Step& step, bool should_read_blobs);
  Task<bool> check_index_keys(FileKey prefix);
  // It replaces wrong counters if `is_recount_complete`.
  Task<> check_totals(bool is_recount_complete);

  FileState& state_;
  CheckShardReply reply_;
  TargetSet unreachable_target_ids_;
  TimePoint owner_deadline_;
  Condition finished_;
  TaskGroup task_;
};

}  // namespace ridge
