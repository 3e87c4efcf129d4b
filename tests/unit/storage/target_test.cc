// The requests of a target, through the transport of a simulated cluster.

#include "support/simulated_cluster.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

using testing::ElementsAre;

constexpr TargetId kTargetId{1};

struct TargetService {
  SimulatedCluster cluster{get_simulator(), {.meta_count = 1, .storage_count = 1, .targets_per_server = 2}};
};

SIMULATION_TEST_F(TargetService, TargetsOfOneServerServeTheirOwnBlobsAcrossACrash) {
  CO_ASSERT_OK(co_await cluster.start());
  const TestBlob blob{1, 70000};
  CO_ASSERT_OK(co_await cluster.get_connection().call_target(kTargetId, blob.make_put()));
  cluster.get_host("storage-0").crash();
  cluster.start_node("storage-0");
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());

  // The first call on a connection from before the crash would fail.
  CO_ASSERT_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                          cluster.get_connection_options({.role = Role::kServer})));
  ClusterConnection& connection = *server;
  CO_ASSERT_ASSIGN(const ReadBlobReply reply, co_await connection.call_target(kTargetId, blob.make_read()));
  EXPECT_TRUE(reply.data.to_string() == blob.make_contents().view());
  CO_ASSERT_ASSIGN(const ListBlobsReply listing,
                   co_await connection.call_target(kTargetId, ListBlobsRequest{}));
  EXPECT_EQ(listing.blobs.size(), 1);
  CO_ASSERT_ASSIGN(const CheckBlobsReply check,
                   co_await connection.call_target(TargetId{2}, CheckBlobsRequest{{blob.get_id()}}));
  EXPECT_THAT(check.missing_blob_ids, ElementsAre(blob.get_id()));

  CO_ASSERT_OK(co_await connection.call_target(kTargetId, DeleteBlobsRequest{{blob.get_id()}}));
  EXPECT_ERROR(co_await connection.call_target(kTargetId, blob.make_read()), ErrorCode::kNotFound);
}

SIMULATION_TEST_F(TargetService, MountKeyCannotUseReservesOrDelete) {
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(const auto client, co_await ClusterConnection::connect(
                                          cluster.get_connection_options({.role = Role::kMount})));
  const TestBlob blob{1, 100};
  EXPECT_OK(co_await client->call_target(kTargetId, blob.make_put()));
  for (const IoClass io_class : {IoClass::kResync, IoClass::kScrub}) {
    EXPECT_ERROR(co_await client->call_target(kTargetId, blob.make_put(io_class)),
                 ErrorCode::kPermissionDenied);
    EXPECT_ERROR(co_await client->call_target(kTargetId, blob.make_read(io_class)),
                 ErrorCode::kPermissionDenied);
  }
  EXPECT_ERROR(co_await client->call_target(kTargetId, DeleteBlobsRequest{{blob.get_id()}}),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await client->call_target(kTargetId, blob.make_put(IoClass{9})),
               ErrorCode::kInvalidArgument);
  for (const ShardId shard_id : {kRootShard, ShardId{5}}) {
    EXPECT_ERROR(co_await client->call_target(kTargetId, TestBlob(1, 100, shard_id).make_put()),
                 ErrorCode::kInvalidArgument);
  }
  EXPECT_OK(co_await client->call_target(kTargetId, blob.make_read()));
}

SIMULATION_TEST_F(TargetService, CorruptionFoundByAReadRaisesTheReconcileSequence) {
  CO_ASSERT_OK(co_await cluster.start());
  ClusterConnection& connection = cluster.get_connection();
  const TestBlob blob{1, 70000};
  CO_ASSERT_OK(co_await connection.call_target(kTargetId, blob.make_put()));
  CO_ASSERT_OK(co_await connection.refresh_map());
  const auto get_sequence = [&] { return connection.get_map()->find_target(kTargetId)->reconcile_sequence; };
  const uint64_t sequence = get_sequence();
  SimulatedDisk& disk = cluster.get_host("storage-0").get_disk();
  for (const auto& [path, contents] : disk.take_snapshot().files) {
    if (path.ends_with(".segment")) disk.corrupt_byte(path, 5000);
  }
  EXPECT_ERROR(co_await connection.call_target(kTargetId, blob.make_read()), ErrorCode::kCorrupt);
  EXPECT_TRUE(co_await wait_until([&] { return get_sequence() > sequence; }));
}

}  // namespace
}  // namespace ridge::storage
