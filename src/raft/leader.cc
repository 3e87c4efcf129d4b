// The leader's side of log replication, and ReadIndex.

#include <algorithm>

#include "base/assertion.h"
#include "base/simulation_hooks.h"
#include "raft/node.h"

namespace ridge::raft {

void Node::become_leader() {
  RIDGE_RECORD_BRANCH("leader elected");
  role_ = Role::kLeader;
  restart_proof_.reset();
  pre_votes_.clear();
  failed_election_count_ = 0;
  read_sequence_ = 0;
  has_read_request_ = false;

  update_followers();
  if (is_restored_position(log_.get_last_position()))
    start_history(log_.get_latest_configuration());
  else
    append_entry({}, false);
  configuration_barrier_index_ = term_start_index_ = log_.get_last_index();
}

void Node::update_followers() {
  const std::vector<Member> members = list_other_members();
  absl::erase_if(followers_, [&](const auto& pair) { return find_member(members, pair.first) == nullptr; });
  for (const Member& member : members) {
    const uint64_t last_index = log_.get_last_index();
    followers_
        .try_emplace(member.id, Follower{.next_index = last_index + 1, .window_start_index = last_index})
        .first->second.member = member;
  }
}

void Node::tick_leader() {
  retained_index_ = commit_index_;
  for (auto& [member_id, follower] : followers_) {
    const bool is_healthy = ++follower.silent_tick_count <= kLeaderLeaseTicks && !follower.is_recovering &&
                            !follower.is_probing && follower.durable_index > 0 &&
                            follower.durable_index >= follower.healthy_index;
    follower.healthy_tick_count = is_healthy ? follower.healthy_tick_count + 1 : 0;
    follower.healthy_index = commit_index_;
    follower.needs_heartbeat = true;
    retained_index_ = std::min(retained_index_, follower.durable_index);
  }
  last_index_at_tick_ = log_.get_last_index();
  if (++spare_tick_count_ >= kSpareSelectionTicks) reselect_spare_followers();
  if (count_silent_ticks() >= kCheckQuorumTicks)
    become_follower();
  else
    tick_transfer();
}

uint64_t Node::count_silent_ticks() const {
  return UINT64_MAX - get_follower_quorum_value(UINT64_MAX, [](const Follower& follower) {
           return UINT64_MAX - follower.silent_tick_count;
         });
}

uint64_t Node::get_follower_quorum_value(uint64_t own_value,
                                         absl::FunctionRef<uint64_t(const Follower&)> get_value) const {
  return get_quorum_value([&](MetaNodeId member_id) -> uint64_t {
    if (member_id == options_.self.id) return own_value;
    const Follower& follower = followers_.at(member_id);
    return follower.is_recovering ? 0 : get_value(follower);
  });
}

uint64_t Node::append_entry(ByteChain data, bool is_continued) {
  RIDGE_ASSERT(is_leader());
  log_.append({.term = term_, .data = std::move(data), .is_continued = is_continued});
  return log_.get_last_index();
}

Position Node::append_digest_point() {
  RIDGE_ASSERT(is_leader());
  log_.append({.term = term_, .is_digest_point = true});
  return log_.get_last_position();
}

uint64_t Node::request_read() {
  has_read_request_ = true;
  return read_sequence_ + 1;
}

uint64_t Node::get_confirmed_read_sequence() const {
  return get_follower_quorum_value(read_sequence_,
                                   [](const Follower& follower) { return follower.read_sequence; });
}

void Node::receive_append_reply(const Member& sender, const Message& message) {
  const auto iterator = followers_.find(sender.id);
  if (iterator == followers_.end()) return;
  if (message.is_accepted && std::max(message.matched_index, message.durable_index) > log_.get_last_index()) {
    return;
  }
  Follower& follower = iterator->second;
  track_recovery(follower, message);
  follower.silent_tick_count = 0;
  follower.is_slow = message.is_slow;
  follower.read_sequence = std::max(follower.read_sequence, std::min(message.read_sequence, read_sequence_));
  if (message.is_state_machine_lost) {
    follower.is_probing = follower.needs_snapshot = true;
    // Its snapshot must reach the start of its log, and no new entry may commit until it has one.
    if (log_.contains(message.position)) commit_entries(message.position.index);
    return;
  }
  if (!message.is_accepted) return handle_rejection(follower, message);

  if (follower.is_probing && message.matched_index >= log_.get_base().index) {
    follower.is_probing = follower.needs_snapshot = false;
    follower.window_start_index = message.matched_index;
    follower.next_index = message.matched_index + 1;
  }
  follower.durable_index = std::max(follower.durable_index, message.durable_index);
  follower.window_start_index = std::max(follower.window_start_index, follower.durable_index);
  follower.next_index = std::max(follower.next_index, message.matched_index + 1);
  advance_commit_index();
}

void Node::track_recovery(Follower& follower, const Message& message) {
  if (message.nonce != follower.nonce) {
    // What an earlier run acknowledged may not be on this run's disk.
    follower.nonce = message.nonce;
    follower.durable_index = follower.read_sequence = follower.admission_index = 0;
    follower.healthy_tick_count = 0;
    follower.is_recovering = message.is_recovering;
    follower.was_sent_admission = false;
  }
  // A delayed reply must not undo the end of a recovery.
  follower.is_recovering &= message.is_recovering;
  // Once this entry is committed without the follower, no vote or acknowledgement of its earlier runs can
  // complete a quorum that contradicts the entry.
  if (follower.is_recovering && follower.admission_index == 0) {
    follower.admission_index = append_entry({}, false);
  }
}

void Node::handle_rejection(Follower& follower, const Message& message) {
  const uint64_t rejected_index = message.position.index;
  const uint64_t probed_index = std::max(follower.next_index - 1, log_.get_base().index);
  if (rejected_index <= follower.durable_index || rejected_index > log_.get_last_index()) return;
  if (follower.is_probing && rejected_index != probed_index) return;
  follower.is_probing = true;
  follower.next_index =
      std::max(follower.durable_index, std::min(message.matched_index, rejected_index - 1)) + 1;
  follower.needs_snapshot = rejected_index <= log_.get_base().index;
  follower.needs_heartbeat |= !follower.needs_snapshot;
}

void Node::report_unreachable(MetaNodeId member_id) {
  const auto iterator = followers_.find(member_id);
  if (iterator == followers_.end()) return;
  iterator->second.is_probing = true;
  iterator->second.needs_snapshot = false;
}

void Node::advance_commit_index() {
  const uint64_t index = get_follower_quorum_value(durable_index_, [&](const Follower& follower) {
    if (RIDGE_IS_BUG_PLANTED("spare-follower-counts-as-durable") && follower.is_spare) return durable_index_;
    return RIDGE_IS_BUG_PLANTED("commit-without-quorum") ? durable_index_ : follower.durable_index;
  });
  if (index >= term_start_index_) commit_entries(index);
}

void Node::commit_entries(uint64_t last_index) {
  if (last_index <= commit_index_) return;
  const bool was_changing_members = is_changing_members();
  raise_commit_index(last_index);
  if (spare_selection_index_ != 0 && commit_index_ >= spare_selection_index_) select_spare_followers();
  if (!was_changing_members || is_changing_members()) return;
  RIDGE_RECORD_BRANCH("membership change committed");
  update_followers();
  configuration_barrier_index_ = append_entry({}, false);
}

void Node::reselect_spare_followers() {
  for (auto& [member_id, follower] : followers_) follower.is_spare = false;
  spare_selection_index_ = log_.get_last_index() + 1;
  spare_tick_count_ = 0;
}

void Node::select_spare_followers() {
  for (auto& [member_id, follower] : followers_) follower.is_spare = follower.durable_index < commit_index_;
  spare_selection_index_ = 0;
}

bool Node::should_defer_entries(const Follower& follower) const {
  return follower.is_spare && !follower.is_recovering && !is_changing_members() &&
         follower.next_index > last_index_at_tick_ &&
         log_.count_bytes(follower.next_index - 1, log_.get_last_index()) < options_.max_message_bytes;
}

void Node::send_appends(Follower& follower, uint64_t silent_tick_count) {
  if (follower.next_index <= log_.get_base().index) follower.is_probing = true;
  const bool is_admitted = follower.is_recovering && follower.admission_index != 0 &&
                           std::min(commit_index_, follower.durable_index) >= follower.admission_index;
  const uint64_t election_tick_count =
      std::max(silent_tick_count + 1 + kMaxElectionAdvanceTicks, kElectionTicks) - kElectionTicks;
  const auto send_append = [&](std::vector<Entry> entries) {
    const uint64_t previous_index = std::max(follower.next_index - 1, log_.get_base().index);
    follower.next_index += entries.size();
    send_message(follower.member, {.type = MessageType::kAppend,
                                   .position = log_.get_position(previous_index),
                                   .entries = std::move(entries),
                                   .commit_index = commit_index_,
                                   .retained_index = retained_index_,
                                   .read_sequence = read_sequence_,
                                   .nonce = is_admitted ? follower.nonce : 0,
                                   .term_start_index = term_start_index_,
                                   .election_tick_count = election_tick_count});
  };
  if (is_admitted && !std::exchange(follower.was_sent_admission, true)) follower.needs_heartbeat = true;
  if (std::exchange(follower.needs_heartbeat, false)) send_append({});
  while (!follower.is_probing && follower.next_index <= log_.get_last_index() &&
         !should_defer_entries(follower) &&
         log_.count_bytes(follower.window_start_index, follower.next_index - 1) <
             options_.max_in_flight_bytes) {
    send_append(log_.copy_entries_after(follower.next_index - 1, options_.max_message_bytes));
  }
}

std::vector<Member> Node::list_members_needing_snapshot() const {
  std::vector<Member> members;
  for (const auto& [member_id, follower] : followers_) {
    if (follower.needs_snapshot) members.push_back(follower.member);
  }
  return members;
}

}  // namespace ridge::raft
