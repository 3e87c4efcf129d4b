#include "simulation/simulated_disk.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/assertion.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

// A rotating disk still has this many bytes before the head in its buffer.
constexpr uint64_t kRereadSize = 64 * kKiB;

std::string normalize_path(const std::string& path) {
  std::string normal_path = (std::filesystem::path("/") / path).lexically_normal().string();
  if (normal_path.size() > 1 && normal_path.ends_with('/')) normal_path.pop_back();
  return normal_path;
}

std::string get_parent_path(const std::string& path) {
  return std::filesystem::path(path).parent_path().string();
}

// True for `directory` itself too.
bool is_below(const std::string& path, const std::string& directory) {
  return directory == "/" ||
         (path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/'));
}

bool is_block_aligned(const Bytes& slice) {
  return (reinterpret_cast<uintptr_t>(slice.data()) | slice.size()) % kDiskBlockSize == 0;
}

}  // namespace

class SimulatedDisk::OpenFile final : public DiskFile {
 public:
  OpenFile(SimulatedDisk& disk, std::string path, std::shared_ptr<SimulatedInode> inode,
           DiskOpenOptions options)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), options_(options) {
    if (options_.should_lock) inode_->is_locked = true;
  }
  ~OpenFile() override {
    if (options_.should_lock) inode_->is_locked = false;
  }

  Task<Result<Bytes>> read(uint64_t offset, size_t length) override {
    if (options_.is_direct && (offset | length) % kDiskBlockSize != 0) co_return make_alignment_error();
    co_await disk_.wait_for_head(path_, inode_.get(), offset, length, false);
    co_await disk_.wait_for_half_latency(path_);
    co_await disk_.wait_for_transfer(path_, length, disk_.reads_end_time_);
    disk_.traffic_.read_bytes += length;
    Bytes data = inode_->get_contents().read(offset, length);
    co_await disk_.wait_for_half_latency(path_);
    RIDGE_CO_TRY(disk_.draw_error(path_, &DiskConditions::read_error_probability));
    co_return data;
  }

  Task<Status> write(uint64_t offset, ByteChain data) override {
    co_await disk_.wait_for_head(path_, inode_.get(), offset, data.size(), false);
    co_return co_await apply_write(offset, std::move(data));
  }

  // It is one request, so the head serves nothing else before the sync.
  Task<Status> write_durably(uint64_t offset, ByteChain data) override {
    co_await disk_.wait_for_head(path_, inode_.get(), offset, data.size(), true);
    RIDGE_CO_TRY(co_await apply_write(offset, std::move(data)));
    co_return co_await apply_sync(inode_->get_change_count());
  }

  Task<Status> sync() override {
    const uint64_t change_count = inode_->get_change_count();
    co_await disk_.wait_for_head(path_, nullptr, 0, 0, true);
    co_return co_await apply_sync(change_count);
  }

  Task<Status> allocate(uint64_t size) override { return resize(size, false); }
  Task<Status> truncate(uint64_t size) override { return resize(size, true); }
  Result<uint64_t> get_size() override { return inode_->get_contents().get_size(); }
  Result<std::pair<uint64_t, uint64_t>> get_identity() override {
    return std::pair<uint64_t, uint64_t>(0, reinterpret_cast<uintptr_t>(inode_.get()));
  }

 private:
  Task<Status> apply_write(uint64_t offset, ByteChain data) {
    if (options_.is_direct &&
        (offset % kDiskBlockSize != 0 || !std::ranges::all_of(data.get_slices(), is_block_aligned))) {
      co_return make_alignment_error();
    }
    co_await disk_.wait_for_half_latency(path_);
    co_await disk_.wait_for_transfer(path_, data.size(), disk_.writes_end_time_);
    disk_.traffic_.written_bytes += data.size();
    RIDGE_CO_TRY(check_space(offset + data.size()));
    const Status status = disk_.draw_error(path_, &DiskConditions::write_error_probability);
    if (status || disk_.scheduler_.draw_boolean(0.5))
      inode_->write(offset, Bytes::take_string(data.to_string()));
    disk_.write_condition_.notify_all();
    co_await disk_.wait_for_half_latency(path_);
    co_return status;
  }

  Task<Status> apply_sync(uint64_t change_count) {
    co_await disk_.wait_for_half_latency(path_);
    const Status status = disk_.draw_error(path_, &DiskConditions::sync_error_probability);
    inode_->finish_sync(change_count, status.has_value());
    co_await disk_.wait_for_half_latency(path_);
    co_return status;
  }

  Task<Status> resize(uint64_t size, bool may_shrink) {
    co_await disk_.wait_for_half_latency(path_);
    RIDGE_CO_TRY(check_space(size));
    RIDGE_CO_TRY(disk_.draw_error(path_, &DiskConditions::write_error_probability));
    if (may_shrink || size > *get_size()) inode_->resize(size);
    co_await disk_.wait_for_half_latency(path_);
    co_return {};
  }

  Status check_space(uint64_t new_size) {
    const uint64_t size = *get_size();
    if (new_size <= size) return {};
    RIDGE_ASSIGN(const DiskSpace space, disk_.get_space(get_parent_path(path_)));
    if (new_size - size > space.available_bytes) return make_system_error(ENOSPC, path_);
    return {};
  }

  Error make_alignment_error() const {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: the offset, length or memory of direct I/O is not a multiple of {}", path_,
                      kDiskBlockSize);
  }

  SimulatedDisk& disk_;
  std::string path_;
  std::shared_ptr<SimulatedInode> inode_;
  DiskOpenOptions options_;
};

