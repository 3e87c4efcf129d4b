// A backup of format version 1 or 2 has no usage counters, so its shards count their inodes during the
// replay.

#include "meta/records.h"
#include "replica/write_list.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

struct UncountedUsage : RestoreTest {
  UncountedUsage()
      : RestoreTest({.meta_count = 1, .storage_count = 1, .thread_count = 1, .shard_count = 1}) {}

  Task<> create_symlinks(int first_index, int count) {
    for (int index = first_index; index < first_index + count; ++index)
      CO_ASSERT_OK(co_await client->get_namespace().make_symlink({}, kRootInode, std::to_string(index), "a"));
  }

  static Task<> copy_keys(BackupWriter& writer, ShardId shard_id, Bytes write_list) {
    std::string kept_writes;
    EXPECT_OK(
        visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
          if (shard_id == kRootShard || !key.starts_with(make_key(KeyPrefix::kUsage)))
            append_write(kept_writes, key, value);
        }));
    EXPECT_OK(co_await writer.write_keys(shard_id, Bytes::copy_from(kept_writes)));
  }

  static Task<> copy_backup_without_counters(std::string source_path, std::string destination_path) {
    CO_ASSERT_ASSIGN(const BackupSummary summary, co_await read_backup(source_path));
    CO_ASSERT_ASSIGN(BackupWriter writer, co_await BackupWriter::create(destination_path));
    CO_ASSERT_OK(co_await writer.write_header(summary.header));
    CO_ASSERT_OK(co_await read_backup(source_path, std::bind_front(copy_keys, std::ref(writer))));
    CO_ASSERT_OK(co_await writer.finish());
  }
};

SIMULATION_TEST_F(UncountedUsage, CountThatOutlastsTheReplayIsExact) {
  co_await start_cluster();
  TaskGroup creations;
  for (int index = 0; index < 200; ++index) creations.spawn(create_symlinks(index * 500, 500));
  co_await creations.join();
  co_await back_up("/backups/1");
  co_await copy_backup_without_counters("/backups/1", "/backups/2");
  // The count takes almost no simulated time, so the replay must be as fast.
  get_simulator().get_network().set_latency({0us, 0us});
  for (const char* name : {"meta-0", "storage-0"})
    cluster.get_host(name).get_disk().set_conditions({.latency = {0us, 0us}});
  co_await restore({"/backups/2"});
  co_await expect_consistency();
}

}  // namespace
}  // namespace ridge
