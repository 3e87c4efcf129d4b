#include "support/simulated_cluster.h"

#include "cluster/health.h"
#include "cluster/leader_locator.h"
#include "cluster/map_changes.h"
#include "node/meta_thread.h"
#include "node/storage_thread.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr uint16_t kFirstPort = 7000;
// OpenSSL draws its own random numbers, which would make runs differ.
TransportOptions make_transport_options(uint32_t max_format_version) {
  return {.is_tls_enabled = false, .max_format_version = max_format_version};
}

Task<> run_thread(Task<Status> task, Status& status, Event& failed) {
  if (const Status result = co_await task; !result && status) {
    status = result;
    failed.set();
  }
}

// Runs the threads of a node on one runtime, until one fails.
Task<Status> run_threads(uint32_t thread_count, std::function<Task<Status>(uint32_t)> body) {
  Status status;
  Event failed;
  TaskGroup threads;
  for (uint32_t index = 0; index < thread_count; ++index)
    threads.spawn(run_thread(body(index), status, failed));
  co_await failed.wait();
  co_return status;
}

Task<Status> run_meta(MetaNodeOptions options) {
  RIDGE_CO_ASSIGN(const MetaDirectory directory, co_await open_meta_directory(options));
  co_return co_await run_threads(directory.identity.thread_count, [&](uint32_t index) {
    return run_meta_thread(options, directory, index, open_memory_store);
  });
}

Task<Status> run_storage(StorageServerOptions options) {
  RIDGE_CO_ASSIGN(const uint32_t thread_count, get_storage_thread_count(options));
  ServerDisks disks(options);
  co_return co_await run_threads(thread_count,
                                 [&](uint32_t index) { return run_storage_thread(options, index, disks); });
}

}  // namespace

SimulatedCluster::SimulatedCluster(Simulator& simulator, SimulatedClusterOptions options)
    : simulator_(simulator), options_(std::move(options)) {
  ConsistencyMonitor::should_abort = true;
  get_runtime().fill_secure_random(cluster_secret_.secret);
  for (uint32_t index = 0; index < options_.meta_count; ++index)
    get_meta_options(fmt::format("meta-{}", index));
  for (uint32_t index = 0; index < options_.storage_count; ++index)
    get_storage_options(fmt::format("storage-{}", index));
}

SimulatedCluster::~SimulatedCluster() {
  for (const std::string& name : storage_names_) get_host(name).kill();
  for (const std::string& name : meta_names_) get_host(name).kill();
  for (const auto& [name, error] : exit_errors_) ADD_FAILURE() << name << " exited: " << error.message;
}

Task<Status> SimulatedCluster::start() {
  for (const std::string& name : meta_names_) {
    Status status;
    co_await run_on_host(get_host(name), [&] { return format_node(name, status); });
    RIDGE_CO_TRY(status);
  }
  for (const std::string& name : meta_names_) start_node(name);
  for (const std::string& name : storage_names_) start_node(name);
  RIDGE_CO_ASSIGN(connection_, co_await ClusterConnection::connect(get_connection_options()));
  co_return co_await wait_until_ready(120s, options_.targets_per_server);
}

Task<Status> SimulatedCluster::wait_until_ready(Duration timeout, uint32_t target_count) {
  const TimePoint deadline = get_time() + timeout;
  for (;; co_await sleep_for(200ms)) {
    const Status status = co_await check_readiness(target_count);
    if (status || get_time() >= deadline) co_return status;
  }
}

void SimulatedCluster::start_node(const std::string& node_name) {
  if (node_name.starts_with("meta"))
    get_meta_options(node_name);
  else
    get_storage_options(node_name);
  SimulatedHost& host = get_host(node_name);
  if (!host.has_running_process()) host.start_process([this, node_name] { return run_node(node_name); });
}

void SimulatedCluster::wipe_node(const std::string& node_name) {
  get_host(node_name).kill();
  get_host(node_name).get_disk().wipe();
}

