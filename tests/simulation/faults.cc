#include "simulation/faults.h"

#include <spdlog/spdlog.h>

namespace ridge {
namespace {

constexpr int kConcurrentFaultCount = 2;

template <typename Container>
const auto& draw_element(const Container& elements) {
  return elements[get_runtime().get_random()() % std::size(elements)];
}

}  // namespace

Task<> FaultInjector::inject_faults(Duration duration) {
  TaskGroup tasks;
  for (int index = 0; index < kConcurrentFaultCount; ++index)
    tasks.spawn(run_fault_sequence(get_time() + duration));
  co_await tasks.join();
}

Task<> FaultInjector::run_fault_sequence(TimePoint deadline) {
  static constexpr std::pair<const char*, Fault> kFaults[] = {
      {"crash", &FaultInjector::crash_host},
      {"crash", &FaultInjector::crash_host},
      {"crash", &FaultInjector::crash_host},
      {"kill", &FaultInjector::kill_process},
      {"pause", &FaultInjector::pause_process},
      {"isolate", &FaultInjector::isolate_host},
      {"block one direction of", &FaultInjector::block_one_direction},
      {"reset the connections of", &FaultInjector::reset_connections},
      {"slow down the disk of", &FaultInjector::slow_down_disk},
      {"crash all servers and", &FaultInjector::crash_all_servers}};
  // Shorter than an election, than a verdict of the root group, and than the failure delay; and longer.
  static constexpr Duration kMaxDurations[] = {100ms, 1s, 1s, 5s, 5s, 25s};
  while (get_time() < deadline) {
    co_await sleep_for(get_random_duration(0s, 4s));
    const auto& [description, fault] = draw_element(kFaults);
    const std::string host_name = draw_host_name();
    const Duration duration = get_random_duration(0s, draw_element(kMaxDurations));
    spdlog::info("fault: {} {} for {:.3f} s", description, host_name, to_seconds(duration));
    co_await (this->*fault)(host_name, duration);
  }
}

std::string FaultInjector::draw_host_name() {
  const std::array groups = {&cluster_.get_meta_names(), &cluster_.get_storage_names(),
                             &workload_.get_client_names()};
  return draw_element(*draw_element(groups));
}

void FaultInjector::restart_host(const std::string& host_name) {
  if (host_name.starts_with("client"))
    workload_.start_client(host_name);
  else
    cluster_.start_node(host_name);
}

Task<> FaultInjector::crash_host(std::string host_name, Duration duration) {
  cluster_.get_host(host_name).crash();
  co_await sleep_for(duration);
  restart_host(host_name);
}

Task<> FaultInjector::kill_process(std::string host_name, Duration duration) {
  cluster_.get_host(host_name).kill();
  co_await sleep_for(duration);
  restart_host(host_name);
}

Task<> FaultInjector::pause_process(std::string host_name, Duration duration) {
  cluster_.get_host(host_name).pause();
  co_await sleep_for(duration);
  cluster_.get_host(host_name).resume();
}

Task<> FaultInjector::isolate_host(std::string host_name, Duration duration) {
  get_simulator().get_network().isolate(host_name);
  co_await sleep_for(duration);
  get_simulator().get_network().heal();
}

Task<> FaultInjector::block_one_direction(std::string host_name, Duration duration) {
  get_simulator().get_network().block(host_name, draw_host_name());
  co_await sleep_for(duration);
  get_simulator().get_network().heal();
}

Task<> FaultInjector::reset_connections(std::string host_name, Duration duration) {
  for (int index = 0; index < 10; ++index) {
    get_simulator().get_network().reset_connections(host_name);
    co_await sleep_for(duration / 10);
  }
}

Task<> FaultInjector::slow_down_disk(std::string host_name, Duration duration) {
  cluster_.get_host(host_name).get_disk().set_conditions({.latency = {10ms, 1s}});
  co_await sleep_for(duration);
  cluster_.get_host(host_name).get_disk().set_conditions({});
}

Task<> FaultInjector::crash_all_servers(std::string host_name, Duration duration) {
  TaskGroup tasks;
  tasks.spawn(crash_host(host_name, duration));
  for (const auto* names : {&cluster_.get_meta_names(), &cluster_.get_storage_names()}) {
    for (const std::string& name : *names) tasks.spawn(crash_host(name, get_random_duration(0s, duration)));
  }
  co_await tasks.join();
}

}  // namespace ridge
