#include "fuse/private_mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>

#include "fuse/isolated_thread.h"
#include "fuse/session.h"
#include "fuse/unmount_watcher.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {
namespace {

constexpr Duration kClosePollInterval = 50ms;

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

// Sends a descriptor of `path` to `socket`.
Status send_path_descriptor(const std::string& path, int socket) {
  RIDGE_ASSIGN(const int descriptor, open_isolated_descriptor(path, O_PATH));
  const absl::Cleanup close_descriptor = [descriptor] { close_isolated_descriptor(descriptor); };
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  *reinterpret_cast<int*>(CMSG_DATA(header)) = descriptor;
  if (::sendmsg(socket, &message, MSG_NOSIGNAL) < 0) return make_system_error(errno, "sendmsg");
  return {};
}

// Keeps the refresher's directory in the kernel's cache until `pin` is closed. An isolated thread opens it,
// and `pin` becomes a socket with that descriptor in its queue, so the thread need not stay.
Task<> pin_directory(InodeRefresher& refresher, std::string path, ThreadPool& threads,
                     UniqueDescriptor& pin) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) co_return;
  pin = UniqueDescriptor(sockets[0]);
  auto open_directory = [path = std::move(path), sender = UniqueDescriptor(sockets[1])] {
    return run_on_isolated_thread(std::bind_front(send_path_descriptor, path, sender.get()), sender.get());
  };
  if (co_await threads.run(std::move(open_directory))) refresher.mark_directory_as_cached();
}

Task<> hold_while_used(MountContext& context, FuseKernelCache& kernel_cache, ThreadPool& threads,
                       dev_t device_id, UniqueDescriptor root) {
  // The refresher's threads have their own descriptor tables, and /proc/self names that of the process.
  kernel_cache.set_root_path(fmt::format("/proc/self/fd/{}", root.get()));
  UniqueDescriptor directory_pin;
  TaskGroup tasks;
  tasks.spawn(pin_directory(context.refresher,
                            kernel_cache.make_absolute_path(context.refresher.get_directory_path()), threads,
                            directory_pin));
  co_await wait_for_unmount(device_id, kernel_cache.get_mount_point());
  while (context.private_mount.open_count > 0 || context.page_cache.has_open_files())
    co_await sleep_for(kClosePollInterval);
  kernel_cache.set_root_path(kernel_cache.get_mount_point());
  context.private_mount.is_closed = true;
  // The end of the file system may wait for the loop.
  threads.run_detached([root = std::move(root), pin = std::move(directory_pin)]() mutable {
    pin = {};
    root = {};
  });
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
    co_await hold_while_used(context, kernel_cache, threads, session.get_device_id(), std::move(*root));
    while (state.open_count == 0) co_await state.changed.wait();
    root = co_await threads.run(std::bind_front(mount_connection, session.get_descriptor()));
    state.is_closed = false;
    state.has_failed = !root;
    state.changed.notify_all();
  }
  spdlog::info("cannot mount the detached file system of {} again: {}", mount_point, root.error().message);
}

}  // namespace ridge
