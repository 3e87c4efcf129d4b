// What depends on the media and the space of pools. tests/simulation/cluster/placement_check.cc covers
// placement.

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "backup/create.h"
#include "client/client.h"
#include "layout/pools.h"
#include "storage/space_budget.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kPoolSize = 4;

// The default pool, storage-0 to storage-3, has rotating disks.
class Pools {
 protected:
  Task<> start(uint64_t disk_capacity_bytes = kGiB, uint64_t disk_index_bytes = 0) {
    cluster.emplace(get_simulator(),
                    SimulatedClusterOptions{.meta_count = 1,
                                            .storage_count = 2 * kPoolSize,
                                            .meta = {.root = {.default_pool_name = "disk"}},
                                            .target = {.capacity_bytes = kGiB, .cache_bytes = 0}});
    for (uint32_t index = 0; index < 2 * kPoolSize; ++index) {
      StorageServerOptions& options = cluster->get_storage_options(fmt::format("storage-{}", index));
      const bool is_rotational = index < kPoolSize;
      options.pool_name = is_rotational ? "disk" : "flash";
      options.targets.front().is_rotational = is_rotational;
      if (!is_rotational) continue;
      options.targets.front().capacity_bytes = disk_capacity_bytes;
      options.targets.front().max_index_bytes = disk_index_bytes;
    }
    CO_ASSERT_OK(co_await cluster->start());
    CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster->get_connection_options()}));
  }

  Task<Result<Attributes>> write_file(std::string name, Policy policy) {
    return client->put_file({}, Link{kRootInode, std::move(name)}, ByteChain(contents), {.policy = policy});
  }

  // Calls `add_file`, which needs four blobs on the disks, during a pause until it fails. Ten times the index
  // limit would suffice for fewer than kMaxFileCount files.
  Task<> test_index_reservation(std::function<Task<Status>(std::string)> add_file) {
    constexpr uint64_t kEntryLimit = storage::kMinIndexSize / 35;
    constexpr uint64_t kMaxFileCount = 12 * kEntryLimit;
    co_await start(kGiB, storage::kMinIndexSize);
    co_await sleep_for(5s);
    CO_ASSERT_OK(co_await set_resync_paused(client->get_connection(), true));
    Status status;
    uint64_t file_count = 0;
    for (; status && file_count < kMaxFileCount; co_await sleep_for(10ms))
      status = co_await add_file(std::to_string(file_count++));
    EXPECT_ERROR(status, ErrorCode::kNoSpace);
    EXPECT_GT(file_count, kEntryLimit);
    CO_ASSERT_OK(co_await set_resync_paused(client->get_connection(), false));
    CO_ASSERT_ASSIGN(const WaitResult wait, co_await wait_for_resync(client->get_connection()));
    EXPECT_EQ(wait.outcome, WaitOutcome::kProtected);
  }

  Task<Status> write_tiny_file(std::string name) {
    const Policy policy{.data_mirror_count = 5,
                        .pool_ids = {flash, kDefaultPool, kDefaultPool, kDefaultPool, kDefaultPool}};
    RIDGE_CO_TRY(
        co_await client->put_file({}, Link{kRootInode, name}, contents.slice(0, 10), {.policy = policy}));
    co_return {};
  }

  Task<Status> extend_tiny_file(std::string name) {
    const Policy policy{.pool_ids = {flash}};
    RIDGE_CO_ASSIGN(
        const Attributes file,
        co_await client->put_file({}, Link{kRootInode, name}, contents.slice(0, 10), {.policy = policy}));
    FileAdmin admin(client->get_shard_caller(), {});
    RIDGE_CO_TRY(co_await admin.extend_mirrors(file.inode_id, {.count = 4, .pool_id = kDefaultPool}));
    co_return {};
  }

  const PoolId flash = derive_pool_id("flash");
  const Bytes contents = Bytes::take_string(std::string(200'000, 'x'));
  std::optional<SimulatedCluster> cluster;
  std::unique_ptr<Client> client;
};

SIMULATION_TEST_F(Pools, ReadsPreferFlash) {
  co_await start();
  CO_ASSERT_OK(co_await write_file("a", {.data_mirror_count = 2, .pool_ids = {kDefaultPool, flash}}));
  CO_ASSERT_OK(co_await wait_for_resync(client->get_connection()));
  // This is too short for a hedged read.
  constexpr Duration kSeekTime = 10ms;
  for (uint32_t index = 0; index < kPoolSize; ++index)
    cluster->get_host(fmt::format("storage-{}", index))
        .get_disk()
        .set_conditions({.latency = {kSeekTime, kSeekTime}});
  const TimePoint start_time = get_time();
  CO_ASSERT_ASSIGN(const FileContents file, co_await client->get_file({}, "/a"));
  EXPECT_LT(get_time() - start_time, kSeekTime);
  EXPECT_TRUE(file.data.to_string() == contents.view());
}

SIMULATION_TEST_F(Pools, ChangeLogStaysOnFlash) {
  co_await start();
  const Policy policy{.data_mirror_count = 2, .pool_ids = {flash}};
  CO_ASSERT_ASSIGN(const Attributes file, co_await write_file("a", policy));
  CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
  CO_ASSERT_OK(co_await create_backup(client->get_connection(), "/backups/first"));
  FileAdmin admin(client->get_shard_caller(), {});
  CO_ASSERT_OK(co_await admin.convert_mirrors(file.inode_id, {.geometry = {2, 1}, .pool_ids = {flash}}));
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(client->get_connection()));
  uint64_t blob_count = 0;
  for (const TargetReport& report : view.targets) {
    if (view.map.find_target(report.id)->is_rotational) EXPECT_EQ(report.status.blob_count, 0U);
    blob_count += report.status.blob_count;
  }
  EXPECT_GT(blob_count, 3U);
}

SIMULATION_TEST_F(Pools, SpaceForADelayedMirrorIsReservedInItsPool) {
  co_await start(8 * kMiB);
  CO_ASSERT_OK(co_await set_resync_paused(client->get_connection(), true));
  Result<Attributes> result = Attributes();
  int file_count = 0;
  for (; result && file_count < 400; co_await sleep_for(100ms))
    result = co_await write_file(std::to_string(file_count++),
                                 {.data_mirror_count = 2, .pool_ids = {flash, kDefaultPool}});
  EXPECT_ERROR(result, ErrorCode::kNoSpace);
  EXPECT_GT(file_count, 80);
  EXPECT_EQ(find_pool(*client->get_connection().get_map(), flash)->reserved_bytes, 0U);
  EXPECT_OK(co_await write_file("flash", {.data_mirror_count = 2, .pool_ids = {flash}}));
  CO_ASSERT_OK(co_await set_resync_paused(client->get_connection(), false));
  CO_ASSERT_ASSIGN(const WaitResult wait, co_await wait_for_resync(client->get_connection()));
  EXPECT_EQ(wait.outcome, WaitOutcome::kProtected);
}

SIMULATION_TEST_F(Pools, IndexEntriesAreReservedForWrites) {
  return test_index_reservation([this](std::string name) { return write_tiny_file(std::move(name)); });
}

SIMULATION_TEST_F(Pools, IndexEntriesAreReservedForNewMirrors) {
  return test_index_reservation([this](std::string name) { return extend_tiny_file(std::move(name)); });
}

}  // namespace
}  // namespace ridge
