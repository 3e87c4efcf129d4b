#pragma once

#include <functional>
#include <set>

#include "cluster/connection.h"
#include "runtime/task_group.h"
#include "storage/target.h"

namespace ridge {

// Stores the key revocations on the targets of one thread, and repeats those that the root group has lost in
// a restore or an override.
class TargetRevocations {
 public:
  using TargetLister = std::function<std::vector<Target*>()>;

  TargetRevocations(ClusterConnection& connection, TargetLister list_targets);

  // Call it before the target starts.
  void add_target(Target& target);
  // Waits for the writes of the known revocations, but not for a disk that hangs.
  Task<> wait_for_disks();
  // Succeeds once the root group has every revocation that this thread knows.
  Task<Status> report_to_root();

 private:
  void update_targets();
  Task<> follow_map();

  ClusterConnection& connection_;
  TargetLister list_targets_;
  std::set<uint64_t> key_ids_;
  size_t stored_key_count_ = 0;
  size_t merged_key_count_ = 0;  // Of ClusterConnection::get_revoked_key_ids().
  TaskGroup tasks_;
};

}  // namespace ridge
