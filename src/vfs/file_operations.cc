#include <linux/falloc.h>

#include "vfs/mount_path.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// Up to this size, the requests of one append land in one piece.
constexpr uint64_t kMaxAtomicAppendSize = 1020 * kKiB;
constexpr uint64_t kMaxCopySize = 8 * kMiB;
// The messages of a larger file cost little beside its bytes.
constexpr uint64_t kMaxBatchedFileSize = 256 * kKiB;
// Below the session timeout, which a check of the fences restarts.
constexpr Duration kFenceValidityPeriod = 20s;
constexpr Duration kInodeLockTimeout = 10s;

std::shared_ptr<FileHandle> get_handle(const Request& request, uint64_t handle_id) {
  return request.get_context().files.get(handle_id);
}

RangeLeases& get_range_leases(const Request& request) {
  return request.get_context().page_cache.get_range_leases();
}

// The reply must follow PageCache::read_pages() without a suspension, so the check of the fences precedes it.
Task<Result<ByteChain>> read_fenced_pages(Request& request, OpenFile& file, ByteRange range,
                                          bool is_spliced) {
  MountContext& context = request.get_context();
  ShardCaller& caller = context.client.get_shard_caller();
  const LockFences& fences = caller.get_lock_fences();
  // The holder's mapping of a locked file shows the pages that any user reads.
  const InodeId locked_id = fences.get_holder_id(file.get_inode_id()) == 0 ? InodeId{} : file.get_inode_id();
  while (true) {
    const TimePoint deadline = get_time() + kFenceValidityPeriod;
    RIDGE_CO_TRY(co_await caller.check_fences(request.get_user_id(), locked_id));
    Result<ByteChain> data =
        co_await context.page_cache.read_pages(file, range, request.get_thread_id(), is_spliced);
    if (!data || !fences.has_fences() || get_time() < deadline) co_return data;
  }
}

Task<Status> handle_read(Request& request, FileInfo info, uint64_t offset, size_t size) {
  request.mark_as_repeatable();
  const auto handle = get_handle(request, info.handle_id);
  bool is_spliced = false;
  // Only direct reads have a lock owner.
  if (info.lock_owner_id == 0) {
    request.mark_as_page_fault();
    is_spliced =
        (co_await request.get_inspector().find_spliced_file_size(request.get_thread_id())).has_value();
    if (is_spliced) request.mark_as_repeatable();
  } else {
    request.mark_as_direct_read();
    RIDGE_CO_TRY(co_await get_range_leases(request).wait_for_other_writes(handle->leased_inode_id,
                                                                          {offset, offset + size}));
  }
  auto read = info.lock_owner_id != 0
                  ? handle->file.read(offset, size)
                  : read_fenced_pages(request, handle->file, {offset, offset + size}, is_spliced);
  RIDGE_CO_ASSIGN(ByteChain data, co_await read);
  // The kernel pads a short page with zeros up to its size of the file.
  if (info.lock_owner_id == 0 && data.size() < size) RIDGE_CO_TRY(check_mount_path(request));
  MountContext& context = request.get_context();
  if (ShardCaller& caller = context.client.get_shard_caller();
      info.lock_owner_id != 0 && caller.get_lock_fences().has_fences())
    RIDGE_CO_TRY(co_await caller.check_fences(request.get_user_id()));
  if (offset == 0) context.file_read_times.insert(request.get_thread_id(), get_time());
  if (const auto& mapped_ids = context.page_cache.get_mapped_inode_ids();
      info.lock_owner_id != 0 && !mapped_ids.empty()) {
    request.ignore_interrupts();
    if (!data.empty()) {
      auto fill = context.inspector.fill_mapped_buffer(
          {request.get_thread_id(), handle->leased_inode_id, offset, data.size()}, data,
          std::vector(mapped_ids.begin(), mapped_ids.end()));
      RIDGE_CO_TRY(co_await fill);
    }
    // The kernel locks the pages of the buffer for an empty reply too.
    co_await request.reply_on_helper_thread(std::move(data));
    co_return {};
  }
  co_await request.reply_with_data(std::move(data), /*may_suspend=*/info.lock_owner_id != 0);
  co_return {};
}

Task<Status> prepare_change(Request& request, OpenFile& file) {
  // The save checks them too, but its failure discards the file's other buffered writes.
  if (ShardCaller& caller = request.get_client().get_shard_caller(); caller.get_lock_fences().has_fences())
    RIDGE_CO_TRY(co_await request.run_until_abandoned(
        caller.check_fences(request.get_user_id(), file.get_inode_id())));
  file.add_writer_user(request.get_user_id());
  co_return co_await clear_set_id_bits(request, file);
}

