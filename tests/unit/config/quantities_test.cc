#include "config/quantities.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/result_value.h"

namespace ridge {
namespace {

TEST(QuantitiesTest, ParsesSizes) {
  const std::pair<const char*, uint64_t> cases[] = {
      {"0", 0},           {"4096", 4096},        {"64K", 64 * kKiB},  {"64k", 64 * kKiB},
      {"8MiB", 8 * kMiB}, {"1.5G", 1536 * kMiB}, {"3 MB", 3000000},   {" 2TiB ", 2 * kTiB},
      {"17B", 17},        {"1Pi", 1024 * kTiB},  {"3.75MB", 3750000}, {"9223372036854775807", INT64_MAX}};
  for (const auto& [text, expected_bytes] : cases) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_TRUE(size) << text;
    EXPECT_EQ(*size, expected_bytes) << text;
  }
}

TEST(QuantitiesTest, RejectsInvalidSizes) {
  for (const char* text :
       {"", "K", "-1", "1e3", "1X", "1KiBs", "0x10", "1,5G", "inf", "nan", "8192P", "1..2"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(QuantitiesTest, ParsesDurations) {
  const std::pair<const char*, Duration> cases[] = {{"0", 0s},        {"30", 30s},      {"30s", 30s},
                                                    {"5m", 5min},     {"250ms", 250ms}, {"1.5h", 90min},
                                                    {"1h30m", 90min}, {"7d", 7 * 24h},  {"0.5", 500ms}};
  for (const auto& [text, expected_duration] : cases) {
    const Result<Duration> duration = parse_duration(text);
    ASSERT_TRUE(duration) << text;
    EXPECT_EQ(*duration, expected_duration) << text;
  }
}

TEST(QuantitiesTest, RejectsInvalidDurations) {
  for (const char* text : {"", "s", "-5s", "inf", "5x", "3M", "soon", "40000d", "99999999999999999999999h"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  EXPECT_FALSE(parse_positive_duration("0s"));
}

RC_GTEST_PROP(QuantitiesTest, FormattedDurationParsesToSameValue, (uint32_t millisecond_count)) {
  const Duration duration = std::chrono::milliseconds(millisecond_count);
  RC_ASSERT(parse_duration(format_duration(duration)).value().count() == duration.count());
}

TEST(QuantitiesTest, ParsesOnlyDecimalCountsInRange) {
  EXPECT_EQ(parse_count("010", 1, 10).value(), 10);
  for (const char* text : {"", "0", "11", "-1", "0x2", "2.0", "4294967297"})
    EXPECT_FALSE(parse_count(text, 1, 10)) << text;
}

TEST(QuantitiesTest, FormatsSizes) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(3750000), "3.58 MiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace ridge
