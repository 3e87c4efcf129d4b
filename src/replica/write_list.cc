#include "replica/write_list.h"

#include <lz4.h>

#include <boost/endian/conversion.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

// No list starts like this, because no key has 256 MiB.
constexpr std::string_view kCompressionMarker = "\xff\xff\xff\x7f";
// The marker, and the size of the list.
constexpr size_t kCompressionHeaderBytes = kCompressionMarker.size() + sizeof(uint32_t);
// A shorter list has few repetitions, and shares its packet and its disk block with others.
constexpr size_t kMinCompressedListBytes = RIDGE_STEP_SIZE(kKiB);
constexpr uint64_t kMaxCompressionRatio = 255;  // Of LZ4.

}  // namespace

void append_write(std::string& list, std::string_view key, std::optional<std::string_view> value) {
  protozero::add_varint_to_buffer(&list, key.size());
  protozero::add_varint_to_buffer(&list, value ? value->size() + 1 : 0);
  list.append(key);
  if (value) list.append(*value);
}

Status visit_writes(
    std::string_view list,
    absl::FunctionRef<void(std::string_view key, std::optional<std::string_view> value)> visitor) {
  const char* position = list.data();
  const char* const end = position + list.size();
  const auto take_text = [&](uint64_t size) {
    if (size > static_cast<uint64_t>(end - position)) throw protozero::end_of_buffer_exception();
    return std::string_view(std::exchange(position, position + size), size);
  };
  try {
    while (position != end) {
      const uint64_t key_size = protozero::decode_varint(&position, end);
      const uint64_t value_tag = protozero::decode_varint(&position, end);
      const std::string_view key = take_text(key_size);
      visitor(key, value_tag == 0 ? std::nullopt : std::optional(take_text(value_tag - 1)));
    }
  } catch (const protozero::exception& exception) {
    return make_error(ErrorCode::kCorrupt, "malformed write list of {} bytes: {}", list.size(),
                      exception.what());
  }
  return {};
}

Bytes compress_write_list(std::string_view list) {
  const size_t max_size = list.size() / 8 * 7;
  if (list.size() < kMinCompressedListBytes || max_size <= kCompressionHeaderBytes)
    return Bytes::copy_from(list);
  const Buffer buffer(max_size);
  char* const size_field = std::ranges::copy(kCompressionMarker, buffer.data()).out;
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(size_field),
                                  static_cast<uint32_t>(list.size()));
  const int block_size = LZ4_compress_default(list.data(), buffer.data() + kCompressionHeaderBytes,
                                              static_cast<int>(list.size()),
                                              static_cast<int>(max_size - kCompressionHeaderBytes));
  return Bytes::copy_from(
      block_size > 0 ? std::string_view(buffer.data(), kCompressionHeaderBytes + block_size) : list);
}

Result<Bytes> decompress_write_list(Bytes data) {
  if (!data.view().starts_with(kCompressionMarker)) return data;
  const size_t list_size = data.size() <= kCompressionHeaderBytes
                               ? 0
                               : boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(
                                     data.data() + kCompressionMarker.size()));
  if (list_size > data.size() &&
      list_size <= std::min<uint64_t>(LZ4_MAX_INPUT_SIZE, kMaxCompressionRatio * data.size())) {
    const std::string_view block = data.view().substr(kCompressionHeaderBytes);
    const Buffer list(list_size);
    if (std::cmp_equal(LZ4_decompress_safe(block.data(), list.data(), static_cast<int>(block.size()),
                                           static_cast<int>(list_size)),
                       list_size))
      return list.share();
  }
  return make_error(ErrorCode::kCorrupt, "{} bytes do not decompress to a write list of {} bytes",
                    data.size(), list_size);
}

StoreSnapshot::Part read_snapshot_part(StoreCursor& cursor, size_t prefix_size, size_t max_bytes) {
  std::string list;
  for (; cursor.is_valid() && list.size() < max_bytes; cursor.advance()) {
    append_write(list, cursor.get_key().substr(prefix_size), cursor.get_value());
  }
  return {std::move(list), !cursor.is_valid()};
}

}  // namespace ridge
