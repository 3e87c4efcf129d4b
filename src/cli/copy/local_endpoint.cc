#include <absl/container/btree_set.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "cli/copy/endpoint.h"
#include "cli/copy/local_attributes.h"
#include "cli/copy/local_source.h"
#include "cli/copy/local_target.h"
#include "cli/operands.h"

namespace ridge {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kDirectoryPageSize = 256;
// Directories are synced in batches, and files before their rename, with concurrent calls that share journal
// commits. syncfs() is faster on an idle file system, but it also waits for the writes of other programs.
constexpr size_t kSyncBatchSize = 4096;
constexpr size_t kSyncThreadCount = 32;

struct ListedNode {
  std::string path;
  Result<CopyNode> node;
};

// `name` is relative to the descriptor `directory`.
Result<CopyNode> read_local_node(int directory, const char* name, const std::string& path, int flags) {
  struct stat status{};
  if (::fstatat(directory, name, &status, flags) != 0)
    return make_system_error(errno, "cannot access " + path);
  CopyNode node = make_local_node(path, status);
  RIDGE_TRY(read_local_acls(path, node.attributes));
  return node;
}

Result<CopyNode> read_local_node(const std::string& path, SymlinkMode symlink_mode = SymlinkMode::kNoFollow) {
  return read_local_node(AT_FDCWD, path.c_str(), path,
                         symlink_mode == SymlinkMode::kFollow ? 0 : AT_SYMLINK_NOFOLLOW);
}

// Opens `stream` in the first call, and closes it after the last page.
Result<std::vector<ListedNode>> read_directory_page(const std::string& path, std::shared_ptr<DIR>& stream) {
  if (stream == nullptr) {
    DIR* const opened = ::opendir(path.c_str());
    if (opened == nullptr) return make_system_error(errno, "cannot list the directory");
    stream.reset(opened, ::closedir);
  }
  std::vector<ListedNode> nodes;
  while (nodes.size() < kDirectoryPageSize) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr && errno != 0) return make_system_error(errno, "cannot list the directory");
    if (entry == nullptr) {
      stream.reset();
      break;
    }
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    const std::string entry_path = join_path(path, name);
    nodes.push_back(
        {entry_path, read_local_node(::dirfd(stream.get()), entry->d_name, entry_path, AT_SYMLINK_NOFOLLOW)});
  }
  return nodes;
}

// Returns nullopt if the file was written in place.
Result<std::optional<CopyNode>> finish_target(LocalTarget& target, uint64_t size) {
  RIDGE_ASSIGN(const std::string path, target.finish(size));
  if (path.empty()) return std::nullopt;
  RIDGE_ASSIGN(CopyNode node, read_local_node(path));
  return node;
}

Status sync_path(const std::string& path) {
  const UniqueDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // A mode without read permission leaves only the call that needs no descriptor.
  if (!descriptor.is_valid() && errno == EACCES) {
    ::sync();
  } else if (!descriptor.is_valid() || ::fsync(descriptor.get()) != 0) {
    return make_system_error(errno, "cannot sync " + path);
  }
  return {};
}

class LocalEndpoint final : public Endpoint {
 public:
  Task<Result<CopyNode>> get_node(std::string path, SymlinkMode symlink_mode) override {
    if (path == "-") co_return CopyNode{{path}, {.type = FileType::kFifo, .mode = 0666}};
    co_return co_await thread_pool_.run([=] { return read_local_node(path, symlink_mode); });
  }

  Task<Result<CopyNode>> get_entry(CopyLocation location) override {
    return get_node(std::move(location.path), SymlinkMode::kNoFollow);
  }

  Task<Status> list_directory(const CopyNode& directory, NodeVisitor visitor) override {
    const auto stream = std::make_shared<std::shared_ptr<DIR>>();
    do {
      RIDGE_CO_ASSIGN(std::vector<ListedNode> page,
                      co_await thread_pool_.run([stream, path = directory.location.path] {
                        return read_directory_page(path, *stream);
                      }));
      for (ListedNode& listed : page) {
        if (!co_await visitor({std::move(listed.path)}, std::move(listed.node))) co_return {};
      }
    } while (*stream != nullptr);
    co_return {};
  }

  Task<Result<std::string>> read_symlink(const CopyNode& symlink) override {
    return thread_pool_.run([path = symlink.location.path]() -> Result<std::string> {
      std::error_code error;
      std::string target = std::filesystem::read_symlink(path, error);
      if (error) return make_system_error(error.value(), "cannot read the symbolic link");
      return target;
    });
  }

  Task<Result<std::vector<Xattr>>> read_xattrs(const CopyNode& node) override {
    return thread_pool_.run([path = node.location.path] { return read_local_xattrs(path); });
  }

