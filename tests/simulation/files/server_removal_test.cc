// Drains and failures of servers while blobs are stored on them and not yet committed.

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr Policy kImmediateMirrors{.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate};

class ServerRemoval : public FileCluster {
 protected:
  Task<> retire_servers(std::vector<std::string> names, ServerAction action = ServerAction::kDrain) {
    for (const std::string& name : names) co_await change_server(name, action);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  }

  // The last chunk is read only after storage-0 and storage-1 have been retired, one after the other.
  Task<Result<ByteChain>> read_source(const TestFile& file, ServerAction action, ByteRange range) {
    if (range.end == file.contents.size() && !std::exchange(has_retired_servers, true)) {
      co_await sleep_for(2s);
      for (const char* name : {"storage-2", "storage-3"}) cluster->start_node(name);
      (co_await cluster->wait_until_ready()).value();
      for (const char* name : {"storage-0", "storage-1"}) co_await retire_servers({name}, action);
    }
    co_return ByteChain(Bytes::copy_from(std::string_view(file.contents).substr(range.begin, range.size())));
  }

  Task<> upload_during_retirement(Policy policy, ServerAction action) {
    co_await start_cluster({.storage_count = 2});
    const TestFile file{.name = "file", .contents = make_random_bytes(kChunkSize + 1000)};
    const FileSource source{file.contents.size(),
                            std::bind_front(&ServerRemoval::read_source, this, std::cref(file), action)};
    CO_ASSERT_OK(co_await client->put_file({}, Link{kRootInode, file.name}, source, {.policy = policy}));
    for (const char* name : {"storage-0", "storage-1"}) cluster->wipe_node(name);
    co_await expect_contents(file);
  }

  Task<> add_slow_servers(std::vector<std::string> names) {
    for (const std::string& name : names) cluster->start_node(name);
    (co_await cluster->wait_until_ready()).value();
    co_await sleep_for(2s);
    for (const std::string& name : names)
      cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  }

  Task<> notify_at_write(std::string name, Event& written) {
    co_await cluster->get_host(name).get_disk().get_write_condition().wait();
    written.set();
  }

  // Fails the servers during the first write to any of them, and wipes them once those writes have ended.
  Task<> remove_during_write(std::vector<std::string> names) {
    Event written;
    TaskGroup waits;
    for (const std::string& name : names) waits.spawn(notify_at_write(name, written));
    co_await written.wait();
    waits.cancel_all();
    co_await retire_servers(names);
    for (const std::string& name : names) co_await change_server(name, ServerAction::kFail);
    co_await sleep_for(30s);
    for (const std::string& name : names) cluster->wipe_node(name);
  }

  bool has_retired_servers = false;
};

SIMULATION_TEST_F(ServerRemoval, UploadOutlastsTheDrainOfItsServers) {
  co_await upload_during_retirement(kTwoMirrors, ServerAction::kDrain);
}

SIMULATION_TEST_F(ServerRemoval, ImmediateUploadOutlastsTheRepairOfItsServers) {
  co_await upload_during_retirement(kImmediateMirrors, ServerAction::kFail);
}

SIMULATION_TEST_F(ServerRemoval, SaveOfAnOpenFileIsStoredAgain) {
  co_await start_cluster({.storage_count = 1});
  TestFile file = co_await put_file("file", 0, kOneMirror);
  co_await change_server("storage-0", ServerAction::kDrain);
  co_await add_slow_servers({"storage-1"});
  TaskGroup tasks;
  tasks.spawn(write_range(file, 0, 1000));
  tasks.spawn(remove_during_write({"storage-1"}));
  co_await sleep_for(2s);
  co_await change_server("storage-0", ServerAction::kEnable);
  co_await tasks.join();
  co_await expect_contents(file);
}

SIMULATION_TEST_F(ServerRemoval, RebalanceKeepsTheOldBlobs) {
  co_await start_cluster({.storage_count = 1});
  const std::vector<TestFile> files = co_await put_files(8, 500'000, kOneMirror);
  co_await add_slow_servers({"storage-1"});
  TaskGroup tasks;
  tasks.spawn(remove_during_write({"storage-1"}));
  CO_ASSERT_OK(co_await rebalance_targets(get_connection()));
  co_await tasks.join();
  co_await expect_contents(files);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(ServerRemoval, FoldKeepsTheOldCopies) {
  co_await start_cluster({.storage_count = 2});
  std::vector<TestFile> files = co_await put_files(16, 200'000, kImmediateMirrors);
  co_await set_paused(true);
  for (TestFile& file : files) co_await write_range(file, 0, 150'000);
  const std::vector<std::string> names{"storage-2", "storage-3", "storage-4", "storage-5"};
  co_await add_slow_servers(names);
  TaskGroup tasks;
  tasks.spawn(remove_during_write(names));
  co_await set_paused(false);
  co_await tasks.join();
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await expect_contents(files);
}

}  // namespace
}  // namespace ridge
