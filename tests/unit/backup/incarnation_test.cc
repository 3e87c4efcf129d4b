// Nothing of the history that a restore or an override discards may be mistaken for the new one.

#include <fcntl.h>

#include "admin/key_admin.h"
#include "protocol/quota_messages.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

struct Incarnations : RestoreTest {
  explicit Incarnations(uint32_t shard_count = 1,
                        uint64_t partition_entry_count = ShardOptions().partition_entry_count)
      : RestoreTest(make_options(shard_count, partition_entry_count)) {}

  static SimulatedClusterOptions make_options(uint32_t shard_count, uint64_t partition_entry_count) {
    SimulatedClusterOptions options{.thread_count = 1, .shard_count = shard_count};
    options.meta.shard.partition_entry_count = partition_entry_count;
    return options;
  }

  Task<> stop_survivor() {
    co_await sleep_for(2s);
    cluster.get_host("meta-2").kill();
  }

  Task<> override_replicas(std::span<const ShardId> shard_ids) {
    for (const ShardId shard_id : shard_ids) {
      CO_ASSERT_OK(co_await force_sole_voter(cluster, "meta-2", shard_id));
    }
  }

  // The other two nodes return with empty disks, or with those of the discarded history.
  Task<> start_override(bool should_keep_disks = false) {
    for (const char* name : {"meta-0", "meta-1"}) {
      cluster.get_host(name).kill();
      if (!should_keep_disks) cluster.wipe_node(name);
    }
    cluster.start_node("meta-2");
    co_await sleep_for(2s);
    co_await override_replicas(overridden_shard_ids);
    co_await sleep_for(2s);
    for (const char* name : {"meta-0", "meta-1"}) cluster.start_node(name);
    co_await sleep_for(10s);
  }

  Task<> override_survivor(bool should_keep_disks = false) {
    co_await start_override(should_keep_disks);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }

  // The storage servers start after the override.
  Task<> override_survivor_without_targets() {
    for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
    co_await start_override();
    co_await sleep_for(20s);
    for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  }

  // Each node leads once or is needed for a quorum, after a restart.
  Task<> expect_names_on_all_nodes(std::string present_path, std::string absent_path) {
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.get_host(name).crash();
      EXPECT_EQ(co_await read_file(present_path), present_path);
      cluster.start_node(name);
      co_await sleep_for(20s);
      CO_ASSERT_OK(co_await cluster.wait_until_ready());
      EXPECT_EQ(co_await read_file(present_path), present_path);
      EXPECT_EQ(co_await read_file(absent_path), describe_error(ErrorCode::kNotFound));
    }
  }

  Task<> write_in_place(InodeId inode_id, std::string_view contents) {
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, inode_id, O_WRONLY));
    CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from(contents)));
    CO_ASSERT_OK(co_await file.close());
  }

  Task<> save_without_sync(std::string path, std::map<std::string, OpenFile>& handles) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, path, O_WRONLY | O_CREAT));
    CO_ASSERT_OK(co_await handle.append(Bytes::copy_from("unsynced")));
    co_await handle.flush();
    handles.emplace(path, std::move(handle));
  }

  DiskSnapshot copy_disk(const std::string& name) {
    cluster.get_host(name).kill();
    return cluster.get_host(name).get_disk().take_snapshot("/data");
  }

  void start_with_disk(const std::string& name, const DiskSnapshot& disk) {
    cluster.wipe_node(name);
    cluster.get_host(name).get_disk().restore_snapshot(disk);
    cluster.start_node(name);
  }

  // `replaced_name` has an id that a restore does not assign, and meta-0 keeps its disk.
  Task<> restore_beside_old_disk(std::string replaced_name) {
    co_await start_cluster();
    cluster.wipe_node(replaced_name);
    cluster.start_node(replaced_name);
    co_await sleep_for(20s);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    CO_ASSERT_OK(co_await put_file("/created", "/created"));
    co_await back_up("/backups/1");
    CO_ASSERT_OK(co_await put_file("/discarded", "/discarded"));
    co_await sleep_for(2s);
    const DiskSnapshot old_disk = copy_disk("meta-0");
    client.reset();
    co_await restore_metadata(cluster, {"/backups/1"});
    start_with_disk("meta-0", old_disk);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    co_await wait_for_restore();
    co_await expect_names_on_all_nodes("/created", "/discarded");
  }

  Task<uint64_t> start_scrub() {
    const auto reply = co_await cluster.get_connection().call_shard(kRootShard, StartScrubRequest{});
    EXPECT_OK(reply);
    co_return reply ? reply->scrub_sequence : 0;
  }

  std::vector<ShardId> overridden_shard_ids{kRootShard, ShardId{1}};
};

struct TwoShardIncarnations : Incarnations {
  TwoShardIncarnations() : Incarnations(2) {}

  // Returns its name in the root directory, and its id.
  Task<Result<std::pair<std::string, InodeId>>> create_directory_on_shard(ShardId shard_id) {
    while (true) {
      const std::string name = std::to_string(++directory_count);
      RIDGE_CO_ASSIGN(const auto reply,
                      co_await client->get_namespace().make_directory({}, kRootInode, name, 0755));
      if (get_shard_id(reply.attributes.inode_id) == shard_id)
        co_return std::pair(name, reply.attributes.inode_id);
    }
  }

  // Creates a directory with the file "inner" on `shard_id`, gives it the name `link`, and stops the
  // survivor.
  Task<> create_tree(ShardId shard_id, Link link) {
    CO_ASSERT_ASSIGN(const auto tree, co_await create_directory_on_shard(shard_id));
    CO_ASSERT_OK(co_await put_file(fmt::format("/{}/inner", tree.first), "inner"));
    CO_ASSERT_OK(co_await client->get_namespace().rename({}, {kRootInode, tree.first}, link));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    co_await stop_survivor();
  }

