// The functions of ridge.h on open files. Bytes are copied on the caller's thread, not on the loop thread.

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "api/boundary.h"
#include "api/open_file_source.h"
#include "client/link_resolver.h"
#include "client/namespace/path_resolution.h"
#include "client/process_identity.h"

using namespace ridge;

struct ridge_file {
  const std::shared_ptr<ClientThread> thread;
  const int flags = 0;  // Of open(2).
  const std::string path;
  const uint32_t umask = 0;             // At the open, if `flags` has O_CREAT.
  std::optional<OpenFile> handle;       // For the loop thread only.
  Link destination;                     // Of an unnamed file: `path` as it was resolved at the open.
  std::atomic<bool> is_copied = false;  // True if ridge_put_unnamed() has left the file without a name.
  std::shared_mutex put_mutex;          // Changes share it, and ridge_put_unnamed() excludes them.
  std::mutex admission_mutex;           // Keeps new changes from starving a put that waits for `put_mutex`.
};

namespace {

// A larger read is split, so that the library never holds a second copy of a huge buffer.
constexpr size_t kMaxReadPieceSize = 64 * kMiB;
constexpr int kSupportedOpenFlags =
    O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND | O_CLOEXEC | O_LARGEFILE;

Task<Result<OpenFile>> open_unnamed_file(ridge_file& file, uint32_t mode) {
  if (is_directory_path(file.path))
    co_return make_error(ErrorCode::kIsDirectory, "{}: names a directory", file.path);
  ClientThread& thread = *file.thread;
  Client& client = thread.get_client();
  const Result<Link> link = co_await client.resolve_link(thread.get_credentials(), file.path);
  if (!link) co_return add_context(link.error(), file.path);
  file.destination = *link;
  co_return co_await client.create_unnamed_file(thread.make_credentials(file.umask), *link, {.mode = mode});
}

Task<Status> store_handle(ridge_file& file, Task<Result<OpenFile>> open) {
  RIDGE_CO_ASSIGN(file.handle, co_await open);
  co_return {};
}

// `open` takes the new ridge_file and returns a Task<Result<OpenFile>>.
template <typename Open>
int create_file(
    ridge_client* client, const char* path, int flags, ridge_file** file, Open open,
    absl::FunctionRef<bool()> should_cancel = [] { return false; }) {
  return call_with_object(client, [&] {
    if (path == nullptr || file == nullptr) return report_null_argument("path or file");
    *file = nullptr;
    auto new_file = std::make_unique<ridge_file>(client->thread, flags, parse_path(path),
                                                 (flags & O_CREAT) != 0 ? get_process_umask() : 0);
    const Status status = client->thread->run_cancellable_task(
        [&] { return store_handle(*new_file, open(*new_file)); }, should_cancel);
    if (client->thread->is_inherited()) {
      std::ignore = new_file.release();  // The parent's loop thread may have been changing it.
      return report_inherited_client();
    }
    if (status) *file = new_file.release();
    return report_status(status);
  });
}

// The handle's own check is not enough, because O_RDONLY with O_TRUNC gives it write access.
template <typename Function>
int call_with_writable_file(ridge_file* file, Function function) {
  return call_with_object(file, [&] {
    std::unique_lock admission_lock(file->admission_mutex);
    const std::shared_lock lock(file->put_mutex);
    admission_lock.unlock();
    if (file->is_copied) {
      return report_failure(
          EACCES,
          fmt::format("{}: ridge_put_unnamed() has stored a copy; open the path to change it", file->path));
    }
    if ((file->flags & O_ACCMODE) != O_RDONLY) return function();
    return report_failure(EACCES, "the file is not open for writing");
  });
}

// Runs a method of OpenFile on the loop thread.
template <typename Method, typename... Arguments>
auto call_method(ridge_file& file, Method method, Arguments... arguments) {
  return file.thread->run_task([&] { return std::invoke(method, *file.handle, std::move(arguments)...); });
}

Task<Result<Attributes>> fetch_attributes(ridge_file& file) {
  Client& client = file.thread->get_client();
  RIDGE_CO_ASSIGN(InodeReply reply, co_await client.get_namespace().get_inode(file.thread->get_credentials(),
                                                                              file.handle->get_inode_id()));
  RIDGE_CO_TRY(co_await client.wait_for_concurrent_commit(reply.attributes));
  client.apply_buffered_writes(reply.attributes);
  co_return reply.attributes;
}

Task<Result<Attributes>> put_copy(ridge_file& file) {
  OpenFile& handle = *file.handle;
  RIDGE_CO_ASSIGN(const FileSource source, co_await make_file_source(handle));
  Client& client = file.thread->get_client();
  const Credentials credentials = file.thread->make_credentials(file.umask);
  const PutOptions options{.mode = handle.get_cached_attributes().mode};
  const Result<Attributes> stored = co_await client.put_file(credentials, file.destination, source, options);
  if (!stored.has_error_code(ErrorCode::kSymlinkLoop)) co_return stored;
  RIDGE_CO_ASSIGN(const Link referent,
                  co_await resolve_parent(client.get_namespace(), credentials, file.destination.name,
                                          SymlinkMode::kFollow, file.destination.directory_id));
  co_return co_await client.put_file(credentials, referent, source, options);
}

Task<Result<Attributes>> put_unnamed_file(ridge_file& file) {
  const Result<Attributes> published = co_await file.handle->publish(CreateMode::kExclusive);
  if (!published.has_error_code(ErrorCode::kAlreadyExists)) co_return published;
  const Result<Attributes> stored = co_await put_copy(file);
  if (stored) file.is_copied = true;
  co_return stored;
}

Task<Status> stop_reporting(ridge_file& file) {
  file.handle->stop_reporting();
  co_return {};
}

Task<Status> close_handle(ridge_file& file) {
  const Status status = co_await file.handle->close();
  const InodeId inode_id = file.handle->get_inode_id();
  file.handle.reset();
  std::ignore = co_await file.thread->get_client().get_shard_caller().report_close(inode_id);
  co_return status;
}

}  // namespace

