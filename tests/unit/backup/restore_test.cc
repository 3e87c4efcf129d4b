#include "backup/restore.h"

#include <absl/cleanup/cleanup.h>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "admin/key_admin.h"
#include "admin/layout_fetcher.h"
#include "backup/comparison.h"
#include "backup/create.h"
#include "backup/verification.h"
#include "base/key_encoding.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "protocol/change_log.h"
#include "protocol/failed_save_messages.h"
#include "replica/write_list.h"
#include "support/restored_cluster.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

template <typename T>
Task<> expect_success(Task<T> operation) {
  EXPECT_OK(co_await operation);
}

SIMULATION_TEST_F(RestoreTest, ReportsFilesWhoseContentsAreGone) {
  co_await start_cluster();
  for (const char* path : {"/kept", "/overwritten", "/deleted"}) CO_ASSERT_OK(co_await put_file(path, path));
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/overwritten", "new"));
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
  CO_ASSERT_OK(co_await put_file("/created", "new"));
  co_await sleep_for(60s);

  co_await restore({"/backups/1"});
  EXPECT_EQ(co_await read_file("/kept"), "/kept");
  EXPECT_EQ(co_await read_file("/created"), describe_error(ErrorCode::kNotFound));
  EXPECT_EQ(co_await read_file("/overwritten"), describe_error(ErrorCode::kDataUnavailable));
  EXPECT_THAT(co_await list_lost_paths(), testing::UnorderedElementsAre("/overwritten", "/deleted"));
}

SIMULATION_TEST_F(RestoreTest, KeepsTheLatestFlagsOfFailedSaves) {
  co_await start_cluster();
  const auto flag_file = [&](const Attributes& file) {
    return client->get_shard_caller().call_mutation(
        get_shard_id(file.inode_id),
        FlagFailedSaveRequest{.inode_id = file.inode_id, .failed_save = FailedSave::kMappedStores});
  };
  CO_ASSERT_ASSIGN(const Attributes early, co_await put_file("/early", "early"));
  CO_ASSERT_ASSIGN(const Attributes late, co_await put_file("/late", "late"));
  CO_ASSERT_ASSIGN(const Attributes dismissed, co_await put_file("/dismissed", "dismissed"));
  CO_ASSERT_OK(co_await flag_file(early));
  CO_ASSERT_OK(co_await flag_file(dismissed));
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await flag_file(late));
  CO_ASSERT_OK(co_await FileAdmin(client->get_shard_caller(), {}).dismiss_failed_save(dismissed.inode_id));
  co_await sleep_for(30s);

  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_lost_paths(), testing::UnorderedElementsAre("/early", "/late"));
  EXPECT_EQ(co_await read_file("/late"), describe_error(ErrorCode::kIo));
  EXPECT_EQ(co_await read_file("/dismissed"), "dismissed");
  co_await expect_consistency();
}

SIMULATION_TEST_F(RestoreTest, ChangeLogNamesWhatEachRestoreTookBack) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes truncated, co_await put_file("/truncated", "contents"));
  for (const char* path : {"/kept", "/deleted", "/second"}) CO_ASSERT_OK(co_await put_file(path, path));
  co_await back_up("/backups/1");

  // These changes outlast an outage of the targets, and a crash of the leaders during it.
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  TaskGroup changes;
  changes.spawn(expect_success(client->set_attributes({}, truncated.inode_id, {.size = 3})));
  changes.spawn(expect_success(client->get_namespace().unlink({}, kRootInode, "deleted")));
  co_await sleep_for(2s);
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await changes.join();
  for (const char* path : {"/created", "/temporary"}) CO_ASSERT_OK(co_await put_file(path, path));
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "temporary"));
  co_await sleep_for(30s);

  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"),
              ElementsAre("changed /truncated", "created /created", "deleted /deleted"));
  CO_ASSERT_OK(co_await client->set_attributes({}, truncated.inode_id, {.mode = 0600}));
  CO_ASSERT_OK(co_await put_file("/second", "new"));
  co_await sleep_for(1s);
  co_await restore({"/backups/1"});
  EXPECT_EQ(co_await read_file("/second"), "/second");
  EXPECT_THAT(co_await list_changes("/backups/1"),
              ElementsAre("changed /second", "changed /truncated", "created /created", "deleted /deleted",
                          "permissions /truncated 600 0:0"));
}

