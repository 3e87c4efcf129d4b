#include "bench/mount_pool.h"

#include <linux/magic.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/units.h"

namespace ridge {

MountPool::~MountPool() {
  for (const pid_t pid : pids_) ::kill(pid, SIGTERM);
  for (const pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
  for (const std::string& path : mount_points_) ::rmdir(path.c_str());
}

Status MountPool::start_mounts(const std::string& config_path, uint32_t count) {
  while (pids_.size() < count) {
    std::string path = std::filesystem::temp_directory_path() / "ridge-bench-mount-XXXXXX";
    if (::mkdtemp(path.data()) == nullptr) return make_system_error(errno, path);
    mount_points_.push_back(path);
    const pid_t pid = ::fork();
    if (pid < 0) return make_system_error(errno, "cannot start a mount process");
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGTERM);
      ::setsid();
      ::execl("/proc/self/exe", "ridge", "mount", "--foreground", "--config", config_path.c_str(),
              path.c_str(), nullptr);
      ::_exit(1);
    }
    pids_.push_back(pid);
  }
  for (size_t index = 0; index < count; ++index) {
    const std::string& path = mount_points_[index];
    for (struct statfs status{}; ::statfs(path.c_str(), &status) != 0 || status.f_type != FUSE_SUPER_MAGIC;) {
      siginfo_t exit_status{};
      ::waitid(P_PID, pids_[index], &exit_status, WEXITED | WNOHANG | WNOWAIT);
      if (exit_status.si_pid != 0)
        return make_error(ErrorCode::kIo, "the mount process of {} has exited", path);
      std::this_thread::sleep_for(10ms);
    }
  }
  return {};
}

}  // namespace ridge
