// A put, sync or close must not confirm bytes that are lost, nor an immediate sync bytes without redundancy.

#include "simulation/files/file_cluster.h"
#include "support/disk_rollback.h"
#include "support/large_file.h"

namespace ridge {
namespace {

constexpr Policy kImmediateMirrors{.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate};
constexpr ChunkIndex kChunkCount = 8;

class SaveCheckTest : public FileCluster {
 protected:
  Task<> create_file(Policy policy, uint32_t storage_count = 4) {
    co_await start_cluster({.storage_count = storage_count, .meta = {.root = {.failure_delay = 10h}}});
    file = co_await put_file("file", 0, policy);
    snapshots = take_storage_snapshots(*cluster);
  }

  // Restarts all servers once, before the last chunk.
  Task<Result<ByteChain>> read_record(bool keeps_disks, ByteRange range) {
    if (++read_count == kChunkCount) {
      co_await sleep_for(5s);
      EXPECT_OK(
          co_await roll_back_storage(*cluster, keeps_disks ? take_storage_snapshots(*cluster) : snapshots));
    }
    co_return co_await read_chunk_record("new", range);
  }

  Task<> put_across_restart(bool keeps_disks) {
    const FileSource source{kChunkCount * kChunkSize,
                            std::bind_front(&SaveCheckTest::read_record, this, keeps_disks)};
    CO_ASSERT_OK(co_await client->put_file({}, file.name, source));
    co_await expect_chunk_records(*client, file.name, "new", kChunkCount);
  }

  Task<OpenFile> open_and_write(size_t size) {
    OpenFile handle = (co_await client->open_file({}, file.name, O_WRONLY)).value();
    file.contents = make_random_bytes(size);
    EXPECT_OK(co_await handle.write(0, Bytes::copy_from(file.contents)));
    co_return handle;
  }

  // Returns an unnamed file that has passed its check. `snapshots` have `file`, but not the upload.
  Task<OpenFile> create_checked_upload() {
    co_await create_file(kTwoMirrors);
    co_await write_range(file, 0, 10);
    co_await wait_for_resync();
    snapshots = take_storage_snapshots(*cluster);
    OpenFile upload =
        (co_await client->create_unnamed_file({}, {kRootInode, file.name}, {.policy = kOneMirror})).value();
    EXPECT_OK(co_await upload.write(0, Bytes::copy_from("new")));
    EXPECT_OK(co_await upload.sync());
    co_await sleep_for(1min);
    co_return upload;
  }

  // Unlike roll_back_storage(), it does not wait.
  void roll_back_server(const std::string& name) {
    cluster->get_host(name).crash();
    cluster->get_host(name).get_disk().restore_snapshot(snapshots.at(name));
    cluster->start_node(name);
  }

  Task<Result<InodeReply>> link_upload(const OpenFile& upload) {
    return client->get_namespace().link({}, upload.get_inode_id(), kRootInode, file.name,
                                        /*should_replace=*/true);
  }

