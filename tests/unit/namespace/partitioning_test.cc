#include <set>

#include "client/namespace/directory_times.h"
#include "protocol/quota_messages.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

struct Partitioning : NamespaceFixture {
  Task<> add_files(NamespaceClient& writer, InodeId directory_id, std::string prefix, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}-{}", prefix, index);
      CO_ASSERT_ASSIGN(const InodeReply reply,
                       co_await writer.create({.directory_id = directory_id, .name = name}));
      expected_entries[name] = reply.attributes.inode_id;
    }
  }

  Task<Status> rename_after_delay(InodeId directory_id, std::string& name) {
    co_await sleep_for(get_random_duration(0ms, 30ms));
    const Link old_link{directory_id, std::exchange(name, name + 'a')};
    co_return co_await names->rename(kRoot, old_link, {directory_id, name});
  }

  Task<Attributes> read_merged_attributes(InodeId directory_id) {
    Attributes attributes = co_await read_attributes(directory_id);
    EXPECT_OK(co_await merge_partition_times(client->caller, kRoot, attributes));
    co_return attributes;
  }

  Task<InodeId> create_partitioned_directory() {
    EXPECT_OK(co_await start({.partition_entry_count = 10}));
    const InodeId directory_id = co_await create_directory(kRootInode, "directory", 0777);
    co_await add_files(*names, directory_id, "file", 40);
    EXPECT_EQ((co_await read_attributes(directory_id)).partition_count, kTestShardCount);
    co_return directory_id;
  }

  Task<> set_modification_time(InodeId directory_id, WallTime time) {
    EXPECT_OK(co_await names->set_attributes(kRoot, directory_id, {.modification_time = TimeChange{time}}));
  }

  std::map<std::string, InodeId> expected_entries;
};

TEST(NameHash, IsPartOfTheDiskFormat) {
  EXPECT_EQ(hash_name(kRootInode, "checkpoint.nc"), 3727131277358179287U);
}

TEST(NameHash, PartitionsCoverAllPositions) {
  for (const uint32_t partition_count : {1, 3, 7, 64}) {
    EXPECT_EQ(get_partition_begin(partition_count, partition_count), kEndCursor);
    for (uint32_t index = 0; index < partition_count; ++index) {
      EXPECT_EQ(get_partition_index(get_partition_begin(index, partition_count), partition_count), index);
      EXPECT_EQ(get_partition_index(get_partition_begin(index + 1, partition_count) - 1, partition_count),
                index);
    }
  }
}

SIMULATION_TEST_F(Partitioning, UserKeyReachesADirectoryThatLeftAPrivateOne) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 20}));
  const InodeId private_id = co_await create_directory(kRootInode, "private", 0700);
  const InodeId directory_id = co_await create_directory(private_id, "run");
  co_await add_files(*names, directory_id, "file", 60);
  CO_ASSERT_NE((co_await read_attributes(directory_id)).partition_count, 0);
  const auto user = co_await connect_client({.key_id = 7, .role = Role::kUser, .user_id = 2000});
  for (const auto& [name, inode_id] : expected_entries)
    EXPECT_ERROR(co_await user->names.lookup(kRoot, directory_id, name), ErrorCode::kPermissionDenied);
  CO_ASSERT_OK(co_await names->rename(kRoot, {private_id, "run"}, {kRootInode, "published"}));
  for (const auto& [name, inode_id] : expected_entries)
    CO_ASSERT_OK(co_await user->names.lookup(kRoot, directory_id, name));
}

SIMULATION_TEST_F(Partitioning, MoveBetweenQuotaTreesFindsTheSubdirectoriesOfAllPartitions) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 20}));
  const InodeId tree_id = co_await create_directory(kRootInode, "tree");
  const InodeId moved_id = co_await create_directory(kRootInode, "moved");
  std::vector<std::string> child_names;
  while (child_names.size() < 40) {
    child_names.push_back(std::to_string(child_names.size()));
    co_await create_file(co_await create_directory(moved_id, child_names.back()), "file");
  }
  CO_ASSERT_NE((co_await read_attributes(moved_id)).partition_count, 0);
  CO_ASSERT_OK(co_await client->caller.call_mutation(kQuotaShard, SetQuotaRequest{.tree_id = tree_id}));
  Link source{kRootInode, "moved"};
  Link destination{tree_id, "moved"};
  for (size_t rename_count = 0; rename_count < child_names.size(); ++rename_count) {
    std::vector<Task<Status>> renames;
    renames.push_back(names->rename(kRoot, source, destination));
    for (std::string& name : std::span(child_names).first(rename_count))
      renames.push_back(rename_after_delay(moved_id, name));
    for (const Status& status : co_await when_all(std::move(renames))) CO_ASSERT_OK(status);
    CO_ASSERT_ASSIGN(
        const TreeReport report,
        co_await client->connection->call_shard(get_shard_id(tree_id), GetQuotaRequest{.tree_id = tree_id}));
    CO_ASSERT_EQ(report.usage.file_count, destination.directory_id == tree_id ? 81 : 0);
    std::swap(source, destination);
  }
}

