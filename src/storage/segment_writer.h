#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/task_group.h"
#include "storage/blob_index.h"
#include "storage/disk_window.h"
#include "storage/space_budget.h"
#include "storage/target_directory.h"

namespace ridge::storage {

struct NewRecord {
  Record record;
  // For compaction: the index takes the new location only if the blob is still at this one.
  std::optional<BlobLocation> source;
};

using NewRecordList = absl::InlinedVector<NewRecord, 1>;

// Appends records to the open segment with group commit: all that arrives while one batch is being written
// and synced forms the next batch. A batch starts at a block boundary, so durable blocks are never rewritten.
class SegmentWriter {
 public:
  // `index` has all existing segments.
  SegmentWriter(TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget, DiskWindow& disk_window);

  // Returns once the records are durable and in the index. They go into one batch. After kNoSpace a later
  // append may succeed. After a failed write or sync with another cause, every append fails with kIo.
  Task<Status> append_records(NewRecordList records);
  // Closes the segment after the batch in progress, if it is still the open one.
  void request_seal(SegmentId segment_id);
  // Set once the writer has stopped.
  const std::optional<Error>& get_failure() const { return failure_; }
  // Counts the durable bytes that did not come from compaction.
  uint64_t get_new_byte_count() const { return new_byte_count_; }

 private:
  struct Append {
    NewRecordList records;
    uint64_t byte_count = 0;
    Status status;
    Event finished;
  };
  struct Batch {
    std::vector<std::shared_ptr<Append>> appends;
    uint64_t byte_count = 0;
    uint64_t record_count = 0;
    DiskWindow::Permit permit;
  };
  struct OpenSegment {
    SegmentId id{};
    std::unique_ptr<DiskFile> file;
    uint64_t end_offset = 0;
    uint64_t allocated_size = 0;
    std::vector<FooterEntry> entries;
  };

  Task<> run_batches();
  Task<> wait_for_work();
  Task<Status> create_segment();
  bool can_take_append(const Append& append) const;
  bool fits_in_segment(const Batch& batch, const Append& append, uint64_t size_limit) const;
  Task<Batch> admit_batch();
  Batch take_batch(uint64_t max_size);
  Bytes encode_batch(Batch& batch);
  Task<Status> write_batch(Batch& batch);
  Task<Status> write_durably(Bytes contents, DiskWindow::Permit permit);
  Task<> preallocate_space(uint64_t required_size);
  void set_allocated_size(uint64_t size);
  void publish_batch(const Batch& batch);
  Task<> close_segment();
  Task<> seal_segment(OpenSegment segment);
  void record_failure(const Status& status);

  TargetDirectory& directory_;
  BlobIndex& index_;
  SpaceBudget& budget_;
  DiskWindow& disk_window_;
  uint32_t last_segment_number_;
  std::optional<OpenSegment> segment_;
  bool should_seal_ = false;
  std::optional<Error> failure_;
  std::deque<std::shared_ptr<Append>> queue_;
  Condition work_added_;
  uint64_t burst_byte_count_ = 0;  // Written since the writer was last idle.
  uint64_t last_batch_size_ = 0;
  uint64_t new_byte_count_ = 0;
  TaskGroup seal_tasks_;
  TaskGroup tasks_;
};

// Ends a segment file at `end_position` with a footer, and returns the new size of the file. The records must
// be durable already, because recovery trusts a footer. On a full disk the segment stays without one.
Task<Result<uint64_t>> write_footer(DiskFile& file, std::span<const FooterEntry> entries,
                                    DiskPosition end_position);

}  // namespace ridge::storage