// The kernel raises its size to `end_offset`.
Task<> prepare_write_reply(Request& request, const FileHandle& handle, uint64_t end_offset) {
  co_await request.get_context().page_cache.prepare_size_reply(
      handle.leased_inode_id, std::max(end_offset, handle.file.get_cached_attributes().size));
  request.get_context().refresher.record_write_reply(handle.leased_inode_id, end_offset,
                                                     request.get_thread_id());
}

// A call that reports a failed save returns only when the discarded bytes are no longer readable.
Task<Status> report_save(Request& request, const FileHandle& handle, Task<Status> save) {
  const Status status = co_await save;
  if (!status) co_await request.get_context().page_cache.wait_for_discarded_pages(handle.leased_inode_id);
  co_return status;
}

// Call it if the reply to a write or copy is about to have `error`.
Task<> report_write_error(Request& request, FileHandle& handle, DirectTransfer transfer, Error error) {
  if (!handle.file.check_failure().has_error_code(error.code)) co_return;
  const bool is_asynchronous =
      co_await request.get_inspector().is_asynchronous_write(transfer) ||
      request.get_inspector().read_thread_kind(transfer.thread_id) != ThreadKind::kUser;
  if (request.is_abandoned()) co_return;
  if (is_asynchronous) {
    handle.unconfirmed_failure_count = handle.file.get_failure_count();
  } else {
    std::ignore = handle.file.report_failure();
  }
}

// Decides FileHandle::flush_outlook. A descriptor of the file may belong to any of its writable handles.
Task<> check_for_descriptor(MountContext& context, FileHandle& handle, DirectTransfer transfer) {
  // A FLUSH during the inspection makes the next write repeat it.
  const bool is_opened_by_io_uring =
      std::exchange(handle.flush_outlook, FlushOutlook::kExpected) == FlushOutlook::kOpenedByIoUring;
  if (!is_opened_by_io_uring &&
      (!co_await context.inspector.is_asynchronous_write(transfer) ||
       context.inspector.read_thread_kind(transfer.thread_id) == ThreadKind::kWithoutMemory))
    co_return;
  const std::optional<size_t> descriptor_count = co_await context.inspector.count_descriptors(transfer);
  if (descriptor_count.value_or(0) < context.page_cache.count_writable_handles(transfer.inode_id))
    handle.flush_outlook = FlushOutlook::kNotExpected;
}

// A drop of the pages waits for this request, so it must not wait for one.
Task<Status> handle_write_back(Request& request, uint64_t handle_id, uint64_t offset, Bytes data) {
  const auto handle = get_handle(request, handle_id);
  const size_t size = data.size();
  request.count_written_bytes(size);
  MountContext& context = request.get_context();
  const bool follows_abandoned_change =
      context.abandoned_file_changes.has_request(to_integer(handle->file.get_inode_id()));
  RIDGE_CO_TRY(co_await context.page_cache.write_pages(handle->file, offset, std::move(data),
                                                       follows_abandoned_change));
  request.reply(&KernelChannel::send_written_size, size);
  co_return {};
}

enum class WriteKind : uint8_t {
  kAtOffset,
  kAppend,
  kContinuedAppend,  // Another request has the rest of its call.
  kAtPossibleSize,   // Without O_APPEND, and at an offset that the kernel can have chosen for RWF_APPEND.
};

bool is_append(WriteKind kind) { return kind == WriteKind::kAppend || kind == WriteKind::kContinuedAppend; }

Task<Result<uint64_t>> fetch_size(Client& client, InodeId inode_id) {
  RIDGE_CO_ASSIGN(InodeReply reply, co_await client.get_namespace().get_inode({}, inode_id));
  RIDGE_CO_TRY(co_await client.wait_for_concurrent_commit(reply.attributes));
  client.apply_buffered_writes(reply.attributes);
  co_return reply.attributes.size;
}

Task<Status> buffer_bytes(const Request& request, FileHandle& handle, WriteKind kind, uint64_t offset,
                          Bytes data) {
  RangeLeases& leases = get_range_leases(request);
  const InodeId inode_id = handle.leased_inode_id;
  // For an append the kernel's offset is only the size that this host saw last.
  if (is_append(kind))
    return leases.append_bytes(inode_id, handle.file, std::move(data), kind == WriteKind::kContinuedAppend);
  if (kind == WriteKind::kAtOffset) return leases.write_bytes(inode_id, handle.file, offset, std::move(data));
  return leases.write_at_end(
      inode_id, handle.file, offset, std::move(data),
      std::bind_front(fetch_size, std::ref(request.get_client()), handle.file.get_inode_id()));
}

