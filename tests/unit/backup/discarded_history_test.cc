// Backups, shards and nodes may outlive the history that a restore or an override discards.

#include <fcntl.h>

#include "protocol/quota_messages.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct DiscardedHistory : RestoreTest {
  DiscardedHistory() : RestoreTest({.thread_count = 1, .shard_count = 2}) {}

  Task<> stop_node(std::string name) {
    co_await sleep_for(2s);
    cluster.get_host(name).kill();
  }

  Task<> override_groups(std::string name, std::vector<uint32_t> shard_ids) {
    cluster.start_node(name);
    co_await sleep_for(5s);
    for (const uint32_t shard_id : shard_ids) {
      CO_ASSERT_OK(co_await force_sole_voter(cluster, name, ShardId{shard_id}));
    }
    co_await sleep_for(2s);
  }

  // Takes all groups back to the state of meta-2.
  Task<> override_all_groups() {
    for (const char* name : {"meta-0", "meta-1"}) cluster.wipe_node(name);
    co_await override_groups("meta-2", {0, 1, 2});
    co_await start_meta_nodes();
  }

  Task<> start_meta_nodes() {
    for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
    co_await sleep_for(20s);
    co_await wait_for_restore();
  }

  // Leaves meta-2 as the root group's survivor, and meta-1 as that of the shards. Only the shards know its
  // id.
  Task<> override_after_disk_replacement() {
    co_await start_cluster();
    CO_ASSERT_OK(co_await put_file("/old", "old"));
    co_await stop_node("meta-2");
    const DiskSnapshot old_disk = cluster.get_host("meta-2").get_disk().take_snapshot("/data");
    cluster.start_node("meta-2");
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    cluster.wipe_node("meta-1");
    co_await start_meta_nodes();
    CO_ASSERT_OK(co_await put_file("/new", "new"));
    co_await sleep_for(2s);
    for (const char* name : {"meta-0", "meta-2"}) cluster.wipe_node(name);
    cluster.get_host("meta-2").get_disk().restore_snapshot(old_disk);
    co_await override_groups("meta-1", {1, 2});
    co_await override_groups("meta-2", {0});
  }

  Task<> expect_distinct_node_ids() {
    std::set<MetaNodeId> node_ids;
    for (const std::string& name : cluster.get_meta_names()) {
      CO_ASSERT_ASSIGN(const auto status, co_await cluster.get_connection().call_node(
                                              cluster.get_meta_options(name).node.address, kNodeRoute,
                                              GetReplicaStatusRequest{}));
      EXPECT_TRUE(node_ids.insert(status.node_id).second) << name;
    }
    EXPECT_EQ(co_await read_file("/new"), "new");
  }

  Task<> create_file_and_stop_survivor() {
    co_await start_cluster();
    CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/0", make_contents(0)));
    inode_ids = {file.inode_id};
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    co_await stop_node("meta-2");
  }

  // The first backup has the deletion of the file under way. The override brings the file back for the
  // second.
  Task<> unlink_file_and_back_up() {
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "0"));
    CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
    for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
    co_await override_all_groups();
    co_await expect_intact_files();
    co_await back_up("/backups/2");
  }

  Task<> restore_both_backups() {
    co_await restore({"/backups/1"});
    co_await sleep_for(1min);
    co_await expect_consistency();
    co_await restore({"/backups/2"});
    co_await expect_intact_files();
  }
};

SIMULATION_TEST_F(DiscardedHistory, RestoredDeletionQueueKeepsTheBlobsOfANewerBackup) {
  co_await create_file_and_stop_survivor();
  co_await unlink_file_and_back_up();
  co_await restore_both_backups();
}

SIMULATION_TEST_F(DiscardedHistory, RestoredOrphanKeepsTheBlobsOfANewerBackup) {
  co_await create_file_and_stop_survivor();
  CO_ASSERT_ASSIGN(const auto reader,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  {
    CO_ASSERT_ASSIGN(const OpenFile file, co_await reader->open_file({}, inode_ids.front(), O_RDONLY));
    co_await unlink_file_and_back_up();
  }
  co_await restore_both_backups();
}

SIMULATION_TEST_F(DiscardedHistory, RestoredDeletionsFreeTheirBlobsAfterTheRetention) {
  co_await create_file_and_stop_survivor();
  const std::vector<BlobId> blob_ids = co_await list_blob_ids();
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "0"));
  CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
  co_await restore({"/backups/1", 2min});
  for (const auto& [delay, expected_count] :
       {std::pair(1min, blob_ids.size()), std::pair(20min, size_t{0})}) {
    co_await sleep_for(delay);
    size_t blob_count = 0;
    for (const auto map = cluster.get_connection().get_map(); const TargetInfo& target : map->targets) {
      CO_ASSERT_ASSIGN(const auto listing,
                       co_await cluster.get_connection().call_target(target.id, ListBlobsRequest{{}, 1000}));
      for (const ListedBlob& blob : listing.blobs) blob_count += std::ranges::count(blob_ids, blob.blob_id);
    }
    EXPECT_EQ(blob_count, expected_count);
  }
}

