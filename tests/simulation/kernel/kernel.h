#pragma once

#include "simulation/kernel/cache.h"
#include "simulation/simulator.h"

namespace ridge::kernel {

class Thread;

// A model of Linux with one FUSE mount that has `default_permissions`. It is a simulated process on its own
// host, so it runs while the mount is paused.
class Kernel {
 public:
  // A thread that has got a reply is sometimes preempted for up to `max_preemption_time`.
  Kernel(SimulatedHost& host, const SimulatedClock& mount_clock, Duration max_preemption_time);
  Kernel(const Kernel&) = delete;
  ~Kernel() { process_->kill(); }

  // Starts `task` in the kernel's process. Any process may call it. The event is set when the task has ended.
  std::shared_ptr<Event> start_task(Task<> task);
  Duration draw_wake_up_delay() const;

  Connection connection;
  Cache cache;
  std::map<pid_t, Thread*> threads;
  pid_t last_thread_id = 0;
  bool is_create_refused = false;  // The mount has answered a create with ENOSYS.
  // For the helper threads of the mount, with the sizes of its pools.
  Semaphore refresh_threads{16};
  Semaphore notification_threads{128};

 private:
  Task<> run_tasks();

  const Duration max_preemption_time_;
  std::vector<Task<>> new_tasks_;
  Condition task_added_;
  std::shared_ptr<SimulatedProcess> process_;
};

}  // namespace ridge::kernel
