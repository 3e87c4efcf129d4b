#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include "fuse/isolated_thread.h"
#include "fuse/proc_inspector.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

constexpr int kNoArgument = -1;

// The indexes of a call's arguments.
struct CallSignature {
  int64_t number = 0;
  bool has_descriptor = false;  // Before the path. Otherwise the path is the first argument.
  PathCallKind kind = PathCallKind::kLookup;
  int open_flags_index = kNoArgument;
  // The call is not repeated after ESTALE from the lookup of its last component, but is after that of the
  // parent.
  bool ends_at_parent = false;
};

// Linux repeats each of these after ESTALE: see retry_estale() in fs/namei.c, fs/open.c and fs/stat.c.
constexpr auto kSignatures = std::to_array<CallSignature>({
    {.number = SYS_openat, .has_descriptor = true, .open_flags_index = 2},
    {SYS_newfstatat, true},
    {SYS_statx, true},
    {SYS_faccessat, true},
    {SYS_faccessat2, true},
    {SYS_readlinkat, true},
    {SYS_fchmodat, true},
    {SYS_fchownat, true},
    {SYS_utimensat, true},
    {SYS_truncate},
    {SYS_getxattr},
    {SYS_lgetxattr},
    {SYS_unlinkat, true, PathCallKind::kRemove},
    {.number = SYS_mkdirat, .has_descriptor = true, .ends_at_parent = true},
#ifdef SYS_open
    {.number = SYS_open, .open_flags_index = 1},
    {SYS_creat, false, PathCallKind::kCreate},
    {SYS_stat},
    {SYS_lstat},
    {SYS_access},
    {SYS_readlink},
    {SYS_chmod},
    {SYS_chown},
    {SYS_lchown},
    {SYS_unlink, false, PathCallKind::kRemove},
    {SYS_rmdir, false, PathCallKind::kRemove},
    {.number = SYS_mkdir, .ends_at_parent = true},
#endif
});

// Returns an empty string on failure.
std::string read_path(pid_t thread_id, uint64_t address) {
  constexpr size_t kPieceSize = 512;  // It divides the page size, so no piece extends into an unmapped page.
  std::string path;
  for (std::array<char, kPieceSize> piece{}; path.size() < PATH_MAX;) {
    const uint64_t begin = address + path.size();
    const size_t size = kPieceSize - begin % kPieceSize;
    const iovec source{reinterpret_cast<void*>(begin), size};  // NOLINT(performance-no-int-to-ptr)
    const iovec destination{piece.data(), size};
    if (::process_vm_readv(thread_id, &destination, 1, &source, 1, 0) != static_cast<ssize_t>(size)) break;
    const size_t length = ::strnlen(piece.data(), size);
    path.append(piece.data(), length);
    if (length < size) return path;
  }
  return {};
}

struct DirectoryIdentity {
  uint64_t mount_id = 0;
  uint64_t inode_number = 0;

  bool operator==(const DirectoryIdentity&) const = default;
};

// It sends no request to the file system.
std::optional<DirectoryIdentity> identify_directory(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID | STATX_INO, &status) != 0 ||
      (status.stx_mask & STATX_MNT_ID) == 0)
    return std::nullopt;
  return DirectoryIdentity{status.stx_mnt_id, status.stx_ino};
}

std::optional<PathCall::Path> locate_path(pid_t thread_id, int descriptor, const std::string& text,
                                          bool needs_writable_mount,
                                          const std::vector<MountPoint>& mount_points) {
  PathCall::Path path{.names = absl::StrSplit(text, '/', absl::SkipEmpty())};
  // With a trailing slash, some calls fail before the last lookup.
  if (path.names.empty() || text.ends_with('/') ||
      !std::ranges::all_of(path.names,
                           [](const std::string& name) { return validate_name(name).has_value(); }))
    return std::nullopt;
  const auto is_usable = [&](auto point) {
    return point != mount_points.end() && (point->is_writable || !needs_writable_mount);
  };
  if (!text.starts_with('/')) {
    const std::optional<DirectoryIdentity> start =
        identify_directory(descriptor == AT_FDCWD ? fmt::format("/proc/{}/cwd", thread_id)
                                                  : fmt::format("/proc/{}/fd/{}", thread_id, descriptor));
    if (!start || !is_usable(std::ranges::find(mount_points, start->mount_id, &MountPoint::mount_id)))
      return std::nullopt;
    path.start_id = InodeId{start->inode_number};
    return path;
  }
  // Each mount namespace has its own mount ids.
  static const std::optional<DirectoryIdentity> own_root = identify_directory("/");
  const auto point = std::ranges::find_if(mount_points, [&](const MountPoint& candidate) {
    return candidate.names.size() < path.names.size() &&
           std::equal(candidate.names.begin(), candidate.names.end(), path.names.begin());
  });
  if (!is_usable(point) || !own_root ||
      identify_directory(fmt::format("/proc/{}/root", thread_id)) != own_root)
    return std::nullopt;
  path.names.erase(path.names.begin(), path.names.begin() + std::ssize(point->names));
  path.start_id = kRootInode;
  return path;
}

std::optional<PathCall> read_path_call(pid_t thread_id, const SystemCall& call,
                                       const CallSignature& signature,
                                       const std::vector<MountPoint>& mount_points) {
  PathCall path_call{.kind = signature.kind};
  const uint64_t open_flags =
      signature.open_flags_index == kNoArgument ? 0 : call.arguments[signature.open_flags_index];
  if ((open_flags & O_CREAT) != 0) path_call.kind = PathCallKind::kCreate;
  // The kernel returns EROFS before the last lookup of a removal, and before the getattr of an open.
  const bool needs_writable_mount =
      path_call.kind != PathCallKind::kLookup || (open_flags & (O_ACCMODE | O_TRUNC)) != 0;
  const int descriptor = signature.has_descriptor ? static_cast<int>(call.arguments[0]) : AT_FDCWD;
  const std::string text = read_path(thread_id, call.arguments[signature.has_descriptor ? 1 : 0]);
  std::optional<PathCall::Path> path =
      locate_path(thread_id, descriptor, text, needs_writable_mount, mount_points);
  if (path && signature.ends_at_parent) path->names.pop_back();
  if (!path || path->names.empty()) return std::nullopt;
  path_call.path = std::move(*path);
  return path_call;
}

}  // namespace

Task<std::optional<PathCall>> ProcInspector::inspect_path_call(pid_t thread_id) {
  if (!mount_table_) co_return std::nullopt;
  const SystemCall call = co_await read_system_call(thread_id);
  const auto* signature = std::ranges::find(kSignatures, call.number, &CallSignature::number);
  if (signature == kSignatures.end()) co_return std::nullopt;
  auto read_call = [thread_id, call, signature, mount_points = mount_table_->list_mount_points()] {
    thread_local IsolatedThread thread;
    std::optional<PathCall> path_call;
    thread.run_function([&] { path_call = read_path_call(thread_id, call, *signature, *mount_points); });
    return path_call;
  };
  co_return co_await path_threads_.run(std::move(read_call));
}

}  // namespace ridge
