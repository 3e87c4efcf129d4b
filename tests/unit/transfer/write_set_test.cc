// The targets that a BlobWriter uses.

#include <map>

#include "base/checksum.h"
#include "support/simulated_cluster.h"
#include "transfer/blob_writer.h"

namespace ridge {
namespace {

class WriteSets : public BlobIdSource {
 protected:
  Task<> start(uint32_t storage_count = 24) {
    cluster.emplace(get_simulator(),
                    SimulatedClusterOptions{.meta_count = 1, .storage_count = storage_count});
    CO_ASSERT_OK(co_await cluster->start());
    writer_.emplace(cluster->get_connection());
  }

  Task<Result<BlobId>> allocate_blob_id() override { co_return BlobId{next_blob_id_++}; }

  Task<> store_stripe(uint64_t size) {
    Layer layer = make_layer_shape(0, {{0, size}}, {4, 2});
    ChunkPlacement placement;
    const TimePoint start_time = get_time();
    CO_ASSERT_OK(co_await writer_->store_units(
        encode_layer(MirrorId{1}, layer, Bytes::take_string(std::string(size, 'x'))), placement, *this, {}));
    max_latency = std::max(max_latency, get_time() - start_time);
    for (const BlobRef& blob : layer.units)
      ++blob_counts[get_server_name(*cluster->get_connection().get_map(), blob.target_id)];
  }

  Task<> store_concurrently(int count, uint64_t size) {
    TaskGroup tasks;
    for (int index = 0; index < count; ++index) tasks.spawn(store_stripe(size));
    co_await tasks.join();
  }

  uint64_t count_puts() const { return next_blob_id_ - kFirstBlobId; }

  std::optional<SimulatedCluster> cluster;
  std::map<std::string, int> blob_counts;  // By server.
  Duration max_latency{};

 private:
  static constexpr uint64_t kFirstBlobId = to_integer(make_grant_id(ShardId{1}, 1000));
  std::optional<BlobWriter> writer_;
  uint64_t next_blob_id_ = kFirstBlobId;
};

SIMULATION_TEST_F(WriteSets, StaysNarrowAcrossIdlePeriodsAndDriftsWithBytes) {
  co_await start();
  for (int index = 0; index < 3; ++index) {
    co_await store_concurrently(20, 64 * kKiB);
    co_await sleep_for(index == 0 ? 1min : 2s);
  }
  EXPECT_EQ(blob_counts.size(), 6);
  for (int index = 0; index < 16; ++index) {
    co_await store_stripe(4 * kMiB);
    co_await sleep_for(1s);
  }
  // Each member has received about one quota, a slower one less.
  EXPECT_NEAR(blob_counts.size(), 12, 2);
}

SIMULATION_TEST_F(WriteSets, WidensWithTheBytesInFlight) {
  co_await start();
  co_await store_concurrently(10, 4 * kMiB);
  EXPECT_EQ(blob_counts.size(), 20);
}

SIMULATION_TEST_F(WriteSets, StaysNarrowWithoutTheRootGroup) {
  co_await start();
  cluster->get_host("meta-0").pause();
  for (int index = 0; index < 50; ++index) co_await store_stripe(64 * kKiB);
  EXPECT_LE(blob_counts.size(), 6);
}

SIMULATION_TEST_F(WriteSets, ASlowHungOrPausedMemberHoldsNoWriteForASecond) {
  co_await start();
  for (const Duration disk_latency : {2s, 3600s, 0s}) {
    blob_counts.clear();
    co_await store_concurrently(8, kMiB);
    SimulatedHost& host = cluster->get_host(blob_counts.begin()->first);
    host.get_disk().set_conditions({.latency = {disk_latency, disk_latency}});
    if (disk_latency == 0s) host.pause();
    const uint64_t put_count = count_puts();
    for (int index = 0; index < 2; ++index) co_await store_concurrently(8, kMiB);
    EXPECT_GT(count_puts(), put_count + 64);
    EXPECT_LT(max_latency, 1s);
  }
}

SIMULATION_TEST_F(WriteSets, AHungMemberAmongBusyOnesHoldsNoWriteForASecond) {
  co_await start(6);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {40ms, 40ms}});
  TaskGroup stores;
  for (int index = 0; index < 400; ++index) {
    if (index == 100) cluster->get_host("storage-0").get_disk().set_conditions({.latency = {1h, 1h}});
    stores.spawn(store_stripe(256 * kKiB));
    co_await sleep_for(10ms);
  }
  co_await stores.join();
  EXPECT_LT(max_latency, 1s);
}

SIMULATION_TEST_F(WriteSets, NoPutIsRepeatedIfAllDisksAreSlow) {
  co_await start();
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {300ms, 400ms}});
  for (int index = 0; index < 4; ++index) co_await store_concurrently(4, kMiB);
  EXPECT_EQ(count_puts(), 64);
}

SIMULATION_TEST_F(WriteSets, ALonePutStaysInTheQueueOfOtherWriters) {
  co_await start(8);
  for (int index = 0; index < 20; ++index) co_await store_stripe(4 * kKiB);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.bytes_per_second = 256 * kKiB});
  const Bytes data = Bytes::take_string(std::string(kMiB, 'x'));
  const PutBlobRequest request{.blob_id = make_blob_id(make_grant_id(ShardId{1}, 999), 0),
                               .checksum = compute_checksum(data),
                               .data = data};
  std::optional<Result<PutBlobReply>> reply;
  TaskGroup other_puts;
  for (const TargetInfo& target : cluster->get_connection().get_map()->targets)
    other_puts.spawn(store_result(cluster->get_connection().call_target(target.id, request), reply));
  co_await sleep_for(10ms);
  co_await store_stripe(4 * kKiB);
  EXPECT_GT(max_latency, 2s);
  EXPECT_EQ(count_puts(), 21);
}

}  // namespace
}  // namespace ridge
