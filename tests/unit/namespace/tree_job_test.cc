#include "client/namespace/tree_jobs.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

struct TreeJobs : NamespaceFixture {
  Task<> create_deep_tree(InodeId directory_id) {
    // The concurrent steps of the leaves need more than JobWalkBudget::long_path_bytes.
    for (int depth = 0; depth < 200; ++depth)
      directory_id = co_await create_directory(directory_id, std::string(kMaxNameLength, 'd'));
    co_await create_file(directory_id, "file");
    for (int index = 0; index < 300; ++index) co_await create_directory(directory_id, std::to_string(index));
  }

  Task<> expect_removal(InodeId root_id, std::function<Task<bool>(uint64_t)> report_progress) {
    TreeJobObserver observer{[](const std::string&, const Status& status) { EXPECT_OK(status); },
                             std::move(report_progress)};
    for (const auto& [name, inode_id] : co_await list_directory(kRootInode)) {
      if (inode_id != root_id) continue;
      EXPECT_OK(co_await remove_tree(client->caller, kRoot, {kRootInode, name}, root_id, observer));
      EXPECT_EQ(co_await find_inode_id(kRootInode, name), InodeId{});
      ++removed_tree_count;
    }
  }

  // Stops the polls of a job from its first removed entry until another tree has been removed.
  Task<bool> pause_requester(uint64_t success_count) {
    is_requester_paused |= success_count > 0;
    while (is_requester_paused && removed_tree_count == 0) co_await sleep_for(100ms);
    co_return true;
  }

  bool is_requester_paused = false;
  int removed_tree_count = 0;
};

SIMULATION_TEST_F(TreeJobs, PausedRequesterDoesNotBlockAnotherDeepRemoval) {
  CO_ASSERT_OK(co_await start());
  const InodeId first_id = co_await create_directory_on(ShardId{1});
  const InodeId second_id = co_await create_directory_on(ShardId{1});
  co_await create_deep_tree(first_id);
  co_await create_deep_tree(second_id);
  TaskGroup removals;
  removals.spawn(expect_removal(first_id, std::bind_front(&TreeJobs::pause_requester, this)));
  EXPECT_TRUE(co_await wait_until([&] { return is_requester_paused; }, 1min));
  const TimePoint start_time = get_time();
  co_await expect_removal(second_id, nullptr);
  EXPECT_LT(to_seconds(get_time() - start_time), to_seconds(ShardOptions().session_timeout) / 2);
  co_await removals.join();
  EXPECT_EQ(removed_tree_count, 2);
}

}  // namespace
}  // namespace ridge
