#include "storage/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

// A larger record is a batch of its own.
constexpr uint64_t kMaxBatchSize = 4 * kMiB;
// Such a batch and a few reads fit in one huge page.
constexpr uint64_t kMaxContendedBatchSize = 1920 * kKiB;
// The most bytes by which a batch exceeds what the disk window was charged for it.
constexpr uint64_t kMaxEstimateExcess = 1 * kMiB;
// A sync of preallocated space writes less file system metadata (journal/050-append-path.md).
constexpr uint64_t kMinPreallocation = 4 * kMiB;
constexpr uint64_t kMaxPreallocation = 64 * kMiB;
// Unused preallocated space is returned after this time without a write.
constexpr Duration kIdleTimeout = 5s;
constexpr size_t kMaxSealTaskCount = 2;

}  // namespace

SegmentWriter::SegmentWriter(TargetDirectory& directory, BlobIndex& index, SpaceBudget& budget,
                             DiskWindow& disk_window)
    : directory_(directory),
      index_(index),
      budget_(budget),
      disk_window_(disk_window),
      last_segment_number_(index.get_segments().empty() ? 0
                                                        : to_integer(index.get_segments().rbegin()->first)) {
  tasks_.spawn(run_batches());
}

Task<Status> SegmentWriter::append_records(NewRecordList records) {
  const auto append = std::make_shared<Append>();
  for (const NewRecord& entry : records) append->byte_count += get_record_size(entry.record.header.blob_size);
  append->records = std::move(records);
  queue_.push_back(append);
  work_added_.notify_all();
  co_await append->finished.wait();
  co_return append->status;
}

void SegmentWriter::request_seal(SegmentId segment_id) {
  if (!segment_ || segment_->id != segment_id || failure_) return;
  should_seal_ = true;
  work_added_.notify_all();
}

Task<> SegmentWriter::run_batches() {
  while (true) {
    co_await wait_for_work();
    if (should_seal_ || (segment_ && !can_take_append(*queue_.front()))) co_await close_segment();
    if (queue_.empty()) continue;

    Status status;
    if (!failure_ && !segment_) status = co_await create_segment();
    Batch batch = co_await admit_batch();
    if (!failure_ && status) {
      status = co_await write_batch(batch);
    } else if (failure_) {
      status = *failure_;
    }
    for (const std::shared_ptr<Append>& append : batch.appends) {
      append->status = status;
      append->finished.set();
    }
  }
}

Task<> SegmentWriter::wait_for_work() {
  while (queue_.empty() && !should_seal_) {
    if (burst_byte_count_ == 0 || failure_) {
      co_await work_added_.wait();
    } else if (!co_await work_added_.wait_for(kIdleTimeout)) {
      burst_byte_count_ = 0;
      if (!segment_ || segment_->allocated_size == segment_->end_offset) continue;
      record_failure(co_await segment_->file->truncate(segment_->end_offset));
      set_allocated_size(segment_->end_offset);
    }
  }
}

// A failure here has changed nothing, and may be a passing lack of descriptors, so the writer goes on.
Task<Status> SegmentWriter::create_segment() {
  const SegmentId segment_id{last_segment_number_ + 1};
  RIDGE_CO_ASSIGN(std::unique_ptr<DiskFile> file, co_await directory_.open_segment(segment_id, true));
  ++last_segment_number_;
  segment_ = {segment_id, std::move(file)};
  index_.set_segment_size(segment_id, 0);
  co_return {};
}

// New blobs stay out of a file that is damaged or was removed.
bool SegmentWriter::can_take_append(const Append& append) const {
  return !index_.get_segment(segment_->id).has_damage &&
         fits_in_segment({}, append, budget_.get_segment_size_limit());
}

bool SegmentWriter::fits_in_segment(const Batch& batch, const Append& append, uint64_t size_limit) const {
  const uint64_t previous_record_count = (segment_ ? segment_->entries.size() : 0) + batch.record_count;
  if (previous_record_count == 0) return true;
  const uint64_t record_count = previous_record_count + append.records.size();
  const uint64_t end_offset = (segment_ ? segment_->end_offset : 0) + batch.byte_count + append.byte_count;
  return record_count <= kMaxSegmentRecordCount &&
         round_up(end_offset, kDiskBlockSize) + get_footer_size(record_count) <= size_limit;
}

