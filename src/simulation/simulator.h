#pragma once

#include "runtime/task_group.h"
#include "simulation/simulated_clock.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_network.h"

namespace ridge {

// Creates the main task of a process. The process keeps the factory for as long as the task runs.
using TaskFactory = std::function<Task<>()>;

class SimulatedHost;

// One event loop on a simulated host. It ends when its main task does.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(SimulatedHost& host, uint64_t random_seed, TaskFactory factory);
  ~SimulatedProcess() override { kill(); }

  TimePoint get_time() const override;
  WallTime get_wall_time() const override;
  Network& get_network() override;
  FileSystem& get_file_system() override;
  void fill_secure_random(std::span<char> output) override;

  // Destroys its tasks, like SIGKILL: connections close and unsynced writes stay. Not for the calling
  // process.
  void kill();
  // Like SIGSTOP and SIGCONT: its clock runs on, and its host still accepts connections and bytes.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }
  bool is_running() const { return tasks_.size() > 0; }
  Task<> wait_for_exit() { return tasks_.join(); }
  SimulatedHost& get_host() { return host_; }

 private:
  friend class Simulator;

  Task<> run_main_task();
  // Returns the scheduler time at which it has work.
  Duration get_wake_time() const;
  void run_iteration();

  SimulatedHost& host_;
  TaskFactory factory_;
  bool is_paused_ = false;
  bool is_executing_ = false;
  TaskGroup tasks_;
};

class Simulator;

// A named machine with a clock, a disk and a network interface. It outlives its processes.
class SimulatedHost {
 public:
  SimulatedHost(Simulator& simulator, std::string name);

  // Powers the host on. The task starts in a later step. Dropping the pointer does not end the process.
  std::shared_ptr<SimulatedProcess> start_process(TaskFactory factory);
  // A power loss: ends the processes without closing their connections, and keeps, drops or tears each
  // unsynced change on the disk.
  void crash();
  // These apply to each of its processes.
  void kill();
  void pause();
  void resume();
  bool has_running_process() const;

  const std::string& get_name() const { return name_; }
  SimulatedClock& get_clock() { return clock_; }
  SimulatedDisk& get_disk() { return disk_; }
  Network& get_network() { return *network_; }
  Simulator& get_simulator() { return simulator_; }

 private:
  void for_each_process(void (SimulatedProcess::*action)());

  Simulator& simulator_;
  std::string name_;
  SimulatedClock clock_;
  SimulatedDisk disk_;
  std::unique_ptr<Network> network_;
};

// Runs any number of processes on one thread in virtual time. The seed determines the whole run.
// Any process may call the fault functions of the others, and share memory, Events and Conditions with them.
class Simulator {
 public:
  explicit Simulator(uint64_t seed) : scheduler_(seed), network_(scheduler_) {}
  Simulator(const Simulator&) = delete;
  // Kills the remaining processes, the newest first.
  ~Simulator();

  // Creates the host at its first use.
  SimulatedHost& get_host(const std::string& name);
  SimulatedNetwork& get_network() { return network_; }
  Scheduler& get_scheduler() { return scheduler_; }
  // Returns the host of the process that is executing, or null.
  const SimulatedHost* get_executing_host() const { return executing_host_; }

  // Runs the simulation until `process` ends. Fails on a deadlock, or after `timeout` of virtual time.
  Status run_until_exit(const SimulatedProcess& process, Duration timeout);

 private:
  friend class SimulatedHost;

  // Returns false if nothing can ever happen again.
  bool run_step();

  Scheduler scheduler_;
  SimulatedNetwork network_;
  std::map<std::string, SimulatedHost> hosts_;
  std::vector<std::shared_ptr<SimulatedProcess>> processes_;
  const SimulatedHost* executing_host_ = nullptr;
};

}  // namespace ridge
