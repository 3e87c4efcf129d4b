#include <fcntl.h>
#include <sys/stat.h>

#include "vfs/mount_path.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// The kernel's __FMODE_EXEC, in the flags of an open by execve(2).
constexpr int kExecuteFlag = 0x20;
constexpr Duration kThreadKindCacheTime = 1s;

PendingCreates::Caller identify_caller(const Request& request) {
  return {request.get_thread_id(), request.get_user_id(), request.get_group_id()};
}

struct ContentLease {
  InodeId inode_id{};
  bool has_changed = false;  // Another client has changed the file since the open, without a recall.
};

// io_uring opens a file on a worker, or else with O_NONBLOCK.
FlushOutlook predict_flush(MountContext& context, pid_t thread_id, int open_flags) {
  if ((open_flags & O_ACCMODE) == O_RDONLY) return FlushOutlook::kExpected;
  if (TimePoint& expiry_time = context.user_thread_expiry_times.find_or_insert(thread_id);
      get_time() >= expiry_time) {
    if (context.inspector.read_thread_kind(thread_id) == ThreadKind::kIoUringWorker)
      return FlushOutlook::kOpenedByIoUring;
    expiry_time = get_time() + kThreadKindCacheTime;
  }
  return (open_flags & O_NONBLOCK) != 0 ? FlushOutlook::kUnchecked : FlushOutlook::kExpected;
}

void register_file(const Request& request, OpenFile file, const ContentLease& lease, FileInfo& info) {
  MountContext& context = request.get_context();
  const auto handle = std::make_shared<FileHandle>(std::move(file), (info.flags & O_DSYNC) != 0);
  handle->file.mark_as_mount_handle();
  handle->flush_outlook = predict_flush(context, request.get_thread_id(), info.flags);
  handle->leased_inode_id = lease.inode_id;
  handle->opening_thread_id = request.get_thread_id();
  handle->opening_user_id = request.get_user_id();
  info.handle_id = context.files.add(handle);
  info.should_keep_pages = context.page_cache.may_keep_pages(handle->file.get_inode_id());
  info.uses_direct_io = true;
}

Task<Result<ContentLease>> lease_contents(Request& request, const OpenFile& file, const FileInfo& info,
                                          uint64_t recall_count_before_open) {
  const auto tracking = track_open(request.get_context());
  RIDGE_CO_TRY(co_await wait_for_mount_path(request));
  ContentLease lease{file.get_inode_id()};
  RIDGE_CO_ASSIGN(lease.has_changed, co_await request.get_context().page_cache.add_file(
                                         file, recall_count_before_open, request.get_thread_id(),
                                         (info.flags & O_ACCMODE) == O_RDWR));
  co_return lease;
}

// A create sets the kernel's size when it gets its reply, so a refresh has to follow the reply.
void finish_open(MountContext& context, uint64_t handle_id, bool is_reply_delivered, bool should_refresh) {
  if (!is_reply_delivered) {
    unregister_file(context, handle_id);
    return;
  }
  const auto handle = context.files.get(handle_id);
  // A create cannot do this before its reply, because it may hold the root's lock.
  handle->initial_refresh.spawn(context.refresher.cache_directory());
  if (should_refresh)
    handle->initial_refresh.spawn(context.page_cache.refresh_size(handle->file.get_inode_id()));
}

bool reply_to_create(Request& request, Attributes attributes, const FileInfo& info) {
  ForcedSizeTracker& tracker = request.get_context().page_cache.get_forced_sizes();
  tracker.add_marker(attributes);
  if (!request.reply(&KernelChannel::send_created_file, attributes, info)) return false;
  tracker.record_forced_reply(attributes.inode_id, attributes.size, request.get_thread_id(),
                              attributes.access_time);
  return true;
}

// Also measures the round trip since the failed lookup that precedes a create.
WriteBatchers& get_create_batchers(const Request& request, const Link& link) {
  MountContext& context = request.get_context();
  WriteBatchers& batchers = context.write_batchers[get_shard_id(link.directory_id)];
  const auto [thread_id, reply_time] = std::exchange(context.last_not_found_reply, {});
  if (thread_id != request.get_thread_id()) return batchers;
  for (StepBatcher* batcher : {&batchers.creates, &batchers.saves})
    batcher->record_round_trip(get_time() - reply_time);
  return batchers;
}

void expect_save(const Request& request, uint64_t handle_id, StepBatcher& save_batcher,
                 StepBatcher& next_batcher) {
  const auto handle = request.get_context().files.get(handle_id);
  handle->save_batcher = &save_batcher;
  handle->next_batcher = &next_batcher;
  save_batcher.expect_thread(request.get_thread_id());
}

