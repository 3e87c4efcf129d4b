#include "admin/tree_wait.h"

#include <map>
#include <ranges>

#include "admin/cluster_view.h"
#include "admin/moved_files.h"
#include "protocol/tree_wait_messages.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class DirectoryWait : public FileCluster {
 protected:
  using Outcomes = std::map<std::string, WaitOutcome>;

  Task<> create_tree(SimulatedClusterOptions options = {}) {
    co_await start_cluster(std::move(options));
    tree_id =
        (co_await client->get_namespace().make_directory({}, kRootInode, "tree", 0755))->attributes.inode_id;
    EXPECT_OK(co_await client->get_namespace().make_directory({}, tree_id, "directory", 0711));
  }

  // Returns the files that are not protected.
  Task<Outcomes> wait_for_directory(Client& caller, Duration timeout = 5s) {
    Outcomes outcomes;
    const auto add_outcome = [&](const std::string& path, const Result<WaitOutcome>& outcome) {
      outcomes[path] = outcome.value();
    };
    FileAdmin caller_admin(caller.get_shard_caller(), {});
    EXPECT_OK(
        co_await wait_for_tree(caller.get_namespace(), caller.get_connection(), caller_admin,
                               {tree_id, {}, get_connection().get_map(), get_time() + timeout, add_outcome}));
    co_return outcomes;
  }

  uint64_t count_requests(MethodId method) {
    const auto& counts = client->get_shard_caller().get_request_counts();
    return counts.contains(method) ? counts.at(method) : 0;
  }

  InodeId tree_id{};
};

SIMULATION_TEST_F(DirectoryWait, VisitsOnlyTheUnprotectedFilesOfTheTree) {
  co_await create_tree();
  co_await put_files(50, 10, kTwoMirrors, "tree/file");
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await set_paused(true);
  co_await put_file("stale", 10, kTwoMirrors);
  const TestFile single_file = co_await put_file("single", 10, kOneMirror);
  EXPECT_EQ(co_await wait_for_directory(*client), Outcomes());
  EXPECT_EQ(count_requests(WaitForFileRequest::kMethod) + count_requests(ReadDirectoryRequest::kMethod), 0);

  CO_ASSERT_OK(co_await client->get_namespace().link({}, single_file.id, tree_id, "link"));
  co_await put_file("tree/directory/stale", 10, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_directory(*client),
            (Outcomes{{"link", WaitOutcome::kNotRedundant}, {"directory/stale", WaitOutcome::kPending}}));
  const auto user = co_await connect_client({.role = Role::kUser, .user_id = 1001});
  EXPECT_EQ(co_await wait_for_directory(*user),
            (Outcomes{{"link", WaitOutcome::kNotRedundant}, {"directory", WaitOutcome::kPending}}));

  co_await set_paused(false);
  CO_ASSERT_OK(co_await add_mirror(single_file));
  EXPECT_EQ(co_await wait_for_directory(*client, 5min), Outcomes());
  EXPECT_EQ(co_await get_states(single_file), "in-sync in-sync");
  co_await expect_clean_check();
}

SIMULATION_TEST_F(DirectoryWait, ScanListsTheFilesOfADownTargetThatFailsMeanwhile) {
  constexpr uint32_t kDownTargetsPhaseIndex = 4;
  co_await create_tree({.storage_count = 2, .shard_count = 1});
  // This file ends a page in the phase before that of the down targets.
  const TestFile single_file = co_await put_file("tree/single", 10, kOneMirror);
  const TestFile mirrored_file = co_await put_protected_file("tree/mirrored", 10, kTwoMirrors);
  const std::string server_name =
      co_await get_server(single_file, 1) == "storage-0" ? "storage-1" : "storage-0";
  cluster->get_host(server_name).kill();
  CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(get_connection()));
  ListUnprotectedFilesRequest request{
      .inode_id = tree_id, .map_epoch = view.map.epoch, .down_target_ids = view.unreachable_target_ids};
  CO_ASSERT_EQ(request.down_target_ids.size(), 1U);
  const ShardId shard_id = get_shard_id(mirrored_file.id);
  while (request.cursor.phase_index < kDownTargetsPhaseIndex) {
    CO_ASSERT_ASSIGN(const auto reply, co_await get_connection().call_shard(shard_id, request));
    CO_ASSERT_EQ(std::ranges::count(reply.files, mirrored_file.id, &TreeFile::inode_id), 0);
    request.cursor = reply.next_cursor.value();
  }
  co_await change_server(server_name, ServerAction::kFail);
  CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kUnplaceable);
  CO_ASSERT_ASSIGN(const auto reply, co_await get_connection().call_shard(shard_id, request));
  EXPECT_EQ(std::ranges::count(reply.files, mirrored_file.id, &TreeFile::inode_id), 1);
}