Task<Result<std::unique_ptr<DiskFile>>> SimulatedDisk::open(std::string path, DiskOpenOptions options) {
  path = normalize_path(path);
  co_await wait_for_half_latency(path);
  if (directories_.contains(path)) co_return make_system_error(EISDIR, path);
  if (options.is_exclusive && visible_files_.contains(path)) co_return make_system_error(EEXIST, path);
  if (!visible_files_.contains(path)) {
    if (!options.should_create || !directories_.contains(get_parent_path(path)))
      co_return make_system_error(ENOENT, path);
    RIDGE_CO_TRY(draw_error(path, &DiskConditions::write_error_probability));
    change_directory(path, {{path, std::make_shared<SimulatedInode>()}});
  }
  const std::shared_ptr<SimulatedInode>& inode = visible_files_.at(path);
  if (options.should_lock && inode->is_locked)
    co_return make_error(ErrorCode::kWouldBlock, "{} is locked by another process", path);
  co_return std::make_unique<OpenFile>(*this, path, inode, options);
}

// A simulated directory cannot be renamed or covered by a mount, so its path identifies it.
Task<Result<std::pair<uint64_t, uint64_t>>> SimulatedDisk::get_identity(std::string directory,
                                                                        std::string name) {
  const std::string path = normalize_path(name == "." ? directory : directory + "/" + name);
  if (const auto file = visible_files_.find(path); file != visible_files_.end())
    co_return std::pair<uint64_t, uint64_t>(0, reinterpret_cast<uintptr_t>(file->second.get()));
  if (!directories_.contains(path)) co_return make_system_error(ENOENT, path);
  co_return std::pair<uint64_t, uint64_t>(1, std::hash<std::string>()(path));
}

Task<Result<std::string>> SimulatedDisk::find_mount_point(std::string /*directory*/) { co_return "/"; }

Task<Status> SimulatedDisk::remove(std::string path) {
  path = normalize_path(path);
  co_await wait_for_half_latency(path);
  if (!visible_files_.contains(path)) co_return make_system_error(ENOENT, path);
  change_directory(path, {{path, nullptr}});
  co_await wait_for_half_latency(path);
  co_return {};
}

Task<Status> SimulatedDisk::rename(std::string old_path, std::string new_path) {
  old_path = normalize_path(old_path);
  new_path = normalize_path(new_path);
  co_await wait_for_half_latency(new_path);
  if (!visible_files_.contains(old_path)) co_return make_system_error(ENOENT, old_path);
  if (!directories_.contains(get_parent_path(new_path))) co_return make_system_error(ENOENT, new_path);
  change_directory(new_path, {{new_path, visible_files_.at(old_path)}, {old_path, nullptr}});
  co_await wait_for_half_latency(new_path);
  co_return {};
}

