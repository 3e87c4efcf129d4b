#pragma once

#include "simulation/cluster/workload.h"
#include "simulation/kernel/thread.h"

namespace ridge {

// One mount, as the checkers see it.
struct MountState {
  std::string name;
  bool is_stopping = false;
  // In the scheduler's time. After a freeze, the kernel's cache can be old until then.
  Duration cache_recovery_time{};
  // The same for the owners of directories and FIFOs, after any stop of the mount.
  Duration owner_recovery_time{};
};

// A Workload whose operations are those of the library's clients, and that also runs on each mount.
class MountWorkload : public Workload {
 public:
  // Runs in the kernel's process, beside the threads of the same and other workloads. It closes its files.
  virtual Task<> run_calls(kernel::Thread& thread, const MountState& mount) = 0;
  // A mount has just been paused.
  virtual void handle_pause() {}
  // The checks are those of the calls.
  Task<> check_files(Client& /*client*/, const std::set<InodeId>& /*lost_inode_ids*/) final { co_return; }
};

// Walks paths while other mounts and clients rename, replace, remove and chmod their directories. With
// `is_for_old_paths` the mounts mostly rename through paths that have just ceased to exist.
std::unique_ptr<MountWorkload> make_mount_path_workload(const Scenario& scenario, bool is_for_old_paths);
// For "move-directory": makes calls in working directories that a client has moved, and compares a model.
std::unique_ptr<MountWorkload> make_mount_move_workload();
// For "remove-directory": removes and replaces directories while a client moves or removes them.
std::unique_ptr<MountWorkload> make_mount_removal_workload(const Scenario& scenario);
// Checks permissions while clients change the mode.
std::unique_ptr<MountWorkload> make_mount_mode_workload(const Scenario& scenario);
// Changes the mode of open directories and a FIFO as their owner, while mounts and clients change that owner.
std::unique_ptr<MountWorkload> make_mount_owner_workload(const Scenario& scenario);
// Lets mounts and clients race for the rename of one name.
std::unique_ptr<MountWorkload> make_mount_rename_workload(const Scenario& scenario, bool is_for_leases);
// Polls the names and attributes in a directory that changes only once, so that the kernels cache them.
std::unique_ptr<MountWorkload> make_mount_lease_workload();
// Reads the sizes, bytes and mapped pages of open files that other mounts and clients change. With
// the `workload_name` "seeks" or "links", the mounts mostly make that call.
std::unique_ptr<MountWorkload> make_mount_contents_workload(const Scenario& scenario,
                                                            std::string workload_name);
// Kills threads during their calls.
std::unique_ptr<MountWorkload> make_mount_kill_workload();

// True for an error after which a change may or may not take effect.
bool is_outage(const Error& error);

// Starts its own cluster, and runs those workloads under faults. `required_fault_name` is that of
// FaultInjector, or "kill-caller" for only that workload. `workload_name` is empty, or selects one workload
// and leaves out the injector's faults.
Task<> run_mount_scenario(Simulator& simulator, std::string required_fault_name, std::string workload_name,
                          bool is_rate_limited);

}  // namespace ridge
