#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Longer than a save keeps trying.
constexpr Duration kOutageTime = 300s;

// The protected file "/a" has the contents "0123456789".
class FailedSave : public ClientFixture {
 public:
  Task<Result<OpenFile>> start_and_open() {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await client->put_file(root_user, "/a", to_chain("0123456789")));
    RIDGE_CO_TRY(co_await wait_until_protected());
    co_return co_await client->open_file(root_user, "/a", O_RDWR);
  }

  Task<> run_storage_outage() {
    for (const std::string& name : cluster.get_storage_names()) cluster.get_host(name).kill();
    co_await sleep_for(kOutageTime);
    for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
    EXPECT_OK(co_await cluster.wait_until_ready());
  }

  // The save fails without a reply of the shard.
  Task<> flush_during_partition(OpenFile& file) {
    for (const std::string& name : cluster.get_meta_names())
      get_simulator().get_network().block("test", name);
    co_await file.flush();
    for (const std::string& name : cluster.get_meta_names())
      get_simulator().get_network().unblock("test", name);
  }

  Task<Status> take_and_lose_lock(const OpenFile& file) {
    const InodeId inode_id = file.get_inode_id();
    RIDGE_CO_TRY(
        co_await client->get_namespace().set_lock(root_user, inode_id, {.mode = LockMode::kExclusive}));
    co_return co_await lose_locks(file);
  }

  Task<Result<OpenFile>> open_second_handle() { return client->open_file(root_user, "/a", O_RDWR); }

  // Returns the path and the unreadable ranges of each flagged file.
  Task<std::vector<std::string>> list_flagged_files() {
    co_await sleep_for(1s);
    std::vector<std::string> lines;
    const auto add_line = [&](const LostFile& file) {
      EXPECT_EQ(file.state, LostState::kFailedSave);
      lines.push_back(file.ranges.empty() ? file.path : file.path + " " + format_ranges(file.ranges));
    };
    EXPECT_OK(co_await list_lost_files(other_client->get_namespace(), cluster.get_connection(), add_line));
    const ShardStatus status = *co_await get_file_status(cluster.get_connection());
    EXPECT_EQ(status.counts.failed_save_file_count, lines.size());
    EXPECT_EQ(status.counts.lost_file_count, 0);
    co_return lines;
  }

  Task<Result<FileContents>> read_file() { return other_client->get_file(root_user, "/a"); }

  Task<Result<InodeId>> flag_file(WriteSource source) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await start_and_open());
    RIDGE_CO_TRY(co_await file.write(2, to_chain("xx"), source));
    co_await run_storage_outage();
    co_return file.get_inode_id();
  }
};

SIMULATION_TEST_F(FailedSave, FlagsTheFileAndChangesNothingElse) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  const Attributes initial = file->get_committed_attributes();
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await open_second_handle());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  CO_ASSERT_OK(co_await file->write(kChunkSize - 1, to_chain("xx")));
  CO_ASSERT_OK(co_await file->append(to_chain("x")));
  co_await run_storage_outage();
  EXPECT_ERROR(co_await other_handle.read(3, 1), ErrorCode::kIo);
  EXPECT_FALSE(co_await other_handle.close());
  file.reset();

  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  CO_ASSERT_ASSIGN(const FileContents contents, co_await read_file());
  EXPECT_EQ(contents.data.to_string(), "0123456789");
  EXPECT_EQ(contents.attributes.data_generation, initial.data_generation);
  EXPECT_EQ(contents.attributes.modification_time, initial.modification_time);
  FileAdmin admin(other_client->get_shard_caller(), root_user);
  EXPECT_EQ(*co_await admin.wait_for_resync(initial.inode_id), WaitOutcome::kFailedSave);
  EXPECT_ERROR(co_await admin.restore_file(initial.inode_id), ErrorCode::kRefused);
  EXPECT_OK(co_await wait_until_protected());
  EXPECT_OK(co_await check_consistency());
  EXPECT_FALSE(co_await client->close());

  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new contents")));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  EXPECT_OK(co_await check_consistency());
}

