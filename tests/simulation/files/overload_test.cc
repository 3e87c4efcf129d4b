// Writers and readers wait for a saturated link or disk, however long their own queue takes.

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

// Exceeds the timeout of a call, and the period in which a writer or a reader repeats it.
constexpr Duration kLongTransferTime = 100s;

class Overload : public FileCluster {
 protected:
  Task<> add_file(std::string name, size_t size, Policy policy) {
    TestFile file = co_await put_file(std::move(name), size, policy);
    files.push_back(std::move(file));
  }

  Task<> put_files_at_once(int file_count, size_t size, Policy policy) {
    TaskGroup puts;
    for (int index = 0; index < file_count; ++index)
      puts.spawn(add_file(fmt::format("file-{}", index), size, policy));
    co_await puts.join();
  }

  Task<> check_slow_upload(int file_count, size_t size, Policy policy, uint64_t copy_count) {
    co_await start_cluster({.storage_count = 3});
    SimulatedNetwork& network = get_simulator().get_network();
    const uint64_t byte_count = file_count * size * copy_count;
    network.set_send_rate("test", byte_count / (kLongTransferTime / 1s), SimulatedNetwork::Queueing::kFair);
    const uint64_t previous_sent_bytes = network.get_sent_bytes();
    co_await put_files_at_once(file_count, size, policy);
    EXPECT_LT(network.get_sent_bytes() - previous_sent_bytes, byte_count * 3 / 2);
    co_await expect_contents(files);
  }

  Task<> restart_server_repeatedly(Duration interval) {
    while (true) {
      co_await sleep_for(interval);
      cluster->get_host("storage-0").crash();
      cluster->start_node("storage-0");
    }
  }

  std::vector<TestFile> files;
};

SIMULATION_TEST_F(Overload, WriterWaitsForItsLink) { return check_slow_upload(60, kMiB, kOneMirror, 1); }

SIMULATION_TEST_F(Overload, WriterWaitsForBlobsThatEachTakeMinutes) {
  return check_slow_upload(3, kChunkSize, kOneMirror, 1);
}

SIMULATION_TEST_F(Overload, ImmediateWriterWaitsForItsLink) {
  return check_slow_upload(30, kMiB, {.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate}, 2);
}

SIMULATION_TEST_F(Overload, WriterOutlastsARestartAfterALongWait) {
  co_await start_cluster({.storage_count = 1});
  simulator.get_network().set_send_rate("test", 600'000, SimulatedNetwork::Queueing::kFair);
  TaskGroup puts;
  puts.spawn(put_files_at_once(60, kMiB, kOneMirror));
  co_await sleep_for(80s);
  cluster->get_host("storage-0").crash();
  co_await sleep_for(10s);
  cluster->start_node("storage-0");
  co_await puts.join();
  co_await expect_contents(files);
}

// Each attempt makes progress, and none can finish between two restarts.
SIMULATION_TEST_F(Overload, WriterFailsIfEachPutFailsAfterProgress) {
  co_await start_cluster({.storage_count = 1});
  simulator.get_network().set_send_rate("test", 50'000, SimulatedNetwork::Queueing::kFair);
  TaskGroup restarts;
  restarts.spawn(restart_server_repeatedly(20s));
  const PutOptions options{.policy = kOneMirror};
  const Bytes contents = Bytes::copy_from(make_random_bytes(kChunkSize));
  const auto result = co_await with_timeout(10min, client->put_file({}, "file", contents, options));
  EXPECT_TRUE(result.has_value()) << "put_file has not returned";
  EXPECT_FALSE(result.has_value() && result->has_value());
}

SIMULATION_TEST_F(Overload, WriterWaitsForBusyDisks) {
  co_await start_cluster({.storage_count = 1, .targets_per_server = 2});
  CO_ASSERT_OK(co_await cluster->wait_until_ready(120s, 2));
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {4s, 4s}});
  const TimePoint start_time = get_time();
  co_await put_files_at_once(240, kMiB, kOneMirror);
  EXPECT_GT(get_time() - start_time, kLongTransferTime);
}

SIMULATION_TEST_F(Overload, ReaderWaitsForTheLinkOfItsServer) {
  co_await start_cluster({.storage_count = 1});
  co_await put_files_at_once(4, kChunkSize, kOneMirror);
  simulator.get_network().set_send_rate("storage-0", 200'000, SimulatedNetwork::Queueing::kFair);
  TaskGroup reads;
  for (const TestFile& file : files) reads.spawn(expect_contents(file));
  co_await reads.join();
}

SIMULATION_TEST_F(Overload, ResyncWaitsForTheLinksOfItsServers) {
  co_await start_cluster({.storage_count = 2});
  for (const char* name : {"storage-0", "storage-1"}) {
    simulator.get_network().set_send_rate(name, kChunkSize / (kLongTransferTime / 1s),
                                          SimulatedNetwork::Queueing::kFair);
  }
  const TestFile file = co_await put_file("file", kChunkSize, kOneMirror);
  CO_ASSERT_OK(co_await add_mirror(file));
  EXPECT_EQ(co_await wait_for_resync(10 * kLongTransferTime), WaitOutcome::kProtected);
}

SIMULATION_TEST_F(Overload, MetadataCallsWaitBehindEarlierOnes) {
  constexpr size_t kCallCount = 1500;
  co_await start_cluster({.storage_count = 1, .shard_count = 1});
  simulator.get_network().set_send_rate("test", 50'000, SimulatedNetwork::Queueing::kFair);
  const TimePoint start_time = get_time();
  std::vector<Task<Result<InodeReply>>> calls;
  calls.reserve(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    calls.push_back(
        client->get_namespace().make_symlink({}, kRootInode, std::to_string(index), std::string(4000, 'x')));
  }
  for (const Result<InodeReply>& reply : co_await when_all(std::move(calls))) CO_ASSERT_OK(reply);
  EXPECT_GT(get_time() - start_time, kLongTransferTime);
}

}  // namespace
}  // namespace ridge