SIMULATION_TEST_F(Partitioning, SharedDirectoryIsPartitionedUnderLoadAndOneWritersIsNot) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 1000, .shared_partition_entry_count = 20}));
  const InodeId private_id = co_await create_directory(kRootInode, "private");
  co_await add_files(*names, private_id, "file", 200);
  EXPECT_EQ((co_await read_attributes(private_id)).partition_count, 0);
  expected_entries.clear();

  const InodeId shared_id = co_await create_directory(kRootInode, "shared");
  std::vector<std::unique_ptr<TestClient>> writers;
  TaskGroup tasks;
  for (int index = 0; index < 4; ++index) {
    writers.push_back(co_await connect_client());
    tasks.spawn(add_files(writers.back()->names, shared_id, std::to_string(index), 100));
  }
  co_await tasks.join();
  EXPECT_EQ((co_await read_attributes(shared_id)).partition_count, kTestShardCount);
  std::set<ShardId> inode_shards;
  for (const auto& [name, inode_id] : expected_entries) {
    EXPECT_EQ(co_await find_inode_id(shared_id, name), inode_id);
    inode_shards.insert(get_shard_id(inode_id));
  }
  EXPECT_EQ(inode_shards.size(), kTestShardCount);
  EXPECT_EQ(co_await list_directory(shared_id, 7), expected_entries);
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Partitioning, ListingIsStableWhileTheDirectoryChangesAndIsPartitioned) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 100}));
  const InodeId directory_id = co_await create_directory(kRootInode, "directory");
  co_await add_files(*names, directory_id, "stable", 60);
  const std::unique_ptr<TestClient> writer = co_await connect_client();
  std::multiset<std::string> listed_names;
  for (DirectoryCursor cursor = 0; cursor != kEndCursor;) {
    CO_ASSERT_ASSIGN(const DirectoryPage page,
                     co_await names->read_directory(kRoot, directory_id, cursor, false, 5));
    if (page.entries.empty()) break;
    // Continues inside the page, as the kernel does when its buffer is full.
    listed_names.insert(page.entries.front().name);
    cursor = page.entries.front().next_cursor;
    CO_ASSERT_OK(co_await writer->names.unlink(kRoot, directory_id, page.entries.front().name));
    if (listed_names.size() == 20) co_await add_files(writer->names, directory_id, "late", 100);
  }
  EXPECT_EQ((co_await read_attributes(directory_id)).partition_count, kTestShardCount);
  for (int index = 0; index < 60; ++index) EXPECT_EQ(listed_names.count(fmt::format("stable-{}", index)), 1);
}

SIMULATION_TEST_F(Partitioning, ListingHasTheTimeOfTheLastCreateAlsoAfterAChmod) {
  const InodeId directory_id = co_await create_partitioned_directory();
  for (int index = 0; index < 20; ++index) {
    const Attributes file =
        co_await read_attributes(co_await create_file(directory_id, std::to_string(index)));
    const WallTime chmod_time = get_runtime().get_wall_time();
    if (index % 2 == 1) CO_ASSERT_OK(co_await names->set_attributes(kRoot, directory_id, {.mode = 0755}));
    CO_ASSERT_ASSIGN(const DirectoryPage page, co_await names->read_directory(kRoot, kRootInode, 0, true));
    const Attributes& directory = *page.entries.at(0).attributes;
    EXPECT_EQ(directory.modification_time, file.modification_time);
    EXPECT_GE(directory.change_time, index % 2 == 1 ? chmod_time : file.change_time);
  }
}

SIMULATION_TEST_F(Partitioning, AssignedTimeLastsUntilTheNextChangeOfAnEntry) {
  const InodeId directory_id = co_await create_partitioned_directory();
  // The order of an assignment and a change must not depend on the clocks.
  Duration offset = -1h;
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_clock().jump_wall_time(offset += 30min);
  for (int index = 0; index < 20; ++index) {
    const WallTime assigned_time = get_runtime().get_wall_time() + (index % 2 == 0 ? 24h : -24h);
    co_await set_modification_time(directory_id, assigned_time);
    if (index == 10) co_await fail_over(get_shard_id(directory_id));
    EXPECT_EQ((co_await read_merged_attributes(directory_id)).modification_time, assigned_time);
    const Attributes file =
        co_await read_attributes(co_await create_file(directory_id, std::to_string(index)));
    EXPECT_EQ((co_await read_merged_attributes(directory_id)).modification_time, file.modification_time);
  }
  co_await expect_consistent_namespace();
}

