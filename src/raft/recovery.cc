// The restarted replica's side of the restart rule. The leader's side is track_recovery().

#include <algorithm>

#include "base/simulation_hooks.h"
#include "raft/node.h"

namespace ridge::raft {
namespace {

// How long a reported leader postpones the restart proof, whose fence term would depose that leader.
constexpr uint64_t kLeaderReportTicks = 3;

}  // namespace

void Node::tick_recovery() {
  if (find_active_leader() != nullptr || !has_state()) return;
  ++recovery_tick_count_;
  if (leader_report_tick_count_ > 0) --leader_report_tick_count_;
  restart_proof_->tick();
  advance_restart_proof();
  if (restart_proof_) send_handshakes();
}

void Node::send_handshakes() {
  std::vector<Member> members = list_other_members();
  std::vector<Member> candidates = std::exchange(recent_senders_, {});
  // A member whose disk has moved to another host cannot change its stored address without a leader.
  for (Member& member : members) {
    if (const Member* sender = find_member(candidates, member.id)) member = *sender;
  }
  if (restart_proof_) std::ranges::move(restart_proof_->list_voters(), std::back_inserter(candidates));
  for (const Member& member : candidates) {
    if (member.id != options_.self.id && !find_member(members, member.id)) members.push_back(member);
  }
  for (const Member& member : members) {
    send_message(member, {.type = MessageType::kHandshake,
                          .nonce = options_.nonce,
                          .configurations = list_active_configurations()});
  }
}

void Node::receive_handshake(const Member& sender, const Message& message) {
  if (!has_state()) return;
  const Member* leader = find_active_leader();
  send_message(sender, {.type = MessageType::kHandshakeReply,
                        .position = log_.get_last_position(),
                        .nonce = message.nonce,
                        .leader_id = leader == nullptr ? MetaNodeId{} : leader->id,
                        .configurations = list_active_configurations(),
                        .is_log_current = is_log_current()});
  if (const auto iterator = followers_.find(sender.id); iterator != followers_.end()) {
    iterator->second.needs_heartbeat = true;
  }
}

void Node::receive_handshake_reply(const Member& sender, Message message) {
  if (!restart_proof_ || message.nonce != options_.nonce) return;
  if (!message.configurations.empty()) record_unrestored_member(sender.id, message.position);
  if (message.position != Position{} && is_replaced_by_restore(message.position)) {
    // A disk with another node id takes no message for `sender`, so it is as good as fenced.
    if (message.configurations.empty()) message.term = term_;
    message.position = {};
    message.is_log_current = false;
    message.configurations = list_active_configurations();
  }
  if (message.configurations.empty()) return restart_proof_->add_lost_log(sender.id);
  if (message.leader_id != MetaNodeId{} && message.leader_id != options_.self.id) {
    leader_report_tick_count_ = kLeaderReportTicks;
  }
  restart_proof_->add_report(
      sender.id, {message.term, message.position, std::move(message.configurations), message.is_log_current});
  advance_restart_proof();
}

void Node::advance_restart_proof() {
  if (!has_state() || !is_vote_durable()) return;
  restart_proof_->add_report(
      options_.self.id, {term_, log_.get_last_position(), list_active_configurations(), is_log_current()});
  const bool has_fence_term = restart_proof_->get_fence_term().has_value();
  if (!has_fence_term && (find_active_leader() != nullptr || leader_report_tick_count_ > 0)) return;

  using enum RestartProof::Quorum;
  const bool was_recovering = is_recovering();
  const bool has_waited = recovery_tick_count_ >= kAllVotersTicks;
  restart_proof_->evaluate(!has_waited               ? kAllVoters
                           : is_recovery_overridden_ ? kAnyVoters
                                                     : kAllIntactVoters);
  if (!has_fence_term && restart_proof_->get_fence_term()) {
    fence_term_ = *restart_proof_->get_fence_term();
    RIDGE_RECORD_BRANCH("restarted replica adopted a fence term");
    if (fence_term_ > term_) adopt_term(fence_term_);
    send_handshakes();
  }
  if (is_recovering()) return;
  if (was_recovering && !leader_) {
    // The group has no leader to wait for. The preferred one campaigns first.
    const std::vector<Member>& voters = log_.get_latest_configuration().voters;
    const bool is_preferred = !voters.empty() && voters.front().id == options_.self.id;
    election_tick_count_ = is_preferred ? election_timeout_ticks_ : kElectionTicks / 2;
  }
  if (log_.get_last_position() >= *restart_proof_->get_vote_floor()) restart_proof_.reset();
}

void Node::complete_recovery() {
  RIDGE_RECORD_BRANCH("restarted replica readmitted by the leader");
  restart_proof_.reset();
  fence_term_ = term_;
  needs_append_reply_ = true;
}

void Node::override_recovery() {
  if (!restart_proof_) return;
  // Members that reported earlier may be gone, and their logs would remain the vote floor.
  restart_proof_.emplace();
  recovery_tick_count_ = 0;
  is_recovery_overridden_ = true;
  start_incarnation();
}

void Node::force_sole_voter() {
  restart_proof_.reset();
  superseding_member_.reset();
  is_suspended_ = false;
  start_incarnation();
  const Configuration& latest = log_.get_latest_configuration();
  start_history({.voters = {options_.self}, .epoch = latest.epoch, .history_ids = latest.history_ids});
  raise_commit_index(log_.get_last_index());
  election_tick_count_ = election_timeout_ticks_;
}

std::vector<Member> Node::list_awaited_members() const {
  if (superseding_member_) return {*superseding_member_};
  if (!is_recovering() || find_active_leader() != nullptr) return {};
  return restart_proof_->list_awaited_voters();
}

}  // namespace ridge::raft
