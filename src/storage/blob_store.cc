#include "storage/blob_store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "storage/recovery.h"

namespace ridge::storage {
namespace {

// No layout needs more.
constexpr uint64_t kMaxRedundancyBytes = 1 * kGiB;
// After this wait for compaction, the writer tries another target.
constexpr Duration kMaxSpaceWait = 250ms;
// A put behind this many bytes fails after the timeout, if other targets need the server's request memory.
constexpr uint64_t kLongQueueBytes = 32 * kMiB;
constexpr Duration kLongQueueTimeout = 300ms;
// The blobs that an opening cannot read in this time stay damaged until the scrubber has read them.
constexpr Duration kDamageCheckTimeout = 5s;
constexpr size_t kMaxConcurrentCheckCount = 8;
// A rotating disk sorts the reads that wait, and they take no memory until then.
constexpr size_t kMaxSortedCheckCount = 64;
// Index lookups in one iteration of the event loop.
constexpr size_t kCheckStepSize = 4096;

DiskClass get_disk_class(IoClass io_class, DiskClass client_class) {
  if (io_class == IoClass::kClient) return client_class;
  return io_class == IoClass::kResync ? DiskClass::kResync : DiskClass::kScrub;
}

Status validate_options(const TargetOptions& options) {
  if (options.capacity_bytes != 0 && options.capacity_bytes < kMinCapacity) {
    return make_error(ErrorCode::kInvalidArgument, "the capacity of {} is {} bytes; the minimum is {} bytes",
                      options.directory, options.capacity_bytes, kMinCapacity);
  }
  if (options.max_index_bytes != 0 && options.max_index_bytes < kMinIndexSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "target_index_size of {} is {} bytes; the minimum is {} bytes", options.directory,
                      options.max_index_bytes, kMinIndexSize);
  }
  if (options.scrub_interval <= 0s || options.scrub_bytes_per_second == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the scrub interval and scrub rate of {} must be positive",
                      options.directory);
  }
  return {};
}

Status validate_put(const PutBlobRequest& request) {
  if (request.data.empty() || request.data.size() > kMaxBlobSize) {
    return make_error(ErrorCode::kInvalidArgument, "blob {} has {} bytes; a blob has 1 to {}",
                      request.blob_id, request.data.size(), kMaxBlobSize);
  }
  if (request.redundancy_bytes > kMaxRedundancyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "redundancy_bytes of blob {} is {}; the maximum is {}",
                      request.blob_id, request.redundancy_bytes, kMaxRedundancyBytes);
  }
  return {};
}

// The message omits the stored value, which a caller must know already to read the blob.
Error make_mismatch_error(BlobId blob_id, std::string_view field_name) {
  return make_error(ErrorCode::kCorrupt, "blob {} does not have the expected {}", blob_id, field_name);
}

// Their errors may have ended while the target was closed. The reader records each result in the index.
Task<> read_damaged_blobs(Engine& engine) {
  const absl::btree_set<BlobId> blob_ids = engine.index.get_damaged_blob_ids();
  for (const BlobId blob_id : blob_ids)
    std::ignore = co_await engine.reader.read_blob(blob_id, DiskClass::kScrub);
}

Task<Status> read_block(TargetDirectory& directory, SegmentId segment_id, uint32_t offset) {
  RIDGE_CO_ASSIGN(const std::unique_ptr<DiskFile> file, co_await directory.open_segment(segment_id));
  RIDGE_CO_TRY(co_await file->read(offset, kDiskBlockSize));
  co_return {};
}

}  // namespace

Task<Result<std::unique_ptr<BlobStore>>> BlobStore::open(TargetOptions options, uint64_t cluster_id) {
  RIDGE_CO_TRY(validate_options(options));
  RIDGE_CO_ASSIGN(auto directory,
                  co_await TargetDirectory::open(options.directory, cluster_id, options.may_format));
  directory->limit_cached_segments(options.max_cached_segment_count);
  BlobIndex index;
  RIDGE_CO_TRY(co_await recover_index(*directory, index));
  co_await load_damage_file(*directory, index);
  const ScrubState scrub_state = co_await Scrubber::load_state(*directory);
  auto store =
      std::make_unique<BlobStore>(std::move(options), std::move(directory), std::move(index), scrub_state);
  RIDGE_CO_TRY(co_await store->engine_.budget.query_disk_space());
  co_await with_timeout(kDamageCheckTimeout, read_damaged_blobs(store->engine_));
  co_return store;
}

BlobStore::BlobStore(TargetOptions options, std::unique_ptr<TargetDirectory> directory, BlobIndex index,
                     ScrubState scrub_state)
    : options_(std::move(options)),
      engine_(std::move(directory), std::move(index), options_),
      resync_cache_(options_.cache_bytes),
      read_cache_(options_.cache_bytes / 4),
      compactor_(engine_),
      scrubber_(engine_, options_, scrub_state) {}