SIMULATION_TEST_F(Partitioning, RenameDoesNotReplaceALaterAssignedTime) {
  const InodeId directory_id = co_await create_partitioned_directory();
  for (const auto& [name, inode_id] : expected_entries) {
    CO_ASSERT_OK(co_await names->rename(kRoot, {directory_id, name}, {directory_id, name + "-new"}));
    co_await set_modification_time(directory_id, WallTime(1h));
    EXPECT_EQ((co_await read_merged_attributes(directory_id)).modification_time, WallTime(1h));
  }
}

SIMULATION_TEST_F(Partitioning, ConcurrentAttributeChangesDoNotAbortEachOther) {
  constexpr Duration kRoundTripTime = 20ms;
  constexpr int kChangeCount = 200;
  const InodeId directory_id = co_await create_partitioned_directory();
  simulator.get_network().set_latency({kRoundTripTime / 4, kRoundTripTime * 3 / 4});
  for (const bool are_modes_equal : {false, true}) {
    const TimePoint start_time = get_time();
    std::vector<Task<Result<InodeReply>>> changes;
    changes.reserve(kChangeCount);
    for (uint32_t index = 0; index < kChangeCount; ++index)
      changes.push_back(names->set_attributes(kRoot, directory_id, {.mode = are_modes_equal ? 0700 : index}));
    for (const Result<InodeReply>& reply : co_await when_all(std::move(changes))) CO_ASSERT_OK(reply);
    // Only the first of equal changes needs the other partitions.
    EXPECT_LT((get_time() - start_time) / kRoundTripTime, are_modes_equal ? 30 : 6 * kChangeCount);
  }
  for (const auto& [name, inode_id] : expected_entries)
    EXPECT_ERROR(co_await names->lookup({.user_id = 5}, directory_id, name), ErrorCode::kPermissionDenied);
  co_await expect_consistent_namespace();
}

Task<> repeat_chmod(NamespaceClient& names, InodeId directory_id, uint32_t& change_count) {
  while (true)
    CO_ASSERT_OK(co_await names.set_attributes(kRoot, directory_id, {.mode = ++change_count % 0777}));
}

SIMULATION_TEST_F(Partitioning, QueuedAttributeChangesDoNotStarveChangesOfEntries) {
  const InodeId directory_id = co_await create_partitioned_directory();
  const std::unique_ptr<TestClient> owner = co_await connect_client();
  uint32_t change_count = 0;
  TaskGroup changes;
  for (int index = 0; index < 8; ++index)
    changes.spawn(repeat_chmod(owner->names, directory_id, change_count));
  for (int index = 0; index < 20; ++index) {
    const std::string name = std::to_string(index);
    co_await create_file(directory_id, name);
    CO_ASSERT_OK(co_await names->rename(kRoot, {directory_id, name}, {directory_id, name + "-new"}));
    co_await create_directory(directory_id, name);
  }
  EXPECT_GT(change_count, 20);
  EXPECT_LE(change_count, 2500);  // Seeds 1 to 6 give 936 to 1,728.
}

SIMULATION_TEST_F(Partitioning, AttributesTimesAndRemovalCoverAllPartitions) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 10}));
  const InodeId directory_id = co_await create_directory(kRootInode, "directory", 0777);
  co_await add_files(*names, directory_id, "file", 40);
  const Policy policy{.sync_mode = SyncMode::kImmediate};
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, directory_id, {.mode = 0700, .policy = policy}));
  for (const auto& [name, inode_id] : expected_entries) {
    EXPECT_ERROR(co_await names->lookup({.user_id = 5}, directory_id, name), ErrorCode::kPermissionDenied);
    CO_ASSERT_ASSIGN(const InodeReply file, co_await names->create({.directory_id = directory_id,
                                                                    .name = name,
                                                                    .create_mode = CreateMode::kReplace,
                                                                    .open = {.access = kReadAccess}}));
    EXPECT_EQ(file.layout->sync_mode, SyncMode::kImmediate);
  }
  for (const auto& [name, inode_id] : expected_entries) {
    EXPECT_ERROR(co_await names->remove_directory(kRoot, kRootInode, "directory"), ErrorCode::kNotEmpty);
    const WallTime start_time = get_runtime().get_wall_time();
    CO_ASSERT_OK(co_await names->unlink(kRoot, directory_id, name));
    EXPECT_GE((co_await read_merged_attributes(directory_id)).modification_time, start_time);
  }
  CO_ASSERT_OK(co_await names->remove_directory(kRoot, kRootInode, "directory"));
  for (const auto& [name, inode_id] : expected_entries) {
    EXPECT_ERROR(co_await names->create({.directory_id = directory_id, .name = name}), ErrorCode::kNotFound);
  }
  co_await expect_consistent_namespace();
}

}  // namespace
}  // namespace ridge