  // Starts the cluster with "/parent", which is on shard 2 and is the root of a quota tree.
  Task<> create_parent() {
    co_await start_cluster();
    CO_ASSERT_ASSIGN(const auto parent, co_await create_directory_on_shard(ShardId{2}));
    parent_id = parent.second;
    CO_ASSERT_OK(
        co_await client->get_namespace().rename({}, {kRootInode, parent.first}, {kRootInode, "parent"}));
    CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(kQuotaShard,
                                                                   SetQuotaRequest{.tree_id = parent_id}));
  }

  Task<> override_shard(ShardId shard_id) {
    co_await sleep_for(2s);
    overridden_shard_ids = {shard_id};
    co_await override_survivor(true);
    co_await wait_for_restore();
  }

  // The override of shard 2 discards its half of a rename from "/parent/tree" to "/tree".
  Task<> expect_one_name(ShardId tree_shard_id, std::string present_path, std::string absent_path) {
    co_await create_parent();
    co_await create_tree(tree_shard_id, {parent_id, "tree"});
    CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
    co_await override_shard(ShardId{2});
    EXPECT_EQ(co_await read_file(absent_path), describe_error(ErrorCode::kNotFound));
    EXPECT_EQ(co_await read_file(present_path), "inner");
    co_await expect_consistency();
  }

  // These two wait for the leader that the override creates, and so precede its scan of the entries.
  Task<> expect_failed_lookup() {
    co_await sleep_for(3s);
    EXPECT_ERROR(co_await client->get_namespace().lookup({}, parent_id, "tree"), ErrorCode::kNotFound);
  }
  Task<> expect_empty_listing() {
    co_await sleep_for(3s);
    CO_ASSERT_ASSIGN(const DirectoryPage page,
                     co_await client->get_namespace().read_directory({}, parent_id, 0, false));
    EXPECT_EQ(page.entries.size(), 0);
  }

  Task<> run_during_override(Task<> check) {
    co_await create_parent();
    co_await create_tree(ShardId{1}, {parent_id, "tree"});
    CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
    co_await override_with_check(std::move(check));
  }

  Task<> override_with_check(Task<> check) {
    co_await sleep_for(2s);
    overridden_shard_ids = {ShardId{2}};
    TaskGroup tasks;
    tasks.spawn(std::move(check));
    co_await override_survivor(true);
    co_await tasks.join();
  }

  // Gives "/parent/file" the name "/file", which the survivor misses.
  Task<> add_file_name(bool is_rename) {
    co_await create_parent();
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/parent/file", "contents"));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    co_await stop_survivor();
    if (is_rename) {
      CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "file"}, {kRootInode, "file"}));
    } else {
      CO_ASSERT_OK(co_await client->get_namespace().link({}, file.inode_id, kRootInode, "file"));
    }
  }

  Task<> expect_harmless_unlink() {
    co_await sleep_for(3s);
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, parent_id, "file"));
    co_await sleep_for(10s);
    EXPECT_EQ(co_await read_file("/file"), "contents") << "the unlink deleted the file of both names";
  }

  // Also precedes the scan, like fsck after an override by a version without it.
  Task<> expect_repair_by_fsck() {
    co_await sleep_for(3s);
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client->get_namespace(), client->get_connection(), false));
    EXPECT_THAT(report.violations,
                testing::ElementsAre(testing::EndsWith("the inode and its entries now agree")));
  }

  Task<> expect_removal_by_fsck() {
    co_await expect_repair_by_fsck();
    EXPECT_EQ(co_await read_file("/parent/tree/inner"), describe_error(ErrorCode::kNotFound));
    EXPECT_EQ(co_await read_file("/tree/inner"), "inner");
  }

  Task<> rename_onto_second_entry(std::string name) {
    co_await sleep_for(3s);
    EXPECT_OK(co_await client->get_namespace().rename({}, {kRootInode, name}, {parent_id, "tree"}));
  }

  // The override of shard 2 restores the name "/parent/file" of an orphan on shard 1, which `handle` has
  // open.
  Task<> unlink_open_file(std::optional<OpenFile>& handle) {
    co_await create_parent();
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/file", "old"));
    NamespaceClient& names = client->get_namespace();
    CO_ASSERT_OK(co_await names.rename({}, {kRootInode, "file"}, {parent_id, "file"}));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    co_await stop_survivor();
    CO_ASSERT_ASSIGN(handle, co_await client->open_file({}, file.inode_id, O_RDWR));
    CO_ASSERT_OK(co_await names.unlink({}, parent_id, "file"));
  }

  // Precedes the scan. The open sends a create, and no lookup.
  Task<> write_to_restored_name(std::optional<OpenFile>& handle) {
    co_await sleep_for(3s);
    const Link link{parent_id, "file"};
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, link, O_WRONLY | O_CREAT));
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await client->get_namespace().get_inode({}, file.get_inode_id()));
    EXPECT_EQ(reply.attributes.link_count, 1U);
    CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("new")));
    CO_ASSERT_OK(co_await file.close());
    CO_ASSERT_OK(co_await handle->close());
    handle.reset();
  }

  static Task<> keep_name_leased(NamespaceClient& names, Link link) {
    for (;; co_await sleep_for(20ms))
      std::ignore = co_await names.lookup_entry({}, link.directory_id, link.name);
  }

  // Precedes the scan, which must end the retention of the file.
  Task<> expect_delayed_deletion(InodeId inode_id) {
    co_await sleep_for(3s);
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, parent_id, "file"));
    EXPECT_OK(co_await client->get_namespace().get_inode({}, inode_id));
    co_await sleep_for(1min);
    EXPECT_ERROR(co_await client->get_namespace().get_inode({}, inode_id), ErrorCode::kStaleHandle);
  }

  InodeId parent_id{};
  size_t directory_count = 0;
};

struct PartitionOverride : Incarnations {
  static constexpr size_t kFileCount = 20;

