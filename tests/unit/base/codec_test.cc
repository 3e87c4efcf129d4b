#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/ids.h"

namespace ridge {
namespace {

struct Inner {
  uint32_t count = 7;
  std::string name;
  bool operator==(const Inner&) const = default;
};

struct Outer {
  InodeId inode_id{};
  int64_t offset = 0;
  Inner inner;
  std::vector<Inner> inners;
  std::optional<uint64_t> limit;
  std::optional<Inner> optional_inner;
  WallTime time;
  std::array<char, 3> digest{};
  bool operator==(const Outer&) const = default;
};

struct OuterPrefix {
  InodeId inode_id{};
};

struct WithAttachments {
  ByteChain first;
  std::vector<ByteChain> others;
};

TEST(Codec, PreservesZeroAndEmptyValues) {
  const Outer message{.inode_id = kRootInode,
                      .offset = -5,
                      .inner = {.count = 0},
                      .inners = {{.count = 0}, {.count = 3, .name = std::string("a\0b", 3)}},
                      .limit = 0,
                      .optional_inner = Inner{.count = 0},
                      .time = WallTime(-3s),
                      .digest = {'x', 0, 'z'}};
  EXPECT_EQ(*decode<Outer>(encode(message)), message);
}

TEST(Codec, RefusesAnUnknownFieldUnlessItIsZero) {
  struct Extended {
    InodeId inode_id{};
    uint32_t appended_field = 0;
  };
  EXPECT_TRUE(decode<OuterPrefix>(encode(Extended{kRootInode, 0})).has_value());
  EXPECT_TRUE(decode<OuterPrefix>(encode(Extended{kRootInode, 1})).has_error_code(ErrorCode::kProtocol));
}

TEST(Codec, DecodesAppendedFieldsOfAnOlderValueAsZero) {
  EXPECT_EQ(*decode<Outer>(encode(OuterPrefix{InodeId{9}})),
            (Outer{.inode_id = InodeId{9}, .inner = {.count = 0}}));
}

TEST(Codec, CarriesByteChainsAsAttachments) {
  ByteChain attachments;
  const std::string fields =
      encode(WithAttachments{Bytes::copy_from("abc"), {ByteChain(), Bytes::copy_from("de")}}, &attachments);
  const auto message = decode<WithAttachments>(fields, attachments.flatten());
  EXPECT_EQ(message->first.to_string(), "abc");
  ASSERT_EQ(message->others.size(), 2);
  EXPECT_EQ(message->others[1].to_string(), "de");
  EXPECT_TRUE(decode<WithAttachments>(fields, Bytes::copy_from("abcd")).has_error_code(ErrorCode::kProtocol));
}

TEST(Codec, RefusesIntegerOverflow) {
  EXPECT_TRUE(decode<Inner>(encode(OuterPrefix{kRootInode})).has_error_code(ErrorCode::kProtocol));
}

TEST(Codec, RefusesMessageThatExpandsTooMuch) {
  struct Wide {
    std::vector<Outer> elements;
  };
  std::string input;
  for (int index = 0; index < 100000; ++index) input.append("\x0a\x00", 2);
  EXPECT_TRUE(decode<Wide>(input).has_error_code(ErrorCode::kProtocol));
}

RC_GTEST_PROP(Codec, DecodesDamagedInputToErrorOrStableValue, (size_t position, char byte)) {
  std::string input = encode(Outer{.inode_id = kRootInode, .inners = {{1, "one"}, {2, "two"}}, .limit = 300});
  input[position % input.size()] = byte;
  const auto message = decode<Outer>(input);
  if (message) {
    RC_ASSERT(*decode<Outer>(encode(*message)) == *message);
  } else {
    RC_ASSERT(message.has_error_code(ErrorCode::kProtocol));
  }
}

}  // namespace
}  // namespace ridge