SIMULATION_TEST_F(DiscardedHistory, RootOverrideReusesNoNodeId) {
  co_await override_after_disk_replacement();
  co_await start_meta_nodes();
  co_await expect_distinct_node_ids();
}

SIMULATION_TEST_F(DiscardedHistory, NodeWithADiscardedRegistrationRestartsAfterAnEmptyNodeJoins) {
  co_await override_after_disk_replacement();
  cluster.get_host("meta-1").kill();
  cluster.start_node("meta-0");
  co_await sleep_for(20s);
  co_await start_meta_nodes();
  co_await expect_distinct_node_ids();
}

SIMULATION_TEST_F(DiscardedHistory, OverrideReusesNoQuotaTableVersion) {
  co_await start_cluster();
  std::string name;
  InodeId tree_id{};
  while (get_shard_id(tree_id) != ShardId{2}) {
    name += 'a';
    CO_ASSERT_ASSIGN(const auto reply,
                     co_await client->get_namespace().make_directory({}, kRootInode, name, 0755));
    tree_id = reply.attributes.inode_id;
  }
  const auto set_byte_limit = [&](uint64_t byte_limit) {
    return client->get_shard_caller().call_mutation(
        kQuotaShard, SetQuotaRequest{.tree_id = tree_id, .byte_limit = byte_limit});
  };
  co_await stop_node("meta-2");
  CO_ASSERT_OK(co_await set_byte_limit(kGiB));
  for (const char* node_name : {"meta-0", "meta-1"}) cluster.get_host(node_name).kill();
  co_await override_groups("meta-2", {to_integer(kQuotaShard)});
  co_await start_meta_nodes();
  CO_ASSERT_OK(co_await set_byte_limit(10));
  EXPECT_ERROR(co_await put_file(fmt::format("/{}/file", name), make_contents(0)), ErrorCode::kQuotaExceeded);
}

SIMULATION_TEST_F(DiscardedHistory, DiffFailsWhileARestoreHasUndoneChangesOfItsBackup) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await put_file("/new", "new"));
  co_await back_up("/backups/2");
  const std::string error = describe_error(ErrorCode::kDataUnavailable);
  co_await restore({"/backups/1"});
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("created /new"));
  EXPECT_THAT(co_await list_changes("/backups/2"), ElementsAre(error));
  co_await back_up("/backups/3");
  co_await restore({"/backups/2"});
  EXPECT_THAT(co_await list_changes("/backups/2"), IsEmpty());
  co_await restore({"/backups/3"});
  EXPECT_THAT(co_await list_changes("/backups/2"), ElementsAre(error));
}

SIMULATION_TEST_F(DiscardedHistory, DiffNamesFilesWhoseRemovalOrRenameARestoreHasUndone) {
  co_await start_cluster();
  co_await back_up("/backups/1");
  for (const char* path : {"/removed", "/renamed", "/temporary"})
    CO_ASSERT_OK(co_await put_file(path, "new"));
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "temporary"));
  co_await back_up("/backups/2");
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "removed"));
  CO_ASSERT_OK(co_await client->get_namespace().rename({}, {kRootInode, "renamed"}, {kRootInode, "other"}));
  co_await restore({"/backups/2"});
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("created /removed", "created /renamed"));
}

SIMULATION_TEST_F(DiscardedHistory, DiffFailsAfterAnOverrideOfASurvivorWithoutALog) {
  co_await start_cluster();
  co_await stop_node("meta-2");
  CO_ASSERT_OK(co_await put_file("/new", "new"));
  co_await back_up("/backups/1");
  co_await override_all_groups();
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre(describe_error(ErrorCode::kDataUnavailable)));
}

}  // namespace
}  // namespace ridge
