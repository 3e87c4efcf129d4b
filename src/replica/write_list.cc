#include "replica/write_list.h"

#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

namespace ridge {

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

StoreSnapshot::Part read_snapshot_part(StoreCursor& cursor, size_t prefix_size, size_t max_bytes) {
  std::string list;
  for (; cursor.is_valid() && list.size() < max_bytes; cursor.advance()) {
    append_write(list, cursor.get_key().substr(prefix_size), cursor.get_value());
  }
  return {std::move(list), !cursor.is_valid()};
}

}  // namespace ridge
