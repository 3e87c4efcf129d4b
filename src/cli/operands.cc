#include "cli/operands.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <filesystem>

#include "api/mount_table.h"
#include "base/units.h"
#include "cli/file_list.h"
#include "cli/mount_query.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr size_t kListBlockSize = 64 * kKiB;
constexpr size_t kMaxCachedDirectoryCount = 16384;
// The helper thread returns after this time without input, so that the command can be cancelled.
constexpr int kInputPollTimeoutMs = 100;
constexpr int kMaxLocalSymlinkCount = 40;  // The limit of the kernel.

// Makes the path absolute, and removes repeated slashes and inner "." components.
std::string normalize_store_path(std::string_view path) {
  std::string normalized = "/";
  for (const char character : path) {
    if (character == '/' && normalized.ends_with("/.")) normalized.pop_back();
    if (character != '/' || normalized.back() != '/') normalized += character;
  }
  return normalized;
}

// Where a local path leads. All fields are empty outside the RidgeFS mounts.
struct PathLocation {
  std::string store_path;
  std::string config_path;
  uint64_t cluster_id = 0;
  std::optional<NamedDirectory> unconfirmed_directory;
};

Error make_resolution_error(int error_number) {
  return make_system_error(error_number, "cannot resolve the path");
}

Operand make_local_operand(std::string text, const Result<PathLocation>& location) {
  Operand operand{.text = std::move(text)};
  if (!location) operand.error = location.error();
  if (!location || location->store_path.empty()) return operand;
  operand.store_path = normalize_store_path(location->store_path + (operand.text.ends_with('/') ? "/" : ""));
  operand.mount_config_path = location->config_path;
  operand.mount_cluster_id = location->cluster_id;
  operand.unconfirmed_directory = location->unconfirmed_directory;
  return operand;
}

// Does not follow the last component, even before a trailing slash.
std::filesystem::file_type get_entry_type(const std::string& path) {
  std::error_code error;
  return std::filesystem::symlink_status(get_parent_prefix(path) + get_base_name(path), error).type();
}

bool is_mount_point(const std::string& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &status);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

class OperandReader::BlockingReader {
 public:
  struct Batch {
    std::vector<Operand> operands;
    bool is_last = false;
  };

  explicit BlockingReader(const FileArguments& arguments)
      : paths_(arguments.paths),
        list_path_(arguments.list_path),
        parser_(arguments.is_nul_separated, arguments.requires_final_nul) {}

  Result<Batch> read_batch() {
    Batch batch{.is_last = list_path_.empty()};
    if (!list_path_.empty()) {
      RIDGE_ASSIGN(batch.is_last, read_list_block());
    }
    // A path must be resolved after it has arrived.
    directory_locations_.clear();
    known_device_ids_.clear();
    mount_table_.reset();
    for (std::string& path : std::exchange(paths_, {}))
      batch.operands.push_back(parse_operand(std::move(path)));
    return batch;
  }

  Operand parse_operand(std::string text) {
    Operand operand{.text = std::move(text)};
    if (operand.has_store_prefix()) {
      operand.store_path = normalize_store_path(operand.text.substr(kStorePrefix.size()));
      return operand;
    }
    if (!mount_table_) load_mount_table();
    if (operand.text.empty() || !mount_table_->has_ridge_mount_or_automount()) return operand;
    const std::string name = get_base_name(operand.text);
    if (!is_entry_name(name) || (mount_table_->has_mount_point_name(name) &&
                                 get_entry_type(operand.text) == std::filesystem::file_type::directory))
      return follow_symlink(std::move(operand.text));
    if (mount_table_->has_mount_point_name(name) && is_mount_point(operand.text)) return operand;
    // The last component may be missing, or a symbolic link that the command must not follow.
    operand = make_local_operand(operand.text, locate_entry(operand.text));
    if (!operand.store_path.empty() || operand.error) return operand;
    Operand target = follow_symlink(operand.text);
    target.is_local_symlink = true;
    return target.store_path.empty() ? operand : target;
  }

  Operand follow_symlink(std::string text) {
    const Result<PathLocation> location = locate_target(text);
    return make_local_operand(std::move(text), location);
  }