std::optional<Error> SimulatedCluster::take_exit_error(const std::string& node_name) {
  const auto entry = exit_errors_.extract(node_name);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

std::string SimulatedCluster::get_domain_name(const std::string& server_name) const {
  const std::string& configured_name = storage_options_.at(server_name).failure_domain;
  return configured_name.empty() ? server_name : configured_name;
}

std::vector<std::string> SimulatedCluster::list_domain_servers(const std::string& domain_name) const {
  std::vector<std::string> names = storage_names_;
  std::erase_if(names, [&](const std::string& name) { return get_domain_name(name) != domain_name; });
  return names;
}

Task<Result<std::string>> SimulatedCluster::find_leader_name(ShardId shard_id) {
  const std::vector<Address> seed_addresses;
  NodeRouter router(connection_->get_rpc_client(), connection_->get_map(), seed_addresses);
  LeaderLocator locator(router, shard_id, [&](Duration /*search_duration*/) {
    return get_replica_addresses(*connection_->get_map(), shard_id);
  });
  RIDGE_CO_TRY(co_await locator.find_leader(get_time() + 60s));
  co_return locator.get_leader()->host;
}

ConnectionOptions SimulatedCluster::get_connection_options(Identity identity) const {
  return {.meta_addresses = make_node_options("").meta_addresses,
          .key = derive_key(cluster_secret_, std::move(identity)),
          .transport = make_transport_options(options_.client_format_version),
          .write_shape = options_.write_shape};
}

MetaNodeOptions& SimulatedCluster::get_meta_options(const std::string& node_name) {
  const auto [entry, is_new] = meta_options_.try_emplace(node_name, options_.meta);
  if (is_new) {
    entry->second.node = make_node_options(node_name);
    entry->second.data_directory = "/data";
    if (!options_.has_trash) entry->second.shard.root_trash_retention = 0s;
    meta_names_.push_back(node_name);
  }
  return entry->second;
}

StorageServerOptions& SimulatedCluster::get_storage_options(const std::string& node_name) {
  const auto [entry, is_new] = storage_options_.try_emplace(node_name);
  StorageServerOptions& server = entry->second;
  if (!is_new) return server;
  server.node = make_node_options(node_name);
  if (options_.servers_per_domain > 1)
    server.failure_domain = fmt::format("rack-{}", storage_names_.size() / options_.servers_per_domain);
  for (uint32_t index = 0; index < options_.targets_per_server; ++index)
    server.targets.emplace_back(options_.target).directory = fmt::format("/data/target-{}", index);
  storage_names_.push_back(node_name);
  return server;
}

NodeOptions& SimulatedCluster::get_node_options(const std::string& node_name) {
  return node_name.starts_with("meta") ? get_meta_options(node_name).node
                                       : get_storage_options(node_name).node;
}

NodeOptions SimulatedCluster::make_node_options(const std::string& node_name) const {
  NodeOptions node{.name = node_name,
                   .address = {node_name, kFirstPort},
                   .cluster_secret = cluster_secret_,
                   .transport = make_transport_options(kMaxFormatVersion)};
  for (uint32_t index = 0; index < options_.meta_count; ++index)
    node.meta_addresses.push_back({fmt::format("meta-{}", index), kFirstPort});
  return node;
}

Task<> SimulatedCluster::format_node(std::string node_name, Status& status) {
  ClusterFormat format{.domain_count = std::max<uint32_t>(
                           1, divide_rounding_up(options_.storage_count, options_.servers_per_domain)),
                       .thread_count = options_.thread_count,
                       .shard_count = options_.shard_count,
                       .replica_count = options_.replica_count};
  for (const std::string& name : meta_names_)
    format.meta_nodes.push_back({name, get_meta_options(name).node.address});
  status = co_await format_meta_directory(get_meta_options(node_name), format, open_memory_store);
}

Task<> SimulatedCluster::run_node(std::string node_name) {
  Task<Status> node = node_name.starts_with("meta") ? run_meta(get_meta_options(node_name))
                                                    : run_storage(get_storage_options(node_name));
  const Status status = co_await node;
  exit_errors_[node_name] = status.error();
}

Task<Status> SimulatedCluster::check_readiness(uint32_t target_count) {
  if (!exit_errors_.empty()) co_return add_context(exit_errors_.begin()->second, exit_errors_.begin()->first);
  RIDGE_CO_TRY(co_await check_metadata_health(*connection_));
  std::vector<std::string> running_names = storage_names_;
  std::erase_if(running_names,
                [&](const std::string& name) { return !get_host(name).has_running_process(); });
  co_return co_await check_storage_health(*connection_, std::move(running_names), target_count);
}

}  // namespace ridge
