#include "config/cluster_files.h"

#include <unistd.h>

#include "config/client_config.h"
#include "config/quantities.h"
#include "config/settings.h"
#include "config/small_file.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

std::string format_node_config(const NodeConfig& config) {
  const NodeConfig defaults;
  std::string text = fmt::format(
      "# RidgeFS configuration of metadata nodes and storage servers.\nmeta = {}\nsecret_file = {}\n",
      quote_addresses(config.node.meta_addresses), quote_setting(kSecretFileName));
  const auto add_duration = [&](std::string_view key, Duration value, Duration default_value) {
    if (value != default_value) text += fmt::format("{} = {}\n", key, quote_setting(format_duration(value)));
  };
  const auto add_integer = [&](std::string_view key, uint64_t value, uint64_t default_value) {
    if (value != default_value) text += fmt::format("{} = {}\n", key, value);
  };
  text += format_transport_settings(config.node.transport);
  if (!config.is_http_enabled) text += "http = false\n";
  add_duration("failure_delay", config.root.failure_delay, defaults.root.failure_delay);
  for (const auto& [pool_name, delay] : config.root.pool_failure_delays)
    add_duration("pool_failure_delay." + pool_name, delay, 0s);
  add_duration("meta_failure_delay", config.root.meta_failure_delay, defaults.root.meta_failure_delay);
  add_duration("disk_timeout", config.root.disk_timeout, defaults.root.disk_timeout);
  add_duration("scrub_interval", config.target.scrub_interval, defaults.target.scrub_interval);
  add_integer("scrub_rate", config.target.scrub_bytes_per_second, defaults.target.scrub_bytes_per_second);
  add_integer("resync_share_percent", config.files.resync_share_percent, defaults.files.resync_share_percent);
  add_integer("placement_group_size", config.root.placement_group_size, defaults.root.placement_group_size);
  if (!config.root.default_pool_name.empty())
    text += fmt::format("default_pool = {}\n", quote_setting(config.root.default_pool_name));
  add_integer("meta_cache_size", config.meta_cache_bytes, defaults.meta_cache_bytes);
  add_integer("target_capacity", config.target.capacity_bytes, defaults.target.capacity_bytes);
  add_integer("target_cache_size", config.target.cache_bytes, defaults.target.cache_bytes);
  add_integer("target_index_size", config.target.max_index_bytes, defaults.target.max_index_bytes);
  if (!config.media.empty()) text += fmt::format("media = {}\n", quote_setting(config.media));
  add_integer("storage_thread_count", config.storage_thread_count, defaults.storage_thread_count);
  add_integer("max_backlog_size", config.target.max_backlog_bytes, defaults.target.max_backlog_bytes);
  text +=
      fmt::format("\n# Only 'ridge meta --format' uses these.\ndomain_count = {}\nmeta_thread_count = {}\n",
                  config.format.domain_count, config.format.thread_count);
  add_integer("shard_count", config.format.shard_count, defaults.format.shard_count);
  add_integer("replica_count", config.format.replica_count, defaults.format.replica_count);
  return text;
}

}  // namespace

Status create_cluster_files(const std::string& directory, NodeConfig config) {
  for (const char* name : {kSecretFileName, kNodeConfigName, kClientConfigName}) {
    if (::access((directory + "/" + name).c_str(), F_OK) == 0) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{}/{} already exists; choose another directory for a new cluster", directory, name);
    }
  }
  const ClusterSecret secret = generate_cluster_secret();
  const ConnectionOptions client{.meta_addresses = config.node.meta_addresses,
                                 .key = create_key(secret, {.role = Role::kAdmin, .name = "admin"}),
                                 .transport = config.node.transport};
  RIDGE_TRY(create_private_file(directory + "/" + kSecretFileName, format_cluster_secret(secret) + "\n"));
  RIDGE_TRY(create_private_file(directory + "/" + kNodeConfigName, format_node_config(config)));
  return create_private_file(directory + "/" + kClientConfigName, format_client_config(client));
}

Status update_cluster_files(const std::string& directory, const NodeConfig& config) {
  const std::string client_path = directory + "/" + kClientConfigName;
  RIDGE_TRY(replace_private_file(directory + "/" + kNodeConfigName, format_node_config(config)));
  RIDGE_ASSIGN(ConnectionOptions client, load_client_config(client_path));
  if (client.meta_addresses == config.node.meta_addresses &&
      client.transport.is_tls_on_loopback_enabled == config.node.transport.is_tls_on_loopback_enabled)
    return {};
  client.transport = config.node.transport;
  client.meta_addresses = config.node.meta_addresses;
  return replace_private_file(client_path, format_client_config(client));
}

Key create_key(const ClusterSecret& cluster_secret, Identity identity) {
  get_runtime().fill_secure_random({reinterpret_cast<char*>(&identity.key_id), sizeof(identity.key_id)});
  return derive_key(cluster_secret, std::move(identity));
}

}  // namespace ridge
