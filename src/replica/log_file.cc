#include "replica/log_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr uint32_t kMagic = 0x474c4452;  // "RDLG"
constexpr uint32_t kFormatVersion = 1;
constexpr char kSuffix[] = ".log";
constexpr Duration kNoSpaceRetryInterval = 100ms;
constexpr uint64_t kMaxAllocationStepBytes = 16 * kMiB;
// The first write to an allocated block also syncs file system metadata. A small batch that must pay for this
// writes zeros after itself, so that the next ones do not. See journal/041-log-and-batching.md.
constexpr uint64_t kMaxSmallBatchBytes = 32 * kKiB;
constexpr uint64_t kMaxZeroedBytes = 256 * kKiB;

struct BatchHeader {
  uint32_t magic = kMagic;
  uint32_t format_version = kFormatVersion;
  uint64_t segment_sequence = 0;
  uint64_t offset = 0;
  uint64_t fields_bytes = 0;
  uint64_t data_bytes = 0;
  uint32_t payload_checksum = 0;
  uint32_t header_checksum = 0;
};
static_assert(sizeof(BatchHeader) == 48 && std::endian::native == std::endian::little);

struct Batch {
  uint64_t previous_segment_bytes = 0;  // In the first batch of a segment.
  std::vector<GroupLogRecord> records;
};

uint32_t compute_header_checksum(const BatchHeader& header) {
  return compute_checksum({reinterpret_cast<const char*>(&header), offsetof(BatchHeader, header_checksum)});
}

uint64_t get_batch_bytes(const BatchHeader& header) {
  return round_up(sizeof(header) + header.fields_bytes + header.data_bytes, kDiskBlockSize);
}

// Returns the header at `offset` if it is intact and was written there.
std::optional<BatchHeader> read_header(std::string_view segment, uint64_t sequence, uint64_t offset) {
  BatchHeader header;
  if (offset + sizeof(header) > segment.size()) return std::nullopt;
  std::memcpy(&header, segment.data() + offset, sizeof(header));
  if (header.magic != kMagic || header.header_checksum != compute_header_checksum(header) ||
      header.segment_sequence != sequence || header.offset != offset) {
    return std::nullopt;
  }
  return header;
}

// Returns nullopt if the batch is torn or damaged.
Result<std::optional<Batch>> read_batch(const Bytes& segment, const BatchHeader& header) {
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kProtocol, "the log has format {}, but this program reads format {}",
                      header.format_version, kFormatVersion);
  }
  const std::string_view rest = segment.view().substr(header.offset + sizeof(header));
  if (header.fields_bytes > rest.size() || header.data_bytes > rest.size() - header.fields_bytes ||
      compute_checksum(rest.substr(0, header.fields_bytes + header.data_bytes)) != header.payload_checksum) {
    return std::nullopt;
  }
  // The copy lets the segment's memory go.
  return decode<Batch>(rest.substr(0, header.fields_bytes),
                       Bytes::copy_from(rest.substr(header.fields_bytes, header.data_bytes)));
}

// Returns how many of the log's entries are at or before `position`, or nullopt if it does not hold that.
std::optional<size_t> count_entries_through(const raft::LogRecord& log, raft::Position position) {
  if (position == log.previous) return 0;
  if (position.index <= log.previous.index) return std::nullopt;
  const size_t count = position.index - log.previous.index;
  if (count > log.entries.size() || log.entries[count - 1].term != position.term) return std::nullopt;
  return count;
}

void merge_record(raft::LogRecord& log, raft::LogRecord record) {
  if (const std::optional<size_t> count = count_entries_through(log, record.previous)) {
    log.entries.resize(*count);
    std::ranges::move(record.entries, std::back_inserter(log.entries));
    record.entries = std::move(log.entries);
    record.previous = log.previous;
    record.previous_configuration = std::move(log.previous_configuration);
  }
  log = std::move(record);
}

