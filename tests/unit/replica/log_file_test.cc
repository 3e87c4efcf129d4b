#include "replica/log_file.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr ShardId kShard{1};
constexpr std::string_view kFirstSegment = "/log/0000000000000001.log";

std::vector<GroupLogRecord> make_records(raft::Position previous, uint64_t term, std::string_view data) {
  return {{kShard, {.term = term, .previous = previous, .entries = {{term, Bytes::copy_from(data)}}}}};
}

struct LogFileTest {
  // Writes the entries "a", "b" and "c" at the indexes 2 to 4, in one block each.
  Task<> write_entries() {
    LogFile log("/log");
    CO_ASSERT_OK(co_await log.replay({}));
    CO_ASSERT_OK(co_await log.start_segment(make_records({1, 1}, 1, "a")));
    CO_ASSERT_OK(co_await log.append(make_records({1, 2}, 1, "b")));
    CO_ASSERT_OK(co_await log.append(make_records({1, 3}, 1, "c")));
  }

  Task<> write_segment(std::vector<GroupLogRecord> checkpoint, bool should_remove_old = false) {
    LogFile log("/log");
    CO_ASSERT_OK(co_await log.replay({}));
    CO_ASSERT_OK(co_await log.start_segment(std::move(checkpoint)));
    if (should_remove_old) CO_ASSERT_OK(co_await log.remove_old_segments());
  }

  // Returns the data of the entries after `applied`.
  static Task<Result<std::string>> replay_entries(raft::Position applied = {1, 1}) {
    LogFile log("/log");
    RIDGE_CO_ASSIGN(auto logs, co_await log.replay({{kShard, applied}}));
    std::string text;
    for (const raft::Entry& entry : logs[kShard].entries) text += entry.data.to_string();
    co_return text;
  }

  void corrupt_block(uint64_t block_index, uint64_t offset) {
    get_simulator().get_host("test").get_disk().corrupt_byte(std::string(kFirstSegment),
                                                             block_index * kDiskBlockSize + offset);
  }
};

SIMULATION_TEST_F(LogFileTest, ReturnsEntriesAfterTheAppliedOne) {
  co_await write_entries();
  EXPECT_EQ(*co_await replay_entries(), "abc");
  EXPECT_EQ(*co_await replay_entries({1, 3}), "c");
  EXPECT_EQ(*co_await replay_entries({1, 9}), "");
  EXPECT_EQ(*co_await replay_entries({2, 3}), "") << "the store holds another entry at index 3";
}

SIMULATION_TEST_F(LogFileTest, LaterRecordReplacesTheSuffix) {
  co_await write_entries();
  co_await write_segment(make_records({1, 2}, 2, "x"));
  EXPECT_EQ(*co_await replay_entries(), "ax");
}

SIMULATION_TEST_F(LogFileTest, DropsTornLastBatchForGood) {
  co_await write_entries();
  corrupt_block(2, 50);
  EXPECT_EQ(*co_await replay_entries(), "ab");
  co_await write_segment(make_records({1, 3}, 2, "x"));
  EXPECT_EQ(*co_await replay_entries(), "abx");
}

SIMULATION_TEST_F(LogFileTest, RemovedSegmentDoesNotReturnAfterAPowerLoss) {
  SimulatedDisk& disk = simulator.get_host("test").get_disk();
  const std::string removed_segment = "/log/0000000000000003.log";
  for (int round = 0; round < 40; ++round) {
    disk.wipe();
    co_await write_entries();
    CO_ASSERT_OK(co_await replace_file(removed_segment, ""));
    // An earlier run removed the empty segment, and its sync of the directory failed.
    CO_ASSERT_OK(co_await disk.remove(removed_segment));
    CO_ASSERT_OK(co_await replay_entries());
    CO_ASSERT_OK(co_await disk.open("/log/0000000000000002.log", {.should_create = true}));
    disk.lose_power();
    CO_ASSERT_OK(co_await replay_entries());
  }
}

SIMULATION_TEST_F(LogFileTest, ReportsDamageBeforeTheLastBatch) {
  for (const uint64_t block_index : {0, 1}) {
    for (const uint64_t offset : {0, 4, 24, 50}) {
      simulator.get_host("test").get_disk().wipe();
      co_await write_entries();
      corrupt_block(block_index, offset);
      EXPECT_ERROR(co_await replay_entries(), ErrorCode::kCorrupt);
    }
  }
}

SIMULATION_TEST_F(LogFileTest, NoDamagedByteChangesAnEntry) {
  for (uint64_t offset = 0; offset < 3 * kDiskBlockSize; offset += offset % kDiskBlockSize < 128 ? 1 : 128) {
    simulator.get_host("test").get_disk().wipe();
    co_await write_entries();
    co_await write_segment({});
    corrupt_block(0, offset);
    const Result<std::string> entries = co_await replay_entries();
    EXPECT_TRUE(entries ? *entries == "abc" : entries.has_error_code(ErrorCode::kCorrupt)) << offset;
  }
}

SIMULATION_TEST_F(LogFileTest, ReportsDamagedEndOfOlderSegment) {
  co_await write_entries();
  co_await write_segment({});
  corrupt_block(2, 50);
  EXPECT_ERROR(co_await replay_entries(), ErrorCode::kCorrupt);
}

SIMULATION_TEST_F(LogFileTest, ReportsStoreOlderThanTheLog) {
  co_await write_entries();
  co_await write_segment(make_records({1, 4}, 1, "d"), true);
  EXPECT_EQ(*co_await replay_entries({1, 4}), "d");
  EXPECT_ERROR(co_await replay_entries({1, 3}), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace ridge
