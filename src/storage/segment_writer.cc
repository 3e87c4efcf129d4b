#include "storage/segment_writer.h"

#include <algorithm>

namespace ridge::storage {
namespace {

// Further streams start batches of at least this size, and only while batches take less than this time. So
// they never lengthen the queue of a slow disk (journal/252-server-data-path.md).
constexpr uint64_t kMinParallelBatchSize = 2 * kMiB;
constexpr Duration kMaxFastBatchDuration = 15ms;
// A slow disk also finishes small batches quickly, and the first large ones after an idle period.
constexpr uint64_t kMinFastBatchBytes = 12 * kMiB;
// The hole at the end of an open segment is removed after this time without a write.
constexpr Duration kIdleTimeout = 5s;

}  // namespace

SegmentWriter::SegmentWriter(TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget,
                             const MediaProfile& profile, Elevator* elevator)
    : directory_(directory),
      index_(index),
      max_batch_size_(profile.max_batch_size),
      elevator_(elevator),
      last_segment_number_(index.get_segments().empty() ? 0
                                                        : to_integer(index.get_segments().rbegin()->first)) {
  for (size_t count = 0; count < profile.max_stream_count; ++count)
    streams_.emplace_back(queues_[to_integer(DataAge::kNew)], count == 0, directory, index, budget);
  for (const DataAge age : {DataAge::kOld, DataAge::kReserved})
    streams_.emplace_back(queues_[to_integer(age)], true, directory, index, budget);
  for (Stream& stream : streams_) tasks_.spawn(run_stream(stream));
}

Task<Status> SegmentWriter::append_records(NewRecordList records, DataAge age) {
  const auto append = std::make_shared<Append>();
  for (const NewRecord& entry : records) {
    append->byte_count += SegmentAppender::get_max_size(entry);
    if (const std::optional<BlobLocation> location = index_.find_blob(entry.record.header.blob_id))
      append->min_segment_id = std::max(append->min_segment_id, location->segment_id);
  }
  append->records = std::move(records);
  Queue& queue = queues_[to_integer(age)];
  queue.appends.push_back(append);
  queue.queued_bytes += append->byte_count;
  wake_streams();
  co_await append->finished.wait();
  co_return append->status;
}

void SegmentWriter::request_seal(SegmentId segment_id) {
  for (Stream& stream : streams_) {
    if (stream.appender.get_segment_id() != segment_id) continue;
    stream.seal_request_id = segment_id;
    stream.work_added.notify_all();
  }
}

bool SegmentWriter::has_batch(const Stream& stream) {
  const Queue& queue = stream.queue;
  if (stream.is_primary) return !queue.appends.empty();
  return queue.queued_bytes >= kMinParallelBatchSize && queue.fast_batch_bytes >= kMinFastBatchBytes;
}

void SegmentWriter::wake_streams() {
  for (Stream& stream : streams_) {
    if (has_batch(stream)) stream.work_added.notify_all();
  }
}

Task<> SegmentWriter::run_stream(Stream& stream) {
  for (TimePoint idle_time = TimePoint::max();;) {
    // The batch grows while a sweep has the head.
    Semaphore::Permit head;
    if (elevator_ != nullptr && has_batch(stream)) head = co_await elevator_->acquire_head();
    const SegmentId segment_id = stream.appender.get_segment_id();
    const Append* next = has_batch(stream) ? stream.queue.appends.front().get() : nullptr;
    const bool needs_new_segment =
        next != nullptr && (segment_id < next->min_segment_id ||
                            !stream.appender.can_take_batch(next->byte_count, next->records.size()));
    if (segment_id != SegmentId{} && (needs_new_segment || segment_id == stream.seal_request_id)) {
      co_await stream.appender.close_segment();
    } else if (next != nullptr) {
      co_await write_next_batch(stream);
      idle_time = get_time() + kIdleTimeout;
    } else if (!co_await stream.work_added.wait_until(idle_time)) {
      idle_time = TimePoint::max();
      co_await stream.appender.trim_file();
    }
  }
}

Task<> SegmentWriter::write_next_batch(Stream& stream) {
  Queue& queue = stream.queue;
  std::vector<std::shared_ptr<Append>> appends;
  std::vector<NewRecord> records;
  uint64_t byte_count = 0;
  const auto can_add = [&](const Append& append) {
    return byte_count + append.byte_count <= max_batch_size_ &&
           (stream.appender.get_segment_id() == SegmentId{} ||
            stream.appender.get_segment_id() >= append.min_segment_id) &&
           stream.appender.can_take_batch(byte_count + append.byte_count,
                                          records.size() + append.records.size());
  };
  do {
    Append& append = *appends.emplace_back(std::move(queue.appends.front()));
    queue.appends.pop_front();
    byte_count += append.byte_count;
    std::ranges::move(append.records, std::back_inserter(records));
  } while (!queue.appends.empty() && can_add(*queue.appends.front()));
  queue.queued_bytes -= byte_count;
  wake_streams();

  const std::optional<Error>& failure = directory_.get_write_failure();
  const bool should_use_reserve = &queue == &queues_[to_integer(DataAge::kReserved)];
  Status status = failure ? Status(*failure) : Status();
  if (status && stream.appender.get_segment_id() == SegmentId{})
    status = co_await stream.appender.create_segment(SegmentId{++last_segment_number_}, should_use_reserve);
  const TimePoint start_time = get_time();
  if (status) status = co_await stream.appender.write_batch(records);
  if (get_time() - start_time >= kMaxFastBatchDuration)
    queue.fast_batch_bytes = 0;
  else if (byte_count >= kMinParallelBatchSize)
    queue.fast_batch_bytes += byte_count;
  if (status) queue.written_bytes += byte_count;
  for (const std::shared_ptr<Append>& append : appends) {
    append->status = !status && failure ? Status(*failure) : status;
    append->finished.set();
  }
}

}  // namespace ridge::storage
