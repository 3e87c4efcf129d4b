#include "fuse/caller_reader.h"

#include <unistd.h>

#include <filesystem>
#include <future>
#include <set>

#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

CallerReader::Strings get_thread_path() { return {fmt::format("/proc/self/task/{}", ::gettid())}; }

bool does_thread_exist(const CallerReader::Strings& path) { return std::filesystem::exists(path.at(0)); }

Task<> check_blocked_reads() {
  CallerReader reader;
  std::promise<void> unblocked;
  const auto read_when_unblocked = [future = unblocked.get_future().share()] {
    future.wait();
    return get_thread_path();
  };
  std::array<std::optional<CallerReader::Strings>, 3> results;
  TaskGroup tasks;
  for (auto& result : results)
    tasks.spawn(store_result(reader.run_read(::getppid(), read_when_unblocked), result));
  std::set<CallerReader::Strings> paths;
  paths.insert(co_await reader.run_read(::gettid(), get_thread_path));
  unblocked.set_value();
  co_await tasks.join();
  for (const auto& result : results) paths.insert(result.value());
  EXPECT_EQ(paths.size(), 2);
  while (std::ranges::count_if(paths, does_thread_exist) > 1) co_await sleep_for(1ms);
  EXPECT_EQ((co_await reader.run_read(::gettid(), get_thread_path)).size(), 1);
}

TEST(CallerReader, AddsAThreadOnlyWhileAnotherProcessBlocksItsRead) {
  RealRuntime().run(check_blocked_reads());
}

}  // namespace
}  // namespace ridge
