#include "config/node_config.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "config/block_device.h"
#include "config/settings.h"
#include "config/small_file.h"
#include "layout/pools.h"

namespace ridge {
namespace {

std::string get_host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  ::gethostname(name, HOST_NAME_MAX);
  return name;
}

Result<ClusterSecret> load_cluster_secret(const std::string& path) {
  RIDGE_ASSIGN(const std::string text, read_text_file(path));
  if (is_accessible_to_others(path)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the cluster secret {} is accessible to all users; run 'chmod o= {}'", path, path);
  }
  Result<ClusterSecret> secret = parse_cluster_secret(text);
  if (!secret) return add_context(secret.error(), path);
  return secret;
}

void read_meta_settings(SettingsReader& reader, NodeConfig& config) {
  reader.read_path("data_directory", config.data_directory);
  reader.read_size("meta_cache_size", config.meta_cache_bytes);
  reader.read_duration("failure_delay", config.root.failure_delay);
  reader.read_durations("pool_failure_delay", config.root.pool_failure_delays);
  for (const auto& [pool_name, delay] : config.root.pool_failure_delays) {
    if (const Status status = validate_pool_name(pool_name); !status)
      reader.reject_value("pool_failure_delay", status.error().message);
  }
  reader.read_duration("meta_failure_delay", config.root.meta_failure_delay);
  reader.read_duration("disk_timeout", config.root.disk_timeout);
  reader.read_count("placement_group_size", config.root.placement_group_size, 0, 1'000'000);
  reader.read_string("default_pool", config.root.default_pool_name);
  if (reader.has_key("default_pool")) {
    if (const Status status = validate_pool_name(config.root.default_pool_name); !status)
      reader.reject_value("default_pool", status.error().message);
  }
  reader.read_count("resync_share_percent", config.files.resync_share_percent, 0, 10000);
  reader.read_duration("rebalance_interval", config.files.rebalance_interval, /*allows_zero=*/true);
  reader.read_count("domain_count", config.format.domain_count, 1, UINT32_MAX);
  reader.read_count("meta_thread_count", config.format.thread_count, 1, kMaxMetaThreadCount);
  reader.read_count("shard_count", config.format.shard_count, 0, kMaxShardCount);
  reader.read_count("replica_count", config.format.replica_count, 0, UINT8_MAX);
  config.format.meta_nodes = make_initial_meta_nodes(config.node.meta_addresses);
}

void read_storage_settings(SettingsReader& reader, NodeConfig& config) {
  reader.read_string("failure_domain", config.failure_domain);
  reader.read_string("pool", config.pool_name);
  reader.read_string("media", config.media);
  reader.read_paths("targets", config.target_directories);
  reader.read_size("target_capacity", config.target.capacity_bytes);
  reader.read_size("target_cache_size", config.target.cache_bytes);
  reader.read_size("target_index_size", config.target.max_index_bytes);
  reader.read_count("storage_thread_count", config.storage_thread_count, 1, 64);
  // Files of release 0.1 may have this key.
  uint64_t ignored_size = 0;
  reader.read_size("disk_window_size", ignored_size);
  reader.read_size("max_backlog_size", config.target.max_backlog_bytes);
  reader.read_duration("scrub_interval", config.target.scrub_interval);
  reader.read_size("scrub_rate", config.target.scrub_bytes_per_second);
  if (config.target.scrub_bytes_per_second == 0)
    reader.reject_value("scrub_rate", "expected a positive size");
}

}  // namespace

