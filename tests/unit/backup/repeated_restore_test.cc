// Unchanged files survive further restores, and damage of the change log.

#include <fcntl.h>

#include <ranges>

#include "base/checksum.h"
#include "cluster/rebalancing.h"
#include "meta/change_log/page_store.h"
#include "protocol/deletion_fence.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

struct RepeatedRestore : RestoreTest {
  explicit RepeatedRestore(SimulatedClusterOptions options = {.shard_count = 1})
      : RestoreTest(std::move(options)) {}

  Task<std::vector<StoredPage>> list_pages() {
    EXPECT_OK(co_await cluster.get_connection().refresh_map());
    PageLister lister(cluster.get_connection(), get_page_blob_id(ShardId{1}, 0));
    std::vector<StoredPage> all_pages;
    for (auto pages = co_await lister.list_next_pages(); !pages.empty();
         pages = co_await lister.list_next_pages())
      std::ranges::move(pages, std::back_inserter(all_pages));
    co_return all_pages;
  }

  Task<> touch_file(InodeId inode_id) {
    EXPECT_OK(
        co_await client->get_namespace().set_attributes({}, inode_id, {.modification_time = TimeChange()}));
  }

  Task<> lose_only_copy_after_outage(int touch_count = 0) {
    co_await start_cluster();
    CO_ASSERT_OK(co_await put_file("/deleted", ""));
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/" + std::string(kMaxNameLength, 'a'), ""));
    co_await back_up("/backups/1");
    co_await sleep_for(5s);
    SimulatedHost& host = cluster.get_host("storage-0");
    const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
    for (const char* name : {"storage-1", "storage-2", "storage-3"}) cluster.get_host(name).kill();
    co_await sleep_for(20s);
    TaskGroup changes;
    for (int index = 0; index < touch_count; ++index) {
      changes.spawn(touch_file(file.inode_id));
      co_await changes.join(255);
    }
    co_await changes.join();
    co_await sleep_for(5s);
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
    for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    co_await sleep_for(30s);
    for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
    host.kill();
    host.get_disk().restore_snapshot(old_disk);
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
    co_await sleep_for(30s);
    co_await restore({"/backups/1"});
    EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("deleted /deleted"))
        << "the page with one copy was lost";
  }

  Task<> change_server(std::string name, ServerAction action) {
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(),
                                                ChangeServerRequest{std::move(name), action}));
  }

  // Three servers are out of use at the backup, and have every blob and the last pages at the restore.
  Task<> restore_after_enabling_servers(ServerAction action) {
    co_await start_cluster();
    const std::vector<std::string> old_names = cluster.get_storage_names();
    const std::array enabled_names{"storage-4", "storage-5", "storage-6"};
    for (const char* name : enabled_names) cluster.start_node(name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    for (const char* name : enabled_names) co_await drain_and_change_server(name, action);
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
    inode_ids = {file.inode_id};
    co_await back_up("/backups/1");
    for (const char* name : enabled_names) co_await change_server(name, ServerAction::kEnable);
    for (const std::string& name : old_names) co_await change_server(name, ServerAction::kDrain);
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    co_await sleep_for(30s);
    co_await restore({"/backups/1"});
    CO_ASSERT_TRUE(client != nullptr);
    co_await expect_intact_files();
    EXPECT_THAT(co_await list_changes("/backups/1"), testing::IsEmpty());
  }

  Task<> drain_and_change_server(std::string name, ServerAction action) {
    co_await change_server(name, ServerAction::kDrain);
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    CO_ASSERT_OK(co_await send_operator_command(
        cluster.get_connection(),
        ChangeServerRequest{.server_name = name, .action = action, .evacuated_epoch = UINT64_MAX}));
  }

  Task<std::vector<Mirror>> fetch_mirrors() {
    const auto page = co_await LayoutFetcher(client->get_shard_caller(), {}).fetch_page(inode_ids[0], 0, 1);
    EXPECT_OK(page);
    co_return page ? page->layout->mirrors : std::vector<Mirror>();
  }

  // The missing pages stand for format version 1, which logged no layouts.
  Task<> back_up_file_before_log_gap(ChunkIndex chunk_count) {
    co_await start_cluster();
    co_await back_up("/backups/0");
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
    CO_ASSERT_ASSIGN(const Attributes attributes, co_await put_file("/large", ""));
    inode_ids = {attributes.inode_id};
    {
      CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, attributes.inode_id, O_WRONLY));
      for (ChunkIndex index = 0; index < chunk_count; ++index)
        CO_ASSERT_OK(co_await file.write(index * kChunkSize, Bytes::copy_from("data")));
      CO_ASSERT_OK(co_await file.close());
    }
    CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
    const size_t kept_page_count = (co_await list_pages()).size();
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    co_await sleep_for(5s);
    const std::vector<StoredPage> pages = co_await list_pages();
    CO_ASSERT_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                            cluster.get_connection_options({.role = Role::kServer})));
    for (const StoredPage& page : std::span(pages).subspan(kept_page_count)) {
      const DeleteBlobsRequest request{std::vector(1, page.blob.blob_id)};
      for (const TargetId target_id : page.target_ids)
        CO_ASSERT_OK(co_await server->call_target(target_id, request));
    }
  }
};

