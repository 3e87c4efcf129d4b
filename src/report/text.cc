#include "report/text.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

namespace ridge {
namespace {

// Calls visitor(bytes, code_point) for each character. An invalid byte has the code point 0xdc00 + byte.
template <typename Visitor>
void visit_characters(std::string_view text, Visitor visitor) {
  namespace utf = boost::locale::utf;
  while (!text.empty()) {
    const char* end = text.data();
    utf::code_point code_point = utf::utf_traits<char>::decode(end, text.data() + text.size());
    if (code_point == utf::illegal || code_point == utf::incomplete) {
      code_point = 0xdc00 + static_cast<uint8_t>(text.front());
      end = text.data() + 1;
    }
    const std::string_view bytes = text.substr(0, end - text.data());
    visitor(bytes, code_point);
    text.remove_prefix(bytes.size());
  }
}

bool is_in_range(uint32_t code_point, uint32_t first, uint32_t last) {
  return code_point >= first && code_point <= last;
}

// True for control characters, line separators, bidirectional formatting characters and invalid bytes.
bool needs_escape(uint32_t code_point) {
  return code_point < 0x20 || is_in_range(code_point, 0x7f, 0x9f) ||
         is_in_range(code_point, 0x2028, 0x202e) || is_in_range(code_point, 0x2066, 0x2069) ||
         is_in_range(code_point, 0xdc80, 0xdcff);
}

void append_json_string(std::string_view text, std::string& output) {
  output += '"';
  visit_characters(text, [&](std::string_view bytes, uint32_t code_point) {
    if (needs_escape(code_point)) {
      output += code_point == '\n' ? "\\n" : fmt::format("\\u{:04x}", code_point);
      return;
    }
    if (code_point == '"' || code_point == '\\') output += '\\';
    output += bytes;
  });
  output += '"';
}

// Json::dump() throws on invalid UTF-8, or replaces it irreversibly.
void append_json(const Json& value, std::string& output) {
  if (value.is_string()) return append_json_string(value.get_ref<const std::string&>(), output);
  if (!value.is_structured()) {
    output += value.is_number_unsigned() ? std::to_string(value.get<uint64_t>()) : value.dump();
    return;
  }
  output += value.is_object() ? '{' : '[';
  for (auto member = value.begin(); member != value.end(); ++member) {
    if (member != value.begin()) output += ", ";
    if (value.is_object()) {
      append_json_string(member.key(), output);
      output += ": ";
    }
    append_json(*member, output);
  }
  output += value.is_object() ? '}' : ']';
}

}  // namespace

std::string escape_for_terminal(std::string_view text) {
  std::string escaped;
  escaped.reserve(text.size());
  visit_characters(text, [&](std::string_view bytes, uint32_t code_point) {
    if (code_point == '\n') {
      escaped += "\\n";
    } else if (needs_escape(code_point)) {
      for (const char byte : bytes) escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    } else {
      if (code_point == '\\') escaped += '\\';
      escaped += bytes;
    }
  });
  return escaped;
}

Json make_json_object(size_t member_count) {
  Json object = Json::object();
  object.get_ref<Json::object_t&>().reserve(member_count);
  return object;
}

std::string format_json(const Json& value) {
  std::string output;
  append_json(value, output);
  return output;
}

std::string format_utc_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

}  // namespace ridge
