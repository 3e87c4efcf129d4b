#include "base/bytes.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/checksum.h"
#include "base/key_encoding.h"

namespace ridge {
namespace {

RC_GTEST_PROP(ByteChain, MatchesString, (const std::vector<std::string>& parts)) {
  ByteChain chain;
  std::string expected;
  for (const std::string& part : parts) {
    chain.append(Bytes::copy_from(part));
    chain.append_zeros(part.size() % 3);
    expected += part + std::string(part.size() % 3, '\0');
  }
  const size_t offset = *rc::gen::inRange<size_t>(0, expected.size() + 1);
  const size_t length = *rc::gen::inRange<size_t>(0, expected.size() - offset + 1);
  RC_ASSERT(chain.slice(offset, length).to_string() == expected.substr(offset, length));
  RC_ASSERT(compute_checksum(chain) == compute_checksum(expected));
}

TEST(Checksum, IsStandardCrc32c) { EXPECT_EQ(compute_checksum(std::string_view("123456789")), 0xe3069283); }

RC_GTEST_PROP(KeyEncoding, PreservesOrderAndValue, (uint64_t left, uint64_t right)) {
  const std::string key = make_key('k', left, "name");
  RC_ASSERT((key < make_key('k', right, "name")) == (left < right));
  RC_ASSERT(key < get_prefix_end(make_key('k', left)));
  std::string_view remainder = std::string_view(key).substr(1);
  RC_ASSERT(take_key_component<uint64_t>(remainder) == left);
  RC_ASSERT(std::string(remainder) == "name");
}

}  // namespace
}  // namespace ridge
