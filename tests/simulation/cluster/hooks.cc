#include "simulation/cluster/hooks.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "support/simulation_test.h"

namespace ridge {

SimulationHooks& get_hooks() {
  static SimulationHooks hooks;
  return hooks;
}

void increment_counter(std::string_view name, uint64_t amount) {
  auto& counters = get_hooks().counters;
  auto counter = counters.find(name);
  if (counter == counters.end()) counter = counters.emplace(name, 0).first;
  counter->second += amount;
}

void record_branch(std::string_view name) {
  spdlog::debug("branch: {}", name);
  increment_counter(fmt::format("branch: {}", name));
  SimulationHooks& hooks = get_hooks();
  EXPECT_TRUE(hooks.has_injected_fault || !name.starts_with("silent "))
      << "timeout without a fault: " << name;
  if (!hooks.branch_reached.has_waiters()) return;
  hooks.last_branch_name = name;
  hooks.last_branch_host_name = dynamic_cast<SimulatedProcess&>(get_runtime()).get_host().get_name();
  hooks.branch_reached.notify_all();
}

void count_work() {
  // A step takes no virtual time, so this count stands for the CPU time that would delay Raft's heartbeats.
  constexpr uint64_t kMaxStepWorkCount = 1'500'000;
  SimulationHooks& hooks = get_hooks();
  const Duration step_time = get_simulator().get_scheduler().get_time();
  if (std::exchange(hooks.work_step_time, step_time) != step_time) hooks.work_count = 0;
  if (++hooks.work_count == kMaxStepWorkCount)
    ADD_FAILURE() << "unbounded step: " << kMaxStepWorkCount << " range operations without a suspension";
}

bool is_bug_planted(std::string_view name) { return name == get_hooks().planted_bug_name; }

bool is_fault_injected(std::string_view name) {
  return get_hooks().active_fault_names.contains(name) && get_random_index(4) == 0;
}

void record_outcome(std::string_view operation_name, const Status& status) {
  spdlog::debug("{} ends: {}", operation_name, status ? "ok" : status.error().message);
  if (status) return increment_counter(fmt::format("operation: {}", operation_name));
  const auto record_outage = [&](std::string_view counter_name) {
    increment_counter(counter_name);
    EXPECT_TRUE(get_hooks().has_injected_fault)
        << "error without a fault, in " << operation_name << ": " << status.error().message;
  };
  switch (status.error().code) {
    // Races with other clients, and decisions of the shard.
    case ErrorCode::kNotFound:
    case ErrorCode::kStaleHandle:
    case ErrorCode::kConflict:
    case ErrorCode::kRefused:
      return increment_counter(fmt::format("refusal: {}", operation_name));
    case ErrorCode::kNoSpace:
      return increment_counter("error: no space");
    case ErrorCode::kDataUnavailable:
      return record_outage("error: data unavailable");
    case ErrorCode::kBusy:
    case ErrorCode::kIo:
    case ErrorCode::kNotLeader:
    case ErrorCode::kTimeout:
    case ErrorCode::kUnreachable:
      return record_outage("error: outage");
    default:
      ADD_FAILURE() << "unexpected error of " << operation_name << ": " << status.error().message;
  }
}

}  // namespace ridge