SIMULATION_TEST_F(FailedSave, SetsNoFlagIfItIsReported) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  co_await run_storage_outage();
  EXPECT_FALSE(co_await file->truncate(5));
  EXPECT_OK(co_await file->truncate(5));
  file.reset();
  EXPECT_OK(co_await client->close());
  EXPECT_TRUE(has_bytes(co_await read_file(), "01234"));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
}

SIMULATION_TEST_F(FailedSave, NeedsAReportFromEachHandleThatWrote) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await open_second_handle());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  CO_ASSERT_OK(co_await other_handle.write(4, to_chain("yy")));
  co_await run_storage_outage();
  EXPECT_FALSE(co_await other_handle.close());
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
}

SIMULATION_TEST_F(FailedSave, IsFlaggedOnceAndStillFailsTheReadsOfItsWriter) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await open_second_handle());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  co_await run_storage_outage();
  co_await file->flush_or_flag();
  EXPECT_ERROR(co_await file->read(0, 10), ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await other_handle.read(0, 10), "0123456789"));
  FileAdmin admin(other_client->get_shard_caller(), root_user);
  EXPECT_TRUE(*co_await admin.dismiss_failed_save(file->get_inode_id()));
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
}

SIMULATION_TEST_F(FailedSave, StaysFlaggedAfterPartialChanges) {
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await flag_file(WriteSource::kCall));
  CO_ASSERT_ASSIGN(OpenFile successor, co_await other_client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await successor.write(0, to_chain("new")));
  CO_ASSERT_OK(co_await successor.truncate(6));
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  EXPECT_TRUE(has_bytes(co_await read_file(), "new345"));
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, inode_id, {.size = 0}));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
}

SIMULATION_TEST_F(FailedSave, OfAnEmptyFileEndsWithTheNextTruncatingOpen) {
  CO_ASSERT_OK(co_await start_and_open());
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file,
                   co_await client->open_file(root_user, "/a", O_WRONLY | O_TRUNC));
  CO_ASSERT_OK(co_await file->write(0, to_chain("xx")));
  co_await run_storage_outage();
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  CO_ASSERT_OK(co_await other_client->open_file(root_user, "/a", O_WRONLY | O_TRUNC));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
}

SIMULATION_TEST_F(FailedSave, DoesNotFlagContentsThatWereReplacedSince) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xxxx"), WriteSource::kMapping));
  co_await run_storage_outage();
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new contents")));
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  EXPECT_TRUE(has_bytes(co_await read_file(), "new contents"));
}

SIMULATION_TEST_F(FailedSave, OfStoresInAPartitionDoesNotFlagALaterReplacement) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx"), WriteSource::kMapping));
  co_await flush_during_partition(*file);
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new")));
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  EXPECT_TRUE(has_bytes(co_await read_file(), "new"));
}

SIMULATION_TEST_F(FailedSave, OfStoresAndWritesInAPartitionLeavesAReplacementReadable) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx"), WriteSource::kMapping));
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new")));
  CO_ASSERT_OK(co_await file->write(0, to_chain("x")));
  co_await flush_during_partition(*file);
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  EXPECT_TRUE(has_bytes(co_await read_file(), "new"));
}

SIMULATION_TEST_F(FailedSave, OfStoresInAPartitionFlagsTheReplacementThatWasMapped) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new")));
  CO_ASSERT_OK(co_await file->read(0, 3));
  CO_ASSERT_OK(co_await file->write(2, to_chain("x"), WriteSource::kMapping));
  co_await flush_during_partition(*file);
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a [0, 3)"));
  EXPECT_ERROR(co_await read_file(), ErrorCode::kIo);
}

SIMULATION_TEST_F(FailedSave, IsFlaggedWhenTheMetadataServiceReturns) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  // The writer does not learn of this replacement, which precedes its write.
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("abcdefghij")));
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).kill();
  file.reset();
  co_await sleep_for(kOutageTime);
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await sleep_for(10s);
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
}

