#pragma once

// What a group's leader does about stored state that breaks an invariant. It does not abort, because the next
// leader would read the same state. The functions apply to the group of the current TaskDomain.
//
// A failed assertion in that domain throws. It ends the term as in run_checked(), also if it leaves a Task.

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/runtime.h"

namespace ridge {

// Logs `message`, and keeps it for `ridge status`. The caller skips the record and continues. Every user can
// read the message, so it has ids and no names.
void report_inconsistency(std::string message);

// Runs `body`, which is part of a transaction. If an assertion fails in it, the result is kCorrupt and the
// term ends: the writes that are not in the log are discarded, and so is the leader's memory, which `body`
// may have changed. No later transaction of the term commits.
Status run_checked(absl::FunctionRef<void()> body);

// Returns the first distinct reports since this node started the replica.
std::vector<std::string> list_inconsistencies();

// Returns the inodes whose records have failed a check since this node started the replica. The set outlives
// the term, so that the next term skips them. It is null outside the domain of a replica.
absl::btree_set<InodeId>* find_quarantined_inode_ids();

// Serves those functions for one replica.
class ConsistencyMonitor : public boost::intrusive::list_base_hook<> {
 public:
  // For the simulation, in which any inconsistency is a bug to find.
  static inline bool should_abort = false;

  ConsistencyMonitor(TaskDomain domain, std::function<void()> abandon_term);
  ConsistencyMonitor(const ConsistencyMonitor&) = delete;
  ~ConsistencyMonitor();

 private:
  friend void report_inconsistency(std::string message);
  friend Status run_checked(absl::FunctionRef<void()> body);
  friend std::vector<std::string> list_inconsistencies();
  friend absl::btree_set<InodeId>* find_quarantined_inode_ids();

  // Returns null outside the domain of a replica.
  static ConsistencyMonitor* find_current();
  static bool can_tolerate_failure();
  // Reports `exception` and ends the term. Returns false if the process must end instead.
  static bool handle_exception(const std::exception& exception);

  const Runtime* runtime_ = &get_runtime();  // The processes of a simulation share a thread.
  TaskDomain domain_;
  std::function<void()> abandon_term_;
  std::vector<std::string> messages_;
  absl::btree_set<InodeId> quarantined_inode_ids_;
};

}  // namespace ridge
