#include "local/local_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "config/cluster_files.h"
#include "config/small_file.h"
#include "local/cluster_directory.h"
#include "local/readiness.h"

namespace ridge {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kExitTimeout = 120s;  // A process cannot exit while it waits for the disk.
// How long start_nodes() and resume_nodes() wait with all, a majority and a minority of the metadata nodes.
constexpr Duration kFullRestartTimeout = 30s;
constexpr Duration kMajorityRestartTimeout = 5s;
constexpr Duration kMinorityRestartTimeout = 200ms;

TimePoint get_deadline(Duration timeout) { return std::chrono::steady_clock::now() + timeout; }

// Returns false if `is_satisfied` is still false after `timeout`.
template <typename Predicate>
bool poll_until(Duration timeout, Predicate is_satisfied) {
  for (const TimePoint deadline = get_deadline(timeout); !is_satisfied(); std::this_thread::sleep_for(1ms)) {
    if (get_deadline(0s) >= deadline) return false;
  }
  return true;
}

Result<std::string> get_canonical_path(const std::string& path) {
  std::error_code error;
  std::string canonical_path = fs::canonical(path, error);
  if (error) return make_system_error(error.value(), path);
  return canonical_path;
}

Error make_exit_error(const LocalNode& node) {
  std::ifstream log(node.log_path);
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last_line = line;
  }
  return make_error(ErrorCode::kIo, "{} exited; the last line of {} is: {}", node.name, node.log_path,
                    last_line);
}

Status empty_directory(const std::string& directory) {
  std::error_code error;
  fs::remove_all(directory, error);
  if (!error) fs::create_directory(directory, error);
  if (!error) fs::permissions(directory, fs::perms::owner_all, error);
  if (error) return make_system_error(error.value(), "cannot empty " + directory);
  return {};
}

}  // namespace

Result<LocalCluster> LocalCluster::start(const std::string& directory, const LocalClusterOptions& options) {
  RIDGE_TRY(create_config_directory(directory));
  LocalCluster cluster;
  RIDGE_ASSIGN(cluster.directory_, get_canonical_path(directory));
  RIDGE_ASSIGN(UniqueDescriptor lock, lock_cluster_directory(cluster.directory_));
  const bool is_new = !has_cluster_state(cluster.directory_);
  RIDGE_ASSIGN(const LocalClusterState state,
               (is_new ? create_cluster_directory : update_cluster_directory)(cluster.directory_, options));
  cluster.targets_per_server_ = state.targets_per_server;
  cluster.nodes_ = list_local_nodes(cluster.directory_, state);
  if (is_new) {
    RIDGE_TRY(cluster.format_meta_nodes());
    RIDGE_TRY(save_cluster_state(cluster.directory_, state));
  }

  const NodeList nodes = cluster.select_all_nodes();
  RIDGE_TRY(cluster.signal_nodes(nodes, SIGCONT));
  RIDGE_ASSIGN(std::vector<RunningNode> started_nodes, cluster.spawn_stopped_nodes(nodes));
  lock = {};
  const Status readiness = cluster.wait_until_serving(started_nodes, nodes, options.ready_timeout, true);
  if (readiness) return cluster;
  for (RunningNode& started : started_nodes) RIDGE_TRY(started.process.send_signal(SIGKILL));
  for (RunningNode& started : started_nodes) started.process.wait_for_exit(get_deadline(kExitTimeout));
  return readiness.error();
}

Result<LocalCluster> LocalCluster::open(const std::string& directory) {
  LocalCluster cluster;
  RIDGE_ASSIGN(cluster.directory_, get_canonical_path(directory));
  RIDGE_ASSIGN(const LocalClusterState state, load_cluster_state(cluster.directory_));
  cluster.targets_per_server_ = state.targets_per_server;
  cluster.nodes_ = list_local_nodes(cluster.directory_, state);
  return cluster;
}

std::string LocalCluster::get_config_path() const { return directory_ + "/" + kClientConfigName; }

Result<std::optional<DetachedProcess>> LocalCluster::find_process(const LocalNode& node) const {
  return DetachedProcess::find(get_process_record_path(directory_, node));
}

Status LocalCluster::stop() {
  RIDGE_ASSIGN(const UniqueDescriptor lock, lock_cluster_directory(directory_));
  const NodeList nodes = select_all_nodes();
  RIDGE_ASSIGN(std::vector<RunningNode> running_nodes, signal_nodes(nodes, SIGTERM));
  for (RunningNode& running : running_nodes) RIDGE_TRY(running.process.send_signal(SIGCONT));
  const TimePoint deadline = get_deadline(kTerminationTimeout);
  for (RunningNode& running : running_nodes) running.process.wait_for_exit(deadline);
  return kill_and_wait(nodes);
}

