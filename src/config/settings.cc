#include "config/settings.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "config/quantities.h"
#include "config/small_file.h"

namespace ridge {

namespace {

Result<Duration> parse_duration_value(const toml::node& node, bool allows_zero) {
  if (!node.is_integer() && !node.is_string())
    return Error{ErrorCode::kInvalidArgument, "expected a duration like \"30s\""};
  return (allows_zero ? parse_duration : parse_positive_duration)(
      node.is_string() ? node.as_string()->get() : std::to_string(node.as_integer()->get()));
}

}  // namespace

Result<Address> parse_node_address(std::string_view text, uint16_t default_port) {
  if (text.find_first_of(",; \t/") != std::string_view::npos ||
      (!text.starts_with('[') && std::ranges::count(text, ':') > 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address '{}': expected one HOST or HOST:PORT, with an IPv6 host in brackets",
                      text);
  }
  if (text.find(':') == std::string_view::npos || text.ends_with(']'))
    return parse_address(fmt::format("{}:{}", text, default_port));
  RIDGE_ASSIGN(Address address, parse_address(text));
  if (address.port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address '{}': expected a port from 1 to 65535, or none for the default", text);
  }
  return address;
}

struct SettingsReader::Document {
  std::string path;
  toml::table table;
  std::set<std::string, std::less<>> known_keys;
  std::optional<Error> first_error;

  const toml::node* find_value(std::string_view key) {
    known_keys.emplace(key);
    return table.get(key);
  }
  std::string resolve_path(const std::string& setting) const {
    return (std::filesystem::absolute(path).parent_path() / setting).string();
  }
};

Result<SettingsReader> SettingsReader::open(const std::string& path) {
  RIDGE_ASSIGN(const std::string contents, read_text_file(path));
  if (contents.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{}: it has NUL bytes; expected TOML in UTF-8, not UTF-16",
                      path);
  }
  try {
    return SettingsReader(std::make_unique<Document>(Document{.path = path, .table = toml::parse(contents)}));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path, error.source().begin.line,
                      error.description());
  }
}

SettingsReader::SettingsReader(std::unique_ptr<Document> document) : document_(std::move(document)) {}
SettingsReader::SettingsReader(SettingsReader&&) noexcept = default;
SettingsReader::~SettingsReader() = default;

bool SettingsReader::has_key(std::string_view key) const { return document_->table.contains(key); }

void SettingsReader::require_key(std::string_view key) {
  if (!has_key(key)) reject_value(key, "this setting is required");
}

void SettingsReader::reject_value(std::string_view key, std::string_view reason) {
  if (document_->first_error) return;
  const toml::node* node = document_->table.get(key);
  const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
  document_->first_error =
      make_error(ErrorCode::kInvalidArgument, "{}{}: {}: {}", document_->path, line, key, reason);
}

template <typename Value>
void SettingsReader::store_parsed(std::string_view key, const Result<Value>& parsed, Value& value) {
  if (!parsed) return reject_value(key, parsed.error().message);
  value = *parsed;
}

void SettingsReader::read_flag(std::string_view key, bool& value) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return reject_value(key, "expected true or false, without quotes");
  value = node->as_boolean()->get();
}

void SettingsReader::read_count(std::string_view key, uint32_t& value, uint32_t minimum, uint32_t maximum) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return;
  const std::optional<int64_t> count = node->value_exact<int64_t>();
  if (!count || *count < minimum || *count > maximum) {
    return reject_value(key, fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  value = static_cast<uint32_t>(*count);
}

void SettingsReader::read_string(std::string_view key, std::string& value) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return;
  const std::optional<std::string> text = node->value_exact<std::string>();
  if (!text || text->empty()) return reject_value(key, "expected a non-empty string in quotes");
  value = *text;
}

void SettingsReader::read_size(std::string_view key, uint64_t& value) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return;
  if (node->is_integer())
    return store_parsed(key, parse_size(std::to_string(node->as_integer()->get())), value);
  if (!node->is_string()) return reject_value(key, "expected a size like \"512GiB\"");
  store_parsed(key, parse_size(node->as_string()->get()), value);
}

void SettingsReader::read_duration(std::string_view key, Duration& value, bool allows_zero) {
  const toml::node* node = document_->find_value(key);
  if (node != nullptr) store_parsed(key, parse_duration_value(*node, allows_zero), value);
}

void SettingsReader::read_durations(std::string_view key, std::map<std::string, Duration>& values) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return;
  if (!node->is_table()) return reject_value(key, "expected a table like { name = \"30s\" }");
  for (const auto& [name, value] : *node->as_table())
    store_parsed(key, parse_duration_value(value, false), values[std::string(name.str())]);
}

void SettingsReader::read_address(std::string_view key, Address& value) {
  std::string text;
  read_string(key, text);
  if (!text.empty()) store_parsed(key, parse_node_address(text, 0), value);
}

void SettingsReader::read_path(std::string_view key, std::string& value) {
  std::string text;
  read_string(key, text);
  if (!text.empty()) value = document_->resolve_path(text);
}

std::vector<std::string> SettingsReader::read_strings(std::string_view key) {
  const toml::node* node = document_->find_value(key);
  if (node == nullptr) return {};
  if (node->is_string()) return {node->as_string()->get()};
  if (!node->is_array() || !node->is_homogeneous<std::string>()) {
    reject_value(key, "expected a non-empty array of strings");
    return {};
  }
  std::vector<std::string> texts;
  for (const toml::node& element : *node->as_array()) texts.push_back(element.as_string()->get());
  return texts;
}

void SettingsReader::read_addresses(std::string_view key, std::vector<Address>& values) {
  for (const std::string& text : read_strings(key))
    store_parsed(key, parse_node_address(text, kDefaultMetaPort), values.emplace_back());
}

void SettingsReader::read_paths(std::string_view key, std::vector<std::string>& values) {
  for (const std::string& text : read_strings(key)) {
    if (text.empty()) return reject_value(key, "a path is empty");
    values.push_back(document_->resolve_path(text));
  }
}

Status SettingsReader::finish() const {
  // A misspelled key also causes a missing one, so it is reported first.
  for (const auto& [key, node] : document_->table) {
    if (document_->known_keys.contains(key.str())) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: unknown setting '{}'; the settings are: {}",
                      document_->path, key.source().begin.line, key.str(),
                      fmt::join(document_->known_keys, ", "));
  }
  if (document_->first_error) return *document_->first_error;
  return {};
}

std::string quote_setting(std::string_view text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return output.str();
}

std::string quote_settings(const std::vector<std::string>& texts) {
  std::vector<std::string> quoted_texts;
  quoted_texts.reserve(texts.size());
  for (const std::string& text : texts) quoted_texts.push_back(quote_setting(text));
  return fmt::format("[{}]", fmt::join(quoted_texts, ", "));
}

std::string quote_addresses(const std::vector<Address>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const Address& address : addresses) texts.push_back(format_address(address));
  return quote_settings(texts);
}

}  // namespace ridge
