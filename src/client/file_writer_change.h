#pragma once

// Private to FileWriter.

#include "client/file_writer.h"

namespace ridge {

// With kMaxCommitBlobCount, these keep a commit far below kMaxMessageSize.
inline constexpr size_t kMaxBatchChunkCount = 2048;
inline constexpr size_t kMaxBatchRangeCount = 131072;

inline bool is_leased(WriteSource source) {
  return source == WriteSource::kLeasedCall || source == WriteSource::kLeasedMapping;
}

// A buffer of bytes, or an operation that is ordered with the buffers.
struct FileWriter::Change {
  bool is_append() const { return !operation && !chunk_index; }
  // Adds the buffered bytes in `range` to `extents`. Both have file offsets.
  void collect_extents(ByteRange range, std::vector<BufferedExtent>& extents) const;
  // Returns the file offsets of the buffered bytes.
  RangeList get_file_ranges() const;

  uint64_t sequence = 0;

  Operation operation;
  std::shared_ptr<OperationResult> operation_result;
  bool precedes_discarded_bytes = false;  // So `operation` does not replace them.

  Credentials credentials;
  std::optional<ChunkIndex> chunk_index;  // Absent for appends.
  uint64_t base_offset = 0;               // The file offset of the buffer's offset 0. A guess, for appends.
  ExtentBuffer buffer;
  absl::InlinedVector<uint64_t, 1> caller_ids;  // Of the callers that wrote to `buffer`.
  uint64_t write_back_caller_id = 0;            // Of the last write with WriteSource::kMapping.
  Generation store_generation = 0;              // The newest that was known at that write.
  std::optional<uint64_t> checked_byte_count;   // Its size at the last write-back check.
  std::optional<WriteBudget::Account> account;
  // These three are values of `last_write_time_`.
  WallTime first_write_time;
  WallTime last_write_time;
  WallTime write_time;                // For the commit.
  bool is_grouped_with_next = false;  // The same sync sealed the next change, so one commit takes both.
  bool is_closing = false;
  bool needs_size_check = false;   // Until run_size_check(), it has no blobs and does not extend the file.
  uint64_t lease_incarnation = 0;  // For CommitWriteRequest.
  int attempt_count = 0;

  TimePoint store_time;  // When the store of `stored_chunks` began.
  std::optional<Result<StoredChunks>> stored_chunks;
  TaskGroup store_task;
};

}  // namespace ridge