Task<Status> BlobStore::put_blob(PutBlobRequest request) {
  RIDGE_CO_TRY(validate_put(request));
  const BlobId blob_id = request.blob_id;
  Record record;
  co_await run_bulk_work(request.data.size(), [&] {
    record = make_record(blob_id, request.unit_set_id, std::move(request.data));
  });
  if (record.header.get_blob_checksum() != request.checksum) {
    co_return make_error(ErrorCode::kCorrupt, "blob {} arrived with checksum {:08x} instead of {:08x}",
                         blob_id, record.header.get_blob_checksum(), request.checksum);
  }

  while (!active_put_ids_.insert(blob_id).second) co_await put_finished_.wait();
  const absl::Cleanup finish_put = [&] {
    active_put_ids_.erase(blob_id);
    put_finished_.notify_all();
  };
  if (engine_.directory->get_write_failure()) co_return *engine_.directory->get_write_failure();
  if (engine_.index.find_blob(blob_id)) {
    const DiskClass disk_class = get_disk_class(request.io_class, DiskClass::kClientWrite);
    RIDGE_CO_ASSIGN(const bool is_duplicate, co_await find_duplicate(record, disk_class));
    if (is_duplicate) co_return {};
  }
  co_return co_await write_blob(record, request);
}

Task<Result<bool>> BlobStore::find_duplicate(const Record& record, DiskClass disk_class) {
  const RecordHeader& header = record.header;
  const BlobLocation location = *engine_.index.find_blob(header.blob_id);
  if (location.blob_size == header.blob_size && location.checksum == header.get_blob_checksum()) {
    const Result<Record> stored = co_await engine_.reader.read_blob(header.blob_id, disk_class);
    if (!stored || !engine_.index.find_blob(header.blob_id)) co_return false;
    // The receipt describes the new bytes, and a writer can give other bytes the same checksum.
    if (stored->header.unit_set_id == header.unit_set_id &&
        stored->data.flatten().view() == record.data.flatten().view())
      co_return true;
  }
  co_return make_error(ErrorCode::kAlreadyExists, "blob {} exists with other contents", header.blob_id);
}

Task<Status> BlobStore::write_blob(Record& record, const PutBlobRequest& request) {
  const BlobId blob_id = record.header.blob_id;
  const uint32_t blob_size = record.header.blob_size;
  const uint64_t required_bytes = round_up(get_stored_size(blob_size), kDiskBlockSize);
  const bool uses_reserve = request.may_use_reserve && request.io_class == IoClass::kResync;
  if (!uses_reserve) RIDGE_CO_TRY(co_await wait_for_space(required_bytes, request));
  const SpaceBudget::Claim claim = engine_.budget.claim_space(required_bytes);
  // The put may replace a damaged blob with this id.
  read_cache_.remove_blob(blob_id);
  resync_cache_.remove_blob(blob_id);
  if (request.should_cache && record.header.unit_set_id == 0) resync_cache_.add_blob(blob_id, record.data);

  const Status status =
      co_await append_record(record, get_disk_class(request.io_class, DiskClass::kClientWrite),
                             uses_reserve ? DataAge::kReserved : DataAge::kNew, request.flow_id);
  if (!status) resync_cache_.remove_blob(blob_id);
  co_return status;
}

Task<Status> BlobStore::append_record(Record& record, DiskClass disk_class, DataAge age, FlowId flow_id) {
  std::optional<DiskScheduler::Permit> permit;
  auto admission = engine_.scheduler.acquire_write(disk_class, record.header.blob_size, flow_id);
  if (options_.shares_server && engine_.budget.get_claimed_bytes() > kLongQueueBytes)
    permit = co_await with_timeout(kLongQueueTimeout, std::move(admission));
  else
    permit = co_await admission;
  if (!permit) {
    co_return make_error(ErrorCode::kBusy, "{} bytes wait to be written to {}",
                         engine_.budget.get_claimed_bytes(), options_.directory);
  }
  const auto measurement = write_meter_.track_write(record.header.blob_size);
  NewRecordList records(1);
  records.front().record = std::move(record);
  co_return co_await engine_.writer.append_records(std::move(records), age);
}

