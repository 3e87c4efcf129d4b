#pragma once

#include <array>
#include <deque>
#include <memory>

#include "storage/elevator.h"
#include "storage/segment_appender.h"

namespace ridge::storage {

using NewRecordList = std::vector<NewRecord>;

// Data that is moved has outlived the data that was written with it, so it gets segments of its own. Deleting
// a checkpoint then empties whole segments (journal/253-segments-by-lifetime.md).
enum class DataAge : uint8_t {
  kNew = 0,
  kOld,
  kReserved,  // New data that takes the space of TargetDirectory::allocate_reserve().
};

// Appends records to open segments with group commit: all that arrives while one batch is being written and
// synced forms the next batch. A fast disk with a long queue gets several batches at once, each in its own
// segment.
class SegmentWriter {
 public:
  // `index` has all existing segments. `elevator` is null on flash.
  SegmentWriter(TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget,
                const MediaProfile& profile, Elevator* elevator);

  // Returns once the records are durable and in the index. They go into one batch. After kNoSpace or kBusy a
  // later append may succeed. Once the directory has a write failure, every append fails with it.
  Task<Status> append_records(NewRecordList records, DataAge age);
  // Closes the segment after the batch in progress, if it is still open.
  void request_seal(SegmentId segment_id);
  // Counts the durable bytes of DataAge::kNew.
  uint64_t get_new_byte_count() const { return queues_.front().written_bytes; }

 private:
  struct Append {
    NewRecordList records;
    uint64_t byte_count = 0;
    // Recovery takes a blob from its highest segment, so the record must not go below its present one.
    SegmentId min_segment_id{};
    Status status;
    Event finished;
  };
  struct Queue {
    std::deque<std::shared_ptr<Append>> appends;
    uint64_t queued_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t fast_batch_bytes = 0;  // Of the large batches since the last slow one.
  };
  // A sequence of segments, with one batch in progress.
  struct Stream {
    Stream(Queue& source, bool is_first, TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget)
        : queue(source), is_primary(is_first), appender(directory, index, budget) {}

    Queue& queue;
    bool is_primary;  // The others write only while the queue is long.
    SegmentAppender appender;
    SegmentId seal_request_id{};
    Condition work_added;
  };

  static bool has_batch(const Stream& stream);
  void wake_streams();
  Task<> run_stream(Stream& stream);
  Task<> write_next_batch(Stream& stream);

  TargetDirectory& directory_;
  BlobIndex& index_;
  uint64_t max_batch_size_;
  Elevator* elevator_;
  uint32_t last_segment_number_;
  std::array<Queue, 3> queues_;  // By DataAge.
  std::deque<Stream> streams_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