// Returns the save that must precede the reply to a change. The kernel sends no fsync on a file with direct
// I/O. A program that ignores the results of close(2) and unlocks gets EDQUOT and ENOSPC only from here.
std::optional<SyncKind> choose_save(const FileHandle& handle, bool is_synchronous, bool may_lack_room) {
  if (is_synchronous) return SyncKind::kSync;
  if (may_lack_room || handle.flush_outlook == FlushOutlook::kNotExpected) return SyncKind::kImplicit;
  return std::nullopt;
}

Task<Status> prepare_immediate_save(OpenFile& file, ByteRange range, bool needs_exact_quota,
                                    bool& may_lack_room) {
  may_lack_room = co_await file.prepare_immediate_save(range, needs_exact_quota);
  co_return {};
}

// Sets `may_lack_room` to false only if the room exists at the return. Other writes can run between the end
// of prepare_immediate_save() and the resumption of this task.
Task<Status> check_room(Request& request, OpenFile& file, ByteRange range, bool needs_exact_quota,
                        bool& may_lack_room) {
  do {
    RIDGE_CO_TRY(co_await request.run_until_abandoned(
        prepare_immediate_save(file, range, needs_exact_quota, may_lack_room)));
  } while (!may_lack_room && file.may_lack_room(range));
  co_return {};
}

// Other clients' changes recall no append without a lease. Its late save could follow a truncation and a
// chmod.
bool may_disclose_append(const OpenFile& file) {
  return file.has_unleased_changes() &&
         may_add_readers(get_permissions(file.get_cached_attributes()), {.mode = S_IRGRP | S_IROTH});
}

Task<Status> flush_file(OpenFile& file) {
  co_await file.flush();
  co_return {};
}

Task<Status> write_bytes(Request& request, FileHandle& handle, FileInfo info, WriteKind kind, uint64_t offset,
                         Bytes data) {
  MountContext& context = request.get_context();
  const InodeId inode_id = handle.leased_inode_id;
  const ByteRange range{offset, offset + data.size()};
  // The kernel sets O_DSYNC also for RWF_DSYNC and `-o sync`.
  const bool is_synchronous = (info.flags & O_DSYNC) != 0;
  // HDF5 reads the size before it takes its flock, and initializes the file again if that size was zero.
  const bool is_initialization = handle.file.get_cached_attributes().size == 0 &&
                                 context.locks.has_exclusive_flock(inode_id, info.handle_id);
  // The call may end early, so each of its parts must be durable.
  if (kind == WriteKind::kContinuedAppend && (is_synchronous || is_initialization)) kind = WriteKind::kAppend;
  const bool is_continued = kind == WriteKind::kContinuedAppend;
  const auto get_changed_range = [&] {
    const uint64_t size = handle.file.get_cached_attributes().size;
    return is_append(kind) ? ByteRange{size, size + range.size()} : range;
  };
  // The save would otherwise fail in an unlock, whose result SQLite ignores. Its locks are on other files.
  const bool needs_exact_quota = !is_synchronous && context.locks.has_posix_owner(info.lock_owner_id);
  bool may_lack_room = handle.file.may_lack_room(get_changed_range(), needs_exact_quota);
  if (may_lack_room)
    RIDGE_CO_TRY(
        co_await check_room(request, handle.file, get_changed_range(), needs_exact_quota, may_lack_room));
  const uint64_t old_size = handle.file.get_cached_attributes().size;
  const ByteRange changed_range = get_changed_range();
  {
    const auto pending_write = handle.file.track_pending_write(changed_range);
    auto change = request.run_until_abandoned(buffer_bytes(request, handle, kind, offset, data));
    RIDGE_CO_TRY(co_await context.page_cache.run_extensible_write(inode_id, changed_range, old_size,
                                                                  std::move(change)));
  }
  // An immediate save of another file can have taken the room while this write waited.
  may_lack_room |= changed_range.end > old_size && handle.file.is_quota_room_exceeded();
  std::optional<SyncKind> save =
      is_continued ? std::nullopt : choose_save(handle, is_synchronous, may_lack_room);
  if (!save && is_initialization) save = SyncKind::kImplicit;
  if (save) {
    RIDGE_CO_TRY(co_await request.run_until_abandoned(handle.file.sync({*save})));
  } else if (kind == WriteKind::kAppend && may_disclose_append(handle.file)) {
    RIDGE_CO_TRY(co_await request.run_until_abandoned(flush_file(handle.file)));
  }
  // A refresh may have finished between the kernel's choice of `offset` and the append.
  const bool is_offset_old =
      kind == WriteKind::kAppend && handle.file.get_cached_attributes().size != range.end;
  co_await prepare_write_reply(request, handle, range.end);
  if (is_offset_old) co_await context.refresher.refresh_inode(inode_id);
  co_await context.refresher.wait_for_repeated_refresh(inode_id);
  co_return {};
}

