#include "local/cluster_directory.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "config/cluster_files.h"
#include "config/settings.h"
#include "config/small_file.h"
#include "layout/pools.h"
#include "local/addresses.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr uint32_t kStateVersion = 1;
constexpr uint32_t kFirstPort = 20000;
constexpr uint32_t kFirstHttpPort = 10000;
constexpr uint32_t kDefaultStorageCount = 12;
constexpr uint32_t kDefaultMetaCount = 3;
constexpr Duration kDefaultFailureDelay = 60s;
constexpr uint32_t kMaxStorageThreadCount = 4;
constexpr uint32_t kMaxDefaultMetaThreadCount = 4;
constexpr uint64_t kTotalCacheBytes = 4 * kGiB;
constexpr uint64_t kMinDefaultTargetCacheBytes = 8 * kMiB;
constexpr uint64_t kMaxDefaultTargetCacheBytes = 256 * kMiB;

std::string get_state_path(const std::string& directory) { return directory + "/local.toml"; }

// Leaves part of the cores to the storage servers and the clients.
uint32_t choose_meta_thread_count(uint32_t meta_count) {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp<uint32_t>(CPU_COUNT(&cores) / (meta_count + 1), 1, kMaxDefaultMetaThreadCount);
}

void apply_node_options(const LocalClusterOptions& options, NodeConfig& config) {
  config.target.capacity_bytes = options.target_capacity_bytes.value_or(config.target.capacity_bytes);
  config.target.cache_bytes = options.target_cache_bytes.value_or(config.target.cache_bytes);
  config.files.resync_share_percent =
      options.resync_share_percent.value_or(config.files.resync_share_percent);
  config.node.transport.is_tls_on_loopback_enabled |= options.is_tls_on_loopback_enabled;
  config.root.placement_group_size = options.placement_group_size.value_or(config.root.placement_group_size);
  if (options.failure_delay)
    config.root.failure_delay = config.root.meta_failure_delay = *options.failure_delay;
}

// Gives addresses to the new metadata nodes, and to the servers that only have a pool.
Status add_nodes(const std::string& host, size_t meta_count, LocalClusterState& state) {
  std::vector<Address>& meta_addresses = state.config.node.meta_addresses;
  const uint32_t meta_port_count = state.config.format.thread_count;
  const uint32_t storage_port_count = std::min(state.targets_per_server, kMaxStorageThreadCount);
  uint32_t first_port = kFirstPort;
  for (const Address& address : meta_addresses)
    first_port = std::max(first_port, address.port + meta_port_count);
  for (const Address& address : state.storage_addresses) {
    first_port = std::max(first_port, address.port + storage_port_count);
  }
  PortAllocator allocator(host, first_port);
  while (meta_addresses.size() < meta_count) {
    RIDGE_ASSIGN(meta_addresses.emplace_back(), allocator.allocate_ports(meta_port_count));
  }
  while (state.storage_addresses.size() < state.pool_names.size()) {
    RIDGE_ASSIGN(state.storage_addresses.emplace_back(), allocator.allocate_ports(storage_port_count));
  }
  return {};
}

Status check_not_fewer(std::string_view option, std::optional<uint32_t> count, size_t present_count) {
  if (!count || *count >= present_count) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} {}: the cluster already has {} such nodes and can only grow; omit the option to restart it", option,
      *count, present_count);
}

std::string get_default_pool_name(const NodeConfig& config) {
  return config.root.default_pool_name.empty() ? kDefaultPoolName : config.root.default_pool_name;
}

// Appends the servers that the pools of `options` lack, or those that the cluster lacks of `storage_count`.
Status add_pool_members(const LocalClusterOptions& options, uint32_t storage_count,
                        LocalClusterState& state) {
  std::vector<std::string>& names = state.pool_names;
  if (options.pools.empty() && names.size() < storage_count)
    names.resize(storage_count, get_default_pool_name(state.config));
  for (const LocalPool& pool : options.pools) {
    if (std::ranges::count(options.pools, pool.name, &LocalPool::name) > 1)
      return make_error(ErrorCode::kInvalidArgument, "--pool names {} twice", pool.name);
    const size_t present_count = std::ranges::count(names, pool.name);
    RIDGE_TRY(check_not_fewer("--pool " + pool.name, pool.server_count, present_count));
    names.insert(names.end(), pool.server_count - present_count, pool.name);
  }
  if (names.size() <= kMaxLocalStorageCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "the pools have {} servers, and the limit is {}",
                    names.size(), kMaxLocalStorageCount);
}

