#include "fuse/mount.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <latch>
#include <new>
#include <thread>

#include "client/namespace/lock_inheritance.h"
#include "fuse/command_server.h"
#include "fuse/fuse_channel.h"
#include "fuse/host_requirements.h"
#include "fuse/mount_identity.h"
#include "fuse/private_mount.h"
#include "fuse/proc_inspector.h"
#include "fuse/session.h"
#include "fuse/thread_shortage.h"
#include "runtime/real/real_runtime.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// Options for mount(8) or systemd, and those that name the default behaviour.
constexpr auto kIgnoredOptions = std::to_array<std::string_view>({"",
                                                                  "defaults",
                                                                  "auto",
                                                                  "noauto",
                                                                  "nofail",
                                                                  "_netdev",
                                                                  "user",
                                                                  "users",
                                                                  "nouser",
                                                                  "owner",
                                                                  "group",
                                                                  "relatime",
                                                                  "nodiratime",
                                                                  "default_permissions",
                                                                  "diratime",
                                                                  "norelatime",
                                                                  "strictatime",
                                                                  "nostrictatime",
                                                                  "lazytime",
                                                                  "nolazytime",
                                                                  "iversion",
                                                                  "noiversion",
                                                                  "nomand",
                                                                  "silent",
                                                                  "loud",
                                                                  "sloppy"});
constexpr auto kFuseOptions =
    std::to_array<std::string_view>({"ro", "rw", "suid", "nosuid", "dev", "nodev", "exec", "noexec", "atime",
                                     "noatime", "sync", "async", "dirsync"});

constexpr Duration kInheritanceTimeout = 2s;
constexpr size_t kMaxNotificationThreadCount = 128;
constexpr size_t kMaxRefreshThreadCount = 16;
constexpr size_t kMaxLockThreadCount = 2;
constexpr Duration kHelperIdleTimeout = 500ms;
// The reply threads, and a few in each pool with their isolated threads.
constexpr size_t kMinThreadCount = 24;

bool is_ignored_option(std::string_view name) {
  return std::ranges::count(kIgnoredOptions, name) > 0 || name.starts_with("x-") || name.starts_with("X-") ||
         name.starts_with("comment=") || name.starts_with("user=");
}

Status check_thread_limit() {
  std::latch finished(1);
  std::vector<std::jthread> threads;
  const absl::Cleanup release_threads = [&] { finished.count_down(); };
  try {
    while (threads.size() < kMinThreadCount) threads.emplace_back([&] { finished.wait(); });
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIo, "a mount needs {} threads, but only {} could start: {}",
                      kMinThreadCount, threads.size(), error.what());
  }
  return {};
}

// A mount at its memory limit cannot start the threads that drop the kernel's pages, which would become
// stale. So no failed allocation may be caught: after the exit, the watchdog drops them.
void terminate_on_failed_allocation() {
  std::set_new_handler([] {
    try {
      throw std::bad_alloc();
    } catch (const std::bad_alloc&) {
      std::terminate();  // Its handler reports the current exception.
    }
  });
}

Task<> stop_on_signal(Event& stopped) {
  co_await get_real_runtime().wait_for_termination_signal();
  stopped.set();
}

Task<> finish_startup(MountContext& context, Event& initialized, const std::function<void()>& report_ready) {
  co_await initialized.wait();
  co_await context.owners.watch_root();
  report_ready();
}

Task<Status> serve_mount(Client& client, const MountOptions& options, WatchdogProcess& watchdog,
                         const std::function<void()>& report_ready) {
  RIDGE_CO_TRY(check_thread_limit());
  set_thread_shortage_watchdog(&watchdog);
  const absl::Cleanup clear_watchdog = [] { set_thread_shortage_watchdog(nullptr); };
  // The jobs of these pools wait for the event loop.
  const ThreadPoolOptions pool_options{.idle_timeout = kHelperIdleTimeout,
                                       .may_run_on_caller = false,
                                       .handle_failed_start = handle_thread_shortage};
  ThreadPool refresh_threads(kMaxRefreshThreadCount, pool_options);
  ThreadPool notification_threads(kMaxNotificationThreadCount, pool_options);
  ThreadPool lock_threads(kMaxLockThreadCount, pool_options);
  ProcInspector inspector(notification_threads);
  // The session outlives the context, whose cancelled requests reply through it.
  FuseSession session;
  FuseChannel channel(session, notification_threads);
  FuseKernelCache kernel_cache(session, refresh_threads, notification_threads, options.mount_point);
  // The unmount would wait for a reply while another process keeps the connection open.
  const absl::Cleanup stop_watchdog = [&watchdog] { watchdog.stop_process(); };
  CommandServer command_server(options.client.connection, client, inspector);
  MountContext context{.client = client,
                       .channel = channel,
                       .kernel_cache = kernel_cache,
                       .inspector = inspector,
                       .page_watchdog = watchdog};
  context.queries.set_channels(command_server);
  Dispatcher dispatcher(context);
  if (options.uses_directory_aliases) context.directory_nodes.enable_aliases();
  if (!options.uses_kernel_timeouts) context.kernel_leases.disable_timeouts();
  Event initialized;
  Event stopped;
  const std::function<void()> report_initialized = [&initialized] { initialized.set(); };
  std::optional<Status> status;
  TaskGroup tasks;
  tasks.spawn(stop_on_signal(stopped));
  RIDGE_CO_TRY(session.mount(options, dispatcher, watchdog));
  RIDGE_CO_ASSIGN(const MountIdentity identity, identify_mount(options.mount_point));
  client.get_namespace().set_mount_identity(identity);
  inspector.set_device_id(identity.device_id);
  command_server.set_device_id(identity.device_id);
  inspector.set_reply_flusher([&session] { session.flush_replies(); });
  LockInheritance inheritance(client.get_shard_caller(), identity.location_id,
                              std::bind_front(may_mount_be_in_use, identity),
                              std::bind_front(save_all_changes, std::ref(context)));
  context.update_inherited_locks = std::bind_front(&LockInheritance::update_holders, &inheritance);
  context.locks.set_acquisition_handler([&lock_threads, &options, identity](ShardId shard_id) {
    return lock_threads.run(std::bind_front(notify_next_mount, identity, options.mount_point, shard_id));
  });
  // Later, only changes wait for a shard that has not answered.
  std::ignore =
      co_await client.get_shard_caller().get_lock_fences().wait_for_inherited_holders(kInheritanceTimeout);
  tasks.spawn(hold_private_mount(context, session, kernel_cache, notification_threads));
  tasks.spawn(finish_startup(context, initialized, report_ready));
  tasks.spawn(store_result(session.serve(report_initialized), status, &stopped));
  co_await stopped.wait();
  // The mount still reads requests, because a page invalidation can wait for a write-back.
  if (const Status stop_status = co_await dispatcher.stop_requests([&status] { return !status; });
      !stop_status)
    status = stop_status;
  co_await session.stop_page_invalidations();
  tasks.cancel_all();
  co_return status.value_or(Status());
}

