// The FaultInjector methods for disks and operator actions.

#include <spdlog/spdlog.h>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "cluster/health.h"
#include "cluster/operator_command.h"
#include "node/meta_directory.h"
#include "simulation/cluster/faults.h"
#include "simulation/cluster/hooks.h"

namespace ridge {
namespace {

constexpr Duration kRecoveryTimeout = 3min;
constexpr size_t kMaxAddedNodeCount = 2;  // Of each kind.

// A server with several targets starts without the damaged ones, whose disks an operator then replaces.
Task<> replace_corrupt_targets(SimulatedDisk& disk, const StorageServerOptions& options) {
  for (const TargetOptions& target : options.targets) {
    if ((co_await Target::open(target, options.node.cluster_secret.cluster_id))
            .has_error_code(ErrorCode::kCorrupt))
      disk.wipe(target.directory);
  }
}

// The operator repeats a command that reports a failure, and no other.
Task<> enable_server(ClusterConnection& connection, std::string name) {
  while (!co_await send_operator_command(connection, ChangeServerRequest{name, ServerAction::kEnable}))
    co_await sleep_for(1s);
}

// A new node that has yet to join will make replicas move.
Task<bool> have_meta_nodes_joined(SimulatedCluster& cluster) {
  ClusterConnection& connection = cluster.get_connection();
  if (!co_await connection.refresh_map()) co_return false;
  co_return std::ranges::all_of(cluster.get_meta_names(), [&](const std::string& name) {
    return std::ranges::count(connection.get_map()->meta_nodes, name, &MetaNodeInfo::name) > 0;
  });
}

// The root group still reports a server as up that has just restarted, and is about to refuse its disk.
Task<Status> probe_targets(ClusterConnection& connection) {
  RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(connection));
  if (view.unreachable_target_ids.empty()) co_return {};
  co_return make_error(ErrorCode::kUnreachable, "target {} does not answer", view.unreachable_target_ids[0]);
}

}  // namespace

Task<> FaultInjector::apply_disk_conditions(std::string host_name, Duration duration,
                                            DiskConditions conditions) {
  cluster_.get_host(host_name).get_disk().set_conditions(conditions);
  co_await sleep_for(duration);
  cluster_.get_host(host_name).get_disk().set_conditions(scenario_.disk_conditions);
}

Task<> FaultInjector::slow_down_disk(std::string host_name, Duration duration) {
  increment_counter("fault: slow-disk");
  return apply_disk_conditions(std::move(host_name), duration, {.latency = {10ms, 1s}});
}