// Makes the log start at `applied`. The store may be ahead of the log, because only a quorum needs an entry
// before it is applied.
void drop_applied_entries(raft::LogRecord& log, raft::Position applied) {
  const size_t count = count_entries_through(log, applied).value_or(log.entries.size());
  log.entries.erase(log.entries.begin(), log.entries.begin() + static_cast<ptrdiff_t>(count));
  log.previous = applied;
}

Error make_corruption_error(std::string_view path, std::string_view reason) {
  return make_error(ErrorCode::kCorrupt, "the metadata log {} is damaged: {}", path, reason);
}

}  // namespace

std::string LogFile::make_path(uint64_t sequence) const {
  return fmt::format("{}/{:016}{}", directory_, sequence, kSuffix);
}

Task<Result<absl::btree_map<ShardId, raft::LogRecord>>> LogFile::replay(
    absl::btree_map<ShardId, raft::Position> applied) {
  FileSystem& file_system = get_runtime().get_file_system();
  RIDGE_CO_TRY(co_await file_system.create_directories(directory_));
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, co_await file_system.list_directory(directory_));
  std::vector<uint64_t> sequences;
  for (absl::string_view name : names) {
    uint64_t sequence = 0;
    if (absl::ConsumeSuffix(&name, kSuffix) && absl::SimpleAtoi(name, &sequence)) {
      sequences.push_back(sequence);
    }
  }
  ReplayedLogs logs;
  for (const uint64_t sequence : sequences) {
    RIDGE_CO_TRY(co_await replay_segment(sequence, sequence == sequences.back(), logs));
  }
  // After a failed sync, a crash could bring a removed segment back behind the next one, or drop a listed
  // one.
  RIDGE_CO_TRY(co_await file_system.sync_directory(directory_));
  for (const auto& [shard_id, position] : applied) {
    raft::LogRecord& log = logs[shard_id];
    if (log.previous.index > position.index) {
      co_return make_corruption_error(
          directory_, fmt::format("group {} continues after entry {}, but its store ends at entry {}",
                                  shard_id, log.previous.index, position.index));
    }
    drop_applied_entries(log, position);
  }
  co_return logs;
}

Task<Status> LogFile::replay_segment(uint64_t sequence, bool is_last, ReplayedLogs& logs) {
  FileSystem& file_system = get_runtime().get_file_system();
  const std::string path = make_path(sequence);
  RIDGE_CO_ASSIGN(const auto file, co_await file_system.open(path, {}));
  RIDGE_CO_ASSIGN(const uint64_t size, file->get_size());
  RIDGE_CO_ASSIGN(const Bytes segment, co_await file->read(0, size));
  uint64_t offset = 0;
  uint64_t last_batch_offset = 0;
  while (const std::optional<BatchHeader> header = read_header(segment.view(), sequence, offset)) {
    RIDGE_CO_ASSIGN(std::optional<Batch> batch, read_batch(segment, *header));
    if (!batch) break;
    if (offset == 0 && sequence_ != 0 && sequence == sequence_ + 1 &&
        batch->previous_segment_bytes != end_offset_) {
      co_return make_corruption_error(make_path(sequence_),
                                      fmt::format("it has {} valid bytes, but the next segment expects {}",
                                                  end_offset_, batch->previous_segment_bytes));
    }
    for (GroupLogRecord& group : batch->records) merge_record(logs[group.shard_id], std::move(group.record));
    last_batch_offset = std::exchange(offset, offset + get_batch_bytes(*header));
  }
  // A batch is written only after the one before it is durable.
  for (uint64_t later = offset + kDiskBlockSize; later < size; later += kDiskBlockSize) {
    if (!read_header(segment.view(), sequence, later)) continue;
    co_return make_corruption_error(
        path, fmt::format("the batch at offset {} is invalid, but one follows at offset {}", offset, later));
  }
  if (offset == 0) {
    if (!is_last) co_return make_corruption_error(path, "its first batch is invalid");
    co_return co_await file_system.remove(path);
  }
  if (is_last) {
    // What is replayed counts as durable. After a failed sync, only another write makes the last batch so.
    const std::string_view last_batch = segment.view().substr(last_batch_offset, offset - last_batch_offset);
    RIDGE_CO_TRY(co_await file->write_durably(last_batch_offset, Bytes::copy_from(last_batch)));
  }
  if (sequence_ != 0) old_sequences_.push_back(sequence_);
  sequence_ = sequence;
  end_offset_ = offset;
  co_return {};
}

