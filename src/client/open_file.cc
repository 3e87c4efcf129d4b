#include "client/open_file.h"

#include "base/allocation_failure.h"
#include "client/open_file_handle.h"
#include "client/save_check.h"
#include "cluster/rate_limiter.h"

namespace ridge {
namespace {

// Bounds the retries of a read that races with this client's own truncations and appends.
constexpr int kMaxOverlayAttemptCount = 3;

bool is_fully_buffered(ByteRange range, const FileWriter::Overlay& overlay) {
  RangeList ranges;
  for (const BufferedExtent& extent : overlay.extents)
    ranges.push_back({extent.offset, extent.offset + extent.bytes.size()});
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  for (const ByteRange buffered : ranges) {
    if (buffered.begin <= range.begin) range.begin = std::max(range.begin, buffered.end);
  }
  return range.begin >= range.end;
}

// True if a target of the file's pool has space for `byte_count`, and the pool also for `unsaved_bytes`.
bool has_storage_space(const ClusterMap& map, const FileLayout& layout, uint64_t byte_count,
                       uint64_t unsaved_bytes) {
  uint64_t total_bytes = 0;
  bool has_target = false;
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id != get_primary_mirror(layout).pool_id || !is_target_usable(target)) continue;
    total_bytes += target.available_bytes;
    has_target |= target.available_bytes >= byte_count;
    if (has_target && total_bytes >= unsaved_bytes + byte_count) return true;
  }
  return false;
}

Result<ByteChain> try_overlay_extents(ByteRange range, ByteChain base,
                                      const std::vector<BufferedExtent>& extents) {
  if (!try_allocation([&] { base = overlay_extents(range, std::move(base), extents); }))
    return make_allocation_error();
  return base;
}

}  // namespace

Status check_file_range(uint64_t offset, uint64_t size) {
  if (offset <= kMaxFileSize && size <= kMaxFileSize - offset) return {};
  return make_error(ErrorCode::kTooLarge, "offset {} plus size {} exceeds the maximum file size {}", offset,
                    size, kMaxFileSize);
}

Status check_append_size(uint64_t size) {
  if (size <= kMaxAppendSize) return {};
  return make_error(ErrorCode::kTooLarge, "size {} exceeds the limit of {} for one append", size,
                    kMaxAppendSize);
}

OpenFile::Handle::Handle(ClientContext& client_context, const Credentials& credentials,
                         AccessMask access_mask, InodeReply reply)
    : context(client_context),
      access(access_mask),
      writer(FileWriter::attach_file(context, reply.attributes, *reply.layout)),
      caller(writer->add_caller(credentials, (access & kReadAccess) != 0 && (access & kWriteAccess) != 0)),
      quota_estimate(context, reply),
      open_lease{reply.whole_file_open_number, reply.lease_incarnation, reply.is_created},
      reader(context, credentials, std::move(reply)) {
  // The writer holds its own reference.
  context.names.release_file(writer->get_committed_attributes().inode_id);
}

OpenFile::Handle::~Handle() {
  writer->remove_caller(caller);
  if (is_closed) return;
  end_truncation();
  // The write-back timer saves the buffers after the last part of an incomplete append.
  if ((access & kWriteAccess) != 0 && !writer->is_append_incomplete()) writer->seal_buffers();
}

Task<Status> OpenFile::Handle::truncate_on_open() {
  is_truncating = true;
  RIDGE_CO_TRY(co_await writer->begin_truncation(caller.credentials));
  co_return {};
}

void OpenFile::Handle::end_truncation() {
  if (std::exchange(is_truncating, false)) writer->end_truncation(caller.credentials);
}

Status OpenFile::Handle::require_access(AccessMask required_access) const {
  if (is_closed) return Error{ErrorCode::kInvalidArgument, "the file is closed"};
  if ((access & required_access) == required_access) return {};
  return make_error(ErrorCode::kPermissionDenied, "the file is not open for {}",
                    required_access == kReadAccess ? "reading" : "writing");
}

Status OpenFile::Handle::report_new_failure() const {
  return writer->has_unreported_failure(caller) ? writer->report_failure(caller) : Status();
}

Task<Status> OpenFile::Handle::sync(bool is_reported, SyncCall call) const {
  RIDGE_CO_TRY(require_access(0));
  const Status status = co_await writer->sync(caller, is_reported, call);
  if (!status) co_return co_await describe_error(status.error());
  co_return {};
}