SIMULATION_TEST_F(FailedSave, KeepsTheBytesOfTheNextLockOwnerReadable) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await take_and_lose_lock(*file));
  CO_ASSERT_ASSIGN(OpenFile successor, co_await other_client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await successor.write(0, to_chain("new")));
  CO_ASSERT_OK(co_await successor.close());
  for (int count = 0; count < 2; ++count) {
    CO_ASSERT_OK(co_await file->write(2, to_chain("xxxxxxxxxxxx"), WriteSource::kMapping));
    co_await file->flush_or_flag();
  }
  file.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  EXPECT_TRUE(has_bytes(co_await read_file(), "new3456789"));
}

SIMULATION_TEST_F(FailedSave, OfStoresFailsReadsUntilTheOwnerDismissesIt) {
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await flag_file(WriteSource::kMapping));
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a [0, 10)"));
  EXPECT_ERROR(co_await read_file(), ErrorCode::kIo);
  CO_ASSERT_ASSIGN(OpenFile reader, co_await client->open_file(root_user, "/a", O_RDONLY));
  EXPECT_ERROR(co_await reader.read(8, 1), ErrorCode::kIo);
  EXPECT_OK(co_await wait_until_protected());

  FileAdmin other_user(other_client->get_shard_caller(), {.user_id = 7, .group_id = 7});
  EXPECT_ERROR(co_await other_user.dismiss_failed_save(inode_id), ErrorCode::kNotPermitted);
  FileAdmin admin(other_client->get_shard_caller(), root_user);
  EXPECT_TRUE(*co_await admin.dismiss_failed_save(inode_id, /*is_dry_run=*/true));
  EXPECT_ERROR(co_await read_file(), ErrorCode::kIo);
  EXPECT_TRUE(*co_await admin.dismiss_failed_save(inode_id));
  EXPECT_FALSE(*co_await admin.dismiss_failed_save(inode_id));
  EXPECT_TRUE(has_bytes(co_await reader.read(0, 10), "0123456789"));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  EXPECT_OK(co_await check_consistency());
}

SIMULATION_TEST_F(FailedSave, OfStoresIsListedWhileAnIdleHandleCanStillReportIt) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> idle_handle, co_await start_and_open());
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await open_second_handle());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx"), WriteSource::kMapping));
  file.reset();
  co_await run_storage_outage();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  idle_handle.reset();
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a [0, 10)"));
}

SIMULATION_TEST_F(FailedSave, FollowsASplitMirrorAndEndsWithTheName) {
  CO_ASSERT_ASSIGN(const InodeId inode_id, co_await flag_file(WriteSource::kMapping));
  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a [0, 10)"));
  FileAdmin admin(other_client->get_shard_caller(), root_user);
  CO_ASSERT_OK(co_await admin.change_mirrors(
      inode_id, {.action = MirrorAction::kSplit, .mirror_id = MirrorId{2}, .new_link = in_root("b")}));
  EXPECT_THAT(co_await list_flagged_files(), testing::UnorderedElementsAre("/a [0, 10)", "/b [0, 10)"));
  CO_ASSERT_ASSIGN(const OpenFile reader, co_await client->open_file(root_user, "/a", O_RDONLY));
  for (const char* name : {"a", "b"})
    CO_ASSERT_OK(co_await other_client->get_namespace().unlink(root_user, kRootInode, name));
  EXPECT_THAT(co_await list_flagged_files(), IsEmpty());
  EXPECT_OK(co_await check_consistency());
}

SIMULATION_TEST_F(FailedSave, FlagsTheWritesThatWereQueuedBehindATruncation) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await open_second_handle());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  TaskGroup tasks;
  tasks.spawn(run_storage_outage());
  std::optional<Status> truncation;
  tasks.spawn(store_result(other_handle.truncate(0), truncation));
  CO_ASSERT_OK(co_await file->write(0, to_chain("later")));
  if (get_random_index(2) == 0) file.reset();
  co_await tasks.join();
  file.reset();

  EXPECT_THAT(co_await list_flagged_files(), ElementsAre("/a"));
  EXPECT_TRUE(has_bytes(co_await other_handle.read(0, 10), ""));
}

}  // namespace
}  // namespace ridge
