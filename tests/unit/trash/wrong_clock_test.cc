#include <fcntl.h>

#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

Task<bool> expect_success(const std::string& /*path*/, const TrashListing* /*entry*/, Status status) {
  EXPECT_OK(status);
  co_return true;
}

class WrongClock : public TrashFixture {
 protected:
  WrongClock()
      : TrashFixture({.meta = {.shard = {.partition_entry_count = 20}},
                      .target = {.capacity_bytes = 256 * kMiB},
                      .has_trash = true}) {}

  Task<> restart_metadata_nodes() {
    for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }

  Task<> set_retention(Duration retention) const {
    CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(
        get_shard_id(kRootInode), SetTrashRetentionRequest{{}, kRootInode, retention}));
  }

  Task<> create_and_remove_file(std::string contents, InodeId directory_id = kRootInode) const {
    CO_ASSERT_OK(
        co_await client->put_file({}, Link{directory_id, "file"}, Bytes::take_string(std::move(contents))));
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, directory_id, "file"));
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

SIMULATION_TEST_F(WrongClock, RetentionEndsDespiteFrequentRestarts) {
  CO_ASSERT_OK(co_await start());
  co_await set_retention(3min);
  co_await create_and_remove_file("a");
  for (int index = 0; index < 4; ++index) {
    co_await sleep_for(2min);
    co_await restart_metadata_nodes();
  }
  EXPECT_THAT(co_await list_entry_sizes(), testing::IsEmpty());
}

SIMULATION_TEST_F(WrongClock, SinceSelectsOnlyRecentEntriesAfterAClockWasAhead) {
  CO_ASSERT_OK(co_await start());
  jump_wall_clocks(1000h);
  co_await create_and_remove_file("a");
  jump_wall_clocks(-1000h);
  co_await create_and_remove_file("bb");
  co_await sleep_for(5min);
  co_await restart_metadata_nodes();
  co_await create_and_remove_file("ccc");
  const TrashReader reader(*client, {.first_deletion_time = get_runtime().get_wall_time() - 1min});
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  CO_ASSERT_TRUE(entries.size() == 3);
  for (const TrashListing& entry : entries)
    EXPECT_EQ(reader.is_selected(entry), entry.size == 3) << entry.size;
}

SIMULATION_TEST_F(WrongClock, TrimPurgesTheOldestFileAfterAClockWasAhead) {
  CO_ASSERT_OK(co_await start());
  InodeId directory_id = kRootInode;
  for (int index = 0; get_shard_id(directory_id) == get_shard_id(kRootInode); ++index) {
    CO_ASSERT_ASSIGN(const InodeReply directory, co_await client->get_namespace().make_directory(
                                                     {}, kRootInode, std::to_string(index), 0755));
    directory_id = directory.attributes.inode_id;
  }
  const std::string contents(8 * kMiB, 'a');
  jump_wall_clocks(1000h);
  co_await create_and_remove_file(contents);
  jump_wall_clocks(-1000h);
  for (size_t file_count = 1; !(co_await list_entry_sizes()).empty(); ++file_count) {
    co_await create_and_remove_file(contents, directory_id);
    co_await sleep_for(5s);
    CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(directory_id));
    CO_ASSERT_TRUE(entries.size() == file_count);
  }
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

SIMULATION_TEST_F(WrongClock, RestoreTakesTheNewestVersionFromDirectoriesOnDifferentShards) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_ASSIGN(const InodeReply first, co_await names.make_directory({}, kRootInode, "directory", 0755));
  InodeId directory_id = first.attributes.inode_id;
  jump_wall_clocks(1000h);
  co_await create_and_remove_file("a", directory_id);
  jump_wall_clocks(-1000h);
  co_await create_and_remove_file("bb", directory_id);
  while (get_shard_id(directory_id) == get_shard_id(first.attributes.inode_id)) {
    CO_ASSERT_OK(co_await names.remove_directory({}, kRootInode, "directory"));
    CO_ASSERT_ASSIGN(const InodeReply next, co_await names.make_directory({}, kRootInode, "directory", 0755));
    directory_id = next.attributes.inode_id;
  }
  co_await sleep_for(10s);
  co_await create_and_remove_file("ccc", directory_id);
  CO_ASSERT_OK(co_await walk_trash(*client, "/directory/file",
                                   {.action = TrashAction::kRestore, .report_result = expect_success}));
  CO_ASSERT_ASSIGN(const FileContents contents, co_await client->get_file({}, "/directory/file"));
  EXPECT_EQ(contents.data.to_string(), "ccc");
}

SIMULATION_TEST_F(WrongClock, RestoreTakesTheVersionThatWasRemovedUnderAClockThatWasBehind) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_ASSIGN(const InodeReply first, co_await names.make_directory({}, kRootInode, "directory", 0755));
  InodeId directory_id = first.attributes.inode_id;
  co_await create_and_remove_file("old", directory_id);
  jump_wall_clocks(-1h);
  while (get_shard_id(directory_id) == get_shard_id(first.attributes.inode_id)) {
    CO_ASSERT_OK(co_await names.remove_directory({}, kRootInode, "directory"));
    CO_ASSERT_ASSIGN(const InodeReply next, co_await names.make_directory({}, kRootInode, "directory", 0755));
    directory_id = next.attributes.inode_id;
  }
  co_await create_and_remove_file("new", directory_id);
  jump_wall_clocks(1h);
  CO_ASSERT_OK(co_await walk_trash(*client, "/directory/file",
                                   {.action = TrashAction::kRestore, .report_result = expect_success}));
  CO_ASSERT_ASSIGN(const FileContents contents, co_await client->get_file({}, "/directory/file"));
  EXPECT_EQ(contents.data.to_string(), "new");
}

SIMULATION_TEST_F(WrongClock, SuccessorOfADirectoryDatesItsRemovalsLater) {
  CO_ASSERT_OK(co_await start());
  NamespaceClient& names = client->get_namespace();
  WallTime last_deletion_time;
  for (int index = 0; index < 12; ++index) {
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await names.make_directory({}, kRootInode, "directory", 0755));
    co_await create_and_remove_file("a", reply.attributes.inode_id);
    CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries,
                     co_await list_entries(reply.attributes.inode_id));
    EXPECT_GT(entries.at(0).id.deletion_time, last_deletion_time);
    last_deletion_time = entries.at(0).id.deletion_time;
    jump_wall_clocks(-10s);
    CO_ASSERT_OK(co_await names.remove_directory({}, kRootInode, "directory"));
  }
}

SIMULATION_TEST_F(WrongClock, VersionsStayInOrderAcrossAPartitioning) {
  constexpr int kNameCount = 8;
  CO_ASSERT_OK(co_await start());
  jump_wall_clocks(1000h);
  co_await create_and_remove_file("a");
  jump_wall_clocks(-1000h);
  for (const char* contents : {"a", "bb"}) {
    for (int index = 0; index < kNameCount; ++index) {
      const Link link{kRootInode, std::to_string(index)};
      CO_ASSERT_OK(co_await client->put_file({}, link, Bytes::copy_from(contents)));
      CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, link.name));
    }
    for (int index = 0; index < 40; ++index)
      CO_ASSERT_OK(co_await client->put_file({}, fmt::format("/filler-{}-{}", contents, index), Bytes()));
    co_await sleep_for(10s);
  }
  const std::vector<uint64_t> sizes = co_await list_entry_sizes();
  CO_ASSERT_TRUE(sizes.size() == 2 * kNameCount + 1);
  for (size_t index = 0; index < kNameCount; ++index)
    EXPECT_EQ(sizes[2 * index], 2) << "the older version is first";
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