// A write at the end of the file needs no flags. One over other bytes is refused without them: a repeated
// append then starts at the new size, and a repeated overwrite at no possible size.
Task<Status> write_at_possible_size(Request& request, FileHandle& handle, FileInfo info,
                                    DirectTransfer transfer, Bytes data) {
  MountContext& context = request.get_context();
  const uint64_t offset = transfer.offset;
  const auto write = [&](WriteKind kind) { return write_bytes(request, handle, info, kind, offset, data); };
  const auto is_not_at_end = [&](const Status& status) {
    return status.has_error_code(ErrorCode::kInterrupted) && !request.is_abandoned();
  };
  // The only writer asks the shard for the size once, unless it has created the file. That costs more than
  // the flags of a file's only write. Unlike an append, a write to two chunks can take two commits.
  if ((offset > 0 || handle.file.get_open_lease().is_new_file) &&
      offset == handle.file.get_cached_attributes().size && offset % kChunkSize + data.size() <= kChunkSize &&
      get_range_leases(request).has_whole_file(transfer.inode_id)) {
    const Status status = co_await write(WriteKind::kAtPossibleSize);
    if (!is_not_at_end(status)) co_return status;
  }
  const AppendFlag flag =
      (co_await context.inspector.inspect_write_call(transfer, data, /*is_at_possible_size=*/true)).flag;
  if (flag != AppendFlag::kUnknown)
    co_return co_await write(flag == AppendFlag::kAppend ? WriteKind::kAppend : WriteKind::kAtOffset);

  if (handle.file.has_unleased_changes()) co_await handle.file.flush();
  const Status status = co_await write(WriteKind::kAtPossibleSize);
  if (!is_not_at_end(status)) co_return status;
  // A size from before a truncation stays possible, so an error would repeat. Such a write replaces no bytes.
  if (handle.file.get_cached_attributes().size < offset) co_return co_await write(WriteKind::kAtOffset);
  // Without these two, the repeated write would fail too.
  RIDGE_CO_TRY(check_mount_path(request));
  RIDGE_CO_TRY(co_await fetch_size(request.get_client(), handle.file.get_inode_id()));
  co_await context.page_cache.refresh_size(transfer.inode_id);
  co_return status;
}

Task<bool> wait_for_event(std::shared_ptr<Event> event) {
  co_await event->wait();
  co_return true;
}

// An append holds the inode's lock until its reply. Returns true if another call gets that lock first, or
// another write arrives. Neither can happen during a synchronous write.
Task<bool> is_inode_unlocked(InodeRefresher& refresher, InodeId inode_id, std::shared_ptr<Event> next_write) {
  std::optional<bool> result;
  Event finished;
  TaskGroup probes;
  probes.spawn(store_result(wait_for_event(std::move(next_write)), result, &finished));
  if (!result) probes.spawn(store_result(refresher.wait_for_inode_lock(inode_id), result, &finished));
  co_await finished.wait_until(get_time() + kInodeLockTimeout);
  co_return result.value_or(false);
}

// An append holds the inode's lock for all of its requests, so they are consecutive.
WriteKind classify_append(IncompleteAppend& append, const DirectTransfer& transfer, const WriteCall& call) {
  if (append.range.empty() || append.thread_id != transfer.thread_id || append.range.begin != transfer.offset)
    append = {
        transfer.thread_id,
        {transfer.offset, transfer.offset + (call.split_size <= kMaxAtomicAppendSize ? call.split_size : 0)}};
  append.range.begin = std::min(transfer.offset + transfer.size, append.range.end);
  return append.range.empty() ? WriteKind::kAppend : WriteKind::kContinuedAppend;
}

Task<WriteKind> classify_write(MountContext& context, FileHandle& handle, DirectTransfer transfer, Bytes data,
                               int open_flags) {
  // The write of a killed caller fails in the kernel before its handler has ended.
  const bool is_at_possible_size =
      context.page_cache.record_write_request(transfer.inode_id,
                                              {transfer.offset, transfer.offset + transfer.size}) ||
      context.abandoned_file_changes.has_request(to_integer(transfer.inode_id));
  if ((open_flags & O_APPEND) == 0)
    co_return is_at_possible_size ? WriteKind::kAtPossibleSize : WriteKind::kAtOffset;
  const auto next_write =
      is_at_possible_size ? nullptr : context.page_cache.get_next_write_event(transfer.inode_id);
  const WriteCall call =
      co_await context.inspector.inspect_write_call(transfer, std::move(data), is_at_possible_size);
  if (call.flag == AppendFlag::kNoAppend) co_return WriteKind::kAtOffset;
  if (is_at_possible_size) co_return classify_append(handle.incomplete_append, transfer, call);
  // The submitter of an asynchronous overwrite does not wait, so its flags may be missed or another call's.
  const Result<uint64_t> kernel_size = co_await context.refresher.read_kernel_size(transfer.inode_id);
  if (!kernel_size || *kernel_size <= transfer.offset)
    co_return classify_append(handle.incomplete_append, transfer, call);
  const bool is_unlocked = co_await is_inode_unlocked(context.refresher, transfer.inode_id, next_write);
  co_return is_unlocked ? WriteKind::kAtOffset : classify_append(handle.incomplete_append, transfer, call);
}

