// Splits and puts that take many transactions, and what happens to their files meanwhile.

#include "meta/files/mirrors/transfer_runner.h"
#include "replica/consistency_monitor.h"
#include "simulation/files/file_cluster.h"
#include "support/large_file.h"
#include "support/memory_leadership.h"

namespace ridge {
namespace {

class ChunkTransfers : public FileCluster {
 protected:
  Task<> create_large_file(Policy policy = kTwoMirrors) {
    co_await start_cluster({.meta = {.files = {.transfer_step_interval = 500ms}}});
    CO_ASSERT_ASSIGN(
        const Attributes attributes,
        co_await client->put_file({}, file.name, make_large_source("first"), {.policy = policy}));
    file.id = attributes.inode_id;
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    // The shard learns that the file is closed, so that an unlink deletes it at once.
    co_await sleep_for(15s);
  }

  Task<> run_split() { EXPECT_OK(co_await split_mirror(file, 2, "split")); }
  Task<> start_split() {
    co_await create_large_file();
    command.spawn(run_split());
    co_await wait_for_transfer_start(*client, "split");
  }

  Task<> run_put() {
    EXPECT_OK(co_await client->put_file({}, file.name, make_large_source("new", kNewChunkCount)));
  }
  Task<> start_put() {
    command.spawn(run_put());
    co_await wait_for_transfer_start(*client, file.name);
  }

  Task<> expect_blob_count(uint64_t expected_count) {
    co_await command.join();
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_await sleep_for(1min);
    co_await expect_clean_check();
    EXPECT_EQ((co_await get_counters()).counts.blob_count, expected_count);
  }

