#include "cli/mounted_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/namespace/tree_walk.h"

namespace ridge {
namespace {

using std::filesystem::file_type;
using NamedType = std::pair<std::string, file_type>;

constexpr size_t kDirectoryPageSize = 1024;

// Returns no entries at the end.
Result<std::vector<NamedType>> read_directory_page(
    const std::string& path, std::optional<std::filesystem::directory_iterator>& iterator) {
  std::vector<NamedType> entries;
  std::error_code error;
  if (!iterator) iterator.emplace(path, error);
  for (; !error && *iterator != end(*iterator) && entries.size() < kDirectoryPageSize;
       iterator->increment(error)) {
    // These calls use the type in the directory entry.
    const std::filesystem::directory_entry& entry = **iterator;
    if (entry.is_symlink(error)) continue;
    if (entry.is_directory(error)) entries.emplace_back(entry.path().filename(), file_type::directory);
    if (entry.is_regular_file(error)) entries.emplace_back(entry.path().filename(), file_type::regular);
  }
  if (error) return make_system_error(error.value(), "cannot list the directory");
  return entries;
}

struct OpenDirectory {
  UniqueDescriptor descriptor;
  std::pair<uint64_t, uint64_t> identity;
};

Result<OpenDirectory> open_directory(const std::string& path) {
  UniqueDescriptor descriptor(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  struct stat status{};
  if (!descriptor.is_valid() || ::fstat(descriptor.get(), &status) != 0)
    return make_system_error(errno, "cannot open the directory");
  return OpenDirectory{std::move(descriptor), {status.st_dev, status.st_ino}};
}

// Like a listing, a walk omits an entry that is removed or renamed during it.
bool was_removed_during_walk(const Operand& entry, const Error& error) {
  return !entry.descriptor_path.empty() && !entry.descriptor_path.ends_with('/') && is_removal_error(error);
}

}  // namespace

Task<Status> MountedFiles::visit_entries(Selection selection, Visitor visitor) {
  selected_type_ =
      selection.types == Selection::Types::kDirectories ? file_type::directory : file_type::regular;
  selection_ = selection;
  visitor_ = std::move(visitor);
  for (Operand& operand : operands_) co_await report_operand(operand);
  const Status status = co_await batch_.visit_operands(
      [&](Operand operand) { return report_operand(operands_.emplace_back(std::move(operand))); }, 1);
  co_await visits_.join();
  co_return status;
}

Task<> MountedFiles::report_operand(Operand& operand) {
  if (const Status status = co_await visit_operand(operand); !status)
    co_await batch_.report_failure(get_file_name(operand), status.error());
}

Task<Status> MountedFiles::visit_operand(Operand& operand) {
  if (operand.error) co_return *operand.error;
  if (operand.mount_config_path.empty())
    co_return make_error(ErrorCode::kInvalidArgument,
                         "without a key, each PATH must be inside a RidgeFS mount");
  const auto get_type = [path = operand.get_local_path()]() -> Result<file_type> {
    std::error_code error;
    const file_type type = std::filesystem::status(path, error).type();
    return error ? make_system_error(error.value(), "cannot resolve the path") : Result<file_type>(type);
  };
  RIDGE_CO_ASSIGN(const file_type type, co_await threads_.run(get_type));
  const bool is_directory = type == file_type::directory || operand.directory_identity.has_value();
  const bool is_tree = is_directory && (selection_.is_recursive || visits_whole_trees());
  if (type != selected_type_ && !is_tree) co_return make_type_error(selection_, is_directory);
  if (!is_tree) co_return co_await visit_root(type, operand);
  co_return co_await call_with_directory(operand, std::bind_front(&MountedFiles::visit_root, this, type));
}

Task<Status> MountedFiles::call_with_directory(Operand& operand,
                                               std::function<Task<Status>(const Operand&)> action) {
  if (!operand.descriptor_path.empty()) co_return co_await action(operand);
  RIDGE_CO_ASSIGN(OpenDirectory directory,
                  co_await threads_.run(std::bind_front(open_directory, operand.text)));
  if (operand.directory_identity.value_or(directory.identity) != directory.identity)
    co_return make_error(ErrorCode::kConflict, "the path now names another directory; run the command again");
  operand.directory_identity = directory.identity;
  Operand opened = operand;
  opened.descriptor_path = fmt::format("/proc/self/fd/{}/", directory.descriptor.get());
  // A mount's probe uses its first operand until the command ends.
  if (std::cmp_less(descriptors_.size(), ::sysconf(_SC_OPEN_MAX) / 2) ||
      !probes_.contains(operand.mount_config_path)) {
    descriptors_.push_back(std::move(directory.descriptor));
    operand = opened;
  }
  const Status status = co_await action(opened);
  if (operand.descriptor_path.empty()) co_await visits_.join();
  co_return status;
}

Task<Status> MountedFiles::visit_root(file_type type, const Operand& root) {
  if (!probes_.contains(root.mount_config_path)) {
    RIDGE_CO_ASSIGN(const uint64_t change_count, co_await query<uint64_t>(root, kProbeQuery));
    probes_[root.mount_config_path] = {root, change_count};
  }
  co_await visit_tree(remove_trailing_slash(root), type);
  co_return {};
}

Task<> MountedFiles::visit_tree(Operand root, file_type type) {
  if (type == selected_type_ || visits_whole_trees()) {
    co_await visits_.join(kMaxConcurrentCallCount - 1);
    visits_.spawn(visit_entry(root));
  }
  if (type != file_type::directory || !selection_.is_recursive) co_return;
  const auto read_page = [path = root.descriptor_path,
                          iterator = std::make_shared<std::optional<std::filesystem::directory_iterator>>()] {
    return read_directory_page(path, *iterator);
  };
  while (!batch_.is_stopping()) {
    const Result<std::vector<NamedType>> page = co_await threads_.run(read_page);
    if (!page && !was_removed_during_walk(root, page.error()))
      batch_.get_report().add_failure(get_file_name(root), page.error());
    if (!page || page->empty()) co_return;
    for (const auto& [name, entry_type] : *page) {
      Operand entry{.text = join_path(root.text, name),
                    .store_path = join_path(root.store_path, name),
                    .descriptor_path = join_path(root.descriptor_path, name)};
      co_await visit_tree(std::move(entry), entry_type);
    }
  }
}

Task<> MountedFiles::visit_entry(Operand entry) {
  co_await batch_.run_job(get_file_name(entry), call_visitor(entry));
}

Task<Status> MountedFiles::call_visitor(const Operand& entry) {
  const Status status = co_await visitor_(*this, entry);
  co_return !status && was_removed_during_walk(entry, status.error()) ? Status() : status;
}

Task<Result<bool>> MountedFiles::have_servers_changed() {
  bool have_changed = false;
  for (auto& [config_path, probe] : probes_) {
    RIDGE_CO_ASSIGN(const uint64_t change_count, co_await query<uint64_t>(probe.file, kProbeQuery));
    have_changed |= std::exchange(probe.change_count, change_count) != change_count;
  }
  co_return have_changed;
}

}  // namespace ridge