Task<Error> OpenFile::Handle::describe_error(Error error) const {
  if (!path.empty()) co_return add_context(std::move(error), path);
  const InodeId inode_id = writer->get_committed_attributes().inode_id;
  // After another error the shard may be unreachable, and asking it would double the caller's wait.
  if (error.code == ErrorCode::kDataUnavailable) {
    const Result<std::string> found_path = co_await context.names.get_path(inode_id);
    if (found_path) co_return add_context(std::move(error), *found_path);
  }
  co_return add_context(std::move(error), fmt::format("inode {}", inode_id));
}

OpenFile::OpenFile(std::unique_ptr<Handle> handle) : handle_(std::move(handle)) {}
OpenFile::OpenFile(OpenFile&& other) noexcept = default;
OpenFile& OpenFile::operator=(OpenFile&& other) noexcept = default;
OpenFile::~OpenFile() = default;

InodeId OpenFile::get_inode_id() const { return handle_->writer->get_committed_attributes().inode_id; }

bool OpenFile::is_writable() const { return (handle_->access & kWriteAccess) != 0; }

OpenLease OpenFile::get_open_lease() const { return handle_->open_lease; }

Attributes OpenFile::get_committed_attributes() const { return handle_->writer->get_committed_attributes(); }

Attributes OpenFile::get_cached_attributes() const {
  Attributes attributes = handle_->writer->get_committed_attributes();
  handle_->writer->apply_buffered_writes(attributes);
  return attributes;
}

Task<Result<ByteChain>> OpenFile::read(uint64_t offset, uint64_t size) {
  Result<ByteChain> data = co_await read_without_limit(offset, size);
  handle_->writer->record_read(handle_->reader.get_generation());
  co_await handle_->context.connection->get_rate_limiter().admit_own_call(1, data ? data->size() : 0);
  co_return data;
}

Task<Result<ByteChain>> OpenFile::read_without_limit(uint64_t offset, uint64_t size) {
  Handle& handle = *handle_;
  RIDGE_CO_TRY(handle.require_access(kReadAccess));
  if (size > kMaxReadSize) {
    co_return make_error(ErrorCode::kTooLarge, "size {} exceeds the limit of {} for one read", size,
                         kMaxReadSize);
  }
  if (size == 0 || offset >= kMaxFileSize) co_return ByteChain();
  const ByteRange range{offset, std::min(offset + size, kMaxFileSize)};

  if (const std::optional<FileWriter::Overlay> overlay = handle.writer->find_overlay(range)) {
    RIDGE_CO_TRY(handle.writer->check_unsaved_range(handle.caller, range));
    if (is_fully_buffered(range, *overlay)) co_return try_overlay_extents(range, {}, overlay->extents);
    if (std::optional<ByteChain> data = handle.reader.find_cached_range(range))
      co_return try_overlay_extents(range, std::move(*data), overlay->extents);
    if (range.end <= handle.writer->get_committed_attributes().size) {
      Result<FileContents> contents = co_await handle.reader.read(range);
      if (!contents) co_return co_await handle.describe_error(contents.error());
      if (contents->data.size() == range.size() && handle.writer->is_overlay_valid(*overlay))
        co_return try_overlay_extents(range, std::move(contents->data), overlay->extents);
    }
  }
  for (int attempt_count = 1;; ++attempt_count) {
    FileWriter::Overlay overlay;
    if (attempt_count < kMaxOverlayAttemptCount && !handle.has_moved_append) {
      overlay = co_await handle.writer->get_overlay(handle.caller, range);
    } else {
      co_await handle.writer->flush();
    }
    RIDGE_CO_TRY(handle.writer->check_unsaved_range(handle.caller, range));
    Result<FileContents> contents = co_await handle.reader.read(range);
    if (!contents) co_return co_await handle.describe_error(contents.error());
    if (overlay.append_offset && overlay.append_offset != contents->attributes.size) {
      handle.has_moved_append |= handle.writer->is_overlay_valid(overlay);
      continue;
    }
    if (overlay.end_offset <= offset) co_return std::move(contents->data);
    if (!handle.writer->is_overlay_valid(overlay)) continue;
    const uint64_t end_offset =
        std::max(offset + contents->data.size(), std::min(range.end, overlay.end_offset));
    co_return try_overlay_extents({offset, end_offset}, std::move(contents->data), overlay.extents);
  }
}

Task<Result<ByteChain>> OpenFile::read_generation(ByteRange range, std::optional<uint64_t>& generation) {
  RIDGE_CO_TRY(handle_->require_access(kReadAccess));
  Result<FileContents> contents = co_await handle_->reader.read(range);
  if (!contents) co_return co_await handle_->describe_error(contents.error());
  co_await handle_->context.connection->get_rate_limiter().admit_own_call(1, contents->data.size());
  // Generations only rise, so that of the last page bounds those of the earlier ones.
  const uint64_t present_generation = contents->attributes.data_generation;
  if (!generation) generation = present_generation;
  if (generation == present_generation) co_return std::move(contents->data);
  co_return make_error(ErrorCode::kConflict, "the source changed from generation {} to {} while it was read",
                       *generation, present_generation);
}