SIMULATION_TEST_F(RestoreTest, UnchangedFilesSurviveConversionsAndRepeatedRestores) {
  co_await back_up_new_files();
  for (const Policy& policy : {Policy{.geometry = {2, 1}}, Policy{.data_mirror_count = 2}}) {
    co_await convert_files(policy);
    co_await sleep_for(30s);
    co_await restore({"/backups/1", 0s});
    co_await collect_garbage();
    co_await expect_intact_files();
    EXPECT_THAT(co_await list_changes("/backups/1"), IsEmpty());
  }
}

SIMULATION_TEST_F(RestoreTest, AdoptsDisksThatRunningServersGotAfterTheBackup) {
  co_await back_up_new_files();
  CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
  for (const std::string& name : cluster.get_storage_names()) {
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(), ChangeServerRequest{name}));
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    cluster.wipe_node(name);
    cluster.start_node(name);
    co_await sleep_for(5s);
  }
  co_await restore({"/backups/1"});
  co_await expect_intact_files();
}

SIMULATION_TEST_F(RestoreTest, WaitsForServersThatAreNewerThanTheBackup) {
  co_await back_up_new_files();
  co_await convert_files({.geometry = {2, 1}});
  co_await replace_all_servers();
  client.reset();
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  co_await restore_metadata(cluster, {"/backups/1"});
  // The first has an empty disk, which must not get the id of a later one.
  for (const char* name : {"storage-8", "storage-7", "storage-4", "storage-6", "storage-5"}) {
    cluster.start_node(name);
    co_await sleep_for(10s);
  }
  co_await wait_for_restore();
  co_await expect_intact_files();
  for (const ServerInfo& server : cluster.get_connection().get_map()->servers)
    EXPECT_THAT(server.name, testing::StartsWith("storage-"));
}

SIMULATION_TEST_F(RestoreTest, PagesOfAnOutageGetTheirMissingCopies) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/deleted", ""));
  co_await back_up("/backups/1");
  const std::vector<std::string> names{"storage-1", "storage-2", "storage-3"};
  for (const std::string& name : names) cluster.get_host(name).kill();
  co_await sleep_for(5s);
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
  for (const std::string& name : names) cluster.start_node(name);
  co_await sleep_for(10s);
  cluster.wipe_node("storage-0");
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("deleted /deleted"));
}

// Only storage-0 and storage-1 have the pages of a repair. They start `start_delay` after the restore.
Task<> restore_with_late_servers(Duration failure_delay, Duration start_delay) {
  SimulatedClusterOptions options;
  options.meta.root.failure_delay = failure_delay;
  RestoreTest test(options);
  SimulatedCluster& cluster = test.cluster;
  co_await test.back_up_new_files();
  co_await sleep_for(30s);
  for (const char* name : {"storage-2", "storage-3"}) {
    cluster.get_host(name).kill();
    co_await sleep_for(failure_delay + 30s);
  }
  const std::vector<BlobId> expected_blob_ids = co_await test.list_blob_ids();
  for (const char* name : {"storage-0", "storage-1"}) cluster.get_host(name).kill();
  for (const char* name : {"storage-2", "storage-3"}) cluster.start_node(name);
  co_await sleep_for(500ms);
  // The change log continues on other targets only once its last ones are declared lost.
  for (const char* name : {"storage-0", "storage-1"})
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(),
                                                ChangeServerRequest{name, ServerAction::kFail}));
  CO_ASSERT_OK(co_await test.put_file("/created", ""));

  test.client.reset();
  co_await restore_metadata(cluster, {"/backups/1"});
  co_await sleep_for(start_delay);
  for (const char* name : {"storage-0", "storage-1"}) cluster.start_node(name);
  co_await test.wait_for_restore();
  co_await test.expect_intact_files();
  EXPECT_EQ(co_await test.list_blob_ids(), expected_blob_ids);
}

SIMULATION_TEST(Restore, WaitsForServersThatMayFillAGapInTheChangeLog) {
  co_await restore_with_late_servers(30s, 20s);
}

SIMULATION_TEST(Restore, ShortFailureDelayDoesNotEndTheWaitForAllTargets) {
  co_await restore_with_late_servers(1s, 6s);
}

