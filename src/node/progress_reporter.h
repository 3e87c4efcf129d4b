#pragma once

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "protocol/witness_messages.h"
#include "replica/host.h"
#include "runtime/task_group.h"

namespace ridge {

// For one term of a group's leader. It sends the group's progress to the targets. A sole voter first asks
// each for the progress of earlier terms, which shows whether its disk is old. See "A sole voter's old disk"
// in docs/replication.md.
class ProgressReporter {
 public:
  // Create it before the term has appended any transaction. All references must outlive it. `connection` is
  // null until the thread has reached the root group.
  ProgressReporter(Leadership& leadership, ReplicaHost& host, RpcClient& client,
                   const std::unique_ptr<ClusterConnection>& connection);

  // Starts the reports, and returns once the group may serve. It ends the term if it finds an old disk later.
  // A shard needs the connection.
  Task<> confirm_disk(bool starts_incarnation);
  bool is_disk_old() const { return witnessed_progress_.get_rank() > initial_progress_.get_rank(); }

 private:
  struct TargetCalls {
    bool is_calling = false;
    bool was_asked = false;
    bool has_answered = false;
    bool has_group_record = false;  // In its answer. An empty disk has none.
    std::optional<GroupProgress> recorded_progress;
    uint64_t reconcile_sequence = 0;  // At the last call. It rises when the target restarts.
  };

  GroupProgress read_progress() const;
  // Omits the targets that are declared lost.
  std::vector<const TargetInfo*> list_targets() const;
  Task<> run_calls();
  // Without `should_update_index`, it omits the targets that lack only the latest index.
  Task<> call_targets(GroupProgress progress, bool should_update_index);
  Task<> call_target(TargetId target_id, Address address, std::optional<GroupProgress> progress);
  bool has_format_version_6() const;
  bool may_report() const;
  // False if the targets that have answered may all have been down since an old disk was copied.
  bool are_answers_sufficient() const;
  void evaluate_answers();

  const ShardId shard_id_;
  Leadership& leadership_;
  ReplicaHost& host_;
  RpcClient& client_;
  const std::unique_ptr<ClusterConnection>& connection_;
  GroupProgress initial_progress_ = read_progress();  // Without the entries of this term.
  GroupProgress witnessed_progress_;                  // The highest in an answer.
  std::vector<TargetInfo> stored_targets_;            // Of the root group, which has no map before it serves.
  bool starts_incarnation_ = false;
  bool needs_answers_ = false;
  bool has_current_answer_ = false;  // From a target that has kept running since an earlier report.
  absl::btree_map<TargetId, TargetCalls> targets_;
  TimePoint warning_time_;
  Event confirmed_;
  TaskGroup calls_;
  TaskGroup tasks_;
};

}  // namespace ridge
