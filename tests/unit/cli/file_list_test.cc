#include "cli/file_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/result_value.h"

namespace ridge {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Result<std::vector<std::string>> parse_list(std::string_view text, bool is_nul_separated,
                                            size_t block_size = 7) {
  FileListParser parser(is_nul_separated);
  std::vector<std::string> paths;
  for (size_t offset = 0; offset < text.size(); offset += block_size) {
    RIDGE_TRY(parser.parse_block(text.substr(offset, block_size), paths));
  }
  RIDGE_TRY(parser.parse_block("", paths));
  return paths;
}

TEST(FileListTest, AcceptsWindowsTextInAnyBlocks) {
  const std::string_view text = "\xEF\xBB\xBFridge:/a\r\n\r\nridge:/b c \r\n \t\nlast";
  for (size_t block_size = 1; block_size <= text.size(); ++block_size) {
    EXPECT_THAT(parse_list(text, false, block_size).value(), ElementsAre("ridge:/a", "ridge:/b c ", "last"));
  }
}

TEST(FileListTest, KeepsAllBytesWithNulSeparators) {
  EXPECT_THAT(parse_list("a\nb\r\0\0\xFF\0"sv, true).value(), ElementsAre("a\nb\r", "\xFF"));
}

TEST(FileListTest, ReportsWrongSeparator) {
  EXPECT_THAT(parse_list("a\nb\0c"sv, false).error().message, HasSubstr("line 2 has a NUL byte; pass -0"));
  EXPECT_THAT(parse_list(std::string(20000, '\n'), true).error().message, HasSubstr("separated by NUL"));
}

}  // namespace
}  // namespace ridge