Status LocalCluster::kill_nodes(const std::vector<std::string>& names) {
  RIDGE_ASSIGN(const NodeList nodes, select_nodes(names));
  RIDGE_ASSIGN(const UniqueDescriptor lock, lock_cluster_directory(directory_));
  return kill_and_wait(nodes);
}

Status LocalCluster::wipe_nodes(const std::vector<std::string>& names) {
  RIDGE_ASSIGN(const NodeList nodes, select_nodes(names));
  RIDGE_ASSIGN(const UniqueDescriptor lock, lock_cluster_directory(directory_));
  RIDGE_TRY(kill_and_wait(nodes));
  for (const LocalNode* node : nodes) RIDGE_TRY(empty_directory(node->data_directory));
  return {};
}

Status LocalCluster::pause_nodes(const std::vector<std::string>& names) {
  RIDGE_ASSIGN(const NodeList nodes, select_nodes(names));
  RIDGE_ASSIGN(std::vector<RunningNode> running_nodes, signal_nodes(nodes, SIGSTOP));
  for (RunningNode& running : running_nodes) {
    poll_until(kTerminationTimeout,
               [&] { return running.process.is_paused() || running.process.has_exited(); });
  }
  return {};
}

Status LocalCluster::resume_nodes(const std::vector<std::string>& names) {
  RIDGE_ASSIGN(const NodeList nodes, select_nodes(names));
  RIDGE_ASSIGN(const std::vector<RunningNode> resumed_nodes, signal_nodes(nodes, SIGCONT));
  NodeList running_nodes;
  for (const RunningNode& resumed : resumed_nodes) running_nodes.push_back(resumed.node);
  std::vector<RunningNode> started_nodes;
  return wait_briefly_until_serving(started_nodes, running_nodes);
}

Status LocalCluster::start_nodes(const std::vector<std::string>& names) {
  RIDGE_ASSIGN(const NodeList nodes, select_nodes(names));
  RIDGE_ASSIGN(UniqueDescriptor lock, lock_cluster_directory(directory_));
  RIDGE_TRY(signal_nodes(nodes, SIGCONT));
  RIDGE_ASSIGN(std::vector<RunningNode> started_nodes, spawn_stopped_nodes(nodes));
  lock = {};
  return wait_briefly_until_serving(started_nodes, nodes);
}

Result<LocalCluster::NodeList> LocalCluster::select_nodes(const std::vector<std::string>& names) const {
  NodeList nodes;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(nodes_, name, &LocalNode::name);
    if (node == nodes_.end()) {
      return make_error(ErrorCode::kNotFound,
                        "the cluster in {} has no node '{}'; 'ridge local list' shows the names", directory_,
                        name);
    }
    nodes.push_back(&*node);
  }
  return nodes;
}

LocalCluster::NodeList LocalCluster::select_all_nodes() const {
  NodeList nodes;
  for (const LocalNode& node : nodes_) nodes.push_back(&node);
  return nodes;
}

Result<std::vector<LocalCluster::RunningNode>> LocalCluster::signal_nodes(const NodeList& nodes,
                                                                          int signal_number) const {
  // All processes are found first, so that the signals arrive nearly at once.
  std::vector<RunningNode> running_nodes;
  for (const LocalNode* node : nodes) {
    RIDGE_ASSIGN(std::optional<DetachedProcess> process, find_process(*node));
    if (process) running_nodes.push_back({node, std::move(*process)});
  }
  for (const RunningNode& running : running_nodes) RIDGE_TRY(running.process.send_signal(signal_number));
  return running_nodes;
}

Status LocalCluster::kill_and_wait(const NodeList& nodes) const {
  RIDGE_ASSIGN(std::vector<RunningNode> running_nodes, signal_nodes(nodes, SIGKILL));
  const TimePoint deadline = get_deadline(kExitTimeout);
  for (RunningNode& running : running_nodes) {
    if (running.process.wait_for_exit(deadline)) continue;
    return make_error(ErrorCode::kTimeout, "{} (pid {}) has not exited after SIGKILL", running.node->name,
                      running.process.get_pid());
  }
  return {};
}