// Another program fills the file system of one server, or of all.
Task<> FaultInjector::fill_disk(std::string host_name, Duration duration) {
  increment_counter("fault: full-disk");
  TaskGroup tasks;
  for (const std::string& name : draw_boolean(0.3) ? cluster_.get_storage_names() : std::vector{host_name}) {
    const DiskSpace space = *cluster_.get_host(name).get_disk().get_space("/");
    DiskConditions conditions = scenario_.disk_conditions;
    conditions.capacity_bytes = space.total_bytes - space.available_bytes + draw_value({0, 8192, 200'000});
    faulty_disk_host_names_.insert(name);
    tasks.spawn(apply_disk_conditions(name, duration, conditions));
  }
  co_await tasks.join();
}

Task<> FaultInjector::inject_disk_errors(std::string host_name, Duration duration) {
  increment_counter("fault: disk-errors");
  DiskConditions conditions = scenario_.disk_conditions;
  conditions.read_error_probability = draw_value({0.0, 0.3, 1.0});
  conditions.write_error_probability = draw_value({0.0, 0.3});
  conditions.sync_error_probability = draw_value({0.0, 0.3});
  faulty_disk_host_names_.insert(host_name);
  needs_scrub_ = true;
  co_await apply_disk_conditions(host_name, duration, conditions);
  // A target takes no writes after a failed one, until its server opens it again or restarts.
  if (std::ranges::count(cluster_.get_storage_names(), host_name) > 0 && draw_boolean(0.3))
    co_await sleep_for(6s);
  co_await (draw_boolean(0.5) ? kill_process(host_name, 0s) : crash_host(host_name, 0s));
}

bool FaultInjector::try_reserve_damage(const std::string& host_name) {
  const std::string domain_name = cluster_.get_domain_name(host_name);
  if (damaged_domain_names_.size() < scenario_.max_damaged_domain_count)
    damaged_domain_names_.insert(domain_name);
  return damaged_domain_names_.contains(domain_name);
}

Task<> FaultInjector::empty_storage_disk(std::string host_name, Duration duration) {
  if (!try_reserve_damage(host_name)) co_return;
  increment_counter("fault: empty-storage-disk");
  SimulatedHost& host = cluster_.get_host(host_name);
  host.crash();
  host.get_disk().wipe(draw_element(cluster_.get_storage_options(host_name).targets).directory);
  co_await sleep_for(duration);
  restart_host(host_name);
}

Task<> FaultInjector::roll_back_storage_disk(std::string host_name, Duration duration) {
  if (!try_reserve_damage(host_name)) co_return;
  increment_counter("fault: old-storage-disk");
  SimulatedHost& host = cluster_.get_host(host_name);
  const DiskSnapshot snapshot = host.get_disk().take_snapshot();
  co_await sleep_for(duration);
  host.crash();
  host.get_disk().restore_snapshot(snapshot);
  restart_host(host_name);
}

// Two disks return in each other's directories, and one of them opens late.
Task<> FaultInjector::swap_storage_disks(std::string host_name, Duration duration) {
  const std::vector<TargetOptions> targets = cluster_.get_storage_options(host_name).targets;
  if (targets.size() < 2) co_return;
  increment_counter("fault: swap-storage-disks");
  SimulatedHost& host = cluster_.get_host(host_name);
  host.crash();
  host.get_disk().swap_directories(targets[0].directory, targets[1].directory);
  const std::string& late_directory = draw_element(targets).directory;
  host.get_disk().set_conditions({.latency = {10ms, 200ms}}, late_directory);
  restart_host(host_name);
  for (const TimePoint end_time = get_time() + duration; get_time() < end_time; co_await sleep_for(100ms)) {
    if (commanded_server_names_.contains(host_name) ||
        damaged_domain_names_.contains(cluster_.get_domain_name(host_name)))
      continue;
    const ClusterMap& map = *cluster_.get_connection().get_map();
    for (const TargetInfo& target : map.targets) {
      EXPECT_FALSE(target.is_declared_lost && get_server_name(map, target.id) == host_name)
          << "intact disk declared lost: target " << to_integer(target.id);
    }
  }
  host.get_disk().clear_conditions(late_directory);
}

Task<> FaultInjector::corrupt_storage_disk(std::string host_name, Duration duration) {
  if (!try_reserve_damage(host_name)) co_return;
  increment_counter("fault: storage-bit-rot");
  corrupted_host_names_.insert(host_name);
  needs_scrub_ = true;
  for (int count = draw_value({1, 10, 100}); count > 0; --count)
    cluster_.get_host(host_name).get_disk().corrupt_random_byte();
  if (draw_boolean(0.3)) co_await kill_process(host_name, duration);
}

Task<bool> FaultInjector::wait_for_metadata_health(Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; get_time() < deadline; co_await sleep_for(200ms)) {
    if (co_await have_meta_nodes_joined(cluster_) &&
        co_await check_metadata_health(cluster_.get_connection()))
      co_return true;
    restart_exited_node(damaged_meta_name_);
  }
  co_return false;
}

Task<bool> FaultInjector::begin_meta_damage(std::string host_name, bool may_need_new_id) {
  if (scenario_.cluster.meta_count == 1 || !damaged_meta_name_.empty()) co_return false;
  damaged_meta_name_ = host_name;
  is_replacing_meta_node_ = may_need_new_id;
  if (co_await wait_for_metadata_health(2s)) co_return true;
  damaged_meta_name_.clear();
  is_replacing_meta_node_ = false;
  co_return false;
}

Task<> FaultInjector::end_meta_damage() {
  restart_host(damaged_meta_name_);
  EXPECT_TRUE(co_await wait_for_metadata_health(kRecoveryTimeout))
      << "no convergence: " << damaged_meta_name_ << " does not recover";
  damaged_meta_name_.clear();
  is_replacing_meta_node_ = false;
}

Task<> FaultInjector::empty_meta_disk(std::string host_name, Duration duration) {
  if (!co_await begin_meta_damage(host_name, true)) co_return;
  increment_counter("fault: empty-meta-disk");
  cluster_.get_host(host_name).crash();
  cluster_.get_host(host_name).get_disk().wipe();
  co_await sleep_for(duration);
  co_await end_meta_damage();
}

Task<bool> FaultInjector::may_have_new_replica(std::string host_name,
                                               std::shared_ptr<const ClusterMap> old_map) {
  const auto is_on_host = [&](MetaNodeId id) {
    return std::ranges::find(old_map->meta_nodes, id, &MetaNodeInfo::id)->name == host_name;
  };
  ClusterConnection& connection = cluster_.get_connection();
  for (const ShardInfo& shard : old_map->shards) {
    if (std::ranges::any_of(shard.replicas, is_on_host)) continue;
    const std::optional<Status> status = co_await with_timeout(100ms, connection.refresh_map());
    if (!status || !*status || connection.get_map()->shards[to_integer(shard.id)].epoch != shard.epoch)
      co_return true;
  }
  co_return false;
}

// Another node may miss the same entries and a third may then crash, so that the old disk decides an
// election.
Task<> FaultInjector::roll_back_meta_disk(std::string host_name, Duration duration) {
  // With a spare node replicas move, so an old disk may lack one, and is an empty disk for that group.
  const std::vector<MetaNodeId>& replicas = cluster_.get_connection().get_map()->shards.front().replicas;
  const bool may_lack_replica = cluster_.get_meta_names().size() > replicas.size() && draw_boolean(0.3);
  if (!co_await begin_meta_damage(host_name, may_lack_replica)) co_return;
  const std::shared_ptr<const ClusterMap> old_map = cluster_.get_connection().get_map();
  std::vector<std::string> other_names = cluster_.get_meta_names();
  std::erase(other_names, host_name);
  std::ranges::shuffle(other_names, get_runtime().get_random());
  SimulatedHost& host = cluster_.get_host(host_name);
  const DiskSnapshot snapshot = host.get_disk().take_snapshot();
  TaskGroup other_faults;
  if (draw_boolean(0.7)) other_faults.spawn(kill_process(other_names[0], duration));
  co_await sleep_for(duration);
  host.crash();
  if (may_lack_replica || !co_await may_have_new_replica(host_name, old_map)) {
    spdlog::info("fault: {} gets its old disk", host_name);
    increment_counter("fault: old-meta-disk");
    host.crash();  // Another fault may have restarted it.
    host.get_disk().restore_snapshot(snapshot);
  }
  restart_host(host_name);
  if (draw_boolean(0.7)) co_await crash_host(other_names[1], get_random_duration(0s, 4s));
  co_await other_faults.join();
  co_await end_meta_damage();
}

// The node reopens its log after each error, which counts as a restart.
Task<> FaultInjector::inject_meta_write_errors(std::string host_name, Duration duration) {
  const bool is_replicated = scenario_.cluster.meta_count > 1;
  if (is_replicated && !co_await begin_meta_damage(host_name, false)) co_return;
  increment_counter("fault: meta-write-errors");
  DiskConditions conditions = scenario_.disk_conditions;
  conditions.write_error_probability = draw_value({0.0, 0.1, 1.0});
  conditions.sync_error_probability = draw_value({0.1, 0.5});
  faulty_disk_host_names_.insert(host_name);
  co_await apply_disk_conditions(host_name, duration, conditions);
  restart_exited_node(host_name);
  if (draw_boolean(0.5)) co_await crash_host(host_name, 0s);
  if (is_replicated) co_await end_meta_damage();
}

// A failed read silently falsifies a snapshot of the simulated store. A node joins or falls behind, so that
// it may need one.
Task<> FaultInjector::inject_meta_read_errors(std::string host_name, Duration duration) {
  if (!co_await begin_meta_damage(host_name, false)) co_return;
  increment_counter("fault: meta-read-errors");
  DiskConditions conditions = scenario_.disk_conditions;
  conditions.read_error_probability = draw_value({0.3, 1.0});
  faulty_disk_host_names_.insert(host_name);
  if (draw_boolean(0.3))
    co_await separate_hosts(draw_element(cluster_.get_meta_names()), {"*"}, 3s);
  else
    add_meta_node();
  co_await apply_disk_conditions(host_name, duration + 2s, conditions);
  co_await end_meta_damage();
}

// While the log is intact, the other nodes may restart too.
Task<> FaultInjector::corrupt_meta_disk(std::string host_name, Duration duration) {
  const bool may_damage_log = draw_boolean(0.5);
  if (!co_await begin_meta_damage(host_name, may_damage_log)) co_return;
  increment_counter("fault: meta-bit-rot");
  SimulatedHost& host = cluster_.get_host(host_name);
  host.crash();
  const MetaNodeOptions& options = cluster_.get_meta_options(host_name);
  const std::string directory =
      may_damage_log ? get_thread_directory(options, 0) : get_store_directory(options, 0);
  for (int count = draw_value({1, 30}); count > 0; --count) host.get_disk().corrupt_random_byte(directory);
  if (!may_damage_log && draw_boolean(0.5))
    co_await crash_all_servers(host_name, duration);
  else
    co_await sleep_for(duration);
  co_await end_meta_damage();
}

Task<> FaultInjector::change_server(std::string host_name, Duration duration, ServerAction action) {
  if (removed_server_names_.contains(host_name)) co_return;
  const auto entry = changed_server_names_.insert(host_name);
  commanded_server_names_.insert(host_name);
  ClusterConnection& connection = cluster_.get_connection();
  std::ignore = co_await send_operator_command(connection, ChangeServerRequest{host_name, action});
  co_await sleep_for(duration);
  co_await enable_server(connection, host_name);
  changed_server_names_.erase(entry);
}

Task<Status> FaultInjector::drain_and_remove(std::string host_name) {
  ClusterConnection& connection = cluster_.get_connection();
  ChangeServerRequest request{std::move(host_name), ServerAction::kDrain};
  RIDGE_CO_ASSIGN(const MapEpochReply drain, co_await send_operator_command(connection, request));
  RIDGE_CO_ASSIGN(const WaitResult wait, co_await wait_for_repair(connection, {.deadline = get_time() + 3s}));
  if (wait.outcome != WaitOutcome::kProtected)
    co_return Error{ErrorCode::kTimeout, "the drain has not ended"};
  request.action = ServerAction::kRemove;
  request.evacuated_epoch = drain.epoch;
  RIDGE_CO_TRY(co_await send_operator_command(connection, request));
  co_return {};
}

// The disks of a removed server are wiped, which does not count as damage. The clients may be paused
// meanwhile, so that their uploads outlast the removal.
Task<> FaultInjector::remove_server(std::string host_name, Duration duration) {
  if (changed_server_names_.contains(host_name) || !removed_server_names_.insert(host_name).second) co_return;
  commanded_server_names_.insert(host_name);
  TaskGroup pauses;
  if (draw_boolean(0.5)) {
    for (const std::string& name : clients_.get_client_names()) pauses.spawn(pause_process(name, duration));
  }
  if (co_await drain_and_remove(host_name)) {
    increment_counter("fault: remove-server");
    cluster_.wipe_node(host_name);
    restart_host(host_name);
  }
  co_await pauses.join();
  co_await enable_server(cluster_.get_connection(), host_name);
  removed_server_names_.erase(host_name);
}

Task<> FaultInjector::drain_server(std::string host_name, Duration duration) {
  increment_counter("fault: drain-server");
  return change_server(std::move(host_name), duration, ServerAction::kDrain);
}

Task<> FaultInjector::fail_server(std::string host_name, Duration duration) {
  increment_counter("fault: fail-server");
  return change_server(std::move(host_name), duration, ServerAction::kFail);
}

Task<> FaultInjector::add_server(std::string /*host_name*/, Duration /*duration*/) {
  const size_t server_count = cluster_.get_storage_names().size();
  if (server_count == scenario_.cluster.storage_count + kMaxAddedNodeCount) co_return;
  increment_counter("fault: add-server");
  cluster_.start_node(fmt::format("storage-{}", server_count));
}

void FaultInjector::add_meta_node() {
  const size_t node_count = cluster_.get_meta_names().size();
  if (node_count == scenario_.cluster.meta_count + kMaxAddedNodeCount) return;
  increment_counter("fault: add-meta-node");
  cluster_.start_node(fmt::format("meta-{}", node_count));
}

// Adds a node, removes `host_name` as the runbook does, and lets it join again with an empty disk. Any node
// may restart while the replicas move.
Task<> FaultInjector::replace_meta_node(std::string host_name, Duration duration) {
  if (!co_await begin_meta_damage(host_name, false)) co_return;
  add_meta_node();
  co_await sleep_for(duration);
  Result<MapEpochReply> reply = Error{ErrorCode::kTimeout};
  while (!reply && !reply.has_error_code(ErrorCode::kRefused))
    reply = co_await send_operator_command(cluster_.get_connection(), RemoveMetaNodeRequest{host_name});
  if (reply && co_await wait_for_metadata_health(kRecoveryTimeout)) {
    increment_counter("fault: remove-meta-node");
    const auto get_id_count = [&] { return cluster_.get_connection().get_map()->meta_nodes.size(); };
    const size_t old_id_count = get_id_count();
    cluster_.wipe_node(host_name);
    cluster_.start_node(host_name);
    EXPECT_TRUE(co_await wait_until([&] { return get_id_count() > old_id_count; }, kRecoveryTimeout))
        << "no convergence: " << host_name << " does not join";
  }
  co_await end_meta_damage();
}

Task<> FaultInjector::pause_resync(std::string /*host_name*/, Duration duration) {
  increment_counter("fault: pause-resync");
  std::ignore = co_await set_resync_paused(cluster_.get_connection(), true);
  co_await sleep_for(duration);
  while (!co_await set_resync_paused(cluster_.get_connection(), false)) co_await sleep_for(1s);
}

Task<> FaultInjector::rebalance(std::string /*host_name*/, Duration /*duration*/) {
  increment_counter("fault: rebalance");
  std::ignore = co_await rebalance_targets(cluster_.get_connection());
}

Task<Status> FaultInjector::check_operator_actions_undone() {
  RIDGE_CO_ASSIGN(const GetClusterStatusReply status,
                  co_await cluster_.get_connection().call_shard(kRootShard, GetClusterStatusRequest{true}));
  EXPECT_FALSE(status.settings.is_resync_paused) << "late command: resync is paused";
  for (const TargetReport& target : status.targets) {
    EXPECT_FALSE(target.is_reachable && status.map.find_target(target.id)->is_draining &&
                 target.status.write_failure.empty())
        << "late command: target " << to_integer(target.id) << " is draining";
  }
  co_return {};
}

void FaultInjector::restart_exited_node(const std::string& host_name) {
  const std::optional<Error> error = cluster_.take_exit_error(host_name);
  if (!error) return;
  spdlog::info("{} has exited: {}", host_name, error->message);
  if (error->code == ErrorCode::kCorrupt && corrupted_host_names_.contains(host_name)) {
    increment_counter("check: node refused a corrupt disk");
    cluster_.wipe_node(host_name);
  } else if (!faulty_disk_host_names_.contains(host_name) ||
             (error->code != ErrorCode::kIo && error->code != ErrorCode::kNoSpace)) {
    ADD_FAILURE() << "unexpected exit of " << host_name << ": " << error->message;
    return;
  }
  cluster_.start_node(host_name);
}

Task<Status> FaultInjector::recover_cluster() {
  for (const std::string& name : cluster_.get_storage_names()) {
    const bool may_lack_target =
        faulty_disk_host_names_.contains(name) || corrupted_host_names_.contains(name);
    if (scenario_.cluster.targets_per_server == 1 || !may_lack_target) continue;
    SimulatedHost& host = cluster_.get_host(name);
    host.kill();
    co_await run_on_host(
        host, [&] { return replace_corrupt_targets(host.get_disk(), cluster_.get_storage_options(name)); });
    cluster_.start_node(name);
  }
  for (const TimePoint deadline = get_time() + kRecoveryTimeout;; co_await sleep_for(200ms)) {
    for (const auto* names : {&cluster_.get_meta_names(), &cluster_.get_storage_names()}) {
      for (const std::string& name : *names) restart_exited_node(name);
    }
    Status status = co_await cluster_.wait_until_ready(0s);
    if (status) status = co_await probe_targets(cluster_.get_connection());
    if (status) co_return co_await check_operator_actions_undone();
    if (get_time() >= deadline || testing::Test::HasFailure()) co_return status;
  }
}

}  // namespace ridge