// The kernel refuses each change of an inode whose owner or group the mount's user namespace does not map.
// The format is that of user_namespaces(7). A kernel without user namespaces has no such file.
Status check_id_mapping(std::string_view id_type, uint32_t id) {
  std::ifstream file(fmt::format("/proc/self/{}_map", id_type));
  if (!file) return {};
  for (uint32_t first_id = 0, outer_id = 0, count = 0; file >> first_id >> outer_id >> count;) {
    if (id >= first_id && id - first_id < count) return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the key acts as {} {}, which this user namespace lacks, so the mount could not use the "
                    "files that it creates; map that id to itself, or mount with -o ro",
                    id_type, id);
}

}  // namespace

Status apply_mount_options(const std::vector<std::string>& names, MountOptions& options) {
  const bool can_assert_users = options.client.connection.key.identity.role != Role::kUser;
  bool allows_other_users = ::geteuid() == 0 && can_assert_users;
  options.client.uses_leases = false;
  options.client.connection.load_owner.reset();  // LoadRecorder counts for the calling processes instead.
  for (const std::string& name : names) {
    if (name == "allow_other" || name == "noallow_other") {
      allows_other_users = name == "allow_other";
    } else if (name == "leases" || name == "noleases") {
      options.client.uses_leases = name == "leases";
    } else if (name == "notimeouts") {
      options.uses_kernel_timeouts = false;
    } else if (name == "nopolling") {
      options.uses_polling = false;
    } else if (name == "deferred_creates") {
      // An option of 0.5.0, which implied `leases`.
      options.client.uses_leases |= std::ranges::count(names, "noleases") == 0;
    } else if (name == "parallel_renames") {
      options.uses_directory_aliases = true;
    } else if (std::ranges::count(kFuseOptions, name) > 0) {
      options.fuse_options.push_back(name);
    } else if (!is_ignored_option(name) && std::ranges::count(names, "sloppy") == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unknown mount option '{}'; the options are allow_other, noallow_other, leases, "
                        "noleases, notimeouts, nopolling, parallel_renames, {}",
                        name, fmt::join(kFuseOptions, ", "));
    }
  }
  if (allows_other_users && !can_assert_users) {
    return Error{
        ErrorCode::kInvalidArgument,
        "allow_other needs a key of role mount; with this user key, every user would act as its owner"};
  }
  if (allows_other_users) options.fuse_options.emplace_back("allow_other");
  return {};
}

Status check_mount_requirements(const MountOptions& options) {
  const Identity& identity = options.client.connection.key.identity;
  if (identity.role == Role::kUser && ::geteuid() != 0 && ::geteuid() != identity.user_id) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the key acts as uid {}, but the kernel checks permissions for uid {}, which could not use "
        "the files that it creates; use a key for uid {}",
        identity.user_id, ::geteuid(), ::geteuid());
  }
  if (identity.role == Role::kUser && std::ranges::count(options.fuse_options, "ro") == 0) {
    RIDGE_TRY(check_id_mapping("uid", identity.user_id));
    if (!identity.group_ids.empty()) RIDGE_TRY(check_id_mapping("gid", identity.group_ids.front()));
  }
  return check_host_requirements();
}

Task<Status> run_mount(MountOptions options, WatchdogProcess& watchdog, std::function<void()> report_ready) {
  ignore_reload_signals();
  terminate_on_failed_allocation();
  // A core dump, even with a size limit of 0, stops the event loop and waits for the threads that wait for
  // it.
  if (::prctl(PR_SET_DUMPABLE, 0) != 0) co_return make_system_error(errno, "cannot disable core dumps");
  RIDGE_CO_ASSIGN(const auto client, co_await Client::connect(options.client));
  // A mount that cannot read its root would only fail later, with less explanation.
  Status status;
  if (const auto root = co_await client->get_namespace().get_inode({}, kRootInode); !root) {
    status = root.error();
  } else {
    status = co_await serve_mount(*client, options, watchdog, report_ready);
  }
  const Status close_status = co_await client->close();
  co_return status ? close_status : status;
}

}  // namespace ridge
