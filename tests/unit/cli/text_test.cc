#include "report/text.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>

namespace ridge {
namespace {

TEST(TextTest, EscapesWhatTerminalsInterpret) {
  EXPECT_EQ(escape_for_terminal("a b/\xC3\xA9\xF0\x9F\x8C\x8D"), "a b/\xC3\xA9\xF0\x9F\x8C\x8D");
  EXPECT_EQ(escape_for_terminal("\x1b[2J\n\\"), "\\x1b[2J\\n\\\\");
  EXPECT_EQ(escape_for_terminal("\xFF\xC2\x9B\xE2\x82"), "\\xff\\xc2\\x9b\\xe2\\x82");
}

TEST(TextTest, JsonKeepsInvalidBytesAsLoneSurrogates) {
  EXPECT_EQ(format_json({{"path", "\xFF\xC3\xA9\"\n"}}), "{\"path\": \"\\udcff\xC3\xA9\\\"\\n\"}");
  // An encoded surrogate and an overlong slash are invalid UTF-8.
  EXPECT_EQ(format_json("\xED\xB3\xBF\xC0\xAF"), R"("\udced\udcb3\udcbf\udcc0\udcaf")");
}

RC_GTEST_PROP(TextTest, AsciiJsonParsesToSameValue, (std::vector<uint8_t> bytes, uint64_t number)) {
  std::string text;
  for (const uint8_t byte : bytes) text += static_cast<char>(byte % 128);
  const Json value = {{"key" + text, {text, number, nullptr, true, Json::object(), Json::array()}}};
  RC_ASSERT_FALSE(Json::parse(format_json(value)) != value);
}

}  // namespace
}  // namespace ridge
