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
    } else if (const std::optional<MountedPath> mounted = translate_local_path(operand.text)) {
      const bool needs_slash = operand.text.ends_with('/');
      operand.store_path = normalize_store_path(mounted->store_path + (needs_slash ? "/" : ""));
      operand.mount_config_path = mounted->config_path;
    }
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

  std::optional<MountedPath> translate_canonical_path(const std::string& path) {
    if (mount_table_->is_automount(path)) {
      // Any lookup below the mount point triggers the mount, even one that fails.
      std::ignore = ::access((path + "/.").c_str(), F_OK);
      load_mount_table();
    }
    return mount_table_->translate_path(path);
  }

  std::optional<MountedPath> translate_local_path(const std::string& path) {
    if (!mount_table_) load_mount_table();
    if (path.empty() || !mount_table_->has_ridge_mount_or_automount()) return std::nullopt;
    // The last component may be missing, or a symbolic link that the command must not follow.
    const std::string name = get_base_name(path);
    if (!name.empty() && name != "." && name != "..") {
      const std::string directory = get_parent_prefix(path) + ".";
      const std::string& canonical_directory = resolve_local_path(directory);
      if (canonical_directory.empty()) return std::nullopt;
      auto mounted = translate_canonical_path(join_path(canonical_directory, name));
      if (mounted) return mounted;
    }
    return translate_canonical_path(resolve_local_path(path));
  }

  // Returns an empty string after an error. Each lookup inside a mount is a round trip, so results are
  // cached.
  const std::string& resolve_local_path(const std::string& path) {
    if (canonical_paths_.size() >= kMaxCachedDirectoryCount) canonical_paths_.clear();
    const auto [entry, is_new] = canonical_paths_.try_emplace(path);
    std::error_code error;
    if (is_new)
      entry->second = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
    return entry->second;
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
