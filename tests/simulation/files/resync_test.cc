#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class Resync : public FileCluster {
 protected:
  Task<> patch_until_stopped(TestFile& file, uint64_t& commit_count) {
    for (; !is_stopped; ++commit_count) {
      co_await write_range(file, get_runtime().get_random()() % (file.contents.size() - 100), 100);
    }
  }

  Task<> rewrite_slowly(TestFile& file) {
    for (;; co_await sleep_for(50ms)) co_await write_range(file, 0, 100);
  }

  bool is_stopped = false;
};

SIMULATION_TEST_F(Resync, ProtectsABacklogLargerThanItsJobTable) {
  co_await start_cluster({.storage_count = 6, .meta = {.files = {.max_job_count = 16, .max_task_count = 8}}});
  co_await set_paused(true);
  const std::vector<TestFile> mirrored = co_await put_files(2500, 300, kTwoMirrors);
  const std::vector<TestFile> striped = co_await put_files(20, 300'000, kParityPolicy, "striped");
  EXPECT_EQ((co_await get_status()).counts.stale_file_count, 2520);
  EXPECT_EQ(co_await wait_for_resync(10s), WaitOutcome::kPending);

  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const ShardStatus status = co_await get_status();
  EXPECT_EQ(status.counts.stale_file_count, 0);
  EXPECT_EQ(status.counts.unprotected_file_count, 0);
  EXPECT_EQ(status.counts.logical_bytes, 2500 * 300 + 20 * 300'000);
  EXPECT_EQ(status.counts.stored_bytes, 2500 * 600 + 20 * 450'000);
  EXPECT_EQ(status.statistics.completed_task_count, 2520);
  EXPECT_GE(get_quantile(status.statistics.exposure, 0.01), 10s);
  co_await expect_clean_check();
  cluster->wipe_node(co_await get_server(striped[0], 1));
  co_await expect_contents(mirrored);
  co_await expect_contents(striped);
}

SIMULATION_TEST_F(Resync, PauseAndQueueSurviveALeaderChange) {
  co_await start_cluster();
  co_await set_paused(true);
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  co_await restart_leader();
  co_await sleep_for(30s);
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
  co_await set_paused(false);
  co_await sleep_for(5s);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
}

SIMULATION_TEST_F(Resync, NothingCommitsAfterAPauseReturns) {
  co_await start_cluster();
  for (const std::string& name : cluster->get_storage_names()) {
    cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 300ms}});
  }
  const std::vector<TestFile> files = co_await put_files(50, 1000, kTwoMirrors);
  co_await set_paused(true);
  const uint64_t stale_count = (co_await get_counters()).counts.stale_file_count;
  CO_ASSERT_GT(stale_count, 0U);
  co_await sleep_for(30s);
  EXPECT_EQ((co_await get_status()).counts.stale_file_count, stale_count);
  // The discarded results are deleted.
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 100 - stale_count);
}

