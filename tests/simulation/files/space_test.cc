#include "base/checksum.h"
#include "protocol/collection_messages.h"
#include "protocol/file_messages.h"
#include "protocol/resync_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr ShardId kShard = get_shard_id(kRootInode);

class Space : public FileCluster {
 protected:
  Task<GrantId> acquire_grant(ShardCaller& caller) {
    co_return (co_await caller.call_read(kShard, AcquireGrantRequest())).value().grant_id;
  }

  Task<BlobRef> put_blob(BlobId blob_id) {
    const BlobRef blob{TargetId{1}, blob_id, compute_checksum("data")};
    const PutBlobRequest request{
        .blob_id = blob_id, .checksum = blob.checksum, .data = Bytes::copy_from("data")};
    receipts[blob_id] = (co_await get_connection().call_target(blob.target_id, request)).value().receipt;
    co_return blob;
  }

  Task<Result<ChangeContentsReply>> commit_blobs(const TestFile& file, std::vector<BlobRef> blobs) {
    CommitWriteRequest request{.inode_id = file.id};
    for (const BlobRef& blob : blobs) {
      request.write.chunks.push_back({.index = request.write.chunks.size(),
                                      .layer = {.ranges = {{0, 4}}, .unit_size = 4, .units = {blob}},
                                      .receipts = {receipts[blob.blob_id]}});
    }
    return client->get_shard_caller().call_mutation(kShard, request);
  }

  std::map<BlobId, BlobReceipt> receipts;
};

SIMULATION_TEST_F(Space, ACommitAttachesOnlyUnusedIdsOfItsOwnOpenGrant) {
  co_await start_cluster();
  const TestFile file = co_await put_file("file", 0, kOneMirror);
  const auto other_client = co_await connect_client();
  const BlobRef foreign_blob =
      co_await put_blob(make_blob_id(co_await acquire_grant(other_client->get_shard_caller()), 0));
  EXPECT_ERROR(co_await commit_blobs(file, {foreign_blob}), ErrorCode::kGrantClosed);

  const GrantId grant_id = co_await acquire_grant(client->get_shard_caller());
  const BlobRef blob = co_await put_blob(make_blob_id(grant_id, 0));
  EXPECT_ERROR(co_await commit_blobs(file, {blob, blob}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await commit_blobs(file, {{TargetId{}, blob.blob_id}}), ErrorCode::kInvalidArgument);
  EXPECT_OK(co_await commit_blobs(file, {blob}));
  EXPECT_ERROR(co_await commit_blobs(file, {blob}), ErrorCode::kInvalidArgument);

  // The id stays used after its blob was deleted, and across a leader change.
  EXPECT_OK(co_await commit_blobs(file, {co_await put_blob(make_blob_id(grant_id, 1))}));
  co_await sleep_for(10s);
  EXPECT_EQ((co_await get_status()).counts.pending_deletion_count, 0);
  co_await restart_leader();
  EXPECT_ERROR(co_await commit_blobs(file, {blob}), ErrorCode::kInvalidArgument);

  const BlobRef late_blob = co_await put_blob(make_blob_id(grant_id, 2));
  co_await sleep_for(90s);
  EXPECT_ERROR(co_await commit_blobs(file, {late_blob}), ErrorCode::kGrantClosed);
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 1);
  EXPECT_EQ((co_await read_file("file")).value(), "data");
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Space, ARenewedGrantKeepsItsUncommittedBlobs) {
  co_await start_cluster();
  const TestFile file = co_await put_file("file", 0, kOneMirror);
  const GrantId grant_id = co_await acquire_grant(client->get_shard_caller());
  const BlobRef blob = co_await put_blob(make_blob_id(grant_id, 7));
  for (int count = 0; count < 20; ++count) {
    co_await sleep_for(10s);
    CO_ASSERT_OK(co_await client->get_shard_caller().call_read(
        kShard, RenewGrantsRequest{.renewed_grant_ids = {grant_id}}));
  }
  EXPECT_OK(co_await commit_blobs(file, {blob}));
  EXPECT_EQ((co_await read_file("file")).value(), "data");
}

