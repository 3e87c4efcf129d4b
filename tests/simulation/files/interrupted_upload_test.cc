// Faults between the first blob of an upload and its commit.

#include "protocol/quota_messages.h"
#include "simulation/files/file_cluster.h"
#include "support/large_file.h"

namespace ridge {
namespace {

constexpr Policy kImmediateParity{.geometry = {2, 1}, .sync_mode = SyncMode::kImmediate};
constexpr Policy kImmediateMirrors{.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate};

class InterruptedUpload : public FileCluster {
 protected:
  Task<> create_old_file() {
    co_await start_cluster({.meta = {.root = {.failure_delay = 10h}}});
    file = co_await put_protected_file("file", 1000, kTwoMirrors);
    co_await set_paused(true);
  }

  // Selects the server with the most blobs.
  Task<> wipe_server() {
    CO_ASSERT_ASSIGN(const GetClusterStatusReply reply,
                     co_await get_connection().call_shard(kRootShard, GetClusterStatusRequest{true}));
    const auto target = std::ranges::max_element(
        reply.targets, {}, [](const TargetReport& report) { return report.status.blob_count; });
    const ClusterMap& map = *get_connection().get_map();
    cluster->wipe_node(std::string(get_server_name(map, map.targets.at(target - reply.targets.begin()).id)));
    co_await sleep_for(10s);
  }

  // A new leader deletes no orphan until every session has reported its open files.
  Task<> replace_inode_and_leader() {
    std::unique_ptr<Client> silent_client = co_await connect_client();
    EXPECT_OK(co_await silent_client->open_file({}, "/directory/file", O_RDONLY));
    silent_client.reset();
    co_await replace_inode();
    co_await restart_leader();
  }

  Task<> replace_inode() {
    EXPECT_OK(co_await client->put_file({}, "/directory/file", Bytes::copy_from("old"),
                                        {.create_mode = CreateMode::kReplace}));
  }

  // Runs `interruption` once, before the last chunk.
  Task<Result<ByteChain>> read_record(ChunkIndex chunk_count, ByteRange range) {
    if (range.end == chunk_count * kChunkSize && interruption) {
      co_await sleep_for(5s);
      co_await *interruption;
      interruption.reset();
    }
    ++read_count;
    co_return co_await read_chunk_record("new", range);
  }

  Task<> expect_complete_put(std::string path, ChunkIndex chunk_count, Task<> task, PutOptions options = {}) {
    interruption.emplace(std::move(task));
    const FileSource source{chunk_count * kChunkSize,
                            std::bind_front(&InterruptedUpload::read_record, this, chunk_count)};
    CO_ASSERT_OK(co_await client->put_file({}, path, source, options));
    co_await expect_chunk_records(*client, path, "new", chunk_count);
  }

  Task<OpenFile> write_unnamed_file(PutOptions options = {}) {
    OpenFile handle = (co_await client->create_unnamed_file({}, {kRootInode, file.name}, options)).value();
    for (ChunkIndex index = 0; index < 40; ++index)
      EXPECT_OK(co_await handle.write(index * kChunkSize,
                                      Bytes::take_string(make_chunk_record("new", index) + '\0')));
    EXPECT_OK(co_await handle.sync());
    co_return handle;
  }

  // The second chunk is a hole.
  Task<Result<ByteChain>> read_record_or_wipe_server(ByteRange range) {
    if (range.begin == 0) co_return co_await read_chunk_record("new", range);
    co_await sleep_for(5s);
    co_await wipe_server();
    co_return ByteChain();
  }

  TestFile file;
  int read_count = 0;
  std::optional<Task<>> interruption;
};

SIMULATION_TEST_F(InterruptedUpload, PutStoresTheChunksOfADownServerAgain) {
  co_await create_old_file();
  co_await expect_complete_put(file.name, 40, wipe_server());
}

SIMULATION_TEST_F(InterruptedUpload, PutKeepsChunksThatParityMakesReadable) {
  co_await create_old_file();
  co_await expect_complete_put("new", 40, wipe_server(), {.policy = kImmediateParity});
  EXPECT_EQ(read_count, 40);
}

SIMULATION_TEST_F(InterruptedUpload, ImmediatePutIsProtectedWhenItReturns) {
  co_await create_old_file();
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, file.name));
  co_await expect_complete_put("new", 40, wipe_server(), {.policy = kImmediateParity});
  EXPECT_EQ(co_await wait_for_resync(10s), WaitOutcome::kProtected) << "the put returned unprotected";
}

SIMULATION_TEST_F(InterruptedUpload, ImmediatePutFailsWithoutADomainForItsRedundancy) {
  co_await start_cluster({.storage_count = 2, .meta = {.root = {.failure_delay = 10h}}});
  const FileSource source{2 * kChunkSize,
                          [this](ByteRange range) { return read_record_or_wipe_server(range); }};
  EXPECT_ERROR(co_await client->put_file({}, "new", source, {.policy = kImmediateMirrors}),
               ErrorCode::kUnreachable);
}

SIMULATION_TEST_F(InterruptedUpload, ImmediateStreamIsProtectedWhenItIsPublished) {
  co_await create_old_file();
  OpenFile handle = co_await write_unnamed_file({.policy = kImmediateMirrors});
  co_await wipe_server();
  CO_ASSERT_OK(co_await handle.publish());
  EXPECT_EQ(co_await wait_for_resync(10s), WaitOutcome::kProtected);
  co_await expect_chunk_records(*client, file.name, "new", 40);
}