Result<DetachedProcess> LocalCluster::spawn_node(const LocalNode& node, bool should_format) const {
  RIDGE_ASSIGN(const std::string executable_path, get_canonical_path("/proc/self/exe"));
  std::vector<std::string> arguments = {executable_path, node.role == NodeRole::kMeta ? "meta" : "storage",
                                        "--name",        node.name,
                                        "--config",      directory_ + "/" + kNodeConfigName,
                                        "--address",     format_address(node.address),
                                        "--http",        format_address(node.http_address)};
  if (node.role == NodeRole::kMeta) {
    arguments.insert(arguments.end(), {"--data", node.data_directory});
    if (should_format) arguments.emplace_back("--format");
  } else {
    arguments.insert(arguments.end(), {"--failure-domain", node.failure_domain, "--pool", node.pool_name});
    for (uint32_t index = 0; index < targets_per_server_; ++index) {
      arguments.insert(arguments.end(),
                       {"--target", fmt::format("{}/target-{}", node.data_directory, index)});
    }
  }
  return DetachedProcess::spawn(
      {std::move(arguments), node.log_path, get_process_record_path(directory_, node)});
}

Status LocalCluster::format_meta_nodes() const {
  std::vector<RunningNode> formatters;
  for (const LocalNode& node : nodes_) {
    if (node.role != NodeRole::kMeta) continue;
    RIDGE_ASSIGN(DetachedProcess process, spawn_node(node, /*should_format=*/true));
    formatters.push_back({&node, std::move(process)});
  }
  for (RunningNode& formatter : formatters) formatter.process.wait_for_exit(get_deadline(kExitTimeout));
  for (const RunningNode& formatter : formatters) {
    if (!formatter.process.has_succeeded())
      return add_context(make_exit_error(*formatter.node), "cannot format");
  }
  return {};
}

Result<std::vector<LocalCluster::RunningNode>> LocalCluster::spawn_stopped_nodes(
    const NodeList& nodes) const {
  std::vector<RunningNode> started_nodes;
  for (const LocalNode* node : nodes) {
    RIDGE_ASSIGN(const std::optional<DetachedProcess> running_process, find_process(*node));
    if (running_process) continue;
    RIDGE_ASSIGN(DetachedProcess process, spawn_node(*node, /*should_format=*/false));
    started_nodes.push_back({node, std::move(process)});
  }
  return started_nodes;
}

Status LocalCluster::wait_until_serving(std::vector<RunningNode>& watched_nodes, const NodeList& nodes,
                                        Duration timeout, bool should_check_metadata) const {
  ReadinessCheck check{.config_path = get_config_path(),
                       .targets_per_server = targets_per_server_,
                       .should_check_metadata = should_check_metadata,
                       .timeout = timeout};
  for (const LocalNode* node : nodes) {
    if (node->role == NodeRole::kMeta) {
      check.meta_names.push_back(node->name);
      continue;
    }
    const bool is_started = std::ranges::find(watched_nodes, node, &RunningNode::node) != watched_nodes.end();
    (is_started ? check.storage_names : check.running_storage_names).push_back(node->name);
  }
  check.check_processes = [&]() -> Status {
    for (RunningNode& watched : watched_nodes) {
      if (watched.process.has_exited()) return make_exit_error(*watched.node);
    }
    return {};
  };
  return wait_until_ready(check);
}

Status LocalCluster::wait_briefly_until_serving(std::vector<RunningNode>& watched_nodes,
                                                const NodeList& nodes) const {
  size_t meta_count = 0;
  size_t active_meta_count = 0;
  for (const LocalNode& node : nodes_) {
    if (node.role != NodeRole::kMeta) continue;
    RIDGE_ASSIGN(const std::optional<DetachedProcess> process, find_process(node));
    ++meta_count;
    active_meta_count += process && !process->is_paused();
  }
  const bool has_all_meta_nodes = active_meta_count == meta_count;
  const Duration timeout = has_all_meta_nodes                   ? kFullRestartTimeout
                           : 2 * active_meta_count > meta_count ? kMajorityRestartTimeout
                                                                : kMinorityRestartTimeout;
  Status readiness = wait_until_serving(watched_nodes, nodes, timeout, has_all_meta_nodes);
  if (!readiness.has_error_code(ErrorCode::kTimeout)) return readiness;
  spdlog::warn("{} of {} metadata nodes are running, and {}", active_meta_count, meta_count,
               readiness.error().message);
  return {};
}

}  // namespace ridge