// `create` has finished.
Status get_create_status(const PendingCreates::Create& create) {
  const Result<OpenFile>& file = *create.file;
  // The shard did not know the reserved id, or another client has taken the name. ESTALE repeats the lookup.
  if (file.has_error_code(ErrorCode::kConflict) ||
      (file.has_error_code(ErrorCode::kAlreadyExists) && (*create.flags & O_EXCL) == 0)) {
    return Error{ErrorCode::kStaleHandle, file.error().message};
  }
  RIDGE_TRY(file);
  return {};
}

Task<Status> open_created_file(Request& request, PendingCreates::Create& create, FileInfo info) {
  RIDGE_CO_TRY(get_create_status(create));
  Result<OpenFile>& file = *create.file;
  RIDGE_CO_ASSIGN(const ContentLease lease,
                  co_await lease_contents(request, *file, info, create.recall_count));
  register_file(request, std::move(*file), lease, info);
  if (!request.has_replied())
    request.get_context().walks.record_created_file(request.get_thread_id(), lease.inode_id);
  if (create.batchers != nullptr)
    expect_save(request, info.handle_id, create.batchers->saves, create.batchers->creates);
  finish_open(request.get_context(), info.handle_id, request.reply(&KernelChannel::send_opened_file, info),
              lease.has_changed);
  co_return {};
}

struct LeasedFile {
  OpenFile file;
  ContentLease lease;
};

// Returns nullopt unless the lookup of the caller's present open(2) has opened the file.
Task<Result<std::optional<LeasedFile>>> take_looked_up_file(Request& request, InodeId inode_id,
                                                            const FileInfo& info) {
  MountContext& context = request.get_context();
  std::optional<LookupOpens::Open> open = context.lookup_opens.take_open(identify_caller(request), inode_id);
  if (!open || ((open->call.flags ^ info.flags) & (O_ACCMODE | kExecuteFlag)) != 0 ||
      co_await context.inspector.inspect_open_call(request.get_thread_id()) != open->call)
    co_return std::nullopt;
  RIDGE_CO_ASSIGN(const ContentLease lease,
                  co_await lease_contents(request, open->file, info, open->recall_count));
  if (!lease.has_changed) co_return LeasedFile{std::move(open->file), lease};
  // The shard has checked an earlier mode.
  context.page_cache.remove_file(inode_id, open->file.is_writable());
  co_return std::nullopt;
}

Task<Result<LeasedFile>> open_inode(Request& request, InodeId inode_id, const FileInfo& info) {
  RIDGE_CO_ASSIGN(std::optional<LeasedFile> looked_up, co_await take_looked_up_file(request, inode_id, info));
  if (looked_up) co_return std::move(*looked_up);
  Credentials credentials = request.get_credentials();
  if ((info.flags & kExecuteFlag) != 0) {
    RIDGE_CO_TRY(
        co_await request.get_namespace().get_inode(credentials, inode_id, {.access = kExecuteAccess}));
    credentials.is_prechecked = true;
  }
  const uint64_t recall_count = request.get_context().page_cache.get_recall_count();
  RIDGE_CO_ASSIGN(OpenFile file, co_await request.get_client().open_file(credentials, inode_id, info.flags));
  RIDGE_CO_ASSIGN(const ContentLease lease, co_await lease_contents(request, file, info, recall_count));
  co_return LeasedFile{std::move(file), lease};
}

Task<Status> handle_open(Request& request, InodeId inode_id, FileInfo info) {
  if (request.get_context().refresher.is_refresh_thread(request.get_thread_id())) {
    info.handle_id = kNoHandleId;
    // A flush takes the inode's lock, which a resize holds while it waits for other mounts.
    info.should_skip_flush = true;
    info.should_keep_pages = request.get_context().refresher.handle_refresh_open(request.get_thread_id());
    info.uses_direct_io = true;
    request.reply(&KernelChannel::send_opened_file, info);
    co_return {};
  }
  if (const auto create = request.get_context().pending_creates.take_create(
          InodeId{request.get_node_id()}, identify_caller(request), info.flags)) {
    co_return co_await open_created_file(request, *create, info);
  }
  request.mark_as_repeatable();
  MountContext& context = request.get_context();
  co_await context.refresher.cache_directory();
  RIDGE_CO_ASSIGN(LeasedFile leased_file, co_await open_inode(request, inode_id, info));
  auto& [file, lease] = leased_file;
  // The kernel has the size, mode and owner of a lookup before the open.
  lease.has_changed |= context.refresher.has_reported_other_permissions(file.get_cached_attributes());
  absl::Cleanup remove_lease = [&] { context.page_cache.remove_file(lease.inode_id, file.is_writable()); };
  if (lease.has_changed ||
      context.refresher.find_reported_size(inode_id) != file.get_cached_attributes().size)
    co_await context.page_cache.refresh_size(inode_id);
  std::move(remove_lease).Cancel();
  register_file(request, std::move(file), lease, info);
  if ((info.flags & O_ACCMODE) != O_RDONLY)
    context.unused_handle_ids.emplace(inode_id, request.get_thread_id(), info.handle_id);
  finish_open(context, info.handle_id, request.reply(&KernelChannel::send_opened_file, info),
              /*should_refresh=*/false);
  co_return {};
}