SIMULATION_TEST_F(RepeatedRestore, NewerBackupKeepsTheBlobsThatTheOlderOneReplaced) {
  co_await back_up_new_files();
  co_await back_up("/backups/protected");
  for (const InodeId inode_id : inode_ids) {
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, inode_id, O_WRONLY));
    CO_ASSERT_OK(co_await file.append(Bytes::copy_from("end")));
    CO_ASSERT_OK(co_await file.close());
  }
  co_await back_up("/backups/2");
  co_await restore({"/backups/protected"});
  for (const std::string& name : cluster.get_storage_names()) {
    co_await change_server(name, ServerAction::kDrain);
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    co_await change_server(name, ServerAction::kEnable);
  }
  co_await sleep_for(30s);
  co_await restore({"/backups/2"});
  for (size_t index = 0; index < inode_ids.size(); ++index)
    EXPECT_TRUE(co_await read_file(fmt::format("/{}", index)) == make_contents(index) + "end") << index;
}

SIMULATION_TEST_F(RepeatedRestore, SecondRestoreOfABusyShardMakesTheDiffIncomplete) {
  co_await back_up_new_files();
  co_await sleep_for(30s);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::IsEmpty());
  for (int index = 0; index < 100; ++index) CO_ASSERT_OK(co_await put_file("/0", "new"));
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"),
              testing::Contains(describe_error(ErrorCode::kDataUnavailable)));
}

SIMULATION_TEST_F(RepeatedRestore, RepairWaitCoversPagesThatAnOldDiskLacks) {
  co_await start_cluster();
  SimulatedHost& host = cluster.get_host("storage-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  co_await back_up("/backups/1");
  for (int index = 0; index < 20; ++index) CO_ASSERT_OK(co_await put_file(fmt::format("/{}", index), ""));
  co_await sleep_for(5s);
  cluster.wipe_node("storage-0");
  host.get_disk().restore_snapshot(old_disk);
  cluster.start_node("storage-0");
  co_await sleep_for(5s);
  CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
  const std::vector<StoredPage> pages = co_await list_pages();
  EXPECT_GE(pages.size(), 20);
  for (const StoredPage& page : pages) EXPECT_GE(page.target_ids.size(), kChangeLogCopyCount);
}

SIMULATION_TEST_F(RepeatedRestore, LargeFileSurvivesAGapInItsLayoutChanges) {
  co_await back_up_file_before_log_gap(70);
  co_await change_server("storage-0", ServerAction::kDrain);
  CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
  co_await sleep_for(30s);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_lost_paths(), testing::IsEmpty());
  co_await expect_consistency();
}

