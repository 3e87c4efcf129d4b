#include "fuse/private_mount.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <future>
#include <thread>

#include "api/mount_table.h"
#include "fuse/session.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr Duration kUnmountPollInterval = 50ms;

// open_tree(2) needs CAP_SYS_ADMIN, which other users than root have only in a new user namespace. So a child
// process that shares the descriptor table makes the call.
Result<UniqueDescriptor> clone_mount(const std::string& mount_point) {
  UniqueDescriptor root(::open("/", O_PATH | O_CLOEXEC));
  const uint64_t flags = CLONE_FILES | (::geteuid() == 0 ? 0 : CLONE_NEWUSER | CLONE_NEWNS);
  const auto child_id = static_cast<pid_t>(::syscall(SYS_clone, flags, nullptr, nullptr, nullptr, nullptr));
  if (child_id < 0) return make_system_error(errno, "clone");
  if (child_id == 0) {
    const int descriptor = ::open_tree(AT_FDCWD, mount_point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
    const bool is_cloned = descriptor >= 0 && ::syscall(SYS_dup3, descriptor, root.get(), O_CLOEXEC) >= 0;
    const int error_number = is_cloned ? 0 : errno;
    ::syscall(SYS_close, descriptor);
    ::syscall(SYS_exit, error_number);
  }
  int status = 0;
  if (::waitpid(child_id, &status, __WALL) < 0) return make_system_error(errno, "waitpid");
  if (status != 0) return make_system_error(WIFEXITED(status) ? WEXITSTATUS(status) : EINTR, "open_tree");
  return root;
}

// For a `device` that already has a connection, the kernel mounts that connection's superblock.
Result<UniqueDescriptor> mount_connection(int device) {
  const UniqueDescriptor configuration(::fsopen("fuse", FSOPEN_CLOEXEC));
  if (!configuration.is_valid()) return make_system_error(errno, "fsopen");
  const std::string device_text = std::to_string(device);
  if (::fsconfig(configuration.get(), FSCONFIG_SET_STRING, "fd", device_text.c_str(), 0) != 0 ||
      ::fsconfig(configuration.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return make_system_error(errno, "fsconfig");
  UniqueDescriptor root(::fsmount(configuration.get(), FSMOUNT_CLOEXEC,
                                  MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOEXEC));
  if (!root.is_valid()) return make_system_error(errno, "fsmount");
  return root;
}

// Keeps `path` in the kernel's cache until the result is destroyed. The thread has its own descriptor table,
// for the reason in isolated_thread.h.
std::promise<void> pin_path(std::string path) {
  std::promise<void> pin;
  std::thread([path = std::move(path), released = pin.get_future()] {
    if (::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
    const UniqueDescriptor descriptor(::open(path.c_str(), O_PATH | O_CLOEXEC));
    released.wait();
  }).detach();
  return pin;
}

Task<> wait_for_unmount(int root) {
  struct statx status{};
  ::statx(root, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
  const UniqueDescriptor table_file(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  pollfd change{.fd = table_file.get(), .events = POLLPRI};
  while (true) {
    const Result<MountTable> table = MountTable::load();
    if (table && !table->find_config_path(makedev(status.stx_dev_major, status.stx_dev_minor))) co_return;
    co_await sleep_for(kUnmountPollInterval);
    while (table && ::poll(&change, 1, 0) == 0) co_await sleep_for(kUnmountPollInterval);
  }
}

Task<> hold_while_used(MountContext& context, FuseKernelCache& kernel_cache, ThreadPool& threads,
                       UniqueDescriptor root) {
  // The refresher's threads have their own descriptor tables, and /proc/self names that of the process.
  kernel_cache.set_root_path(fmt::format("/proc/self/fd/{}", root.get()));
  const std::promise<void> directory_pin =
      pin_path(kernel_cache.make_absolute_path(context.refresher.get_directory_path()));
  co_await wait_for_unmount(root.get());
  while (context.private_mount.open_count > 0 || context.page_cache.has_open_files())
    co_await sleep_for(kUnmountPollInterval);
  kernel_cache.set_root_path(kernel_cache.get_mount_point());
  context.private_mount.is_closed = true;
  // The end of the file system may wait for the loop.
  threads.run_detached([root = std::move(root)]() mutable { root = {}; });
}

}  // namespace

Task<> hold_private_mount(MountContext& context, FuseSession& session, FuseKernelCache& kernel_cache,
                          ThreadPool& threads) {
  const std::string& mount_point = session.get_mount_point();
  Result<UniqueDescriptor> root = clone_mount(mount_point);
  PrivateMountState& state = context.private_mount;
  if (!root) {
    state.has_failed = true;
    spdlog::info("the mount point {} must not be moved or covered: {}", mount_point, root.error().message);
    co_return;
  }
  while (root) {
    co_await hold_while_used(context, kernel_cache, threads, std::move(*root));
    while (state.open_count == 0) co_await state.changed.wait();
    root = co_await threads.run(std::bind_front(mount_connection, session.get_descriptor()));
    state.is_closed = false;
    state.has_failed = !root;
    state.changed.notify_all();
  }
  spdlog::info("cannot mount the detached file system of {} again: {}", mount_point, root.error().message);
}

}  // namespace ridge
