#include <spdlog/spdlog.h>

#include "cluster/operator_command.h"
#include "protocol/limit_messages.h"
#include "simulation/cluster/faults.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/kernel/mount_interfaces.h"

namespace ridge {
namespace {

constexpr uint32_t kMountCount = 2;
// Longer than a content lease.
constexpr Duration kMaxStopTime = 6s;
// The rest of a content lease, and the drop of the pages.
constexpr Duration kCacheRecoveryTime = 4s;
// A handler then outlasts the wait of its killed caller.
constexpr LatencyRange kKilledCallerLatency{20ms, 60ms};
constexpr int64_t kFrozenClockDrift = -999'990;

struct Mount {
  void pause_host() {
    for (MountWorkload* workload : workloads) workload->handle_pause();
    host.pause();
  }

  MountState state;
  SimulatedHost& host;
  SimulatedHost& kernel_host;
  const std::vector<MountWorkload*>& workloads;
  bool uses_leases = false;
  bool should_pause_before_reply = false;
};

Task<> run_thread(kernel::Kernel& kernel, MountWorkload& workload, const MountState& mount) {
  kernel::Thread thread(kernel);
  while (!mount.is_stopping) {
    thread.set_user_id(0);
    co_await workload.run_calls(thread, mount);
  }
}

// The programs end with the mount's process.
Task<> serve_mount(Client& client, Mount& mount, const std::vector<MountWorkload*>& workloads) {
  kernel::Kernel kernel(mount.kernel_host, mount.host.get_clock(),
                        draw_value<Duration>({100us, 5ms, 30ms, 100ms}));
  kernel.connection.pause_before_reply = [&mount] {
    if (!std::exchange(mount.should_pause_before_reply, false)) return false;
    increment_counter("fault: mount paused before a leased reply");
    mount.pause_host();
    return true;
  };
  kernel::SimulatedKernelCache kernel_cache(kernel);
  kernel::SimulatedInspector inspector(kernel, /*may_inspect_calls=*/draw_boolean(0.75));
  kernel::SimulatedWatchdog watchdog(kernel, mount.host.get_clock());
  MountContext context{.client = client,
                       .channel = kernel.connection,
                       .kernel_cache = kernel_cache,
                       .inspector = inspector,
                       .page_watchdog = watchdog};
  if (draw_boolean(0.15)) context.directory_nodes.enable_aliases();
  // As after concurrent creates in one directory.
  kernel.is_create_refused = draw_boolean(0.3);
  if (kernel.is_create_refused) context.pending_creates.enable();
  Dispatcher dispatcher(context);
  TaskGroup tasks;
  tasks.spawn(kernel.connection.serve_requests(dispatcher));
  std::vector<std::shared_ptr<Event>> thread_ends;
  for (MountWorkload* workload : workloads) {
    for (uint32_t count = draw_integer(1, 3); count > 0; --count)
      thread_ends.push_back(kernel.start_task(run_thread(kernel, *workload, mount.state)));
  }
  for (const std::shared_ptr<Event>& ended : thread_ends) co_await ended->wait();
  EXPECT_OK(co_await dispatcher.stop_requests([] { return true; }));
}

Task<> run_mount(SimulatedCluster& cluster, Mount& mount, const std::vector<MountWorkload*>& workloads) {
  const ClientOptions options{.connection = cluster.get_connection_options({.role = Role::kMount}),
                              .cache_bytes = draw_value<uint64_t>({0, 64 * kMiB}),
                              .uses_leases = mount.uses_leases};
  for (; !mount.state.is_stopping; co_await sleep_for(100ms)) {
    const auto client = co_await Client::connect(options);
    if (!client) continue;
    co_await serve_mount(**client, mount, workloads);
    std::ignore = co_await (*client)->close();
  }
}

Task<> pause_mount(Mount& mount, Duration duration) {
  increment_counter("fault: paused mount");
  mount.pause_host();
  co_await sleep_for(duration);
  mount.host.resume();
}

Task<> pause_mount_before_reply(Mount& mount, Duration duration) {
  mount.should_pause_before_reply = true;
  co_await sleep_for(duration);
  if (!std::exchange(mount.should_pause_before_reply, false)) mount.host.resume();
}

Task<> isolate_mount(Mount& mount, Duration duration) {
  increment_counter("fault: isolated mount");
  SimulatedNetwork& network = get_simulator().get_network();
  network.block("*", mount.state.name);
  co_await sleep_for(duration);
  network.unblock("*", mount.state.name);
}

// The virtual machine stops with both of its clocks.
Task<> freeze_mount(Mount& mount, Duration duration) {
  increment_counter("fault: frozen mount");
  mount.state.cache_recovery_time =
      get_simulator().get_scheduler().get_time() + duration + kCacheRecoveryTime;
  mount.host.pause();
  mount.kernel_host.pause();
  mount.host.get_clock().set_drift(kFrozenClockDrift);
  co_await sleep_for(duration);
  mount.host.get_clock().set_drift(0);
  mount.host.get_clock().jump_wall_time(-duration);
  mount.host.resume();
  mount.kernel_host.resume();
}

// The injector's faults hit mounts too, but seldom for the time of a content lease.
Task<> stop_mount_repeatedly(Mount& mount, Duration max_interval) {
  while (true) {
    co_await sleep_for(get_random_duration(0s, max_interval));
    if (mount.state.is_stopping) co_return;
    get_hooks().has_injected_fault = true;
    const Duration duration = get_random_duration(0s, kMaxStopTime);
    spdlog::info("fault: stopping {} for {:.3f} s", mount.state.name, to_seconds(duration));
    mount.state.owner_recovery_time =
        get_simulator().get_scheduler().get_time() + duration + 2 * kMailboxTimeout;
    // With leases, a frozen mount has old answers by design.
    co_await draw_value({pause_mount, isolate_mount,
                         mount.uses_leases ? pause_mount_before_reply : freeze_mount})(mount, duration);
  }
}

// Unlike the injector's faults, this cuts no mount off.
Task<> restart_meta_nodes(SimulatedCluster& cluster, Duration duration) {
  for (const TimePoint end_time = get_time() + duration; get_time() + duration / 2 < end_time;) {
    co_await sleep_for(get_random_duration(0s, duration / 2));
    get_hooks().has_injected_fault = true;
    const std::string& name = draw_element(cluster.get_meta_names());
    cluster.get_host(name).crash();
    cluster.start_node(name);
    EXPECT_OK(co_await cluster.wait_until_ready());
  }
}

Task<> stop_mounts_after(std::deque<Mount>& mounts, Duration duration) {
  co_await sleep_for(duration);
  for (Mount& mount : mounts) mount.state.is_stopping = true;
}

// Its threads map a file, which a client of the library overwrites.
class MappingWorkload final : public MountWorkload {
 public:
  Task<Status> create_files(Client& client) override {
    RIDGE_CO_TRY(co_await client.put_file({}, Link{kRootInode, kName},
                                          ByteChain(Bytes::copy_from(std::string(kSize, 'x')))));
    co_return {};
  }

  Task<> run_operation(Client& client) override { EXPECT_OK(co_await create_files(client)); }

  Task<> run_calls(kernel::Thread& thread, const MountState& mount) override {
    CO_ASSERT_ASSIGN(kernel::File file, co_await thread.open(kName, O_RDONLY));
    for (uint64_t offset = 0; !mount.is_stopping; offset += kSize / 4) {
      EXPECT_OK(co_await thread.load_mapped_byte(file, offset % kSize));
      co_await sleep_for(100ms);
    }
    EXPECT_OK(co_await thread.close(std::move(file)));
  }

 private:
  static constexpr char kName[] = "mapped";
  static constexpr uint64_t kSize = 64 * kKiB;
};

// A page fault that waits for a cap holds the lock of a page that the recall must drop.
Task<> check_recall_from_capped_mount(Simulator& simulator) {
  SimulatedCluster cluster(simulator, {.meta_count = 1, .storage_count = 2, .shard_count = 1});
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(const auto writer,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  MappingWorkload workload;
  CO_ASSERT_OK(co_await workload.create_files(*writer));
  CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(), SetRateLimitRequest{{}, 0, 1}));
  const std::vector<MountWorkload*> workloads = {&workload};
  Mount mount{{"capped"},
              simulator.get_host(simulator.get_executing_host()->get_name()),
              simulator.get_host("kernel-capped"),
              workloads};
  TaskGroup tasks;
  tasks.spawn(run_mount(cluster, mount, workloads));
  co_await sleep_for(3s);
  const TimePoint start_time = get_time();
  co_await workload.run_operation(*writer);
  EXPECT_LT(get_time() - start_time, 1s) << "capped reader stalls a writer";
  EXPECT_OK(co_await send_operator_command(cluster.get_connection(), SetRateLimitRequest{{}, 0, 0}));
  mount.state.is_stopping = true;
  co_await tasks.join();
}

Scenario draw_mount_scenario(bool is_for_leases) {
  Scenario scenario = draw_scenario();
  // The mount's timeouts are constants that suit the default leases.
  ShardOptions& shard = scenario.cluster.meta.shard;
  shard.lease_validity_period = ShardOptions().lease_validity_period;
  shard.max_clock_rate_percent = ShardOptions().max_clock_rate_percent;
  shard.session_timeout = 8s;
  shard.orphan_retention = 5min;
  scenario.cluster.target.capacity_bytes = kGiB;
  scenario.max_damaged_domain_count = 0;
  scenario.cancellation_probability = 0;
  scenario.client_count = scenario.tasks_per_client = 2;
  scenario.concurrent_fault_count = draw_value({0, 0, 1, 2});
  scenario.duration = draw_value<Duration>({is_for_leases ? 8s : 1s, 3s, 12s});
  scenario.max_fault_interval = scenario.duration / 2;
  scenario.max_think_time = scenario.duration / 40;
  return scenario;
}

}  // namespace

bool is_outage(const Error& error) {
  return get_error_number(error.code) == EIO || error.code == ErrorCode::kNoSpace;
}

Task<> run_mount_scenario(Simulator& simulator, std::string required_fault_name, std::string workload_name,
                          bool is_rate_limited) {
  if (is_rate_limited && draw_boolean(0.3)) co_return co_await check_recall_from_capped_mount(simulator);
  get_hooks().has_injected_fault = false;
  get_hooks().fastest_meta_clock = {};
  const bool is_for_leases = workload_name.empty() && draw_boolean(0.25);
  const bool is_for_owners =
      workload_name.empty() ? !is_for_leases && draw_boolean(0.15) : workload_name == "owners";
  Scenario scenario = draw_mount_scenario(is_for_leases);
  if (!workload_name.empty()) scenario.concurrent_fault_count = 0;
  if (workload_name == "seeks") scenario.duration = 4 * kMaxStopTime;
  if (is_for_owners && draw_boolean(0.3)) {
    scenario.duration = 3 * kOwnerWatchLifetime;
    scenario.max_think_time = 1s;
  }
  spdlog::info("scenario: {}", format_scenario(scenario));
  SimulatedCluster cluster(simulator, scenario.cluster);
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(const auto client,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  const std::array all_workloads = {make_mount_path_workload(scenario, workload_name == "old-paths"),
                                    make_mount_rename_workload(scenario, is_for_leases),
                                    make_mount_contents_workload(scenario, workload_name),
                                    make_mount_mode_workload(scenario),
                                    make_mount_lease_workload(),
                                    make_mount_owner_workload(scenario),
                                    make_mount_kill_workload(),
                                    make_mount_move_workload(),
                                    make_mount_removal_workload(scenario)};
  const std::array<std::vector<size_t>, 5> index_sets = {{{0}, {0, 1, 3}, {2}, {2}, {0, 1, 2}}};
  const std::array<std::vector<size_t>, 4> lease_index_sets = {{{4}, {4}, {4}, {1}}};
  std::vector<MountWorkload*> workloads;
  std::vector<size_t> indexes = is_for_leases ? draw_element(lease_index_sets) : draw_element(index_sets);
  if (is_for_owners) indexes = {5};
  if (!workload_name.empty()) {
    const std::map<std::string, size_t> named_indexes = {
        {"old-paths", 0}, {"seeks", 2}, {"links", 2}, {"modes", 3}, {"owners", 5}};
    CO_ASSERT_TRUE(named_indexes.contains(workload_name)) << "unknown workload: " << workload_name;
    indexes = {named_indexes.at(workload_name)};
  }
  if (required_fault_name == "kill-caller") {
    required_fault_name.clear();
    indexes = {6};
    scenario.network_latency = draw_value({scenario.network_latency, kKilledCallerLatency});
  }
  if (required_fault_name == "move-directory" || required_fault_name == "remove-directory")
    indexes = {std::exchange(required_fault_name, "") == "move-directory" ? 7U : 8U};
  for (const size_t index : indexes) {
    workloads.push_back(all_workloads.at(index).get());
    CO_ASSERT_OK(co_await workloads.back()->create_files(*client));
  }
  if (is_rate_limited) {
    const SetRateLimitRequest limit{{}, draw_value<uint64_t>({20, 200}), draw_value({10 * kKiB, kMiB})};
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(), limit));
  }
  simulator.get_network().set_latency(scenario.network_latency);

  std::deque<Mount> mounts;
  WorkloadRunner clients(cluster, scenario, {workloads.begin(), workloads.end()});
  TaskGroup tasks;
  for (uint32_t index = 0; index < kMountCount; ++index) {
    const std::string name = fmt::format("client-mount-{}", index);
    Mount& mount = mounts.emplace_back(MountState{name}, cluster.get_host(name),
                                       simulator.get_host(fmt::format("kernel-{}", index)), workloads,
                                       is_for_leases || draw_boolean(0.3));
    clients.add_client(name, [&cluster, &mount, &workloads] { return run_mount(cluster, mount, workloads); });
    if (workload_name.empty() ? draw_boolean(scenario.duration > kMaxStopTime ? 0.6 : 0.15)
                              : workload_name == "seeks")
      tasks.spawn(stop_mount_repeatedly(mount, scenario.duration / 2));
  }
  if (is_for_owners && scenario.concurrent_fault_count == 0 && draw_boolean(0.7))
    tasks.spawn(restart_meta_nodes(cluster, scenario.duration));
  tasks.spawn(stop_mounts_after(mounts, scenario.duration));
  FaultInjector faults(cluster, scenario, clients, required_fault_name);
  co_await faults.inject_faults();
  co_await tasks.join();
  CO_ASSERT_OK(co_await faults.recover_cluster()) << "no convergence";
  co_await clients.wait_for_clients();
  increment_counter("virtual milliseconds", simulator.get_scheduler().get_time() / 1ms);
}

}  // namespace ridge
