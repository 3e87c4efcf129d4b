// Keeps apart the histories that restores and sole-voter overrides start, whatever their terms are.
// RestartProof::find_history_conflict() is the rule for restarted replicas.

#include <algorithm>

#include "base/simulation_hooks.h"
#include "raft/node.h"

namespace ridge::raft {
namespace {

constexpr uint64_t kConflictTicks = 100;

}  // namespace

void Node::start_history(Configuration configuration) {
  configuration.history_ids.push_back(term_);
  log_.append({.term = term_, .configuration = std::move(configuration)});
}

bool Node::is_sole_voter() const {
  const std::vector<Member>& voters = log_.get_latest_configuration().voters;
  return voters.size() == 1 && voters.front().id == options_.self.id;
}

void Node::describe_history(Message& message) const {
  const Configuration& configuration = log_.get_latest_configuration();
  message.history_id = configuration.get_history_id();
  message.is_from_sole_voter = is_sole_voter();
  if (!message.is_from_sole_voter) return;
  message.sole_voter_history_ids = configuration.history_ids;
  message.configurations = list_active_configurations();  // For detect_superseded_sender().
}

bool Node::is_of_another_history(const Message& message) const {
  const uint64_t history_id = log_.get_configuration_at(commit_index_).get_history_id();
  return history_id != 0 && history_id != message.history_id &&
         !RIDGE_IS_BUG_PLANTED("terms-order-histories");
}

// A sole voter needs no vote, so it may be a disk of any age. It replaces only the histories that it descends
// from. Beside any other it stops leading, and neither side deletes its replica.
bool Node::detect_sole_voter_conflict(const Member& sender, const Message& message) {
  const uint64_t history_id = log_.get_configuration_at(commit_index_).get_history_id();
  if (std::ranges::count(message.sole_voter_history_ids, history_id) > 0) return false;
  const Configuration& latest = log_.get_latest_configuration();
  const bool must_step_down = is_sole_voter() && message.history_id != 0 &&
                              std::ranges::count(latest.history_ids, message.history_id) == 0;
  // While it cannot lead, the members of an earlier history must neither replace its log nor learn its term.
  if (is_suspended_ && is_sole_voter() && !must_step_down && message.history_id != latest.get_history_id())
    return true;
  const bool must_ignore_sender = message.is_from_sole_voter && history_id != 0;
  if ((!must_step_down && !must_ignore_sender) || RIDGE_IS_BUG_PLANTED("terms-order-histories")) return false;
  conflict_tick_count_ = kConflictTicks;
  conflicting_member_id_ = sender.id;
  if (must_step_down)
    become_follower();
  else
    send_message(sender, {.type = MessageType::kPreVoteReply});  // It makes the sender step down.
  return true;
}

std::optional<HistoryConflict> Node::find_history_conflict() const {
  if (find_active_leader() != nullptr) return std::nullopt;
  if (conflict_tick_count_ > 0) return HistoryConflict{{options_.self.id}, {conflicting_member_id_}};
  return is_recovering() ? restart_proof_->find_history_conflict() : std::nullopt;
}

}  // namespace ridge::raft