Task<Status> handle_write(Request& request, FileInfo info, uint64_t offset, Bytes data) {
  const auto handle = get_handle(request, info.handle_id);
  const DirectTransfer transfer{request.get_thread_id(), handle->leased_inode_id, offset, data.size()};
  record_handle_use(request.get_context(), *handle, info.handle_id);
  const auto tracking = request.get_context().page_cache.track_locked_request(transfer.inode_id);
  // A failed write does not raise the kernel's size.
  uint64_t min_kernel_size = 0;
  absl::Cleanup restore_sizes = [&] {
    request.get_context().page_cache.record_possible_sizes(transfer.inode_id,
                                                           {min_kernel_size, offset + transfer.size + 1});
  };
  // The inspections of concurrent writes overlap, and the writes then run in the order of their requests.
  std::optional<WriteKind> kind;
  TaskGroup inspection;
  inspection.spawn(
      store_result(classify_write(request.get_context(), *handle, transfer, data, info.flags), kind));
  inspection.spawn(request.begin_file_change(transfer.inode_id));
  const Semaphore::Permit permit = co_await handle->write_mutex.acquire();
  const bool had_failed_write = std::exchange(handle->has_failed_write, true);
  if (handle->flush_outlook == FlushOutlook::kUnchecked ||
      handle->flush_outlook == FlushOutlook::kOpenedByIoUring)
    co_await check_for_descriptor(request.get_context(), *handle, transfer);
  co_await inspection.join();
  Status status = co_await prepare_change(request, handle->file);
  const size_t size = data.size();
  if (status) {
    if (offset + size > kMaxBatchedFileSize && handle->save_batcher != nullptr)
      std::exchange(handle->save_batcher, nullptr)->remove_thread(request.get_thread_id());
    request.count_written_bytes(size);
    auto write = kind == WriteKind::kAtPossibleSize
                     ? write_at_possible_size(request, *handle, info, transfer, std::move(data))
                     : write_bytes(request, *handle, info, *kind, offset, std::move(data));
    status = co_await report_save(request, *handle, std::move(write));
  }
  if (!status) {
    const Result<uint64_t> kernel_size =
        co_await request.get_context().refresher.read_kernel_size(transfer.inode_id);
    // An extending write holds the inode's lock until its reply, so no append has chosen an earlier size.
    if (kernel_size && !request.is_abandoned()) min_kernel_size = std::min(*kernel_size, offset + size);
    if (kernel_size && !request.is_abandoned() && *kernel_size > offset + size) {
      std::move(restore_sizes).Cancel();
      request.get_context().page_cache.record_failed_overwrite(transfer.inode_id, offset + size);
    }
    co_await report_write_error(request, *handle, transfer, status.error());
    co_return status;
  }
  handle->has_failed_write = had_failed_write;
  if (request.reply(&KernelChannel::send_written_size, size)) std::move(restore_sizes).Cancel();
  co_return {};
}

bool has_partial_page(ByteRange range, uint64_t file_size) {
  const uint64_t page_size = ::getpagesize();
  return range.begin % page_size != 0 || (range.end % page_size != 0 && range.end < file_size);
}