SIMULATION_TEST_F(RepeatedRestore, HugeFileSurvivesAConversionAfterAGapInItsLayoutChanges) {
  co_await back_up_file_before_log_gap(4100);
  FileAdmin admin(client->get_shard_caller(), {});
  CO_ASSERT_OK(
      co_await admin.change_mirrors(inode_ids[0], {.action = MirrorAction::kAddDataMirrors, .count = 1}));
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  for (const MirrorId mirror_id : {MirrorId{1}, MirrorId{2}})
    CO_ASSERT_OK(co_await admin.change_mirrors(inode_ids[0],
                                               {.action = MirrorAction::kDelete, .mirror_id = mirror_id}));
  co_await convert_files({.geometry = {2, 1}});
  co_await sleep_for(30s);
  const std::vector<Mirror> expected_mirrors = co_await fetch_mirrors();
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    co_await restore({"/backups/1"});
    EXPECT_THAT(co_await list_lost_paths(), testing::IsEmpty());
    EXPECT_TRUE(co_await fetch_mirrors() == expected_mirrors);
    co_await expect_consistency();
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, inode_ids[0], O_RDONLY));
    CO_ASSERT_ASSIGN(const ByteChain data, co_await file.read(4099 * kChunkSize, 4));
    EXPECT_EQ(data.to_string(), "data");
  }
}

// Otherwise one old disk could hide an acknowledged change from a restore.
SIMULATION_TEST_F(RepeatedRestore, AcknowledgedPageHasTwoCopiesAlthoughPutsFail) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  co_await sleep_for(5s);
  for (int index = 0; index < 12; ++index) {
    for (const char* name : {"storage-0", "storage-1"})
      cluster.get_host(name).get_disk().set_conditions({.latency = {3s, 3s}});
    for (const char* name : {"storage-2", "storage-3"})
      cluster.get_host(name).get_disk().set_conditions({.latency = {20ms, 20ms}});
    CO_ASSERT_OK(
        co_await client->get_namespace().make_directory({}, kRootInode, std::to_string(index), 0755));
    const std::vector<StoredPage> pages = co_await list_pages();
    EXPECT_GE(pages.back().target_ids.size(), 2) << index;
    for (const std::string& name : cluster.get_storage_names())
      cluster.get_host(name).get_disk().set_conditions({});
    co_await sleep_for(10s);
  }
}

SIMULATION_TEST_F(RepeatedRestore, PageSurvivesTheLossOfItsOnlyCopyWhileOtherServersRestart) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/deleted", ""));
  co_await back_up("/backups/1");
  co_await sleep_for(5s);
  SimulatedHost& host = cluster.get_host("storage-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  for (const char* name : {"storage-1", "storage-2", "storage-3"}) cluster.get_host(name).kill();
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
  co_await sleep_for(50ms);
  host.kill();
  host.get_disk().restore_snapshot(old_disk);
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  co_await sleep_for(15s);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("deleted /deleted"));
}

SIMULATION_TEST_F(RepeatedRestore, PageSurvivesTheLossOfItsOnlyCopyAfterAnOutageAndAFailover) {
  co_await lose_only_copy_after_outage();
}

// The pages of the outage have over 64 MiB.
SIMULATION_TEST_F(RepeatedRestore, PageSurvivesTheLossOfItsOnlyCopyAfterALongOutage) {
  co_await lose_only_copy_after_outage(/*touch_count=*/250000);
}

SIMULATION_TEST_F(RepeatedRestore, RestartsAddNoCopiesOfPages) {
  co_await start_cluster();
  cluster.start_node("storage-4");
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await back_up("/backups/1");
  for (size_t index = 0; index < 20; ++index) CO_ASSERT_OK(co_await put_file(fmt::format("/{}", index), ""));
  co_await sleep_for(10s);
  const std::vector<StoredPage> old_pages = co_await list_pages();
  CO_ASSERT_OK(co_await put_file("/last", ""));  // The last page keeps its surplus copies.
  for (const char* name : {"storage-0", "storage-1"}) cluster.get_host(name).kill();
  for (const char* name : {"storage-0", "storage-1"}) {
    co_await sleep_for(15s);
    cluster.start_node(name);
  }
  co_await sleep_for(15s);
  const std::vector<StoredPage> pages = co_await list_pages();
  CO_ASSERT_TRUE(!old_pages.empty() && pages.size() >= old_pages.size());
  for (size_t index = 0; index < old_pages.size(); ++index)
    EXPECT_EQ(pages[index].target_ids.size(), kChangeLogCopyCount) << index;
}

