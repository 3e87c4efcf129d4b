#include "base/codec.h"

#include <cstring>

namespace ridge::codec_internal {

void Encoder::reserve_bytes(size_t byte_count) {
  if (size_ + byte_count <= buffer_.size()) [[likely]]
    return;
  if (large_buffer_.empty()) large_buffer_.assign(buffer_.data(), size_);
  // The string's capacity grows geometrically.
  large_buffer_.resize(size_ + byte_count + kKiB);
  buffer_ = large_buffer_;
}

void Encoder::write_varint_field(uint32_t tag, protozero::pbf_wire_type type, uint64_t value) {
  reserve_bytes(kMaxFieldHeaderBytes);
  char* const start = buffer_.data() + size_;
  const int key_size = protozero::add_varint_to_buffer(start, protozero::tag_and_type(tag, type));
  size_ += key_size + protozero::add_varint_to_buffer(start + key_size, value);
}

void Encoder::write_bytes(uint32_t tag, std::string_view bytes) {
  write_varint_field(tag, protozero::pbf_wire_type::length_delimited, bytes.size());
  reserve_bytes(bytes.size());
  size_ += bytes.copy(buffer_.data() + size_, bytes.size());
}

void Encoder::write_nested_length(size_t contents_offset) {
  const size_t length = size_ - contents_offset;
  if (const size_t extra_bytes = protozero::length_of_varint(length) - 1; extra_bytes > 0) {
    reserve_bytes(extra_bytes);
    std::memmove(&buffer_[contents_offset + extra_bytes], &buffer_[contents_offset], length);
    size_ += extra_bytes;
  }
  protozero::add_varint_to_buffer(&buffer_[contents_offset - 1], length);
}

std::string Encoder::take_output() {
  if (large_buffer_.empty()) return {buffer_.data(), size_};
  large_buffer_.resize(size_);
  return std::move(large_buffer_);
}

}  // namespace ridge::codec_internal
