#include "fuse/mount_table.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "support/simulation_test.h"

namespace ridge {
namespace {

int count_open_mount_tables() {
  int table_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    table_count += std::filesystem::read_symlink(entry).filename() == "mountinfo" ? 1 : 0;
  return table_count;
}

// The durations are virtual time.
SIMULATION_TEST(MountTables, KeepsTheViewOfItsOwnRoot) {
  MountPointTable table(/*device_id=*/0);
  EXPECT_NE(table.list_mount_points(::gettid()), nullptr);
  co_await sleep_for(60s);
  EXPECT_EQ(count_open_mount_tables(), 1);
}

SIMULATION_TEST(MountTables, KeepsTheViewOfAnotherNamespaceOnlyWhileItIsUsed) {
  const pid_t child_id = ::fork();
  if (child_id == 0) ::_exit(::unshare(CLONE_NEWNS) == 0 ? ::raise(SIGSTOP) : 1);
  int status = 0;
  CO_ASSERT_EQ(::waitpid(child_id, &status, WUNTRACED), child_id);
  if (!WIFSTOPPED(status)) co_return;  // The test lacks CAP_SYS_ADMIN.
  const absl::Cleanup kill_child = [child_id] {
    ::kill(child_id, SIGKILL);
    ::waitpid(child_id, nullptr, 0);
  };
  MountPointTable table(/*device_id=*/0);
  for (int index = 0; index < 20; ++index) {
    EXPECT_NE(table.list_mount_points(child_id), nullptr);
    co_await sleep_for(300ms);
    EXPECT_EQ(count_open_mount_tables(), 1);
  }
  co_await sleep_for(2s);
  EXPECT_EQ(count_open_mount_tables(), 0);
}

}  // namespace
}  // namespace ridge