Status check_unchanged(std::string_view option, std::optional<uint32_t> count, uint32_t present_count) {
  if (!count || *count == present_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} {}: the cluster was formatted with {}, which cannot change", option, *count,
                    present_count == 0 ? "the default" : std::to_string(present_count));
}

Status create_subdirectories(const std::string& directory) {
  for (const char* name : {"/logs", "/run"}) {
    if (::mkdir((directory + name).c_str(), 0700) != 0 && errno != EEXIST) {
      return make_system_error(errno, "cannot create " + directory + name);
    }
  }
  return {};
}

}  // namespace

Result<UniqueDescriptor> lock_cluster_directory(const std::string& directory) {
  UniqueDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || ::flock(descriptor.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + directory);
  }
  return descriptor;
}

bool has_cluster_state(const std::string& directory) {
  return ::access(get_state_path(directory).c_str(), F_OK) == 0;
}

Result<LocalClusterState> load_cluster_state(const std::string& directory) {
  Result<SettingsReader> reader = SettingsReader::open(get_state_path(directory));
  if (reader.has_error_code(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "{} has no local cluster; 'ridge local up' creates one",
                      directory);
  }
  if (!reader) return reader.error();
  LocalClusterState state;
  uint32_t version = 0;
  reader->read_count("version", version, 0, UINT32_MAX);
  if (version != kStateVersion) {
    return make_error(ErrorCode::kProtocol, "{} has format version {}; this program supports version {}",
                      get_state_path(directory), version, kStateVersion);
  }
  reader->read_count("targets_per_server", state.targets_per_server, 1, kMaxLocalTargetsPerServer);
  reader->read_count("domain_count", state.domain_count, 0, kMaxLocalStorageCount);
  reader->read_addresses("storage", state.storage_addresses);
  std::string pool_list;
  reader->read_string("pools", pool_list);
  RIDGE_TRY(reader->finish());
  state.pool_names = absl::StrSplit(pool_list, ',', absl::SkipEmpty());
  state.pool_names.resize(state.storage_addresses.size(), kDefaultPoolName);
  RIDGE_ASSIGN(state.config, load_node_config(directory + "/" + kNodeConfigName));
  return state;
}

Status save_cluster_state(const std::string& directory, const LocalClusterState& state) {
  return replace_private_file(
      get_state_path(directory),
      fmt::format("# Written by 'ridge local up'.\nversion = {}\ntargets_per_server = {}\n"
                  "domain_count = {}\nstorage = {}\npools = \"{}\"\n",
                  kStateVersion, state.targets_per_server, state.domain_count,
                  quote_addresses(state.storage_addresses), fmt::join(state.pool_names, ",")));
}