  PartitionOverride() : Incarnations(3, 2 * kFileCount) {}

  Task<> create_files(std::string prefix) {
    for (size_t index = 0; index < kFileCount; ++index)
      CO_ASSERT_OK(co_await put_file(fmt::format("{}-{}", prefix, index), prefix));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  }

  Task<size_t> count_readable_files(std::string prefix) {
    size_t count = 0;
    for (size_t index = 0; index < kFileCount; ++index)
      count += size_t{co_await read_file(fmt::format("{}-{}", prefix, index)) == prefix};
    co_return count;
  }

  // The root directory, on shard 1, is partitioned after the survivor stopped. `client` stays connected.
  Task<> discard_partitioning(std::vector<ShardId> shard_ids) {
    co_await start_cluster();
    co_await create_files("/old");
    co_await stop_survivor();
    co_await create_files("/discarded");
    co_await sleep_for(2s);  // The partitioning runs in the background.
    CO_ASSERT_ASSIGN(const InodeReply root, co_await client->get_namespace().get_inode({}, kRootInode));
    CO_ASSERT_EQ(root.attributes.partition_count, 3U);
    CO_ASSERT_EQ(co_await count_readable_files("/old"), kFileCount);
    co_await override_shards(std::move(shard_ids));
  }

  Task<> override_shards(std::vector<ShardId> shard_ids) {
    co_await sleep_for(2s);
    overridden_shard_ids = std::move(shard_ids);
    co_await override_survivor(true);
    co_await sleep_for(30s);
  }

  Task<> expect_new_files_on_a_new_client() {
    co_await create_files("/later");
    co_await wait_for_restore();
    EXPECT_EQ(co_await count_readable_files("/later"), kFileCount);
  }

  // Returns how many inodes fsck has moved to /lost+found.
  Task<size_t> relink_inodes() {
    const auto report = co_await check_cluster(client->get_namespace(), client->get_connection(), false);
    EXPECT_OK(report);
    if (!report) co_return 0;
    EXPECT_THAT(report->violations, testing::Each(testing::Not(testing::HasSubstr("partition"))));
    co_return std::ranges::count_if(report->violations,
                                    testing::Matches(testing::HasSubstr("it is now /lost+found/")));
  }
};

SIMULATION_TEST_F(Incarnations, OverrideReusesNoInodeIdBlobIdOrEpoch) {
  co_await start_cluster();
  co_await stop_survivor();
  CO_ASSERT_ASSIGN(const Attributes discarded, co_await put_file("/discarded", "old"));
  inode_ids = {discarded.inode_id};
  const std::vector<BlobId> discarded_blob_ids = co_await list_blob_ids();
  for (int index = 0; index < 100; ++index)
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), index % 2 == 0));
  const uint64_t discarded_epoch = cluster.get_connection().get_map()->epoch;
  co_await override_survivor();
  co_await wait_for_restore();
  EXPECT_GT(client->get_connection().get_map()->epoch, discarded_epoch);
  CO_ASSERT_ASSIGN(const Attributes created, co_await put_file("/created", "new"));
  EXPECT_GT(created.inode_id, discarded.inode_id);
  inode_ids = {created.inode_id};
  for (const BlobId blob_id : co_await list_blob_ids()) EXPECT_GT(blob_id, discarded_blob_ids.back());
}

SIMULATION_TEST_F(Incarnations, OverrideKeepsUnchangedFilesWhoseBlobsMoved) {
  co_await back_up_new_files();
  co_await stop_survivor();
  co_await convert_files({.geometry = {2, 1}});
  co_await sleep_for(30s);
  co_await override_survivor();
  co_await wait_for_restore();
  co_await expect_intact_files();
}

