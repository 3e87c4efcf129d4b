// Recognizes a sole voter whose disk precedes a change of its group's voters. It needs no vote, so it
// would otherwise lead beside the current replicas, in terms that they have used too, and remove them.
//
// Every change away from a sole voter needs the entry on that voter's disk. So a committed configuration
// with other voters and a later epoch proves that the disk is old.

#include <algorithm>

#include "raft/node.h"

namespace ridge::raft {
namespace {

bool has_sole_voter(const Configuration& configuration, MetaNodeId voter_id) {
  return configuration.voters.size() == 1 && configuration.voters.front().id == voter_id;
}

// True if `committed` follows `active`, the active configurations of the sole voter `voter_id`.
bool supersedes_sole_voter(const Configuration& committed, const std::vector<Configuration>& active,
                           MetaNodeId voter_id) {
  // Up to release 0.5.0, a sole voter's entry that added learners already had the epoch of their promotion.
  const auto get_rank = [](const Configuration& configuration) {
    return std::pair(configuration.epoch, configuration.learners.empty());
  };
  return !active.empty() && has_sole_voter(active.front(), voter_id) &&
         has_sole_voter(active.back(), voter_id) && !committed.voters.empty() &&
         !has_sole_voter(committed, voter_id) && committed.history_ids == active.back().history_ids &&
         get_rank(committed) > get_rank(active.back());
}

}  // namespace

bool Node::detect_superseded_sender(const Member& sender, Message& message) {
  if (!message.is_from_sole_voter ||
      !supersedes_sole_voter(log_.get_configuration_at(commit_index_), message.configurations, sender.id))
    return false;
  send_message(sender, {.type = MessageType::kPreVoteReply,
                        .configurations = {log_.get_configuration_at(commit_index_)}});
  if (message.type != MessageType::kHandshakeReply) {
    notify_if_removed(sender);
    return true;
  }
  // It counts as an old disk with an empty log, because its entries may have the positions of others.
  message.position = {};
  message.is_log_current = false;
  message.configurations = list_active_configurations();
  return false;
}

bool Node::detect_superseded_log(const Member& sender, const Message& message) {
  if (!message.configurations.empty() && is_sole_voter() &&
      supersedes_sole_voter(message.configurations.front(), list_active_configurations(), options_.self.id)) {
    superseding_member_ = sender;
    become_follower();
  }
  if (!superseding_member_ || (message.type != MessageType::kAppend && message.type != MessageType::kRemoved))
    return false;
  // The group has a leader, which sends a snapshot if this node is still a member.
  is_removed_ = true;
  return true;
}

void Node::suspend_sole_voter() { is_suspended_ = true; }

}  // namespace ridge::raft