int ridge_open(ridge_client* client, const char* path, int flags, uint32_t mode, ridge_file** file) {
  return ridge_open_cancellable(client, path, flags, mode, nullptr, nullptr, file);
}

int ridge_open_cancellable(ridge_client* client, const char* path, int flags, uint32_t mode,
                           int (*should_cancel)(void* context), void* context, ridge_file** file) {
  if ((flags & ~kSupportedOpenFlags) != 0) {
    return report_failure(EINVAL,
                          fmt::format("open flags {:#o} are not supported", flags & ~kSupportedOpenFlags));
  }
  const auto open = [&](const ridge_file& new_file) {
    ClientThread& thread = *client->thread;
    return thread.get_client().open_file(thread.make_credentials(new_file.umask), new_file.path, flags, mode);
  };
  return create_file(client, path, flags, file, open,
                     [&] { return should_cancel != nullptr && should_cancel(context) != 0; });
}

int ridge_open_unnamed(ridge_client* client, const char* path, uint32_t mode, ridge_file** file) {
  return create_file(client, path, O_RDWR | O_CREAT, file,
                     [&](ridge_file& new_file) { return open_unnamed_file(new_file, mode); });
}

int ridge_publish(ridge_file* file) {
  return call_with_object(file, [&] {
    const Result<Attributes> attributes = call_method(*file, &OpenFile::publish, CreateMode::kReplace);
    return attributes ? 0 : report_failure(attributes.error());
  });
}

int ridge_put_unnamed(ridge_file* file) {
  return call_with_object(file, [&] {
    const std::lock_guard admission_lock(file->admission_mutex);
    const std::lock_guard lock(file->put_mutex);
    const Result<Attributes> attributes = file->thread->run_task([&] { return put_unnamed_file(*file); });
    return attributes ? 0 : report_failure(add_context(attributes.error(), file->path));
  });
}

