#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr size_t kFileSize = 300'000;

class Mirrors : public FileCluster {
 protected:
  Task<> start_paused() {
    co_await start_cluster({.storage_count = 8});
    co_await set_paused(true);
  }

  Task<Status> resync_only(const TestFile& file, std::vector<uint32_t> ids) {
    std::vector<MirrorId> mirror_ids;
    mirror_ids.reserve(ids.size());
    for (const uint32_t id : ids) mirror_ids.push_back(MirrorId{id});
    return admin->resync_mirrors(file.id, mirror_ids);
  }

  Task<> rewrite_file(TestFile& file, std::map<Generation, std::string>& history) {
    for (int count = 0; count < 10; ++count) {
      co_await sleep_for(get_random_duration(0s, 600ms));
      file.contents = make_random_bytes(1000);
      CO_ASSERT_ASSIGN(const Attributes attributes,
                       co_await client->put_file({}, file.name, Bytes::copy_from(file.contents)));
      history[attributes.data_generation] = file.contents;
    }
  }

  Task<> split_during_rewrites(TestFile& file) {
    std::map<Generation, std::string> history{{0, ""}, {1, file.contents}};
    TaskGroup writer;
    writer.spawn(rewrite_file(file, history));
    std::map<std::string, Generation> split_generations;
    for (uint32_t id = 1; id <= 3; ++id) {
      co_await sleep_for(get_random_duration(0s, 1s));
      const std::string name = fmt::format("{}.mirror~{}", file.name, id);
      const Result<ChangeMirrorsReply> reply = co_await split_mirror(file, id, name);
      ++(reply ? split_count : refusal_count);
      if (reply) {
        split_generations[name] = find_mirror(reply->previous_layout, MirrorId{id})->generation;
      } else {
        EXPECT_ERROR(reply, ErrorCode::kRefused);
        EXPECT_ERROR(co_await read_file(name), ErrorCode::kNotFound);
      }
    }
    co_await writer.join();
    EXPECT_LT(split_generations.size(), 3);
    for (const auto& [name, generation] : split_generations) {
      EXPECT_EQ((co_await read_file(name)).value(), history.at(generation));
    }
  }

  int split_count = 0;
  int refusal_count = 0;
};

