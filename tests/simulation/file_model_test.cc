#include "simulation/file_model.h"

#include "support/assertions.h"

namespace ridge {
namespace {

constexpr FileModel::Change kPutOfTwoCells{0, 2, FileModel::kCellCount, true};

class FileModelTest : public testing::Test {
 protected:
  std::string put_file(bool is_acknowledged) {
    const FileModel::WriteId id = model.begin_write(kPutOfTwoCells);
    if (is_acknowledged) model.acknowledge_write(id);
    return model.make_write_data(id);
  }
  Status check_read(std::string_view contents) { return model.check_read(model.begin_read(), contents); }

  FileModel model{"/file", 16};
};

TEST_F(FileModelTest, RejectsStaleMissingAndCorruptContents) {
  const std::string old_contents = put_file(true);
  std::string new_contents = put_file(true);
  EXPECT_OK(check_read(new_contents));
  EXPECT_FALSE(check_read(old_contents));
  EXPECT_FALSE(check_read(""));
  EXPECT_FALSE(check_read(new_contents.substr(0, 16)));
  new_contents.back() ^= 1;
  EXPECT_FALSE(check_read(new_contents));
}

TEST_F(FileModelTest, UnacknowledgedPutIsAtomicAndStaysOnceSeen) {
  const std::string old_contents = put_file(true);
  const std::string new_contents = put_file(false);
  EXPECT_OK(check_read(old_contents));
  EXPECT_FALSE(check_read(new_contents.substr(0, 16) + old_contents.substr(16)));
  EXPECT_OK(check_read(new_contents));
  EXPECT_FALSE(check_read(old_contents));
}

TEST_F(FileModelTest, ReadMayMissAConcurrentWrite) {
  const std::string old_contents = put_file(true);
  const uint64_t start_time = model.begin_read();
  put_file(true);
  EXPECT_OK(model.check_read(start_time, old_contents));
}

}  // namespace
}  // namespace ridge