// `is_name_assumed_absent` is the result of Request::apply_walk_assumptions().
Task<Result<OpenFile>> create_file(Request& request, Link link, int flags, mode_t mode,
                                   bool is_name_assumed_absent) {
  Result<OpenFile> file = co_await request.get_client().open_file(
      request.get_credentials(), std::move(link), flags | O_CREAT | (is_name_assumed_absent ? O_EXCL : 0),
      mode & ALLPERMS);
  // The kernel has other checks for a file that exists.
  if (file.has_error_code(ErrorCode::kAlreadyExists) && (flags & O_EXCL) == 0)
    co_return Error{ErrorCode::kStaleHandle, file.error().message};
  // Another client made a symbolic link or a special file of that name after the kernel's lookup. ESTALE
  // repeats the lookup, which then reserves an absent name.
  if (file.has_error_code(ErrorCode::kSymlinkLoop) ||
      (file.has_error_code(ErrorCode::kInvalidArgument) && !request.is_retry()))
    co_return Error{ErrorCode::kStaleHandle, file.error().message};
  co_return file;
}

Task<Status> handle_create(Request& request, Link link, mode_t mode, FileInfo info) {
  request.begin_name_change(link);
  RIDGE_CO_TRY(co_await wait_for_mount_path(request));
  MountContext& context = request.get_context();
  WriteBatchers& batchers = get_create_batchers(request, link);
  const InodeId directory_id = link.directory_id;
  if (context.pending_creates.record_create(directory_id, request.get_thread_id()) &&
      (co_await request.get_inspector().inspect_create_call(request.get_thread_id())).open_flags) {
    context.pending_creates.enable();
    context.kernel_leases.get_names().cancel_updates(request.get_thread_id());
    request.reply(&KernelChannel::send_status, ENOSYS);
    co_return {};
  }
  RIDGE_CO_ASSIGN(const bool is_name_assumed_absent, request.apply_walk_assumptions());
  // The other threads must not need the lock of this directory.
  if (!context.pending_creates.has_concurrent_creates())
    co_await batchers.creates.wait_for_batch(request.get_thread_id());
  const uint64_t recall_count = context.page_cache.get_recall_count();
  RIDGE_CO_ASSIGN(OpenFile file,
                  co_await create_file(request, std::move(link), info.flags, mode, is_name_assumed_absent));
  RIDGE_CO_ASSIGN(const ContentLease lease, co_await lease_contents(request, file, info, recall_count));
  Attributes attributes = file.get_cached_attributes();
  co_await context.page_cache.prepare_size_reply(file.get_inode_id(), attributes.size);
  // A refresh can only follow the reply, and the caller may use the size before it.
  std::optional<ForcedSizeTracker::Scope> scope;
  if (lease.has_changed) {
    scope.emplace(context.page_cache.get_forced_sizes(), lease.inode_id).begin_refetch();
    if (const auto reply = co_await request.get_namespace().get_inode({}, lease.inode_id)) {
      attributes = reply->attributes;
      context.client.apply_buffered_writes(attributes);
    }
    co_await context.page_cache.prepare_forced_size_reply(lease.inode_id, attributes.size);
  }
  context.refresher.record_reported_size(attributes);
  register_file(request, std::move(file), lease, info);
  expect_save(request, info.handle_id, batchers.saves, batchers.creates);
  context.pending_creates.record_handle(directory_id, request.get_thread_id(),
                                        context.files.get(info.handle_id));
  if (!request.has_replied()) context.walks.record_created_file(request.get_thread_id(), lease.inode_id);
  if (!lease.has_changed)
    context.created_handles.insert(request.get_thread_id(), context.files.get(info.handle_id));
  finish_open(context, info.handle_id, reply_to_create(request, attributes, info), lease.has_changed);
  co_return {};
}

