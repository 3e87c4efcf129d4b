#include "client/client.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/simulation_hooks.h"
#include "client/client_context.h"
#include "client/file_putter.h"
#include "client/link_resolver.h"
#include "client/namespace/lock_coverage.h"
#include "client/namespace/path_resolution.h"
#include "client/open_file_handle.h"
#include "client/oversized_put.h"
#include "cluster/rate_limiter.h"

namespace ridge {
namespace {

constexpr uint32_t kOpenChunkLimit = RIDGE_STEP_SIZE(8);
constexpr uint32_t kGetChunkLimit = RIDGE_STEP_SIZE(64);
// How often a get starts again because the file was replaced and deleted while it was being read.
constexpr int kMaxGetAttemptCount = 8;
// The memory of a prefetch's requests in flight.
constexpr uint64_t kPrefetchOverheadBytes = 8 * kKiB;

Result<OpenOptions> get_open_options(int flags, const ShardCaller& caller) {
  const int access_mode = flags & O_ACCMODE;
  if (access_mode == O_ACCMODE) {
    return make_error(ErrorCode::kInvalidArgument, "flags {:#o} have no valid access mode", flags);
  }
  const bool is_reading = access_mode != O_WRONLY;
  const bool is_writing = access_mode != O_RDONLY || (flags & O_TRUNC) != 0;
  return OpenOptions{.access = (is_reading ? kReadAccess : 0) | (is_writing ? kWriteAccess : 0),
                     .should_keep_open = true,
                     .chunk_limit = is_reading && (flags & O_TRUNC) == 0 ? kOpenChunkLimit : 0,
                     .should_lease_whole_file = is_writing && caller.uses_range_leases()};
}

Status require_layout(const InodeReply& reply) {
  RIDGE_TRY(require_regular_file(reply.attributes));
  if (!reply.layout) return Error{ErrorCode::kProtocol, "the reply to an open has no layout"};
  return {};
}

Task<Result<ByteChain>> read_within_limit(RateLimiter& limiter, const FileSource& source, ByteRange range) {
  Result<ByteChain> data = co_await source.read_range(range);
  if (data) co_await limiter.admit_own_call(0, data->size());
  co_return data;
}

Task<Result<ByteChain>> slice_data(const ByteChain& data, ByteRange range) {
  co_return data.slice(range.begin, range.size());
}

bool has_covered_user(const LockFences::UserIds& user_ids, const LockFences::UserIds& lock_user_ids) {
  return std::ranges::count(lock_user_ids, kRootUserId) > 0 ||
         std::ranges::any_of(user_ids,
                             [&](uint32_t user_id) { return is_user_covered(user_id, lock_user_ids); });
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(ClientOptions options, std::unique_ptr<ClusterConnection> connection)
      : context(std::move(options), std::move(connection)) {
    context.names.get_leases().set_enabled(context.options.uses_leases);
    context.caller.get_lock_fences().set_writer_lister([this](InodeId inode_id) {
      const FileWriter* writer = find_writer(inode_id);
      return writer == nullptr ? LockFences::UserIds() : writer->list_unsaved_user_ids();
    });
  }

  FileWriter* find_writer(InodeId inode_id) {
    const auto entry = context.file_writers.find(inode_id);
    return entry == context.file_writers.end() ? nullptr : entry->second;
  }

  Task<> flush_files(std::function<bool(const FileWriter&)> is_selected) {
    std::vector<Task<>> tasks;
    for (const auto& [inode_id, writer] : context.file_writers) {
      if (is_selected(*writer)) tasks.push_back(writer->publish_changes(writer->shared_from_this()));
    }
    TaskGroup flushes;
    for (Task<>& task : tasks) flushes.spawn(std::move(task));
    co_await flushes.join();
  }

  // `reply` comes from a request with `options`.
  Task<Result<std::unique_ptr<OpenFile::Handle>>> create_handle(const Credentials& credentials,
                                                                OpenOptions options, bool should_truncate,
                                                                Result<InodeReply> reply) {
    RIDGE_CO_TRY(reply);
    RIDGE_CO_TRY(require_layout(*reply));
    const bool is_created = reply->is_created;
    const Attributes attributes = reply->attributes;
    if ((options.access & kWriteAccess) != 0) {
      context.write_path.prefetch_grant(get_shard_id(reply->attributes.inode_id));
    }
    auto handle = std::make_unique<OpenFile::Handle>(context, credentials, options.access, std::move(*reply));
    RIDGE_CO_TRY(co_await handle->writer->detect_rollback(attributes));
    if (should_truncate && !is_created) RIDGE_CO_TRY(co_await handle->truncate_on_open());
    co_return handle;
  }

  Task<Result<std::unique_ptr<OpenFile::Handle>>> open_link(const Credentials& credentials, int flags,
                                                            uint32_t mode, Link link,
                                                            InodeId reserved_id = {}) {
    RIDGE_CO_ASSIGN(const OpenOptions options, get_open_options(flags, context.caller));
    const CreateMode create_mode = (flags & O_EXCL) != 0 ? CreateMode::kExclusive : CreateMode::kOpenExisting;
    auto request = (flags & O_CREAT) == 0
                       ? context.names.lookup(credentials, link.directory_id, std::move(link.name), options)
                       : context.names.create({.header = {credentials},
                                               .directory_id = link.directory_id,
                                               .name = std::move(link.name),
                                               .create_mode = create_mode,
                                               .mode = mode,
                                               .open = options,
                                               .reserved_id = reserved_id});
    co_return co_await create_handle(credentials, options, (flags & O_TRUNC) != 0, co_await request);
  }

  // Runs `operation`, a function from Credentials and Link to Task<Result<T>>, on the file that `path` leads
  // to. An outdated cache repeats the operation, so one that stores over a chunk, `upload_size`, does not use
  // it.
  template <typename T, typename Operation>
  Task<Result<T>> run_on_path(const Credentials& credentials, const std::string& path, Operation operation,
                              uint64_t upload_size = 0) {
    if (is_directory_path(path)) co_return make_error(ErrorCode::kIsDirectory, "{}: names a directory", path);
    if (upload_size <= kChunkSize) {
      std::optional<Result<T>> result =
          co_await run_on_assumed_link<T>(context.names, credentials, path, operation);
      if (result && *result) co_return std::move(*result);
      if (result && !result->has_error_code(ErrorCode::kSymlinkLoop))
        co_return add_context(result->error(), path);
    }
    Result<Link> link = co_await resolver.resolve_link(credentials, path);
    for (bool has_followed_symlink = false; link; has_followed_symlink = true) {
      Result<T> result = co_await operation(credentials, std::move(*link));
      if (result) co_return result;
      if (has_followed_symlink || result.error().code != ErrorCode::kSymlinkLoop) {
        co_return add_context(result.error(), path);
      }
      link = co_await resolve_parent(context.names, credentials, path, SymlinkMode::kFollow);
    }
    co_return add_context(link.error(), path);
  }

  ClientContext context;
  FilePutter putter{context};
  LinkResolver resolver{context.names};
};

Client::Client(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}

Client::~Client() = default;

Task<Result<std::unique_ptr<Client>>> Client::connect(ClientOptions options) {
  if (options.write_buffer_bytes < kMiB) {
    co_return make_error(ErrorCode::kInvalidArgument, "write_buffer_bytes is {}, but must be at least {}",
                         options.write_buffer_bytes, kMiB);
  }
  RIDGE_CO_ASSIGN(auto connection, co_await ClusterConnection::connect(options.connection));
  co_return std::unique_ptr<Client>(
      new Client(std::make_unique<Implementation>(std::move(options), std::move(connection))));
}

Task<Status> Client::close() {
  ClientContext& context = implementation_->context;
  for (const auto& [inode_id, writer] : context.file_writers) writer->seal_buffers();
  co_await context.tasks.join();
  for (const auto& [inode_id, writer] : context.file_writers) writer->flag_unreported_failures();
  co_await context.tasks.join();
  context.retry_tasks.cancel_all();

  co_await context.write_path.close();
  context.names.get_leases().set_enabled(false);
  co_await context.caller.close();

  if (context.unreported_failure) co_return *std::exchange(context.unreported_failure, std::nullopt);
  co_return {};
}

Task<> Client::save_open_files() {
  std::vector<std::shared_ptr<FileWriter>> writers;
  for (const auto& [inode_id, writer] : implementation_->context.file_writers)
    writers.push_back(writer->shared_from_this());
  for (const auto& writer : writers) writer->seal_buffers();
  for (const auto& writer : writers) {
    co_await writer->flush();
    writer->flag_unreported_failures();
  }
  for (const auto& writer : writers) {
    co_await writer->flush();
    if (const Status status = co_await writer->wait_for_invalidation(); !status)
      spdlog::error("{}", status.error().message);
  }
}

Role Client::get_role() const { return implementation_->context.options.connection.key.identity.role; }
NamespaceClient& Client::get_namespace() { return implementation_->context.names; }
ShardCaller& Client::get_shard_caller() { return implementation_->context.caller; }
ClusterConnection& Client::get_connection() { return *implementation_->context.connection; }
ChunkReader& Client::get_chunk_reader() { return implementation_->context.chunk_reader; }

Task<Result<Attributes>> Client::put_file(Credentials credentials, Link link, ByteChain data,
                                          PutOptions options) {
  FileSource source{data.size(), [&data](ByteRange range) { return slice_data(data, range); }};
  co_return co_await put_file(std::move(credentials), std::move(link), std::move(source), options);
}

Task<Result<Attributes>> Client::put_file(Credentials credentials, std::string path, ByteChain data,
                                          PutOptions options) {
  co_return co_await implementation_->run_on_path<Attributes>(
      credentials, path,
      [&](const Credentials& user, Link link) { return put_file(user, std::move(link), data, options); },
      data.size());
}

Task<Result<Attributes>> Client::put_file(Credentials credentials, Link link, FileSource source,
                                          PutOptions options) {
  if (options.create_mode == CreateMode::kUnnamed)
    co_return Error{ErrorCode::kInvalidArgument, "a put needs a name"};
  RIDGE_CO_TRY(check_file_range(0, source.size));
  FileSource limited_source{
      source.size,
      std::bind_front(read_within_limit, std::ref(get_connection().get_rate_limiter()), std::cref(source)),
      source.data_chunk_indexes, source.is_sparse};
  RIDGE_CO_ASSIGN(const std::optional<Attributes> attributes,
                  co_await implementation_->putter.put_file(credentials, link, limited_source, options));
  if (attributes) co_return *attributes;
  co_return co_await put_oversized_file(*this, credentials, link, source, options);
}

Task<Result<Attributes>> Client::put_file(Credentials credentials, std::string path, FileSource source,
                                          PutOptions options) {
  co_return co_await implementation_->run_on_path<Attributes>(
      credentials, path,
      [&](const Credentials& user, Link link) { return put_file(user, std::move(link), source, options); },
      source.size);
}

void Client::add_policy_hint(const Attributes& directory) {
  implementation_->putter.add_policy_hint(directory);
}

Task<Result<FileContents>> Client::get_file(Credentials credentials, Link link, ByteRange range) {
  ClientContext& context = implementation_->context;
  range = intersect_range(range, kWholeFile);
  // Only a lookup that asks for a chunk counts as a use of the file.
  const uint64_t chunk_count = range.begin < kChunkSize ? divide_rounding_up(range.end, kChunkSize) : 1;
  const OpenOptions options{
      .access = kReadAccess,
      .chunk_limit = static_cast<uint32_t>(std::min<uint64_t>(chunk_count, kGetChunkLimit))};
  for (int attempt_count = 1;; ++attempt_count) {
    RIDGE_CO_ASSIGN(InodeReply reply,
                    co_await context.names.lookup(credentials, link.directory_id, link.name, options));
    RIDGE_CO_TRY(require_layout(reply));
    FileReader reader(context, credentials, std::move(reply));
    Result<FileContents> contents = co_await reader.read_atomically(range);
    if (contents) co_await get_connection().get_rate_limiter().admit_own_call(0, contents->data.size());
    if (!contents.has_error_code(ErrorCode::kStaleHandle) || attempt_count == kMaxGetAttemptCount)
      co_return contents;
  }
}

Task<Result<FileContents>> Client::get_file(Credentials credentials, std::string path, ByteRange range) {
  co_return co_await implementation_->run_on_path<FileContents>(
      credentials, path,
      [&](const Credentials& user, Link link) { return get_file(user, std::move(link), range); });
}

Task<> Client::prefetch_file(Credentials credentials, InodeReply reply) {
  ClientContext& context = implementation_->context;
  const uint64_t size = reply.attributes.size;
  if (size == 0 || context.read_ahead_budget.get_available_count() < size + kPrefetchOverheadBytes) co_return;
  const Semaphore::Permit permit = co_await context.read_ahead_budget.acquire(size + kPrefetchOverheadBytes);
  FileReader reader(context, std::move(credentials), std::move(reply));
  co_await reader.prefetch_range({0, size});
}

Task<Result<Link>> Client::resolve_link(Credentials credentials, std::string path) {
  co_return co_await implementation_->resolver.resolve_link(credentials, path);
}

Task<Result<OpenFile>> Client::open_file(Credentials credentials, InodeId inode_id, int flags) {
  RIDGE_CO_ASSIGN(const OpenOptions options, get_open_options(flags, get_shard_caller()));
  // Without buffered writes to order it after, the truncation is part of the open's request.
  if ((flags & O_TRUNC) != 0 && implementation_->find_writer(inode_id) == nullptr) {
    Result<InodeReply> reply =
        co_await get_namespace().set_attributes(credentials, inode_id, {.size = 0}, options);
    if (!reply.has_error_code(ErrorCode::kSessionExpired)) {
      RIDGE_CO_ASSIGN(auto handle,
                      co_await implementation_->create_handle(credentials, options, false, std::move(reply)));
      handle->is_truncating = true;
      handle->writer->record_truncation();
      co_return OpenFile(std::move(handle));
    }
  }
  Result<InodeReply> reply = co_await get_namespace().get_inode(credentials, inode_id, options);
  RIDGE_CO_ASSIGN(auto handle, co_await implementation_->create_handle(
                                   credentials, options, (flags & O_TRUNC) != 0, std::move(reply)));
  co_return OpenFile(std::move(handle));
}

Task<Result<OpenFile>> Client::open_file(Credentials credentials, Link link, int flags, uint32_t mode,
                                         InodeId reserved_id) {
  RIDGE_CO_ASSIGN(auto handle, co_await implementation_->open_link(credentials, flags, mode, std::move(link),
                                                                   reserved_id));
  co_return OpenFile(std::move(handle));
}

Task<Result<OpenFile>> Client::open_file(Credentials credentials, std::string path, int flags,
                                         uint32_t mode) {
  const auto open_link = [&](const Credentials& user, Link link) {
    return implementation_->open_link(user, flags, mode, std::move(link));
  };
  RIDGE_CO_ASSIGN(auto handle, co_await implementation_->run_on_path<std::unique_ptr<OpenFile::Handle>>(
                                   credentials, path, open_link));
  handle->path = std::move(path);
  co_return OpenFile(std::move(handle));
}

Task<Result<InodeReply>> Client::look_up_and_open(Credentials credentials, Link link, int access_mode,
                                                  std::optional<OpenFile>& file) {
  RIDGE_CO_ASSIGN(OpenOptions options, get_open_options(access_mode, get_shard_caller()));
  options.is_optional = true;
  RIDGE_CO_ASSIGN(InodeReply reply, co_await get_namespace().lookup_entry(credentials, link.directory_id,
                                                                          std::move(link.name), options));
  if (reply.is_remote && reply.attributes.type == FileType::kRegular) {
    RIDGE_CO_ASSIGN(reply,
                    co_await get_namespace().get_inode(credentials, reply.attributes.inode_id, options));
  }
  if (!reply.layout) co_return reply;
  InodeReply entry{.attributes = reply.attributes};
  RIDGE_CO_ASSIGN(auto handle,
                  co_await implementation_->create_handle(credentials, options, false, std::move(reply)));
  file.emplace(std::move(handle));
  co_return entry;
}

Task<Result<OpenFile>> Client::create_unnamed_file(Credentials credentials, Link link, PutOptions options) {
  const OpenOptions open{.access = kReadAccess | kWriteAccess, .should_keep_open = true};
  Result<InodeReply> reply = co_await get_namespace().create({.header = {credentials},
                                                              .directory_id = link.directory_id,
                                                              .name = link.name,
                                                              .create_mode = CreateMode::kUnnamed,
                                                              .mode = options.mode,
                                                              .open = open,
                                                              .policy = options.policy});
  RIDGE_CO_ASSIGN(auto handle,
                  co_await implementation_->create_handle(credentials, open, false, std::move(reply)));
  handle->destination = std::move(link);
  handle->put_options = options;
  co_return OpenFile(std::move(handle));
}

std::optional<Attributes> Client::find_committed_attributes(InodeId inode_id) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer == nullptr ? std::nullopt : std::optional(writer->get_committed_attributes());
}

void Client::apply_buffered_writes(Attributes& attributes) {
  if (FileWriter* writer = implementation_->find_writer(attributes.inode_id))
    writer->apply_buffered_writes(attributes);
}

Task<Status> Client::wait_for_concurrent_commit(Attributes attributes) {
  FileWriter* writer = implementation_->find_writer(attributes.inode_id);
  if (writer == nullptr) co_return {};
  const std::shared_ptr<FileWriter> reference = writer->shared_from_this();
  co_return co_await writer->wait_for_concurrent_commit(attributes);
}

Task<> Client::flush_leased_writes(InodeId inode_id) {
  FileWriter* writer = implementation_->find_writer(inode_id);
  if (writer == nullptr) co_return;
  const std::shared_ptr<FileWriter> reference = writer->shared_from_this();
  co_await writer->flush_leased_writes();
}

bool Client::has_leased_writes(InodeId inode_id) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer != nullptr && writer->has_leased_writes();
}

