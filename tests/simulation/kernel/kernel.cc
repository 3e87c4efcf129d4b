#include "simulation/kernel/kernel.h"

#include "simulation/cluster/random.h"

namespace ridge::kernel {
namespace {

Task<> run_and_notify(Task<> task, std::shared_ptr<Event> finished) {
  co_await task;
  finished->set();
}

}  // namespace

Kernel::Kernel(SimulatedHost& host, const SimulatedClock& mount_clock, Duration max_preemption_time)
    : cache(connection, mount_clock),
      max_preemption_time_(max_preemption_time),
      process_(host.start_process([this] { return run_tasks(); })) {}

std::shared_ptr<Event> Kernel::start_task(Task<> task) {
  auto finished = std::make_shared<Event>();
  new_tasks_.push_back(run_and_notify(std::move(task), finished));
  task_added_.notify_all();
  return finished;
}

Duration Kernel::draw_wake_up_delay() const {
  return get_random_duration(0us, draw_boolean(0.2) ? max_preemption_time_ : 50us);
}

Task<> Kernel::run_tasks() {
  TaskGroup tasks;
  while (true) {
    while (new_tasks_.empty()) co_await task_added_.wait();
    for (Task<>& task : std::exchange(new_tasks_, {})) tasks.spawn(std::move(task));
  }
}

}  // namespace ridge::kernel