SIMULATION_TEST_F(RepeatedRestore, ReadsServersThatWereRemovedAtTheBackup) {
  co_await restore_after_enabling_servers(ServerAction::kRemove);
}

SIMULATION_TEST_F(RepeatedRestore, ReadsServersThatWereFailedAtTheBackup) {
  co_await restore_after_enabling_servers(ServerAction::kFail);
}

SIMULATION_TEST_F(RepeatedRestore, DoesNotWaitForAServerThatStayedRemoved) {
  co_await start_cluster();
  co_await drain_and_change_server("storage-3", ServerAction::kRemove);
  cluster.wipe_node("storage-3");
  co_await back_up("/backups/1");
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::IsEmpty());
  EXPECT_EQ(
      std::ranges::count(cluster.get_connection().get_map()->targets, true, &TargetInfo::is_declared_lost),
      1);
}

SIMULATION_TEST_F(RepeatedRestore, DiffFailsWhileEveryCopyOfTheLastPageIsRolledBack) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/deleted", ""));
  co_await back_up("/backups/1");
  co_await sleep_for(5s);
  std::map<std::string, DiskSnapshot> images;
  for (const std::string& name : cluster.get_storage_names())
    images[name] = cluster.get_host(name).get_disk().take_snapshot("/data");
  const auto exchange_disk = [&](const std::string& name) {
    SimulatedDisk& disk = cluster.get_host(name).get_disk();
    cluster.get_host(name).kill();
    disk.restore_snapshot(std::exchange(images[name], disk.take_snapshot("/data")));
    cluster.start_node(name);
  };
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
  co_await sleep_for(5s);
  const StoredPage last_page = (co_await list_pages()).back();
  const std::shared_ptr<const ClusterMap> map = cluster.get_connection().get_map();
  for (const TargetId target_id : last_page.target_ids) exchange_disk(get_server_name(*map, target_id));
  for (const std::string& name : cluster.get_meta_names()) cluster.wipe_node(name);
  co_await collect_garbage();  // The other target must read the page's id from its disk.
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    co_await restore({"/backups/1"});
    EXPECT_THAT(co_await list_changes("/backups/1"),
                testing::ElementsAre(describe_error(ErrorCode::kDataUnavailable)));
  }
  exchange_disk(get_server_name(*map, last_page.target_ids.front()));
  co_await sleep_for(10s);
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("deleted /deleted"));
}

struct SoleMetadataNode : RepeatedRestore {
  SoleMetadataNode() : RepeatedRestore({.meta_count = 1, .shard_count = 1}) {}

  Task<> remove_files(std::vector<std::string> names) {
    for (const std::string& name : names)
      CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, name));
    co_await sleep_for(5s);
  }

  // Gives the first copy of the last page with batches other contents, as format version 4 could.
  Task<> plant_version_of_last_page(Duration time_offset) {
    CO_ASSERT_ASSIGN(
        const auto server_connection,
        co_await ClusterConnection::connect(cluster.get_connection_options({.role = Role::kServer})));
    ClusterConnection& connection = *server_connection;
    const std::vector<StoredPage> pages = co_await list_pages();
    for (const StoredPage& stored_page : pages | std::views::reverse) {
      CO_ASSERT_ASSIGN(ChangeLogPage page, co_await read_page(connection, stored_page));
      if (page.batches.empty()) continue;
      page.write_time += time_offset;
      page.batches.push_back({.changes = {{.inode_id = inode_ids.front()}}});
      const ByteChain data = Bytes::take_string(encode(page));
      const BlobId blob_id = stored_page.blob.blob_id;
      const TargetId target_id = stored_page.target_ids.front();
      CO_ASSERT_OK(co_await connection.call_target(target_id, DeleteBlobsRequest{std::vector(1, blob_id)}));
      CO_ASSERT_OK(co_await connection.call_target(
          target_id, PutBlobRequest{.blob_id = blob_id, .checksum = compute_checksum(data), .data = data}));
      co_return;
    }
    ADD_FAILURE() << "no page has batches";
  }

  Task<> restore_with_two_versions(Duration time_offset) {
    co_await start_cluster();
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
    inode_ids = {file.inode_id};
    CO_ASSERT_OK(co_await put_file("/deleted", ""));
    co_await back_up("/backups/1");
    co_await remove_files(std::vector<std::string>(1, "deleted"));
    co_await plant_version_of_last_page(time_offset);
    // Each version now lacks copies, and the servers that could take them have the other one.
    co_await collect_garbage();
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    co_await restore({"/backups/1"});
    co_await expect_intact_files();
  }
};