  Task<Result<SourceContents>> open_source(const CopyNode& node) override {
    return thread_pool_.run(
        [this, path = node.location.path] { return open_local_source(path, thread_pool_); });
  }

  Task<Result<std::optional<CopyNode>>> write_file(CopyLocation location, SourceContents contents,
                                                   TargetAttributes attributes) override {
    const auto target = std::make_shared<LocalTarget>(std::move(location.path), std::move(attributes));
    const bool is_whole = contents.file == nullptr;
    if (!is_whole) RIDGE_CO_TRY(co_await write_extents(target, *contents.file));
    const uint64_t size = is_whole ? contents.data.size() : contents.file->get_size();
    auto finish = [target, is_whole, size,
                   data = std::move(contents.data)]() -> Result<std::optional<CopyNode>> {
      if (is_whole) {
        RIDGE_TRY(target->open());
        RIDGE_TRY(target->write({0, data}));
      }
      return finish_target(*target, size);
    };
    RIDGE_CO_ASSIGN(const std::optional<CopyNode> node, co_await sync_thread_pool_.run(std::move(finish)));
    if (node) co_await record_change(*node);
    co_return node;
  }

  Task<Result<CopyNode>> make_directory(CopyLocation location, uint32_t mode) override {
    return change_node(
        [path = location.path, mode]() -> Status {
          if (::mkdir(path.c_str(), mode) != 0) return make_system_error(errno, "cannot create " + path);
          return {};
        },
        location.path);
  }

  Task<Result<CopyNode>> make_special_file(CopyLocation location, Attributes source,
                                           std::string symlink_target, TargetAttributes target) override {
    return change_node([=] { return make_local_special_file(location.path, source, symlink_target, target); },
                       location.path);
  }

  Task<Status> make_link(const CopyNode& file, CopyLocation location, bool should_overwrite) override {
    RIDGE_CO_TRY(co_await change_node([=] { return make_local_link(file, location.path, should_overwrite); },
                                      location.path));
    co_return {};
  }

  Task<Status> set_directory_attributes(const CopyNode& directory, TargetAttributes target) override {
    const std::string path = directory.location.path;
    RIDGE_CO_TRY(
        co_await change_node([=] { return set_local_attributes(join_path(path, ""), target); }, path));
    co_return {};
  }

  Task<Status> sync() override {
    co_await sync_changed_paths();
    co_return sync_status_;
  }

 private:
  // Each write overlaps with the read of the next extent.
  Task<Status> write_extents(std::shared_ptr<LocalTarget> target, SourceFile& source) {
    Status write_status = co_await thread_pool_.run([target] { return target->open(); });
    RIDGE_CO_TRY(write_status);
    TaskGroup writes;
    while (true) {
      Result<FileExtent> extent = co_await source.read_next_extent();
      co_await writes.join();
      RIDGE_CO_TRY(write_status);
      if (!extent) co_return extent.error();
      if (extent->data.empty()) co_return {};
      writes.spawn(write_extent(target, std::move(*extent), write_status));
    }
  }

  Task<> write_extent(std::shared_ptr<LocalTarget> target, FileExtent extent, Status& status) {
    status =
        co_await thread_pool_.run([target, extent = std::move(extent)] { return target->write(extent); });
  }

  // Calls `change` on a helper thread, and returns the node at `path`.
  Task<Result<CopyNode>> change_node(std::function<Status()> change, std::string path) {
    RIDGE_CO_ASSIGN(CopyNode node, co_await thread_pool_.run([=]() -> Result<CopyNode> {
      RIDGE_TRY(change());
      return read_local_node(path);
    }));
    co_await record_change(node);
    co_return node;
  }

  Task<> sync_changed_paths() {
    std::vector<Task<Status>> syncs;
    for (const std::string& path : std::exchange(changed_paths_, {}))
      syncs.push_back(sync_thread_pool_.run([path] { return sync_path(path); }));
    for (Status& status : co_await when_all(std::move(syncs))) {
      if (sync_status_) sync_status_ = std::move(status);
    }
  }

  Task<> record_change(const CopyNode& node) {
    const std::string& path = node.location.path;
    const std::string directory = get_parent_prefix(path) + ".";
    changed_paths_.insert(directory);
    if (node.attributes.type == FileType::kDirectory) changed_paths_.insert(path);
    if (changed_paths_.size() >= kSyncBatchSize) co_await sync_changed_paths();
  }

  absl::btree_set<std::string> changed_paths_;
  Status sync_status_;  // The first failure.
  ThreadPool sync_thread_pool_{kSyncThreadCount};
  ThreadPool thread_pool_{kThreadCount};
};

}  // namespace

std::unique_ptr<Endpoint> make_local_endpoint() { return std::make_unique<LocalEndpoint>(); }

}  // namespace ridge
