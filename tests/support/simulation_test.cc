#include "support/simulation_test.h"

#include <absl/strings/numbers.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/assertion.h"

namespace ridge {
namespace {

// Prints the virtual time and the executing host.
class SimulationLogFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationLogFlag(Simulator& simulator) : simulator_(simulator) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const SimulatedHost* host = simulator_.get_executing_host();
    fmt::format_to(std::back_inserter(output), "{:11.6f} {:10}",
                   to_seconds(simulator_.get_scheduler().get_time()),
                   host != nullptr ? host->get_name() : "");
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationLogFlag>(simulator_);
  }

 private:
  Simulator& simulator_;
};

void configure_logging(Simulator& simulator) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationLogFlag>('*', simulator).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

}  // namespace

Simulator& get_simulator() {
  return dynamic_cast<SimulatedProcess&>(get_runtime()).get_host().get_simulator();
}

uint64_t get_integer_variable(const char* name, uint64_t default_value) {
  uint64_t value = default_value;
  const char* text = std::getenv(name);
  RIDGE_ASSERT(text == nullptr || absl::SimpleAtoi(text, &value), "{} '{}' is not an integer", name, text);
  return value;
}

uint64_t get_test_seed() { return get_integer_variable("RIDGE_SEED", 1); }

uint64_t run_simulation(const std::function<Task<>(Simulator&)>& body, uint64_t seed, Duration timeout) {
  SCOPED_TRACE(fmt::format("RIDGE_SEED={}", seed));
  Simulator simulator(seed);
  configure_logging(simulator);
  const auto process = simulator.get_host("test").start_process([&] { return body(simulator); });
  EXPECT_OK(simulator.run_until_exit(*process, timeout));
  spdlog::set_pattern("%+");
  return simulator.get_scheduler().get_trace_hash();
}

Task<> run_on_host(SimulatedHost& host, TaskFactory factory) {
  const std::shared_ptr<SimulatedProcess> process = host.start_process(std::move(factory));
  co_await process->wait_for_exit();
}

Task<bool> wait_until(std::function<bool()> predicate, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  for (Backoff backoff(1ms, 50ms); !predicate(); co_await backoff.wait()) {
    if (get_time() >= deadline) co_return false;
  }
  co_return true;
}

}  // namespace ridge