  TestFile file;
  StorageSnapshots snapshots;
  uint64_t read_count = 0;
};

SIMULATION_TEST_F(SaveCheckTest, PutStoresTheBlobsOfRolledBackDisksAgain) {
  co_await create_file(kTwoMirrors);
  co_await put_across_restart(/*keeps_disks=*/false);
}

SIMULATION_TEST_F(SaveCheckTest, PutKeepsTheBlobsThatRestartedTargetsConfirm) {
  co_await create_file(kTwoMirrors);
  co_await put_across_restart(/*keeps_disks=*/true);
  EXPECT_EQ(read_count, kChunkCount);
}

SIMULATION_TEST_F(SaveCheckTest, WriterStoresTheBlobsOfRolledBackDisksAgain) {
  co_await create_file(kTwoMirrors);
  co_await write_range(file, 0, 10);
  co_await wait_for_resync();
  snapshots = take_storage_snapshots(*cluster);
  OpenFile handle = co_await open_and_write(1000);
  const std::string host_name = get_simulator().get_executing_host()->get_name();
  for (const std::string& name : cluster->get_meta_names())
    get_simulator().get_network().block(host_name, name);
  std::optional<Status> status;
  TaskGroup tasks;
  tasks.spawn(store_result(handle.sync(), status));
  co_await sleep_for(1s);
  // The commit is held in the network until the shard knows of the restarts.
  for (const std::string& name : cluster->get_storage_names()) roll_back_server(name);
  co_await sleep_for(5s);
  get_simulator().get_network().heal();
  co_await tasks.join();
  EXPECT_OK(*status);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, LinkRefusesALostUpload) {
  const OpenFile upload = co_await create_checked_upload();
  CO_ASSERT_OK(co_await roll_back_storage(*cluster, snapshots));
  co_await wait_for_repair();
  EXPECT_ERROR(co_await link_upload(upload), ErrorCode::kDataUnavailable);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, LinkWaitsForThePassThatFindsItsUploadLost) {
  const OpenFile upload = co_await create_checked_upload();
  const std::string server_name = co_await get_server({.id = upload.get_inode_id()}, 1);
  // The pass needs a new connection, and so more round trips than the link.
  get_simulator().get_network().set_latency({20ms, 20ms});
  roll_back_server(server_name);
  while ((co_await get_counters()).unchecked_target_count == 0) co_await sleep_for(100us);
  EXPECT_ERROR(co_await link_upload(upload), ErrorCode::kDataUnavailable);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, ResyncResultIsRefusedIfItsDiskWasRolledBack) {
  co_await create_file(kTwoMirrors, 2);
  co_await set_paused(true);
  co_await write_range(file, 0, 1000);
  const std::string source_name = co_await get_server(file, 1);
  co_await sleep_for(1min);
  CO_ASSERT_EQ(co_await get_states(file), "in-sync stale");
  const std::string destination_name = source_name == "storage-0" ? "storage-1" : "storage-0";
  cluster->get_host(destination_name).pause();
  co_await set_paused(false);
  co_await sleep_for(300ms);
  // The worker's reply is held in the network until the shard has reconciled the destination.
  for (const std::string& name : cluster->get_meta_names())
    get_simulator().get_network().block(source_name, name);
  cluster->get_host(destination_name).resume();
  co_await sleep_for(100ms);
  roll_back_server(destination_name);
  co_await sleep_for(1s);
  get_simulator().get_network().heal();
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->wipe_node(source_name);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, SyncAndCloseFailForBytesThatWereLostAfterAnotherClose) {
  co_await create_file(kTwoMirrors);
  OpenFile handle = co_await open_and_write(1000);
  CO_ASSERT_OK(co_await handle.sync_without_report({SyncKind::kClose}));
  CO_ASSERT_OK(co_await handle.sync_without_report({SyncKind::kImplicit}));
  // The writer could otherwise store its second copy after the rollback.
  co_await wait_for_resync();
  CO_ASSERT_OK(co_await roll_back_storage(*cluster, snapshots));
  EXPECT_FALSE(co_await read_file(file.name));
  EXPECT_ERROR(co_await handle.sync_without_report({SyncKind::kClose}), ErrorCode::kDataUnavailable);
  // The commit of other bytes must not hide the loss.
  CO_ASSERT_OK(co_await handle.write(kChunkSize, Bytes::copy_from("later")));
  EXPECT_ERROR(co_await handle.sync(), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(SaveCheckTest, SyncFindsALossBeyondTheFirstPageOfRanges) {
  co_await create_file(kOneMirror);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  for (uint64_t index = 0; index < 20'000; ++index)
    CO_ASSERT_OK(co_await handle.write(index / 50 * kChunkSize + index % 50 * 2, Bytes::copy_from("x")));
  CO_ASSERT_OK(co_await handle.sync_without_report({SyncKind::kClose}));
  snapshots = take_storage_snapshots(*cluster);
  CO_ASSERT_OK(co_await handle.write(1000 * kChunkSize, Bytes::copy_from("last")));
  CO_ASSERT_OK(co_await handle.sync_without_report({SyncKind::kClose}));
  CO_ASSERT_OK(co_await roll_back_storage(*cluster, snapshots));
  EXPECT_ERROR(co_await handle.sync(), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(SaveCheckTest, ImmediateSyncProtectsBytesThatAMergeHasMoved) {
  co_await create_file(kImmediateMirrors, 24);
  OpenFile handle = co_await open_and_write(1'000'000);
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from(file.contents.substr(0, 500'000))));
  co_await sleep_for(1min);
  co_await wait_for_resync();
  cluster->wipe_node(co_await get_server(file, 1));
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await handle.sync());
  cluster->wipe_node(co_await get_server(file, 2));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, ImmediateSyncProtectsTheWritesOfAnotherHandle) {
  co_await create_file(kImmediateMirrors);
  const OpenFile writer = co_await open_and_write(1000);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  co_await sleep_for(10s);
  cluster->wipe_node(co_await get_server(file, 1));
  CO_ASSERT_OK(co_await handle.sync());
  cluster->wipe_node(co_await get_server(file, 2));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(SaveCheckTest, CloseSendsNoRequestAfterItsOwnCommit) {
  constexpr Duration kDelay = 50ms;
  co_await create_file(kTwoMirrors);
  for (const Policy& policy : {kTwoMirrors, kImmediateMirrors}) {
    file = co_await put_file(fmt::format("file-{}", to_integer(policy.sync_mode)), 1000, policy);
    OpenFile handle = co_await open_and_write(1000);
    const TimePoint start_time = get_time();
    co_await sleep_for(kDelay);
    co_await handle.flush();
    // A mount flushes before it syncs. No shard can answer a further request.
    for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).pause();
    const auto status =
        co_await with_timeout(kDelay, handle.sync_without_report({SyncKind::kClose, start_time}));
    EXPECT_TRUE(status && *status);
    for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).resume();
  }
}

}  // namespace
}  // namespace ridge