SIMULATION_TEST_F(Incarnations, OverrideKeepsTheBlobsOfAFirstBackupThatItDiscards) {
  co_await start_cluster();
  co_await stop_survivor();
  CO_ASSERT_OK(co_await put_file("/file", std::string(100'000, 'a')));
  co_await sleep_for(10s);
  co_await back_up("/backups/1");
  co_await override_survivor();
  co_await sleep_for(30min);
  co_await restore({"/backups/1"});
  co_await wait_for_restore();
  EXPECT_TRUE(co_await read_file("/file") == std::string(100'000, 'a'));
}

SIMULATION_TEST_F(Incarnations, OverrideContinuesTheChangeLogOfAFirstBackup) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
  inode_ids = {file.inode_id};
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await stop_survivor();
  co_await back_up("/backups/1");
  co_await override_survivor();
  co_await wait_for_restore();
  CO_ASSERT_OK(co_await put_file("/created", "new"));
  co_await convert_files({.geometry = {2, 1}});
  co_await sleep_for(30s);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("created /created"))
      << "the change log stopped at the override";
  co_await expect_intact_files();
}

SIMULATION_TEST_F(Incarnations, OverrideContinuesTheChangeLogWhileAllTargetsAreDown) {
  co_await start_cluster();
  co_await stop_survivor();
  co_await back_up("/backups/1");
  co_await override_survivor_without_targets();
  co_await wait_for_restore();
  CO_ASSERT_OK(co_await put_file("/created", "new"));
  co_await sleep_for(30s);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("created /created"));
}

SIMULATION_TEST_F(Incarnations, OverrideReplaysAFirstChangeLogWhoseTargetsReturnLater) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
  inode_ids = {file.inode_id};
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await stop_survivor();
  co_await back_up("/backups/1");
  co_await convert_files({.geometry = {2, 1}});
  co_await sleep_for(30s);
  co_await override_survivor_without_targets();
  co_await wait_for_restore();
  // Blobs that the shard does not reference now are collected after 24 hours.
  co_await expect_intact_files();
  co_await restore({"/backups/1"});
  co_await expect_intact_files();
}

SIMULATION_TEST_F(Incarnations, OverrideWithoutABackupEndsOnceItsDownTargetIsDeclaredLost) {
  co_await start_cluster();
  co_await stop_survivor();
  cluster.get_host("storage-0").kill();
  co_await start_override();
  CO_ASSERT_OK(co_await declare_server_lost(cluster, "storage-0"));
  co_await wait_for_restore();
  CO_ASSERT_OK(co_await put_file("/created", "new"));
}

SIMULATION_TEST_F(Incarnations, RootOverrideReusesNoTargetId) {
  co_await start_cluster();
  co_await stop_survivor();
  cluster.start_node("storage-4");
  co_await sleep_for(10s);
  for (size_t index = 0; index < 20; ++index)
    CO_ASSERT_OK(co_await put_file(fmt::format("/{}", index), make_contents(index)));
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  const size_t target_count = cluster.get_connection().get_map()->targets.size();
  CO_ASSERT_EQ(target_count, 5U);
  cluster.get_host("storage-4").kill();
  overridden_shard_ids = {kRootShard};
  co_await start_override(true);
  cluster.start_node("storage-5");
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await declare_server_lost(cluster, "unregistered"));
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  EXPECT_GT(cluster.get_connection().get_map()->targets.size(), target_count)
      << "an empty disk got a target id that a shard references";
  cluster.start_node("storage-4");
  co_await wait_for_restore();
  for (size_t index = 0; index < 20; ++index)
    EXPECT_TRUE(co_await read_file(fmt::format("/{}", index)) == make_contents(index)) << index;
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, EntryOfADiscardedDirectoryIsRemovable) {
  co_await start_cluster();
  co_await stop_survivor();
  std::string name;
  size_t entry_count = 0;
  for (ShardId shard_id{}; shard_id != ShardId{2}; ++entry_count) {
    name += 'a';
    CO_ASSERT_ASSIGN(const auto reply,
                     co_await client->get_namespace().make_directory({}, kRootInode, name, 0755));
    shard_id = get_shard_id(reply.attributes.inode_id);
  }
  co_await sleep_for(2s);
  overridden_shard_ids = {ShardId{2}};
  co_await override_survivor(true);
  co_await wait_for_restore();
  NamespaceClient& names = client->get_namespace();
  const Result<DirectoryPage> page = co_await names.read_directory({}, kRootInode, 0, true);
  EXPECT_OK(page);
  EXPECT_EQ(page ? page->entries.size() : 0, entry_count - 1);
  EXPECT_TRUE(co_await names.remove_directory({}, kRootInode, name)) << "a dangling entry cannot be removed";
  EXPECT_OK(co_await names.make_directory({}, kRootInode, name, 0755));
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, FsckRelinksWhatWasMovedIntoADiscardedDirectory) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/file", "contents"));
  CO_ASSERT_ASSIGN(const auto tree, co_await create_directory_on_shard(ShardId{1}));
  CO_ASSERT_OK(co_await put_file(fmt::format("/{}/inner", tree.first), "inner"));
  CO_ASSERT_OK(
      co_await client->get_shard_caller().call_mutation(kQuotaShard, SetQuotaRequest{.tree_id = kRootInode}));
  co_await stop_survivor();
  CO_ASSERT_ASSIGN(const auto discarded, co_await create_directory_on_shard(ShardId{2}));
  for (const std::string& name : {std::string("file"), tree.first})
    CO_ASSERT_OK(co_await client->get_namespace().rename({}, {kRootInode, name}, {discarded.second, name}));
  co_await sleep_for(2s);
  overridden_shard_ids = {ShardId{2}};
  co_await override_survivor(true);
  co_await wait_for_restore();
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.remove_directory({}, kRootInode, discarded.first));
  // This resolves the trees of a directory whose parent is missing.
  CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(kQuotaShard,
                                                                 SetQuotaRequest{.tree_id = tree.second}));

  CO_ASSERT_ASSIGN(CheckReport report, co_await check_cluster(names, client->get_connection(), false));
  EXPECT_EQ(report.violations.size(), 2);
  CO_ASSERT_EQ(co_await read_file(fmt::format("/lost+found/{}", file.inode_id)), "contents");
  CO_ASSERT_EQ(co_await read_file(fmt::format("/lost+found/{}/inner", tree.second)), "inner");
  CO_ASSERT_ASSIGN(const InodeReply directory, co_await names.lookup({}, kRootInode, "lost+found"));
  EXPECT_EQ(directory.attributes.mode, 0700);
  CO_ASSERT_OK(co_await names.unlink({}, directory.attributes.inode_id, fmt::format("{}", file.inode_id)));
  co_await sleep_for(2min);
  EXPECT_FALSE(co_await names.get_inode({}, file.inode_id));
  CO_ASSERT_ASSIGN(report, co_await check_cluster(names, client->get_connection(), false));
  EXPECT_EQ(report.violations, std::vector<std::string>());
}

SIMULATION_TEST_F(TwoShardIncarnations, OverrideLeavesOnlyTheNewNameThatTheInodeRecords) {
  co_await expect_one_name(ShardId{1}, "/tree/inner", "/parent/tree/inner");
}

SIMULATION_TEST_F(TwoShardIncarnations, OverrideLeavesOnlyTheOldNameThatTheInodeRecords) {
  co_await expect_one_name(ShardId{2}, "/parent/tree/inner", "/tree/inner");
}

SIMULATION_TEST_F(TwoShardIncarnations, FirstLookupAfterAnOverrideFindsNoSecondEntry) {
  co_await run_during_override(expect_failed_lookup());
}

SIMULATION_TEST_F(TwoShardIncarnations, FirstListingAfterAnOverrideHasNoSecondEntry) {
  co_await run_during_override(expect_empty_listing());
}