Task<Result<OpenFile>> create_in_batch(StepBatcher& batcher, pid_t thread_id, Task<Result<OpenFile>> create) {
  co_await batcher.wait_for_batch(thread_id);
  co_return co_await create;
}

// Returns null unless the thread's last FUSE_CREATE has opened the inode, and no getattr has followed.
std::shared_ptr<FileHandle> take_created_handle(MountContext& context, pid_t thread_id, InodeId inode_id) {
  const std::weak_ptr<FileHandle>* entry = context.created_handles.find(thread_id);
  if (entry == nullptr) return nullptr;
  const std::shared_ptr<FileHandle> handle = entry->lock();
  context.created_handles.erase(thread_id);
  return handle && handle->file.get_inode_id() == inode_id ? handle : nullptr;
}

Task<Result<OpenFile>> return_file(OpenFile file) { co_return file; }

}  // namespace

Task<std::optional<OpenCall>> find_opening_call(Request& request, const PathCall* known_call,
                                                bool expects_lease) {
  std::optional<OpenCall> call;
  if (known_call == nullptr) {
    call = co_await request.get_inspector().inspect_open_call(request.get_thread_id());
  } else if (known_call->kind == PathCallKind::kOpen || known_call->kind == PathCallKind::kCreate) {
    call = {known_call->open_flags, known_call->register_hash};
  }
  const bool may_open_file =
      call && (call->flags & (O_PATH | O_DIRECTORY | O_EXCL)) == 0 && (call->flags & O_ACCMODE) != O_ACCMODE;
  if (call && (call->flags & O_ACCMODE) == O_RDONLY && expects_lease) co_return std::nullopt;
  co_return may_open_file ? call : std::nullopt;
}

Task<Result<InodeReply>> look_up_for_open(Request& request, Link link, OpenCall call, bool is_last_name) {
  MountContext& context = request.get_context();
  const uint64_t recall_count = context.page_cache.get_recall_count();
  std::optional<OpenFile> file;
  Result<InodeReply> reply = co_await context.client.look_up_and_open(
      request.get_credentials(), std::move(link), call.flags & O_ACCMODE, file);
  if (file)
    context.lookup_opens.add_open(identify_caller(request), call, recall_count, std::move(*file),
                                  is_last_name);
  co_return reply;
}

Status take_create_error(const Request& request) {
  PendingCreates& creates = request.get_context().pending_creates;
  const InodeId inode_id{request.get_node_id()};
  const PendingCreates::Create* create = creates.find_create(inode_id, identify_caller(request));
  if (create == nullptr || !create->file || *create->file) return {};
  return get_create_status(*creates.take_create(inode_id, identify_caller(request), *create->flags));
}

Task<std::optional<Attributes>> find_opened_attributes(Request& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  const PendingCreates::Caller caller = identify_caller(request);
  const std::shared_ptr<FileHandle> created_handle = take_created_handle(context, caller.thread_id, inode_id);
  const bool follows_lookup = context.lookup_opens.take_expected_getattr(caller, inode_id);
  if (!created_handle && !follows_lookup && context.pending_creates.find_create(inode_id, caller) == nullptr)
    co_return std::nullopt;
  const std::optional<OpenCall> call = co_await context.inspector.inspect_open_call(caller.thread_id);
  if (!call) co_return std::nullopt;
  co_await context.refresher.wait_for_repeated_refresh(inode_id);
  const LookupOpens::Open* open = context.lookup_opens.find_open(caller, inode_id);
  const PendingCreates::Create* create = context.pending_creates.find_create(inode_id, caller);
  std::optional<Attributes> attributes;
  if (follows_lookup && open != nullptr && open->call == *call) {
    attributes = open->file.get_cached_attributes();
  } else if (created_handle && (call->flags & O_CREAT) != 0) {
    attributes = created_handle->file.get_cached_attributes();
  } else if (create != nullptr && create->flags == call->flags && create->file && *create->file &&
             !context.page_cache.is_open(inode_id)) {
    // The kernel may have only the placeholder attributes of a reserved id.
    co_return (*create->file)->get_cached_attributes();
  }
  co_return attributes&& try_repeat_attributes(context, *attributes) ? attributes : std::nullopt;
}

