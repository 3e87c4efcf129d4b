#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>
#include <cstring>
#include <span>

#include "fuse/proc_inspector.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

constexpr int kNoArgument = -1;

// The indexes of a call's arguments.
struct CallSignature {
  int64_t number = 0;
  PathCallKind kind = PathCallKind::kLookup;
  int path_index = 0;
  bool has_descriptors = false;  // Before each path.
  int flags_index = kNoArgument;
  int new_path_index = kNoArgument;
};

using enum PathCallKind;

// Linux repeats each of these after ESTALE: see retry_estale() in fs/namei.c, fs/open.c and fs/stat.c.
constexpr auto kSignatures = std::to_array<CallSignature>({
    {SYS_openat, kOpen, 1, true, 2},
    {SYS_newfstatat, kStat, 1, true, 3},
    {SYS_statx, kStat, 1, true, 2},
    {SYS_faccessat, kStat, 1, true},
    {SYS_faccessat2, kStat, 1, true},
    {SYS_readlinkat, kLookup, 1, true},
    {SYS_fchmodat, kLookup, 1, true},
    {SYS_fchownat, kLookup, 1, true},
    {SYS_utimensat, kLookup, 1, true},
    {SYS_truncate},
    {SYS_getxattr},
    {SYS_lgetxattr},
    {SYS_listxattr},
    {SYS_llistxattr},
    {SYS_setxattr},
    {SYS_lsetxattr},
    {SYS_removexattr},
    {SYS_lremovexattr},
    {SYS_statfs},
    {SYS_chdir},
    {SYS_unlinkat, kUnlink, 1, true, 2},
    {SYS_mknodat, kMake, 1, true},
    {SYS_mkdirat, kMake, 1, true},
    {SYS_symlinkat, kMake, 2, true},
    {SYS_renameat, kRename, 1, true, kNoArgument, 3},
    {SYS_renameat2, kRename, 1, true, 4, 3},
#ifdef SYS_open
    {SYS_open, kOpen, 0, false, 1},
    {SYS_creat, kCreate},
    {SYS_stat, kStat},
    {SYS_lstat, kStat},
    {SYS_access, kStat},
    {SYS_readlink},
    {SYS_chmod},
    {SYS_chown},
    {SYS_lchown},
    {SYS_unlink, kUnlink},
    {SYS_rmdir, kRemoveDirectory},
    {SYS_mkdir, kMake},
    {SYS_symlink, kMake, 1},
    {SYS_rename, kRename, 0, false, kNoArgument, 1},
#endif
});

// Returns the call without its paths, or nullopt if its flags make the kernel send other requests.
std::optional<PathCall> classify_call(const SystemCall& call, const CallSignature& signature) {
  PathCall path_call{
      .kind = signature.kind, .register_hash = hash_registers(call), .program_counter = call.program_counter};
  const auto flags =
      static_cast<int>(signature.flags_index == kNoArgument ? 0 : call.arguments[signature.flags_index]);
  if (signature.kind == kRename && (flags & ~RENAME_NOREPLACE) != 0) return std::nullopt;
  if (signature.kind == kUnlink && (flags & AT_REMOVEDIR) != 0) path_call.kind = kRemoveDirectory;
  if (signature.kind == kStat && ((flags & AT_STATX_DONT_SYNC) != 0 ||
                                  (call.number == SYS_statx && (call.arguments[3] & STATX_BASIC_STATS) == 0)))
    path_call.kind = kLookup;
  path_call.open_flags = find_open_flags(call).value_or(0);
  // O_PATH disables the other flags.
  if ((path_call.open_flags & (O_CREAT | O_PATH)) == O_CREAT) path_call.kind = kCreate;
  return path_call;
}

std::optional<PathCall::Path> parse_path(std::string_view text, PathCallKind kind) {
  PathCall::Path path{.has_trailing_slash = text.ends_with('/')};
  // These calls can then fail before their last lookup, or by the type that memory has given.
  if (path.has_trailing_slash && (kind == kCreate || kind == kRename || kind == kMake)) return std::nullopt;
  uint32_t dot_count = 0;
  for (const absl::string_view piece :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '/', absl::SkipEmpty())) {
    if (std::string name(piece); name == ".") {
      ++dot_count;
    } else if (validate_name(name)) {
      path.components.push_back({std::move(name), std::exchange(dot_count, 0)});
    } else {
      return std::nullopt;
    }
  }
  return path.components.empty() || dot_count > 0 ? std::nullopt : std::optional(std::move(path));
}

