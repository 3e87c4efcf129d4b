#include "api/path_request.h"

#include <sys/stat.h>

#include <variant>

#include "api/boundary.h"
#include "api/open_file_source.h"
#include "api/symlink_referents.h"
#include "base/allocation_failure.h"
#include "client/namespace/directory_times.h"
#include "client/namespace/path_resolution.h"
#include "client/namespace/tree_jobs.h"
#include "client/process_identity.h"
#include "runtime/real/read_at_offset.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr uint32_t kListPageSize = 4096;
// For a local file that is longer than its st_size, and is therefore read into memory.
constexpr uint64_t kMaxBufferedUploadBytes = 256 * kMiB;

// Returns nullopt for an unknown operation.
std::optional<uint32_t> get_allowed_flags(uint32_t operation) {
  switch (operation) {
    case RIDGE_PUT:
    case RIDGE_UPLOAD:
    case RIDGE_COPY:
      return RIDGE_EXCLUSIVE | RIDGE_CREATE_PARENTS;
    case RIDGE_RENAME:
      return RIDGE_EXCLUSIVE | RIDGE_CREATE_PARENTS | RIDGE_KEEP_REFERENT;
    case RIDGE_STAT:
      return RIDGE_NO_FOLLOW;
    case RIDGE_MAKE_DIRECTORY:
      return RIDGE_CREATE_PARENTS;
    case RIDGE_REMOVE:
      return RIDGE_RECURSIVE;
    case RIDGE_GET:
    case RIDGE_LIST:
    case RIDGE_REMOVE_DIRECTORY:
      return 0;
    default:
      return std::nullopt;
  }
}

bool has_new_path(uint32_t operation) {
  return operation == RIDGE_RENAME || operation == RIDGE_UPLOAD || operation == RIDGE_COPY;
}

// It blocks.
Result<ByteChain> read_local_range(int descriptor, uint64_t offset, size_t max_size) {
  Result<ByteChain> data;
  if (!try_allocation([&] { data = read_at_offset(descriptor, offset, max_size); }))
    return make_allocation_error();
  return data;
}

// It blocks.
Result<ByteChain> read_to_end(int descriptor, uint64_t reported_size) {
  ByteChain contents;
  for (uint64_t read_size = reported_size + 1;; read_size = kMiB) {
    RIDGE_ASSIGN(const ByteChain data, read_local_range(descriptor, contents.size(), read_size));
    contents.append(data);
    if (data.size() < read_size) return contents;
    if (contents.size() > kMaxBufferedUploadBytes) {
      return make_error(ErrorCode::kTooLarge,
                        "the local file reports a size of {} bytes, but has more than {}", reported_size,
                        kMaxBufferedUploadBytes);
    }
  }
}

// It blocks.
Result<std::variant<ByteChain, FileSource>> open_local_file(const std::string& path) {
  // O_NONBLOCK keeps open() from waiting for the writer of a FIFO.
  const auto descriptor =
      std::make_shared<UniqueDescriptor>(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  struct stat status{};
  if (!descriptor->is_valid() || ::fstat(descriptor->get(), &status) != 0)
    return make_system_error(errno, "cannot open the local file");
  if (!S_ISREG(status.st_mode)) return Error{ErrorCode::kInvalidArgument, "not a regular file"};
  // Files in /proc and /sys report a size of zero or one page, whatever they contain.
  if (std::cmp_less_equal(status.st_size, kMiB)) {
    RIDGE_ASSIGN(ByteChain contents, read_to_end(descriptor->get(), status.st_size));
    return contents;
  }
  const auto read_range = [descriptor](ByteRange range) -> Result<ByteChain> {
    RIDGE_ASSIGN(ByteChain data, read_local_range(descriptor->get(), range.begin, range.size()));
    if (data.size() == range.size()) return data;
    return make_error(ErrorCode::kIo, "the local file shrank below {} bytes while it was read", range.end);
  };
  return FileSource{static_cast<uint64_t>(status.st_size), [read_range](ByteRange range) {
                      return run_blocking(std::bind_front(read_range, range));
                    }};
}

Status validate_request(const ridge_request& request) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  const std::optional<uint32_t> allowed_flags = get_allowed_flags(request.operation);
  if (!allowed_flags) return make_error(kCode, "unknown operation {}", request.operation);
  if ((request.flags & ~*allowed_flags) != 0) {
    return make_error(kCode, "flags {:#x} do not apply to operation {}", request.flags, request.operation);
  }
  if (std::ranges::any_of(request.reserved, std::identity())) return Error{kCode, "reserved must be zero"};
  if (request.path == nullptr || *request.path == '\0') return Error{kCode, "path is NULL or empty"};
  if (has_new_path(request.operation) && request.new_path == nullptr) return Error{kCode, "new_path is NULL"};
  if (request.operation == RIDGE_PUT && request.data == nullptr && request.size > 0) {
    return make_error(kCode, "data is NULL, but size is {}", request.size);
  }
  return {};
}