int64_t ridge_read(ridge_file* file, void* buffer, size_t size, uint64_t offset) {
  return call_with_object(file, [&]() -> int64_t {
    if (buffer == nullptr && size > 0) return report_null_argument("buffer");
    size_t position = 0;
    while (position < size) {
      const size_t piece_size = std::min(size - position, kMaxReadPieceSize);
      const Result<ByteChain> piece = call_method(*file, &OpenFile::read, offset + position, piece_size);
      if (!piece) return report_failure(piece.error());
      piece->copy_to(static_cast<char*>(buffer) + position);
      position += piece->size();
      if (piece->size() < piece_size) break;
    }
    return static_cast<int64_t>(position);
  });
}

int ridge_write(ridge_file* file, const void* data, size_t size, uint64_t offset) {
  return call_with_writable_file(file, [&] {
    if (data == nullptr && size > 0) return report_null_argument("data");
    const std::string_view bytes(static_cast<const char*>(data), size);
    if ((file->flags & O_APPEND) != 0) {
      if (const Status status = check_append_size(size); !status) return report_status(status);
      return report_status(call_method(*file, &OpenFile::append, Bytes::copy_from(bytes), WriteSource::kCall,
                                       /*is_continued=*/false));
    }
    if (const Status status = check_file_range(offset, size); !status) return report_status(status);
    for (size_t position = 0; position < size;) {
      const Bytes piece =
          Bytes::copy_from(bytes.substr(position, kChunkSize - (offset + position) % kChunkSize));
      const Status status =
          call_method(*file, &OpenFile::write, offset + position, piece, WriteSource::kCall);
      if (!status) return report_status(status);
      position += piece.size();
    }
    return 0;
  });
}

int ridge_truncate(ridge_file* file, uint64_t size) {
  return call_with_writable_file(
      file, [&] { return report_status(call_method(*file, &OpenFile::truncate, size)); });
}

int ridge_punch_hole(ridge_file* file, uint64_t offset, uint64_t size) {
  const ByteRange range{offset, offset + std::min(size, UINT64_MAX - offset)};
  return call_with_writable_file(
      file, [&] { return report_status(call_method(*file, &OpenFile::punch_hole, range)); });
}

int64_t ridge_seek(ridge_file* file, uint64_t offset, int whence) {
  return call_with_object(file, [&]() -> int64_t {
    if (whence != SEEK_DATA && whence != SEEK_HOLE) {
      return report_failure(EINVAL, fmt::format("whence is {}, but must be SEEK_DATA or SEEK_HOLE", whence));
    }
    const auto position = call_method(*file, &OpenFile::seek, offset,
                                      whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole);
    if (!position) return report_failure(position.error());
    if (!*position) return report_failure(ENXIO, fmt::format("the file has no data from offset {}", offset));
    return static_cast<int64_t>(**position);
  });
}

int ridge_get_attributes(ridge_file* file, ridge_attributes* attributes) {
  return call_with_object(file, [&] {
    if (attributes == nullptr) return report_null_argument("attributes");
    const Result<Attributes> fetched = file->thread->run_task([file] { return fetch_attributes(*file); });
    if (!fetched) return report_failure(fetched.error());
    *attributes = export_attributes(*fetched);
    return 0;
  });
}

int ridge_sync(ridge_file* file) {
  return call_with_object(file, [&] {
    return report_status(call_method(*file, [](OpenFile& handle) { return handle.sync(); }));
  });
}

int ridge_stop_reporting(ridge_file* file) {
  return call_with_object(
      file, [&] { return report_status(file->thread->run_task([file] { return stop_reporting(*file); })); });
}

int ridge_close(ridge_file* file) {
  return call_with_object(file, [&] {
    const Status status = file->thread->run_task([file] { return close_handle(*file); });
    delete file;
    return report_status(status);
  });
}
