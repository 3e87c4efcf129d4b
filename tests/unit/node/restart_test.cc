#include "node/restart.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <latch>
#include <string>
#include <thread>

namespace ridge {
namespace {

constexpr char kRestartCountVariable[] = "RIDGE_TEST_RESTART_COUNT";
constexpr int kRestartCount = 200;
constexpr int kCreatingThreadCount = 4;

// The child of a death test runs only that test, so each restart returns to this function.
[[noreturn]] void restart_beside_new_threads() {
  const char* const count_text = std::getenv(kRestartCountVariable);
  const int restart_count = count_text == nullptr ? 0 : std::stoi(count_text);
  if (restart_count == kRestartCount) _exit(EXIT_SUCCESS);
  // Each start of the test program prints a line.
  if (std::freopen("/dev/null", "w", stdout) == nullptr) _exit(EXIT_FAILURE);
  std::latch started(kCreatingThreadCount);
  for (int index = 0; index < kCreatingThreadCount; ++index) {
    std::thread([&started] {
      started.count_down();
      for (;;) std::thread([] {}).join();
    }).detach();
  }
  started.wait();
  restart_process(kRestartCountVariable, std::to_string(restart_count + 1));
}

TEST(RestartDeathTest, OtherThreadsCanCreateThreadsDuringARestart) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(restart_beside_new_threads(), testing::ExitedWithCode(EXIT_SUCCESS), "^$");
}

}  // namespace
}  // namespace ridge