// Only storage-0 has the page of a deletion, and it is down when the metadata is restored.
Task<> restore_without_last_page(RestoreTest& test) {
  co_await test.back_up_new_files();
  CO_ASSERT_OK(co_await wait_for_resync(test.cluster.get_connection()));
  const std::vector<std::string> names{"storage-1", "storage-2", "storage-3"};
  for (const std::string& name : names) test.cluster.get_host(name).kill();
  co_await sleep_for(5s);
  CO_ASSERT_OK(co_await test.client->get_namespace().unlink({}, kRootInode, "0"));
  test.cluster.get_host("storage-0").kill();
  test.client.reset();
  co_await restore_metadata(test.cluster, {"/backups/1"});
  for (const std::string& name : names) test.cluster.start_node(name);
}

SIMULATION_TEST_F(RestoreTest, WaitsForTheOnlyCopyOfTheLastPageBeyondTheFailureDelay) {
  co_await restore_without_last_page(*this);
  EXPECT_FALSE(co_await cluster.wait_until_ready(3min));
  cluster.start_node("storage-0");
  co_await wait_for_restore();
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("deleted /0"));
}

SIMULATION_TEST_F(RestoreTest, DiffFailsUntilAServerThatTheRestoreSkippedReturns) {
  co_await restore_without_last_page(*this);
  CO_ASSERT_OK(co_await declare_server_lost(cluster, "storage-0"));
  co_await wait_for_restore();
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre(describe_error(ErrorCode::kDataUnavailable)));
  cluster.start_node("storage-0");
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("deleted /0"));
}

SIMULATION_TEST_F(RestoreTest, SealedShardAcceptsNoChangeWhileAllTargetsAreDown) {
  co_await back_up_new_files();
  co_await sleep_for(30s);
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  co_await sleep_for(10s);
  const Status status = co_await client->get_namespace().unlink({}, kRootInode, "0");
  EXPECT_THAT(status ? "" : status.error().message, testing::HasSubstr("it needs one of storage-"));
  EXPECT_OK(co_await client->get_namespace().lookup({}, kRootInode, "0"));
}

SIMULATION_TEST_F(RestoreTest, DiffNamesACrossShardChangeOfTheLastMomentOrFails) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  std::string name;
  for (ShardId shard_id = get_shard_id(kRootInode); shard_id == get_shard_id(kRootInode);) {
    name += 'a';
    CO_ASSERT_ASSIGN(const auto reply,
                     co_await client->get_namespace().make_directory({}, kRootInode, name, 0755));
    shard_id = get_shard_id(reply.attributes.inode_id);
  }
  co_await restore({"/backups/1"});
  EXPECT_THAT(
      co_await list_changes("/backups/1"),
      testing::Contains(testing::AnyOf("created /" + name, describe_error(ErrorCode::kDataUnavailable))));
}

SIMULATION_TEST(Restore, FullTargetsAllowDeletionsAndDiffReportsThatItMayLackThem) {
  RestoreTest test({.target = {.capacity_bytes = 4 * kMiB}});
  co_await test.back_up_new_files();
  // The deletion of empty files frees no space, so the log cannot catch up.
  for (int index = 0; index < 20; ++index)
    CO_ASSERT_OK(co_await test.put_file(fmt::format("/empty-{}", index), ""));
  co_await test.back_up("/backups/2");
  co_await sleep_for(30s);
  co_await fill_storage_disks(test.cluster);
  for (int index = 0; index < 20; ++index) {
    CO_ASSERT_OK(
        co_await test.client->get_namespace().unlink({}, kRootInode, fmt::format("empty-{}", index)));
    co_await sleep_for(100ms);
  }
  test.client.reset();
  co_await restore_metadata(test.cluster, {"/backups/2"});
  for (const std::string& name : test.cluster.get_storage_names())
    test.cluster.get_host(name).get_disk().set_conditions({});
  co_await test.wait_for_restore();
  EXPECT_THAT(co_await test.list_changes("/backups/2"),
              ElementsAre(RestoreTest::describe_error(ErrorCode::kDataUnavailable)));
}

