#include "fuse/host_requirements.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "fuse/linux_capabilities.h"

namespace ridge {
namespace {

// It adds FOPEN_NOFLUSH, which the opens of the InodeRefresher need.
constexpr uint32_t kMinMinorVersion = 35;

// Without FUSE_ASYNC_READ a thread waits for its page cache reads, so the mount can identify its system call.
// Without FUSE_ASYNC_DIO, io_uring would continue a short transfer at its start offset, and so repeat bytes.
// With FUSE_ATOMIC_O_TRUNC the kernel would zero its size at a time that the mount cannot observe.
// With FUSE_AUTO_INVAL_DATA a stat(2) after this mount's own write would detach pinned pages.
constexpr uint64_t kRequiredFlags = FUSE_ASYNC_DIO | FUSE_POSIX_LOCKS | FUSE_BIG_WRITES | FUSE_FLOCK_LOCKS |
                                    FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_MAX_PAGES |
                                    FUSE_POSIX_ACL | FUSE_DONT_MASK;
// FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6.
constexpr uint64_t kDirectIoAllowMmap = uint64_t{1} << 36;
// FUSE_NO_EXPORT_SUPPORT of Linux 6.9. A file handle holds a node id, which a directory does not keep.
constexpr uint64_t kNoExportSupport = uint64_t{1} << 38;
constexpr uint64_t kOptionalFlags = FUSE_INIT_EXT | kDirectIoAllowMmap | kNoExportSupport;

Status check_system_calls() {
  if (::close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE) != 0) return make_system_error(errno, "close_range");
  // The C library's replacement for statx(2) would send requests despite AT_STATX_DONT_SYNC.
  struct statx status{};
  if (::syscall(SYS_statx, AT_FDCWD, "/", AT_STATX_DONT_SYNC, 0, &status) != 0)
    return make_system_error(errno, "statx");
  if (!find_effective_capabilities(::gettid())) return make_system_error(errno, "capget");
  return {};
}

// A request has the caller's id in the mount's PID namespace. Another namespace's /proc would give the groups
// and signals of an unrelated thread. NSpid has one id for each namespace from that of /proc down.
bool has_own_proc_file_system() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return line == fmt::format("NSpid:\t{}", ::getpid());
  }
  return status.eof();
}

}  // namespace

Status check_host_requirements() {
  if (const Status status = check_system_calls(); !status) {
    return make_error(ErrorCode::kUnsupported,
                      "a mount needs Linux 5.16 or later, and no seccomp filter that denies this call: {}",
                      status.error().message);
  }
  if (!has_own_proc_file_system())
    return Error{ErrorCode::kUnsupported, "a mount needs /proc, mounted for the mount's own PID namespace"};
  return {};
}

Result<uint64_t> negotiate_fuse_flags(uint32_t minor_version, uint64_t offered_flags) {
  if (minor_version < kMinMinorVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "the kernel has FUSE protocol 7.{}; a mount needs 7.{} (Linux 5.16) or later",
                      minor_version, kMinMinorVersion);
  }
  if (const uint64_t missing_flags = kRequiredFlags & ~offered_flags; missing_flags != 0) {
    return make_error(ErrorCode::kUnsupported,
                      "the kernel lacks the FUSE_INIT flags {:#x}, which a mount needs", missing_flags);
  }
  return offered_flags & (kRequiredFlags | kOptionalFlags);
}

}  // namespace ridge