// Without this operation the kernel would copy from its page cache, which may hold old bytes.
Task<Status> copy_range(Request& request, uint64_t source_id, uint64_t source_offset, uint64_t destination_id,
                        uint64_t destination_offset, size_t size) {
  const auto source_handle = get_handle(request, source_id);
  const auto destination_handle = get_handle(request, destination_id);
  request.get_context().page_cache.get_forced_sizes().record_locked_request(
      destination_handle->leased_inode_id);
  const auto tracking =
      request.get_context().page_cache.track_locked_request(destination_handle->leased_inode_id);
  const InodeRefresher::ResizeScope scope(request.get_context().refresher,
                                          destination_handle->file.get_inode_id());
  request.get_context().refresher.record_resize(destination_handle->file.get_inode_id());
  co_await request.begin_file_change(destination_handle->leased_inode_id);
  RIDGE_CO_TRY(co_await prepare_change(request, destination_handle->file));
  size = std::min(size, kMaxCopySize);
  RIDGE_CO_TRY(co_await get_range_leases(request).wait_for_other_writes(
      source_handle->leased_inode_id, {source_offset, source_offset + size}));
  RIDGE_CO_ASSIGN(ByteChain data, co_await source_handle->file.read(source_offset, size + 1));
  if (data.size() > size) {
    // The kernel limits a copy to its size of the file, which is old if this mount was cut off meanwhile.
    InodeRefresher& refresher = request.get_context().refresher;
    const InodeId inode_id = source_handle->file.get_inode_id();
    if (refresher.find_reported_size(inode_id).value_or(0) <= source_offset + size) {
      co_await refresher.refresh_inode(inode_id);
    }
    data = data.slice(0, size);
  }
  PageCache& page_cache = request.get_context().page_cache;
  const ByteRange range{destination_offset, destination_offset + data.size()};
  if (!data.empty() && has_partial_page(range, destination_handle->file.get_cached_attributes().size)) {
    // After a copy the kernel discards whole pages, with the stores to their other bytes. After this error it
    // reads the source's pages and sends writes instead.
    co_await page_cache.drop_outdated_pages(source_handle->leased_inode_id);
    co_return Error{ErrorCode::kUnsupported, "the destination range starts or ends inside a page"};
  }
  bool may_lack_room = !data.empty() && destination_handle->file.may_lack_room(range);
  if (may_lack_room)
    RIDGE_CO_TRY(co_await check_room(request, destination_handle->file, range, /*needs_exact_quota=*/false,
                                     may_lack_room));
  const bool is_extension =
      !data.empty() && range.end > destination_handle->file.get_cached_attributes().size;
  if (!data.empty()) {
    request.count_read_bytes(data.size());
    request.count_written_bytes(data.size());
    const auto pending_write = destination_handle->file.track_pending_write(range);
    auto change = page_cache.run_write(
        destination_handle->leased_inode_id, range,
        request.run_until_abandoned(get_range_leases(request).write_bytes(
            destination_handle->leased_inode_id, destination_handle->file, destination_offset, data)));
    RIDGE_CO_TRY(co_await report_save(request, *destination_handle, std::move(change)));
  }
  may_lack_room |= is_extension && destination_handle->file.is_quota_room_exceeded();
  if (const auto kind = choose_save(*destination_handle, destination_handle->is_synchronous, may_lack_room)) {
    auto save = request.run_until_abandoned(destination_handle->file.sync({*kind}));
    RIDGE_CO_TRY(co_await report_save(request, *destination_handle, std::move(save)));
  }
  co_await prepare_write_reply(request, *destination_handle, destination_offset + data.size());
  page_cache.record_possible_sizes(destination_handle->leased_inode_id, {range.end, range.end + 1});
  if (request.reply(&KernelChannel::send_written_size, data.size()) && !data.empty())
    page_cache.record_minimum_size(destination_handle->leased_inode_id, range.end);
  co_return {};
}

Task<Status> handle_copy(Request& request, uint64_t source_id, uint64_t source_offset,
                         uint64_t destination_id, uint64_t destination_offset, size_t size) {
  const auto handle = get_handle(request, destination_id);
  const Status status =
      co_await copy_range(request, source_id, source_offset, destination_id, destination_offset, size);
  if (!status)
    co_await report_write_error(request, *handle, {request.get_thread_id(), handle->leased_inode_id},
                                status.error());
  co_return status;
}

Task<> save_in_batch(const Request& request, FileHandle& handle) {
  co_await std::exchange(handle.save_batcher, nullptr)->wait_for_batch(request.get_thread_id());
  co_await handle.file.flush();
  handle.next_batcher->expect_thread(request.get_thread_id());
}

Task<Status> handle_fsync(Request& request, uint64_t handle_id) {
  request.mark_as_repeatable();
  const SyncCall sync_call{SyncKind::kSync};
  const auto handle = get_handle(request, handle_id);
  const auto tracking = request.get_context().page_cache.track_locked_request(handle->leased_inode_id);
  if (handle->save_batcher != nullptr) co_await save_in_batch(request, *handle);
  Status status = co_await handle->file.sync_without_report(sync_call);
  if (status) co_return {};
  // The handler can be cancelled until the caller gets the error.
  co_await request.get_context().page_cache.wait_for_discarded_pages(handle->leased_inode_id);
  handle->file.record_sync_error();
  // libaio and io_uring run it on a worker.
  if (request.get_inspector().read_thread_kind(request.get_thread_id()) == ThreadKind::kUser) {
    std::ignore = handle->file.report_failure();
  } else {
    handle->unconfirmed_failure_count = handle->file.get_failure_count();
  }
  handle->file.accept_discarded_stores();
  co_return status;
}

