#include "simulation/simulator.h"

#include <algorithm>

#include "base/assertion.h"

namespace ridge {
namespace {

// The virtual time of one step, so that a loop on yield_now() does not stop the clock.
constexpr Duration kStepDuration = 1us;

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedHost& host, uint64_t random_seed, TaskFactory factory)
    : Runtime(random_seed), host_(host), factory_(std::move(factory)) {
  const Scope scope(*this);
  tasks_.spawn(run_main_task());
}

TimePoint SimulatedProcess::get_time() const { return host_.get_clock().get_time(); }
WallTime SimulatedProcess::get_wall_time() const { return host_.get_clock().get_wall_time(); }
Network& SimulatedProcess::get_network() { return host_.get_network(); }
FileSystem& SimulatedProcess::get_file_system() { return host_.get_disk(); }

void SimulatedProcess::fill_secure_random(std::span<char> output) {
  for (char& byte : output) byte = static_cast<char>(get_random()());
}

void SimulatedProcess::kill() {
  RIDGE_ASSERT(!is_executing_, "a simulated process cannot kill itself");
  const Scope scope(*this);
  tasks_.cancel_all();
  factory_ = nullptr;
}

Task<> SimulatedProcess::run_main_task() {
  co_await yield_now();
  co_await factory_();
}

Duration SimulatedProcess::get_wake_time() const {
  if (is_paused_) return Duration::max();
  if (has_ready_waiters()) return Duration::zero();
  const std::optional<TimePoint> deadline = get_next_deadline();
  return deadline ? host_.get_clock().to_scheduler_time(*deadline) : Duration::max();
}

void SimulatedProcess::run_iteration() {
  const Scope scope(*this);
  is_executing_ = true;
  expire_timers();
  run_ready_waiters();
  is_executing_ = false;
}

SimulatedHost::SimulatedHost(Simulator& simulator, std::string name)
    : simulator_(simulator),
      name_(std::move(name)),
      clock_(simulator.get_scheduler()),
      disk_(simulator.get_scheduler()),
      network_(simulator.get_network().make_interface(name_)) {}

std::shared_ptr<SimulatedProcess> SimulatedHost::start_process(TaskFactory factory) {
  simulator_.get_network().set_power(name_, true);
  return simulator_.processes_.emplace_back(std::make_shared<SimulatedProcess>(
      *this, simulator_.get_scheduler().draw_integer(), std::move(factory)));
}

void SimulatedHost::crash() {
  simulator_.get_network().set_power(name_, false);
  kill();
  disk_.lose_power();
}

void SimulatedHost::kill() { for_each_process(&SimulatedProcess::kill); }
void SimulatedHost::pause() { for_each_process(&SimulatedProcess::pause); }
void SimulatedHost::resume() { for_each_process(&SimulatedProcess::resume); }

bool SimulatedHost::has_running_process() const {
  return std::ranges::any_of(simulator_.processes_, [this](const auto& process) {
    return &process->get_host() == this && process->is_running();
  });
}

void SimulatedHost::for_each_process(void (SimulatedProcess::*action)()) {
  for (const std::shared_ptr<SimulatedProcess>& process : simulator_.processes_) {
    if (&process->get_host() == this) std::invoke(action, *process);
  }
}

Simulator::~Simulator() {
  for (size_t index = processes_.size(); index-- > 0;) processes_[index]->kill();
}

SimulatedHost& Simulator::get_host(const std::string& name) {
  return hosts_.try_emplace(name, *this, name).first->second;
}

Status Simulator::run_until_exit(const SimulatedProcess& process, Duration timeout) {
  const Duration deadline = scheduler_.get_time() + timeout;
  while (process.is_running()) {
    if (!run_step()) {
      return make_error(ErrorCode::kInternal, "deadlock after {:.3f} s of virtual time: no task can resume",
                        to_seconds(scheduler_.get_time()));
    }
    if (process.is_running() && scheduler_.get_time() > deadline) {
      return make_error(ErrorCode::kTimeout, "the process did not end within {} s of virtual time",
                        to_seconds(timeout));
    }
  }
  return {};
}

bool Simulator::run_step() {
  std::erase_if(processes_, [](const auto& process) { return !process->is_running(); });
  Duration wake_time = scheduler_.get_next_callback_time().value_or(Duration::max());
  for (const auto& process : processes_) wake_time = std::min(wake_time, process->get_wake_time());
  if (wake_time == Duration::max()) return false;
  scheduler_.advance_to(std::max(wake_time, scheduler_.get_time() + kStepDuration));
  // A process may start others, so this loop uses an index.
  for (size_t index = 0; index < processes_.size(); ++index) {
    SimulatedProcess& process = *processes_[index];
    if (process.get_wake_time() > scheduler_.get_time()) continue;
    scheduler_.record_in_trace(index);
    executing_host_ = &process.get_host();
    process.run_iteration();
    executing_host_ = nullptr;
  }
  return true;
}

}  // namespace ridge