SIMULATION_TEST_F(Mirrors, EachSplitIsDecidedOnItsOwnLayout) {
  co_await start_paused();
  std::vector<TestFile> files = co_await put_files(40, 1000, kTwoMirrors);
  const auto is_safe = [](size_t index) { return index % 4 == 0 || index % 4 == 3; };
  std::vector<Task<Result<ChangeMirrorsReply>>> splits;
  for (size_t index = 0; index < files.size(); ++index) {
    if (is_safe(index)) CO_ASSERT_OK(co_await admin->resync_mirrors(files[index].id));
    splits.push_back(split_mirror(files[index], 1, files[index].name + ".split"));
  }
  const auto results = co_await when_all(std::move(splits));
  for (size_t index = 0; index < files.size(); ++index) {
    const Result<std::string> split_contents = co_await read_file(files[index].name + ".split");
    if (is_safe(index)) {
      EXPECT_OK(results[index]);
      EXPECT_EQ(split_contents.value(), files[index].contents);
    } else {
      EXPECT_ERROR(results[index], ErrorCode::kRefused);
      EXPECT_ERROR(split_contents, ErrorCode::kNotFound);
    }
  }
  co_await expect_contents(files);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Mirrors, SplitsAreRightWhileWritersRewriteTheFiles) {
  co_await start_cluster({.storage_count = 8});
  std::vector<TestFile> files = co_await put_files(60, 1000, kThreeMirrors);
  TaskGroup tasks;
  for (TestFile& file : files) tasks.spawn(split_during_rewrites(file));
  co_await restart_leader();
  co_await tasks.join();
  EXPECT_GT(split_count, 0);
  EXPECT_GT(refusal_count, 0);
  co_await expect_contents(files);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Mirrors, ASplitMovesParityAndNoDataAndKeepsAttributes) {
  co_await start_paused();
  TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrorsWithParity);
  CO_ASSERT_OK(co_await client->set_attributes({}, file.id, {.mode = 0640, .user_id = 7, .group_id = 8}));
  const TestFile old_file = file;
  co_await write_range(file, 10, 10);
  const Attributes before = (co_await client->get_namespace().get_inode({}, file.id)).value().attributes;
  const uint64_t written_bytes = (co_await get_status()).statistics.written_bytes;

  EXPECT_ERROR(co_await split_mirror(file, 4, "parity"), ErrorCode::kRefused);
  EXPECT_ERROR(co_await split_mirror(file, 2, "file"), ErrorCode::kAlreadyExists);
  // Directories are spread over the shards.
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client->get_namespace().make_directory({}, kRootInode, "dir", 0755));
  CO_ASSERT_ASSIGN(
      const ChangeMirrorsReply reply,
      co_await admin->change_mirrors(file.id, {.action = MirrorAction::kSplit,
                                               .mirror_id = MirrorId{2},
                                               .new_link = {directory.attributes.inode_id, "old"}}));
  const TestFile new_file{"dir/old", reply.new_inode_id, old_file.contents};
  EXPECT_EQ(co_await get_states(new_file), "in-sync in-sync");
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
  EXPECT_EQ((co_await get_status()).statistics.written_bytes, written_bytes);
  const Attributes created = (co_await client->get_namespace().get_inode({}, new_file.id)).value().attributes;
  // The mirror was stale, so only the owner keeps its permissions.
  EXPECT_EQ(std::tuple(created.mode, created.user_id, created.group_id), std::tuple(0600U, 7U, 8U));

  CO_ASSERT_OK(co_await add_mirror(file));
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  const Attributes after = (co_await client->get_namespace().get_inode({}, file.id)).value().attributes;
  EXPECT_EQ(after.modification_time, before.modification_time);
  EXPECT_EQ(after.access_time, before.access_time);
  EXPECT_EQ(after.data_generation, before.data_generation);
  co_await sleep_for(30s);
  co_await expect_clean_check();
  cluster->wipe_node(co_await get_server(new_file, 1));
  co_await expect_contents(new_file);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Mirrors, OnlyAnInSyncConfirmedDataMirrorCountsAsTheRemainingCopy) {
  co_await start_paused();
  TestFile file = co_await put_file("parity", kFileSize, kTwoMirrorsWithParity);
  CO_ASSERT_OK(co_await resync_only(file, {3}));
  EXPECT_EQ(co_await get_states(file), "in-sync stale in-sync stale");
  EXPECT_ERROR(co_await delete_mirror(file, 1), ErrorCode::kRefused);

  file = co_await put_protected_file("nosync", 1000, kTwoMirrors);
  CO_ASSERT_OK(co_await set_flags(file, 2, {.is_nosync = true}));
  EXPECT_ERROR(co_await delete_mirror(file, 1), ErrorCode::kRefused);
  EXPECT_ERROR(co_await set_flags(file, 1, {.is_nosync = true}), ErrorCode::kRefused);

  // The root group has not noticed yet that the server is gone.
  file = co_await put_protected_file("unconfirmed", 1000, kTwoMirrors);
  cluster->wipe_node(co_await get_server(file, 2));
  EXPECT_ERROR(co_await delete_mirror(file, 1), ErrorCode::kRefused);
  EXPECT_ERROR(co_await split_mirror(file, 1, "split"), ErrorCode::kRefused);
  EXPECT_OK(co_await delete_mirror(file, 2));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Mirrors, TwoOperatorsCannotRemoveBothMirrors) {
  co_await start_paused();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  std::vector<Task<Result<ChangeMirrorsReply>>> removals;
  removals.push_back(delete_mirror(file, 1));
  removals.push_back(split_mirror(file, 2, "split"));
  const auto results = co_await when_all(std::move(removals));
  EXPECT_NE(results[0].has_value(), results[1].has_value());
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Mirrors, ParityIsInSyncOnlyAfterItsOwnResync) {
  co_await start_paused();
  TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrorsWithParity);
  co_await overwrite_file(file, kFileSize);
  EXPECT_ERROR(co_await resync_only(file, {4}), ErrorCode::kRefused);
  CO_ASSERT_OK(co_await resync_only(file, {2}));
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync stale stale");

  // The old parity of mirror 2 must not stand in for its lost unit.
  const LayoutReport report = co_await describe_layout(file);
  for (const std::string& name : report.mirrors[0].server_names) cluster->wipe_node(name);
  cluster->wipe_node(report.mirrors[1].server_names.front());
  cluster->wipe_node(report.mirrors[1].server_names.back());
  EXPECT_ERROR(co_await read_file(file.name), ErrorCode::kDataUnavailable);
}