bool Client::has_open_leased_append(InodeId inode_id) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer != nullptr && writer->has_open_leased_append();
}

Task<> Client::flush_all_files() {
  return implementation_->flush_files([](const FileWriter&) { return true; });
}

Task<> Client::flush_user_files(LockFences::UserIds user_ids, InodeId inode_id) {
  return implementation_->flush_files([user_ids = std::move(user_ids), inode_id](const FileWriter& writer) {
    return writer.get_committed_attributes().inode_id == inode_id ||
           has_covered_user(writer.get_writer_user_ids(), user_ids);
  });
}

bool Client::may_have_mapped_stores(InodeId inode_id, const LockFences::UserIds& user_ids) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer != nullptr && has_covered_user(writer->get_mapping_user_ids(), user_ids);
}

bool Client::is_open_only_by_other_users(InodeId inode_id, uint32_t user_id) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer != nullptr && !writer->has_caller(user_id);
}

Generation Client::get_written_generation(InodeId inode_id) {
  const FileWriter* writer = implementation_->find_writer(inode_id);
  return writer == nullptr ? 0 : writer->get_written_generation();
}

void Client::set_discard_handler(std::function<void(InodeId)> handler) {
  implementation_->context.discard_handler = std::move(handler);
}

Task<Result<Attributes>> Client::set_attributes(Credentials credentials, InodeId inode_id,
                                                AttributeChange change) {
  ClientContext& context = implementation_->context;
  // The old size is not known, so this is an upper bound.
  GrowthLedger::Account growth(context.growth_ledger);
  growth.set_byte_count(change.size.value_or(0));
  if (growth.get_byte_count() > 0 && context.growth_ledger.has_buffered_growth()) {
    QuotaEstimate estimate(context);
    co_await estimate.refresh(inode_id);
    if (!estimate.has_room(0)) co_await context.growth_ledger.flush_files();
  }
  Attributes attributes;
  if (FileWriter* writer = implementation_->find_writer(inode_id)) {
    const std::shared_ptr<FileWriter> reference = writer->shared_from_this();
    RIDGE_CO_ASSIGN(attributes, co_await writer->set_attributes(std::move(credentials), change));
  } else {
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await get_namespace().set_attributes(std::move(credentials), inode_id, change));
    attributes = reply.attributes;
  }
  apply_buffered_writes(attributes);
  co_return attributes;
}

}  // namespace ridge