Task<Status> create_parents(ClientThread& thread, uint32_t umask, const std::string& path) {
  RIDGE_CO_TRY(co_await make_directories(thread.get_client().get_namespace(), thread.make_credentials(umask),
                                         "/" + path.substr(0, path.rfind('/') + 1), 0777));
  co_return {};
}

// Runs `operation`, as run_on_assumed_link() describes it, on the last component of `path`.
template <typename T, typename Operation>
Task<Result<T>> run_on_link(Client& client, const Credentials& credentials, const std::string& path,
                            Operation operation) {
  if (auto result = co_await run_on_assumed_link<T>(client.get_namespace(), credentials, path, operation))
    co_return std::move(*result);
  RIDGE_CO_ASSIGN(Link link, co_await client.resolve_link(credentials, path));
  co_return co_await operation(credentials, std::move(link));
}

// For a path with a trailing slash. It does not follow a symbolic link.
Task<Status> require_directory(ClientThread& thread, const Link& link) {
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await thread.get_client().get_namespace().lookup_entry(
                                              thread.get_credentials(), link.directory_id, link.name));
  if (reply.attributes.type == FileType::kDirectory) co_return {};
  co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(link.name));
}

}  // namespace

uint32_t get_umask_for_requests(std::span<const ridge_request> requests) {
  const auto may_create = [](const ridge_request& request) {
    return request.operation == RIDGE_PUT || request.operation == RIDGE_UPLOAD ||
           request.operation == RIDGE_COPY || request.operation == RIDGE_MAKE_DIRECTORY ||
           (request.flags & RIDGE_CREATE_PARENTS) != 0;
  };
  return std::ranges::any_of(requests, may_create) ? get_process_umask() : 0;
}

PathRequest::PathRequest(const ridge_request& request, uint32_t umask) noexcept
    : ridge_result{.error_message = "", .user_data = request.user_data}, request_(request), umask_(umask) {
  try {
    status_ = import_arguments(request);
  } catch (const std::bad_alloc&) {
    error_number = ENOMEM;
    error_message = "out of memory";
  }
}

Status PathRequest::import_arguments(const ridge_request& request) {
  std::shared_ptr<const void> owner;
  if (request.release_data != nullptr) owner.reset(request.release_context, request.release_data);
  if (request.path != nullptr) path_ = parse_path(request.path);
  RIDGE_TRY(validate_request(request));
  if (request.operation == RIDGE_UPLOAD) path_ = request.path;
  if (has_new_path(request.operation)) new_path_ = parse_path(request.new_path);
  if (request.operation != RIDGE_PUT || request.size == 0) return {};
  const std::string_view data(static_cast<const char*>(request.data), request.size);
  input_ = request.release_data != nullptr ? Bytes(std::move(owner), data) : Bytes::copy_from(data);
  return {};
}

Task<> PathRequest::execute(ClientThread& thread) {
  if (error_number != 0) co_return;
  if (status_) status_ = co_await run_operation(thread);
  input_ = {};
  if (status_) co_return;
  const Error error = status_.error();
  error_text_ = error.message.starts_with(path_) ? error.message : add_context(error, path_).message;
  error_number = get_error_number(error.code);
  error_message = error_text_.c_str();
}

std::string_view PathRequest::get_joined_output() {
  if (output_.empty()) return "";
  std::call_once(join_flag_, [this] { joined_output_ = output_.flatten(); });
  return joined_output_.view();
}

Task<Status> PathRequest::run_operation(ClientThread& thread) {
  switch (request_.operation) {
    case RIDGE_PUT:
      return put_file(thread, path_, input_);
    case RIDGE_UPLOAD:
      return upload_file(thread);
    case RIDGE_COPY:
      return copy_file(thread);
    case RIDGE_GET:
      return get_file(thread);
    case RIDGE_STAT:
      return get_attributes(thread);
    case RIDGE_LIST:
      return list_directory(thread);
    case RIDGE_MAKE_DIRECTORY:
      return make_directory(thread);
    case RIDGE_RENAME:
      return rename_entry(thread);
    default:
      return remove_entry(thread);
  }
}