Result<NodeConfig> load_node_config(const std::string& path) {
  RIDGE_ASSIGN(SettingsReader reader, SettingsReader::open(path));
  if (reader.has_key("key") || reader.has_key("key_file")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a client configuration; expected the node.toml that 'ridge init' wrote", path);
  }
  NodeConfig config;
  reader.require_key("meta");
  reader.require_key("secret_file");
  reader.read_addresses("meta", config.node.meta_addresses);
  reader.read_path("secret_file", config.secret_path);
  reader.read_flag("tls", config.node.transport.is_tls_enabled);
  reader.read_flag("tls_on_loopback", config.node.transport.is_tls_on_loopback_enabled);
  reader.read_string("name", config.node.name);
  reader.read_address("address", config.node.address);
  reader.read_string("listen_host", config.node.listen_host);
  reader.read_flag("http", config.is_http_enabled);
  reader.read_address("http_address", config.http_address);
  read_meta_settings(reader, config);
  read_storage_settings(reader, config);
  RIDGE_TRY(reader.finish());
  RIDGE_ASSIGN(config.node.cluster_secret, load_cluster_secret(config.secret_path));
  return config;
}

Result<MetaNodeOptions> make_meta_node_options(const NodeConfig& config) {
  if (config.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no data directory: pass --data DIRECTORY or set data_directory");
  }
  NodeOptions node = config.node;
  const std::string host = node.address.host.empty() ? get_host_name() : node.address.host;
  const auto is_this_node = [&](const InitialMetaNode& initial_node) {
    if (!node.name.empty()) return initial_node.name == node.name;
    return initial_node.address.host == host &&
           (node.address.port == 0 || initial_node.address.port == node.address.port);
  };
  const auto& initial_nodes = config.format.meta_nodes;
  if (const auto match = std::ranges::find_if(initial_nodes, is_this_node); match != initial_nodes.end()) {
    node.name = match->name;
    if (node.address.host.empty()) node.address.host = match->address.host;
    if (node.address.port == 0) node.address.port = match->address.port;
  }
  if (node.name.empty() || node.address.host.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the setting 'meta' has no entry for '{}': pass --name meta-N for its entry N, counted from 0, "
        "or both --name and --address for a new node",
        node.name.empty() ? host : node.name);
  }
  if (node.address.port == 0) node.address.port = kDefaultMetaPort;
  return MetaNodeOptions{.node = std::move(node),
                         .data_directory = config.data_directory,
                         .root = config.root,
                         .cache_bytes = config.meta_cache_bytes,
                         .files = config.files,
                         .has_default_name = config.node.name.empty()};
}

Result<StorageServerOptions> make_storage_server_options(const NodeConfig& config) {
  if (config.target_directories.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no target: pass --target DIRECTORY for each disk or set targets");
  }
  if (!config.media.empty() && config.media != "flash" && config.media != "disk")
    return make_error(ErrorCode::kInvalidArgument, "invalid media {:?}: expected flash or disk",
                      config.media);
  // One answer for all targets, because the disk of a directory may not be mounted yet.
  const bool is_rotational =
      config.media.empty() ? std::ranges::any_of(config.target_directories, is_directory_on_rotating_disk)
                           : config.media == "disk";
  StorageServerOptions options{.node = config.node,
                               .failure_domain = config.failure_domain,
                               .thread_count = config.storage_thread_count,
                               .pool_name = config.pool_name};
  if (options.node.name.empty()) options.node.name = get_host_name();
  if (options.node.address.host.empty()) options.node.address.host = get_host_name();
  if (options.node.address.port == 0) options.node.address.port = kDefaultStoragePort;
  for (const std::string& directory : config.target_directories) {
    // The root group identifies a target by its directory, so every spelling must give the same text.
    options.targets.push_back(config.target);
    options.targets.back().is_rotational = is_rotational;
    options.targets.back().directory =
        (std::filesystem::absolute(directory) / "").lexically_normal().parent_path();
  }
  return options;
}

std::vector<InitialMetaNode> make_initial_meta_nodes(const std::vector<Address>& addresses) {
  std::vector<InitialMetaNode> nodes;
  nodes.reserve(addresses.size());
  for (const Address& address : addresses) nodes.push_back({fmt::format("meta-{}", nodes.size()), address});
  return nodes;
}

}  // namespace ridge
