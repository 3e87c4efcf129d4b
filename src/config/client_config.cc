#include "config/client_config.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "config/settings.h"
#include "config/small_file.h"
#include "protocol/write_set_messages.h"

namespace ridge {

void set_load_labels(ConnectionOptions& options) {
  std::array<char, kMaxLoadNameLength + 1> host_name{};
  ::gethostname(host_name.data(), kMaxLoadNameLength);
  options.client_name = host_name.data();
  const char* job_id = std::getenv(kJobVariable);
  options.load_owner = {::geteuid(), job_id != nullptr ? job_id : ""};
}

Result<std::string> find_client_config(const std::string& path) {
  const char* variable = std::getenv(kConfigVariable);
  const std::string named_path = path.empty() && variable != nullptr ? variable : path;
  if (!named_path.empty()) {
    std::error_code error;
    std::string absolute_path = std::filesystem::absolute(named_path, error);
    if (error) return make_system_error(error.value(), named_path);
    return absolute_path;
  }
  if (::access(kDefaultClientConfigPath, F_OK) == 0) return std::string(kDefaultClientConfigPath);
  return make_error(ErrorCode::kNotFound, "no client configuration: pass --config FILE, set {}, or create {}",
                    kConfigVariable, kDefaultClientConfigPath);
}

Result<ConnectionOptions> load_client_config(const std::string& path) {
  RIDGE_ASSIGN(const std::string config_path, find_client_config(path));
  RIDGE_ASSIGN(SettingsReader reader, SettingsReader::open(config_path));
  ConnectionOptions options;
  std::string key_text;
  std::string key_path = config_path;
  reader.require_key("meta");
  reader.read_addresses("meta", options.meta_addresses);
  reader.read_string("key", key_text);
  reader.read_path("key_file", key_path);
  reader.read_flag("tls", options.transport.is_tls_enabled);
  reader.read_flag("tls_on_loopback", options.transport.is_tls_on_loopback_enabled);
  reader.read_duration("connect_timeout", options.connect_timeout);
  reader.read_duration("request_timeout", options.shard_timeout);
  reader.read_size("unstriped_below", options.write_shape.unstriped_below_bytes);
  reader.read_size("immediate_below", options.write_shape.immediate_below_bytes);
  reader.read_size("immediate_above", options.write_shape.immediate_above_bytes);
  reader.read_size("resync_buffer", options.write_shape.resync_buffer_bytes);
  reader.read_count("write_set_width", options.write_shape.write_set.width, 0, kMaxWriteSetWidth);
  reader.read_flag("fixed_write_set", options.write_shape.write_set.is_fixed);
  if (reader.has_key("key") == reader.has_key("key_file")) {
    reader.reject_value("key", "exactly one of key and key_file is required");
  }
  RIDGE_TRY(reader.finish());

  if (key_text.empty()) {
    RIDGE_ASSIGN(key_text, read_text_file(key_path));
  }
  Result<Key> key = parse_key(key_text);
  if (!key) return add_context(key.error(), key_path);
  options.key = std::move(*key);
  set_load_labels(options);
  if (is_accessible_to_others(key_path)) {
    spdlog::warn("{} contains a key and is accessible to all users; run 'chmod o= {}'", key_path, key_path);
  }
  return options;
}

std::string format_transport_settings(const TransportOptions& options) {
  if (!options.is_tls_enabled) return "tls = false\n";
  return options.is_tls_on_loopback_enabled ? "tls_on_loopback = true\n" : "";
}

std::string format_client_config(const ConnectionOptions& options) {
  return fmt::format(
      "# RidgeFS client configuration. It contains a key: keep it private.\nmeta = {}\nkey = {}\n{}",
      quote_addresses(options.meta_addresses), quote_setting(format_key(options.key)),
      format_transport_settings(options.transport));
}

}  // namespace ridge
