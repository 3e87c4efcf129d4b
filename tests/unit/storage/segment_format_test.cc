#include "storage/segment_format.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

constexpr DiskPosition kPosition{0x1122334455667788, SegmentId{3}, 8192};

std::string encode_to_string(const Record& record) {
  std::string output(get_record_size(record.header.blob_size), '\0');
  encode_record(record, kPosition, output.data());
  return output;
}

TEST(SegmentFormat, ChecksumsDoNotDependOnSlicing) {
  const Bytes contents = TestBlob{1, 3 * kChecksumBlockSize + 5}.make_contents();
  ByteChain sliced;
  for (size_t offset = 0; offset < contents.size(); offset += 7001)
    sliced.append(contents.slice(offset, std::min<size_t>(7001, contents.size() - offset)));
  const RecordHeader header = make_record(BlobId{1}, 0, sliced).header;
  EXPECT_EQ(header.block_checksums, make_record(BlobId{1}, 0, contents).header.block_checksums);
  EXPECT_EQ(header.block_checksums.size(), 4);
  EXPECT_EQ(header.get_blob_checksum(), compute_checksum(contents.view()));
}

TEST(SegmentFormat, RecordHasTheDocumentedLayout) {
  Record record = make_record(BlobId{0x0102}, 0x0304, Bytes::copy_from("123456789"));
  record.header.batch_offset = 0x1000;
  const std::string encoded = encode_to_string(record);
  EXPECT_EQ(encoded.substr(0, 4), "RGR1");
  EXPECT_EQ(encoded.substr(8), std::string("\x02\x01\0\0\0\0\0\0\x04\x03\0\0\0\0\0\0\x09\0\0\0\0\x10\0\0"
                                           "\x83\x92\x06\xe3"
                                           "123456789",
                                           37));
}

TEST(SegmentFormat, EveryChangedOrMissingByteOfARecordIsDetected) {
  const uint32_t blob_size = kChecksumBlockSize + 10;
  std::string encoded = encode_to_string(make_record(BlobId{9}, 4, TestBlob{1, blob_size}.make_contents()));
  const auto is_intact = [&] {
    const std::optional<RecordHeader> header = decode_record_header(encoded, kPosition);
    return header && verify_blocks(*header, 0, std::string_view(encoded).substr(get_header_size(blob_size)));
  };
  EXPECT_TRUE(is_intact());
  for (char& byte : encoded) {
    byte ^= 1;
    EXPECT_FALSE(is_intact());
    byte ^= 1;
  }
  for (size_t length = 0; length < get_header_size(blob_size); ++length)
    EXPECT_FALSE(decode_record_header(encoded.substr(0, length), kPosition));
}

TEST(SegmentFormat, RecordIsValidOnlyAtItsPosition) {
  const std::string encoded = encode_to_string(make_record(BlobId{9}, 0, Bytes::copy_from("x")));
  EXPECT_FALSE(decode_record_header(encoded, {kPosition.salt + 1, kPosition.segment_id, kPosition.offset}));
  EXPECT_FALSE(decode_record_header(encoded, {kPosition.salt, SegmentId{4}, kPosition.offset}));
  EXPECT_FALSE(decode_record_header(encoded, {kPosition.salt, kPosition.segment_id, kPosition.offset + 1}));
}

TEST(SegmentFormat, EveryChangedByteOfAFooterIsDetected) {
  const std::vector<FooterEntry> entries = {{BlobId{5}, 0, 100, 11}, {BlobId{6}, 4096, 200, 12}};
  std::string footer(encode_footer(entries, kPosition).view());
  const std::optional<std::vector<FooterEntry>> decoded = decode_footer(footer, kPosition);
  ASSERT_TRUE(decoded);
  ASSERT_EQ(decoded->size(), 2);
  EXPECT_EQ(decoded->back().blob_id, BlobId{6});
  EXPECT_EQ(decoded->back().offset, 4096);
  EXPECT_EQ(decoded->back().blob_size, 200);
  EXPECT_EQ(decoded->back().checksum, 12);
  for (char& byte : footer) {
    byte ^= 1;
    EXPECT_FALSE(decode_footer(footer, kPosition));
    byte ^= 1;
  }
  EXPECT_FALSE(decode_footer("", kPosition));
}

}  // namespace
}  // namespace ridge::storage