template <typename Contents>
Task<Status> PathRequest::put_file(ClientThread& thread, const std::string& path, Contents contents) {
  const PutOptions options{
      .create_mode = has_flag(RIDGE_EXCLUSIVE) ? CreateMode::kExclusive : CreateMode::kOpenExisting,
      .mode = request_.mode == 0 ? 0666 : request_.mode};
  Client& client = thread.get_client();
  Result<Attributes> stored =
      co_await client.put_file(thread.make_credentials(umask_), path, contents, options);
  if (stored.has_error_code(ErrorCode::kNotFound) && has_flag(RIDGE_CREATE_PARENTS)) {
    RIDGE_CO_TRY(co_await create_parents(thread, umask_, path));
    stored = co_await client.put_file(thread.make_credentials(umask_), path, contents, options);
  }
  RIDGE_CO_TRY(stored);
  attributes = export_attributes(*stored);
  co_return {};
}

Task<Status> PathRequest::upload_file(ClientThread& thread) {
  RIDGE_CO_ASSIGN(auto source, co_await run_blocking(std::bind_front(open_local_file, path_)));
  co_return co_await std::visit(
      [&](auto& contents) { return put_file(thread, new_path_, std::move(contents)); }, source);
}

Task<Status> PathRequest::copy_file(ClientThread& thread) {
  RIDGE_CO_ASSIGN(std::optional<OpenFile> file,
                  co_await thread.get_client().open_file(thread.get_credentials(), path_, O_RDONLY));
  Result<FileSource> source = co_await make_file_source(*file);
  Status status;
  if (source)
    status = co_await put_file(thread, new_path_, std::move(*source));
  else
    status = source.error();
  const InodeId inode_id = file->get_inode_id();
  file.reset();
  std::ignore = co_await thread.get_client().get_shard_caller().report_close(inode_id);
  co_return status;
}

Task<Status> PathRequest::get_file(ClientThread& thread) {
  const uint64_t offset = std::min(request_.offset, kMaxFileSize);
  const uint64_t size = request_.size == 0 ? kMaxFileSize : std::min(request_.size, kMaxFileSize);
  RIDGE_CO_ASSIGN(FileContents contents, co_await thread.get_client().get_file(
                                             thread.get_credentials(), path_, {offset, offset + size}));
  attributes = export_attributes(contents.attributes);
  output_ = std::move(contents.data);
  data_size = output_.size();
  co_return {};
}

Task<Status> PathRequest::get_attributes(ClientThread& thread) {
  Client& client = thread.get_client();
  const SymlinkMode mode = has_flag(RIDGE_NO_FOLLOW) ? SymlinkMode::kNoFollow : SymlinkMode::kFollow;
  RIDGE_CO_ASSIGN(InodeReply reply,
                  co_await resolve_path(client.get_namespace(), thread.get_credentials(), path_, mode));
  const Status status =
      co_await merge_partition_times(client.get_shard_caller(), thread.get_credentials(), reply.attributes);
  // Another directory may have taken its name.
  if (status.has_error_code(ErrorCode::kNotFound)) co_return co_await get_attributes(thread);
  RIDGE_CO_TRY(status);
  RIDGE_CO_TRY(co_await client.wait_for_concurrent_commit(reply.attributes));
  client.apply_buffered_writes(reply.attributes);
  attributes = export_attributes(reply.attributes);
  co_return {};
}

Task<Status> PathRequest::list_directory(ClientThread& thread) {
  Client& client = thread.get_client();
  const Credentials& credentials = thread.get_credentials();
  RIDGE_CO_ASSIGN(const InodeReply directory,
                  co_await resolve_path(client.get_namespace(), credentials, path_));
  if (directory.attributes.type != FileType::kDirectory)
    co_return Error{ErrorCode::kNotDirectory, "not a directory"};

  const uint64_t entry_limit = request_.size == 0 ? UINT64_MAX : request_.size;
  DirectoryCursor cursor = request_.offset;
  while (cursor < kEndCursor && entries_.size() < entry_limit) {
    const auto page_size =
        static_cast<uint32_t>(std::min<uint64_t>(kListPageSize, entry_limit - entries_.size()));
    RIDGE_CO_ASSIGN(DirectoryPage page,
                    co_await client.get_namespace().read_directory(credentials, directory.attributes.inode_id,
                                                                   cursor, true, page_size));
    for (DirectoryEntry& entry : page.entries) {
      RIDGE_CO_TRY(co_await client.wait_for_concurrent_commit(*entry.attributes));
      client.apply_buffered_writes(*entry.attributes);
      entries_.push_back({.attributes = export_attributes(*entry.attributes)});
      entry_names_.push_back(std::move(entry.name));
    }
    cursor = page.next_cursor;
  }
  for (size_t index = 0; index < entries_.size(); ++index) entries_[index].name = entry_names_[index].c_str();
  entries = entries_.data();
  entry_count = entries_.size();
  next_offset = cursor < kEndCursor ? cursor : 0;
  co_return {};
}