SIMULATION_TEST_F(RestoreTest, FullFileSystemsAllowDeletionsAlsoAfterARestart) {
  co_await back_up_new_files();
  co_await sleep_for(30s);
  co_await collect_garbage();
  // No deletion or truncation frees space on these disks.
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.capacity_bytes = 1});
  for (size_t index = 0; index < inode_ids.size(); ++index)
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, std::to_string(index)));
  // The other shards unseal their logs later.
  co_await sleep_for(30s);
  for (int index = 0; index < 20; ++index)
    CO_ASSERT_OK(
        co_await client->get_namespace().make_directory({}, kRootInode, std::to_string(index), 0755));
}

SIMULATION_TEST_F(RestoreTest, RevocationAfterTheBackupSurvivesTheRestore) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  for (const bool should_restart_servers : {false, true}) {
    const uint64_t key_id = should_restart_servers ? 7 : 8;
    const ConnectionOptions options =
        cluster.get_connection_options({.key_id = key_id, .role = Role::kMount});
    CO_ASSERT_OK(co_await ClusterConnection::connect(options));
    CO_ASSERT_OK(co_await revoke_key(cluster.get_connection(), {key_id}));
    for (const std::string& name : cluster.get_storage_names()) {
      if (should_restart_servers) cluster.get_host(name).crash();
    }
    client.reset();
    co_await restore_metadata(cluster, {"/backups/1"});
    for (const std::string& name : cluster.get_storage_names()) {
      if (should_restart_servers) cluster.start_node(name);
    }
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    EXPECT_TRUE((co_await ClusterConnection::connect(options)).has_error_code(ErrorCode::kUnauthenticated))
        << "key " << key_id << " is accepted";
  }
}

SIMULATION_TEST_F(RestoreTest, DiffNamesAChangeThatFollowsAnOutageOfAllTargets) {
  co_await back_up_new_files();
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  // A new leader has a page to write, for which no reply waits.
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).kill();
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  co_await sleep_for(30s);
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "0"));
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("deleted /0"));
}

SIMULATION_TEST_F(RestoreTest, ReplacedBlobsStayUntilTheirSuccessorsAreLogged) {
  co_await back_up_new_files();
  FileAdmin admin(client->get_shard_caller(), {});
  for (const InodeId inode_id : inode_ids)
    CO_ASSERT_OK(
        co_await admin.change_mirrors(inode_id, {.action = MirrorAction::kAddDataMirrors, .count = 1}));
  co_await sleep_for(30s);
  // The targets still delete blobs, but take no page.
  co_await fill_storage_disks(cluster);
  for (const InodeId inode_id : inode_ids) {
    for (const MirrorId mirror_id : {MirrorId{1}, MirrorId{2}})
      CO_ASSERT_OK(
          co_await admin.change_mirrors(inode_id, {.action = MirrorAction::kDelete, .mirror_id = mirror_id}));
  }
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(cluster.get_connection()));
  EXPECT_EQ(status.counts.pending_deletion_count, 2 * inode_ids.size());
  for (const std::string& name : cluster.get_meta_names()) cluster.wipe_node(name);
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({});
  co_await collect_garbage();
  co_await restore({"/backups/1"});
  co_await expect_intact_files();
}

SIMULATION_TEST_F(RestoreTest, DiffNamesTheLastAcknowledgedChangeOrFails) {
  co_await back_up_new_files();
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "0"));
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("deleted /0"));

  for (int index = 0; index < 100; ++index) CO_ASSERT_OK(co_await put_file("/1", "new"));
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"),
              ElementsAre("changed /1", "deleted /0", describe_error(ErrorCode::kDataUnavailable)));
}

SIMULATION_TEST_F(RestoreTest, WallClockDoesNotExpireTheChangeLog) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/first", "contents"));
  jump_wall_clocks(-1000h);
  CO_ASSERT_OK(co_await put_file("/second", "contents"));
  jump_wall_clocks(2000h);
  co_await collect_garbage();
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("created /first", "created /second"));
}

SIMULATION_TEST(Restore, ExpiredOrUnreachableChangeLogIsReported) {
  SimulatedClusterOptions options;
  options.meta.files.change_log_retention = 2min;
  RestoreTest test(options);
  co_await test.start_cluster();
  co_await test.back_up("/backups/1");
  CO_ASSERT_OK(co_await test.put_file("/expired", "contents"));
  co_await sleep_for(3min);
  co_await test.expect_consistency();
  co_await test.collect_garbage();
  co_await test.back_up("/backups/2");
  CO_ASSERT_OK(co_await test.put_file("/recent", "contents"));
  const std::string error = RestoreTest::describe_error(ErrorCode::kDataUnavailable);
  EXPECT_THAT(co_await test.list_changes("/backups/1"), ElementsAre("created /recent", error));
  EXPECT_THAT(co_await test.list_changes("/backups/2"), ElementsAre("created /recent"));
  for (const std::string& name : test.cluster.get_storage_names()) test.cluster.get_host(name).kill();
  EXPECT_THAT(co_await test.list_changes("/backups/2"), ElementsAre(error));
}

