#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"
#include "support/large_file.h"

namespace ridge {
namespace {

constexpr Policy kImmediateMirrors{.data_mirror_count = 3, .sync_mode = SyncMode::kImmediate};
constexpr Policy kImmediateParity{.geometry = {4, 2}, .sync_mode = SyncMode::kImmediate};

Task<Result<ByteChain>> read_slowly(std::string contents, int& read_count, ByteRange /*range*/) {
  ++read_count;
  co_await sleep_for(1s);
  co_return Bytes::copy_from(contents);
}

Task<Result<ByteChain>> read_records_slowly(int& upload_count, ByteRange range) {
  if (range.begin > 0) co_return ByteChain();
  if (++upload_count > 3) co_return Error{ErrorCode::kIo, "the mirror commands do not wait"};
  co_await sleep_for(1s);
  co_return co_await read_chunk_record("new", range);
}

// The conversion waits for the end of the layout hold.
Task<Result<ByteChain>> convert_and_read(FileAdmin& admin, InodeId inode_id, uint32_t& upload_count,
                                         ByteRange range) {
  if (range.begin > 0) co_return ByteChain();
  if (++upload_count > 40) co_return Error{ErrorCode::kIo, "the put does not give up"};
  co_await sleep_for(61s);
  EXPECT_OK(co_await admin.convert_mirrors(
      inode_id, {.geometry = {3 + upload_count % 2, 1}, .sync_mode = SyncMode::kImmediate}));
  co_return Bytes::take_string(std::string(100'000, static_cast<char>(upload_count)));
}

class ImmediateSync : public FileCluster {
 protected:
  Task<> change_file(TestFile& file) {
    for (uint64_t index = 0; index < 50; ++index) {
      co_await write_range(file, index * 1700, 5000);
      if (index % 10 == 3) co_await punch_hole(file, {index * 1000, index * 1100});
      if (index % 10 == 5) co_await write_range(file, file.contents.size(), 30'000);
      if (index % 10 == 7) co_await truncate_file(file, file.contents.size() - 10'000);
    }
  }

  Task<> convert_repeatedly(InodeId inode_id, int& conversion_count) {
    for (;; ++conversion_count) {
      const Geometry geometry{static_cast<uint32_t>(2 + conversion_count % 4),
                              static_cast<uint32_t>(1 + conversion_count % 3)};
      std::ignore = co_await admin->convert_mirrors(
          inode_id, {.geometry = geometry, .sync_mode = SyncMode::kImmediate});
    }
  }

  Task<> restart_servers_later() {
    co_await sleep_for(20s);
    for (const char* name : {"storage-1", "storage-2"}) cluster->start_node(name);
  }
};

SIMULATION_TEST_F(ImmediateSync, SlowPutEndsBesideEndlessConversions) {
  co_await start_cluster({.storage_count = 9});
  TestFile file = co_await put_file("file", 1000, kImmediateParity);
  file.contents = make_random_bytes(100'000);
  int conversion_count = 0;
  TaskGroup converter;
  converter.spawn(convert_repeatedly(file.id, conversion_count));
  int read_count = 0;
  const FileSource source{file.contents.size(),
                          std::bind_front(read_slowly, file.contents, std::ref(read_count))};
  EXPECT_OK(co_await client->put_file({}, file.name, source));
  EXPECT_GT(conversion_count, 1);
  EXPECT_LE(read_count, 3);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(ImmediateSync, PutFailsIfTheMirrorsChangeDuringEachUpload) {
  co_await start_cluster({.storage_count = 9});
  const TestFile file = co_await put_file("file", 1000, kImmediateParity);
  uint32_t upload_count = 0;
  const auto read_range =
      std::bind_front(convert_and_read, std::ref(*admin), file.id, std::ref(upload_count));
  for (const uint64_t size : {uint64_t{100'000}, kLargeFileChunkCount * kChunkSize}) {
    upload_count = 0;
    EXPECT_ERROR(co_await client->put_file({}, file.name, FileSource{size, read_range}),
                 ErrorCode::kConflict);
    co_await expect_contents(file);
  }
}

SIMULATION_TEST_F(ImmediateSync, StagedPutEndsBesideEndlessConversions) {
  co_await start_cluster({.storage_count = 9});
  const TestFile file = co_await put_file("file", 1000, kImmediateParity);
  int conversion_count = 0;
  TaskGroup converter;
  converter.spawn(convert_repeatedly(file.id, conversion_count));
  int upload_count = 0;
  const auto read_range = std::bind_front(read_records_slowly, std::ref(upload_count));
  EXPECT_OK(
      co_await client->put_file({}, file.name, FileSource{kLargeFileChunkCount * kChunkSize, read_range}));
  EXPECT_GT(conversion_count, 1);
  co_await expect_chunk_records(*client, file.name, "new", 1);
}

SIMULATION_TEST_F(ImmediateSync, SaveIsNotDividedAfterTheFileGainsMirrors) {
  constexpr ChunkIndex kChunkCount = 1700;
  co_await start_cluster({.storage_count = 64});
  const TestFile file = co_await put_file("file", 0, kImmediateMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  const std::unique_ptr<Client> other_client = co_await connect_client();
  FileAdmin other_admin(other_client->get_shard_caller(), {});
  // The writer learns of the 8 mirrors with 4+4 units from its first commit.
  CO_ASSERT_OK(co_await other_admin.convert_mirrors(
      file.id, {.data_mirror_count = 8, .geometry = {4, 4}, .sync_mode = SyncMode::kImmediate}));
  for (ChunkIndex index = 1; index <= kChunkCount; ++index) {
    CO_ASSERT_OK(co_await handle.write(index * kChunkSize, Bytes::copy_from("r")));
    CO_ASSERT_OK(co_await handle.write(0, Bytes::copy_from(fmt::format("{:08}", index))));
  }
  std::optional<Status> status;
  TaskGroup tasks;
  tasks.spawn(store_result(handle.sync(), status));
  while (!status && handle.get_committed_attributes().size == 0) co_await sleep_for(100us);
  CO_ASSERT_ASSIGN(const FileContents header, co_await other_client->get_file({}, file.name, {0, 8}));
  EXPECT_GT(header.attributes.size, std::strtoull(header.data.to_string().c_str(), nullptr, 10) * kChunkSize);
  co_await tasks.join();
  EXPECT_OK(*status);
}

SIMULATION_TEST_F(ImmediateSync, NoChangeLowersTheFaultTolerance) {
  co_await start_cluster({.storage_count = 7});
  for (const Policy& policy : {kImmediateMirrors, kImmediateParity}) {
    TestFile file = co_await put_file("file", 120'000, policy);
    TaskGroup writer;
    writer.spawn(change_file(file));
    while (writer.size() > 0) CO_ASSERT_EQ((co_await describe_layout(file)).fault_tolerance, 2);
    co_await expect_contents(file);
    co_await remove_file(file);
  }
}

SIMULATION_TEST_F(ImmediateSync, WriterWithAnOldLayoutStoresTheRedundancyToo) {
  co_await start_cluster();
  TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, Link{kRootInode, file.name}, O_WRONLY));
  CO_ASSERT_OK(co_await admin->convert_mirrors(file.id, kImmediateMirrors));
  const uint64_t resynced_bytes = (co_await get_status()).statistics.written_bytes;
  CO_ASSERT_OK(co_await handle.write(10, Bytes::copy_from("patch")));
  CO_ASSERT_OK(co_await handle.close());
  // A put assumes the policy of the directory.
  CO_ASSERT_OK(co_await client->put_file({}, Link{kRootInode, file.name}, Bytes::copy_from("new contents")));
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync in-sync");
  EXPECT_EQ((co_await get_status()).statistics.written_bytes, resynced_bytes);
}

SIMULATION_TEST_F(ImmediateSync, WaitsForServersAndThenFailsWithoutAChange) {
  co_await start_cluster({.storage_count = 7});
  TestFile file = co_await put_file("file", 200'000, kImmediateParity);
  for (const char* name : {"storage-1", "storage-2"}) cluster->get_host(name).kill();
  {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, Link{kRootInode, file.name}, O_WRONLY));
    CO_ASSERT_OK(co_await handle.write(10, Bytes::take_string(make_random_bytes(100'000))));
    const Status status = co_await handle.close();
    CO_ASSERT_TRUE(status.has_error_code(ErrorCode::kUnreachable));
    EXPECT_THAT(status.error().message, testing::HasSubstr("6 failure domains: only 5"));
  }
  co_await expect_contents(file);
  TaskGroup restart;
  restart.spawn(restart_servers_later());
  co_await write_range(file, 10, 100'000);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(ImmediateSync, TwoStripesAvoidAnUnreachableOrHungServer) {
  constexpr Policy kPolicy{.data_mirror_count = 2, .geometry = {2, 1}, .sync_mode = SyncMode::kImmediate};
  co_await start_cluster({.storage_count = 4});
  get_simulator().get_network().block("test", "storage-0");
  const std::vector<TestFile> files = co_await put_files(40, 100'000, kPolicy, "unreachable");
  get_simulator().get_network().heal();
  co_await sleep_for(2min);
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {1h, 1h}});
  const std::vector<TestFile> later_files = co_await put_files(40, 100'000, kPolicy, "hung");
  co_await expect_contents(files);
  co_await expect_contents(later_files);
}

SIMULATION_TEST_F(ImmediateSync, SaveSucceedsBesideALostChunkThatKeepsANewMirrorStale) {
  co_await start_cluster();
  const TestFile file = co_await put_file("file", 1000, {.sync_mode = SyncMode::kImmediate});
  co_await destroy_server(co_await get_server(file, 1));
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kLost);
  CO_ASSERT_OK(co_await add_mirror(file));
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  CO_ASSERT_OK(co_await handle.write(kChunkSize, Bytes::copy_from("new")));
  EXPECT_OK(co_await handle.sync());
  // The new mirror cannot take a patch of the lost chunk.
  CO_ASSERT_OK(co_await handle.write(1, Bytes::copy_from("new")));
  EXPECT_ERROR(co_await handle.sync(), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(ImmediateSync, PutsLeaveAServerWhoseDisksAllHangBeforeTheirTimeout) {
  co_await start_cluster({.meta_count = 1, .storage_count = 7, .targets_per_server = 8});
  co_await put_files(100, 500'000, kImmediateParity, "earlier");
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {1h, 1h}});
  const TimePoint start_time = get_time();
  co_await put_files(100, 500'000, kImmediateParity, "later");
  EXPECT_LT(get_time() - start_time, CallOptions().timeout);
}

}  // namespace
}  // namespace ridge
