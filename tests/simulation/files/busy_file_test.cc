// Files that are saved more often than one resync takes.

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr std::array kRecordOffsets{uint64_t{0}, kChunkSize, 2 * kChunkSize};

std::string make_record(Generation generation) { return fmt::format("{:0100}", generation); }

class BusyFile : public FileCluster {
 protected:
  // Each save writes its generation to three chunks of the empty file.
  Task<> save_continuously(Client& writer, std::string name) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await writer.open_file({}, Link{kRootInode, name}, O_WRONLY));
    for (save_times = {get_time()}; !is_stopping; save_times.push_back(get_time())) {
      for (const uint64_t offset : kRecordOffsets)
        CO_ASSERT_OK(co_await handle.write(offset, Bytes::take_string(make_record(save_times.size()))));
      CO_ASSERT_OK(co_await handle.sync());
    }
  }

  void set_disk_latency(Duration latency) {
    for (const std::string& name : cluster->get_storage_names())
      cluster->get_host(name).get_disk().set_conditions({.latency = {latency, latency}});
  }

  Task<> slow_down_disks_later() {
    co_await sleep_for(50ms);
    set_disk_latency(kMaxWriteHoldTime);
  }

  // A hole needs no storage server, so only a hold delays it.
  Task<> slow_down_disks_during_holds(std::string name) {
    const std::unique_ptr<Client> writer = co_await connect_client();
    CO_ASSERT_ASSIGN(OpenFile handle, co_await writer->open_file({}, Link{kRootInode, name}, O_WRONLY));
    for (uint64_t offset = 1000; !is_stopping; ++offset) {
      set_disk_latency(200ms);
      co_await sleep_for(50ms);
      TaskGroup timer;
      timer.spawn(slow_down_disks_later());
      CO_ASSERT_OK(co_await handle.punch_hole({offset, offset + 1}));
    }
  }

  Task<> request_hold(const TestFile& file, Duration delay) {
    co_await sleep_for(delay);
    EXPECT_ERROR(co_await admin->change_mirrors(file.id, {.action = MirrorAction::kDelete,
                                                          .mirror_id = MirrorId{2},
                                                          .should_require_synchronized = true,
                                                          .write_hold_time = kMaxWriteHoldTime}),
                 ErrorCode::kConflict);
  }

  std::vector<TimePoint> save_times;  // By generation.
  bool is_stopping = false;
};

SIMULATION_TEST_F(BusyFile, RestoreGoesBackOnlyAFewSeconds) {
  co_await start_cluster({.storage_count = 6});
  for (const Policy& policy : {kTwoMirrors, kParityPolicy}) {
    const TestFile file = co_await put_file("file", 0, policy);
    co_await set_paused(false);
    is_stopping = false;
    TaskGroup writer;
    writer.spawn(save_continuously(*client, file.name));
    co_await sleep_for(12s);
    co_await set_paused(true);
    co_await sleep_for(100ms);
    is_stopping = true;
    co_await writer.join();

    const std::optional<RetainedSnapshot> snapshot =
        (co_await describe_layout(file)).layout.retained_snapshot;
    CO_ASSERT_TRUE(snapshot);
    EXPECT_LT(save_times.back() - save_times.at(snapshot->generation), FileOptions().max_deferral + 1s);
    co_await destroy_server(co_await get_server(file, 1));
    CO_ASSERT_OK(co_await admin->restore_file(file.id));
    for (const uint64_t offset : kRecordOffsets) {
      CO_ASSERT_ASSIGN(const FileContents contents,
                       co_await client->get_file({}, Link{kRootInode, file.name}, {offset, offset + 100}));
      EXPECT_EQ(contents.data.to_string(), make_record(snapshot->generation));
    }
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    co_await expect_clean_check();
    co_await remove_file(file);
  }
}

SIMULATION_TEST_F(BusyFile, ConversionEndsAlthoughEachResyncTakesSeconds) {
  co_await start_cluster({.storage_count = 6});
  const TestFile file = co_await put_file("file", 0, kParityPolicy);
  TaskGroup writers;
  std::vector<std::unique_ptr<Client>> clients(4);
  for (auto& writer : clients) writer = co_await connect_client();
  for (const auto& writer : clients) writers.spawn(save_continuously(*writer, file.name));
  co_await sleep_for(100ms);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {1200ms, 1500ms}});
  EXPECT_OK(co_await admin->convert_mirrors(file.id, {.geometry = {3, 1}}));
  is_stopping = true;
  co_await writers.join();
  EXPECT_EQ((co_await describe_layout(file)).layout.mirrors.size(), 2);
}

SIMULATION_TEST_F(BusyFile, ConversionWaitsForAChunkThatOutlastsTheRequestTimeout) {
  co_await start_cluster({.storage_count = 6});
  const TestFile file = co_await put_file("file", 0, kParityPolicy);
  TaskGroup tasks;
  std::vector<std::unique_ptr<Client>> clients(8);
  for (auto& writer : clients) writer = co_await connect_client();
  for (const auto& writer : clients) tasks.spawn(save_continuously(*writer, file.name));
  co_await sleep_for(100ms);
  set_disk_latency(5s);
  std::optional<Result<bool>> result;
  tasks.spawn(store_result(admin->convert_mirrors(file.id, {.geometry = {3, 1}}), result));
  co_await sleep_for(2 * ConnectionOptions().shard_timeout);
  is_stopping = true;
  co_await tasks.join();
  EXPECT_OK(*result);
  EXPECT_EQ((co_await describe_layout(file)).layout.mirrors.size(), 2);
}

SIMULATION_TEST_F(BusyFile, HoldsOfSeveralConversionsFailNoSave) {
  co_await start_cluster({.storage_count = 6});
  const TestFile file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  co_await set_paused(true);
  CO_ASSERT_OK(co_await add_mirror(file));
  set_disk_latency(2 * kMaxWriteHoldTime);
  for (const uint32_t mirror_id : {1, 2})
    cluster->get_host(co_await get_server(file, mirror_id)).get_disk().set_conditions({});
  TaskGroup holds;
  for (int index = 0; index < 8; ++index) holds.spawn(request_hold(file, index * kMaxWriteHoldTime / 2));
  for (uint64_t offset = 0; holds.size() > 0; ++offset, co_await sleep_for(1s))
    CO_ASSERT_OK(co_await handle.punch_hole({offset, offset + 1}));
}

SIMULATION_TEST_F(BusyFile, ConversionFailsIfEachResyncOutlastsTheLongestHold) {
  write_shape.resync_buffer_bytes = 0;
  co_await start_cluster({.meta_count = 1, .storage_count = 6});
  const TestFile file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  TaskGroup writers;
  std::vector<std::unique_ptr<Client>> clients(4);
  for (auto& writer : clients) writer = co_await connect_client();
  writers.spawn(slow_down_disks_during_holds(file.name));
  for (const auto& writer : clients) writers.spawn(save_continuously(*writer, file.name));
  const Result<bool> result = co_await admin->convert_mirrors(file.id, kParityPolicy);
  is_stopping = true;
  co_await writers.join();
  CO_ASSERT_TRUE(result.has_error());
  EXPECT_EQ(result.error().code, ErrorCode::kRefused);
  EXPECT_THAT(result.error().message, testing::HasSubstr("faster than resync"));
  EXPECT_EQ((co_await describe_layout(file)).layout.mirrors.size(), 2);
}

}  // namespace
}  // namespace ridge
