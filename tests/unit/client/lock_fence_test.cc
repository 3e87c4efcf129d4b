#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr FileLock kFirstByteLock{.mode = LockMode::kExclusive, .end_offset = 1};
constexpr FileLock kFirstByteRelease{.end_offset = 1};
constexpr FileLock kSecondByteLock{.mode = LockMode::kExclusive, .begin_offset = 1, .end_offset = 2};
constexpr FileLock kSecondByteRelease{.begin_offset = 1, .end_offset = 2};

class LockFencing : public ClientFixture {
 public:
  // Opens a file with the contents "initial" on `client`, and takes kFirstByteLock.
  Task<Result<OpenFile>> open_locked_file() {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await client->put_file(root_user, in_root("a"), to_chain("initial")));
    RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
    RIDGE_CO_TRY(co_await set_lock(file, kFirstByteLock));
    co_return file;
  }

  Task<Status> set_lock(const OpenFile& file, FileLock lock) {
    return client->get_namespace().set_lock(root_user, file.get_inode_id(), lock);
  }
};

SIMULATION_TEST_F(LockFencing, RefusesChangesUntilTheLastHandleIsClosed) {
  {
    CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
    CO_ASSERT_OK(co_await file.write(0, to_chain("buffered")));
    CO_ASSERT_OK(co_await end_session(file));
    EXPECT_ERROR(co_await set_lock(file, kSecondByteLock), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.sync(), ErrorCode::kIo);
    EXPECT_ERROR(co_await set_lock(file, {}), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.write(0, to_chain("later")), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.truncate(0), ErrorCode::kIo);
    EXPECT_ERROR(co_await file.punch_hole({0, 3}), ErrorCode::kIo);
    EXPECT_ERROR(co_await client->open_file(root_user, file.get_inode_id(), O_RDWR | O_TRUNC),
                 ErrorCode::kIo);
    EXPECT_ERROR(co_await file.close(), ErrorCode::kIo);
  }
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "initial"));
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file(root_user, in_root("a"), O_RDWR));
  EXPECT_OK(co_await set_lock(file, kFirstByteLock));
  EXPECT_OK(co_await file.truncate(1));
}

SIMULATION_TEST_F(LockFencing, OutlastsTheReleaseOfOneOfTwoRanges) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await set_lock(file, kSecondByteLock));
  CO_ASSERT_OK(co_await set_lock(file, kSecondByteRelease));
  CO_ASSERT_OK(co_await end_session(file));
  EXPECT_ERROR(co_await file.truncate(0), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, IdleClientKeepsItsLockThroughARelay) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(const std::string leader_name,
                   co_await cluster.find_leader_name(get_shard_id(file.get_inode_id())));
  simulator.get_network().block(simulator.get_executing_host()->get_name(), leader_name);
  co_await sleep_for(2min);
  EXPECT_OK(co_await file.write(0, to_chain("new")));
  EXPECT_OK(co_await file.close());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "newtial"));
}

SIMULATION_TEST_F(LockFencing, RefusesTheBufferedWritesOfTheHolderToAnotherFile) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(OpenFile journal, co_await client->open_file(root_user, in_root("b"), O_RDWR | O_CREAT));
  journal.add_lock_fences({client->get_namespace().get_lock_fence(file.get_inode_id())});
  CO_ASSERT_OK(co_await journal.write(0, to_chain("late")));
  CO_ASSERT_OK(co_await end_session(file));
  CO_ASSERT_OK(co_await other_client->put_file(root_user, in_root("b"), to_chain("next")));
  journal.stop_reporting();
  EXPECT_ERROR(co_await journal.close(), ErrorCode::kIo);
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("b")), "next"));
}

SIMULATION_TEST_F(LockFencing, ConcurrentChangeRemovesNoFence) {
  CO_ASSERT_ASSIGN(const OpenFile file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(OpenFile journal, co_await client->open_file(root_user, in_root("b"), O_RDWR | O_CREAT));
  const auto scope = journal.add_lock_fences({client->get_namespace().get_lock_fence(file.get_inode_id())});
  journal.add_lock_fences({});
  journal.set_writer_credentials(root_user);
  CO_ASSERT_OK(co_await journal.write(0, to_chain("late")));
  CO_ASSERT_OK(co_await end_session(file));
  EXPECT_ERROR(co_await journal.close(), ErrorCode::kIo);
}

SIMULATION_TEST_F(LockFencing, DISABLED_SavesTheWritesOfAHandleWithoutTheLock) {
  CO_ASSERT_ASSIGN(const OpenFile locked_file, co_await open_locked_file());
  CO_ASSERT_ASSIGN(OpenFile fenced_file,
                   co_await client->open_file(root_user, in_root("b"), O_RDWR | O_CREAT));
  CO_ASSERT_ASSIGN(OpenFile unfenced_file, co_await client->open_file(root_user, in_root("b"), O_RDWR));
  fenced_file.add_lock_fences({client->get_namespace().get_lock_fence(locked_file.get_inode_id())});
  CO_ASSERT_OK(co_await unfenced_file.write(0, to_chain("kept")));
  CO_ASSERT_OK(co_await fenced_file.write(4, to_chain("late")));
  CO_ASSERT_OK(co_await end_session(locked_file));
  const Status status = co_await unfenced_file.sync();
  EXPECT_FALSE(status.has_error_code(ErrorCode::kIo)) << "the save without a lock failed with EIO";
  EXPECT_OK(status);
}

SIMULATION_TEST_F(LockFencing, EndsWithTheLastLock) {
  CO_ASSERT_ASSIGN(OpenFile file, co_await open_locked_file());
  CO_ASSERT_OK(co_await set_lock(file, kFirstByteRelease));
  CO_ASSERT_OK(co_await end_session(file));
  EXPECT_OK(co_await file.write(0, to_chain("new")));
  EXPECT_OK(co_await file.close());
}

}  // namespace
}  // namespace ridge