SIMULATION_TEST_F(InterruptedUpload, ImmediateSyncProtectsItsBackgroundSaves) {
  co_await start_cluster({.meta = {.root = {.failure_delay = 10h}}});
  file = co_await put_file("file", 0, kImmediateMirrors);
  file.contents = make_random_bytes(1000);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_RDWR));
  CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from(file.contents)));
  co_await sleep_for(1min);
  cluster->wipe_node(co_await get_server(file, 1));
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await handle.sync());
  cluster->wipe_node(co_await get_server(file, 2));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(InterruptedUpload, ImmediateSyncIsProtectedJustAfterAServerPauses) {
  co_await start_cluster({.meta = {.root = {.failure_delay = 10h}}});
  file = co_await put_file("file", 0, kImmediateMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from("new")));
  co_await sleep_for(1min);
  const std::string server_name = co_await get_server(file, 1);
  cluster->get_host(server_name).pause();
  co_await sleep_for(1s);
  EXPECT_OK(co_await handle.sync());
  EXPECT_EQ(co_await wait_for_resync(10s), WaitOutcome::kProtected) << "the sync returned unprotected";
  cluster->get_host(server_name).resume();
}

SIMULATION_TEST_F(InterruptedUpload, SyncFailsUntilItsLostBytesAreWrittenAgain) {
  co_await start_cluster();
  for (const SyncMode sync_mode : {SyncMode::kImmediate, SyncMode::kDelayed}) {
    file =
        co_await put_file(fmt::format("file-{}", static_cast<int>(sync_mode)), 0, {.sync_mode = sync_mode});
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
    CO_ASSERT_OK(co_await handle.write(kChunkSize + 10, Bytes::copy_from("old")));
    co_await sleep_for(1min);
    co_await destroy_server(co_await get_server(file, 1));
    co_await sleep_for(10s);
    EXPECT_ERROR(co_await handle.sync(), ErrorCode::kDataUnavailable);

    CO_ASSERT_ASSIGN(OpenFile other_handle, co_await client->open_file({}, file.name, O_WRONLY));
    CO_ASSERT_OK(co_await other_handle.write(kChunkSize, Bytes::copy_from("other")));
    EXPECT_OK(co_await other_handle.close());

    EXPECT_ERROR(co_await handle.sync(), ErrorCode::kDataUnavailable);
    CO_ASSERT_OK(co_await handle.write(kChunkSize + 10, Bytes::copy_from("new")));
    EXPECT_OK(co_await handle.close());
  }
}

SIMULATION_TEST_F(InterruptedUpload, IdleMappingIgnoresTheLossOfSyncedStores) {
  co_await start_cluster();
  file = co_await put_file("file", 0, kOneMirror);
  CO_ASSERT_ASSIGN(OpenFile idle_handle, co_await client->open_file({}, file.name, O_RDWR));
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_RDWR));
  CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from("store"), WriteSource::kMapping));
  CO_ASSERT_OK(co_await handle.sync());
  co_await destroy_server(co_await get_server(file, 1));
  co_await sleep_for(10s);
  EXPECT_TRUE(co_await idle_handle.sync()) << "the sync of an idle handle failed";

  // The kernel may write the stores of its mapping back through the other handle.
  CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from("again"), WriteSource::kMapping));
  co_await sleep_for(1min);
  co_await destroy_server(co_await get_server(file, 1));
  co_await sleep_for(10s);
  EXPECT_ERROR(co_await idle_handle.sync(), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(InterruptedUpload, PutDoesNotRelyOnParityThatTheExistingFileDiscards) {
  co_await create_old_file();
  co_await expect_complete_put(file.name, 40, wipe_server(),
                               {.create_mode = CreateMode::kOpenExisting, .policy = kImmediateParity});
}

SIMULATION_TEST_F(InterruptedUpload, OversizedPutStoresTheChunksOfADownServerAgain) {
  co_await create_old_file();
  co_await expect_complete_put(file.name, kLargeFileChunkCount, wipe_server());
}

SIMULATION_TEST_F(InterruptedUpload, FileWithLostBytesIsNotPublished) {
  co_await create_old_file();
  OpenFile handle = co_await write_unnamed_file();
  co_await destroy_server(co_await get_server({.id = handle.get_inode_id()}, 1));
  EXPECT_ERROR(co_await handle.publish(), ErrorCode::kDataUnavailable);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(InterruptedUpload, FileIsPublishedOnlyOnceItsServerIsBack) {
  co_await create_old_file();
  OpenFile handle = co_await write_unnamed_file();
  const std::string server_name = co_await get_server({.id = handle.get_inode_id()}, 1);
  cluster->get_host(server_name).kill();
  co_await sleep_for(10s);
  EXPECT_ERROR(co_await handle.publish(), ErrorCode::kDataUnavailable);
  cluster->start_node(server_name);
  CO_ASSERT_OK(co_await handle.publish());
  co_await expect_chunk_records(*client, file.name, "new", 40);
}

SIMULATION_TEST_F(InterruptedUpload, RepeatedPutFreesTheQuotaOfItsFirstAttempt) {
  co_await start_cluster({.shard_count = 1});
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client->get_namespace().make_directory({}, kRootInode, "directory", 0755));
  CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(
      kQuotaShard, SetQuotaRequest{.tree_id = directory.attributes.inode_id, .byte_limit = 45 * kGiB}));
  co_await replace_inode();
  co_await expect_complete_put("/directory/file", kLargeFileChunkCount, replace_inode_and_leader());
}

}  // namespace
}  // namespace ridge