SIMULATION_TEST_F(TwoShardIncarnations, FsckRemovesTheSecondEntryOfADirectory) {
  co_await run_during_override(expect_removal_by_fsck());
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, FsckRemovesASecondEntryWithoutAPrivateLostAndFound) {
  co_await create_parent();
  CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, kRootInode, "lost+found", 0755));
  co_await create_tree(ShardId{1}, {parent_id, "tree"});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
  co_await override_with_check(expect_removal_by_fsck());
}

SIMULATION_TEST_F(TwoShardIncarnations, RenameOntoASecondEntryKeepsItsDirectory) {
  co_await create_parent();
  CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, parent_id, "tree", 0755));
  co_await create_tree(ShardId{1}, {kRootInode, "other"});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
  co_await override_with_check(rename_onto_second_entry("other"));
  EXPECT_OK(co_await client->get_namespace().lookup({}, kRootInode, "tree"));
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, BothNamesOfARenamedFileBecomeHardLinks) {
  co_await add_file_name(/*is_rename=*/true);
  co_await override_shard(ShardId{2});
  co_await expect_harmless_unlink();
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, InodeRecordsADiscardedHardLinkAgain) {
  co_await add_file_name(/*is_rename=*/false);
  co_await override_shard(ShardId{2});
  co_await expect_harmless_unlink();
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, FsckRecordsTheSecondEntryOfAFile) {
  co_await add_file_name(/*is_rename=*/true);
  co_await override_with_check(expect_repair_by_fsck());
  co_await expect_harmless_unlink();
}

SIMULATION_TEST_F(TwoShardIncarnations, UnlinkBeforeTheScanKeepsTheOtherName) {
  co_await add_file_name(/*is_rename=*/true);
  co_await override_with_check(expect_harmless_unlink());
}

SIMULATION_TEST_F(PartitionOverride, DirectoryIsPartitionedAgain) {
  co_await discard_partitioning(std::vector(1, ShardId{1}));
  co_await expect_new_files_on_a_new_client();
  EXPECT_EQ(co_await count_readable_files("/old"), kFileCount);
  EXPECT_EQ(co_await relink_inodes(), 0);
}

SIMULATION_TEST_F(PartitionOverride, MissingPartitionIsCreatedAgain) {
  co_await discard_partitioning(std::vector(1, ShardId{2}));
  co_await expect_new_files_on_a_new_client();
  const size_t relinked_count = co_await relink_inodes();
  EXPECT_GE(co_await count_readable_files("/old") + relinked_count, kFileCount);
  co_await expect_consistency();
}

SIMULATION_TEST_F(PartitionOverride, PartitionsOfADiscardedDirectoryAreErased) {
  co_await start_cluster();
  co_await stop_survivor();
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client->get_namespace().make_directory({}, kRootInode, "directory", 0755));
  co_await create_files("/directory/first");
  co_await create_files("/directory/second");
  co_await create_files("/directory/third");
  co_await override_shards(std::vector(1, get_shard_id(directory.attributes.inode_id)));
  EXPECT_GT(co_await relink_inodes(), 0);
}

SIMULATION_TEST_F(PartitionOverride, ClientFollowsADiscardedPartitioning) {
  const std::vector shard_ids{kRootShard, ShardId{1}, ShardId{2}, ShardId{3}};
  co_await discard_partitioning(shard_ids);
  EXPECT_EQ(co_await count_readable_files("/old"), kFileCount);
}

SIMULATION_TEST_F(PartitionOverride, ClientCreatesFilesAfterADiscardedPartitioning) {
  const std::vector shard_ids{kRootShard, ShardId{1}, ShardId{2}, ShardId{3}};
  co_await discard_partitioning(shard_ids);
  co_await expect_new_files_on_a_new_client();
}

SIMULATION_TEST_F(Incarnations, FilesSurviveAnOverrideThatDiscardsTheEnablingOfTheirServers) {
  co_await start_cluster();
  ClusterConnection& connection = cluster.get_connection();
  const std::vector<std::string> old_names = cluster.get_storage_names();
  const std::array names{"storage-4", "storage-5", "storage-6"};
  for (const char* name : names) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  for (const char* name : names)
    CO_ASSERT_OK(co_await send_operator_command(connection, ChangeServerRequest{name, ServerAction::kFail}));
  CO_ASSERT_OK(co_await put_file("/file", make_contents(0)));
  co_await back_up("/backups/1");
  co_await stop_survivor();
  for (const char* name : names)
    CO_ASSERT_OK(
        co_await send_operator_command(connection, ChangeServerRequest{name, ServerAction::kEnable}));
  co_await sleep_for(10s);
  for (const std::string& name : old_names)
    CO_ASSERT_OK(co_await send_operator_command(connection, ChangeServerRequest{name, ServerAction::kDrain}));
  CO_ASSERT_OK(co_await wait_for_repair(connection));
  overridden_shard_ids = {kRootShard};
  co_await start_override(true);
  co_await sleep_for(2min);
  for (const char* name : names)
    CO_ASSERT_OK(
        co_await send_operator_command(connection, ChangeServerRequest{name, ServerAction::kEnable}));
  co_await wait_for_restore();
  EXPECT_TRUE(co_await read_file("/file") == make_contents(0));
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, DirectoryKeepsItsOnlyEntry) {
  co_await start_cluster();
  co_await create_tree(ShardId{2}, {kRootInode, "tree"});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {kRootInode, "tree"}, {kRootInode, "moved"}));
  co_await override_shard(ShardId{2});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {kRootInode, "moved"}, {kRootInode, "final"}));
  co_await expect_consistency();
  EXPECT_EQ(co_await read_file("/final/inner"), "inner");
}

