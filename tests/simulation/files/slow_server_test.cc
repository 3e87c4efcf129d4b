// One slow, hung or paused storage server must not hold up changes that other servers can take. The times are
// virtual.

#include <spdlog/spdlog.h>

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class SlowServer : public FileCluster {
 protected:
  // Overwrites and extends the file often enough for merges, which read from the slow server.
  Task<> change_file(TestFile& file) {
    for (uint64_t index = 0; index < 40; ++index) {
      const TimePoint start_time = get_time();
      co_await write_range(file, index % 2 == 0 ? index * 1000 : file.contents.size(), 20'000);
      const TimePoint saved_time = get_time();
      CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
      max_save_time = std::max(max_save_time, saved_time - start_time);
      max_resync_time = std::max(max_resync_time, get_time() - saved_time);
    }
  }

  Task<> run_with_fault(std::function<void(SimulatedHost&)> start_fault) {
    SimulatedClusterOptions options{.storage_count = 8};
    options.target.cache_bytes = 0;
    co_await start_cluster(options);
    std::vector<TestFile> files;
    for (Policy policy : {kThreeMirrors, Policy{.geometry = {4, 2}}}) {
      for (const SyncMode sync_mode :
           {SyncMode::kDelayed, SyncMode::kImmediate, SyncMode::kDelayed, SyncMode::kImmediate}) {
        policy.sync_mode = sync_mode;
        files.push_back(co_await put_protected_file(fmt::format("file-{}", files.size()), 100'000, policy));
      }
    }
    start_fault(cluster->get_host(co_await get_server(files.front(), 1)));
    TaskGroup writers;
    for (TestFile& file : files) writers.spawn(change_file(file));
    co_await writers.join();
    spdlog::info("longest save: {} s; longest resync: {} s", to_seconds(max_save_time),
                 to_seconds(max_resync_time));
    EXPECT_LE(to_seconds(max_save_time), 1);
    EXPECT_LE(to_seconds(max_resync_time), 1);
    co_await expect_contents(files);
  }

  Duration max_save_time{};
  Duration max_resync_time{};
};

SIMULATION_TEST_F(SlowServer, PausedServerHoldsNoChange) {
  co_await run_with_fault([](SimulatedHost& host) { host.pause(); });
}

SIMULATION_TEST_F(SlowServer, SlowDiskHoldsNoChange) {
  co_await run_with_fault([](SimulatedHost& host) { host.get_disk().set_conditions({.latency = {1s, 2s}}); });
}

SIMULATION_TEST_F(SlowServer, HungDiskHoldsNoChange) {
  co_await run_with_fault([](SimulatedHost& host) { host.get_disk().set_conditions({.latency = {1h, 1h}}); });
}

SIMULATION_TEST_F(SlowServer, PausedServerHoldsNoWaitForFilesThatSurviveWithoutIt) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 1000, kThreeMirrors);
  cluster->get_host(co_await get_server(file, 1)).pause();
  const TimePoint start_time = get_time();
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  FileAdmin new_admin(client->get_shard_caller(), {});
  EXPECT_EQ((co_await new_admin.wait_for_resync(file.id)).value(), WaitOutcome::kProtected);
  EXPECT_LT(get_time() - start_time, 1s);
}

SIMULATION_TEST_F(SlowServer, WaitAsksAgainForAServerThatItsFilesNeed) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  SimulatedHost& host = cluster->get_host(co_await get_server(file, 1));
  host.pause();
  FileAdmin new_admin(client->get_shard_caller(), {});
  std::optional<WaitOutcome> cluster_outcome;
  std::optional<Result<WaitOutcome>> file_outcome;
  TaskGroup waits;
  waits.spawn(store_result(wait_for_resync(), cluster_outcome));
  waits.spawn(store_result(new_admin.wait_for_resync(file.id), file_outcome));
  co_await sleep_for(1500ms);
  EXPECT_EQ(waits.size(), 2);
  host.resume();
  co_await waits.join();
  EXPECT_EQ(cluster_outcome, WaitOutcome::kProtected);
  EXPECT_EQ(file_outcome->value(), WaitOutcome::kProtected);
}

SIMULATION_TEST_F(SlowServer, RepairHoldsNoRequestOnSlowDisks) {
  co_await start_cluster({.storage_count = 3, .target = {.capacity_bytes = kGiB, .cache_bytes = 0}});
  std::vector<TestFile> files = co_await put_files(60, 200'000, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.bytes_per_second = kMiB});
  co_await destroy_server("storage-0");
  for (TestFile& file : files) {
    const TimePoint start_time = get_time();
    co_await write_range(file, 0, 1000);
    const TimePoint saved_time = get_time();
    co_await expect_contents(file);
    EXPECT_LT(std::max(saved_time - start_time, get_time() - saved_time), 1s);
  }
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
}

}  // namespace
}  // namespace ridge
