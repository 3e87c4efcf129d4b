#include "admin/cluster_admin.h"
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

  Task<Status> take_and_lose_lock(const OpenFile& file) {
    const InodeId inode_id = file.get_inode_id();
    RIDGE_CO_TRY(
        co_await client->get_namespace().set_lock(root_user, inode_id, {.mode = LockMode::kExclusive}));
    co_return co_await end_session(file);
  }

  // The file has 100 bytes. The next lock owner saves every second one from offset 10 on.
  Task<Status> fail_after_scattered_saves(uint64_t offset) {
    RIDGE_CO_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
    RIDGE_CO_TRY(co_await client->put_file(root_user, "/a", to_chain(std::string(100, 'o'))));
    RIDGE_CO_TRY(co_await take_and_lose_lock(*file));
    RIDGE_CO_ASSIGN(OpenFile successor, co_await other_client->open_file(root_user, "/a", O_RDWR));
    for (uint64_t saved_offset = 10; saved_offset < 100; saved_offset += 2) {
      RIDGE_CO_TRY(co_await successor.write(saved_offset, to_chain("n")));
      RIDGE_CO_TRY(co_await successor.sync());
    }
    RIDGE_CO_TRY(co_await wait_until_protected());
    RIDGE_CO_TRY(co_await file->write(offset, to_chain("x")));
    file.reset();
    co_await sleep_for(1s);
    co_return {};
  }

  Task<std::vector<std::string>> list_lost_ranges() {
    std::vector<std::string> lines;
    EXPECT_OK(co_await list_lost_files(other_client->get_namespace(), cluster.get_connection(),
                                       [&](const LostFile& file) {
                                         EXPECT_TRUE(file.is_lost);
                                         lines.push_back(file.path + " " + format_ranges(file.ranges));
                                       }));
    co_return lines;
  }

  Task<Result<FileContents>> read_range(ByteRange range) {
    return other_client->get_file(root_user, "/a", range);
  }
};

SIMULATION_TEST_F(FailedSave, IsMarkedAsLostIfItsHandleNeverReportsIt) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  CO_ASSERT_OK(co_await file->write(kChunkSize - 1, to_chain("xx")));
  CO_ASSERT_OK(co_await file->append(to_chain("x")));
  co_await run_storage_outage();
  EXPECT_ERROR(co_await other_handle.read(3, 1), ErrorCode::kIo);
  EXPECT_FALSE(co_await other_handle.close());
  file.reset();
  co_await sleep_for(1s);

  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4), [8388607, 8388610)"));
  EXPECT_ERROR(co_await read_range({3, 4}), ErrorCode::kDataUnavailable);
  EXPECT_ERROR(co_await read_range({kChunkSize, kChunkSize + 1}), ErrorCode::kDataUnavailable);
  EXPECT_TRUE(has_bytes(co_await read_range({4, 10}), "456789"));
  EXPECT_FALSE(co_await wait_until_protected());
  EXPECT_OK(co_await check_consistency());
  EXPECT_FALSE(co_await client->close());

  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("new")));
  EXPECT_OK(co_await wait_until_protected());
  EXPECT_THAT(co_await list_lost_ranges(), IsEmpty());
  EXPECT_OK(co_await check_consistency());
}

SIMULATION_TEST_F(FailedSave, LeavesTheOldBytesIfItIsReported) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  co_await run_storage_outage();
  EXPECT_FALSE(co_await file->truncate(5));
  EXPECT_OK(co_await file->truncate(5));
  file.reset();
  EXPECT_OK(co_await client->close());
  EXPECT_TRUE(has_bytes(co_await read_range(kWholeFile), "01234"));
}

SIMULATION_TEST_F(FailedSave, MarksOnlyTheBytesOfTheHandleThatDidNotReportIt) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_ASSIGN(OpenFile other_handle, co_await client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  CO_ASSERT_OK(co_await other_handle.write(4, to_chain("yy")));
  CO_ASSERT_OK(co_await file->write(8, to_chain("x")));
  co_await run_storage_outage();
  file.reset();
  EXPECT_FALSE(co_await other_handle.close());
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4), [8, 9)"));
  EXPECT_TRUE(has_bytes(co_await read_range({4, 8}), "4567"));
}