Task<Status> SimulatedDisk::sync_directory(std::string path) {
  path = normalize_path(path);
  const uint64_t change_count = change_count_;
  co_await wait_for_head(path, nullptr, 0, 0, true);
  co_await wait_for_half_latency(path);
  if (!directories_.contains(path)) co_return make_system_error(ENOENT, path);
  RIDGE_CO_TRY(draw_error(path, &DiskConditions::sync_error_probability));
  for (DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (change.directory == path && change.sequence < change_count)
      apply_entries(change.entries, durable_files_);
    else
      unsynced_changes_.push_back(std::move(change));
  }
  co_await wait_for_half_latency(path);
  co_return {};
}

Task<Status> SimulatedDisk::create_directories(std::string path) {
  path = normalize_path(path);
  co_await wait_for_half_latency(path);
  for (; !directories_.contains(path); path = get_parent_path(path)) {
    if (visible_files_.contains(path)) co_return make_system_error(ENOTDIR, path);
    directories_.insert(path);
  }
  co_return {};
}

Task<Result<std::vector<std::string>>> SimulatedDisk::list_directory(std::string path) {
  co_return list_names(path);
}

Result<std::vector<std::string>> SimulatedDisk::list_names(const std::string& path) const {
  const std::string directory = normalize_path(path);
  if (!directories_.contains(directory)) return make_system_error(ENOENT, path);
  std::vector<std::string> names;
  const auto add_if_child = [&](const std::string& child) {
    if (child != "/" && get_parent_path(child) == directory)
      names.push_back(std::filesystem::path(child).filename().string());
  };
  for (const auto& [child, inode] : visible_files_) add_if_child(child);
  for (const std::string& child : directories_) add_if_child(child);
  std::ranges::sort(names);
  return names;
}

Task<Result<DiskSpace>> SimulatedDisk::query_space(std::string directory) { co_return get_space(directory); }

Result<DiskSpace> SimulatedDisk::get_space(const std::string& path) {
  const auto& [directory, conditions] = find_conditions(normalize_path(path));
  uint64_t used_bytes = 0;
  for (const auto& [file_path, inode] : visible_files_) {
    if (is_below(file_path, directory)) used_bytes += inode->get_contents().get_size();
  }
  return DiskSpace{conditions.capacity_bytes,
                   conditions.capacity_bytes - std::min(used_bytes, conditions.capacity_bytes)};
}

void SimulatedDisk::set_conditions(DiskConditions conditions, const std::string& directory) {
  conditions_[normalize_path(directory)] = conditions;
}

void SimulatedDisk::clear_conditions(const std::string& directory) {
  conditions_.erase(normalize_path(directory));
}

void SimulatedDisk::lose_power() {
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (scheduler_.draw_boolean(0.5)) apply_entries(change.entries, durable_files_);
  }
  // A kept and a lost rename can leave one inode under two names, so each name gets a copy.
  for (auto& [path, inode] : durable_files_) {
    inode->lose_power(scheduler_);
    inode = std::make_shared<SimulatedInode>(inode->get_contents());
  }
  visible_files_ = durable_files_;
}

DiskSnapshot SimulatedDisk::take_snapshot(const std::string& directory) const {
  DiskSnapshot snapshot{.directory = normalize_path(directory)};
  for (const std::string& path : directories_) {
    if (is_below(path, snapshot.directory)) snapshot.directories.insert(path);
  }
  for (const auto& [path, inode] : visible_files_) {
    if (is_below(path, snapshot.directory)) snapshot.files.emplace(path, inode->get_contents());
  }
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const DiskSnapshot& snapshot) {
  wipe(snapshot.directory);
  directories_.insert(snapshot.directories.begin(), snapshot.directories.end());
  for (const auto& [path, contents] : snapshot.files) {
    visible_files_[path] = durable_files_[path] = std::make_shared<SimulatedInode>(contents);
  }
}

void SimulatedDisk::swap_directories(const std::string& first_directory,
                                     const std::string& second_directory) {
  const DiskSnapshot snapshots[] = {take_snapshot(first_directory), take_snapshot(second_directory)};
  for (const size_t index : {0, 1}) {
    const DiskSnapshot& source = snapshots[index];
    DiskSnapshot moved{.directory = snapshots[1 - index].directory};
    const auto move_path = [&](const std::string& path) {
      return moved.directory + path.substr(source.directory.size());
    };
    for (const std::string& path : source.directories) moved.directories.insert(move_path(path));
    for (const auto& [path, contents] : source.files) moved.files.emplace(move_path(path), contents);
    restore_snapshot(moved);
  }
}