SIMULATION_TEST_F(DirectoryWait, WalksASmallTreeBesideManyUnprotectedFiles) {
  co_await create_tree();
  co_await put_files(1100, 10, kOneMirror);
  co_await put_file("tree/directory/single", 10, kOneMirror);
  co_await put_protected_file("tree/mirrored", 10, kTwoMirrors);
  const Outcomes expected_outcomes{{"directory/single", WaitOutcome::kNotRedundant}};
  EXPECT_EQ(co_await wait_for_directory(*client), expected_outcomes);
  EXPECT_EQ(count_requests(WaitForFileRequest::kMethod), 2);

  // The walk of this user fails at the directory, so it scans the shards.
  const auto user = co_await connect_client({.role = Role::kUser, .user_id = 1001});
  EXPECT_EQ(co_await wait_for_directory(*user), (Outcomes{{"directory", WaitOutcome::kNotRedundant}}));
}

SIMULATION_TEST_F(DirectoryWait, RequestsWithoutProgressDoNotGrowWithTheFiles) {
  constexpr uint64_t kFileCount = 600;
  co_await create_tree();
  co_await set_paused(true);
  co_await put_files(kFileCount, 10, kTwoMirrors, "tree/file");
  std::optional<Outcomes> outcomes;
  TaskGroup wait;
  wait.spawn(store_result(wait_for_directory(*client, 5min), outcomes));
  co_await sleep_for(20s);
  EXPECT_FALSE(outcomes);
  EXPECT_LT(count_requests(WaitForFileRequest::kMethod), 2 * kFileCount);
  co_await set_paused(false);
  co_await wait.join();
  EXPECT_EQ(outcomes, Outcomes());
  EXPECT_LT(count_requests(WaitForFileRequest::kMethod), 3 * kFileCount);
}

SIMULATION_TEST_F(DirectoryWait, ReportsUnplaceableFilesWhoseJobsOutlastARequest) {
  constexpr uint64_t kFileCount = 200;
  constexpr uint64_t kChunkCount = 8;
  co_await create_tree({.storage_count = 3, .meta = {.files = {.max_task_count = 1}}});
  for (const TestFile& file : co_await put_files(kFileCount, 10, kThreeMirrors, "tree/file")) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.id, O_WRONLY));
    for (uint64_t index = 1; index < kChunkCount; ++index)
      CO_ASSERT_OK(co_await handle.write(index * kChunkSize, Bytes::copy_from("data")));
    CO_ASSERT_OK(co_await handle.close());
  }
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await destroy_server("storage-2");
  CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kUnplaceable);
  simulator.get_network().set_latency({20ms, 20ms});
  const uint64_t first_task_count = (co_await get_counters()).statistics.failed_task_count;
  const Outcomes outcomes = co_await wait_for_directory(*client, 1h);
  EXPECT_EQ(std::ranges::count(std::views::values(outcomes), WaitOutcome::kUnplaceable), kFileCount);
  // Each file has a job for its first request, one for its repeated requests, and background retries.
  const uint64_t task_count = (co_await get_counters()).statistics.failed_task_count - first_task_count;
  EXPECT_LT(task_count, 6 * kFileCount * kChunkCount);
}

Task<> send_wait(Client& client, InodeId inode_id, std::map<WaitOutcome, uint64_t>& reply_counts) {
  CO_ASSERT_ASSIGN(const WaitForFileReply reply,
                   co_await client.get_shard_caller().call_read(get_shard_id(inode_id),
                                                                WaitForFileRequest{.inode_id = inode_id}));
  ++reply_counts[reply.outcome];
}