 private:
  // Appends to `paths_`. Returns true at the end of the list.
  Result<bool> read_list_block() {
    const std::string context = "--files-from " + list_path_;
    if (!list_.is_valid()) {
      // O_NONBLOCK keeps open() from waiting for the writer of a FIFO.
      list_ =
          UniqueDescriptor(list_path_ == "-" ? ::dup(STDIN_FILENO)
                                             : ::open(list_path_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
      if (!list_.is_valid()) return make_system_error(errno, context);
    }
    pollfd request{.fd = list_.get(), .events = POLLIN};
    if (::poll(&request, 1, kInputPollTimeoutMs) <= 0) return false;
    std::string block(kListBlockSize, '\0');
    const ssize_t size = ::read(list_.get(), block.data(), block.size());
    if (size < 0) return errno == EAGAIN ? Result<bool>(false) : make_system_error(errno, context);
    block.resize(size);
    if (const Status status = parser_.parse_block(block, paths_); !status)
      return add_context(status.error(), context);
    return size == 0;
  }

  void load_mount_table() {
    Result<MountTable> table = MountTable::load();
    mount_table_ = table ? std::move(*table) : MountTable();
  }

  // The kernel's name of a directory is outdated after another client has renamed it or one above it.
  Result<std::string> translate_kernel_path(const std::string& directory) const {
    std::error_code error;
    const std::string path = std::filesystem::canonical(directory, error);
    const std::optional<MountedPath> mounted = mount_table_->translate_path(path);
    if (mounted && std::filesystem::equivalent(directory, path, error)) return mounted->store_path;
    if (error && error.value() != ENOENT) return make_resolution_error(error.value());
    return make_error(ErrorCode::kConflict, "the working directory was moved; change to its new path");
  }

  // `directory` ends in a slash, which triggers an automount, or in a dot.
  Result<PathLocation> locate_existing_directory(const std::string& directory) {
    struct stat status{};
    if (::stat(directory.c_str(), &status) != 0) return make_resolution_error(errno);
    if (known_device_ids_.insert(status.st_dev).second) load_mount_table();
    const std::optional<std::string> config_path = mount_table_->find_config_path(status.st_dev);
    if (!config_path) return PathLocation();
    RIDGE_ASSIGN(DirectoryLocation location, query_mount<DirectoryLocation>(directory, kLocationQuery));
    if (!location.store_path.empty())
      return PathLocation{std::move(location.store_path), *config_path, location.cluster_id};
    RIDGE_ASSIGN(const std::string store_path, translate_kernel_path(directory));
    return PathLocation{store_path, *config_path, location.cluster_id,
                        NamedDirectory{store_path, InodeId{status.st_ino}}};
  }

  // `prefix` is a result of get_parent_prefix(). Its last components may be missing, as for `mkdir -p`, but
  // none may be a dangling link. Each lookup inside a mount is a round trip, so results are cached.
  Result<PathLocation> locate_directory(const std::string& prefix) {
    if (const auto entry = directory_locations_.find(prefix); entry != directory_locations_.end())
      return entry->second;
    Result<PathLocation> location = locate_existing_directory(prefix + ".");
    if (location.has_error_code(ErrorCode::kNotFound) && is_entry_name(get_base_name(prefix)) &&
        get_entry_type(prefix) != std::filesystem::file_type::symlink)
      location = locate_entry(prefix);
    if (directory_locations_.size() >= kMaxCachedDirectoryCount) directory_locations_.clear();
    if (location) directory_locations_.emplace(prefix, *location);
    return location;
  }

  // Does not look up the last component.
  Result<PathLocation> locate_entry(const std::string& path) {
    RIDGE_ASSIGN(PathLocation location, locate_directory(get_parent_prefix(path)));
    if (!location.store_path.empty())
      location.store_path = join_path(location.store_path, get_base_name(path));
    return location;
  }

  // Follows symbolic links at the last component.
  Result<PathLocation> locate_target(std::filesystem::path path) {
    std::error_code error;
    if (std::filesystem::is_directory(path, error)) return locate_existing_directory(path / "");
    for (int link_count = 0; !error && std::filesystem::is_symlink(path, error); ++link_count) {
      if (link_count == kMaxLocalSymlinkCount) return make_resolution_error(ELOOP);
      path = path.parent_path() / std::filesystem::read_symlink(path, error);
    }
    if (error) return make_resolution_error(error.value());
    return locate_entry(path);
  }

  std::vector<std::string> paths_;
  std::string list_path_;
  UniqueDescriptor list_;
  FileListParser parser_;
  std::optional<MountTable> mount_table_;
  absl::flat_hash_set<uint64_t> known_device_ids_;  // `mount_table_` was loaded after each was seen.
  absl::flat_hash_map<std::string, PathLocation> directory_locations_;
};

OperandReader::OperandReader(const FileArguments& arguments)
    : reader_(std::make_shared<BlockingReader>(arguments)) {}

Task<Result<std::optional<Operand>>> OperandReader::peek_operand() {
  while (operands_.empty() && !is_at_end_) {
    RIDGE_CO_ASSIGN(BlockingReader::Batch batch,
                    co_await thread_pool_.run([reader = reader_] { return reader->read_batch(); }));
    std::ranges::move(batch.operands, std::back_inserter(operands_));
    is_at_end_ = batch.is_last;
  }
  co_return operands_.empty() ? std::nullopt : std::optional(operands_.front());
}

Task<Result<std::optional<Operand>>> OperandReader::read_operand() {
  Result<std::optional<Operand>> operand = co_await peek_operand();
  if (operand && *operand) operands_.pop_front();
  co_return operand;
}

Task<Operand> OperandReader::parse_operand(std::string text) {
  return thread_pool_.run([reader = reader_, text = std::move(text)] { return reader->parse_operand(text); });
}

Task<Operand> OperandReader::follow_symlink(std::string text) {
  return thread_pool_.run(
      [reader = reader_, text = std::move(text)] { return reader->follow_symlink(text); });
}

Operand remove_trailing_slash(Operand operand) {
  if (operand.store_path.ends_with('/') && operand.store_path != "/") operand.store_path.pop_back();
  return operand;
}

Status check_entry_path(std::string_view path) {
  if (is_entry_name(get_base_name(path))) return {};
  return make_error(ErrorCode::kInvalidArgument, "the path is the root, or ends in '.' or '..'");
}

bool is_entry_name(std::string_view name) { return !name.empty() && name != "." && name != ".."; }

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

std::string get_parent_prefix(std::string_view path) {
  return std::string(path.substr(0, path.rfind(get_base_name(path))));
}

std::string get_base_name(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace ridge
