// Pre-votes and elections.

#include <algorithm>

#include "base/simulation_hooks.h"
#include "raft/node.h"

namespace ridge::raft {

void Node::reset_election_timer() {
  election_tick_count_ = 0;
  pre_votes_.clear();
  election_timeout_ticks_ = kElectionTicks + random_() % (kElectionJitterTicks + 1);
}

void Node::tick_election() {
  if (!is_vote_durable() && !leader_ && has_state()) return;
  if (++election_tick_count_ < election_timeout_ticks_) return;
  const bool is_new_round = (election_tick_count_ - election_timeout_ticks_) % kElectionTicks == 0;
  if (is_new_round) pre_votes_.clear();
  // A replica that cannot serve may hold the only log that the voters accept, so it campaigns too, but
  // later. If there is a leader, that answers a removed member with kRemoved.
  const bool can_serve = !is_state_machine_lost_ &&
                         find_member(log_.get_latest_configuration().voters, options_.self.id) != nullptr;
  if (!can_campaign() || (!can_serve && election_tick_count_ < 2 * election_timeout_ticks_)) return;
  // A candidate remains one meanwhile, so that votes that a slow disk delayed still count.
  pre_votes_.insert(options_.self.id);
  send_to_other_members({.type = MessageType::kPreVote, .position = log_.get_last_position()});
  count_votes();
}

bool Node::can_campaign() const {
  if (is_sole_voter() && (conflict_tick_count_ > 0 || is_suspended_)) return false;
  return !is_leader() && is_vote_durable() && can_vote_for(log_.get_last_position());
}

bool Node::can_vote_for(Position candidate_position) const {
  if (is_recovering() || superseding_member_ || candidate_position < log_.get_last_position()) return false;
  // A backup replaces a group's history only if a majority was restored from it.
  if (is_restored_position(candidate_position) && !is_restored_position(log_.get_last_position()))
    return false;
  // Such a leader would delete this replica, and so lose the quorum that elected it.
  if (is_replaced_by_restore(candidate_position)) return false;
  return !restart_proof_ || candidate_position >= *restart_proof_->get_vote_floor();
}

void Node::record_unrestored_member(MetaNodeId member_id, Position position) {
  if (is_restored_position(log_.get_last_position()) && !is_restored_position(position))
    unrestored_member_ids_.insert(member_id);
}

// A log with entries may be from an earlier restore of the same backup. If it is from this restore instead,
// none of them is committed while a majority has only the backup.
bool Node::is_replaced_by_restore(Position position) const {
  const Position own_position = log_.get_last_position();
  if (!is_restored_position(own_position) || position == own_position || is_recovery_overridden_ ||
      RIDGE_IS_BUG_PLANTED("restored-replica-votes-for-old-disk"))
    return false;
  const auto is_restored = [&](MetaNodeId member_id) { return !unrestored_member_ids_.contains(member_id); };
  return is_restored_position(position) || get_quorum_value(is_restored) != 0;
}

bool Node::has_quorum(const absl::btree_set<MetaNodeId>& member_ids) const {
  return get_quorum_value([&](MetaNodeId member_id) { return member_ids.count(member_id); }) != 0;
}

void Node::send_to_other_members(const Message& message) {
  for (const Member& member : list_other_members()) send_message(member, message);
}

void Node::start_election() {
  if (is_restored_position(log_.get_last_position()))
    start_incarnation();
  else
    adopt_term(term_ + 1);
  // A split vote is retried soon. The range widens with each failure, so that an election finishes even if a
  // sync takes several timeouts.
  election_tick_count_ = 0;
  election_timeout_ticks_ =
      2 + random_() % (kElectionJitterTicks << std::min<uint64_t>(failed_election_count_++, 4));
  role_ = Role::kCandidate;
  voted_for_ = options_.self.id;
  votes_ = {options_.self.id};
  send_to_other_members({.type = MessageType::kVote, .position = log_.get_last_position()});
}

void Node::count_votes() {
  if (!is_vote_durable()) return;
  if (role_ == Role::kCandidate && has_quorum(votes_))
    become_leader();
  else if (!pre_votes_.empty() && has_quorum(pre_votes_) && can_campaign())
    start_election();
}

void Node::receive_vote_request(const Member& sender, const Message& message) {
  record_unrestored_member(sender.id, message.position);
  if (!can_vote_for(message.position) || is_of_another_history(message)) return;
  if (message.type == MessageType::kPreVote) {
    // The reply promises that this term is durable here, so a candidate in the next term proves that a
    // majority has reached this one. The fence term of RestartProof relies on that.
    if (find_active_leader() == nullptr) {
      send_message(sender, {.type = MessageType::kPreVoteReply, .is_accepted = true});
    }
    return;
  }
  if (term_ <= fence_term_ || (voted_for_ != MetaNodeId{} && voted_for_ != sender.id)) return;
  voted_for_ = sender.id;
  has_unsaved_vote_ = true;
  reset_election_timer();
  send_message(sender, {.type = MessageType::kVoteReply,
                        .is_accepted = true,
                        .round_age = options_.get_time() - last_round_time_});
}

void Node::receive_vote_reply(const Member& sender, const Message& message) {
  if (!message.is_accepted) return;
  if (message.type == MessageType::kVoteReply && role_ == Role::kCandidate) {
    votes_.insert(sender.id);
    last_round_time_ = std::max(last_round_time_, options_.get_time() - message.round_age);
  }
  if (message.type == MessageType::kPreVoteReply && !pre_votes_.empty()) pre_votes_.insert(sender.id);
  count_votes();
}

}  // namespace ridge::raft
