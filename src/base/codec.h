#pragma once

// Serializes plain structs in the Protocol Buffers wire format. A field's number is its position in the
// struct, starting at 1, so fields of stored and sent structs may be appended but never removed or
// reordered. Zero and empty fields are omitted and decode as zero or empty. An unknown field is an error,
// because a program that skipped it would erase it when it writes the struct back. So an appended field must
// stay zero until the cluster has the format version that introduced it.
//
// Field types: bool, integers, enumerations, Duration, WallTime, std::string, std::array<char, N>, structs,
// std::optional and vectors of these, and ByteChain. A ByteChain is bulk data: the message holds only its
// length, and its bytes travel as an attachment, without a copy.

#include <array>
#include <boost/pfr/core.hpp>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/varint.hpp>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>

#include "base/assertion.h"
#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace ridge {
namespace codec_internal {

template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept CharArray = std::same_as<T, std::array<char, sizeof(T)>>;
template <typename T>
concept Repeated = !std::same_as<T, std::string> && requires(T values) { values.emplace_back(); };
template <typename T>
concept Scalar =
    std::is_integral_v<T> || std::is_enum_v<T> || std::same_as<T, Duration> || std::same_as<T, WallTime>;

template <Scalar T>
uint64_t to_varint(T value) {
  if constexpr (std::same_as<T, WallTime>)
    return to_varint(value.time_since_epoch());
  else if constexpr (std::same_as<T, Duration>)
    return to_varint(value.count());
  else
    return static_cast<uint64_t>(value);
}

template <Scalar T>
T from_varint(uint64_t value) {
  if constexpr (std::same_as<T, WallTime>)
    return WallTime(from_varint<Duration>(value));
  else
    return static_cast<T>(value);
}

// protozero's writer appends byte by byte and moves every nested message, which was 6% of a metadata node's
// CPU time (journal/202-metadata-cpu.md).
class Encoder {
 public:
  explicit Encoder(ByteChain* attachments) : attachments_(attachments) {}
  Encoder(const Encoder&) = delete;

  template <typename Message>
  void write_fields(const Message& message) {
    static_assert(std::is_class_v<Message>, "the codec does not support this field type");
    uint32_t tag = 0;
    boost::pfr::for_each_field(message, [&](const auto& field) { write_field(++tag, field); });
  }

  std::string take_output();

 private:
  // Of a key and a varint.
  static constexpr size_t kMaxFieldHeaderBytes = 15;

  template <typename T>
  void write_field(uint32_t tag, const T& field) {
    if constexpr (Optional<T>) {
      if (field) write_value(tag, *field, true);
    } else if constexpr (Repeated<T>) {
      for (const auto& element : field) write_value(tag, element, true);
    } else {
      write_value(tag, field, false);
    }
  }

  template <typename T>
  void write_value(uint32_t tag, const T& value, bool is_required) {
    if constexpr (Scalar<T>) {
      if (is_required || value != T{})
        write_varint_field(tag, protozero::pbf_wire_type::varint, to_varint(value));
    } else if constexpr (std::same_as<T, std::string> || CharArray<T>) {
      if (is_required || !value.empty()) write_bytes(tag, {value.data(), value.size()});
    } else if constexpr (std::same_as<T, ByteChain>) {
      RIDGE_ASSERT(attachments_ != nullptr);
      write_value(tag, value.size(), is_required);
      attachments_->append(value);
    } else {
      const size_t field_offset = size_;
      write_varint_field(tag, protozero::pbf_wire_type::length_delimited, 0);
      const size_t contents_offset = size_;
      write_fields(value);
      if (size_ > contents_offset)
        write_nested_length(contents_offset);
      else if (!is_required)
        size_ = field_offset;
    }
  }

  void write_varint_field(uint32_t tag, protozero::pbf_wire_type type, uint64_t value);
  void write_bytes(uint32_t tag, std::string_view bytes);
  // Replaces the one-byte length before the message that starts at `contents_offset`.
  void write_nested_length(size_t contents_offset);
  void reserve_bytes(size_t byte_count);

