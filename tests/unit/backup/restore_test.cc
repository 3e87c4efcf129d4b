#include "backup/restore.h"

#include <absl/cleanup/cleanup.h>

#include "admin/cluster_admin.h"
#include "admin/layout_fetcher.h"
#include "backup/comparison.h"
#include "backup/create.h"
#include "client/client.h"
#include "node/meta_directory.h"
#include "protocol/change_log.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RestoreTest {
 public:
  Task<> start_cluster() {
    CO_ASSERT_OK(co_await cluster.start());
    CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
    CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
  }

  Task<Result<Attributes>> put_file(std::string path, std::string_view contents) {
    return client->put_file({}, std::move(path), Bytes::copy_from(contents));
  }

  // Returns the contents, or else the error's code in angle brackets.
  Task<std::string> read_file(std::string path) {
    const Result<FileContents> file = co_await client->get_file({}, std::move(path));
    co_return file ? file->data.to_string() : describe_error(file.error().code);
  }
  static std::string describe_error(ErrorCode code) { return fmt::format("<{}>", code); }

  Task<> back_up(std::string path) {
    EXPECT_OK(co_await wait_for_resync(cluster.get_connection()));
    EXPECT_OK(co_await create_backup(cluster.get_connection(), std::move(path)));
  }

  // Destroys every metadata disk and restores them. The storage servers keep running.
  Task<> restore(RestoreOptions options) {
    client.reset();
    for (const std::string& name : cluster.get_meta_names()) cluster.wipe_node(name);
    const DiskSnapshot backups = get_simulator().get_host("test").get_disk().take_snapshot("/backups");
    for (const std::string& name : cluster.get_meta_names()) {
      cluster.get_host(name).get_disk().restore_snapshot(backups);
      co_await run_on_host(cluster.get_host(name), [&] { return restore_node(name, options); });
    }
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
  }

  Task<std::vector<std::string>> list_lost_paths() {
    std::vector<std::string> paths;
    EXPECT_OK(co_await list_lost_files(client->get_namespace(), cluster.get_connection(),
                                       [&](const LostFile& file) { paths.push_back(file.path); }));
    co_return paths;
  }

  // The last element is the error, if there is one.
  Task<std::vector<std::string>> list_changes(std::string backup_path) {
    std::vector<std::string> lines;
    const Status status =
        co_await compare_with_change_log(cluster.get_connection(), std::move(backup_path),
                                         [&](const std::string& path, std::string_view change) {
                                           lines.push_back(fmt::format("{} {}", change, path));
                                         });
    std::ranges::sort(lines);
    if (!status) lines.push_back(describe_error(status.error().code));
    co_return lines;
  }

  Task<> expect_consistency() {
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client->get_namespace(), cluster.get_connection()));
    EXPECT_THAT(report.violations, IsEmpty());
  }

  SimulatedCluster cluster{get_simulator()};
  std::unique_ptr<Client> client;

 private:
  Task<> restore_node(std::string name, RestoreOptions restore_options) {
    ClusterFormat format{.thread_count = SimulatedClusterOptions().thread_count};
    for (const std::string& node_name : cluster.get_meta_names()) {
      format.meta_nodes.push_back({node_name, cluster.get_meta_options(node_name).node.address});
    }
    const MetaNodeOptions& options = cluster.get_meta_options(name);
    const uint64_t cluster_id = options.node.cluster_secret.cluster_id;
    EXPECT_ERROR(co_await plan_restore(restore_options, format, cluster_id + 1), ErrorCode::kInvalidArgument);
    CO_ASSERT_ASSIGN(const RestorePlan plan, co_await plan_restore(restore_options, format, cluster_id));
    CO_ASSERT_OK(co_await format_meta_directory(options, plan.format, open_memory_store, plan.load_groups));
  }
};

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

SIMULATION_TEST_F(RestoreTest, ChangeLogNamesWhatEachRestoreTookBack) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const Attributes truncated, co_await put_file("/truncated", "contents"));
  for (const char* path : {"/kept", "/deleted", "/second"}) CO_ASSERT_OK(co_await put_file(path, path));
  co_await back_up("/backups/1");

  // These changes outlast an outage of the targets, and a crash of the leaders during it.
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  CO_ASSERT_OK(co_await client->set_attributes({}, truncated.inode_id, {.size = 3}));
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "deleted"));
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).crash();
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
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
              ElementsAre("changed /second", "changed /truncated", "created /created", "deleted /deleted"));
}

SIMULATION_TEST_F(RestoreTest, ExpiredOrUnreachableChangeLogIsReported) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/expired", "contents"));
  co_await sleep_for(1s);
  for (const std::string& name : cluster.get_meta_names())
    cluster.get_host(name).get_clock().jump_wall_time(kChangeLogRetention + 48h);
  // A target that starts compares all of its blobs with their grants.
  for (const std::string& name : cluster.get_storage_names()) {
    cluster.get_host(name).kill();
    cluster.start_node(name);
  }
  co_await sleep_for(30s);
  co_await back_up("/backups/2");
  CO_ASSERT_OK(co_await put_file("/recent", "contents"));
  co_await sleep_for(30s);
  const std::string error = describe_error(ErrorCode::kDataUnavailable);
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("created /recent", error));
  EXPECT_THAT(co_await list_changes("/backups/2"), ElementsAre("created /recent"));
  for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
  EXPECT_THAT(co_await list_changes("/backups/2"), ElementsAre(error));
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
  EXPECT_THAT(*get_runtime().get_file_system().list_directory("/backups"), IsEmpty());
}

SIMULATION_TEST_F(RestoreTest, OnlyAdministratorsMayBackUp) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(
                                              cluster.get_connection_options({.role = Role::kMount})));
  EXPECT_ERROR(co_await create_backup(*connection, "/backups/1"), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridge
