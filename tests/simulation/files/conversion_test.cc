// `mirror convert` beside other changes of the same file's mirrors.

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class Conversion : public FileCluster {
 protected:
  Task<> convert_file(Policy policy) { EXPECT_OK(co_await admin->convert_mirrors(file.id, policy)); }

  // Returns once the conversion of two mirrors to 2+1 has added its parity mirror.
  Task<> start_conversion(TaskGroup& tasks) {
    co_await start_cluster({.storage_count = 6});
    file = co_await put_protected_file("file", 1'000'000, kTwoMirrors);
    for (const std::string& name : cluster->get_storage_names())
      cluster->get_host(name).get_disk().set_conditions({.latency = {50ms, 50ms}});
    tasks.spawn(convert_file(kParityPolicy));
    while ((co_await describe_layout(file)).mirrors.size() == 2) co_await sleep_for(1ms);
  }

  // Runs the steps of a conversion to kTwoMirrorsWithParity on six servers, and returns the number of files
  // whose fault tolerance has fallen.
  Task<int> count_weakened_files(Policy policy) {
    co_await start_cluster({.storage_count = 6});
    const std::vector<TestFile> files = co_await put_files(100, 400'000, policy);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_await set_paused(true);
    int file_count = 0;
    for (const TestFile& converted_file : files) {
      const uint32_t old_tolerance = (co_await describe_layout(converted_file)).fault_tolerance;
      EXPECT_OK(co_await admin->change_mirrors(converted_file.id, {.count = 2, .geometry = {2, 1}}));
      for (uint32_t mirror_id = 1; mirror_id <= policy.data_mirror_count; ++mirror_id) {
        EXPECT_OK(co_await admin->resync_mirrors(converted_file.id));
        EXPECT_OK(co_await delete_mirror(converted_file, mirror_id));
      }
      file_count += (co_await describe_layout(converted_file)).fault_tolerance < std::min(old_tolerance, 3U);
    }
    co_return file_count;
  }

  TestFile file;
};

SIMULATION_TEST_F(Conversion, KeepsRedundancyBesideTheOppositeConversion) {
  TaskGroup tasks;
  co_await start_conversion(tasks);
  tasks.spawn(convert_file(kTwoMirrors));
  co_await tasks.join();
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Conversion, ReplacesAMirrorThatGetsNosync) {
  TaskGroup tasks;
  co_await start_conversion(tasks);
  CO_ASSERT_OK(co_await set_flags(file, 1, {.is_nosync = true}));
  co_await tasks.join();
  EXPECT_EQ(co_await get_states(file), "no-sync in-sync no-sync in-sync");
}

SIMULATION_TEST_F(Conversion, KeepsParityWithNosync) {
  co_await start_cluster({.storage_count = 8});
  file = co_await put_protected_file("file", 100'000, kParityPolicy);
  CO_ASSERT_OK(co_await set_flags(file, 2, {.is_nosync = true}));
  EXPECT_TRUE(
      (co_await admin->convert_mirrors(file.id, {.geometry = {3, 1}})).has_error_code(ErrorCode::kRefused));
  co_await convert_file(kTwoMirrors);
  EXPECT_EQ(co_await get_states(file), "in-sync no-sync in-sync");
}

SIMULATION_TEST_F(Conversion, RemovesItsMirrorsIfTheyDoNotFit) {
  co_await start_cluster({.storage_count = 3, .target = {.capacity_bytes = 8 * kMiB}});
  file = co_await put_file("file", 5 * kMiB, kOneMirror);
  co_await put_file("other", 5 * kMiB, kOneMirror);
  EXPECT_ERROR(
      co_await admin->convert_mirrors(file.id, {.data_mirror_count = 3, .sync_mode = SyncMode::kImmediate}),
      ErrorCode::kNoSpace);
  EXPECT_EQ(co_await get_states(file), "in-sync");
  EXPECT_EQ((co_await describe_layout(file)).layout.sync_mode, SyncMode::kDelayed);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Conversion, RemovesItsEmptyMirrorsFromALostFile) {
  co_await start_cluster({.storage_count = 8});
  file = co_await put_file("file", 1000, kOneMirror);
  co_await destroy_server(co_await get_server(file, 1));
  EXPECT_ERROR(co_await admin->convert_mirrors(file.id, kTwoMirrorsWithParity), ErrorCode::kDataUnavailable);
  EXPECT_EQ(co_await get_states(file), "in-sync");
}

SIMULATION_TEST_F(Conversion, KeepsItsParityIfAnOldMirrorIsUnreadable) {
  co_await start_cluster({.storage_count = 8});
  file = co_await put_protected_file("file", 1000, kTwoMirrors);
  cluster->get_host(co_await get_server(file, 1)).kill();
  const Result<bool> result = co_await admin->convert_mirrors(file.id, kParityPolicy);
  CO_ASSERT_TRUE(result.has_error());
  EXPECT_THAT(result.error().message, testing::HasSubstr("added mirror 3"));
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync in-sync");
}

// Zero is the `source_mirror_id` of every data mirror.
SIMULATION_TEST_F(Conversion, RemovalOfMirrorZeroIsRefused) {
  co_await start_cluster();
  file = co_await put_protected_file("file", 100'000, kParityPolicy);
  for (const Duration hold_time : {0s, 1s}) {
    EXPECT_ERROR(co_await admin->change_mirrors(file.id, {.action = MirrorAction::kDelete,
                                                          .should_require_synchronized = true,
                                                          .write_hold_time = hold_time}),
                 ErrorCode::kRefused);
  }
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
}

SIMULATION_TEST_F(Conversion, KeepsTheNewMirrorsApartIfTheOldOneUsesEveryDomain) {
  EXPECT_EQ(co_await count_weakened_files({.geometry = {4, 2}}), 0);
}

SIMULATION_TEST_F(Conversion, KeepsTheNewMirrorsApartBesideTwoOldOnes) {
  EXPECT_EQ(co_await count_weakened_files({.data_mirror_count = 2, .geometry = {2, 2}}), 0);
}

SIMULATION_TEST_F(Conversion, DryRunRefusesAParityRemovalThatCannotBePlaced) {
  co_await start_cluster({.storage_count = 3});
  file = co_await put_protected_file("file", 100'000, kTwoMirrorsWithParity);
  for (const bool is_dry_run : {true, false})
    EXPECT_ERROR(co_await admin->convert_mirrors(file.id, kThreeMirrors, {.is_dry_run = is_dry_run}),
                 ErrorCode::kRefused);
}

SIMULATION_TEST_F(Conversion, DryRunRefusesToKeepOnlyAMirrorOnADownServer) {
  co_await start_cluster({.meta = {.root = {.failure_delay = 10h}}});
  file = co_await put_protected_file("file", 1000, kTwoMirrors);
  cluster->get_host(co_await get_server(file, 1)).kill();
  co_await sleep_for(10s);
  for (const bool is_dry_run : {true, false})
    EXPECT_ERROR(co_await admin->convert_mirrors(file.id, kOneMirror, {.is_dry_run = is_dry_run}),
                 ErrorCode::kRefused);
}

}  // namespace
}  // namespace ridge
