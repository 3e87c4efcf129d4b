// A file that is open after O_TRUNC retains its earlier contents until the close, and no longer.

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class TruncatedFile : public FileCluster {
 protected:
  Task<Result<OpenFile>> open_and_save() {
    RIDGE_CO_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY | O_TRUNC));
    RIDGE_CO_TRY(co_await handle.write(0, Bytes::copy_from("first part")));
    RIDGE_CO_TRY(co_await handle.sync());
    co_return handle;
  }

  // Loses a save of `handle`, and expects a restore to return `file.contents`.
  Task<> expect_restorable(OpenFile& handle) {
    co_await set_paused(true);
    CO_ASSERT_OK(co_await handle.write(100, Bytes::copy_from("second part")));
    CO_ASSERT_OK(co_await handle.sync());
    CO_ASSERT_ASSIGN(const InodeReply reply,
                     co_await client->get_namespace().lookup({}, kRootInode, file.name,
                                                             {.access = kReadAccess, .chunk_limit = 1}));
    const TargetId target_id = get_current_copy(reply.chunks.at(0)).layers.back().units.front().target_id;
    co_await destroy_server(get_server_name(*get_connection().get_map(), target_id));
    CO_ASSERT_OK(co_await admin->restore_file(file.id));
    co_await expect_contents(file);
  }

  Task<> test_conversion(Policy old_policy, Policy new_policy) {
    co_await start_cluster({.storage_count = 8});
    file = co_await put_protected_file("file", 100'000, old_policy);
    CO_ASSERT_ASSIGN(OpenFile handle, co_await open_and_save());
    EXPECT_OK(co_await admin->convert_mirrors(file.id, kOneMirror, {.is_dry_run = true}));
    EXPECT_ERROR(co_await admin->convert_mirrors(file.id, new_policy, {.is_dry_run = true}),
                 ErrorCode::kRefused);
    EXPECT_ERROR(co_await admin->convert_mirrors(file.id, new_policy), ErrorCode::kRefused);
    EXPECT_EQ(get_mirror_set((co_await describe_layout(file)).layout),
              get_mirror_set(make_file_layout(old_policy)));
    co_await expect_restorable(handle);
  }

  Task<> rewrite_continuously() {
    while (true) {
      CO_ASSERT_ASSIGN(OpenFile handle, co_await open_and_save());
      co_await sleep_for(500ms);
      CO_ASSERT_OK(co_await handle.close());
    }
  }

  static Task<> resize_continuously(OpenFile& handle) {
    for (uint64_t count = 0;; co_await sleep_for(500ms))
      CO_ASSERT_OK(co_await handle.truncate(100 + ++count % 2));
  }

  TestFile file;
};

SIMULATION_TEST_F(TruncatedFile, ConversionKeepsTheEarlierContents) {
  return test_conversion(kParityPolicy, {.geometry = {3, 1}});
}

SIMULATION_TEST_F(TruncatedFile, ConversionKeepsTheParityOfTheEarlierContents) {
  return test_conversion(kParityPolicy, kTwoMirrors);
}

SIMULATION_TEST_F(TruncatedFile, ConversionKeepsTheSecondCopyOfTheEarlierContents) {
  return test_conversion(kTwoMirrors, kParityPolicy);
}

SIMULATION_TEST_F(TruncatedFile, ConversionEndsBetweenTwoRewrites) {
  co_await start_cluster({.storage_count = 8});
  file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  TaskGroup writer;
  writer.spawn(rewrite_continuously());
  co_await sleep_for(100ms);
  EXPECT_OK(co_await admin->convert_mirrors(file.id, kParityPolicy));
}

SIMULATION_TEST_F(TruncatedFile, LastMirrorWithTheEarlierContentsStaysUntilTheClose) {
  co_await start_cluster({.storage_count = 8});
  file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await open_and_save());
  CO_ASSERT_OK(co_await add_mirror(file));
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  EXPECT_OK(co_await delete_mirror(file, 1));
  EXPECT_ERROR(co_await split_mirror(file, 2, "split"), ErrorCode::kRefused);
  EXPECT_ERROR(co_await delete_mirror(file, 2), ErrorCode::kRefused);
  CO_ASSERT_OK(co_await handle.close());
  EXPECT_OK(co_await delete_mirror(file, 2));
}

SIMULATION_TEST_F(TruncatedFile, FailedCloseLetsLaterContentsBeRetained) {
  co_await start_cluster({.storage_count = 4, .target = {.capacity_bytes = 4 * kMiB}});
  file = co_await put_protected_file("file", 1000, kTwoMirrors);
  {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await open_and_save());
    CO_ASSERT_OK(co_await handle.write(0, Bytes::take_string(make_random_bytes(5 * kMiB))));
    EXPECT_ERROR(co_await handle.close(), ErrorCode::kNoSpace);
  }
  co_await overwrite_file(file, 1000);
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
  co_await expect_restorable(handle);
}

// Each truncation looks like a new open to the command, so only its bound on holds without progress ends it.
SIMULATION_TEST_F(TruncatedFile, ConversionGivesUpWithoutProgress) {
  co_await start_cluster({.meta_count = 1, .storage_count = 4});
  file = co_await put_protected_file("file", 1000, kTwoMirrors);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await open_and_save());
  TaskGroup writer;
  writer.spawn(resize_continuously(handle));
  EXPECT_ERROR(co_await admin->convert_mirrors(file.id, kParityPolicy), ErrorCode::kRefused);
}

}  // namespace
}  // namespace ridge