SIMULATION_TEST_F(Space, ReturnsAfterOverwritesAndDeletionsDespiteCrashes) {
  co_await start_cluster();
  std::vector<TestFile> files = co_await put_files(200, 2000, kTwoMirrors);
  const TestFile sparse_file = co_await put_file("sparse", 0, kTwoMirrors);
  {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, sparse_file.name, O_RDWR));
    for (uint64_t index = 0; index < 600; ++index)
      CO_ASSERT_OK(co_await handle.write(index * kGiB, Bytes::copy_from("data")));
    CO_ASSERT_OK(co_await handle.close());
  }
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);

  const std::string server = co_await get_server(files[0], 1);
  cluster->get_host(server).pause();
  for (size_t index = 0; index < 50; ++index) co_await overwrite_file(files[index], 1000);
  for (; files.size() > 50; files.pop_back()) co_await remove_file(files.back());
  co_await remove_file(sparse_file);
  co_await sleep_for(20s);
  EXPECT_GT((co_await get_status()).counts.pending_deletion_count, 0);
  cluster->get_host(server).resume();
  co_await restart_leader();
  co_await sleep_for(2min);
  const FileCounts counts = (co_await get_status()).counts;
  EXPECT_EQ(counts.stored_bytes, 50 * 2000);
  EXPECT_EQ(counts.pending_deletion_count + counts.reclaiming_file_count, 0);
  EXPECT_EQ((co_await get_disk_totals()).live_bytes, counts.stored_bytes);
  co_await expect_contents(files);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Space, AFullClusterFinishesResyncAndRecovers) {
  co_await start_cluster({.target = {.capacity_bytes = 32 * kMiB}});
  co_await set_paused(true);
  std::vector<TestFile> files;
  while (true) {
    TestFile file{.name = "file" + std::to_string(files.size()), .contents = make_random_bytes(500'000)};
    const PutOptions options{.policy = kTwoMirrors};
    const Result<Attributes> result =
        co_await client->put_file({}, file.name, Bytes::copy_from(file.contents), options);
    if (!result) {
      EXPECT_ERROR(result, ErrorCode::kNoSpace);
      break;
    }
    files.push_back(std::move(file));
  }
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await expect_contents(files);
  for (const TestFile& file : files) co_await remove_file(file);
  co_await sleep_for(1min);
  co_await put_files(files.size() / 2, 500'000, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
}

Task<> truncate_and_wait(ConnectionOptions options, Event& is_truncated) {
  CO_ASSERT_ASSIGN(const auto client, co_await Client::connect({.connection = options}));
  CO_ASSERT_ASSIGN(const OpenFile handle, co_await client->open_file({}, "file", O_WRONLY | O_TRUNC));
  is_truncated.set();
  co_await sleep_for(24h);
}

SIMULATION_TEST_F(Space, TheSnapshotOfATruncatingClientIsKeptUntilItDies) {
  co_await start_cluster();
  co_await put_protected_file("file", 1000, kTwoMirrors);
  Event is_truncated;
  SimulatedHost& host = simulator.get_host("client");
  host.start_process(
      std::bind_front(truncate_and_wait, cluster->get_connection_options(), std::ref(is_truncated)));
  co_await is_truncated.wait();
  co_await restart_leader();
  co_await sleep_for(2min);
  EXPECT_EQ((co_await get_status()).counts.stored_bytes, 2000);
  co_await expect_clean_check();
  host.crash();
  co_await sleep_for(2min);
  EXPECT_EQ((co_await get_status()).counts.stored_bytes, 0);
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 0);
}

SIMULATION_TEST_F(Space, ADuplicatedResyncRequestStoresNoSecondBlob) {
  co_await start_cluster();
  co_await set_paused(true);
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  CO_ASSERT_ASSIGN(
      const GetLayoutReply page,
      co_await client->get_shard_caller().call_read(
          kShard, GetLayoutRequest{.inode_id = file.id, .end_chunk_index = 1, .chunk_limit = 1}));
  const std::shared_ptr<const ClusterMap> map = get_connection().get_map();
  const GrantId grant_id = co_await acquire_grant(client->get_shard_caller());
  ResyncChunkRequest request{.map_epoch = map->epoch,
                             .chunk = page.chunks.at(0),
                             .plan = plan_resync(*page.layout, page.chunks.at(0), *map, {}),
                             .blob_id_count = 1};
  CO_ASSERT_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                          cluster->get_connection_options({.role = Role::kServer})));
  // More requests than the worker remembers.
  constexpr uint32_t kRequestCount = 100;
  for (const bool is_duplicate : {false, true}) {
    for (uint32_t index = 0; index < kRequestCount; ++index) {
      // Each pair arrives in reverse order.
      request.first_blob_id = make_blob_id(grant_id, index ^ 1);
      const auto reply = co_await server->get_rpc_client().call(map->targets[0].address, kNodeRoute, request);
      EXPECT_EQ(reply.has_error_code(ErrorCode::kConflict), is_duplicate);
    }
    EXPECT_EQ((co_await get_disk_totals()).blob_count, 1 + kRequestCount);
  }
}