SIMULATION_TEST_F(TwoShardIncarnations, DirectoryKeepsTheEntryThatHasAPath) {
  co_await create_parent();
  co_await create_tree(ShardId{2}, {parent_id, "tree"});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
  CO_ASSERT_OK(co_await client->get_namespace().remove_directory({}, kRootInode, "parent"));
  co_await override_shard(ShardId{2});
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(client->get_namespace(), client->get_connection(), false));
  EXPECT_THAT(report.violations,
              testing::ElementsAre(testing::EndsWith(fmt::format("it is now /lost+found/{}", parent_id))));
  EXPECT_EQ(co_await read_file("/tree/inner"), "inner");
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, FsckNamesALostAndFoundThatIsNotPrivate) {
  co_await create_parent();
  CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, kRootInode, "lost+found", 0755));
  co_await stop_survivor();
  CO_ASSERT_OK(co_await client->get_namespace().remove_directory({}, kRootInode, "parent"));
  co_await override_shard(ShardId{2});
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(client->get_namespace(), client->get_connection(), false));
  EXPECT_THAT(
      report.violations,
      testing::ElementsAre(testing::EndsWith("/lost+found is not a directory of root with mode 0700")));
}

SIMULATION_TEST_F(TwoShardIncarnations, FileWithoutANameIsDeletedAfterTheScans) {
  co_await create_parent();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/parent/file", "contents"));
  co_await stop_survivor();
  co_await override_with_check(expect_delayed_deletion(file.inode_id));
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, OverriddenShardServesNoNameUntilTheOtherShardScans) {
  co_await create_parent();
  co_await create_tree(ShardId{2}, {parent_id, "tree"});
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
  co_await sleep_for(2s);
  for (const char* name : {"meta-0", "meta-1"}) cluster.get_host(name).kill();
  cluster.start_node("meta-2");
  co_await sleep_for(2s);
  // Shard 1 stays without a leader.
  const std::array shard_ids{kRootShard, ShardId{2}};
  co_await override_replicas(shard_ids);
  co_await sleep_for(10s);
  const Result<InodeReply> reply = co_await names.lookup({}, parent_id, "tree");
  CO_ASSERT_FALSE(reply.has_value());
  EXPECT_THAT(reply.error().message, testing::HasSubstr("shard 2 was overridden and waits for shard 1"));
  for (const char* name : {"meta-0", "meta-1"}) cluster.start_node(name);
  EXPECT_EQ(co_await read_file("/parent/tree/inner"), "inner");
  EXPECT_EQ(co_await read_file("/tree/inner"), describe_error(ErrorCode::kNotFound));
}

SIMULATION_TEST_F(TwoShardIncarnations, LeaseHolderSeesNoSecondNameOfADirectory) {
  co_await create_parent();
  co_await create_tree(ShardId{2}, {parent_id, "tree"});
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {parent_id, "tree"}, {kRootInode, "tree"}));
  // Shard 1 keeps its leader, and thus its leases.
  SimulatedNetwork& network = get_simulator().get_network();
  for (const char* name : {"meta-0", "meta-1"}) network.block(name, "meta-2");
  for (const char* name : {"meta-0", "meta-1"}) network.block("meta-2", name);
  cluster.start_node("meta-2");
  co_await sleep_for(5s);
  const std::array shard_ids{ShardId{2}};
  co_await override_replicas(shard_ids);
  CO_ASSERT_ASSIGN(
      const auto holder,
      co_await Client::connect({.connection = cluster.get_connection_options(), .uses_leases = true}));
  NamespaceClient& names = holder->get_namespace();
  CO_ASSERT_OK(co_await names.lookup({}, kRootInode, "tree"));
  TaskGroup tasks;
  tasks.spawn(keep_name_leased(names, {kRootInode, "tree"}));
  for (const char* name : {"meta-0", "meta-1"}) network.unblock(name, "meta-2");
  for (const char* name : {"meta-0", "meta-1"}) network.unblock("meta-2", name);
  for (const TimePoint deadline = get_time() + 1min;
       !co_await client->get_namespace().lookup({}, parent_id, "tree"); co_await sleep_for(20ms)) {
    CO_ASSERT_LT(get_time(), deadline);
  }
  EXPECT_ERROR(co_await names.lookup_entry({}, kRootInode, "tree"), ErrorCode::kNotFound);
}

SIMULATION_TEST_F(TwoShardIncarnations, CreateRecordsTheRestoredNameOfAnOpenFile) {
  std::optional<OpenFile> handle;
  co_await unlink_open_file(handle);
  co_await override_with_check(write_to_restored_name(handle));
  co_await sleep_for(5min);
  EXPECT_EQ(co_await read_file("/parent/file"), "new");
  co_await expect_consistency();
}

SIMULATION_TEST_F(TwoShardIncarnations, RestoredNameOfAnOpenFileKeepsItsSaves) {
  std::optional<OpenFile> handle;
  co_await unlink_open_file(handle);
  CO_ASSERT_TRUE(handle.has_value());
  co_await sleep_for(2s);
  overridden_shard_ids = {ShardId{2}};
  co_await override_survivor(true);
  CO_ASSERT_EQ(co_await read_file("/parent/file"), "old");
  co_await write_in_place(handle->get_inode_id(), "new");
  CO_ASSERT_EQ(co_await read_file("/parent/file"), "new");
  CO_ASSERT_OK(co_await handle->close());
  handle.reset();
  co_await sleep_for(5min);
  EXPECT_EQ(co_await read_file("/parent/file"), "new") << "the last close deleted a file that has a name";
}

SIMULATION_TEST_F(Incarnations, NodesThatReturnAfterAnOverrideDiscardTheirHistory) {
  co_await start_cluster();
  co_await stop_survivor();
  for (int index = 0; index < 100; ++index) CO_ASSERT_OK(co_await put_file("/discarded", "old"));
  co_await override_survivor(true);
  CO_ASSERT_OK(co_await put_file("/created", "/created"));
  co_await expect_names_on_all_nodes("/created", "/discarded");
}