Task<Status> PathRequest::make_directory(ClientThread& thread) {
  Client& client = thread.get_client();
  const Credentials credentials = thread.make_credentials(umask_);
  const uint32_t mode = request_.mode == 0 ? 0777 : request_.mode;
  if (has_flag(RIDGE_CREATE_PARENTS)) {
    RIDGE_CO_ASSIGN(Attributes created,
                    co_await make_directories(client.get_namespace(), credentials, path_, mode));
    RIDGE_CO_TRY(co_await merge_partition_times(client.get_shard_caller(), credentials, created));
    attributes = export_attributes(created);
    co_return {};
  }
  const auto create = [&](const Credentials& user, Link link) {
    return client.get_namespace().make_directory(user, link.directory_id, std::move(link.name), mode);
  };
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await run_on_link<InodeReply>(client, credentials, path_, create));
  attributes = export_attributes(reply.attributes);
  co_return {};
}

Task<Status> PathRequest::remove_entry(ClientThread& thread) {
  NamespaceClient& names = thread.get_client().get_namespace();
  const Credentials& credentials = thread.get_credentials();
  const bool is_directory = request_.operation == RIDGE_REMOVE_DIRECTORY;
  if (is_directory || (!path_.ends_with('/') && !has_flag(RIDGE_RECURSIVE))) {
    co_return co_await run_on_link<void>(
        thread.get_client(), credentials, path_, [&](const Credentials& user, const Link& link) {
          return is_directory ? names.remove_directory(user, link.directory_id, link.name)
                              : names.unlink(user, link.directory_id, link.name);
        });
  }
  RIDGE_CO_ASSIGN(const Link link, co_await thread.get_client().resolve_link(credentials, path_));
  if (path_.ends_with('/')) RIDGE_CO_TRY(co_await require_directory(thread, link));
  if (!has_flag(RIDGE_RECURSIVE)) co_return co_await names.unlink(credentials, link.directory_id, link.name);
  RIDGE_CO_ASSIGN(const InodeReply root,
                  co_await names.lookup_entry(credentials, link.directory_id, link.name));
  if (root.attributes.type != FileType::kDirectory)
    co_return co_await names.unlink(credentials, link.directory_id, link.name);
  Status first_failure;
  const auto keep_first_failure = [&](const std::string& path, const Status& status) {
    const char* separator = path.empty() || path_.ends_with('/') ? "" : "/";
    if (first_failure) first_failure = add_context(status.error(), path_ + separator + path);
  };
  const Status status = co_await remove_tree(thread.get_client().get_shard_caller(), credentials, link,
                                             root.attributes.inode_id, {keep_first_failure});
  // An override has discarded the inode, or another caller has removed it.
  if (status.has_error_code(ErrorCode::kStaleHandle))
    co_return co_await names.remove_directory(credentials, link.directory_id, link.name);
  RIDGE_CO_TRY(status);
  co_return first_failure;
}

Task<Status> PathRequest::rename_entry(ClientThread& thread) {
  Client& client = thread.get_client();
  const Credentials& credentials = thread.get_credentials();
  const RenameMode mode = has_flag(RIDGE_EXCLUSIVE) ? RenameMode::kNoReplace : RenameMode::kReplace;
  NamespaceClient& names = client.get_namespace();
  if (auto assumed = has_flag(RIDGE_KEEP_REFERENT) ? std::nullopt : assume_link(names, new_path_)) {
    Credentials user = credentials;
    user.assumed_path = std::move(assumed->path);
    const auto rename = [&](const Credentials& validated_user, Link source) {
      return names.rename(validated_user, std::move(source), assumed->link, mode);
    };
    if (const auto status = co_await run_on_assumed_link<void>(names, std::move(user), path_, rename))
      co_return *status;
  }
  RIDGE_CO_ASSIGN(const Link source, co_await client.resolve_link(credentials, path_));
  if (path_.ends_with('/') || new_path_.ends_with('/'))
    RIDGE_CO_TRY(co_await require_directory(thread, source));
  Result<Link> destination = co_await client.resolve_link(credentials, new_path_);
  if (destination.has_error_code(ErrorCode::kNotFound) && has_flag(RIDGE_CREATE_PARENTS)) {
    RIDGE_CO_TRY(co_await create_parents(thread, umask_, new_path_));
    destination = co_await client.resolve_link(credentials, new_path_);
  }
  RIDGE_CO_TRY(destination);
  if (has_flag(RIDGE_KEEP_REFERENT))
    RIDGE_CO_TRY(
        co_await check_rename_keeps_referent(client.get_namespace(), credentials, source, *destination));
  co_return co_await names.rename(credentials, source, *destination, mode);
}

}  // namespace ridge
