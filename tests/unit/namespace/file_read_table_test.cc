#include "meta/file_read_table.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr SessionId kWriterId{1};
constexpr SessionId kReaderId{2};
constexpr InodeId kFileId{1};

SIMULATION_TEST(FileReadTable, EvictionKeepsTheReadsOfOtherSessions) {
  FileReadTable table;
  EXPECT_TRUE(table.has_other_reader(kFileId, kWriterId, get_time() - 1s));
  const TimePoint write_time = get_time() + 1s;
  const auto evict_entries = [&] {
    for (uint64_t index = 0; index < 3 * FileReadTable::kGenerationSize; ++index)
      table.record_read(InodeId{index + 1}, kWriterId, write_time + 2s);
  };
  evict_entries();
  EXPECT_FALSE(table.has_other_reader(kFileId, kWriterId, write_time));
  table.record_read(kFileId, kReaderId, write_time + 1s);
  EXPECT_TRUE(table.has_other_reader(kFileId, kWriterId, write_time));
  evict_entries();
  EXPECT_TRUE(table.has_other_reader(kFileId, kWriterId, write_time));
  EXPECT_FALSE(table.has_other_reader(kFileId, kWriterId, write_time + 2s));
  co_return;
}

}  // namespace
}  // namespace ridge
