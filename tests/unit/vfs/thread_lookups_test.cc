#include "vfs/thread_lookups.h"

#include <gtest/gtest.h>

namespace ridge {
namespace {

constexpr pid_t kThreadCount = 40'000;

TEST(ThreadLookupsTest, KeepsTheLookupsOfARenameWhileOtherThreadsStart) {
  ThreadLookups lookups;
  const NodeLink source(kRootNodeId, "source");
  const NodeLink target(kRootNodeId, "target");
  for (pid_t thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
    lookups.record_lookup(thread_id, source, {.node_id = 2});
    if (thread_id == 1) continue;
    lookups.record_lookup(thread_id - 1, target, {.node_id = 3});
    ASSERT_TRUE(lookups.find_lookup(thread_id - 1, source)) << "thread " << thread_id - 1;
    ASSERT_TRUE(lookups.is_last_result(thread_id - 1, 3));
  }
  EXPECT_FALSE(lookups.find_lookup(1, source));
}

TEST(ThreadLookupsTest, ClearsTheLookupsOfBothGenerations) {
  ThreadLookups lookups;
  const NodeLink link(kRootNodeId, "name");
  for (pid_t thread_id = 1; thread_id <= kThreadCount; ++thread_id)
    lookups.record_lookup(thread_id, link, {});
  for (pid_t thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
    lookups.clear_lookups(thread_id);
    ASSERT_FALSE(lookups.find_lookup(thread_id, link));
  }
}

}  // namespace
}  // namespace ridge
