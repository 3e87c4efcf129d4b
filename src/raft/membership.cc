// Membership changes and leadership transfer.

#include <algorithm>

#include "raft/node.h"

namespace ridge::raft {

void Node::change_members(const Configuration& desired) {
  const Configuration& current = log_.get_latest_configuration();
  if (election_tick_count_ % kElectionTicks == kElectionTicks - 1 && !is_leader() &&
      find_member(desired.voters, options_.self.id) == nullptr) {
    // Every member that this replica knows may have left. The leader answers with kRemoved.
    for (const Member& voter : desired.voters) {
      send_message(voter, {.type = MessageType::kHandshake, .nonce = options_.nonce});
    }
  }
  if (!is_leader() || is_changing_members() || is_transferring_leadership()) return;
  if (commit_index_ < configuration_barrier_index_ || desired.voters.empty() || desired.epoch < current.epoch)
    return;
  if (find_member(current.voters, options_.self.id) == nullptr) return;

  // A sole voter's epoch is that of the entry which made it one, and no earlier entry has it: see
  // sole_voter.cc.
  const bool involves_sole_voter = current.voters.size() == 1 || desired.voters.size() == 1;
  Configuration next{.voters = current.voters, .epoch = involves_sole_voter ? current.epoch : desired.epoch};
  bool is_ready = true;
  size_t caught_up_count = 0;
  for (const Member& member : desired.voters) {
    caught_up_count += is_caught_up(member.id);
    const auto voter = std::ranges::find(next.voters, member.id, &Member::id);
    if (voter != next.voters.end()) {
      voter->address = member.address;
    } else {
      next.learners.push_back(member);
      is_ready &= is_caught_up(member.id);
    }
  }
  if (desired.voters.size() < current.voters.size()) is_ready &= can_shrink_to(desired);
  if (is_ready && caught_up_count > desired.voters.size() / 2) next = desired;
  // The epoch of a group that has only ever had this voter stays zero, also at a new address.
  if (is_sole_voter() && next.voters.size() == 1 && next.voters.front().id == options_.self.id)
    next.epoch = current.epoch;
  replace_lagging_voters(next, desired);
  if (next.voters != current.voters || next.learners != current.learners)
    append_configuration(std::move(next));
}

// A smaller group tolerates fewer failures, so it must not keep a voter that has failed and drop one that
// works. The health of a voter shows a failure only after kLeaderLeaseTicks.
bool Node::can_shrink_to(const Configuration& desired) {
  if (std::exchange(shrink_epoch_, desired.epoch) != desired.epoch) shrink_tick_count_ = 0;
  if (++shrink_tick_count_ <= kElectionTicks) return false;
  const auto is_ready = [this](const Member& member) { return is_caught_up(member.id); };
  return std::ranges::count_if(desired.voters, is_ready) >=
         std::min(std::ssize(desired.voters),
                  std::ranges::count_if(log_.get_latest_configuration().voters, is_ready));
}

// Lets each learner that has caught up replace a departing voter that has not, while other learners lag.
void Node::replace_lagging_voters(Configuration& configuration, const Configuration& desired) const {
  const auto is_ready = [this](const Member& member) { return is_caught_up(member.id); };
  for (Member& voter : configuration.voters) {
    const auto learner = std::ranges::find_if(configuration.learners, is_ready);
    if (learner == configuration.learners.end()) return;
    if (is_ready(voter) || find_member(desired.voters, voter.id) != nullptr) continue;
    voter = *learner;
    configuration.learners.erase(learner);
  }
}

void Node::append_configuration(Configuration configuration) {
  configuration.history_ids = log_.get_latest_configuration().history_ids;
  log_.append({.term = term_, .configuration = std::move(configuration)});
  update_followers();
}

bool Node::is_caught_up(MetaNodeId member_id) const {
  const auto iterator = followers_.find(member_id);
  return member_id == options_.self.id ||
         (iterator != followers_.end() && iterator->second.healthy_tick_count > 0);
}

std::vector<MetaNodeId> Node::list_lagging_members() const {
  std::vector<MetaNodeId> member_ids;
  for (const auto& [member_id, follower] : followers_) {
    if (!is_caught_up(member_id)) member_ids.push_back(member_id);
  }
  return member_ids;
}

void Node::tick_transfer() {
  const std::vector<Member>& voters = log_.get_latest_configuration().voters;
  const bool is_voter = find_member(voters, options_.self.id) != nullptr;
  if (transfer_target_) {
    if (++transfer_tick_count_ < kTransferTimeoutTicks) return;
    followers_.at(*transfer_target_).healthy_tick_count = 0;
    transfer_target_.reset();
    if (!is_voter) become_follower();
    return;
  }
  if (is_changing_members()) return;
  const bool can_serve = is_voter && !is_state_machine_lost_;
  const auto successor = std::ranges::find_if(voters, [&](const Member& voter) {
    return voter.id != options_.self.id && is_caught_up(voter.id) &&
           !(can_serve && followers_.at(voter.id).is_slow);
  });
  transfer_tick_count_ = 0;
  if (successor == voters.end()) {
    if (!is_voter) transfer_target_ = voters.front().id;
    return;
  }
  const bool is_preferred =
      successor == voters.begin() && followers_.at(successor->id).healthy_tick_count >= kTransferDelayTicks;
  if (!can_serve || is_slow_ || is_preferred) transfer_target_ = successor->id;
}

void Node::continue_transfer() {
  if (!transfer_target_) return;
  const Follower& target = followers_.at(*transfer_target_);
  // Waiting for the commit lets the transactions in the log finish in this term.
  if (std::min(target.durable_index, commit_index_) == log_.get_last_index()) {
    send_message(target.member, {.type = MessageType::kCampaignNow});
  }
}

void Node::notify_if_removed(const Member& member) {
  if (!is_leader() || followers_.contains(member.id)) return;
  if (is_changing_members() || commit_index_ < configuration_barrier_index_) return;
  send_message(member, {.type = MessageType::kRemoved, .position = log_.get_position(commit_index_)});
}

}  // namespace ridge::raft
