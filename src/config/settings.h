#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/network.h"

namespace ridge {

inline constexpr uint16_t kDefaultMetaPort = 7600;
inline constexpr uint16_t kDefaultStoragePort = 7700;

// Accepts "host:port", and "host" or "[IPv6 address]" for `default_port`. It refuses port 0.
Result<Address> parse_node_address(std::string_view text, uint16_t default_port);

// Typed access to the top-level keys of a TOML file. Each read_* method leaves `value` unchanged if the key
// is absent or invalid; finish() reports the first problem. Errors name the file, the line and the key.
class SettingsReader {
 public:
  static Result<SettingsReader> open(const std::string& path);
  SettingsReader(SettingsReader&&) noexcept;
  ~SettingsReader();

  bool has_key(std::string_view key) const;
  // Records an error if the key is absent.
  void require_key(std::string_view key);
  // Records an error about the value of the key.
  void reject_value(std::string_view key, std::string_view reason);

  void read_flag(std::string_view key, bool& value);
  void read_count(std::string_view key, uint32_t& value, uint32_t minimum, uint32_t maximum);
  void read_string(std::string_view key, std::string& value);
  // An integer, or a string for parse_size().
  void read_size(std::string_view key, uint64_t& value);
  // An integer number of seconds, or a string for parse_duration(). Zero is invalid.
  void read_duration(std::string_view key, Duration& value, bool allows_zero = false);
  // A table of such durations.
  void read_durations(std::string_view key, std::map<std::string, Duration>& values);
  // The port defaults to 0.
  void read_address(std::string_view key, Address& value);
  // A relative path starts at the directory of the file.
  void read_path(std::string_view key, std::string& value);
  // These accept a non-empty array, or one string. Ports default to kDefaultMetaPort.
  void read_addresses(std::string_view key, std::vector<Address>& values);
  void read_paths(std::string_view key, std::vector<std::string>& values);

  // Also fails if the file has a key that no read_* call asked for.
  Status finish() const;

 private:
  struct Document;
  explicit SettingsReader(std::unique_ptr<Document> document);

  std::vector<std::string> read_strings(std::string_view key);
  template <typename Value>
  void store_parsed(std::string_view key, const Result<Value>& parsed, Value& value);

  std::unique_ptr<Document> document_;
};

// These return TOML values.
std::string quote_setting(std::string_view text);
std::string quote_settings(const std::vector<std::string>& texts);
std::string quote_addresses(const std::vector<Address>& addresses);

}  // namespace ridge