Task<Result<std::optional<uint64_t>>> OpenFile::seek(uint64_t offset, SeekTarget target) {
  RIDGE_CO_TRY(handle_->require_access(0));
  co_await handle_->writer->flush();
  RIDGE_CO_TRY(
      handle_->writer->check_unsaved_range(handle_->caller, {std::min(offset, kMaxFileSize), kMaxFileSize}));
  co_return co_await handle_->reader.seek(offset, target);
}

void OpenFile::set_writer_credentials(Credentials credentials) {
  handle_->caller.credentials = std::move(credentials);
}

void OpenFile::add_writer_user(uint32_t user_id) {
  handle_->writer->add_caller_user(handle_->caller, user_id);
}

Task<Status> OpenFile::write(uint64_t offset, ByteChain data, WriteSource source) {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  RIDGE_CO_TRY(check_file_range(offset, data.size()));
  co_await handle_->context.connection->get_rate_limiter().admit_own_call(1, data.size());
  const Status status = co_await handle_->writer->write(handle_->caller, offset, std::move(data), source);
  if (handle_->quota_estimate.has_quota()) handle_->writer->record_growth();
  if (!status) co_return co_await handle_->describe_error(status.error());
  co_return {};
}

Task<Status> OpenFile::append(ByteChain data, WriteSource source, bool is_continued) {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  RIDGE_CO_TRY(check_append_size(data.size()));
  co_await handle_->context.connection->get_rate_limiter().admit_own_call(1, data.size());
  const Status status =
      co_await handle_->writer->append(handle_->caller, std::move(data), source, is_continued);
  if (handle_->quota_estimate.has_quota()) handle_->writer->record_growth();
  if (!status) co_return co_await handle_->describe_error(status.error());
  co_return {};
}

Task<Status> OpenFile::write_truncated_stores(uint64_t offset, ByteChain data, RangeList ranges) {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  RIDGE_CO_TRY(check_file_range(offset, data.size()));
  co_await handle_->writer->wait_for_buffer_space(handle_->caller.credentials.user_id);
  handle_->writer->write_truncated_stores(handle_->caller, offset, data, ranges);
  co_return {};
}

void OpenFile::record_dirty_pages(ByteRange range) { handle_->writer->record_dirty_pages(range); }

bool OpenFile::is_append_incomplete() const { return handle_->writer->is_append_incomplete(); }

void OpenFile::set_lease_incarnation(uint64_t incarnation) {
  handle_->writer->set_lease_incarnation(incarnation);
}

Task<> OpenFile::wait_for_buffer_space() {
  return handle_->writer->wait_for_buffer_space(handle_->caller.credentials.user_id);
}

bool OpenFile::has_unleased_changes() const { return handle_->writer->has_unleased_changes(); }

Task<Status> OpenFile::truncate_on_open() {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  co_return co_await handle_->truncate_on_open();
}

Task<Status> OpenFile::truncate(uint64_t size) {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  RIDGE_CO_TRY(check_file_range(0, size));
  RIDGE_CO_TRY(handle_->report_new_failure());
  RIDGE_CO_TRY(co_await handle_->writer->set_attributes(handle_->caller.credentials,
                                                        {.size = size, .is_open_for_writing = true}));
  co_return handle_->report_new_failure();
}

Task<Status> OpenFile::punch_hole(ByteRange range) {
  RIDGE_CO_TRY(handle_->require_access(kWriteAccess));
  range = intersect_range(range, kWholeFile);
  if (range.empty()) co_return {};
  RIDGE_CO_TRY(handle_->report_new_failure());
  RIDGE_CO_TRY(co_await handle_->writer->punch_hole(handle_->caller.credentials, range));
  co_return handle_->report_new_failure();
}

Task<Status> OpenFile::check_space(ByteRange range) {
  RIDGE_CO_TRY(check_file_range(range.begin, range.size()));
  const Attributes attributes = get_cached_attributes();
  // An upper bound, because the attributes do not say where the holes are.
  const uint64_t allocated_bytes =
      std::min(intersect_range(range, {0, attributes.size}).size(), attributes.allocated_bytes);
  co_return co_await handle_->context.space_checker.check_space(*handle_->writer->get_layout(),
                                                                range.size() - allocated_bytes);
}