// Copies the keys of a group, except for the first one that starts with `omitted_prefix`, which it then
// clears.
Task<> copy_keys(BackupWriter& writer, bool is_in_root, std::string& omitted_prefix, ShardId shard_id,
                 Bytes write_list) {
  std::string copy;
  EXPECT_OK(visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
    if (!omitted_prefix.empty() && is_in_root == (shard_id == kRootShard) && key.starts_with(omitted_prefix))
      omitted_prefix.clear();
    else
      append_write(copy, key, value);
  }));
  EXPECT_OK(co_await writer.write_keys(shard_id, Bytes::take_string(std::move(copy))));
}

SIMULATION_TEST_F(RestoreTest, BackupWithAMissingKeyFailsVerification) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/file", std::string(kChunkSize + 1, 'x')));
  co_await back_up("/backups/1");
  CO_ASSERT_ASSIGN(const BackupSummary summary, co_await verify_backup("/backups/1"));
  const std::pair<bool, std::string> omissions[] = {
      {false, "C"}, {false, "G"}, {false, "K"}, {false, "e"}, {false, make_key('i', file.inode_id)},
      {false, "z"}, {true, "g"},  {true, "h"},  {true, "s"},  {true, "t"}};
  for (const auto& [is_in_root, prefix] : omissions) {
    const std::string path = fmt::format("/backups/without-{}", prefix.front());
    CO_ASSERT_ASSIGN(BackupWriter writer, co_await BackupWriter::create(path));
    CO_ASSERT_OK(co_await writer.write_header(summary.header));
    std::string omitted_prefix = prefix;
    CO_ASSERT_OK(co_await read_backup(
        "/backups/1", std::bind_front(copy_keys, std::ref(writer), is_in_root, std::ref(omitted_prefix))));
    CO_ASSERT_OK(co_await writer.finish());
    EXPECT_ERROR(co_await verify_backup(path), ErrorCode::kCorrupt) << path;
  }
}

SIMULATION_TEST_F(RestoreTest, ReusesNoIdEvenWhenRepeated) {
  co_await start_cluster();
  CO_ASSERT_OK(co_await put_file("/old", "old"));
  co_await back_up("/backups/1");
  InodeId last_inode_id{};
  std::set<BlobId> blob_ids;
  for (int round = 0; round < 3; ++round) {
    const std::string contents = fmt::format("round {}", round);
    CO_ASSERT_ASSIGN(const Attributes attributes, co_await put_file("/new", contents));
    EXPECT_GT(attributes.inode_id, last_inode_id);
    last_inode_id = attributes.inode_id;
    EXPECT_OK(co_await wait_for_resync(cluster.get_connection()));
    EXPECT_EQ(co_await read_file("/new"), contents);
    CO_ASSERT_ASSIGN(
        const auto layout,
        co_await LayoutFetcher(client->get_shard_caller(), {}).fetch_page(attributes.inode_id, 0, 1));
    for (const SizedBlob& blob : list_blobs(layout.chunks.at(0)))
      EXPECT_TRUE(blob_ids.insert(blob.blob.blob_id).second);
    co_await sleep_for(2s);
    jump_wall_clocks(-1000h);
    co_await restore({"/backups/1"});
    co_await expect_consistency();
  }
}

Task<> restore_older_then_newer_backup(Duration retention, std::string expected_contents) {
  RestoreTest test;
  co_await test.start_cluster();
  co_await test.back_up("/backups/1");
  CO_ASSERT_OK(co_await test.put_file("/new", "new"));
  co_await test.back_up("/backups/2");
  co_await test.restore({"/backups/1", retention});
  test.jump_wall_clocks(1000h);
  co_await sleep_for(20min);
  co_await test.restore({"/backups/2"});
  EXPECT_EQ(co_await test.read_file("/new"), expected_contents);
}

