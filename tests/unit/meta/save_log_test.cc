#include "meta/files/save_log.h"

#include <gtest/gtest.h>

#include <map>

#include "meta/files/save_tracker.h"

namespace ridge {
namespace {

constexpr InodeId kFileId{7};

class SaveLog : public testing::Test, public Transaction {
 public:
  std::optional<std::string> get(std::string_view key) override {
    const auto entry = values.find(key);
    return entry == values.end() ? std::nullopt : std::optional(entry->second);
  }
  void scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) override {
    for (auto entry = values.lower_bound(begin); entry != values.end() && entry->first < end; ++entry) {
      if (!visitor(entry->first, entry->second)) return;
    }
  }
  void put(std::string key, std::string value) override { values[key] = std::move(value); }
  void erase(std::string key) override { values.erase(key); }

  std::map<std::string, std::string, std::less<>> values;
};

TEST_F(SaveLog, UnitesTheRangesOfConsecutiveSavesOnly) {
  log_save(*this, kFileId, {1, 2, {{0, 10}}});
  log_save(*this, InodeId{8}, {2, 3, {{50, 60}}});
  log_save(*this, kFileId, {2, 100, {{2, 3}, {10, 12}, {20, 21}}});
  log_save(*this, kFileId, {101, 102, {}});
  EXPECT_EQ(find_logged_ranges(*this, kFileId, 1, 100), (RangeList{{0, 12}, {20, 21}}));
  EXPECT_EQ(find_logged_ranges(*this, kFileId, 2, 100), (RangeList{{2, 3}, {10, 12}, {20, 21}}));
  EXPECT_EQ(find_logged_ranges(*this, kFileId, 101, 102), RangeList{});
  EXPECT_FALSE(find_logged_ranges(*this, kFileId, 0, 100));
  EXPECT_FALSE(find_logged_ranges(*this, kFileId, 1, 101));
  EXPECT_FALSE(find_logged_ranges(*this, kFileId, 1, 102));
}

TEST_F(SaveLog, ErasesItsOldestRecords) {
  constexpr Generation kRecordCount = 65536;
  for (Generation generation = 0; generation < kRecordCount + 10; ++generation)
    log_save(*this, kFileId, {generation, generation + 1, {{0, 1}}});
  EXPECT_EQ(values.size(), 2 * kRecordCount + 1);
  EXPECT_FALSE(find_logged_ranges(*this, kFileId, 9, kRecordCount + 10));
  EXPECT_TRUE(find_logged_ranges(*this, kFileId, 10, kRecordCount + 10));
}

TEST_F(SaveLog, StartsWithASharedSaveAndContinuesInTheNextTerm) {
  OpenTable opens;
  SaveTracker(opens).record_save(*this, kFileId, SessionId{1}, {1, 2, {{0, 1}}});
  EXPECT_TRUE(values.empty());
  opens.insert_open(kFileId, SessionId{2});
  SaveTracker(opens).record_save(*this, kFileId, SessionId{1}, {2, 3, {{2, 3}}});
  SaveTracker tracker(opens);
  tracker.record_save(*this, kFileId, SessionId{2}, {3, 4, {{4, 5}}});
  EXPECT_EQ(tracker.find_ranges_saved_since(*this, kFileId, 2, 4), (RangeList{{2, 3}, {4, 5}}));
}

TEST_F(SaveLog, DISABLED_KeepsASaveAfterManySavesOfAnotherFile) {
  log_save(*this, kFileId, {1, 2, {{0, 1}}});
  for (Generation generation = 0; generation < 65536; ++generation)
    log_save(*this, InodeId{8}, {generation, generation + 1, {{0, 1}}});
  const OpenTable opens;
  EXPECT_TRUE(SaveTracker(opens).find_ranges_saved_since(*this, kFileId, 1, 2))
      << "a new leader lacks the saved ranges";
}

}  // namespace
}  // namespace ridge
