// The conversions of lifecycle rules while a storage server is down.

#include "layout/pools.h"
#include "protocol/lifecycle_messages.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr size_t kSingleCopyFileCount = 600;
constexpr size_t kHealthyFileCount = 10;

class RuleConversion : public FileCluster {
 protected:
  // Many files in `scratch_id` are only on storage-0.
  Task<> create_files() {
    cluster.emplace(get_simulator(), SimulatedClusterOptions{.storage_count = 5,
                                                             .thread_count = 1,
                                                             .shard_count = 1,
                                                             .meta = {.root = {.failure_delay = 24h}}});
    for (const char* name : {"storage-2", "storage-3", "storage-4"})
      cluster->get_storage_options(name).pool_name = "disk";
    CO_ASSERT_OK(co_await cluster->start());
    client = co_await connect_client();
    scratch_id = co_await fill_directory("scratch", kSingleCopyFileCount, kOneMirror);
    runs_id = co_await fill_directory("runs", kHealthyFileCount, {2, {}, {}, {derive_pool_id("disk")}});
    co_await sleep_for(10s);
    const auto blobs = co_await get_connection().call_target(
        get_target_id("storage-0"), ListBlobsRequest{.max_count = kSingleCopyFileCount});
    CO_ASSERT_OK(blobs);
    blocked_file_count = blobs->blobs.size();
    EXPECT_GT(blocked_file_count, 256U) << "they must fill the window of the shard twice";
    EXPECT_LT(blocked_file_count, kSingleCopyFileCount);
  }

  TargetId get_target_id(const std::string& server_name) {
    const ClusterMap& map = *get_connection().get_map();
    return std::ranges::find(map.targets, server_name,
                             [&](const TargetInfo& target) { return get_server_name(map, target.id); })
        ->id;
  }

  Task<InodeId> fill_directory(std::string name, size_t file_count, Policy policy) {
    const Result<InodeReply> reply =
        co_await client->get_namespace().make_directory({}, kRootInode, name, 0755);
    EXPECT_OK(reply);
    for (size_t index = 0; index < file_count; ++index) {
      EXPECT_OK(co_await client->put_file({}, fmt::format("/{}/{}", name, index),
                                          ByteChain(Bytes::take_string(make_random_bytes(1000))),
                                          {.policy = policy}));
    }
    co_return reply->attributes.inode_id;
  }

  Task<> set_rule(InodeId directory_id) {
    const LifecycleConversion conversion{1s, {1, {2, 1}, {}, {derive_pool_id("disk")}}};
    CO_ASSERT_OK(co_await client->get_shard_caller().call_mutation(
        kLifecycleShard, SetLifecycleRuleRequest{{}, directory_id, LifecycleActions{conversion}}));
  }

  Task<LifecycleCounts> get_counts(InodeId directory_id) {
    const auto reply = co_await client->get_shard_caller().call_read(
        kLifecycleShard, GetLifecycleRulesRequest{.directory_id = directory_id});
    EXPECT_OK(reply);
    co_return reply->reports.at(0).progress.counts;
  }

  // All files that storage-0 does not block must be converted, and the others once it is back.
  Task<> check_outage(uint64_t max_stale_file_count) {
    co_await sleep_for(15s);
    co_await set_rule(runs_id);
    co_await sleep_for(60s);
    EXPECT_EQ((co_await get_counts(runs_id)).converted_file_count, kHealthyFileCount);
    const LifecycleCounts counts = co_await get_counts(scratch_id);
    EXPECT_EQ(counts.failing_file_count, blocked_file_count);
    EXPECT_EQ(counts.converted_file_count, kSingleCopyFileCount - blocked_file_count);
    EXPECT_LE((co_await get_counters()).counts.stale_file_count, max_stale_file_count);

    cluster->start_node("storage-0");
    co_await sleep_for(60s);
    EXPECT_EQ((co_await get_counts(scratch_id)).converted_file_count, kSingleCopyFileCount);
    EXPECT_EQ((co_await get_counts(scratch_id)).failing_file_count, 0U);
  }

  InodeId scratch_id{};
  InodeId runs_id{};
  size_t blocked_file_count = 0;
};

SIMULATION_TEST_F(RuleConversion, SkipsTheFilesOfADownServer) {
  co_await create_files();
  cluster->get_host("storage-0").crash();
  co_await sleep_for(20s);
  co_await set_rule(scratch_id);
  co_await check_outage(0);
}

SIMULATION_TEST_F(RuleConversion, ContinuesAfterTheFilesInItsWindowHaveLostTheirServer) {
  co_await create_files();
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {20s, 20s}});
  co_await set_rule(scratch_id);
  co_await sleep_for(8s);
  cluster->get_host("storage-0").crash();
  cluster->get_host("storage-0").get_disk().set_conditions({});
  co_await check_outage(256);
}

}  // namespace
}  // namespace ridge