SIMULATION_TEST_F(Incarnations, DiskOfAnEarlierRestoreLoses) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await put_file("/discarded", "/discarded"));
  co_await expect_names_on_all_nodes("/discarded", "/created");
  const DiskSnapshot old_disk = copy_disk("meta-0");
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await put_file("/created", "/created"));
  start_with_disk("meta-0", old_disk);
  co_await sleep_for(20s);
  co_await expect_names_on_all_nodes("/created", "/discarded");
}

SIMULATION_TEST_F(Incarnations, DiskOfAnEarlierRestoreLosesIfTheClocksAreBehind) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  jump_wall_clocks(1000h);
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await put_file("/discarded", "/discarded"));
  co_await sleep_for(2s);
  const DiskSnapshot old_disk = copy_disk("meta-0");
  jump_wall_clocks(-1000h);
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await put_file("/created", "/created"));
  start_with_disk("meta-0", old_disk);
  co_await sleep_for(20s);
  for (const std::string& name : cluster.get_meta_names()) {
    cluster.get_host(name).crash();
    cluster.start_node(name);
    co_await sleep_for(20s);
  }
  EXPECT_NE(co_await read_file("/discarded"), "/discarded") << "the disk of the earlier restore won";
}

struct WrongClocks : Incarnations {
  // Returns meta-2's disk, which has "/discarded" in a history that started with the clocks ahead. The
  // cluster then has "/created" in a restore with the right time.
  Task<DiskSnapshot> make_disk_of_the_future(bool is_override) {
    co_await start_cluster();
    co_await back_up("/backups/1");
    co_await sleep_for(2s);
    jump_wall_clocks(1000h);
    if (is_override) {
      for (const char* name : {"meta-0", "meta-1"}) cluster.get_host(name).kill();
      co_await override_replicas(overridden_shard_ids);
    } else {
      co_await restore({"/backups/1"});
    }
    EXPECT_OK(co_await put_file("/discarded", "/discarded"));
    co_await sleep_for(2s);
    DiskSnapshot disk = copy_disk("meta-2");
    jump_wall_clocks(-1000h);
    co_await restore({"/backups/1"});
    EXPECT_OK(co_await put_file("/created", "/created"));
    co_await sleep_for(2s);
    co_return disk;
  }

  // The other two nodes restart beside the disk, and must keep their logs until it is emptied.
  Task<> expect_intact_logs_beside(DiskSnapshot disk) {
    const DiskSnapshot current_disk = copy_disk("meta-2");
    for (const char* name : {"meta-0", "meta-1"}) cluster.get_host(name).crash();
    start_with_disk("meta-2", disk);
    for (const char* name : {"meta-0", "meta-1"}) cluster.start_node(name);
    co_await sleep_for(20s);
    EXPECT_NE(co_await read_file("/discarded"), "/discarded") << "the disk of the earlier history won";
    start_with_disk("meta-2", current_disk);
    co_await wait_for_restore();
    co_await expect_names_on_all_nodes("/created", "/discarded");
  }
};

SIMULATION_TEST_F(WrongClocks, DiskOfAnEarlierRestoreDoesNotWinAfterARestartOfAllNodes) {
  co_await expect_intact_logs_beside(co_await make_disk_of_the_future(false));
}

SIMULATION_TEST_F(WrongClocks, EarlierSoleVoterDoesNotWinAfterARestartOfAllNodes) {
  co_await expect_intact_logs_beside(co_await make_disk_of_the_future(true));
}

SIMULATION_TEST_F(WrongClocks, RunningNodesServeBesideAnEarlierSoleVoter) {
  start_with_disk("meta-2", co_await make_disk_of_the_future(true));
  co_await sleep_for(20s);
  EXPECT_EQ(co_await read_file("/created"), "/created");
  cluster.wipe_node("meta-2");
  cluster.start_node("meta-2");
  co_await sleep_for(20s);
  co_await expect_names_on_all_nodes("/created", "/discarded");
}

SIMULATION_TEST_F(Incarnations, DeadServerDelaysKeysAfterARootOverrideAndLosesNothing) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/kept", "/kept"));
  co_await stop_survivor();
  const ConnectionOptions options = cluster.get_connection_options({.key_id = 7, .role = Role::kAdmin});
  CO_ASSERT_OK(co_await ClusterConnection::connect(options));
  CO_ASSERT_OK(co_await revoke_key(cluster.get_connection(), {7}));
  cluster.get_host("storage-0").kill();
  co_await start_override();
  const auto refusal = co_await ClusterConnection::connect(cluster.get_connection_options());
  CO_ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::ContainsRegex("storage-0.*ridge server fail"));
  CO_ASSERT_OK(co_await declare_server_lost(cluster, "storage-0"));
  CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
  EXPECT_EQ(co_await read_file("/kept"), "/kept");
  EXPECT_ERROR(co_await ClusterConnection::connect(options), ErrorCode::kUnauthenticated);
}

SIMULATION_TEST_F(Incarnations, RestoredMajorityElectsALeaderDespiteADiskOfAnEarlierRestore) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/created", "/created"));
  co_await back_up("/backups/2");
  co_await restore({"/backups/1"});
  const DiskSnapshot old_disk = copy_disk("meta-0");
  client.reset();
  co_await restore_metadata(cluster, {"/backups/2"});
  start_with_disk("meta-0", old_disk);
  const Status status = co_await cluster.wait_until_ready();
  EXPECT_TRUE(status) << "the restored majority has no leader: " << status.error().message;
  if (!status) co_return;
  co_await wait_for_restore();
  EXPECT_EQ(co_await read_file("/created"), "/created");
}

SIMULATION_TEST_F(Incarnations, DiskOfAnEarlierRestoreOfTheSameBackupLosesTheFirstElection) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/kept", "/kept"));
  co_await back_up("/backups/1");
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await put_file("/discarded", "/discarded"));
  co_await sleep_for(2s);
  const DiskSnapshot old_disk = copy_disk("meta-0");
  client.reset();
  co_await restore_metadata(cluster, {"/backups/1"});
  start_with_disk("meta-0", old_disk);
  co_await wait_for_restore();
  co_await expect_names_on_all_nodes("/kept", "/discarded");
}

