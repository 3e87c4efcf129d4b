#include "simulation/cluster/damaged_save_check.h"

#include "admin/file_admin.h"
#include "layout/health.h"
#include "meta/files/repair/outage_counter.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/disk_rollback.h"

namespace ridge {
namespace {

constexpr Duration kSaveTime = 5s;

Task<Result<ByteChain>> read_record(SimulatedCluster& cluster, std::optional<StorageSnapshots>& snapshots,
                                    ByteRange range) {
  if (range.begin > 0 && snapshots) {
    co_await sleep_for(kSaveTime);
    RIDGE_CO_TRY(co_await roll_back_storage(cluster, *std::exchange(snapshots, std::nullopt)));
  }
  co_return Bytes::copy_from("record");
}

Task<> check_put(SimulatedCluster& cluster, Client& client, Link link, Policy policy) {
  std::optional snapshots = take_storage_snapshots(cluster);
  const FileSource source{kChunkSize + 6,
                          std::bind_front(read_record, std::ref(cluster), std::ref(snapshots))};
  CO_ASSERT_OK(co_await client.put_file({}, link, source, {.policy = policy}));
  const Result<FileContents> contents = co_await client.get_file({}, link);
  EXPECT_TRUE(contents && contents->data.slice(0, 6).to_string() == "record")
      << "false confirmation: a put committed blobs that were lost";
}

Task<> check_sync_after_close(SimulatedCluster& cluster, Client& client, Link link, Policy policy) {
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client.put_file({}, link, ByteChain(), {.policy = policy}));
  const StorageSnapshots snapshots = take_storage_snapshots(cluster);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client.open_file({}, attributes.inode_id, O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("record")));
  CO_ASSERT_OK(co_await file.sync_without_report({SyncKind::kClose}));
  // The writer could otherwise store its further copies after the rollback.
  co_await sleep_for(kSaveTime);
  CO_ASSERT_OK(co_await roll_back_storage(cluster, snapshots));
  EXPECT_FALSE(co_await file.sync()) << "false confirmation: a sync succeeded for lost bytes";
}

Task<> check_immediate_sync(SimulatedCluster& cluster, Client& client, Link link) {
  const Policy policy{.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate};
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client.put_file({}, link, ByteChain(), {.policy = policy}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client.open_file({}, attributes.inode_id, O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("record")));
  co_await sleep_for(kSaveTime);
  const auto fetch_inode = [&] {
    return client.get_namespace().get_inode({}, attributes.inode_id,
                                            {.access = kReadAccess, .chunk_limit = 1});
  };
  CO_ASSERT_ASSIGN(const InodeReply saved, co_await fetch_inode());
  const TargetId target_id = draw_element(saved.chunks.at(0).copies).layers.at(0).units.at(0).target_id;
  const ClusterMap map = mark_targets_down(*client.get_connection().get_map(), {&target_id, 1});
  SimulatedHost& host = cluster.get_host(get_server_name(map, target_id));
  host.pause();
  EXPECT_OK(co_await file.sync());
  CO_ASSERT_ASSIGN(const InodeReply synced, co_await fetch_inode());
  EXPECT_EQ(assess_chunk(*synced.layout, synced.chunks.at(0), map).fault_tolerance, 1)
      << "false confirmation: an immediate sync relied on a paused server";
  host.resume();
  EXPECT_OK(co_await cluster.wait_until_ready());
}

Task<> check_sync_after_extension(Client& client, Link link) {
  const Policy policy{.data_mirror_count = 1, .sync_mode = SyncMode::kImmediate};
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client.put_file({}, link, ByteChain(), {.policy = policy}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client.open_file({}, attributes.inode_id, O_WRONLY));
  CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("record")));
  co_await sleep_for(kSaveTime);
  FileAdmin admin(client.get_shard_caller(), {});
  CO_ASSERT_OK(co_await admin.change_mirrors(attributes.inode_id,
                                             {.action = MirrorAction::kAddDataMirrors, .count = 1}));
  EXPECT_OK(co_await file.sync());
  CO_ASSERT_ASSIGN(const InodeReply synced, co_await client.get_namespace().get_inode(
                                                {}, attributes.inode_id, {.access = kReadAccess}));
  EXPECT_FALSE(has_stale_mirror(*synced.layout))
      << "false confirmation: an immediate sync left a stale mirror";
}

}  // namespace

Task<> check_damaged_saves(SimulatedCluster& cluster, Client& client, const Scenario& scenario) {
  increment_counter("check: damaged saves");
  const Link link{kRootInode, "damaged-save"};
  const int check_index = draw_value({0, 1, 2});
  if (check_index == 0)
    co_await check_put(cluster, client, link, draw_policy(scenario));
  else if (check_index == 1 || scenario.get_domain_count() < 3)
    co_await check_sync_after_close(cluster, client, link, draw_policy(scenario));
  else if (draw_boolean(0.3))
    co_await check_sync_after_extension(client, link);
  else
    co_await check_immediate_sync(cluster, client, link);
  EXPECT_OK(co_await client.get_namespace().unlink({}, link.directory_id, link.name));
}

}  // namespace ridge