SIMULATION_TEST_F(Resync, WaitReturnsWhileWritersContinue) {
  co_await start_cluster();
  TestFile file = co_await put_protected_file("hot", 100'000, kTwoMirrors);
  uint64_t commit_count = 0;
  TaskGroup writer;
  writer.spawn(patch_until_stopped(file, commit_count));
  for (const bool is_for_one_file : {false, true}) {
    co_await sleep_for(1s);
    const Generation generation = (co_await describe_layout(file)).layout.data_generation;
    const WaitOutcome outcome =
        is_for_one_file ? (co_await admin->wait_for_resync(file.id)).value() : co_await wait_for_resync();
    EXPECT_EQ(outcome, WaitOutcome::kProtected);
    EXPECT_GE((co_await describe_layout(file)).layout.mirrors[1].generation, generation);
  }
  is_stopped = true;
  co_await writer.join();
  EXPECT_LT((co_await get_status()).statistics.completed_task_count, commit_count / 10);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Resync, AHotFileProgressesAfterTheWallClockIsSetBack) {
  co_await start_cluster();
  TestFile file = co_await put_protected_file("hot", 100'000, kTwoMirrors);
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_clock().jump_wall_time(-1h);
  TaskGroup writer;
  writer.spawn(rewrite_slowly(file));
  co_await sleep_for(1s);
  const Generation generation = (co_await describe_layout(file)).layout.data_generation;
  co_await sleep_for(8s);
  EXPECT_GE((co_await describe_layout(file)).layout.mirrors[1].generation, generation);
}

SIMULATION_TEST_F(Resync, AChunkThatIsBeingFilledIsFoldedOnce) {
  write_shape.resync_buffer_bytes = 0;
  co_await start_cluster();
  TestFile file = co_await put_file("shared", 0, kParityPolicy);
  constexpr uint64_t kRecordSize = 50'000;
  for (const uint64_t record : {19, 3, 7, 0, 11, 15, 1, 5, 9, 13, 17, 2, 4, 6, 8, 10, 12, 14, 16, 18}) {
    co_await write_range(file, record * kRecordSize, kRecordSize);
    co_await sleep_for(100ms);
  }
  co_await sleep_for(5s);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
  EXPECT_EQ((co_await get_status()).statistics.written_bytes, 30 * kRecordSize);
}

SIMULATION_TEST_F(Resync, ConcurrentPatchesOfALaterChunkSurviveALeaderChange) {
  co_await start_cluster();
  co_await set_paused(true);
  TestFile file = co_await put_file("shared", 0, kTwoMirrors);
  const std::string records = make_random_bytes(40 * kKiB);
  file.contents = std::string(kChunkSize, 0) + records;
  std::vector<std::unique_ptr<Client>> writers;
  std::vector<OpenFile> handles;
  for (uint64_t offset = 0; offset < records.size(); offset += kKiB) {
    writers.push_back(co_await connect_client());
    handles.push_back((co_await writers.back()->open_file({}, file.name, O_WRONLY)).value());
    CO_ASSERT_OK(
        co_await handles.back().write(kChunkSize + offset, Bytes::copy_from(records.substr(offset, kKiB))));
  }
  std::vector<Task<Status>> closes;
  closes.reserve(handles.size());
  for (OpenFile& handle : handles) closes.push_back(handle.close());
  for (const Status& status : co_await when_all(std::move(closes))) EXPECT_OK(status);
  co_await expect_contents(file);
  co_await expect_clean_check();
  co_await restart_leader();
  co_await expect_contents(file);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Resync, ASparseFileCostsWhatItStores) {
  co_await start_cluster();
  const TestFile file = co_await put_file("sparse", 0, kTwoMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_RDWR));
  for (uint64_t index = 0; index <= 200; ++index) {
    CO_ASSERT_OK(co_await handle.write(index * 10 * kTiB / 200, Bytes::copy_from("data")));
  }
  CO_ASSERT_OK(co_await handle.sync());
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const ShardStatus before = co_await get_status();
  EXPECT_EQ(before.counts.stored_bytes, 2 * 201 * 4);

  CO_ASSERT_OK(co_await handle.write(5 * kTiB, Bytes::copy_from("new!")));
  CO_ASSERT_OK(co_await handle.sync());
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_EQ((co_await get_status()).statistics.completed_task_count,
            before.statistics.completed_task_count + 1);

  // More chunks than one transaction visits.
  CO_ASSERT_OK(co_await handle.truncate(2));
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await sleep_for(2s);
  EXPECT_LE((co_await get_status()).counts.stored_bytes, 8);
  EXPECT_EQ((co_await read_mirror(file, 2)).value(), "da");
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Resync, WaitReportsAnUnplaceableFileWhileItIsBeingWritten) {
  co_await start_cluster({.storage_count = 3});
  co_await destroy_server("storage-2");
  TestFile file = co_await put_file("hot", 100'000, kTwoMirrors);
  co_await change_server("storage-1", ServerAction::kDrain);
  uint64_t commit_count = 0;
  TaskGroup writer;
  writer.spawn(patch_until_stopped(file, commit_count));
  co_await sleep_for(100ms);
  EXPECT_EQ(co_await wait_for_resync(3s), WaitOutcome::kUnplaceable);
}

SIMULATION_TEST_F(Resync, AnUnplaceableFileFinishesWithoutANewWrite) {
  co_await start_cluster({.storage_count = 3});
  cluster->get_host("storage-2").kill();
  const TestFile file = co_await put_file("file", 1000, kThreeMirrors);
  // The waits give up only once the server has failed.
  EXPECT_EQ(co_await wait_for_resync(15s), WaitOutcome::kPending);
  EXPECT_EQ((co_await admin->wait_for_resync(file.id, get_time() + 15s)).value(), WaitOutcome::kPending);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kUnplaceable);
  EXPECT_EQ((co_await admin->wait_for_resync(file.id)).value(), WaitOutcome::kUnplaceable);
  EXPECT_ERROR(co_await admin->resync_mirrors(file.id), ErrorCode::kRefused);
  EXPECT_EQ((co_await get_status()).counts.unprotected_file_count, 1);

  const uint64_t failed_count = (co_await get_status()).statistics.failed_task_count;
  co_await sleep_for(20s);
  EXPECT_LT((co_await get_status()).statistics.failed_task_count, failed_count + 10);
  cluster->start_node("storage-2");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await sleep_for(2s);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync in-sync");
}

SIMULATION_TEST_F(Resync, WaitsForASourceThatIsDown) {
  co_await start_cluster();
  co_await set_paused(true);
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  const std::string server = co_await get_server(file, 1);
  cluster->get_host(server).kill();
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(20s), WaitOutcome::kPending);
  EXPECT_EQ((co_await get_status()).counts.retrying_file_count, 1);
  cluster->start_node(server);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
}