// The result may reach nobody, as at an exit, so it does not count as the report of a failed save. Nothing
// waits for the RELEASE, so the flag is set here.
Task<Status> save_on_close(OpenFile& file, SyncCall call) {
  co_await file.flush_or_flag();
  co_return co_await file.sync_without_report(call);
}

Task<Status> save_descriptor(Request& request, FileHandle& handle, SyncCall call) {
  // A refresh keeps the mount busy, which would fail an unmount after the close.
  co_await handle.initial_refresh.join();
  if (handle.save_batcher != nullptr) co_await save_in_batch(request, handle);
  // The kernel has just written the dirty pages back, through a writable handle.
  if (!handle.file.is_writable() &&
      !request.get_context().page_cache.has_written_pages(handle.leased_inode_id))
    co_return {};
  co_return co_await report_save(request, handle, save_on_close(handle.file, call));
}

// Each close of a descriptor waits for this request, but only close(2) gets its result.
Task<Status> handle_flush(Request& request, uint64_t handle_id, uint64_t owner_id) {
  if (handle_id == kNoHandleId) co_return {};
  const SyncCall sync_call{SyncKind::kClose};
  const auto handle = get_handle(request, handle_id);
  record_handle_use(request.get_context(), *handle, handle_id);
  if (handle->flush_outlook == FlushOutlook::kExpected) handle->flush_outlook = FlushOutlook::kUnchecked;
  // The exit of a killed submitter sends the first FLUSH after that reply.
  if (std::exchange(handle->unconfirmed_failure_count, std::nullopt) == handle->file.get_failure_count() &&
      request.get_inspector().has_descriptor_table(request.get_thread_id()))
    std::ignore = handle->file.report_failure();
  request.get_context().page_cache.get_forced_sizes().record_thread_request(handle->leased_inode_id,
                                                                            request.get_thread_id());
  co_return co_await close_descriptor(request, *handle, handle_id, owner_id,
                                      save_descriptor(request, *handle, sync_call));
}

// The source of a copy is the request's node, and its destination the changed file.
Task<> unregister_after_handlers(MountContext& context, NodeId node_id, uint64_t handle_id) {
  co_await context.abandoned_requests.wait_for_requests(node_id);
  co_await context.abandoned_file_changes.wait_for_requests(node_id);
  unregister_file(context, handle_id);
}

// Follows the last close(2) or munmap(2), which does not wait for it.
Task<Status> handle_release(Request& request, uint64_t handle_id) {
  if (handle_id == kNoHandleId) co_return {};
  const auto handle = get_handle(request, handle_id);
  TaskGroup removal;
  removal.spawn(unregister_after_handlers(request.get_context(), request.get_node_id(), handle_id));
  request.reply(&KernelChannel::send_status, 0);
  handle->file.stop_reporting();
  co_await release_handle_locks(request.get_context(), *handle, handle_id);
  co_await removal.join();
  co_return co_await handle->file.close();
}

// Blobs are immutable, so space is checked, but cannot be reserved for later writes.
Task<Status> handle_fallocate(Request& request, uint64_t handle_id, int mode, ByteRange range) {
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0) {
    co_return make_error(ErrorCode::kUnsupported, "fallocate mode {:#x} is not supported", mode);
  }
  const auto handle = get_handle(request, handle_id);
  const auto tracking = request.get_context().page_cache.track_locked_request(handle->leased_inode_id);
  const Credentials credentials = request.get_credentials();
  // The kernel ignores new sizes until the reply, so the refresh after an abandoned change must be deferred.
  const InodeRefresher::ResizeScope scope(request.get_context().refresher, handle->file.get_inode_id());
  request.get_context().refresher.record_resize(handle->file.get_inode_id());
  co_await request.begin_file_change(handle->leased_inode_id);
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0)
    RIDGE_CO_TRY(co_await request.run_until_abandoned(handle->file.check_space(range)));
  RIDGE_CO_TRY(co_await prepare_change(request, handle->file));
  if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0) {
    RIDGE_CO_TRY(co_await request.get_context().page_cache.run_punch(
        handle->leased_inode_id, range, request.run_until_abandoned(handle->file.punch_hole(range))));
  }
  if ((mode & FALLOC_FL_KEEP_SIZE) != 0) co_return {};
  RIDGE_CO_TRY(request.check_not_abandoned());
  auto commit = request.get_context().attribute_commits.add_request(to_integer(handle->leased_inode_id));
  RIDGE_CO_TRY(co_await request.get_client().set_attributes(
      credentials, handle->file.get_inode_id(),
      {.size = range.end, .is_open_for_writing = true, .is_extension_only = true}));
  commit.reset();
  // Without the caller's lock of the inode, a later truncation could precede the new size.
  if (!request.ignore_interrupts()) co_return {};
  co_await request.get_context().page_cache.prepare_fallocate_reply(handle->leased_inode_id, range.end);
  request.get_context().page_cache.record_minimum_size(handle->leased_inode_id, range.end);
  co_return {};
}

