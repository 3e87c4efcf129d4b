// Message dispatch, durable state, and the follower's side of log replication.

#include "raft/node.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/assertion.h"
#include "base/simulation_hooks.h"

namespace ridge::raft {

Node::Node(NodeOptions options, SnapshotMetadata snapshot, LogRecord saved)
    : options_(std::move(options)),
      random_(options_.nonce),
      log_(std::move(snapshot)),
      term_(std::max(saved.term, log_.get_base().term)),
      voted_for_(saved.voted_for),
      applied_index_(log_.get_base().index),
      restart_proof_(RestartProof()) {
  RIDGE_ASSERT(options_.nonce != 0 && saved.previous == log_.get_base());
  for (Entry& entry : saved.entries) log_.append(std::move(entry));
  durable_index_ = submitted_index_ = log_.get_last_index();
  commit_index_ = matched_index_ = std::clamp(saved.commit_index, applied_index_, durable_index_);
  reset_election_timer();
  tick_recovery();
  if (RIDGE_IS_BUG_PLANTED("vote-from-old-disk")) restart_proof_.reset();
}

void Node::tick() {
  if (conflict_tick_count_ > 0) --conflict_tick_count_;
  if (is_leader()) {
    tick_leader();
    return;
  }
  tick_election();
  if (restart_proof_) tick_recovery();
}

void Node::receive_message(const Member& sender, Message message) {
  if (detect_sole_voter_conflict(sender, message) || detect_superseded_sender(sender, message) ||
      detect_superseded_log(sender, message))
    return;
  notify_if_removed(sender);
  if (message.term > term_) adopt_term(message.term);
  const bool is_request = message.type == MessageType::kHandshake || message.type == MessageType::kPreVote;
  if (is_request && is_recovering() && !find_member(recent_senders_, sender.id))
    recent_senders_.push_back(sender);
  if (message.type == MessageType::kHandshake) return receive_handshake(sender, message);
  if (message.type == MessageType::kHandshakeReply)
    return receive_handshake_reply(sender, std::move(message));
  if (message.term < term_) {
    // Tells a stale leader or candidate the current term.
    if (message.type == MessageType::kAppend || message.type == MessageType::kPreVote) {
      send_message(sender, {.type = MessageType::kPreVoteReply});
    }
    return;
  }
  switch (message.type) {
    case MessageType::kAppend:
      return receive_append(sender, std::move(message));
    case MessageType::kAppendReply:
      return receive_append_reply(sender, message);
    case MessageType::kPreVote:
    case MessageType::kVote:
      return receive_vote_request(sender, message);
    case MessageType::kPreVoteReply:
    case MessageType::kVoteReply:
      return receive_vote_reply(sender, message);
    case MessageType::kCampaignNow:
      if (can_campaign()) start_election();
      return;
    case MessageType::kRemoved:
      return receive_removal(message);
    default:
      return;
  }
}

void Node::send_message(const Member& receiver, Message message) {
  message.term = term_;
  describe_history(message);
  const bool is_promise = message.type == MessageType::kVoteReply ||
                          message.type == MessageType::kHandshakeReply ||
                          (message.type == MessageType::kPreVoteReply && message.is_accepted);
  if (!is_promise || is_vote_durable()) {
    outbox_.push_back({receiver, std::move(message)});
    return;
  }
  std::erase_if(held_messages_, [&](const OutgoingMessage& held) {
    return held.receiver.id == receiver.id && held.message.type == message.type;
  });
  held_messages_.push_back({receiver, std::move(message)});
}

void Node::take_messages(std::vector<OutgoingMessage>& output, bool may_confirm_reads) {
  if (is_leader()) {
    if (may_confirm_reads && has_read_request_ && get_confirmed_read_sequence() == read_sequence_) {
      has_read_request_ = false;
      ++read_sequence_;
      for (auto& [member_id, follower] : followers_) follower.needs_heartbeat |= !follower.is_probing;
    }
    // The heartbeats of a leader that can send but not receive would delay the election of its successor.
    if (const uint64_t tick_count = count_silent_ticks(); tick_count < kElectionTicks) {
      for (auto& [member_id, follower] : followers_) send_appends(follower, tick_count);
    }
    continue_transfer();
  } else if (leader_) {
    const uint64_t index = get_acknowledged_index();
    if (std::exchange(needs_append_reply_, false) || index > acknowledged_index_) {
      acknowledged_index_ = index;
      send_message(*leader_, make_append_reply());
    }
  }
  std::ranges::move(outbox_, std::back_inserter(output));
  outbox_.clear();
}

void Node::adopt_term(uint64_t term) {
  become_follower();
  term_ = term;
  voted_for_ = {};
  has_unsaved_vote_ = true;
  pre_votes_.clear();
  matched_index_ = commit_index_;
  acknowledged_index_ = leader_read_sequence_ = 0;
}

void Node::start_incarnation() {
  // The voters of an override or a restore need not meet the quorums of earlier rounds.
  last_round_time_ = options_.get_time();
  // The random part separates two incarnations to which a wrong clock gives one number.
  constexpr uint64_t kMaxRandomTermCount = uint64_t{1} << 30;
  adopt_term(get_next_incarnation_term(term_, options_.get_wall_time_s()) + 1 +
             random_() % kMaxRandomTermCount);
}

void Node::become_follower() {
  if (is_leader()) {
    reset_election_timer();
    last_round_time_ = options_.get_time();
  }
  role_ = Role::kFollower;
  leader_.reset();
  followers_.clear();
  transfer_target_.reset();
}

bool Node::has_unsaved_state() const {
  return has_state() &&
         (has_unsaved_vote_ || has_unsaved_configuration_ || submitted_index_ < log_.get_last_index());
}

LogRecord Node::take_log_record(bool is_checkpoint) {
  const uint64_t previous_index =
      is_checkpoint ? std::min(applied_index_, submitted_index_) : submitted_index_;
  pending_index_ = submitted_index_ = log_.get_last_index();
  is_saving_vote_ = std::exchange(has_unsaved_vote_, false);
  const bool needs_configuration = std::exchange(has_unsaved_configuration_, false) || is_checkpoint;
  return {.term = term_,
          .voted_for = voted_for_,
          .commit_index = commit_index_,
          .previous = log_.get_position(previous_index),
          .entries = log_.copy_entries_after(previous_index),
          .previous_configuration =
              needs_configuration ? std::optional(log_.get_configuration_at(previous_index)) : std::nullopt};
}

void Node::confirm_saved() {
  durable_index_ = pending_index_;
  is_saving_vote_ = false;
  if (is_leader()) advance_commit_index();
  if (!is_vote_durable()) return;
  std::ranges::move(held_messages_, std::back_inserter(outbox_));
  held_messages_.clear();
  count_votes();
  if (restart_proof_) advance_restart_proof();
}

void Node::raise_commit_index(uint64_t index) {
  // A part of a batch cannot be applied, so it would count as unapplied and stop the rest from arriving.
  while (index > commit_index_ && log_.get_entry(index).is_continued) --index;
  const bool was_changing_members = is_changing_members();
  commit_index_ = std::max(commit_index_, index);
  // After a restart, the previous configuration must not be required again.
  if (was_changing_members && !is_changing_members()) has_unsaved_configuration_ = true;
}

void Node::set_applied_index(uint64_t index) {
  RIDGE_ASSERT(index >= applied_index_ && index <= commit_index_);
  applied_index_ = index;
}

void Node::compact_log(bool should_retain, uint64_t max_index) {
  // A spare follower must not need a snapshot for the entries of its next message.
  for (const auto& [member_id, follower] : followers_) {
    const uint64_t sent_index = follower.next_index - 1;
    if (!follower.is_probing &&
        log_.count_bytes(sent_index, log_.get_last_index()) < options_.max_message_bytes)
      max_index = std::min(max_index, sent_index);
  }
  log_.compact(
      std::min({applied_index_, submitted_index_, max_index, should_retain ? retained_index_ : UINT64_MAX}));
}

bool Node::can_install_snapshot(uint64_t term, Position position) const {
  if (term != term_ || is_leader()) return false;
  if (is_state_machine_lost_) return position.index >= applied_index_;
  return position.index > commit_index_ && !log_.contains(position);
}

void Node::install_snapshot(SnapshotMetadata snapshot) {
  last_round_time_ = options_.get_time();
  is_state_machine_lost_ = false;
  has_unsaved_configuration_ = true;
  needs_append_reply_ = true;
  if (log_.contains(snapshot.position)) {
    // The later entries stay, because an earlier run may have acknowledged them.
    applied_index_ = snapshot.position.index;
    commit_index_ = std::max(commit_index_, applied_index_);
    matched_index_ = std::max(matched_index_, applied_index_);
    return;
  }
  log_ = Log(std::move(snapshot));
  commit_index_ = applied_index_ = matched_index_ = submitted_index_ = log_.get_last_index();
  pending_index_ = durable_index_ = 0;
}

const Member* Node::find_active_leader() const {
  if (is_leader()) return &options_.self;
  return leader_ && election_tick_count_ < kLeaderLeaseTicks ? &*leader_ : nullptr;
}

std::vector<Configuration> Node::list_active_configurations() const {
  if (!is_changing_members()) return {log_.get_latest_configuration()};
  return {log_.get_configuration_at(log_.get_latest_configuration_index() - 1),
          log_.get_latest_configuration()};
}

std::vector<Member> Node::list_other_members() const {
  std::vector<Member> members;
  const auto add_members = [&](const std::vector<Member>& candidates) {
    for (const Member& member : candidates) {
      if (member.id != options_.self.id && !find_member(members, member.id)) members.push_back(member);
    }
  };
  add_members(log_.get_latest_configuration().voters);
  add_members(list_active_configurations().front().voters);
  add_members(log_.get_latest_configuration().learners);
  return members;
}

uint64_t Node::get_quorum_value(absl::FunctionRef<uint64_t(MetaNodeId)> get_value) const {
  const auto get_majority_value = [&](const Configuration& configuration) -> uint64_t {
    absl::InlinedVector<uint64_t, 8> values;
    for (const Member& voter : configuration.voters) values.push_back(get_value(voter.id));
    std::ranges::sort(values);
    return values.empty() ? 0 : values[(values.size() - 1) / 2];
  };
  const uint64_t value = get_majority_value(log_.get_latest_configuration());
  if (!is_changing_members()) return value;
  return std::min(value,
                  get_majority_value(log_.get_configuration_at(log_.get_latest_configuration_index() - 1)));
}

bool Node::conflicts_with_committed_log(Position position) const {
  if (position.index > commit_index_) return false;
  return position.index < log_.get_base().index ? position.term > log_.get_base().term
                                                : !log_.contains(position);
}

void Node::receive_append(const Member& sender, Message message) {
  if (is_leader()) return;
  if (has_state() && (is_of_another_history(message) || conflicts_with_committed_log(message.position) ||
                      conflicts_with_committed_log({term_, message.term_start_index}))) {
    // This replica is of another incarnation, or the others have lost its last entries with their disks. Its
    // owner deletes it, and the leader then sends a snapshot.
    is_removed_ = true;
    return;
  }
  role_ = Role::kFollower;
  if (!leader_) leader_ = sender;
  failed_election_count_ = 0;
  reset_election_timer();
  if (!RIDGE_IS_BUG_PLANTED("election-timers-not-advanced"))
    election_tick_count_ = std::min(message.election_tick_count, kMaxElectionAdvanceTicks);
  if (!message.entries.empty() ||
      (message.read_sequence > leader_read_sequence_ && !RIDGE_IS_BUG_PLANTED("vote-omits-read-rounds")))
    last_round_time_ = options_.get_time();
  leader_read_sequence_ = std::max(leader_read_sequence_, message.read_sequence);
  retained_index_ = message.retained_index;
  if (is_state_machine_lost_) {
    needs_append_reply_ = true;
    return;
  }

  if (message.position.index > commit_index_ && !log_.contains(message.position)) {
    Message rejection = make_append_reply();
    rejection.is_accepted = false;
    rejection.position = message.position;
    rejection.matched_index = find_possible_match(message.position.index);
    send_message(sender, std::move(rejection));
    return;
  }
  needs_append_reply_ |= message.entries.empty();
  append_from_leader(message.position.index, std::move(message.entries));
  raise_commit_index(std::min(message.commit_index, matched_index_));
  if (restart_proof_ && message.nonce == options_.nonce) complete_recovery();
}

void Node::append_from_leader(uint64_t previous_index, std::vector<Entry> entries) {
  uint64_t index = previous_index;
  for (Entry& entry : entries) {
    ++index;
    if (index <= commit_index_ || log_.contains({entry.term, index})) continue;
    if (index <= log_.get_last_index()) RIDGE_RECORD_BRANCH("conflicting log entries dropped");
    log_.truncate_after(index - 1);
    submitted_index_ = std::min(submitted_index_, index - 1);
    pending_index_ = std::min(pending_index_, index - 1);
    durable_index_ = std::min(durable_index_, index - 1);
    log_.append(std::move(entry));
  }
  matched_index_ = std::max(matched_index_, index);
}

uint64_t Node::find_possible_match(uint64_t rejected_index) const {
  if (rejected_index > log_.get_last_index()) return log_.get_last_index();
  const uint64_t conflicting_term = log_.get_position(rejected_index).term;
  uint64_t index = rejected_index - 1;
  while (index > commit_index_ && log_.get_position(index).term == conflicting_term) --index;
  return index;
}

uint64_t Node::get_acknowledged_index() const {
  if (log_.count_bytes(applied_index_, commit_index_) > options_.max_unapplied_bytes) {
    return acknowledged_index_;
  }
  return std::min(matched_index_, durable_index_);
}

Message Node::make_append_reply() const {
  return {.type = MessageType::kAppendReply,
          .position = log_.get_position(commit_index_),
          .read_sequence = leader_read_sequence_,
          .nonce = options_.nonce,
          .is_accepted = true,
          .is_recovering = is_recovering(),
          .matched_index = matched_index_,
          .durable_index = acknowledged_index_,
          .is_slow = is_slow_,
          .is_state_machine_lost = is_state_machine_lost_};
}

void Node::receive_removal(const Message& message) {
  // A later configuration may have added this replica again.
  const uint64_t index = std::max(log_.get_latest_configuration_index(), log_.get_base().index);
  if (!is_leader() && log_.get_position(index) <= message.position) is_removed_ = true;
}

}  // namespace ridge::raft