SIMULATION_TEST_F(SoleMetadataNode, PagesAfterAnOldDiskReplaceTheDiscardedOnes) {
  co_await back_up_new_files();
  for (const char* path : {"/a", "/b", "/c"}) CO_ASSERT_OK(co_await put_file(path, ""));
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await sleep_for(5s);
  SimulatedHost& host = cluster.get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  for (const char* name : {"a", "b"}) co_await remove_files(std::vector<std::string>(1, name));
  host.kill();
  host.get_disk().restore_snapshot(old_disk);
  cluster.start_node("meta-0");
  co_await wait_for_restore();
  // These layout changes have the sequence numbers of the discarded removals.
  co_await convert_files({.geometry = {2, 1}});
  co_await remove_files(std::vector<std::string>(1, "c"));
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await sleep_for(30s);
  const std::vector<BlobId> blob_ids = co_await list_blob_ids();
  const std::vector<StoredPage> pages = co_await list_pages();
  EXPECT_TRUE(std::ranges::adjacent_find(
                  pages, {}, [](const StoredPage& page) { return page.blob.blob_id; }) == pages.end())
      << "a page has two versions";

  co_await restore({"/backups/1"});
  co_await expect_intact_files();
  EXPECT_EQ(co_await list_blob_ids(), blob_ids);
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("created /a", "created /b"));
}

SIMULATION_TEST_F(SoleMetadataNode, RestoreFollowsTheLayoutsOfADiskFromBeforeTheBackup) {
  co_await back_up_new_files();
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await sleep_for(5s);
  SimulatedHost& host = cluster.get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  for (int index = 0; index < 200; ++index) CO_ASSERT_OK(co_await put_file("/empty", ""));
  co_await back_up("/backups/2");
  co_await sleep_for(5s);
  host.kill();
  host.get_disk().restore_snapshot(old_disk);
  cluster.start_node("meta-0");
  co_await wait_for_restore();
  // These layout changes have sequence numbers below that of the backup.
  co_await convert_files({.geometry = {2, 1}});
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  co_await sleep_for(30s);
  co_await restore({"/backups/2"});
  co_await expect_intact_files();
}

// The old disk knows neither the files nor the change log.
SIMULATION_TEST_F(SoleMetadataNode, OldDiskKeepsTheBlobsOfALaterBackup) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/first", make_contents(0)));
  SimulatedHost& host = cluster.get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
  inode_ids = {file.inode_id};
  co_await back_up("/backups/1");
  co_await sleep_for(5s);
  host.kill();
  host.get_disk().restore_snapshot(old_disk);
  cluster.start_node("meta-0");
  co_await wait_for_restore();
  co_await sleep_for(10min);
  co_await collect_garbage();
  co_await restore({"/backups/1"});
  co_await expect_intact_files();
}

