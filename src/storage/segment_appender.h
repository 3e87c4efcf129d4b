#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/task_group.h"
#include "storage/blob_index.h"
#include "storage/space_budget.h"
#include "storage/target_directory.h"

namespace ridge::storage {

struct NewRecord {
  Record record;
  // For compaction: the index takes the new location only if the blob is still at this one.
  std::optional<BlobLocation> source;
};

// Writes batches of records to one open segment at a time. A batch starts at a block boundary, so durable
// blocks are never rewritten. Only one of its tasks may run at a time.
class SegmentAppender {
 public:
  SegmentAppender(TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget)
      : directory_(directory), index_(index), budget_(budget) {}

  // Returns the most bytes that the record adds to a batch.
  static uint64_t get_max_size(const NewRecord& record);

  // Zero if no segment is open.
  SegmentId get_segment_id() const { return segment_ ? segment_->id : SegmentId{}; }
  // True if a batch of this size fits in the open segment, or in a new one if none is open.
  bool can_take_batch(uint64_t byte_count, uint64_t record_count) const;

  // No segment is open. With `should_use_reserve`, the segment takes the space of
  // TargetDirectory::allocate_reserve(), and keeps it until it is closed.
  Task<Status> create_segment(SegmentId segment_id, bool should_use_reserve);
  // Returns once the records are durable and in the index. After an error no segment is open.
  Task<Status> write_batch(std::span<NewRecord> records);
  // The footer is written concurrently with the next batches.
  Task<> close_segment();
  // Removes the hole at the end of the open segment, which a recovery would have to scan.
  Task<> trim_file();

 private:
  struct OpenSegment {
    SegmentId id{};
    std::unique_ptr<DiskFile> file;
    uint64_t end_offset = 0;
    uint64_t file_size = 0;
    std::vector<FooterEntry> entries;
    bool is_preallocated = false;
  };

  ByteChain encode_batch(std::span<NewRecord> records, std::vector<uint32_t>& offsets) const;
  Task<Status> write_durably(ByteChain contents);
  Task<> extend_file(uint64_t required_size);
  void publish_record(const NewRecord& record, uint32_t offset);
  Task<> seal_segment(OpenSegment segment);

  TargetDirectory& directory_;
  BlobIndex& index_;
  SpaceBudget& budget_;
  std::optional<OpenSegment> segment_;
  uint64_t burst_byte_count_ = 0;  // Written since trim_file().
  TaskGroup seal_tasks_;
};

// Ends a segment file at `end_position` with a footer, and returns the new size of the file. The records must
// be durable already, because recovery trusts a footer. On a full disk the segment stays without one.
Task<Result<uint64_t>> write_footer(DiskFile& file, std::span<const FooterEntry> entries,
                                    DiskPosition end_position);

}  // namespace ridge::storage
