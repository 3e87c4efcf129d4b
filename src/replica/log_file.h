#pragma once

#include <absl/container/btree_map.h>

#include "raft/types.h"
#include "runtime/file_system.h"

namespace ridge {

struct GroupLogRecord {
  ShardId shard_id{};
  raft::LogRecord record;
};

// The write-ahead log of all groups of one thread: a sequence of segment files, described in
// docs/formats/metadata-log.md. One append or start_segment() may be pending at a time.
class LogFile {
 public:
  explicit LogFile(std::string directory) : directory_(std::move(directory)) {}

  // Reads every segment. `applied` holds the position of each group's state machine. Returns for each of
  // these groups one record whose `previous` is that position, and for any other group its whole log. A torn
  // last batch is dropped, and any other damage is kCorrupt. Call it first, then start_segment().
  Task<Result<absl::btree_map<ShardId, raft::LogRecord>>> replay(
      absl::btree_map<ShardId, raft::Position> applied);

  // Writes the records atomically, with one sync.
  Task<Status> append(std::vector<GroupLogRecord> records);
  // The same, in a new segment. If remove_old_segments() is to follow, `checkpoint` has every group, with all
  // of its entries that are not applied.
  Task<Status> start_segment(std::vector<GroupLogRecord> checkpoint);
  // Call it once the store is flushed past the last checkpoint, and do not start a segment meanwhile.
  Task<Status> remove_old_segments();

  // True once `segment_bytes` follow the checkpoint, or fewer on a disk that is nearly full.
  bool is_segment_full(uint64_t segment_bytes) const;

 private:
  using ReplayedLogs = absl::btree_map<ShardId, raft::LogRecord>;

  std::string make_path(uint64_t sequence) const;
  Task<Status> replay_segment(uint64_t sequence, bool is_last, ReplayedLogs& logs);
  Task<Status> write_batch(std::vector<GroupLogRecord> records, uint64_t previous_segment_bytes);
  // Waits while the disk is full.
  Task<Status> allocate_space();

  std::string directory_;
  std::vector<uint64_t> old_sequences_;
  uint64_t sequence_ = 0;
  std::unique_ptr<DiskFile> file_;
  uint64_t end_offset_ = 0;
  uint64_t written_bytes_ = 0;  // With the zeros after the last batch.
  uint64_t allocated_bytes_ = 0;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t available_bytes_ = 0;  // On the disk, at the last allocation.
};

}  // namespace ridge