bool try_repeat_attributes(MountContext& context, const Attributes& attributes) {
  if (context.refresher.has_reported_other_permissions(attributes) ||
      context.lookup_opens.has_repeated_other_permissions(attributes) ||
      (context.page_cache.is_open(attributes.inode_id) &&
       context.refresher.find_reported_size(attributes.inode_id) != attributes.size))
    return false;
  context.lookup_opens.record_repeated_permissions(attributes);
  return true;
}

Task<Status> create_before_open(Request& request, Link link, mode_t mode, std::optional<int> flags) {
  RIDGE_CO_TRY(co_await wait_for_mount_path(request));
  MountContext& context = request.get_context();
  WriteBatchers& batchers = get_create_batchers(request, link);
  const pid_t thread_id = request.get_thread_id();
  const uint64_t recall_count = context.page_cache.get_recall_count();
  RIDGE_CO_ASSIGN(const bool is_name_assumed_absent, request.apply_walk_assumptions());
  // The kernel repeats a call only once, however long that takes.
  const bool may_be_retry = context.retries.find(thread_id) != nullptr;
  context.retries.erase(thread_id);
  if (const auto inode_id =
          flags && !may_be_retry ? request.get_namespace().take_reserved_id(link) : std::nullopt) {
    const Credentials credentials = request.get_credentials();
    const Attributes attributes{.inode_id = *inode_id,
                                .mode = mode & ALLPERMS & ~credentials.umask,
                                .user_id = credentials.user_id,
                                .group_id = credentials.group_id,
                                .link_count = 1};
    context.pending_creates.add_create(
        *inode_id, identify_caller(request), flags, recall_count,
        create_in_batch(batchers.creates, thread_id,
                        context.client.open_file(credentials, std::move(link), *flags | O_EXCL,
                                                 mode & ALLPERMS, *inode_id)),
        &batchers);
    context.refresher.record_reported_size({.inode_id = *inode_id});
    request.reply(&KernelChannel::send_entry, {attributes});
    co_return {};
  }
  Result<OpenFile> file = co_await create_file(request, std::move(link), flags.value_or(O_RDWR | O_EXCL),
                                               mode, is_name_assumed_absent);
  // The repeated lookup finds the file, and the kernel knows whether that is an error.
  if (!flags && file.has_error_code(ErrorCode::kAlreadyExists))
    co_return Error{ErrorCode::kStaleHandle, file.error().message};
  RIDGE_CO_TRY(file);
  const Attributes attributes = file->get_cached_attributes();
  co_await context.page_cache.prepare_size_reply(attributes.inode_id, attributes.size);
  context.refresher.record_reported_size(attributes);
  context.pending_creates.add_create(attributes.inode_id, identify_caller(request), flags, recall_count,
                                     return_file(std::move(*file)));
  request.reply(&KernelChannel::send_entry, {attributes});
  co_return {};
}

// The request equals that of truncate(2). They differ only in how long the shard retains the earlier
// contents.
Task<Result<std::optional<Attributes>>> truncate_opened_file(Request& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_thread_id();
  if (co_await context.inspector.inspect_truncation_call(thread_id) == TruncationCall::kTruncate)
    co_return std::nullopt;
  const auto entry = context.unused_handle_ids.lower_bound({inode_id, thread_id, UINT64_MAX});
  if (entry == context.unused_handle_ids.lower_bound({inode_id, thread_id, kNoHandleId}))
    co_return std::nullopt;
  const auto handle = context.files.get(std::get<2>(*entry));
  context.unused_handle_ids.erase(entry);
  RIDGE_CO_TRY(co_await clear_set_id_bits(request, handle->file));
  context.page_cache.drop_truncated_pages(inode_id, /*size=*/0);
  RIDGE_CO_TRY(co_await handle->file.truncate_on_open());
  co_return handle->file.get_cached_attributes();
}

void record_handle_use(MountContext& context, const FileHandle& handle, uint64_t handle_id) {
  context.unused_handle_ids.erase({handle.leased_inode_id, handle.opening_thread_id, handle_id});
}

std::shared_ptr<FileHandle> unregister_file(MountContext& context, uint64_t handle_id) {
  auto handle = context.files.remove(handle_id);
  record_handle_use(context, *handle, handle_id);
  context.page_cache.remove_file(handle->leased_inode_id, handle->file.is_writable());
  return handle;
}

void Dispatcher::start_open(const KernelRequest& request, int flags) {
  start_request(request, handle_open, to_inode_id(request.node_id), {.flags = flags});
}

void Dispatcher::start_create(const KernelRequest& request, const char* name, mode_t mode, int flags) {
  start_request(request, handle_create, to_link(request.node_id, name), mode, {.flags = flags});
}

}  // namespace ridge
