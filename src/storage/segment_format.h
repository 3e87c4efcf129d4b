#pragma once

// Encodes and decodes the records and footers of docs/formats/segments.md. Decoding is safe on any input.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "layout/chunk.h"
#include "runtime/file_system.h"

namespace ridge::storage {

enum class SegmentId : uint32_t {};

inline constexpr uint32_t kMaxBlobSize = kChunkSize;
inline constexpr uint64_t kMaxSegmentSize = 2 * kGiB;
inline constexpr uint32_t kMaxSegmentRecordCount = 65536;
inline constexpr uint32_t kChecksumBlockSize = 16 * kKiB;
inline constexpr std::string_view kRecordMagic = "RGR1";
inline constexpr uint32_t kFixedHeaderSize = 32;
inline constexpr uint32_t kFooterEntrySize = 20;
inline constexpr uint32_t kTrailerSize = 12;

// Seeds the checksum of a header or footer, which is therefore valid at no other position. So blob contents
// that look like records, and stale disk blocks, are never taken for records.
struct DiskPosition {
  uint64_t salt = 0;  // Of the superblock.
  SegmentId segment_id{};
  uint32_t offset = 0;
};

struct RecordHeader {
  BlobId blob_id{};
  uint64_t unit_set_id = 0;
  uint32_t blob_size = 0;
  uint32_t batch_offset = 0;  // Of the first record that was synced together with this one.
  // Element i is the CRC32C of blocks 0 to i, so one pass verifies the blocks and the whole blob.
  absl::InlinedVector<uint32_t, 8> block_checksums;

  uint32_t get_blob_checksum() const { return block_checksums.back(); }
};

struct Record {
  RecordHeader header;
  ByteChain data;
};

struct FooterEntry {
  BlobId blob_id{};
  uint32_t offset = 0;
  uint32_t blob_size = 0;
  uint32_t checksum = 0;
};

constexpr uint32_t get_header_size(uint32_t blob_size) {
  return kFixedHeaderSize + sizeof(uint32_t) * divide_rounding_up(blob_size, kChecksumBlockSize);
}
constexpr uint32_t get_record_size(uint32_t blob_size) { return get_header_size(blob_size) + blob_size; }
// The disk space that a blob needs at the least.
constexpr uint32_t get_stored_size(uint32_t blob_size) {
  return get_record_size(blob_size) + kFooterEntrySize;
}
constexpr uint64_t get_footer_size(uint64_t entry_count) {
  return round_up(entry_count * kFooterEntrySize + kTrailerSize, kDiskBlockSize);
}

// Computes the block checksums. `data` has 1 to kMaxBlobSize bytes.
Record make_record(BlobId blob_id, uint64_t unit_set_id, ByteChain data);

// Writes get_header_size() bytes, and returns their end.
char* encode_record_header(const RecordHeader& header, DiskPosition position, char* destination);
// Writes get_record_size() bytes.
void encode_record(const Record& record, DiskPosition position, char* destination);

// Returns nullopt unless `input` starts with an intact header that was written at `position`.
std::optional<RecordHeader> decode_record_header(std::string_view input, DiskPosition position);

// `data` starts at block `first_block_index` of the blob, and ends with a block.
bool verify_blocks(const RecordHeader& header, uint32_t first_block_index, std::string_view data);

// Returns get_footer_size() bytes, aligned for direct I/O.
Bytes encode_footer(std::span<const FooterEntry> entries, DiskPosition position);

// Returns the size of the footer whose trailer ends `file_end`, or nullopt if there is no trailer.
std::optional<uint64_t> decode_footer_size(std::string_view file_end);

// Returns nullopt unless `footer` is an intact footer that was written at `position`.
std::optional<std::vector<FooterEntry>> decode_footer(std::string_view footer, DiskPosition position);

}  // namespace ridge::storage