Result<LocalClusterState> create_cluster_directory(const std::string& directory,
                                                   const LocalClusterOptions& options) {
  const uint32_t meta_count = options.meta_count.value_or(kDefaultMetaCount);
  LocalClusterState state{.targets_per_server = options.targets_per_server.value_or(1),
                          .domain_count = options.domain_count.value_or(0)};
  if (!options.pools.empty()) state.config.root.default_pool_name = options.pools.front().name;
  RIDGE_TRY(add_pool_members(
      options, options.storage_count.value_or(std::max(kDefaultStorageCount, state.domain_count)), state));
  const auto storage_count = static_cast<uint32_t>(state.pool_names.size());
  if (state.domain_count > storage_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--domains {}: each failure domain needs a server, but --storage is {}",
                      state.domain_count, storage_count);
  }
  NodeConfig& config = state.config;
  config.root.failure_delay = config.root.meta_failure_delay = kDefaultFailureDelay;
  config.format.domain_count =
      std::min(options.domain_count.value_or(storage_count),
               options.pools.empty() ? storage_count : options.pools.front().server_count);
  config.format.thread_count = options.meta_thread_count.value_or(choose_meta_thread_count(meta_count));
  const uint64_t target_count = uint64_t{storage_count} * state.targets_per_server;
  config.target.cache_bytes =
      std::clamp(kTotalCacheBytes / target_count, kMinDefaultTargetCacheBytes, kMaxDefaultTargetCacheBytes);
  config.format.shard_count =
      options.shard_count.value_or(get_balanced_shard_count(meta_count, config.format.thread_count));
  apply_node_options(options, config);
  RIDGE_TRY(add_nodes(choose_loopback_host(), meta_count, state));
  config.format.meta_nodes = make_initial_meta_nodes(config.node.meta_addresses);
  RIDGE_TRY(complete_format(config.format));
  for (const LocalNode& node : list_local_nodes(directory, state)) {
    if (::access(node.data_directory.c_str(), F_OK) != 0) continue;
    return make_error(ErrorCode::kAlreadyExists, "{} exists, but {} does not; choose another directory",
                      node.data_directory, get_state_path(directory));
  }

  RealRuntime runtime;
  const Runtime::Scope scope(runtime);
  RIDGE_TRY(create_cluster_files(directory, config));
  RIDGE_TRY(create_subdirectories(directory));
  return state;
}

Result<LocalClusterState> update_cluster_directory(const std::string& directory,
                                                   const LocalClusterOptions& options) {
  RIDGE_ASSIGN(LocalClusterState state, load_cluster_state(directory));
  NodeConfig& config = state.config;
  const size_t meta_count = config.node.meta_addresses.size();
  const size_t storage_count = state.storage_addresses.size();
  RIDGE_TRY(check_not_fewer("--meta", options.meta_count, meta_count));
  RIDGE_TRY(check_not_fewer("--storage", options.storage_count, storage_count));
  RIDGE_TRY(check_unchanged("--domains", options.domain_count, state.domain_count));
  RIDGE_TRY(check_unchanged("--targets", options.targets_per_server, state.targets_per_server));
  RIDGE_TRY(check_unchanged("--meta-threads", options.meta_thread_count, config.format.thread_count));
  RIDGE_TRY(check_unchanged("--shards", options.shard_count, config.format.shard_count));

  apply_node_options(options, config);
  const std::string host = config.node.meta_addresses.front().host;
  RIDGE_TRY(add_pool_members(options, options.storage_count.value_or(0), state));
  RIDGE_TRY(add_nodes(host, options.meta_count.value_or(0), state));
  if (config.node.meta_addresses.size() > meta_count || options.target_capacity_bytes ||
      options.target_cache_bytes || options.failure_delay || options.resync_share_percent ||
      options.placement_group_size || options.is_tls_on_loopback_enabled) {
    RIDGE_TRY(update_cluster_files(directory, config));
  }
  if (state.storage_addresses.size() > storage_count) RIDGE_TRY(save_cluster_state(directory, state));
  RIDGE_TRY(create_subdirectories(directory));
  return state;
}

std::vector<LocalNode> list_local_nodes(const std::string& directory, const LocalClusterState& state) {
  std::vector<LocalNode> nodes;
  const auto add_node = [&](const std::string& name, NodeRole role, const Address& address) {
    nodes.push_back({name,
                     role,
                     address,
                     directory + "/" + name,
                     fmt::format("{}/logs/{}.log", directory, name),
                     {address.host, static_cast<uint16_t>(address.port - kFirstPort + kFirstHttpPort)}});
  };
  for (const InitialMetaNode& node : make_initial_meta_nodes(state.config.node.meta_addresses)) {
    add_node(node.name, NodeRole::kMeta, node.address);
  }
  for (size_t index = 0; index < state.storage_addresses.size(); ++index) {
    add_node(fmt::format("storage-{}", index), NodeRole::kStorage, state.storage_addresses[index]);
    nodes.back().failure_domain =
        state.domain_count == 0 ? nodes.back().name : fmt::format("rack-{}", index % state.domain_count);
    nodes.back().pool_name = state.pool_names.at(index);
  }
  return nodes;
}

std::string get_process_record_path(const std::string& directory, const LocalNode& node) {
  return fmt::format("{}/run/{}.pid", directory, node.name);
}

}  // namespace ridge
