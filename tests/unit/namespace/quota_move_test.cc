#include "protocol/quota_messages.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

struct QuotaMoves : NamespaceFixture {
  Task<InodeId> create_tree(std::string name) {
    const InodeId tree_id = co_await create_directory(kRootInode, name);
    EXPECT_OK(co_await client->caller.call_mutation(
        kQuotaShard, SetQuotaRequest{.tree_id = tree_id, .file_limit = 100000}));
    co_return tree_id;
  }

  Task<> repeat_move(Link source, Link destination) {
    co_await create_directory(source.directory_id, source.name);
    for (;; ++move_count) {
      CO_ASSERT_OK(co_await names->rename(kRoot, source, destination));
      std::swap(source, destination);
    }
  }

  uint64_t move_count = 0;
};

SIMULATION_TEST_F(QuotaMoves, DelayACreateByABoundedNumberOfMoves) {
  CO_ASSERT_OK(co_await start());
  const InodeId scratch_id = co_await create_tree("scratch");
  const InodeId project_id = co_await create_tree("project");
  std::vector<InodeId> parent_ids{co_await create_tree("other"), project_id};
  for (InodeId& parent_id : parent_ids) {
    for (int depth = 0; depth < 100; ++depth) parent_id = co_await create_directory(parent_id, "level");
  }
  TaskGroup movers;
  for (const char* name : {"first", "second", "third"})
    movers.spawn(repeat_move({scratch_id, name}, {project_id, name}));
  for (int round = 0; round < 20; ++round) {
    for (const uint64_t count = move_count; move_count < count + 2;) co_await sleep_for(1ms);
    const uint64_t first_move_count = move_count;
    co_await create_file(co_await create_directory(parent_ids[round % 2], std::to_string(round)), "file");
    CO_ASSERT_LE(move_count - first_move_count, 10);
  }
}

}  // namespace
}  // namespace ridge