SIMULATION_TEST_F(RepeatedRestore, TargetsRefuseTheDeletionsOfEarlierIncarnations) {
  co_await back_up_new_files();
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    CO_ASSERT_OK(co_await cluster.get_connection().refresh_map());
    const uint64_t former_epoch = cluster.get_connection().get_map()->epoch;
    co_await restore({"/backups/1"});
    CO_ASSERT_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                            cluster.get_connection_options({.role = Role::kServer})));
    const DeleteBlobsRequest request{co_await list_blob_ids(), get_deletion_epoch(former_epoch)};
    const std::shared_ptr<const ClusterMap> map = server->get_map();
    for (const TargetInfo& target : map->targets) {
      EXPECT_TRUE((co_await server->call_target(target.id, request)).has_error_code(ErrorCode::kRefused));
      EXPECT_OK(co_await server->call_target(
          target.id, DeleteBlobsRequest{.map_epoch = get_deletion_epoch(map->epoch)}));
    }
    co_await expect_intact_files();
  }
}

SIMULATION_TEST_F(SoleMetadataNode, LaterVersionOfAPageWins) {
  co_await restore_with_two_versions(-1s);
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("deleted /deleted"));
}

SIMULATION_TEST_F(SoleMetadataNode, DiffFailsIfNoVersionOfAPageIsLater) {
  co_await restore_with_two_versions(0s);
  // Nothing orders the two versions, so the restore may have read either. The planted one also deletes /0.
  const std::string error = describe_error(ErrorCode::kDataUnavailable);
  EXPECT_THAT(co_await list_changes("/backups/1"),
              testing::AnyOf(testing::ElementsAre("deleted /deleted", error),
                             testing::ElementsAre("deleted /0", "deleted /deleted", error)));
}

SIMULATION_TEST_F(RepeatedRestore, ReplyDoesNotWaitForABacklogOfPages) {
  co_await start_cluster();
  // The first change of each layout fills a page.
  for (const char* path : {"/0", "/1", "/2"}) {
    CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, path, O_WRONLY | O_CREAT));
    for (ChunkIndex index = 0; index < 3500; ++index)
      CO_ASSERT_OK(co_await file.write(index * kChunkSize, Bytes::copy_from("data")));
    CO_ASSERT_OK(co_await file.close());
    inode_ids.push_back(file.get_inode_id());
  }
  co_await back_up("/backups/1");
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  FileAdmin admin(client->get_shard_caller(), {});
  const auto prefer_mirror = [](FileAdmin& admin, InodeId inode_id) -> Task<> {
    EXPECT_OK(co_await admin.change_mirrors(
        inode_id,
        {.action = MirrorAction::kSetFlags, .mirror_id = MirrorId{2}, .flags = {.is_preferred = true}}));
  };
  TaskGroup changes;
  for (const InodeId inode_id : inode_ids) {
    changes.spawn(prefer_mirror(admin, inode_id));
    co_await sleep_for(20ms);
  }
  CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, kRootInode, "directory", 0755));
  const size_t page_count = (co_await list_pages()).size();
  co_await changes.join();
  co_await sleep_for(10s);
  EXPECT_GT((co_await list_pages()).size(), page_count) << "the reply waited for the last page";
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), testing::ElementsAre("created /directory"));
}

// A retained blob still counts on its source, so each pass would move further blobs away.
SIMULATION_TEST_F(RepeatedRestore, RebalancingMovesNoBlobUntilItsRetentionEnds) {
  co_await back_up_new_files();
  co_await back_up("/backups/2");
  co_await restore({.backup_path = "/backups/2", .newer_blob_retention = 20min});
  cluster.start_node("storage-4");
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await sleep_for(10min);
  CO_ASSERT_OK(co_await rebalance_targets(cluster.get_connection()));
  CO_ASSERT_ASSIGN(ShardStatus status, co_await get_file_status(cluster.get_connection()));
  EXPECT_EQ(status.statistics.repaired_bytes, 0);
  co_await sleep_for(20min);
  CO_ASSERT_OK(co_await rebalance_targets(cluster.get_connection()));
  CO_ASSERT_ASSIGN(status, co_await get_file_status(cluster.get_connection()));
  EXPECT_GT(status.statistics.repaired_bytes, 0);
}

}  // namespace
}  // namespace ridge
