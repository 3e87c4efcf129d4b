#pragma once

// The simulation's side of base/simulation_hooks.h, and the coverage counters.

#include <map>
#include <set>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/synchronization.h"
#include "simulation/cluster/clock_model.h"

namespace ridge {

struct SimulationHooks {
  std::string planted_bug_name;
  bool has_default_trash = false;                      // In the present run.
  bool has_injected_fault = false;                     // In the present run.
  std::multiset<std::string_view> active_fault_names;  // For RIDGE_IS_FAULT_INJECTED.
  std::map<std::string, uint64_t, std::less<>> counters;
  FastestClockModel fastest_meta_clock;  // Of the metadata nodes, in the present run.
  uint64_t work_count = 0;               // The calls of RIDGE_COUNT_WORK in the step at `work_step_time`.
  Duration work_step_time{};
  // Notified by each RIDGE_RECORD_BRANCH, after it has set the next two.
  Condition branch_reached;
  std::string_view last_branch_name;
  std::string last_branch_host_name;
  // The files that may have the flag of a failed save in the present run. See WriteTracker.
  std::set<InodeId> abandoned_inode_ids;
  // The source of each split that was requested in the present run, by the name of its new file.
  std::map<std::string, InodeId> split_source_ids;
};

SimulationHooks& get_hooks();

// Covers the writes of one handle. If it is destroyed before a sync or close has returned, no call could
// report the failure of their save, and the file joins `abandoned_inode_ids`.
class WriteTracker {
 public:
  explicit WriteTracker(InodeId inode_id) : inode_id_(inode_id) {}
  WriteTracker(const WriteTracker&) = delete;
  ~WriteTracker() {
    if (!has_result_) get_hooks().abandoned_inode_ids.insert(inode_id_);
  }

  // Returns `result`, which is that of the sync or close.
  template <typename Value>
  Result<Value> record_result(Result<Value> result) {
    has_result_ = true;
    return result;
  }

 private:
  InodeId inode_id_;
  bool has_result_ = false;
};

void increment_counter(std::string_view name, uint64_t amount = 1);

// Counts the outcome of an operation. An error that no fault can explain fails the run, and so does an outage
// before the first fault.
void record_outcome(std::string_view operation_name, const Status& status);

}  // namespace ridge