SIMULATION_TEST_F(Incarnations, UnusedRestoreOfANewerBackupLoses) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/kept", "/kept"));
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/discarded", "/discarded"));
  co_await back_up("/backups/2");
  client.reset();
  co_await restore_metadata(cluster, {"/backups/2"});
  const DiskSnapshot old_disk = copy_disk("meta-0");
  co_await restore_metadata(cluster, {"/backups/1"});
  start_with_disk("meta-0", old_disk);
  co_await wait_for_restore();
  co_await expect_names_on_all_nodes("/kept", "/discarded");
}

SIMULATION_TEST_F(Incarnations, OverriddenRootGroupAcceptsNoKeyBeforeTheTargetsHaveReported) {
  co_await start_cluster();
  co_await stop_survivor();
  const ConnectionOptions options = cluster.get_connection_options({.key_id = 7, .role = Role::kAdmin});
  CO_ASSERT_OK(co_await ClusterConnection::connect(options));
  CO_ASSERT_OK(co_await revoke_key(cluster.get_connection(), {7}));
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  co_await start_override();
  EXPECT_FALSE(co_await ClusterConnection::connect(options));
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  co_await wait_for_restore();
  EXPECT_ERROR(co_await ClusterConnection::connect(options), ErrorCode::kUnauthenticated);
}

SIMULATION_TEST_F(Incarnations, RestoredMajorityAdmitsAnOldDiskWithAnotherNodeId) {
  co_await restore_beside_old_disk("meta-0");
}

SIMULATION_TEST_F(Incarnations, RestoredMajorityIgnoresTheVotersOfAnOldDisk) {
  co_await restore_beside_old_disk("meta-2");
}

SIMULATION_TEST_F(Incarnations, RestoredMinorityAdoptsTheStateOfTheMajority) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/created", "/created"));
  co_await sleep_for(2s);
  const std::array disks{copy_disk("meta-1"), copy_disk("meta-2")};
  co_await restore_metadata(cluster, {"/backups/1"});
  start_with_disk("meta-1", disks[0]);
  start_with_disk("meta-2", disks[1]);
  co_await sleep_for(20s);
  co_await expect_names_on_all_nodes("/created", "/absent");
}

SIMULATION_TEST_F(Incarnations, OpenFileReadsTheSavesAfterARestore) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/file", "old1 and the rest"));
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
  CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
  co_await write_in_place(file.inode_id, "old2");
  const std::unique_ptr<Client> old_client = std::move(client);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await old_client->open_file({}, file.inode_id, O_RDONLY));
  CO_ASSERT_OK(co_await handle.read(0, 4));
  co_await restore({"/backups/1"});
  co_await write_in_place(file.inode_id, "new2");
  CO_ASSERT_ASSIGN(const ByteChain data, co_await handle.read(0, 4));
  EXPECT_EQ(data.to_string(), "new2");
}

SIMULATION_TEST_F(Incarnations, OpenFileHasTheRestoredSize) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/file", "old"));
  co_await back_up("/backups/1");
  const std::unique_ptr<Client> old_client = std::move(client);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await old_client->open_file({}, file.inode_id, O_RDWR));
  CO_ASSERT_OK(co_await handle.append(Bytes::copy_from(" and discarded")));
  CO_ASSERT_OK(co_await handle.sync());
  co_await restore({"/backups/1"});
  CO_ASSERT_ASSIGN(const OpenFile new_handle, co_await old_client->open_file({}, file.inode_id, O_RDONLY));
  EXPECT_EQ(new_handle.get_cached_attributes().size, 3);
  EXPECT_EQ(handle.get_cached_attributes().size, 3);
}

SIMULATION_TEST_F(Incarnations, SyncReportsTheWritesThatARestoreHasUndone) {
  co_await start_cluster();
  std::unique_ptr<Client> old_client;  // It outlives the handles.
  std::map<std::string, OpenFile> handles;
  for (const char* path : {"/undone", "/written-by-owner", "/written-by-other"})
    CO_ASSERT_OK(co_await put_file(path, "old"));
  co_await save_without_sync("/kept", handles);
  co_await back_up("/backups/1");
  for (const char* path : {"/undone", "/written-by-owner", "/written-by-other", "/created"})
    co_await save_without_sync(path, handles);
  old_client = std::move(client);
  co_await restore({"/backups/1"});
  CO_ASSERT_OK(co_await handles.at("/written-by-owner").write(0, Bytes::copy_from("new")));
  for (const char* path : {"/written-by-other", "/kept"})
    co_await write_in_place(handles.at(path).get_inode_id(), "new");
  for (const char* path : {"/undone", "/written-by-owner", "/written-by-other"})
    EXPECT_TRUE((co_await handles.at(path).sync()).has_error_code(ErrorCode::kDataUnavailable)) << path;
  EXPECT_TRUE((co_await handles.at("/created").sync()).has_error_code(ErrorCode::kStaleHandle));
  EXPECT_OK(co_await handles.at("/kept").sync());
}

SIMULATION_TEST_F(Incarnations, RestoreRepeatsNoScrubOrReconcileSequence) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  for (int index = 0; index < 2; ++index) {
    const uint64_t scrub_sequence = co_await start_scrub();
    const uint64_t reconcile_sequence =
        client->get_connection().get_map()->targets.front().reconcile_sequence;
    co_await sleep_for(2s);
    co_await restore({"/backups/1"});
    EXPECT_GT(co_await start_scrub(), scrub_sequence);
    EXPECT_GT(client->get_connection().get_map()->targets.front().reconcile_sequence, reconcile_sequence);
  }
}

}  // namespace
}  // namespace ridge