// The batch is formed after the wait for the disk window, so that it includes the appends that arrive
// meanwhile. The window is therefore charged an estimate.
Task<SegmentWriter::Batch> SegmentWriter::admit_batch() {
  const auto get_max_batch_size = [&] {
    return disk_window_.is_contended() ? kMaxContendedBatchSize : kMaxBatchSize;
  };
  uint64_t queued_bytes = 0;
  for (const std::shared_ptr<Append>& append : queue_) queued_bytes += append->byte_count;
  const uint64_t estimated_size = std::max(
      std::min(std::max(queued_bytes, last_batch_size_), get_max_batch_size()), queue_.front()->byte_count);
  DiskWindow::Permit permit = co_await disk_window_.admit_transfer(estimated_size);
  Batch batch = take_batch(std::min(estimated_size + kMaxEstimateExcess, get_max_batch_size()));
  batch.permit = std::move(permit);
  last_batch_size_ = batch.byte_count;
  co_return batch;
}

SegmentWriter::Batch SegmentWriter::take_batch(uint64_t max_size) {
  const uint64_t size_limit = budget_.get_segment_size_limit();
  Batch batch;
  do {
    batch.byte_count += queue_.front()->byte_count;
    batch.record_count += queue_.front()->records.size();
    batch.appends.push_back(std::move(queue_.front()));
    queue_.pop_front();
  } while (!queue_.empty() && batch.byte_count + queue_.front()->byte_count <= max_size &&
           fits_in_segment(batch, *queue_.front(), size_limit));
  return batch;
}

// Releases the data of the records.
Bytes SegmentWriter::encode_batch(Batch& batch) {
  const uint64_t size = round_up(batch.byte_count, kDiskBlockSize);
  const Buffer buffer = get_runtime().get_file_system().allocate_buffer(size);
  uint64_t offset = 0;
  for (const std::shared_ptr<Append>& append : batch.appends) {
    for (auto& [record, source] : append->records) {
      record.header.batch_offset = segment_->end_offset;
      encode_record(record, directory_.get_position(segment_->id, segment_->end_offset + offset),
                    buffer.data() + offset);
      offset += get_record_size(record.header.blob_size);
      record.data = {};
    }
  }
  std::ranges::fill(buffer.span().subspan(offset, size - offset), 0);
  return buffer.share();
}

Task<Status> SegmentWriter::write_batch(Batch& batch) {
  Status status;
  if (segment_->end_offset == 0) {
    std::vector<Task<Status>> steps;
    steps.push_back(write_durably(encode_batch(batch), std::move(batch.permit)));
    steps.push_back(directory_.sync_names());
    for (const Status& step_status : co_await when_all(std::move(steps))) {
      record_failure(step_status);
      if (!step_status) status = step_status;
    }
  } else {
    status = co_await write_durably(encode_batch(batch), std::move(batch.permit));
    record_failure(status);
  }
  if (status) {
    publish_batch(batch);
    co_return {};
  }
  if (failure_) co_return *failure_;
  // The disk is full. What the file holds past its last durable batch is unknown, so it takes no more.
  should_seal_ = true;
  co_return status;
}

Task<Status> SegmentWriter::write_durably(Bytes contents, DiskWindow::Permit permit) {
  burst_byte_count_ += contents.size();
  const uint64_t required_size = segment_->end_offset + contents.size();
  if (required_size > segment_->allocated_size) co_await preallocate_space(required_size);
  if (RIDGE_IS_BUG_PLANTED("acknowledge-before-sync"))
    co_return co_await segment_->file->write(segment_->end_offset, contents);
  if (!disk_window_.is_contended())
    co_return co_await segment_->file->write_durably(segment_->end_offset, std::move(contents));
  // The sync is outside of the window, so that more writes share one flush.
  RIDGE_CO_TRY(co_await segment_->file->write(segment_->end_offset, std::move(contents)));
  permit.reset();
  co_await disk_window_.wait_for_flush_time();
  co_return co_await segment_->file->sync();
}