bool OpenFile::may_lack_room(ByteRange range, bool needs_exact_quota) const {
  const uint64_t size = get_cached_attributes().size;
  const QuotaEstimate& estimate = handle_->quota_estimate;
  if (range.end > size) {
    if (estimate.is_expired() || !estimate.has_room(range.end - size)) return true;
    if (needs_exact_quota &&
        (estimate.has_quota() || size == handle_->writer->get_committed_attributes().size))
      return true;
  }
  return !has_storage_space(*handle_->context.connection->get_map(), *handle_->writer->get_layout(),
                            range.size(), handle_->context.write_budget.get_used_bytes());
}

GrowthLedger::PendingWrite OpenFile::track_pending_write(ByteRange range) {
  const uint64_t size = handle_->quota_estimate.has_quota() ? get_cached_attributes().size : range.end;
  return {handle_->context.growth_ledger, range.end - std::min(range.end, size)};
}

bool OpenFile::is_quota_room_exceeded() const { return !handle_->quota_estimate.has_room(0); }

Task<bool> OpenFile::prepare_immediate_save(ByteRange range, bool needs_exact_quota) {
  QuotaEstimate& estimate = handle_->quota_estimate;
  const uint64_t growth_bytes = range.end - std::min(range.end, get_cached_attributes().size);
  if (growth_bytes > 0 && (!estimate.has_quota() || may_lack_room(range)))
    co_await estimate.refresh(get_inode_id());
  const bool is_charged = growth_bytes > 0 && estimate.has_quota();
  if (!(is_charged && needs_exact_quota) && !may_lack_room(range)) co_return false;
  GrowthLedger& ledger = handle_->context.growth_ledger;
  // Other files must not buffer growth for this room meanwhile.
  GrowthLedger::Account growth(ledger);
  if (is_charged) growth.set_byte_count(growth_bytes);
  if (is_append_incomplete()) co_return true;
  if (!estimate.has_room(0) && is_charged) co_await ledger.flush_files();
  co_await flush();
  co_return true;
}

Task<> OpenFile::flush() { return handle_->writer->flush(); }

Task<> OpenFile::flush_or_flag() {
  FileWriter& writer = *handle_->writer;
  co_await writer.flush();
  if (!writer.has_unreported_failure(handle_->caller)) co_return;
  writer.flag_unreported_failure(handle_->caller);
  co_await writer.flush();
}

void OpenFile::flag_unreported_failure() { handle_->writer->flag_unreported_failure(handle_->caller); }

Status OpenFile::check_discarded_stores(ByteRange range) const {
  return handle_->writer->check_discarded_stores(range);
}

void OpenFile::accept_discarded_stores() { handle_->writer->accept_discarded_stores(handle_->caller); }

void OpenFile::stop_reporting() { handle_->writer->remove_caller(handle_->caller); }

uint64_t OpenFile::get_failure_count() const { return handle_->writer->get_failure_count(); }

Status OpenFile::check_failure() const { return handle_->writer->check_failure(handle_->caller); }

void OpenFile::record_sync_error() { handle_->writer->record_sync_error(handle_->caller); }

void OpenFile::mark_as_mount_handle() { handle_->caller.is_of_mount = true; }

Status OpenFile::report_failure() { return handle_->writer->report_failure(handle_->caller); }

Task<Status> OpenFile::sync(SyncCall call) { return handle_->sync(/*is_reported=*/true, call); }

Task<Status> OpenFile::sync_without_report(SyncCall call) {
  return handle_->sync(/*is_reported=*/false, call);
}

Task<Status> OpenFile::close() {
  RIDGE_CO_TRY(handle_->require_access(0));
  handle_->end_truncation();
  Status status;
  if (is_writable()) status = co_await sync({SyncKind::kClose});
  handle_->is_closed = true;
  co_return status;
}

Task<Result<Attributes>> OpenFile::publish(std::optional<CreateMode> create_mode) {
  Handle& handle = *handle_;
  if (!handle.destination) co_return Error{ErrorCode::kInvalidArgument, "the file already has a name"};
  RIDGE_CO_TRY(co_await sync());
  const Credentials& credentials = handle.caller.credentials;
  RIDGE_CO_TRY(co_await wait_until_upload_is_readable(handle.context, credentials, get_inode_id()));
  if (const auto time = handle.put_options.modification_time) {
    RIDGE_CO_TRY(
        co_await handle.writer->set_attributes(credentials, {.modification_time = TimeChange{time}}));
  }
  const bool should_replace = create_mode.value_or(handle.put_options.create_mode) != CreateMode::kExclusive;
  const Link link = *handle.destination;
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await handle.context.names.link(credentials, get_inode_id(), link.directory_id,
                                                     link.name, should_replace));
  handle.destination.reset();
  co_return reply.attributes;
}

}  // namespace ridge