void SimulatedDisk::wipe(const std::string& directory) {
  const std::string root = normalize_path(directory);
  const auto is_wiped_file = [&](const auto& entry) { return is_below(entry.first, root); };
  std::erase_if(visible_files_, is_wiped_file);
  std::erase_if(durable_files_, is_wiped_file);
  std::erase_if(directories_, [&](const auto& path) { return path != root && is_below(path, root); });
  std::erase_if(unsynced_changes_, [&](const auto& change) { return is_below(change.directory, root); });
}

void SimulatedDisk::corrupt_byte(const std::string& path, uint64_t offset) {
  const auto file = visible_files_.find(normalize_path(path));
  RIDGE_ASSERT(file != visible_files_.end(), "{} does not exist", path);
  file->second->flip_bit(offset);
}

bool SimulatedDisk::corrupt_random_byte(const std::string& directory) {
  const DiskSnapshot snapshot = take_snapshot(directory);
  uint64_t byte_count = 0;
  for (const auto& [path, contents] : snapshot.files) byte_count += contents.count_written_bytes();
  if (byte_count == 0) return false;
  uint64_t index = scheduler_.draw_index(byte_count);
  auto file = snapshot.files.begin();
  for (; index >= file->second.count_written_bytes(); ++file) index -= file->second.count_written_bytes();
  corrupt_byte(file->first, file->second.find_written_byte(index));
  return true;
}

void SimulatedDisk::apply_entries(const InodeMap& entries, InodeMap& files) {
  for (const auto& [path, inode] : entries) {
    if (inode)
      files[path] = inode;
    else
      files.erase(path);
  }
}

void SimulatedDisk::change_directory(const std::string& path, InodeMap entries) {
  apply_entries(entries, visible_files_);
  unsynced_changes_.push_back({change_count_++, get_parent_path(path), std::move(entries)});
}

const std::pair<const std::string, DiskConditions>& SimulatedDisk::find_conditions(
    const std::string& path) const {
  // A directory sorts after its ancestors, and "/" always matches.
  return *std::find_if(conditions_.rbegin(), conditions_.rend(),
                       [&](const auto& entry) { return is_below(path, entry.first); });
}

Task<> SimulatedDisk::wait_for_transfer(const std::string& path, uint64_t byte_count, TimePoint& busy_until) {
  const DiskConditions& conditions = find_conditions(path).second;
  const auto bytes_per_second = static_cast<int64_t>(conditions.bytes_per_second);
  if (bytes_per_second == 0 || conditions.seek_time > 0s) co_return;
  busy_until =
      std::max(busy_until, get_time()) + Duration(1s) * static_cast<int64_t>(byte_count) / bytes_per_second;
  co_await sleep_until(busy_until);
}

Task<> SimulatedDisk::wait_for_head(const std::string& path, const SimulatedInode* inode, uint64_t offset,
                                    uint64_t length, bool is_sync) {
  const auto& [directory, conditions] = find_conditions(path);
  if (conditions.seek_time == 0s) co_return;
  const auto get_transfer_time = [&](uint64_t byte_count) {
    return Duration(Duration(1s).count() * byte_count / conditions.bytes_per_second);
  };
  Head& head = heads_[directory];
  Duration duration = get_transfer_time(length) + (is_sync ? conditions.rotation_time : 0s);
  if (length > 0) {
    // The head passes a short gap faster than it seeks.
    const bool is_ahead = inode == head.inode && offset + kRereadSize >= head.offset;
    const uint64_t gap_size = offset - std::min(offset, head.offset);
    duration += is_ahead ? std::min(get_transfer_time(gap_size), conditions.seek_time) : conditions.seek_time;
    head.inode = inode;
    head.offset = offset + length;
  }
  head.busy_until = std::max(head.busy_until, get_time()) + duration;
  co_await sleep_until(head.busy_until);
}

Task<> SimulatedDisk::wait_for_half_latency(const std::string& path) {
  co_await sleep_for(scheduler_.draw_latency(find_conditions(path).second.latency) / 2);
}

Status SimulatedDisk::draw_error(const std::string& path, double DiskConditions::* probability) {
  const double error_probability = find_conditions(path).second.*probability;
  if (error_probability > 0 && scheduler_.draw_boolean(error_probability))
    return make_system_error(EIO, path);
  return {};
}

}  // namespace ridge
