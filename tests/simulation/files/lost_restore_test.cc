#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class LostRestore : public FileCluster {};

SIMULATION_TEST_F(LostRestore, IsRefusedBeforeTheShardHasRecheckedAReturnedServer) {
  co_await start_cluster({.storage_count = 2});
  std::vector<TestFile> files = co_await put_files(3000, 10, kTwoMirrors);
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await set_paused(true);
  for (TestFile& file : files) co_await overwrite_file(file, 10);
  const TestFile& file = *std::ranges::max_element(files, {}, &TestFile::id);
  const std::string server_name = co_await get_server(file, 1);
  co_await change_server(server_name, ServerAction::kFail);
  CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kLost);
  co_await change_server(server_name, ServerAction::kEnable);
  EXPECT_TRUE((co_await admin->restore_file(file.id)).has_error_code(ErrorCode::kRefused));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(LostRestore, IsRefusedWhileAServerReboots) {
  co_await start_cluster();
  TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  co_await set_paused(true);
  co_await overwrite_file(file, 1000);
  const std::string server_name = co_await get_server(file, 1);
  cluster->get_host(server_name).kill();
  co_await sleep_for(20s);
  EXPECT_ERROR(co_await admin->restore_file(file.id), ErrorCode::kRefused);
  cluster->start_node(server_name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_contents(file);
}

SIMULATION_TEST_F(LostRestore, LeavesATruncatedFileRepairable) {
  co_await start_cluster({.storage_count = 10});
  TestFile file = co_await put_protected_file("file", 1'000'000, kParityPolicy);
  co_await truncate_file(file, 900'000);
  co_await punch_hole(file, {1000, 1100});
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await set_paused(true);
  TestFile lost_version = file;
  co_await overwrite_file(lost_version, 1000);
  co_await destroy_server(co_await get_server(file, 1));
  CO_ASSERT_OK(co_await admin->restore_file(file.id));
  co_await set_paused(false);
  CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  CO_ASSERT_OK(co_await add_mirror(file));
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const LayoutReport report = co_await describe_layout(file);
  for (const std::string& name : report.mirrors.front().server_names) {
    co_await destroy_server(name);
    CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  }
  co_await expect_contents(file);
}

SIMULATION_TEST_F(LostRestore, BringsBackEveryChunkOfALargeFile) {
  constexpr uint64_t kChunkCount = 1000;
  co_await start_cluster();
  const TestFile file = co_await put_file("file", 0, kTwoMirrors);
  for (const char* record : {"old", "new"}) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
    for (ChunkIndex index = 0; index < kChunkCount; ++index)
      CO_ASSERT_OK(co_await handle.write(index * kChunkSize, Bytes::copy_from(record)));
    CO_ASSERT_OK(co_await handle.close());
    if (record == std::string_view("old")) CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_await set_paused(true);
  }
  EXPECT_ERROR(co_await admin->restore_file(file.id), ErrorCode::kRefused);
  co_await destroy_server(co_await get_server(file, 1));
  CO_ASSERT_OK(co_await admin->restore_file(file.id));
  EXPECT_TRUE((co_await list_lost_files()).empty());
  for (uint64_t offset = 0; offset < kChunkCount * kChunkSize; offset += kChunkSize) {
    CO_ASSERT_ASSIGN(const FileContents contents,
                     co_await client->get_file({}, file.name, {offset, offset + 3}));
    CO_ASSERT_EQ(contents.data.to_string(), "old");
  }
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(LostRestore, UnlinkedLostFileHidesNoSingleCopyFromTheWait) {
  co_await start_cluster({.shard_count = 1});
  const TestFile lost_file = co_await put_file("lost", 1000, kOneMirror);
  CO_ASSERT_ASSIGN(const OpenFile handle, co_await client->open_file({}, lost_file.name, O_RDONLY));
  co_await destroy_server(co_await get_server(lost_file, 1));
  co_await remove_file(lost_file);
  co_await put_file("single", 1000, kOneMirror);
  CO_ASSERT_ASSIGN(const WaitResult result, co_await ridge::wait_for_resync(get_connection()));
  EXPECT_EQ(result.nonredundant_file_count, 1);
}

}  // namespace
}  // namespace ridge