SIMULATION_TEST_F(Resync, TheTasksOfAPausedWorkerMove) {
  co_await start_cluster({.storage_count = 6});
  const std::vector<TestFile> files = co_await put_files(30, 1000, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->get_host(co_await get_server(files[0], 1)).pause();
  for (const TestFile& file : files) CO_ASSERT_OK(co_await add_mirror(file));
  EXPECT_EQ(co_await wait_for_resync(30s), WaitOutcome::kProtected);
  EXPECT_EQ(co_await get_states(files[0]), "in-sync in-sync in-sync");
}

SIMULATION_TEST_F(Resync, PatchesStayBoundedWhileResyncIsPaused) {
  co_await start_cluster({.meta = {.files = {.max_layer_count = 8}}});
  TestFile file = co_await put_protected_file("file", 10'000, kTwoMirrors);
  const std::string old_contents = file.contents;
  co_await set_paused(true);
  for (uint64_t index = 0; index < 50; ++index) co_await write_range(file, index * 100, 10);
  const ShardStatus status = co_await get_status();
  EXPECT_GT(status.statistics.throttled_write_count, 0);
  EXPECT_LE(status.counts.blob_count, 9 + 2);
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
  EXPECT_TRUE((co_await read_mirror(file, 2, true)).value() == old_contents);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Resync, WritersGoFirstOnSlowDisksUntilTheQueueIsOld) {
  co_await start_cluster({.meta = {.files = {.resync_share_percent = 35, .max_paced_age = 10s}}});
  for (const std::string& name : cluster->get_storage_names()) {
    cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  }
  const TimePoint start_time = get_time();
  int round = 0;
  for (; get_time() < start_time + 8s; ++round)
    co_await put_files(40, 5000, kTwoMirrors, fmt::format("{}-", round));
  const ShardStatus status = co_await get_counters();
  EXPECT_GT(status.counts.stale_file_count, status.counts.file_count / 2);
  EXPECT_LT(status.counts.stale_file_count, status.counts.file_count * 3 / 4);

  // The age includes the time of the oldest file's task, so single samples vary by several seconds.
  std::vector<Duration> queue_ages;
  for (; get_time() < start_time + 80s; ++round) {
    co_await put_files(40, 5000, kTwoMirrors, fmt::format("{}-", round));
    if (get_time() > start_time + 20s) queue_ages.push_back((co_await get_counters()).oldest_queue_age);
  }
  std::ranges::sort(queue_ages);
  const Duration median_queue_age = queue_ages.at(queue_ages.size() / 2);
  EXPECT_GT(median_queue_age, 10s);
  EXPECT_LT(median_queue_age, 12s);
  EXPECT_LT(queue_ages.back(), 15s);
  co_await sleep_for(3s);
  EXPECT_EQ((co_await get_status()).counts.stale_file_count, 0);
}

SIMULATION_TEST_F(Resync, WritersStoreTinyCopiesAlsoOnSlowDisks) {
  co_await start_cluster();
  for (const std::string& name : cluster->get_storage_names()) {
    cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  }
  for (int round = 0; round < 20; ++round)
    co_await put_files(40, 1000, kTwoMirrors, fmt::format("{}-", round));
  const ShardStatus status = co_await get_counters();
  // The writer learns the state of the disks during the first two rounds.
  EXPECT_LT(status.counts.stale_file_count + status.statistics.completed_task_count, 3 * 40);
}

SIMULATION_TEST_F(Resync, ALongBacklogSlowsWritersUnlessPaused) {
  co_await start_cluster({.meta = {.files = {.max_backlog_file_count = 10}}});
  co_await put_files(100, 100, kTwoMirrors);
  const uint64_t throttled_count = (co_await get_status()).statistics.throttled_write_count;
  EXPECT_GT(throttled_count, 0);
  co_await set_paused(true);
  co_await put_files(100, 100, kTwoMirrors, "paused");
  EXPECT_EQ((co_await get_status()).statistics.throttled_write_count, throttled_count);
}

SIMULATION_TEST_F(Resync, AFailedEncodeLeavesParityStaleUntilItsRetrySucceeds) {
  co_await start_cluster({.storage_count = 4});
  TestFile file = co_await put_protected_file("file", 100'000, {.geometry = {2, 2}});
  co_await set_paused(true);
  co_await overwrite_file(file, 100'000);
  const std::vector<std::string> data_names = (co_await describe_layout(file)).mirrors.at(0).server_names;
  // One of the two parity units is stored, and the other is not.
  const std::string faulty_name = *std::ranges::find_if(
      cluster->get_storage_names(),
      [&](const std::string& name) { return std::ranges::count(data_names, name) == 0; });
  SimulatedHost& faulty_host = cluster->get_host(faulty_name);
  faulty_host.get_disk().set_conditions({.write_error_probability = 1});
  EXPECT_FALSE(co_await admin->resync_mirrors(file.id));
  co_await set_paused(false);
  co_await sleep_for(10s);
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 0);

  faulty_host.kill();
  faulty_host.get_disk().set_conditions({});
  cluster->start_node(faulty_name);
  co_await sleep_for(1min);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
  co_await expect_clean_check();
  for (const std::string& name : data_names) cluster->wipe_node(name);
  co_await expect_contents(file);
}

}  // namespace
}  // namespace ridge