Task<Status> BlobStore::wait_for_space(uint64_t byte_count, const PutBlobRequest& request) {
  std::optional<TimePoint> deadline;
  while (true) {
    const uint64_t available_bytes = request.io_class == IoClass::kClient ? engine_.budget.get_client_bytes()
                                                                          : engine_.budget.get_resync_bytes();
    if (byte_count <= available_bytes) co_return {};
    if (!deadline) {
      deadline = get_time() + kMaxSpaceWait;
      // Another program may have freed space.
      if (engine_.budget.is_limited_by_file_system()) {
        co_await with_timeout(kMaxSpaceWait, engine_.budget.query_disk_space());
        continue;
      }
    }
    const uint64_t index_room = engine_.budget.get_index_room(request.io_class == IoClass::kClient);
    if (index_room < byte_count && byte_count <= engine_.budget.get_free_bytes()) {
      co_return make_error(
          ErrorCode::kNoSpace,
          "no space in the index of {}, which has {} blobs; delete small files, move them to "
          "flash, or raise target_index_size",
          options_.directory, engine_.index.get_blobs().size());
    }
    if (!compactor_.request_space()) {
      co_return make_error(ErrorCode::kNoSpace,
                           "no space in {}: the write needs {} bytes, {} are available and {} are reserved "
                           "for resync; delete files or add servers",
                           options_.directory, byte_count, available_bytes,
                           engine_.budget.get_reserved_bytes());
    }
    if (get_time() >= *deadline)
      co_return make_error(ErrorCode::kBusy, "{} is full until compaction has freed space",
                           options_.directory);
    co_await engine_.index.get_change_condition().wait_until(*deadline);
  }
}

bool BlobStore::is_backlog_full() {
  return engine_.budget.get_reserved_bytes() >
         (options_.max_backlog_bytes != 0 ? options_.max_backlog_bytes : engine_.budget.get_capacity() / 4);
}

Task<Result<ReadBlobReply>> BlobStore::read_blob(ReadBlobRequest request) {
  const BlobId blob_id = request.blob_id;
  const std::optional<BlobLocation> location = engine_.index.find_blob(blob_id);
  if (!location) co_return make_missing_blob_error(blob_id);
  if (location->checksum != request.expected_checksum) co_return make_mismatch_error(blob_id, "checksum");
  const uint32_t blob_size = location->blob_size;
  if (request.length == 0 || uint64_t{request.offset} + request.length > blob_size) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "cannot read {} bytes at offset {} of blob {} of {} bytes", request.length,
                         request.offset, blob_id, blob_size);
  }

  // Only a read from the disk can show that a damaged blob is readable again.
  const bool is_cacheable =
      request.io_class == IoClass::kClient && !location->is_damaged && !request.should_bypass_cache;
  if (auto cached_reply = is_cacheable ? read_cache_.find_reply(request) : std::nullopt)
    co_return std::move(*cached_reply);

  ReadBlobReply reply;
  const std::optional<Bytes> cached_data = resync_cache_.find_data(blob_id);
  if (cached_data && !request.should_bypass_cache && request.io_class != IoClass::kScrub &&
      request.expected_unit_set_id == 0) {
    reply.data = cached_data->slice(request.offset, request.length);
  } else {
    const DiskClass disk_class = get_disk_class(request.io_class, DiskClass::kClientRead);
    const bool is_coalesced = request.io_class == IoClass::kResync && request.length == blob_size &&
                              blob_size <= ReadCoalescer::kMaxCoalescedBlobSize;
    auto read = is_coalesced ? read_coalescer_.read_blob(blob_id)
                             : engine_.reader.read_blob(blob_id, disk_class, request.offset, request.length,
                                                        request.flow_id);
    Result<Record> result = co_await read;
    if (!result && engine_.index.get_damaged_blob_ids().contains(blob_id))
      RIDGE_CO_TRY(co_await damage_recorder_.wait_for_record());
    RIDGE_CO_ASSIGN(Record record, std::move(result));
    // The id may have been deleted and written again meanwhile.
    if (record.header.get_blob_checksum() != request.expected_checksum ||
        record.header.blob_size != blob_size)
      co_return make_mismatch_error(blob_id, "checksum");
    if (record.header.unit_set_id != request.expected_unit_set_id)
      co_return make_mismatch_error(blob_id, "unit set id");
    reply.data = std::move(record.data);
  }
  reply.checksum = request.expected_checksum;
  if (request.length < blob_size)
    co_await run_bulk_work(request.length, [&] { reply.checksum = compute_checksum(reply.data); });
  if (request.io_class == IoClass::kResync) resync_cache_.remove_blob(blob_id);
  if (is_cacheable && engine_.index.is_current({blob_id, *location})) read_cache_.record_read(request, reply);
  co_return reply;
}

void BlobStore::delete_blob(BlobId blob_id) {
  engine_.index.erase_blob(blob_id);
  read_cache_.remove_blob(blob_id);
  resync_cache_.remove_blob(blob_id);
}

