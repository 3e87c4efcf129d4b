#include "fuse/proc_inspector.h"

#include <grp.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <latch>
#include <thread>

namespace ridge {
namespace {

class ProcInspectorDeathTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "setgroups() needs root";
    if (__has_feature(undefined_behavior_sanitizer)) GTEST_SKIP() << "UBSan needs a pipe to check a vptr";
  }
};

bool can_read_groups_without_descriptors() {
  const std::array<gid_t, 2> group_ids = {1001, 1002};
  ThreadPool threads(1);
  ProcInspector inspector(threads);
  if (::setgroups(group_ids.size(), group_ids.data()) != 0) return false;
  const rlimit limit{.rlim_cur = 64, .rlim_max = 64};
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) return false;
  while (::dup(STDERR_FILENO) >= 0) continue;
  return std::ranges::equal(inspector.read_supplementary_groups(::gettid()), group_ids);
}

TEST_F(ProcInspectorDeathTest, ReadsGroupsAtTheDescriptorLimit) {
  EXPECT_EXIT(std::_Exit(can_read_groups_without_descriptors() ? 0 : 1), testing::ExitedWithCode(0), "");
}

// Without any descriptor, a second descriptor table does not help either, as with ENFILE or ENOMEM.
bool can_read_credentials_after_a_shortage() {
  const std::array<gid_t, 2> group_ids = {1001, 1002};
  ThreadPool threads(1);
  ProcInspector inspector(threads);
  if (::setgroups(group_ids.size(), group_ids.data()) != 0) return false;
  const auto set_limit = [](rlim_t descriptor_count) {
    const rlimit limit{.rlim_cur = descriptor_count, .rlim_max = 64};
    ::setrlimit(RLIMIT_NOFILE, &limit);
  };
  const auto begin_shortage = [&] {
    set_limit(0);
    return std::jthread([&] {
      std::this_thread::sleep_for(100ms);
      set_limit(64);
    });
  };
  std::jthread shortage = begin_shortage();
  if (!std::ranges::equal(inspector.read_supplementary_groups(::gettid()), group_ids)) return false;
  shortage.join();
  shortage = begin_shortage();
  return !inspector.read_linux_capabilities(::gettid()).user_ids.empty();
}

TEST_F(ProcInspectorDeathTest, WaitsForDescriptors) {
  EXPECT_EXIT(std::_Exit(can_read_credentials_after_a_shortage() ? 0 : 1), testing::ExitedWithCode(0), "");
}

// RLIMIT_NPROC does not apply to root.
bool can_read_groups_after_a_shortage_of_threads() {
  const std::array<gid_t, 2> group_ids = {1001, 1002};
  ThreadPool threads(1);
  ProcInspector inspector(threads);
  if (::setgroups(group_ids.size(), group_ids.data()) != 0 || ::setuid(61003) != 0) return false;
  rlimit thread_limit{};
  if (::getrlimit(RLIMIT_NPROC, &thread_limit) != 0) return false;
  std::latch shortage_started(1);
  const std::jthread shortage([&] {
    shortage_started.wait();
    std::this_thread::sleep_for(100ms);
    ::setrlimit(RLIMIT_NPROC, &thread_limit);
  });
  const rlimit descriptor_limit{.rlim_cur = 64, .rlim_max = 64};
  const rlimit lowered_thread_limit{.rlim_cur = 0, .rlim_max = thread_limit.rlim_max};
  const bool is_limited = ::setrlimit(RLIMIT_NOFILE, &descriptor_limit) == 0 &&
                          ::setrlimit(RLIMIT_NPROC, &lowered_thread_limit) == 0;
  while (is_limited && ::dup(STDERR_FILENO) >= 0) continue;
  shortage_started.count_down();
  return is_limited && std::ranges::equal(inspector.read_supplementary_groups(::gettid()), group_ids);
}

TEST_F(ProcInspectorDeathTest, WaitsForAThreadAtTheDescriptorLimit) {
  EXPECT_EXIT(std::_Exit(can_read_groups_after_a_shortage_of_threads() ? 0 : 1), testing::ExitedWithCode(0),
              "");
}

}  // namespace
}  // namespace ridge
