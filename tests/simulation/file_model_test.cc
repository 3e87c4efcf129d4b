#include "simulation/cluster/file_model.h"

#include "layout/chunk.h"
#include "simulation/cluster/append_model.h"
#include "simulation/cluster/clock_model.h"
#include "support/assertions.h"

namespace ridge {
namespace {

constexpr uint32_t kCellCount = FileModel::kCellCount;

class FileModelTest : public testing::Test {
 protected:
  std::string put_file(bool is_acknowledged) {
    const FileModel::WriteId id = model.begin_write({0, 2, kCellCount, true, false, 2});
    if (is_acknowledged) model.acknowledge_write(id);
    return std::string(model.make_cell_data(id, 0).view()).append(model.make_cell_data(id, 1).view());
  }
  FileModel::Snapshot make_snapshot(std::string_view contents) {
    return {InodeId{1}, ++generation, Bytes::copy_from(contents)};
  }
  Status check_read(std::string_view contents) {
    return model.check_read(model.begin_read(), make_snapshot(contents));
  }

  FileModel model{"/file", 16};
  uint64_t generation = 0;
};

TEST_F(FileModelTest, RejectsStaleTruncatedAndCorruptContents) {
  const std::string old_contents = put_file(true);
  std::string new_contents = put_file(true);
  EXPECT_OK(check_read(new_contents));
  EXPECT_FALSE(check_read(old_contents));
  EXPECT_FALSE(check_read(""));
  EXPECT_FALSE(check_read(new_contents.substr(0, 16)));
  EXPECT_FALSE(check_read(new_contents + std::string(16, '\0')));
  new_contents.back() ^= 1;
  EXPECT_FALSE(check_read(new_contents));
}

TEST_F(FileModelTest, DistinguishesAMissingFileFromAnEmptyOne) {
  EXPECT_FALSE(check_read(""));
  model.acknowledge_write(model.begin_write({0, 0, kCellCount, true, false, 0}));
  EXPECT_OK(check_read(""));
  EXPECT_FALSE(model.check_read(model.begin_read(), std::nullopt));
  model.acknowledge_write(model.begin_write({.end_cell = kCellCount, .is_removal = true}));
  EXPECT_OK(model.check_read(model.begin_read(), std::nullopt));
  EXPECT_FALSE(check_read(""));
}

TEST_F(FileModelTest, UnacknowledgedPutIsAtomicAndStaysOnceSeen) {
  const std::string old_contents = put_file(true);
  const std::string new_contents = put_file(false);
  EXPECT_OK(check_read(old_contents));
  EXPECT_FALSE(check_read(new_contents.substr(0, 16) + old_contents.substr(16)));
  EXPECT_OK(check_read(new_contents));
  EXPECT_FALSE(check_read(old_contents));
}

TEST_F(FileModelTest, ReadMayMissAConcurrentWriteButAGenerationHasOneVersion) {
  FileModel::Snapshot snapshot = make_snapshot(put_file(true));
  const uint64_t start_time = model.begin_read();
  const std::string new_contents = put_file(true);
  EXPECT_OK(model.check_read(start_time, snapshot));
  snapshot.data = Bytes::copy_from(new_contents);
  EXPECT_FALSE(model.check_read(start_time, snapshot));
}

// Cell 7 crosses the end of chunk 0.
class CrossingCellTest : public FileModelTest {
 protected:
  CrossingCellTest() {
    model = FileModel("/file", 1'100'000);
    model.acknowledge_write(model.begin_write({0, 0, kCellCount, true, false, 0}));
  }

  std::string make_contents(FileModel::WriteId id) const {
    std::string contents;
    for (uint32_t cell = 0; cell < kCellCount; ++cell) contents += model.make_cell_data(id, cell).view();
    return contents;
  }
};

TEST_F(CrossingCellTest, UnacknowledgedWriteMayEndOnlyAtTheChunkBoundary) {
  const FileModel::WriteId id = model.begin_write({0, kCellCount, kCellCount});
  const std::string contents = make_contents(id);
  const uint64_t cell_offset = model.get_cell_range(7).begin;
  const Bytes first_part = Bytes::copy_from(contents.substr(cell_offset, kChunkSize - cell_offset));
  EXPECT_OK(check_read(contents.substr(0, kChunkSize)));
  EXPECT_OK(model.check_cell_read(model.begin_read(), 7, first_part));
  EXPECT_FALSE(check_read(contents.substr(0, kChunkSize - 8)));
  EXPECT_FALSE(check_read(contents.substr(0, kChunkSize + 8)));
  model.acknowledge_write(id);
  EXPECT_FALSE(check_read(contents.substr(0, kChunkSize)));
  EXPECT_FALSE(model.check_cell_read(model.begin_read(), 7, first_part));
  EXPECT_OK(check_read(contents));
}

TEST_F(CrossingCellTest, RejectsAPartOfAPutAndAStaleOrCorruptSecondPart) {
  const FileModel::Change put{0, kCellCount, kCellCount, true, false, kCellCount};
  const FileModel::WriteId old_id = model.begin_write(put);
  const std::string old_contents = make_contents(old_id);
  EXPECT_FALSE(check_read(old_contents.substr(0, kChunkSize)));
  model.acknowledge_write(old_id);
  std::string new_contents = make_contents(model.begin_write(put));
  const std::string mixed_contents = new_contents.substr(0, kChunkSize) + old_contents.substr(kChunkSize);
  EXPECT_FALSE(check_read(mixed_contents));
  EXPECT_OK(check_read(new_contents));
  EXPECT_FALSE(model.check_cell_read(model.begin_read(), 7,
                                     Bytes::copy_from(mixed_contents.substr(model.get_cell_range(7).begin))));
  new_contents.back() ^= 1;
  EXPECT_FALSE(check_read(new_contents));
}

TEST(FastestClockModel, FollowsTheFastestClockAtEachMoment) {
  FastestClockModel clock;
  clock.begin_drift(0s, -800'000);
  EXPECT_EQ(clock.get_time(10s), 10s);
  clock.begin_drift(10s, 4'000'000);
  clock.begin_drift(11s, 100'000);
  EXPECT_EQ(clock.get_time(12s), 20s);
  clock.end_drift(12s, 4'000'000);
  clock.end_drift(22s, 100'000);
  EXPECT_EQ(clock.get_time(23s), 32s);
}

TEST(AppendModel, RejectsMissingRepeatedTornAndReorderedRecords) {
  const auto check_records = [](std::initializer_list<AppendModel::RecordId> ids,
                                size_t dropped_byte_count = 0) {
    AppendModel model(20);
    model.acknowledge_append(model.begin_append());
    model.acknowledge_append(model.begin_append());
    model.begin_append();
    std::string contents;
    for (const AppendModel::RecordId id : ids) contents += model.make_record(id);
    return model.check_read(model.begin_read(), contents.substr(0, contents.size() - dropped_byte_count));
  };
  EXPECT_OK(check_records({0, 1}));
  EXPECT_OK(check_records({0, 1, 2}));
  EXPECT_FALSE(check_records({0}));
  EXPECT_FALSE(check_records({0, 1, 1}));
  EXPECT_FALSE(check_records({0, 1, 2}, 1));
  EXPECT_FALSE(check_records({1, 0}));
}

}  // namespace
}  // namespace ridge