Task<> SegmentWriter::preallocate_space(uint64_t required_size) {
  const uint64_t step = std::min(std::clamp(burst_byte_count_ / 4, kMinPreallocation, kMaxPreallocation),
                                 budget_.get_preallocation_limit());
  const uint64_t size =
      round_down(std::min(required_size + step, budget_.get_segment_size_limit()), kDiskBlockSize);
  if (size <= required_size) co_return;
  // If it fails, the write allocates its own space or reports the cause.
  if (co_await segment_->file->allocate(size)) set_allocated_size(size);
}

void SegmentWriter::set_allocated_size(uint64_t size) {
  segment_->allocated_size = std::max(size, segment_->end_offset);
  budget_.set_preallocated_bytes(segment_->allocated_size - segment_->end_offset);
}

void SegmentWriter::publish_batch(const Batch& batch) {
  auto offset = static_cast<uint32_t>(segment_->end_offset);
  for (const std::shared_ptr<Append>& append : batch.appends) {
    for (const auto& [record, source] : append->records) {
      const RecordHeader& header = record.header;
      const uint32_t checksum = header.get_blob_checksum();
      segment_->entries.push_back({header.blob_id, offset, header.blob_size, checksum});
      const bool is_obsolete = source && !index_.is_current({header.blob_id, *source});
      if (!is_obsolete)
        index_.insert_blob({header.blob_id, {segment_->id, offset, header.blob_size, false, checksum}});
      if (!source) new_byte_count_ += header.blob_size;
      if (!source || is_obsolete) index_.get_segment(segment_->id).is_compaction_output = false;
      offset += get_record_size(header.blob_size);
    }
  }
  segment_->end_offset = round_up(offset, kDiskBlockSize);
  set_allocated_size(segment_->allocated_size);
  index_.set_segment_size(segment_->id, segment_->end_offset + segment_->entries.size() * kFooterEntrySize);
}

// The footer is written concurrently with the next batches.
Task<> SegmentWriter::close_segment() {
  co_await seal_tasks_.join(kMaxSealTaskCount - 1);
  should_seal_ = false;
  if (failure_) co_return;
  budget_.set_preallocated_bytes(0);
  index_.get_segment(segment_->id).state = SegmentState::kSealing;
  seal_tasks_.spawn(seal_segment(*std::exchange(segment_, std::nullopt)));
}

// The footer lists deleted blobs too. Otherwise a recovery that had to scan this segment could rely on a
// record, and remove its other copy, although the next recovery would not find it.
Task<> SegmentWriter::seal_segment(OpenSegment segment) {
  const Result<uint64_t> size = co_await write_footer(
      *segment.file, segment.entries, directory_.get_position(segment.id, segment.end_offset));
  if (!size) record_failure(size.error());
  index_.get_segment(segment.id).state = SegmentState::kSealed;
  index_.set_segment_size(segment.id, size ? *size : segment.end_offset);
}

// The kernel may drop data after a failed write or sync and report success later, so nothing is retried.
void SegmentWriter::record_failure(const Status& status) {
  if (status || status.has_error_code(ErrorCode::kNoSpace) || failure_) return;
  failure_ = make_error(ErrorCode::kIo, "the target in {} takes no writes until it is restarted: {}",
                        directory_.get_path(), status.error().message);
  spdlog::error("{}", failure_->message);
}

Task<Result<uint64_t>> write_footer(DiskFile& file, std::span<const FooterEntry> entries,
                                    DiskPosition end_position) {
  const Bytes footer = encode_footer(entries, end_position);
  const Status write_status = co_await file.write(end_position.offset, footer);
  if (!write_status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(write_status);
  const uint64_t size = end_position.offset + (write_status ? footer.size() : 0);
  Status status = co_await file.truncate(size);
  if (status) status = co_await file.sync();
  if (!status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(status);
  co_return size;
}

}  // namespace ridge::storage