// Sets the start of `path`, and removes the components before it. Returns its mount, or null.
const MountPoint* locate_path(const std::vector<MountPoint>& mount_points, PathCall::Path& path) {
  std::vector<PathCall::Component>& components = path.components;
  const auto point = std::ranges::find_if(mount_points, [&](const MountPoint& candidate) {
    return candidate.names.size() < components.size() &&
           std::ranges::equal(candidate.names, std::span(components).first(candidate.names.size()), {}, {},
                              &PathCall::Component::name);
  });
  if (point == mount_points.end()) return nullptr;
  components.erase(components.begin(), components.begin() + std::ssize(point->names));
  if (point->root_path == "/") {
    path.start_id = kRootInode;
  } else {
    path.mount_root = "." + point->root_path;
  }
  return &*point;
}

const MountPoint* locate_relative_path(const std::vector<MountPoint>& mount_points, pid_t thread_id,
                                       int descriptor, PathCall::Path& path) {
  const std::optional<DirectoryIdentity> start =
      identify_directory(descriptor == AT_FDCWD ? fmt::format("/proc/{}/cwd", thread_id)
                                                : fmt::format("/proc/{}/fd/{}", thread_id, descriptor));
  if (!start) return nullptr;
  path.start_id = InodeId{start->inode_number};
  const auto point = std::ranges::find(mount_points, start->mount_id, &MountPoint::mount_id);
  return point == mount_points.end() ? nullptr : &*point;
}

// The kernel returns EROFS and EXDEV before the last lookup, and EROFS also before the getattr of an open.
bool is_mount_usable(const PathCall& call, const MountPoint& point) {
  return point.is_writable || call.kind == kLookup || call.kind == kStat ||
         (call.kind == kOpen && (call.open_flags & (O_ACCMODE | O_TRUNC)) == 0);
}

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

std::vector<std::string> read_paths(pid_t thread_id, const std::vector<uint64_t>& addresses) {
  std::vector<std::string> paths(addresses.size());
  std::ranges::transform(addresses, paths.begin(), std::bind_front(read_path, thread_id));
  return paths;
}

}  // namespace

Task<std::optional<PathCall>> ProcInspector::inspect_path_call(pid_t thread_id) {
  if (!mount_table_) co_return std::nullopt;
  const SystemCall call = co_await read_system_call(thread_id);
  const auto* signature = std::ranges::find(kSignatures, call.number, &CallSignature::number);
  std::optional<PathCall> path_call =
      signature == kSignatures.end() ? std::nullopt : classify_call(call, *signature);
  if (!path_call) co_return std::nullopt;
  const std::array indexes = {signature->path_index, signature->new_path_index};
  std::vector<uint64_t> addresses;
  for (const int index : indexes) {
    if (index != kNoArgument) addresses.push_back(call.arguments[index]);
  }
  const std::vector<std::string> texts = co_await caller_reader_.run_read(
      thread_id, std::bind_front(read_paths, thread_id, std::move(addresses)));
  if (texts.empty()) co_return std::nullopt;
  const std::vector<MountPoint>* mount_points = mount_table_->list_mount_points(thread_id);
  if (mount_points == nullptr) co_return std::nullopt;
  const MountPoint* first_point = nullptr;
  for (size_t number = 0; number < texts.size(); ++number) {
    std::optional<PathCall::Path> path = parse_path(texts[number], path_call->kind);
    if (!path) co_return std::nullopt;
    const int descriptor =
        signature->has_descriptors ? static_cast<int>(call.arguments[indexes[number] - 1]) : AT_FDCWD;
    const MountPoint* point = texts[number].starts_with('/')
                                  ? locate_path(*mount_points, *path)
                                  : locate_relative_path(*mount_points, thread_id, descriptor, *path);
    if (number == 0) first_point = point;
    if (point == nullptr || point != first_point || !is_mount_usable(*path_call, *point))
      co_return std::nullopt;
    (number == 0 ? path_call->path : path_call->new_path) = std::move(*path);
  }
  co_return path_call;
}

}  // namespace ridge