SIMULATION_TEST_F(Mirrors, ResyncSkipsANosyncMirrorAndItsParityUnlessTheyAreNamed) {
  co_await start_cluster({.storage_count = 8});
  TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrorsWithParity);
  const std::string old_contents = file.contents;
  CO_ASSERT_OK(co_await set_flags(file, 2, {.is_nosync = true}));
  co_await overwrite_file(file, 1000);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  LayoutReport report = co_await describe_layout(file);
  EXPECT_EQ(co_await get_states(file), "in-sync no-sync in-sync no-sync");
  EXPECT_FALSE(report.mirrors[1].is_current || report.mirrors[3].is_current);
  EXPECT_ERROR(co_await read_mirror(file, 2), ErrorCode::kRefused);
  EXPECT_TRUE((co_await read_mirror(file, 2, true)).value() == old_contents);

  CO_ASSERT_OK(co_await resync_only(file, {2, 4}));
  report = co_await describe_layout(file);
  EXPECT_TRUE(report.mirrors[1].is_current && report.mirrors[3].is_current);
  EXPECT_EQ((co_await read_mirror(file, 2)).value(), file.contents);
}

SIMULATION_TEST_F(Mirrors, HolesAndUnalignedSizesSurviveTheLossOfThePrimary) {
  co_await start_paused();
  TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrorsWithParity);
  co_await punch_hole(file, {100'001, 200'003});
  EXPECT_EQ(co_await get_states(file), "in-sync stale stale stale");
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  co_await truncate_file(file, 250'007);
  EXPECT_EQ(co_await get_states(file), "in-sync stale stale stale");
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  co_await truncate_file(file, kChunkSize + 5);
  EXPECT_EQ(co_await get_states(file), "in-sync stale stale stale");
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  CO_ASSERT_OK(co_await delete_mirror(file, 1));
  EXPECT_TRUE((co_await read_mirror(file, 2)).value() == file.contents);
  cluster->wipe_node(co_await get_server(file, 2));
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Mirrors, AWriteThroughAHardLinkMakesTheOtherMirrorStale) {
  co_await start_paused();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  CO_ASSERT_OK(co_await client->get_namespace().link({}, file.id, kRootInode, "link"));
  TestFile link{"link", file.id, file.contents};
  co_await write_range(link, 0, 1);
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
}

SIMULATION_TEST_F(Mirrors, ALateResultOrSplitForADeletedMirrorIsRejected) {
  co_await start_paused();
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  for (const std::string& name : cluster->get_storage_names()) {
    if (name != co_await get_server(file, 1))
      cluster->get_host(name).get_disk().set_conditions({.latency = {1s, 1s}});
  }
  std::optional<Status> late_resync;
  TaskGroup tasks;
  tasks.spawn(store_result(resync_only(file, {2}), late_resync));
  co_await sleep_for(100ms);
  CO_ASSERT_OK(co_await delete_mirror(file, 2));
  CO_ASSERT_ASSIGN(const ChangeMirrorsReply reply, co_await add_mirror(file));
  EXPECT_THAT(reply.added_mirror_ids, testing::ElementsAre(MirrorId{3}));
  CO_ASSERT_FALSE(late_resync.has_value());
  co_await tasks.join();
  EXPECT_EQ(co_await get_states(file), "in-sync stale");
  EXPECT_ERROR(co_await split_mirror(file, 2, "split"), ErrorCode::kRefused);
  co_await sleep_for(30s);
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 1);
}

SIMULATION_TEST_F(Mirrors, ADeadPreferredMirrorDoesNotStopReadsWritesOrUnlink) {
  co_await start_paused();
  TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  CO_ASSERT_OK(co_await set_flags(file, 2, {.is_preferred = true}));
  cluster->get_host(co_await get_server(file, 2)).kill();
  co_await expect_contents(file);
  co_await write_range(file, 10, 10);
  EXPECT_EQ(co_await get_states(file), "stale in-sync");
  co_await expect_contents(file);
  co_await remove_file(file);
}

