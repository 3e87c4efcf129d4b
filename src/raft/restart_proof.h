#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "raft/types.h"

namespace ridge::raft {

struct HistoryConflict {
  std::vector<MetaNodeId> member_ids;  // They have one history.
  std::vector<MetaNodeId> other_member_ids;
};

// Decides from handshake replies when a restarted replica, whose disk may be old, can vote although no leader
// has readmitted it. specs/restart.pml models it, and docs/replication.md explains it.
//
// The first quorum of replies fixes the fence term, which is above every term in which an earlier run of the
// replica acknowledged an entry, and not below any in which it voted. A second quorum, of members that have
// adopted the fence term, fixes the vote floor: a log position that covers every committed entry.
class RestartProof {
 public:
  // How many voters of each configuration form a quorum.
  enum class Quorum : uint8_t {
    kAllVoters,
    // All that have not lost their logs, or those whose logs are known to be current, if they meet every
    // majority in two members. Otherwise a silent voter is awaited, because it may have committed entries
    // with only a minority whose disks are old.
    kAllIntactVoters,
    kAnyVoters,  // The operator's override.
  };

  struct Report {
    uint64_t term = 0;
    Position last_position;
    std::vector<Configuration> configurations;
    bool is_log_current = false;
    uint64_t age_ticks = 0;
  };

  // Replaces the member's earlier report. The replica reports on itself too.
  void add_report(MetaNodeId member_id, Report report);
  // Records the member's answer that it has lost its log, until its next report.
  void add_lost_log(MetaNodeId member_id);
  // Drops the reports of members that have fallen silent, whose logs would otherwise remain the vote floor.
  void tick();
  // Fixes the fence term if it can, and updates the vote floor.
  void evaluate(Quorum quorum);

  std::optional<uint64_t> get_fence_term() const { return fence_term_; }
  std::optional<Position> get_vote_floor() const { return vote_floor_; }
  // Returns the voters of the most up-to-date log that was reported.
  std::vector<Member> list_voters() const;
  // Returns those of list_voters() that have not reported in the present phase.
  std::vector<Member> list_awaited_voters() const;
  // Present if no more voters have the history of the most up-to-date log than have another. Either the
  // clocks were wrong, or half of the disks are old. The logs cannot show which, so the proof does not
  // advance.
  std::optional<HistoryConflict> find_history_conflict() const;

 private:
  bool has_current_report(MetaNodeId member_id) const;
  const Report* find_best_report() const;
  bool has_quorum(Quorum quorum) const;

  absl::btree_map<MetaNodeId, Report> reports_;
  absl::btree_set<MetaNodeId> lost_member_ids_;
  std::optional<uint64_t> fence_term_;
  std::optional<Position> vote_floor_;
};

}  // namespace ridge::raft
