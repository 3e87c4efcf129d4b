#include "simulation/cluster/faults.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "cluster/operator_command.h"
#include "protocol/maintenance_messages.h"
#include "simulation/cluster/hooks.h"

namespace ridge {
namespace {

Task<> block_link(std::string source_host, std::string destination_host, Duration duration) {
  spdlog::info("fault: blocking {} to {}", source_host, destination_host);
  get_simulator().get_network().block(source_host, destination_host);
  co_await sleep_for(duration);
  get_simulator().get_network().unblock(source_host, destination_host);
}

}  // namespace

std::span<const FaultInjector::Fault> FaultInjector::list_faults() {
  using enum HostKind;
  static constexpr Fault kFaults[] = {{"crash", kAny, &FaultInjector::crash_host},
                                      {"crash", kAny, &FaultInjector::crash_host},
                                      {"kill", kAny, &FaultInjector::kill_process},
                                      {"crash-all", kAny, &FaultInjector::crash_all_servers},
                                      {"crash-domain", kStorage, &FaultInjector::crash_domain},
                                      {"maintenance", kStorage, &FaultInjector::maintain_domain},
                                      {"pause", kAny, &FaultInjector::pause_process},
                                      {"isolate", kAny, &FaultInjector::isolate_host},
                                      {"isolate-leader", kMeta, &FaultInjector::isolate_leader},
                                      {"one-way-partition", kAny, &FaultInjector::block_one_direction},
                                      {"reset-connections", kAny, &FaultInjector::reset_connections},
                                      {"delay-messages", kAny, &FaultInjector::delay_messages},
                                      {"duplicate-messages", kAny, &FaultInjector::duplicate_messages},
                                      {"skew-clock", kAny, &FaultInjector::skew_clock},
                                      {"faulty-writer", kAny, &FaultInjector::corrupt_writer_redundancy},
                                      {"slow-disk", kAny, &FaultInjector::slow_down_disk},
                                      {"full-disk", kStorage, &FaultInjector::fill_disk},
                                      {"disk-errors", kStorage, &FaultInjector::inject_disk_errors},
                                      {"empty-storage-disk", kStorage, &FaultInjector::empty_storage_disk},
                                      {"old-storage-disk", kStorage, &FaultInjector::roll_back_storage_disk},
                                      {"swap-storage-disks", kStorage, &FaultInjector::swap_storage_disks},
                                      {"storage-bit-rot", kStorage, &FaultInjector::corrupt_storage_disk},
                                      {"empty-meta-disk", kMeta, &FaultInjector::empty_meta_disk},
                                      {"old-meta-disk", kMeta, &FaultInjector::roll_back_meta_disk},
                                      {"meta-bit-rot", kMeta, &FaultInjector::corrupt_meta_disk},
                                      {"meta-read-errors", kMeta, &FaultInjector::inject_meta_read_errors},
                                      {"meta-write-errors", kMeta, &FaultInjector::inject_meta_write_errors},
                                      {"drain-server", kStorage, &FaultInjector::drain_server},
                                      {"fail-server", kStorage, &FaultInjector::fail_server},
                                      {"remove-server", kStorage, &FaultInjector::remove_server},
                                      {"add-server", kStorage, &FaultInjector::add_server},
                                      {"replace-meta-node", kMeta, &FaultInjector::replace_meta_node},
                                      {"pause-resync", kAny, &FaultInjector::pause_resync},
                                      {"rebalance", kAny, &FaultInjector::rebalance}};
  return kFaults;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, const Scenario& scenario, WorkloadRunner& clients,
                             std::string_view required_fault_name)
    : cluster_(cluster), scenario_(scenario), clients_(clients), mix_(list_faults().size()) {
  for (const Fault& fault : list_faults()) {
    if (fault.name == required_fault_name) required_fault_ = &fault;
  }
  RIDGE_ASSERT(required_fault_ != nullptr || required_fault_name.empty(), "unknown fault '{}'",
               required_fault_name);
}

Task<> FaultInjector::inject_faults() {
  TaskGroup tasks;
  for (uint32_t index = 0; index < scenario_.concurrent_fault_count; ++index)
    tasks.spawn(run_fault_sequence(get_time() + scenario_.duration));
  co_await sleep_for(scenario_.duration);
  clients_.request_stop();
  co_await tasks.join();
  co_await sleep_until(last_arrival_time_);
}

Task<> FaultInjector::run_fault_sequence(TimePoint deadline) {
  // Shorter than an election, than a verdict of the root group, and than the failure delay; and longer.
  static constexpr Duration kMaxDurations[] = {10ms, 100ms, 1s, 1s, 4s, 4s, 15s};
  while (true) {
    co_await sleep_for(get_random_duration(0s, scenario_.max_fault_interval));
    if (get_time() >= deadline) co_return;
    const Fault& fault =
        required_fault_ != nullptr && draw_boolean(0.5) ? *required_fault_ : list_faults()[mix_.draw_index()];
    const std::string host_name = co_await wait_for_trigger(fault.host_kind);
    const Duration duration =
        get_random_duration(0s, std::min(draw_element(kMaxDurations), scenario_.duration));
    spdlog::info("fault: {} on {} for {:.3f} s", fault.name, host_name, to_seconds(duration));
    get_hooks().has_injected_fault = true;
    co_await (this->*fault.inject)(host_name, duration);
  }
}

std::string FaultInjector::draw_host_name(HostKind kind) {
  if (kind == HostKind::kAny && draw_boolean(0.2)) return draw_element(clients_.get_client_names());
  const bool is_meta = kind == HostKind::kAny ? draw_boolean(0.5) : kind == HostKind::kMeta;
  return draw_element(is_meta ? cluster_.get_meta_names() : cluster_.get_storage_names());
}

Task<std::string> FaultInjector::wait_for_trigger(HostKind kind) {
  const TimePoint deadline = get_time() + scenario_.max_fault_interval / 2;
  const std::string host_name = draw_host_name(kind);
  if (draw_boolean(0.4)) {
    co_await cluster_.get_host(host_name).get_disk().get_write_condition().wait_until(deadline);
  } else if (kind == HostKind::kAny && draw_boolean(0.6)) {
    // Each wait accepts a random third of the branches, so that frequent ones do not hide the others.
    const uint64_t salt = get_runtime().get_random()();
    SimulationHooks& hooks = get_hooks();
    while (co_await hooks.branch_reached.wait_until(deadline)) {
      const bool is_selected = (std::hash<std::string_view>()(hooks.last_branch_name) ^ salt) % 3 == 0;
      if (is_selected && hooks.last_branch_host_name != "test") co_return hooks.last_branch_host_name;
    }
  }
  co_return host_name;
}

// With three replicas, a lost log and a restart of another node leave a group unavailable by design.
bool FaultInjector::may_restart(const std::string& host_name) const {
  return !host_name.starts_with("meta") || !is_replacing_meta_node_;
}

void FaultInjector::restart_host(const std::string& host_name) {
  if (host_name.starts_with("client"))
    clients_.start_client(host_name);
  else
    cluster_.start_node(host_name);
}

Task<> FaultInjector::crash_host(std::string host_name, Duration duration) {
  if (!may_restart(host_name)) co_return;
  increment_counter("fault: crash");
  cluster_.get_host(host_name).crash();
  co_await sleep_for(duration);
  restart_host(host_name);
}

Task<> FaultInjector::kill_process(std::string host_name, Duration duration) {
  if (!may_restart(host_name)) co_return;
  increment_counter("fault: kill");
  cluster_.get_host(host_name).kill();
  co_await sleep_for(duration);
  restart_host(host_name);
}

Task<> FaultInjector::crash_all_servers(std::string /*host_name*/, Duration duration) {
  increment_counter("fault: crash-all");
  TaskGroup tasks;
  for (const auto* names : {&cluster_.get_meta_names(), &cluster_.get_storage_names()}) {
    for (const std::string& name : *names) tasks.spawn(crash_host(name, get_random_duration(0s, duration)));
  }
  co_await tasks.join();
}

Task<> FaultInjector::crash_domain(std::string host_name, Duration duration) {
  const std::vector<std::string> names = cluster_.list_domain_servers(cluster_.get_domain_name(host_name));
  if (names.size() > 1) increment_counter("fault: crash-domain");
  TaskGroup tasks;
  for (const std::string& name : names) tasks.spawn(crash_host(name, duration));
  co_await tasks.join();
}

// The domain stays down long enough to be marked as down. The maintenance may expire meanwhile.
Task<> FaultInjector::maintain_domain(std::string host_name, Duration duration) {
  increment_counter("fault: maintenance");
  ClusterConnection& connection = cluster_.get_connection();
  SetMaintenanceRequest request{.domain_name = cluster_.get_domain_name(host_name),
                                .duration = draw_value<Duration>({5s, 1h})};
  std::ignore = co_await send_operator_command(connection, request);
  co_await crash_domain(std::move(host_name), duration + 8s);
  request.duration = 0s;
  Result<MapEpochReply> reply = Error{ErrorCode::kTimeout};
  while (!reply && !reply.has_error_code(ErrorCode::kNotFound))
    reply = co_await send_operator_command(connection, request);
}

Task<> FaultInjector::pause_process(std::string host_name, Duration duration) {
  increment_counter("fault: pause");
  cluster_.get_host(host_name).pause();
  co_await sleep_for(duration);
  cluster_.get_host(host_name).resume();
}

Task<> FaultInjector::separate_hosts(std::string host_name, std::vector<std::string> peer_names,
                                     Duration duration) {
  TaskGroup tasks;
  for (const std::string& peer_name : peer_names) {
    tasks.spawn(block_link(host_name, peer_name, duration));
    tasks.spawn(block_link(peer_name, host_name, duration));
  }
  co_await tasks.join();
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): list_faults() holds member pointers.
Task<> FaultInjector::isolate_host(std::string host_name, Duration duration) {
  increment_counter("fault: isolate");
  return separate_hosts(std::move(host_name), {"*"}, duration);
}

// One client stays with a leader that has lost its group, while another moves to the next leader. A slow
// clock delays the moment at which the old leader steps down.
Task<> FaultInjector::isolate_leader(std::string host_name, Duration duration) {
  const ShardId shard_id{static_cast<uint16_t>(draw_integer(0, scenario_.cluster.shard_count))};
  const auto leader_name = co_await with_timeout(100ms, cluster_.find_leader_name(shard_id));
  if (leader_name && *leader_name) host_name = **leader_name;
  increment_counter("fault: isolate-leader");
  std::vector<std::string> peer_names = cluster_.get_meta_names();
  peer_names.push_back(draw_element(clients_.get_client_names()));
  SimulatedClock& clock = cluster_.get_host(host_name).get_clock();
  clock.set_drift(draw_value({0, -800'000}));
  co_await separate_hosts(host_name, std::move(peer_names), duration + get_random_duration(1s, 4s));
  clock.set_drift(0);
}

Task<> FaultInjector::block_one_direction(std::string host_name, Duration duration) {
  increment_counter("fault: one-way-partition");
  std::string peer_name = draw_boolean(0.5) ? "*" : draw_host_name(HostKind::kAny);
  if (draw_boolean(0.5)) std::swap(host_name, peer_name);
  return block_link(std::move(host_name), std::move(peer_name), duration);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): list_faults() holds member pointers.
Task<> FaultInjector::reset_connections(std::string host_name, Duration duration) {
  increment_counter("fault: reset-connections");
  for (int index = 0; index < 10; ++index) {
    get_simulator().get_network().reset_connections(host_name);
    co_await sleep_for(duration / 10);
  }
}

Task<> FaultInjector::delay_messages(std::string /*host_name*/, Duration duration) {
  increment_counter("fault: delay-messages");
  const auto max_latency = draw_value<Duration>({50ms, 500ms, 3s});
  get_simulator().get_network().set_latency({20us, max_latency});
  co_await sleep_for(duration);
  get_simulator().get_network().set_latency(scenario_.network_latency);
  last_arrival_time_ = std::max(last_arrival_time_, get_time() + max_latency);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): list_faults() holds member pointers.
Task<> FaultInjector::duplicate_messages(std::string host_name, Duration duration) {
  increment_counter("fault: duplicate-messages");
  get_simulator().get_network().set_duplication_probability(0.3);
  // A duplicate is delayed by only a few messages, so it can pass only an undo that follows at once.
  co_await pause_resync(std::move(host_name), 0s);
  co_await sleep_for(duration);
  get_simulator().get_network().set_duplication_probability(0);
}

Task<> FaultInjector::corrupt_writer_redundancy(std::string /*host_name*/, Duration duration) {
  increment_counter("fault: faulty-writer");
  const auto entry = get_hooks().active_fault_names.insert("faulty-writer");
  const absl::Cleanup end_fault = [&] { get_hooks().active_fault_names.erase(entry); };
  co_await sleep_for(duration);
}

// The wall clock stays wrong for the rest of the run.
Task<> FaultInjector::skew_clock(std::string host_name, Duration duration) {
  increment_counter("fault: skew-clock");
  SimulatedClock& clock = cluster_.get_host(host_name).get_clock();
  const auto max_jump = draw_value<Duration>({10s, 1h, 1000h});
  clock.jump_wall_time(get_random_duration(-max_jump, max_jump));
  const bool has_default_margin =
      scenario_.cluster.meta.shard.max_clock_rate_percent == ShardOptions().max_clock_rate_percent;
  const int64_t drift = has_default_margin ? draw_value({-100'000, 100'000})
                                           : draw_value({-800'000, -100'000, 100'000, 4'000'000});
  const int64_t meta_drift = host_name.starts_with("meta") ? drift : 0;
  const Scheduler& scheduler = get_simulator().get_scheduler();
  clock.set_drift(drift);
  get_hooks().fastest_meta_clock.begin_drift(scheduler.get_time(), meta_drift);
  co_await sleep_for(duration);
  clock.set_drift(0);
  get_hooks().fastest_meta_clock.end_drift(scheduler.get_time(), meta_drift);
}

}  // namespace ridge
