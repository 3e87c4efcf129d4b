#include "cli/table.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "config/quantities.h"

namespace ridge {
namespace {

std::string_view get_label(std::string_view key) {
  return key.ends_with("_bytes") ? key.substr(0, key.rfind('_')) : key;
}

std::string align_columns(const std::vector<std::vector<std::string>>& lines) {
  std::vector<size_t> widths(lines.front().size());
  for (const std::vector<std::string>& cells : lines) {
    for (size_t index = 0; index < cells.size(); ++index)
      widths[index] = std::max(widths[index], cells[index].size());
  }
  std::string text;
  for (const std::vector<std::string>& cells : lines) {
    for (size_t index = 0; index + 1 < cells.size(); ++index) {
      text += fmt::format("{:{}}  ", cells[index], widths[index]);
    }
    text += cells.back() + '\n';
  }
  return text;
}

}  // namespace

std::string format_value(std::string_view key, const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return escape_for_terminal(value.get_ref<const std::string&>());
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_unsigned() && key.ends_with("_bytes")) return format_size(value.get<uint64_t>());
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  if (!value.is_array()) return format_json(value);
  std::string text;
  for (const Json& element : value) text += (text.empty() ? "" : ",") + format_value(key, element);
  return text.empty() ? "-" : text;
}

std::string format_rows(const std::vector<Json>& rows, bool is_json) {
  if (is_json || rows.empty()) {
    std::string text;
    for (const Json& row : rows) text += format_json(row) + '\n';
    return text;
  }
  std::vector<std::vector<std::string>> lines(1);
  for (const auto& member : rows.front().items()) {
    lines.front().push_back(absl::AsciiStrToUpper(std::string(get_label(member.key()))));
  }
  for (const Json& row : rows) {
    std::vector<std::string>& cells = lines.emplace_back();
    for (const auto& member : row.items()) cells.push_back(format_value(member.key(), member.value()));
  }
  return align_columns(lines);
}

std::string format_fields(const Json& object, bool is_json) {
  if (is_json) return format_json(object) + '\n';
  std::vector<std::vector<std::string>> lines;
  for (const auto& member : object.items()) {
    lines.push_back({member.key() + ":", format_value(member.key(), member.value())});
  }
  return align_columns(lines);
}

Status print_text(std::string_view text) {
  const int error_number = write_fully(STDOUT_FILENO, Bytes::copy_from(text));
  if (error_number != 0) return make_system_error(error_number, "cannot write to standard output");
  return {};
}

}  // namespace ridge