Task<Status> handle_lseek(Request& request, uint64_t handle_id, uint64_t offset, SeekTarget target) {
  request.mark_as_repeatable();
  const auto handle = get_handle(request, handle_id);
  co_await request.get_context().page_cache.write_back_pages(handle->file.get_inode_id());
  RIDGE_CO_ASSIGN(const std::optional<uint64_t> found_offset, co_await handle->file.seek(offset, target));
  if (found_offset) {
    request.reply(&KernelChannel::send_offset, *found_offset);
  } else {
    request.reply(&KernelChannel::send_status, ENXIO);
  }
  co_return {};
}

}  // namespace

// The commit clears the bits that this mount does not know of.
Task<Status> clear_set_id_bits(Request& request, OpenFile& file) {
  if (request.is_from_root() && ((file.get_cached_attributes().mode & (S_ISUID | S_ISGID)) == 0 ||
                                 !request.get_inspector().lacks_set_id_capability(request.get_thread_id())))
    co_return {};
  const Credentials credentials = request.get_credentials();
  file.set_writer_credentials(credentials);
  const Attributes attributes = file.get_cached_attributes();
  if ((attributes.mode & (S_ISUID | S_ISGID)) == 0) co_return {};
  if (remove_set_id_bits(attributes.mode, credentials.is_group_member(attributes.group_id)) ==
      attributes.mode)
    co_return {};
  RIDGE_CO_TRY(co_await request.get_client().set_attributes(
      credentials, attributes.inode_id, {.is_open_for_writing = true, .should_clear_set_id_bits = true}));
  co_return {};
}

void Dispatcher::start_read(const KernelRequest& request, const FileInfo& info, uint64_t offset,
                            size_t size) {
  start_request(request, LimitClass::kTransfer, handle_read, info, offset, size);
}

void Dispatcher::start_write(const KernelRequest& request, const FileInfo& info, uint64_t offset,
                             Bytes data) {
  // A delay between the parts of one append would divide it.
  const bool is_continuation = context_.files.get(info.handle_id)->file.is_append_incomplete();
  KernelRequest header = request;
  header.writer_id = info.lock_owner_id;
  start_request(header, is_continuation ? LimitClass::kExempt : LimitClass::kTransfer, handle_write, info,
                offset, std::move(data));
}

void Dispatcher::start_write_back(const KernelRequest& request, uint64_t handle_id, uint64_t offset,
                                  Bytes data) {
  start_unchecked_request(request, handle_write_back, handle_id, offset, std::move(data));
}

void Dispatcher::start_copy(const KernelRequest& request, uint64_t source_id, uint64_t source_offset,
                            uint64_t destination_id, uint64_t destination_offset, size_t size) {
  start_request(request, LimitClass::kTransfer, handle_copy, source_id, source_offset, destination_id,
                destination_offset, size);
}

void Dispatcher::start_fsync(const KernelRequest& request, uint64_t handle_id) {
  // That of libaio runs on a kernel thread, which has no id in a container.
  if (request.thread_id == 0) return start_unchecked_request(request, handle_fsync, handle_id);
  start_request(request, LimitClass::kExempt, handle_fsync, handle_id);
}

void Dispatcher::start_flush(const KernelRequest& request, const FileInfo& info) {
  start_unchecked_request(request, handle_flush, info.handle_id, info.lock_owner_id);
}

void Dispatcher::start_release(const KernelRequest& request, const FileInfo& info) {
  if (info.handle_id == kNoHandleId)
    context_.refresher.handle_refresh_release(InodeId{request.node_id}, info.flags);
  start_unchecked_request(request, handle_release, info.handle_id);
}

void Dispatcher::start_fallocate(const KernelRequest& request, uint64_t handle_id, int mode,
                                 ByteRange range) {
  start_request(request, handle_fallocate, handle_id, mode, range);
}

void Dispatcher::start_lseek(const KernelRequest& request, uint64_t handle_id, uint64_t offset,
                             SeekTarget target) {
  start_request(request, handle_lseek, handle_id, offset, target);
}

}  // namespace ridge