SIMULATION_TEST_F(DirectoryWait, ShardKeepsAShareOfOneUsersWaitsAndWakesThem) {
  constexpr uint64_t kWaitCount = 17000;
  constexpr uint64_t kShareCount = 16384;
  co_await create_tree();
  co_await set_paused(true);
  const InodeId inode_id = (co_await put_file("file", 10, kTwoMirrors)).id;
  const auto heavy_user = co_await connect_client({.role = Role::kUser, .user_id = 1001});
  const auto light_user = co_await connect_client({.role = Role::kUser, .user_id = 1002});
  std::map<WaitOutcome, uint64_t> heavy_counts;
  std::map<WaitOutcome, uint64_t> light_counts;
  TaskGroup waits;
  for (uint64_t index = 0; index < kWaitCount; ++index)
    waits.spawn(send_wait(*heavy_user, inode_id, heavy_counts));
  co_await sleep_for(200ms);
  waits.spawn(send_wait(*light_user, inode_id, light_counts));
  co_await sleep_for(100ms);
  CO_ASSERT_OK(co_await admin->resync_mirrors(inode_id, {}));
  co_await waits.join();
  EXPECT_EQ(heavy_counts[WaitOutcome::kPending], kWaitCount - kShareCount);
  EXPECT_EQ(heavy_counts[WaitOutcome::kProtected], kShareCount);
  EXPECT_EQ(light_counts[WaitOutcome::kProtected], 1);
}

SIMULATION_TEST_F(DirectoryWait, ManyWaitsForAShardDoNotCoverLaterWrites) {
  co_await create_tree();
  co_await set_paused(true);
  const InodeId inode_id = (co_await put_file("earlier", 10, kTwoMirrors)).id;
  const ShardId shard_id = get_shard_id(inode_id);
  std::vector<WaitForShardRequest> requests(1000);
  const auto send_requests = [&] {
    std::vector<Task<Result<WaitForShardReply>>> calls;
    calls.reserve(requests.size());
    for (const auto& request : requests) calls.push_back(get_connection().call_shard(shard_id, request));
    return when_all(std::move(calls));
  };
  for (size_t index = 0; const Result<WaitForShardReply>& reply : co_await send_requests())
    requests[index++].barrier = reply.value().barrier;
  CO_ASSERT_EQ(get_shard_id((co_await put_file("later", 10, kTwoMirrors)).id), shard_id);
  CO_ASSERT_OK(co_await admin->resync_mirrors(inode_id, {}));
  for (const Result<WaitForShardReply>& reply : co_await send_requests())
    CO_ASSERT_TRUE(reply.value().is_finished);
}

SIMULATION_TEST_F(DirectoryWait, WalkIsRejectedAfterARenameInItsTreeOrAFailover) {
  co_await create_tree();
  const InodeId file_id = (co_await put_file("tree/file", 10, kTwoMirrors)).id;
  co_await put_file("outside", 10, kTwoMirrors);
  TimePoint start_time = get_time();
  InodeId listed_id{};
  const auto is_listed = [&](InodeId inode_id) { return inode_id == listed_id; };
  const auto check_walk = [&] { return check_moved_files(get_connection(), tree_id, start_time, is_listed); };
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.rename({}, {kRootInode, "outside"}, {kRootInode, "new-outside"}));
  EXPECT_OK(co_await check_walk());
  CO_ASSERT_OK(co_await names.rename({}, {tree_id, "file"}, {tree_id, "new-file"}));
  EXPECT_ERROR(co_await check_walk(), ErrorCode::kConflict);
  listed_id = file_id;
  EXPECT_OK(co_await check_walk());

  const auto user = co_await connect_client({.role = Role::kUser, .user_id = 1001});
  CO_ASSERT_OK(co_await names.set_attributes({}, tree_id, {.mode = 0700}));
  EXPECT_ERROR(co_await check_moved_files(user->get_connection(), tree_id, start_time, is_listed),
               ErrorCode::kPermissionDenied);

  co_await restart_leader(get_shard_id(file_id));
  EXPECT_ERROR(co_await check_walk(), ErrorCode::kConflict);
  co_await sleep_for(10s);
  start_time = get_time();
  EXPECT_OK(co_await check_walk());
  CO_ASSERT_OK(co_await names.rename({}, {tree_id, "directory"}, {tree_id, "new-directory"}));
  EXPECT_ERROR(co_await check_walk(), ErrorCode::kConflict);
}

}  // namespace
}  // namespace ridge
