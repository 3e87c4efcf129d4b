#pragma once

// Runs a coroutine as a GoogleTest body, in a simulated process on the host "test":
//
//   SIMULATION_TEST(Target, SurvivesCrash) {
//     SimulatedHost& host = simulator.get_host("storage-0");
//     host.start_process([] { return serve(); });
//     co_await sleep_for(1s);
//     host.crash();
//   }
//
// Other processes outlive the body's locals, so kill those whose destructors use them.
// RIDGE_SEED=N selects the seed. SPDLOG_LEVEL=debug prints the log, with virtual times and host names.

#include "simulation/simulator.h"
#include "support/assertions.h"

namespace ridge {

// Returns the simulator that runs the calling code, for fixtures.
Simulator& get_simulator();

// Returns the value of the environment variable `name`, or `default_value` if it is not set.
uint64_t get_integer_variable(const char* name, uint64_t default_value);

// Returns the value of RIDGE_SEED, or 1.
uint64_t get_test_seed();

// Runs `body` in a new simulator, and returns the trace hash. The test fails on a deadlock, or after
// `timeout` of virtual time.
uint64_t run_simulation(const std::function<Task<>(Simulator&)>& body, uint64_t seed = get_test_seed(),
                        Duration timeout = 2h);

// Runs the factory's task in a new process on `host`, and returns once it has ended or was killed.
Task<> run_on_host(SimulatedHost& host, TaskFactory factory);

// Polls `predicate` until it holds. Returns false after `timeout`.
Task<bool> wait_until(std::function<bool()> predicate, Duration timeout = 60s);

}  // namespace ridge

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names.
#define SIMULATION_TEST(suite, name)                                           \
  static ::ridge::Task<> suite##_##name##_body(::ridge::Simulator& simulator); \
  TEST(suite, name) { ::ridge::run_simulation(suite##_##name##_body); }        \
  static ::ridge::Task<> suite##_##name##_body([[maybe_unused]] ::ridge::Simulator& simulator) /* NOLINT */

// The body is a member of `fixture`, a default-constructible class that does not derive from testing::Test.
// It is constructed and destroyed inside the process, so its members may use the runtime.
#define SIMULATION_TEST_F(fixture, name)                                                 \
  struct fixture##name##Body final : fixture {                                           \
    ::ridge::Task<> run_body(::ridge::Simulator& simulator);                             \
  };                                                                                     \
  SIMULATION_TEST(fixture, name) { co_await fixture##name##Body().run_body(simulator); } \
  ::ridge::Task<> fixture##name##Body::run_body([[maybe_unused]] ::ridge::Simulator& simulator)
// NOLINTEND(bugprone-macro-parentheses)
