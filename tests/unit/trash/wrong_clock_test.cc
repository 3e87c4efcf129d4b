#include <fcntl.h>

#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

class WrongClock : public TrashFixture {
 protected:
  void jump_wall_clocks(Duration offset) {
    for (const std::string& name : cluster.get_meta_names())
      cluster.get_host(name).get_clock().jump_wall_time(offset);
  }

  Task<> restart_metadata_nodes() {
    for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }

  Task<> set_retention(Duration retention) const {
    CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(
        get_shard_id(kRootInode), SetTrashRetentionRequest{{}, kRootInode, retention}));
  }

  Task<> create_and_remove_file(std::string contents) const {
    CO_ASSERT_OK(co_await client->put_file({}, "/file", Bytes::take_string(std::move(contents))));
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "file"));
  }

  // Returns the sizes of the root directory's unexpired entries. The versions of a name are newest first.
  Task<std::vector<uint64_t>> list_entry_sizes() const {
    const Result<std::vector<TrashListing>> entries = co_await list_entries(kRootInode);
    EXPECT_OK(entries);
    std::vector<uint64_t> sizes;
    if (!entries) co_return sizes;
    for (const TrashListing& entry : *entries) {
      if (!entry.is_expired) sizes.push_back(entry.size);
    }
    co_return sizes;
  }

  Task<> check_retention(Duration offset_at_removal, Duration later_jump) {
    CO_ASSERT_OK(co_await start());
    co_await set_retention(2min);
    jump_wall_clocks(offset_at_removal);
    co_await create_and_remove_file("a");
    CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, kRootInode, "directory", 0755));
    CO_ASSERT_OK(co_await client->get_namespace().remove_directory({}, kRootInode, "directory"));
    jump_wall_clocks(later_jump);
    co_await sleep_for(10s);
    co_await restart_metadata_nodes();
    co_await sleep_for(30s);
    EXPECT_THAT(co_await list_entry_sizes(), testing::SizeIs(2));
    co_await sleep_for(2min);
    CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
    EXPECT_TRUE(entries.empty());
  }
};

SIMULATION_TEST_F(WrongClock, ForwardJumpKeepsTheRetention) { co_await check_retention(0h, 48h); }
SIMULATION_TEST_F(WrongClock, RemovalUnderAClockThatIsBehindKeepsTheRetention) {
  co_await check_retention(-48h, 48h);
}
SIMULATION_TEST_F(WrongClock, RemovalUnderAClockThatIsAheadKeepsTheRetention) {
  co_await check_retention(48h, -48h);
}

SIMULATION_TEST_F(WrongClock, RetentionContinuesAcrossRestarts) {
  CO_ASSERT_OK(co_await start());
  co_await set_retention(15min);
  co_await create_and_remove_file("a");
  co_await sleep_for(11min);
  co_await restart_metadata_nodes();
  EXPECT_THAT(co_await list_entry_sizes(), testing::SizeIs(1));
  co_await sleep_for(6min);
  EXPECT_THAT(co_await list_entry_sizes(), testing::IsEmpty());
}

SIMULATION_TEST_F(WrongClock, VersionsStayInOrderAfterBackwardJumps) {
  CO_ASSERT_OK(co_await start());
  co_await create_and_remove_file("a");
  jump_wall_clocks(-2min);
  co_await create_and_remove_file("bb");
  jump_wall_clocks(-2min);
  co_await restart_metadata_nodes();
  co_await create_and_remove_file("ccc");
  EXPECT_THAT(co_await list_entry_sizes(), testing::ElementsAre(3, 2, 1));
}

SIMULATION_TEST_F(WrongClock, WriteCorrectsTimesThatAreInTheFuture) {
  CO_ASSERT_OK(co_await start());
  jump_wall_clocks(1000h);
  CO_ASSERT_OK(co_await client->put_file({}, "/file", Bytes::copy_from("a")));
  jump_wall_clocks(-1000h);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, "/file", O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("b")));
  CO_ASSERT_OK(co_await file.close());
  CO_ASSERT_ASSIGN(const FileContents contents, co_await client->get_file({}, "/file"));
  EXPECT_LT(contents.attributes.modification_time, get_runtime().get_wall_time() + 1min);
  EXPECT_LT(contents.attributes.change_time, get_runtime().get_wall_time() + 1min);
}

}  // namespace
}  // namespace ridge