// The shard's leader keeps a map in which the target is failed, while the target makes its full pass.
SIMULATION_TEST_F(Space, AShardWithAnOldMapDropsNoDeletionForAReturnedTarget) {
  co_await start_cluster({.meta_count = 2, .shard_count = 1, .replica_count = 1});
  CO_ASSERT_ASSIGN(const std::string root_name, co_await cluster->find_leader_name(kRootShard));
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kShard));
  CO_ASSERT_NE(root_name, leader_name);
  const TestFile file = co_await put_file("file", 1000, kOneMirror);
  const std::string server_name = co_await get_server(file, 1);
  co_await change_server(server_name, ServerAction::kFail);
  co_await sleep_for(5min);

  get_simulator().get_network().block(root_name, leader_name);
  co_await change_server(server_name, ServerAction::kEnable);
  co_await sleep_for(2min);
  co_await remove_file(file);
  co_await sleep_for(20s);
  get_simulator().get_network().unblock(root_name, leader_name);
  co_await expect_clean_check();
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 0);
}

SIMULATION_TEST_F(Space, ABlobIsNotReportedAsLiveAfterItsLastDeletionWasSent) {
  co_await start_cluster();
  const TestFile file = co_await put_file("file", 100'000, kParityPolicy);
  co_await sleep_for(5min);
  CO_ASSERT_ASSIGN(
      const GetLayoutReply page,
      co_await client->get_shard_caller().call_read(
          kShard, GetLayoutRequest{.inode_id = file.id, .end_chunk_index = 1, .chunk_limit = 1}));
  const BlobList& units = page.chunks.at(0).copies.at(0).layers.at(0).units;
  const GetGrantStatesRequest query{{get_grant_id(units.at(0).blob_id)}};
  CO_ASSERT_TRUE((co_await get_connection().call_shard(kShard, query)).value().grants.at(0).is_closed);
  // The shard waits for the second target after the first has deleted its unit.
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kShard));
  co_await remove_file(file);
  co_await sleep_for(FileOptions().deletion_grace_period - 100ms);
  get_simulator().get_network().block(leader_name,
                                      get_server_name(*get_connection().get_map(), units.at(1).target_id));
  const CheckBlobsRequest check{{units[0].blob_id}};
  while ((co_await get_connection().call_target(units[0].target_id, check)).value().missing_blob_ids.empty())
    co_await sleep_for(10ms);
  EXPECT_FALSE((co_await get_connection().call_shard(kShard, query)).value().grants.at(0).is_closed);
}

}  // namespace
}  // namespace ridge
