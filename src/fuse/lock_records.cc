#include "fuse/lock_records.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "fuse/system_call.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr std::string_view kRecordDirectory = "/dev/shm";

template <typename Value>
bool has_inode(const std::set<std::pair<InodeId, Value>>& entries, InodeId inode_id) {
  const auto entry = entries.lower_bound({inode_id, {}});
  return entry != entries.end() && entry->first == inode_id;
}

}  // namespace

// The format is that of proc_pid_maps(5).
std::set<MountedFile> list_mapped_files(pid_t thread_id) {
  std::set<MountedFile> files;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    std::string ignored_field;
    unsigned major_id = 0;
    unsigned minor_id = 0;
    char separator = 0;
    uint64_t number = 0;
    std::istringstream(line) >> ignored_field >> ignored_field >> ignored_field >> std::hex >> major_id >>
        separator >> minor_id >> std::dec >> number;
    files.emplace(InodeId{number}, makedev(major_id, minor_id));
  }
  return files;
}

LockRecords::LockRecords(const std::string& mount_point)
    : path_prefix_(
          fmt::format("{}/ridge-lock-{:x}-", kRecordDirectory, std::hash<std::string>()(mount_point))) {
  for (const std::filesystem::path& path : list_proc_directory(kRecordDirectory)) {
    struct stat status{};
    if (!path.native().starts_with(path_prefix_) || ::lstat(path.c_str(), &status) != 0 ||
        status.st_uid != ::geteuid())
      continue;
    earlier_records_.emplace(InodeId{std::strtoull(path.c_str() + path_prefix_.size(), nullptr, 10)}, path);
  }
}

std::string LockRecords::get_record_prefix(MountedFile file) const {
  return fmt::format("{}{}-{}-", path_prefix_, to_integer(file.first), file.second);
}

std::string LockRecords::create_record(InodeId inode_id) {
  // Another user must not be able to take the name first.
  uint64_t suffix = 0;
  get_runtime().fill_secure_random({reinterpret_cast<char*>(&suffix), sizeof(suffix)});
  std::string path = fmt::format("{}{:x}", get_record_prefix({inode_id, device_id_}), suffix);
  if (::mknod(path.c_str(), S_IFREG | S_IRUSR, 0) != 0 && !std::exchange(has_warned_, true)) {
    spdlog::warn("cannot create {}: {}; a restart of this mount will not fence its lock holders", path,
                 std::generic_category().message(errno));
  }
  return path;
}

LostLocks LockRecords::find_lost_locks(bool includes_mappings) const {
  auto records = earlier_records_;
  // After a lazy unmount, the earlier mount still runs and can release its locks.
  std::erase_if(records, [](const auto& record) { return ::access(record.second.c_str(), F_OK) != 0; });
  LostLocks locks;
  for (const pid_t process_id : list_process_ids()) {
    const std::filesystem::path process_path = fmt::format("/proc/{}", process_id);
    // A mapping keeps the flock of a closed descriptor.
    auto files = includes_mappings ? list_mapped_files(process_id) : std::set<MountedFile>();
    for (const std::filesystem::path& info_path : list_proc_directory(process_path / "fdinfo")) {
      const DescriptorInfo info = read_descriptor_info(info_path.string());
      if (has_inode(records, info.inode_id))
        files.emplace(info.inode_id, read_device_id(process_path / "fd" / info_path.filename()));
    }
    for (const MountedFile& file : files) {
      const std::string prefix = get_record_prefix(file);
      const auto record = records.lower_bound({file.first, prefix});
      if (record == records.end() || !record->second.starts_with(prefix)) continue;
      locks.files.insert(file);
      locks.holder_group_ids[process_id] = ::getpgid(process_id);
    }
  }
  if (!includes_mappings) return locks;
  for (const auto& [inode_id, path] : records) {
    if (!has_inode(locks.files, inode_id)) ::unlink(path.c_str());
  }
  return locks;
}

}  // namespace ridge
