#include "meta/namespace/file_lock_table.h"

#include "support/memory_leadership.h"
#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

constexpr InodeId kFileId{1000};

FileLock make_flock(LockMode mode, uint64_t owner_id) { return {LockKind::kFlock, mode, owner_id}; }

// Returns the number of locks that it has read.
size_t set_flock(FileLockTable& table, Transaction& store, LockMode mode, uint64_t owner_id,
                 bool may_separate) {
  const HeldLock request{SessionId{1 + owner_id / 16}, make_flock(mode, owner_id)};
  std::vector<HeldLock> old_locks = FileLockTable::load_main_locks(store, kFileId);
  table.append_separate_locks(old_locks, kFileId, request, [](const HeldLock&) { return true; });
  std::vector<HeldLock> new_locks = old_locks;
  if (!find_lock_conflict(old_locks, request)) apply_lock(new_locks, request);
  table.replace_locks(store, kFileId, old_locks, new_locks, may_separate);
  return old_locks.size();
}

TEST(FileLockTable, RequestReadsFewOfManySharedLocks) {
  constexpr uint64_t kOwnerCount = 32000;
  MemoryLeadership store;
  FileLockTable table;
  for (uint64_t id = 0; id < kOwnerCount; ++id)
    ASSERT_LE(set_flock(table, store, LockMode::kShared, id, true), 16);
  FileLockTable recovered_table;
  size_t recovered_count = 0;
  recovered_table.recover_locks(store, [&](InodeId, const HeldLock&) { ++recovered_count; });
  EXPECT_EQ(recovered_count, kOwnerCount);
  EXPECT_EQ(set_flock(recovered_table, store, LockMode::kExclusive, kOwnerCount, true), 1);
  for (uint64_t id = 0; id < kOwnerCount; ++id)
    ASSERT_EQ(set_flock(recovered_table, store, LockMode::kUnlocked, id, true), 1);
  EXPECT_TRUE(store.values.empty());
}

TEST(FileLockTable, FormatVersion5HasOneRecord) {
  MemoryLeadership store;
  FileLockTable table;
  for (uint64_t id = 0; id < 100; ++id) set_flock(table, store, LockMode::kShared, id, false);
  EXPECT_EQ(store.values.size(), 1);
  set_flock(table, store, LockMode::kShared, 100, true);
  EXPECT_EQ(store.values.size(), 101);
  EXPECT_EQ(table.load_all_locks(store, kFileId).size(), 101);
}

struct SharedLocks : NamespaceFixture {
  static Task<> upgrade_lock(NamespaceClient& locker, InodeId inode_id, bool& is_acquired) {
    EXPECT_OK(co_await locker.set_lock(kRoot, inode_id, {.mode = LockMode::kExclusive}, true));
    is_acquired = true;
  }
};

SIMULATION_TEST_F(SharedLocks, SeparateRecordsBlockAnUpgradeUntilTheirSessionEnds) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  std::unique_ptr<TestClient> reader = co_await connect_client();
  for (uint64_t id = 0; id < 50; ++id)
    CO_ASSERT_OK(
        co_await reader->names.set_lock(kRoot, file_id, {.mode = LockMode::kShared, .owner_id = id}));
  CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, {.mode = LockMode::kShared}));
  co_await fail_over(get_shard_id(file_id));
  EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, {.mode = LockMode::kExclusive}),
               ErrorCode::kWouldBlock);
  EXPECT_OK(co_await names->set_lock(kRoot, file_id, make_flock(LockMode::kExclusive, 1)));
  CO_ASSERT_ASSIGN(const auto conflict,
                   co_await names->test_lock(kRoot, file_id, {.mode = LockMode::kExclusive}));
  EXPECT_TRUE(conflict);
  bool is_acquired = false;
  TaskGroup waiters;
  waiters.spawn(upgrade_lock(*names, file_id, is_acquired));
  co_await sleep_for(10s);
  EXPECT_FALSE(is_acquired);
  reader.reset();
  EXPECT_TRUE(co_await wait_until([&] { return is_acquired; }, 3 * ShardOptions().session_timeout));
  reader = co_await connect_client();
  EXPECT_ERROR(co_await reader->names.set_lock(kRoot, file_id, {.mode = LockMode::kShared}),
               ErrorCode::kWouldBlock);
}

SIMULATION_TEST_F(SharedLocks, ReleaseOfALostLockDoesNotRewriteTheOthers) {
  constexpr uint64_t kOwnerCount = 5000;
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file");
  std::vector<uint64_t> owner_ids;
  for (uint64_t index = 0; index < kOwnerCount; ++index) {
    // Random, as those of the kernel are, so that the log does not compress them.
    owner_ids.push_back(get_runtime().get_random()());
    CO_ASSERT_OK(co_await names->set_lock(kRoot, file_id, make_flock(LockMode::kShared, owner_ids.back())));
  }
  // The deletion of the file revokes its locks, as an exclusive lock does after the session has expired.
  CO_ASSERT_OK(co_await names->unlink(kRoot, kRootInode, "file"));
  const uint64_t previous_bytes = simulator.get_network().get_sent_bytes();
  EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, make_flock(LockMode::kUnlocked, owner_ids.front())),
               ErrorCode::kIo);
  const uint64_t sent_bytes = simulator.get_network().get_sent_bytes() - previous_bytes;
  EXPECT_LT(sent_bytes, kOwnerCount * sizeof(uint64_t)) << "a release rewrote all lost locks of its session";
  co_await fail_over(get_shard_id(file_id));
  for (const uint64_t owner_id : std::span(owner_ids).subspan(1)) {
    if (owner_id == owner_ids.back())
      EXPECT_ERROR(co_await names->make_directory(kRoot, kRootInode, "fenced", 0755), ErrorCode::kIo);
    EXPECT_ERROR(co_await names->set_lock(kRoot, file_id, make_flock(LockMode::kUnlocked, owner_id)),
                 ErrorCode::kIo);
  }
  EXPECT_OK(co_await names->make_directory(kRoot, kRootInode, "recovered", 0755));
}

}  // namespace
}  // namespace ridge