  static constexpr ChunkIndex kNewChunkCount = kLargeFileChunkCount - 50;
  TestFile file{"file"};
  TaskGroup command;
};

SIMULATION_TEST_F(ChunkTransfers, SplitKeepsItsContentsWhileTheSourceChanges) {
  co_await start_split();
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  CO_ASSERT_OK(co_await handle.write((kLargeFileChunkCount - 1) * kChunkSize, Bytes::copy_from("new")));
  CO_ASSERT_OK(co_await handle.sync());
  CO_ASSERT_OK(co_await handle.truncate(2000 * kChunkSize));
  co_await wait_for_transfer_start(*client, "split");
  co_await expect_chunk_records(*client, "split", "first");
  co_await expect_blob_count(kLargeFileChunkCount + 2000);
  co_await expect_chunk_records(*client, file.name, "first", 2000);
}

SIMULATION_TEST_F(ChunkTransfers, ReplayDoesNotWaitForAQuarantinedSource) {
  constexpr InodeId kSourceId = make_inode_id(ShardId{1}, 1000);
  constexpr InodeId kDestinationId = make_inode_id(ShardId{1}, 1001);
  co_await start_cluster();
  ConsistencyMonitor::should_abort = false;
  const ConsistencyMonitor monitor(get_current_domain(), [] {});
  MemoryLeadership store;
  Shard shard(store, get_connection(), {}, {});
  FileState state(shard, store, {});
  shard.get_inodes().store(store, {.id = kSourceId});  // It has no mirror.
  state.transfers.begin_transfer(store, kSourceId, {.destination_id = kDestinationId});
  co_await finish_transfer(state, kDestinationId);
  EXPECT_NE(state.transfers.find_transfer(kSourceId), nullptr);
}

SIMULATION_TEST_F(ChunkTransfers, SplitOutlastsItsSourceAndItsLeader) {
  co_await start_split();
  co_await remove_file(file);
  co_await restart_leader();
  co_await expect_blob_count(kLargeFileChunkCount);
  co_await expect_chunk_records(*client, "split", "first");
}

SIMULATION_TEST_F(ChunkTransfers, SplitContinuesAfterAFailoverAndFreesADeletedDestination) {
  co_await start_split();
  co_await restart_leader();
  co_await wait_for_transfer_start(*client, "split");
  co_await remove_file({"split"});
  co_await expect_blob_count(kLargeFileChunkCount);
  co_await expect_chunk_records(*client, file.name, "first");
}

SIMULATION_TEST_F(ChunkTransfers, DrainMovesTheBlobsOfAnUnfinishedSplit) {
  co_await start_split();
  co_await change_server("storage-0", ServerAction::kDrain);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  co_await destroy_server("storage-0");
  co_await command.join();
  for (const char* name : {"file", "split"}) co_await expect_chunk_records(*client, name, "first");
}

SIMULATION_TEST_F(ChunkTransfers, PutIsAtomicAcrossAFailover) {
  co_await create_large_file();
  co_await start_put();
  co_await restart_leader();
  co_await wait_for_transfer_start(*client, file.name);
  co_await expect_chunk_records(*client, file.name, "new", kNewChunkCount);
  co_await expect_blob_count(2 * kNewChunkCount);
}

SIMULATION_TEST_F(ChunkTransfers, WriteDuringAPutFollowsIt) {
  co_await create_large_file();
  co_await start_put();
  constexpr uint64_t kOffset = (kNewChunkCount - 1) * kChunkSize;
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  CO_ASSERT_OK(co_await handle.write(kOffset, Bytes::copy_from("f")));
  CO_ASSERT_OK(co_await handle.close());
  co_await command.join();
  CO_ASSERT_ASSIGN(const FileContents contents,
                   co_await client->get_file({}, file.name, {kOffset, kOffset + 3}));
  EXPECT_EQ(contents.data.to_string(), "few");
}

SIMULATION_TEST_F(ChunkTransfers, PutLeavesAnImmediateFileInSync) {
  co_await create_large_file({.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate});
  co_await set_paused(true);
  co_await start_put();
  CO_ASSERT_ASSIGN(const InodeReply reply,
                   co_await client->get_namespace().get_inode({}, file.id, {.access = kReadAccess}));
  EXPECT_FALSE(has_stale_mirror(*reply.layout));
  co_await command.join();
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
}

SIMULATION_TEST_F(ChunkTransfers, PutRetainsTheProtectedContents) {
  co_await create_large_file();
  co_await set_paused(true);
  co_await run_put();
  co_await destroy_server(co_await get_server(file, 1));
  CO_ASSERT_OK(co_await admin->restore_file(file.id));
  co_await expect_chunk_records(*client, file.name, "first");
}

SIMULATION_TEST_F(ChunkTransfers, PutKeepsTheMirrorsOfAFileWithNamesOnOtherShards) {
  co_await start_cluster({.shard_count = 3});
  file = co_await put_protected_file("file", 1000, kThreeMirrors);
  CO_ASSERT_OK(co_await set_flags(file, 1, {.is_nosync = true}));
  CO_ASSERT_OK(co_await set_flags(file, 3, {.is_preferred = true}));
  NamespaceClient& names = client->get_namespace();
  InodeId directory_id = kRootInode;
  for (int index = 0; get_shard_id(directory_id) == get_shard_id(file.id); ++index) {
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await names.make_directory({}, kRootInode, std::to_string(index), 0755));
    directory_id = reply.attributes.inode_id;
  }
  CO_ASSERT_OK(co_await names.link({}, file.id, directory_id, "link"));
  CO_ASSERT_OK(co_await client->put_file({}, Link{directory_id, "link"}, make_large_source("new")));
  co_await expect_chunk_records(*client, file.name, "new");
  co_await expect_blob_count(2 * kLargeFileChunkCount + 1);
  EXPECT_EQ(co_await get_states(file), "no-sync in-sync in-sync");
  CO_ASSERT_ASSIGN(const std::string old_contents,
                   co_await read_mirror(file, 1, /*should_allow_stale=*/true));
  EXPECT_TRUE(old_contents == file.contents);
}

SIMULATION_TEST_F(ChunkTransfers, ReportsSayThatTheyAreIncompleteDuringASplit) {
  co_await start_split();
  EXPECT_TRUE((co_await ridge::list_lost_files(client->get_namespace(), get_connection(),
                                               [](const LostFile& /*file*/) {}))
                  .has_error());
  CO_ASSERT_ASSIGN(const ShardStatus status,
                   co_await get_connection().call_shard(get_shard_id(file.id),
                                                        GetShardStatusRequest{.should_count_outages = true}));
  EXPECT_TRUE(status.outage_counts.is_partial);
  co_await command.join();
  EXPECT_TRUE((co_await list_lost_files()).empty());
}

}  // namespace
}  // namespace ridge
