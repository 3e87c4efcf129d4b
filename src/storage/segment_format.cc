#include "storage/segment_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/assertion.h"
#include "base/checksum.h"

namespace ridge::storage {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kFooterMagic = "RGF1";
// In a record, the magic and the header checksum precede the bytes that the checksum covers.
constexpr size_t kHeaderPrefixSize = 8;

// Returns the end of the written fields.
template <typename... Fields>
char* write_fields(char* destination, const Fields&... fields) {
  ((std::memcpy(destination, &fields, sizeof(fields)), destination += sizeof(fields)), ...);
  return destination;
}

// Returns the end of the read fields.
template <typename... Fields>
const char* read_fields(const char* source, Fields&... fields) {
  ((std::memcpy(&fields, source, sizeof(fields)), source += sizeof(fields)), ...);
  return source;
}

uint32_t compute_seeded_checksum(std::string_view data, DiskPosition position) {
  std::array<char, 16> seed;
  write_fields(seed.data(), position.salt, position.segment_id, position.offset);
  return compute_checksum(data, compute_checksum(std::string_view(seed.data(), seed.size())));
}

bool is_valid_blob_size(uint32_t blob_size) { return blob_size > 0 && blob_size <= kMaxBlobSize; }

std::optional<uint32_t> decode_entry_count(std::string_view file_end) {
  if (file_end.size() < kTrailerSize) return std::nullopt;
  const std::string_view trailer = file_end.substr(file_end.size() - kTrailerSize);
  uint32_t entry_count = 0;
  read_fields(trailer.data() + kFooterMagic.size(), entry_count);
  if (!trailer.starts_with(kFooterMagic) || entry_count > kMaxSegmentRecordCount) return std::nullopt;
  return entry_count;
}

}  // namespace

Record make_record(BlobId blob_id, uint64_t unit_set_id, ByteChain data) {
  RIDGE_ASSERT(!data.empty() && data.size() <= kMaxBlobSize);
  RecordHeader header{blob_id, unit_set_id, static_cast<uint32_t>(data.size())};
  uint32_t checksum = 0;
  size_t offset = 0;
  for (const Bytes& slice : data.get_slices()) {
    for (std::string_view rest = slice.view(); !rest.empty();) {
      const std::string_view part = rest.substr(0, kChecksumBlockSize - offset % kChecksumBlockSize);
      checksum = compute_checksum(part, checksum);
      offset += part.size();
      rest.remove_prefix(part.size());
      if (offset % kChecksumBlockSize == 0 || offset == data.size())
        header.block_checksums.push_back(checksum);
    }
  }
  return {std::move(header), std::move(data)};
}

char* encode_record_header(const RecordHeader& header, DiskPosition position, char* destination) {
  char* const fields = destination + kHeaderPrefixSize;
  char* end = write_fields(fields, header.blob_id, header.unit_set_id, header.blob_size, header.batch_offset);
  for (const uint32_t checksum : header.block_checksums) end = write_fields(end, checksum);
  write_fields(std::ranges::copy(kRecordMagic, destination).out,
               compute_seeded_checksum({fields, end}, position));
  return end;
}

void encode_record(const Record& record, DiskPosition position, char* destination) {
  record.data.copy_to(encode_record_header(record.header, position, destination));
}

std::optional<RecordHeader> decode_record_header(std::string_view input, DiskPosition position) {
  if (input.size() < kFixedHeaderSize || !input.starts_with(kRecordMagic)) return std::nullopt;
  RecordHeader header;
  uint32_t header_checksum = 0;
  const char* cursor = read_fields(input.data() + kRecordMagic.size(), header_checksum, header.blob_id,
                                   header.unit_set_id, header.blob_size, header.batch_offset);
  if (!is_valid_blob_size(header.blob_size) || header.batch_offset > position.offset ||
      header.batch_offset % kDiskBlockSize != 0) {
    return std::nullopt;
  }
  const uint32_t header_size = get_header_size(header.blob_size);
  if (input.size() < header_size) return std::nullopt;
  const std::string_view fields = input.substr(kHeaderPrefixSize, header_size - kHeaderPrefixSize);
  if (compute_seeded_checksum(fields, position) != header_checksum) return std::nullopt;
  header.block_checksums.resize(divide_rounding_up(header.blob_size, kChecksumBlockSize));
  for (uint32_t& checksum : header.block_checksums) cursor = read_fields(cursor, checksum);
  return header;
}

bool verify_blocks(const RecordHeader& header, uint32_t first_block_index, std::string_view data) {
  uint32_t checksum = first_block_index == 0 ? 0 : header.block_checksums[first_block_index - 1];
  for (size_t offset = 0; offset < data.size(); offset += kChecksumBlockSize) {
    checksum = compute_checksum(data.substr(offset, kChecksumBlockSize), checksum);
    if (checksum != header.block_checksums[first_block_index + offset / kChecksumBlockSize]) return false;
  }
  return true;
}

Bytes encode_footer(std::span<const FooterEntry> entries, DiskPosition position) {
  const Buffer footer(get_footer_size(entries.size()), kDiskBlockSize);
  char* end = footer.data();
  for (const FooterEntry& entry : entries)
    end = write_fields(end, entry.blob_id, entry.offset, entry.blob_size, entry.checksum);
  char* const trailer = footer.data() + footer.size() - kTrailerSize;
  std::fill(end, trailer, 0);
  end = write_fields(std::ranges::copy(kFooterMagic, trailer).out, static_cast<uint32_t>(entries.size()));
  write_fields(end, compute_seeded_checksum({footer.data(), end}, position));
  return footer.share();
}

std::optional<uint64_t> decode_footer_size(std::string_view file_end) {
  const std::optional<uint32_t> entry_count = decode_entry_count(file_end);
  if (!entry_count) return std::nullopt;
  return get_footer_size(*entry_count);
}

std::optional<std::vector<FooterEntry>> decode_footer(std::string_view footer, DiskPosition position) {
  if (decode_footer_size(footer) != footer.size()) return std::nullopt;
  uint32_t checksum = 0;
  const size_t checksum_offset = footer.size() - sizeof(checksum);
  read_fields(footer.data() + checksum_offset, checksum);
  if (compute_seeded_checksum(footer.substr(0, checksum_offset), position) != checksum) return std::nullopt;

  std::vector<FooterEntry> entries(*decode_entry_count(footer));
  const char* cursor = footer.data();
  for (FooterEntry& entry : entries) {
    cursor = read_fields(cursor, entry.blob_id, entry.offset, entry.blob_size, entry.checksum);
    if (!is_valid_blob_size(entry.blob_size) ||
        uint64_t{entry.offset} + get_record_size(entry.blob_size) > position.offset) {
      return std::nullopt;
    }
  }
  return entries;
}

}  // namespace ridge::storage