SIMULATION_TEST(Restore, KeepsNewerBlobsDuringTheRetention) {
  co_await restore_older_then_newer_backup(1h, "new");
}

SIMULATION_TEST(Restore, CollectsNewerBlobsAfterTheRetention) {
  co_await restore_older_then_newer_backup(1min, RestoreTest::describe_error(ErrorCode::kDataUnavailable));
}

// One name moves between directories on different shards, and each move leaves a new directory behind.
Task<> move_name_forever(NamespaceClient& client, std::vector<InodeId> directory_ids, std::string name) {
  for (size_t step = 0;; ++step) {
    const InodeId source_id = directory_ids[step % directory_ids.size()];
    const InodeId destination_id = directory_ids[(step + 1) % directory_ids.size()];
    CO_ASSERT_OK(co_await client.rename({}, {source_id, name}, {destination_id, name}));
    CO_ASSERT_OK(co_await client.make_directory({}, source_id, fmt::format("{}-{}", name, step), 0755));
  }
}

Task<> delay_link_forever(SimulatedNetwork& network) {
  const absl::Cleanup heal_network = [&] { network.heal(); };
  while (true) {
    network.block("backup", "meta-1");
    co_await sleep_for(100ms);
    network.heal();
    co_await sleep_for(500us);
  }
}

// The groups of one node get each request much later than the others.
Task<> back_up_over_slow_link(ConnectionOptions options) {
  CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(std::move(options)));
  CO_ASSERT_OK(co_await create_backup(*connection, "/backups/0"));  // Opens the connections.
  TaskGroup faults;
  faults.spawn(delay_link_forever(get_simulator().get_network()));
  CO_ASSERT_OK(co_await create_backup(*connection, "/backups/1"));
}

Task<> back_up_during_cross_shard_changes(Simulator& simulator) {
  RestoreTest test;
  co_await test.start_cluster();
  std::vector<InodeId> directory_ids;
  for (const char* name : {"a", "b", "c", "d"}) {
    CO_ASSERT_ASSIGN(const auto reply,
                     co_await test.client->get_namespace().make_directory({}, kRootInode, name, 0755));
    directory_ids.push_back(reply.attributes.inode_id);
  }
  const std::vector<std::string> names{"0", "1", "2", "3", "4", "5"};
  for (const std::string& name : names) CO_ASSERT_OK(co_await test.put_file("/a/" + name, name));
  EXPECT_OK(co_await wait_for_resync(test.cluster.get_connection()));
  {
    TaskGroup movers;
    for (const std::string& name : names)
      movers.spawn(move_name_forever(test.client->get_namespace(), directory_ids, name));
    co_await sleep_for(100ms);
    SimulatedHost& host = simulator.get_host("backup");
    co_await run_on_host(host, [&] { return back_up_over_slow_link(test.cluster.get_connection_options()); });
    simulator.get_host("test").get_disk().restore_snapshot(host.get_disk().take_snapshot("/backups"));
  }
  co_await test.restore({"/backups/1"});
  co_await sleep_for(5s);
  for (const std::string& name : names) {
    std::vector<std::string> found_contents;
    for (const char* directory : {"/a/", "/b/", "/c/", "/d/"}) {
      const std::string contents = co_await test.read_file(directory + name);
      if (contents != RestoreTest::describe_error(ErrorCode::kNotFound)) found_contents.push_back(contents);
    }
    EXPECT_THAT(found_contents, ElementsAre(name));
  }
  co_await test.expect_consistency();
}

TEST(Backup, IsOneCutAcrossShards) {
  for (const uint64_t seed : list_test_seeds(5)) run_simulation(back_up_during_cross_shard_changes, seed);
}

SIMULATION_TEST_F(RestoreTest, FailedBackupLeavesNoFile) {
  co_await start_cluster();
  cluster.get_host("meta-0").kill();
  cluster.get_host("meta-1").kill();
  EXPECT_FALSE(co_await create_backup(cluster.get_connection(), "/backups/1"));
  EXPECT_THAT(*co_await get_runtime().get_file_system().list_directory("/backups"), IsEmpty());
}

SIMULATION_TEST_F(RestoreTest, OnlyAdministratorsMayBackUp) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(
                                              cluster.get_connection_options({.role = Role::kMount})));
  EXPECT_ERROR(co_await create_backup(*connection, "/backups/1"), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridge
