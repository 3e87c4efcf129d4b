#include "simulation/cluster/workload.h"

#include <absl/cleanup/cleanup.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {

Task<Result<InodeId>> create_directory(Client& client, std::string name, std::optional<Policy> policy) {
  CreateRequest request{.directory_id = kRootInode,
                        .name = std::move(name),
                        .type = FileType::kDirectory,
                        .mode = 0755,
                        .policy = policy};
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().create(std::move(request)));
  co_return reply.attributes.inode_id;
}

Task<> outlast_session(Duration session_timeout) {
  increment_counter("fault: isolated lock holder");
  const std::string host_name = dynamic_cast<SimulatedProcess&>(get_runtime()).get_host().get_name();
  SimulatedNetwork& network = get_simulator().get_network();
  network.block(host_name, "*");
  const absl::Cleanup unblock = [&] { network.unblock(host_name, "*"); };
  co_await sleep_for(get_random_duration(session_timeout / 2, 2 * session_timeout));
}

WorkloadRunner::WorkloadRunner(SimulatedCluster& cluster, const Scenario& scenario,
                               std::vector<Workload*> workloads)
    : cluster_(cluster), scenario_(scenario), workloads_(std::move(workloads)) {
  for (uint32_t index = 0; index < scenario.client_count; ++index)
    start_client(client_names_.emplace_back(fmt::format("client-{}", index)));
}

WorkloadRunner::~WorkloadRunner() {
  for (const std::string& name : client_names_) cluster_.get_host(name).kill();
}

void WorkloadRunner::add_client(const std::string& host_name, TaskFactory factory) {
  added_factories_[host_name] = std::move(factory);
  start_client(client_names_.emplace_back(host_name));
}

void WorkloadRunner::start_client(const std::string& host_name) {
  SimulatedHost& host = cluster_.get_host(host_name);
  if (host.has_running_process()) return;
  const auto added = added_factories_.find(host_name);
  host.start_process(added != added_factories_.end() ? added->second : [this] { return run_client(); });
}

Task<> WorkloadRunner::wait_for_clients() {
  for (const std::string& name : client_names_) {
    EXPECT_TRUE(co_await wait_until([&] { return !cluster_.get_host(name).has_running_process(); }, 5min))
        << "no convergence: an operation of " << name << " hangs";
  }
}

Task<> WorkloadRunner::run_client() {
  while (!is_stopping_) {
    // A user key needs capabilities for its blobs.
    const Identity identity{.role = draw_value({Role::kAdmin, Role::kUser}), .group_ids = {0}};
    ClientOptions options{.connection = cluster_.get_connection_options(identity),
                          .write_buffer_bytes = scenario_.write_buffer_bytes,
                          .cache_bytes = draw_value<uint64_t>({0, 64 * kMiB}),
                          .unavailable_timeout = draw_value<Duration>({100ms, 3s}),
                          .uses_leases = draw_boolean(scenario_.lease_probability)};
    // A short timeout leaves requests in flight whose caller has given up.
    options.connection.shard_timeout = draw_value<Duration>({2s, 60s, 60s});
    options.connection.write_shape = {
        .unstriped_below_bytes = draw_value<uint64_t>({0, 0, 0, 64 * kKiB}),
        .immediate_below_bytes = draw_value<uint64_t>({0, 0, 0, 16 * kKiB}),
        .resync_buffer_bytes = draw_value<uint64_t>({0, 64 * kKiB, kGiB, kGiB})};
    const auto client = co_await Client::connect(std::move(options));
    if (!client) {
      record_outcome("connect", client.error());
      co_await sleep_for(100ms);
      continue;
    }
    const TimePoint end_time = get_time() + get_random_duration(0s, 3 * scenario_.duration);
    TaskGroup tasks;
    for (uint32_t index = 0; index < scenario_.tasks_per_client; ++index)
      tasks.spawn(run_operations(**client, end_time));
    TaskGroup background_tasks;
    for (auto workload = workloads_.begin(); workload != workloads_.end(); ++workload) {
      if (std::ranges::find(workloads_, *workload) == workload)
        background_tasks.spawn((*workload)->run_background_task(**client));
    }
    co_await tasks.join();
    background_tasks.cancel_all();
    // It reports the writes that failed during the faults, which the models already allow for.
    std::ignore = co_await (*client)->close();
  }
}

Task<> WorkloadRunner::run_operations(Client& client, TimePoint end_time) {
  for (; !is_stopping_ && get_time() < end_time;
       co_await sleep_for(get_random_duration(0ms, scenario_.max_think_time))) {
    TaskGroup operation;
    operation.spawn(draw_element(workloads_)->run_operation(client));
    if (!draw_boolean(scenario_.cancellation_probability)) {
      co_await operation.join();
      continue;
    }
    co_await sleep_for(get_random_duration(
        0ms, 3 * (scenario_.network_latency.maximum + scenario_.disk_conditions.latency.maximum)));
    increment_counter("fault: cancelled operation", operation.size());
  }
}

}  // namespace ridge