Task<Result<CheckBlobsReply>> BlobStore::check_blobs(CheckBlobsRequest request) {
  if (request.should_read) {
    Status status;
    TaskGroup reads;
    for (const BlobId blob_id : request.blob_ids) {
      co_await reads.join((engine_.profile.is_rotational ? kMaxSortedCheckCount : kMaxConcurrentCheckCount) -
                          1);
      if (engine_.index.find_blob(blob_id)) reads.spawn(verify_blob(blob_id, status));
    }
    co_await reads.join();
    RIDGE_CO_TRY(status);
  }
  CheckBlobsReply reply;
  size_t checked_count = 0;
  bool has_damaged_blob = false;
  for (const BlobId blob_id : request.blob_ids) {
    if (++checked_count % kCheckStepSize == 0) co_await yield_now();
    if (is_intact(blob_id)) continue;
    reply.missing_blob_ids.push_back(blob_id);
    has_damaged_blob |= engine_.index.find_blob(blob_id).has_value();
  }
  if (has_damaged_blob) RIDGE_CO_TRY(co_await damage_recorder_.wait_for_record());
  co_return reply;
}

// The reader records damage in the index. `status` takes any other failure, which says nothing about the
// blob.
Task<> BlobStore::verify_blob(BlobId blob_id, Status& status) {
  const Result<Record> record = co_await engine_.reader.read_blob(blob_id, DiskClass::kScrub);
  if (record.has_error_code(ErrorCode::kIo) && is_intact(blob_id)) status = record.error();
}

Task<bool> BlobStore::can_recover_more_blobs() {
  std::vector<std::pair<SegmentId, uint32_t>> blocks;
  for (const auto& [segment_id, segment] : engine_.index.get_segments()) {
    for (const uint32_t offset : segment.unread_offsets) blocks.emplace_back(segment_id, offset);
  }
  for (const auto& [segment_id, offset] : blocks) {
    if (co_await engine_.run_maintenance(read_block(*engine_.directory, segment_id, offset))) co_return true;
  }
  co_return false;
}

Task<> BlobStore::restore_damage(std::vector<BlobId> blob_ids) {
  if (blob_ids.size() >= kMaxUnrecordedBlobCount) scrubber_.begin_pass();
  bool has_new_damage = false;
  for (const BlobId blob_id : blob_ids) {
    if (const std::optional<BlobLocation> location = engine_.index.find_blob(blob_id))
      has_new_damage |= engine_.index.set_damaged({blob_id, *location}, true);
  }
  if (has_new_damage) co_await with_timeout(kDamageCheckTimeout, read_damaged_blobs(engine_));
}

bool BlobStore::is_intact(BlobId blob_id) const {
  const std::optional<BlobLocation> location = engine_.index.find_blob(blob_id);
  return location && !location->is_damaged;
}

ListBlobsReply BlobStore::list_blobs(const ListBlobsRequest& request) const {
  const size_t max_count =
      request.max_count == 0 ? kMaxListedBlobCount : std::min(request.max_count, kMaxListedBlobCount);
  const BlobIndex::BlobMap& blobs = engine_.index.get_blobs();
  ListBlobsReply reply;
  for (auto entry = blobs.lower_bound(request.first_blob_id);
       entry != blobs.end() && reply.blobs.size() < max_count; ++entry) {
    const BlobLocation& location = entry->second;
    reply.blobs.push_back({entry->first, location.blob_size, location.checksum, location.is_damaged != 0});
  }
  return reply;
}

TargetStatus BlobStore::get_status() {
  const std::optional<Error>& failure = engine_.directory->get_write_failure();
  const ScrubState& scrub = scrubber_.get_state();
  return {
      .capacity_bytes = engine_.budget.get_capacity(),
      .available_bytes = failure ? 0 : engine_.budget.get_available_bytes(),
      .stored_bytes = engine_.index.get_stored_bytes(),
      .live_bytes = engine_.index.get_live_bytes(),
      .blob_count = engine_.index.get_blobs().size(),
      .backlog_bytes = engine_.budget.get_reserved_bytes(),
      .damage_sequence = options_.first_damage_sequence + engine_.index.get_damage_sequence(),
      .write_failure = failure ? failure->message : "",
      .completed_scrub_sequence = scrub.completed_sequence,
      .is_scrubbing = scrub.is_running,
      .scrubbed_bytes = scrub.scrubbed_bytes,
      .damaged_blob_count = scrub.damaged_blob_count,
      .oldest_io_age = engine_.scheduler.get_oldest_permit_age(),
      .resync_reserve_bytes = engine_.budget.get_free_reserve(),
      .unrecorded_blob_ids = damage_recorder_.list_unrecorded_blobs(),
      .min_blob_bytes = engine_.budget.get_min_blob_bytes(),
  };
}

}  // namespace ridge::storage