  ByteChain* attachments_;
  std::array<char, kKiB> small_buffer_;
  std::string large_buffer_;
  std::span<char> buffer_ = small_buffer_;
  size_t size_ = 0;
};

// Throws std::exception on malformed input; decode() converts it to an Error.
class Decoder {
 public:
  Decoder(size_t input_size, Bytes attachments)
      : attachments_(std::move(attachments)), memory_budget_(kMiB + input_size * kMaxExpansionFactor) {}

  template <typename Message>
  void read_fields(protozero::pbf_reader reader, Message& message) {
    bool has_field = reader.next();
    protozero::pbf_tag_type tag = 0;
    boost::pfr::for_each_field(message, [&](auto& field) {
      ++tag;
      if constexpr (Scalar<std::remove_reference_t<decltype(field)>>)
        field = {};
      else if constexpr (std::same_as<decltype(field), std::string&>)
        field.clear();
      else if constexpr (std::is_aggregate_v<std::remove_reference_t<decltype(field)>>)
        clear_struct(field);
      for (; has_field && reader.tag() == tag; has_field = reader.next()) read_field(reader, field);
    });
    if (!has_field) return;
    throw std::invalid_argument(reader.tag() <= tag ? "fields are out of order"
                                                    : "a field is unknown, or is from a newer program");
  }

 private:
  // Bounds the memory that a message of many empty elements can claim.
  static constexpr size_t kMaxExpansionFactor = 32;

  // Overrides default member initializers, because an omitted field means zero.
  template <typename T>
  void clear_struct(T& value) {
    if constexpr (CharArray<T>)
      value = {};
    else
      read_fields(protozero::pbf_reader(), value);
  }

  template <typename T>
  void read_field(protozero::pbf_reader& reader, T& field) {
    if constexpr (Optional<T>) {
      read_value(reader, field.emplace());
    } else if constexpr (Repeated<T>) {
      if (memory_budget_ < sizeof(typename T::value_type)) throw std::length_error("too many elements");
      memory_budget_ -= sizeof(typename T::value_type);
      read_value(reader, field.emplace_back());
    } else {
      read_value(reader, field);
    }
  }

  template <typename T>
  void read_value(protozero::pbf_reader& reader, T& value) {
    constexpr auto kWireType = Scalar<T> || std::same_as<T, ByteChain>
                                   ? protozero::pbf_wire_type::varint
                                   : protozero::pbf_wire_type::length_delimited;
    if (reader.wire_type() != kWireType) throw std::invalid_argument("a field has the wrong wire type");
    if constexpr (Scalar<T>) {
      const uint64_t varint = reader.get_uint64();
      value = from_varint<T>(varint);
      if (to_varint(value) != varint) throw std::out_of_range("an integer is too large for its field");
    } else if constexpr (std::same_as<T, std::string>) {
      value = reader.get_string();
    } else if constexpr (CharArray<T>) {
      const protozero::data_view view = reader.get_view();
      if (view.size() != value.size()) throw std::length_error("a fixed-size field has the wrong length");
      std::copy_n(view.data(), view.size(), value.data());
    } else if constexpr (std::same_as<T, ByteChain>) {
      const uint64_t length = reader.get_uint64();
      if (length > attachments_.size() - attachment_offset_)
        throw std::length_error("an attachment is truncated");
      value = attachments_.slice(std::exchange(attachment_offset_, attachment_offset_ + length), length);
    } else {
      read_fields(reader.get_message(), value);
    }
  }

  Bytes attachments_;
  size_t attachment_offset_ = 0;
  size_t memory_budget_;
};

}  // namespace codec_internal

// Appends the contents of ByteChain fields to `attachments`, which may be null if there are none.
template <typename Message>
std::string encode(const Message& message, ByteChain* attachments = nullptr) {
  codec_internal::Encoder encoder(attachments);
  encoder.write_fields(message);
  return encoder.take_output();
}

// Safe on any input. Enumeration values are not validated. ByteChain fields become slices of `attachments`.
template <typename Message>
Result<Message> decode(std::string_view input, Bytes attachments = {}) {
  try {
    Message message{};
    codec_internal::Decoder(input.size(), std::move(attachments))
        .read_fields(protozero::pbf_reader(input.data(), input.size()), message);
    return message;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kProtocol, "malformed message of {} bytes: {}", input.size(),
                      exception.what());
  }
}

}  // namespace ridge
