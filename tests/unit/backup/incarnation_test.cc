// Nothing of the history that a restore or an override discards may be mistaken for the new one.

#include <fcntl.h>

#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

struct Incarnations : RestoreTest {
  Incarnations() : RestoreTest({.thread_count = 1, .shard_count = 1}) {}

  Task<> stop_survivor() {
    co_await sleep_for(2s);
    cluster.get_host("meta-2").kill();
  }

  // The other two nodes return with empty disks, or with those of the discarded history.
  Task<> override_survivor(bool should_keep_disks = false) {
    for (const char* name : {"meta-0", "meta-1"}) {
      cluster.get_host(name).kill();
      if (!should_keep_disks) cluster.wipe_node(name);
    }
    cluster.start_node("meta-2");
    co_await sleep_for(2s);
    for (const ShardId shard_id : {kRootShard, ShardId{1}}) {
      CO_ASSERT_OK(co_await cluster.get_connection().get_rpc_client().call(
          cluster.get_meta_options("meta-2").node.address, kNodeRoute,
          OverrideReplicaRequest{shard_id, true}));
    }
    co_await sleep_for(2s);
    for (const char* name : {"meta-0", "meta-1"}) cluster.start_node(name);
    co_await sleep_for(10s);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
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

  DiskSnapshot copy_disk(const std::string& name) {
    cluster.get_host(name).kill();
    return cluster.get_host(name).get_disk().take_snapshot("/data");
  }

  void start_with_disk(const std::string& name, const DiskSnapshot& disk) {
    cluster.wipe_node(name);
    cluster.get_host(name).get_disk().restore_snapshot(disk);
    cluster.start_node(name);
  }

  Task<uint64_t> start_scrub() {
    const auto reply = co_await cluster.get_connection().call_shard(kRootShard, StartScrubRequest{});
    EXPECT_OK(reply);
    co_return reply ? reply->scrub_sequence : 0;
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