SIMULATION_TEST_F(FailedSave, MarksWhatTheLaterChangesOfItsClientHaveLeft) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(0, to_chain("xxxxxxxxxx")));
  co_await run_storage_outage();
  CO_ASSERT_ASSIGN(OpenFile successor, co_await client->open_file(root_user, "/a", O_RDWR));
  for (int count = 0; count < 10; ++count) {
    CO_ASSERT_OK(co_await successor.write(0, to_chain("ab")));
    EXPECT_OK(co_await successor.read(0, 2));
    CO_ASSERT_OK(co_await successor.sync());
  }
  CO_ASSERT_OK(co_await successor.punch_hole({4, 6}));
  CO_ASSERT_OK(co_await successor.truncate(8));
  EXPECT_THAT(co_await list_lost_ranges(), IsEmpty());
  file.reset();
  co_await sleep_for(1s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4), [6, 8)"));
}

SIMULATION_TEST_F(FailedSave, DoesNotMarkBytesThatWereSavedSince) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xxxx")));
  co_await run_storage_outage();
  CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
  CO_ASSERT_ASSIGN(OpenFile successor, co_await other_client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await successor.write(0, to_chain("new")));
  CO_ASSERT_OK(co_await successor.close());
  file.reset();
  co_await sleep_for(1s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [3, 6)"));
  EXPECT_TRUE(has_bytes(co_await read_range({0, 3}), "new"));
}

SIMULATION_TEST_F(FailedSave, IsMarkedWhenTheMetadataServiceReturns) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  for (const std::string& name : cluster.get_meta_names()) cluster.get_host(name).kill();
  file.reset();
  co_await sleep_for(kOutageTime);
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await sleep_for(10s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4)"));
}

SIMULATION_TEST_F(FailedSave, IsMarkedAfterTheLossOfALockExceptWhereTheNextOwnerWrote) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await other_client->put_file(root_user, "/a", to_chain("abcdefghij")));
  CO_ASSERT_OK(co_await take_and_lose_lock(*file));
  CO_ASSERT_ASSIGN(OpenFile successor, co_await other_client->open_file(root_user, "/a", O_RDWR));
  CO_ASSERT_OK(co_await successor.write(0, to_chain("new")));
  CO_ASSERT_OK(co_await successor.close());
  CO_ASSERT_OK(co_await wait_until_protected());
  CO_ASSERT_OK(co_await file->write(2, to_chain("xxxx")));
  CO_ASSERT_OK(co_await file->append(to_chain("xx")));
  file.reset();
  co_await sleep_for(1s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [3, 6), [10, 12)"));
  EXPECT_TRUE(has_bytes(co_await read_range({0, 3}), "new"));
}

SIMULATION_TEST_F(FailedSave, DoesNotExtendAFileThatTheNextLockOwnerTruncated) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await take_and_lose_lock(*file));
  CO_ASSERT_OK(co_await other_client->set_attributes(root_user, file->get_inode_id(), {.size = 4}));
  CO_ASSERT_OK(co_await file->write(2, to_chain("xxxxxxxxxxxx")));
  file.reset();
  co_await sleep_for(1s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4)"));
  EXPECT_TRUE(has_bytes(co_await read_range({4, 20}), ""));
}

SIMULATION_TEST_F(FailedSave, MarksItsOwnBytesAfterManyTruncations) {
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await start_and_open());
  CO_ASSERT_OK(co_await take_and_lose_lock(*file));
  for (uint64_t size = 9; size >= 4; --size)
    CO_ASSERT_OK(co_await other_client->set_attributes(root_user, file->get_inode_id(), {.size = size}));
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await file->write(2, to_chain("xx")));
  file.reset();
  co_await sleep_for(1s);
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 4)"));
  EXPECT_TRUE(has_bytes(co_await read_range({4, 20}), ""));
}

SIMULATION_TEST_F(FailedSave, MarksItsOwnBytesAfterManySavesElsewhere) {
  CO_ASSERT_OK(co_await fail_after_scattered_saves(/*offset=*/2));
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [2, 3)"));
}

SIMULATION_TEST_F(FailedSave, AppendsALostByteIfTheHistoryOfSavesIsTooShort) {
  CO_ASSERT_OK(co_await fail_after_scattered_saves(/*offset=*/52));
  EXPECT_THAT(co_await list_lost_ranges(), ElementsAre("/a [100, 101)"));
  EXPECT_OK(co_await read_range({0, 100}));
  EXPECT_OK(co_await check_consistency());
}

}  // namespace
}  // namespace ridge