Task<Status> LogFile::append(std::vector<GroupLogRecord> records) {
  return write_batch(std::move(records), 0);
}

Task<Status> LogFile::start_segment(std::vector<GroupLogRecord> checkpoint) {
  FileSystem& file_system = get_runtime().get_file_system();
  if (sequence_ != 0) old_sequences_.push_back(sequence_);
  const std::string path = make_path(++sequence_);
  RIDGE_CO_ASSIGN(file_, co_await file_system.open(path, {.should_create = true, .is_direct = true}));
  written_bytes_ = 0;
  allocated_bytes_ = 0;
  const uint64_t previous_segment_bytes = std::exchange(end_offset_, 0);
  RIDGE_CO_TRY(co_await write_batch(std::move(checkpoint), previous_segment_bytes));
  checkpoint_bytes_ = end_offset_;
  co_return co_await file_system.sync_directory(directory_);
}

Task<Status> LogFile::write_batch(std::vector<GroupLogRecord> records, uint64_t previous_segment_bytes) {
  ByteChain data;
  const std::string fields = encode(Batch{previous_segment_bytes, std::move(records)}, &data);
  BatchHeader header{.segment_sequence = sequence_,
                     .offset = end_offset_,
                     .fields_bytes = fields.size(),
                     .data_bytes = data.size()};
  const uint64_t batch_bytes = get_batch_bytes(header);
  end_offset_ += batch_bytes;
  const bool should_write_zeros = batch_bytes <= kMaxSmallBatchBytes && end_offset_ > written_bytes_;
  const uint64_t zeroed_bytes = should_write_zeros ? std::min(header.offset, kMaxZeroedBytes) : 0;
  const Buffer buffer = get_runtime().get_file_system().allocate_buffer(batch_bytes + zeroed_bytes);
  char* const payload = buffer.data() + sizeof(header);
  const size_t payload_bytes = fields.size() + data.size();
  data.copy_to(std::ranges::copy(fields, payload).out);
  std::fill(payload + payload_bytes, buffer.data() + buffer.size(), 0);
  header.payload_checksum = compute_checksum({payload, payload_bytes});
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(buffer.data(), &header, sizeof(header));

  written_bytes_ = std::max(written_bytes_, header.offset + buffer.size());
  if (written_bytes_ > allocated_bytes_) RIDGE_CO_TRY(co_await allocate_space());
  co_return co_await file_->write_durably(header.offset, buffer.share());
}

Task<Status> LogFile::allocate_space() {
  FileSystem& file_system = get_runtime().get_file_system();
  for (;; co_await sleep_for(kNoSpaceRetryInterval)) {
    RIDGE_CO_ASSIGN(const DiskSpace space, co_await file_system.query_space(directory_));
    available_bytes_ = space.available_bytes;
    allocated_bytes_ =
        written_bytes_ + std::min({written_bytes_, kMaxAllocationStepBytes, available_bytes_ / 64});
    const Status status = co_await file_->allocate(allocated_bytes_);
    if (!status.has_error_code(ErrorCode::kNoSpace)) co_return status;
  }
}

bool LogFile::is_segment_full(uint64_t segment_bytes) const {
  return end_offset_ - checkpoint_bytes_ >= std::min(segment_bytes, std::max(available_bytes_ / 16, kMiB));
}

Task<Status> LogFile::remove_old_segments() {
  FileSystem& file_system = get_runtime().get_file_system();
  for (const uint64_t sequence : std::exchange(old_sequences_, {})) {
    RIDGE_CO_TRY(co_await file_system.remove(make_path(sequence)));
    RIDGE_CO_TRY(co_await file_system.sync_directory(directory_));
  }
  co_return {};
}

}  // namespace ridge
