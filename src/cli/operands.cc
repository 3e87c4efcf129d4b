#include "cli/operands.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <poll.h>

#include <filesystem>

#include "base/units.h"
#include "cli/file_list.h"
#include "cli/mount_table.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr size_t kListBlockSize = 64 * kKiB;
constexpr size_t kMaxCachedDirectoryCount = 16384;
// The helper thread returns after this time without input, so that the command can be cancelled.
constexpr int kInputPollTimeoutMs = 100;

// Makes the path absolute, and removes repeated slashes and inner "." components.
std::string normalize_store_path(std::string_view path) {
  std::string normalized = "/";
  for (const char character : path) {
    if (character == '/' && normalized.ends_with("/.")) normalized.pop_back();
    if (character != '/' || normalized.back() != '/') normalized += character;
  }
  return normalized;
}

Result<std::string> get_canonical_path(const std::string& path) {
  std::error_code error;
  std::string canonical_path = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), "cannot resolve the path");
  return canonical_path;
}

}  // namespace

class OperandReader::BlockingReader {
 public:
  struct Batch {
    std::vector<Operand> operands;
    bool is_last = false;
  };

  explicit BlockingReader(const FileArguments& arguments)
      : paths_(arguments.paths), list_path_(arguments.list_path), parser_(arguments.is_nul_separated) {}

  Result<Batch> read_batch() {
    Batch batch{.is_last = list_path_.empty()};
    if (!list_path_.empty()) {
      RIDGE_ASSIGN(batch.is_last, read_list_block());
    }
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
    if (!is_entry_name(get_base_name(operand.text))) return follow_symlink(std::move(operand.text));
    // The last component may be missing, or a symbolic link that the command must not follow.
    translate_operand(operand, resolve_parent(operand.text));
    if (!operand.store_path.empty() || operand.error) return operand;
    Operand target = follow_symlink(operand.text);
    target.is_local_symlink = true;
    return target.store_path.empty() ? operand : target;
  }

  Operand follow_symlink(std::string text) {
    Operand operand{.text = std::move(text)};
    translate_operand(operand, get_canonical_path(operand.text));
    return operand;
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

  void translate_operand(Operand& operand, const Result<std::string>& canonical_path) {
    if (!canonical_path) {
      operand.error = canonical_path.error();
      return;
    }
    if (mount_table_->is_automount(*canonical_path)) {
      // Any lookup below the mount point triggers the mount, even one that fails.
      std::ignore = ::access((*canonical_path + "/.").c_str(), F_OK);
      load_mount_table();
    }
    if (const std::optional<MountedPath> mounted = mount_table_->translate_path(*canonical_path)) {
      operand.store_path =
          normalize_store_path(mounted->store_path + (operand.text.ends_with('/') ? "/" : ""));
      operand.mount_config_path = mounted->config_path;
    }
  }

  // Returns `path` with all components but the last made canonical.
  Result<std::string> resolve_parent(const std::string& path) {
    RIDGE_ASSIGN(const std::string directory, resolve_directory(get_parent_prefix(path)));
    return join_path(directory, get_base_name(path));
  }

  // `prefix` is a result of get_parent_prefix(). Its last components may be missing, as for `mkdir -p`, but
  // none may be a dangling link. Each lookup inside a mount is a round trip, so results are cached.
  Result<std::string> resolve_directory(const std::string& prefix) {
    if (const auto entry = canonical_paths_.find(prefix); entry != canonical_paths_.end())
      return entry->second;
    Result<std::string> path = get_canonical_path(prefix + ".");
    if (path.has_error_code(ErrorCode::kNotFound) && is_entry_name(get_base_name(prefix))) {
      RIDGE_ASSIGN(std::string missing_path, resolve_parent(prefix));
      std::error_code error;
      if (!std::filesystem::is_symlink(missing_path, error)) path = std::move(missing_path);
    }
    if (canonical_paths_.size() >= kMaxCachedDirectoryCount) canonical_paths_.clear();
    if (path) canonical_paths_.emplace(prefix, *path);
    return path;
  }

  std::vector<std::string> paths_;
  std::string list_path_;
  UniqueDescriptor list_;
  FileListParser parser_;
  std::optional<MountTable> mount_table_;
  absl::flat_hash_map<std::string, std::string> canonical_paths_;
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