SIMULATION_TEST_F(Mirrors, ADryRunDecidesAndChangesNothing) {
  co_await start_paused();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  const FileLayout layout = (co_await describe_layout(file)).layout;
  const auto try_change = [&](MirrorChange change) {
    change.is_dry_run = true;
    return admin->change_mirrors(file.id, change);
  };
  using enum MirrorAction;
  EXPECT_OK(co_await try_change({.action = kDelete, .mirror_id = MirrorId{1}}));
  EXPECT_OK(
      co_await try_change({.action = kSplit, .mirror_id = MirrorId{1}, .new_link = {kRootInode, "new"}}));
  EXPECT_ERROR(
      co_await try_change({.action = kSplit, .mirror_id = MirrorId{1}, .new_link = {kRootInode, "file"}}),
      ErrorCode::kAlreadyExists);
  EXPECT_ERROR(co_await try_change({.action = kAddParity, .mirror_id = MirrorId{1}, .geometry = {8, 2}}),
               ErrorCode::kRefused);
  EXPECT_EQ((co_await try_change({.action = kExtendToTotal, .count = 3})).value().added_mirror_ids.size(), 1);
  EXPECT_EQ((co_await try_change({.action = kExtendToTotal, .count = 1})).value().added_mirror_ids.size(), 0);
  EXPECT_ERROR(co_await try_change({.action = MirrorAction{99}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ((co_await describe_layout(file)).layout, layout);
  EXPECT_ERROR(co_await read_file("new"), ErrorCode::kNotFound);
}

SIMULATION_TEST_F(Mirrors, OnlyTheOwnerChangesMirrorsAndOnlyReadersSeeChunks) {
  co_await start_paused();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  CO_ASSERT_OK(co_await client->set_attributes({}, file.id, {.mode = 0600, .user_id = 7}));
  const MirrorChange change{.action = MirrorAction::kDelete, .mirror_id = MirrorId{2}};
  const auto other = co_await connect_client({.role = Role::kUser, .user_id = 8, .group_ids = {8}});
  FileAdmin other_admin(other->get_shard_caller(), {});
  EXPECT_ERROR(co_await other_admin.change_mirrors(file.id, change), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await other_admin.restore_file(file.id), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await other_admin.resync_mirrors(file.id), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await other_admin.describe_layout(file.id), ErrorCode::kPermissionDenied);
  const auto owner = co_await connect_client({.role = Role::kUser, .user_id = 7, .group_ids = {7}});
  EXPECT_OK(co_await FileAdmin(owner->get_shard_caller(), {}).change_mirrors(file.id, change));
}

SIMULATION_TEST_F(Mirrors, AConversionNeverLeavesTheFileUnprotected) {
  co_await start_paused();
  const TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrors);
  const Policy wide_policy{.geometry = {4, 2}};
  for (const auto& [policy, tolerance] : {std::pair(wide_policy, 2U), {kParityPolicy, 1}, {kTwoMirrors, 1}}) {
    std::optional<Result<bool>> is_changed;
    TaskGroup conversion;
    conversion.spawn(store_result(admin->convert_mirrors(file.id, policy), is_changed));
    while (!is_changed) EXPECT_GE((co_await admin->describe_layout(file.id)).value().fault_tolerance, 1);
    CO_ASSERT_OK(*is_changed);
    const LayoutReport report = co_await describe_layout(file);
    EXPECT_EQ(report.fault_tolerance, tolerance);
    CO_ASSERT_EQ(report.mirrors.size(), 2U);
    EXPECT_EQ(report.mirrors[1].mirror.geometry, policy.geometry);
    EXPECT_FALSE((co_await admin->convert_mirrors(file.id, policy)).value());
    co_await expect_contents(file);
  }
}

// Overwrites 100 bytes at `offset` without a pause.
Task<> write_until_stopped(FileCluster& cluster, TestFile& file, uint64_t offset, const bool& is_stopped) {
  while (!is_stopped) co_await cluster.write_range(file, offset, 100);
}

SIMULATION_TEST_F(Mirrors, AConversionFinishesWhileTheFileIsWrittenContinuously) {
  co_await start_paused();
  TestFile file = co_await put_protected_file("file", kFileSize, kTwoMirrors);
  bool is_stopped = false;
  TaskGroup writers;
  for (uint64_t offset = 0; offset < 400; offset += 100)
    writers.spawn(write_until_stopped(*this, file, offset, is_stopped));
  for (const Policy& policy : {Policy{.geometry = {4, 2}}, kParityPolicy, kTwoMirrors}) {
    EXPECT_OK(co_await admin->convert_mirrors(file.id, policy));
    EXPECT_FALSE((co_await admin->convert_mirrors(file.id, policy, {.is_dry_run = true})).value());
  }
  is_stopped = true;
  co_await writers.join();
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Mirrors, FiltersSelectByStateServerAndCount) {
  co_await start_paused();
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  LayoutReport report = co_await describe_layout(file);
  EXPECT_TRUE(
      matches_filter(report, {.state = MirrorState::kStale, .is_unprotected = true, .data_mirror_count = 2}));
  EXPECT_FALSE(matches_filter(report, {.state = MirrorState::kInSync}));
  EXPECT_FALSE(matches_filter(report, {.data_mirror_count = 1}));
  EXPECT_TRUE(matches_filter(report, {.server_name = report.mirrors[0].server_names.at(0)}));
  EXPECT_FALSE(matches_filter(report, {.server_name = "storage-99"}));
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  report = co_await describe_layout(file);
  EXPECT_TRUE(matches_filter(report, {.state = MirrorState::kInSync}));
  EXPECT_FALSE(matches_filter(report, {.is_unprotected = true}));
}

}  // namespace
}  // namespace ridge
