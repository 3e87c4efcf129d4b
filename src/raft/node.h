#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <random>

#include "base/units.h"
#include "raft/incarnation.h"
#include "raft/log.h"
#include "raft/restart_proof.h"

namespace ridge::raft {

struct NodeOptions {
  Member self;
  uint64_t nonce = 0;  // Random, not zero, and new for each Node.
  uint64_t max_message_bytes = kMiB;
  uint64_t max_in_flight_bytes = 8 * kMiB;  // Sent to one follower and not yet durable there.
  // A follower withholds acknowledgements while its state machine is further behind than this.
  uint64_t max_unapplied_bytes = 32 * kMiB;
  // Only for the number of a new incarnation.
  uint64_t (*get_wall_time_s)() = [] { return uint64_t{0}; };
  // Monotonic, and only for get_last_round_time().
  TimePoint (*get_time)() = [] { return TimePoint(); };
};

struct OutgoingMessage {
  Member receiver;
  Message message;
};

// One replica of a Raft group: a state machine without I/O or a timer. Its owner feeds it ticks and messages,
// and afterwards sends its messages, saves its log record and applies its committed entries.
//
// A configuration takes effect when it is appended. Until a replica knows that it is committed, every quorum
// needs a majority of both it and its predecessor, so one entry can replace any set of voters.
//
// A follower that a commit did not need becomes a spare: it gets its entries in one message for each tick.
//
// Every Node starts out recovering: it follows a leader, but neither votes nor counts towards a quorum. That
// ends when it holds an entry that the leader appended after seeing its nonce and committed without it, or
// else through a RestartProof.
class Node {
 public:
  // `snapshot` describes the state machine, and `saved.previous` is its position. Both are zero in a replica
  // that waits for its first snapshot.
  Node(NodeOptions options, SnapshotMetadata snapshot, LogRecord saved);

  void tick();
  // Call it after each tick. A leader takes the next step towards `desired.voters`, if one is possible now.
  void change_members(const Configuration& desired);
  void receive_message(const Member& sender, Message message);
  // Hints that messages to the member were lost.
  void report_unreachable(MetaNodeId member_id);
  // A slow leader hands over to a voter that is not slow, and a slow voter is not handed the leadership.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  // Appends to `output`. Messages that promise a term or a vote are held until that is saved.
  // Without `may_confirm_reads`, the requested reads wait for a later call.
  void take_messages(std::vector<OutgoingMessage>& output, bool may_confirm_reads = true);

  bool has_unsaved_state() const;
  // Returns the changes since the last call; with `is_checkpoint`, also every entry that is not applied.
  // Call confirm_saved() once they are durable, before the next call.
  LogRecord take_log_record(bool is_checkpoint);
  void confirm_saved();

  void set_applied_index(uint64_t index);
  // Drops the applied entries that every member holds or, without `should_retain`, all applied entries.
  // It keeps those after `max_index`.
  void compact_log(bool should_retain, uint64_t max_index = UINT64_MAX);
  // Until install_snapshot(), the replica has only its log. It takes no entries and asks for a snapshot. It
  // still answers handshakes and votes, and if it wins an election it replicates its log and hands over.
  void mark_state_machine_lost() { is_state_machine_lost_ = true; }
  // Returns whether a snapshot that the leader of `term` sent is still needed.
  bool can_install_snapshot(uint64_t term, Position position) const;
  // The state machine now holds the snapshot. It must be durable before the next log record is.
  void install_snapshot(SnapshotMetadata snapshot);

  // Ends this node's leadership of its term, if it has it.
  void step_down() {
    if (is_leader()) become_follower();
  }

  // The next seven functions are for leaders.
  // Returns the index of the new entry.
  uint64_t append_entry(ByteChain data, bool is_continued);
  Position append_digest_point();
  // Sends entries to all followers at once, until the commit of a later entry has selected new spares. Call
  // it when a commit is late.
  void reselect_spare_followers();
  // Returns a sequence number. Once get_confirmed_read_sequence() has reached it, this node is known to have
  // been the leader after this call.
  uint64_t request_read();
  uint64_t get_confirmed_read_sequence() const;
  std::vector<Member> list_members_needing_snapshot() const;
  std::vector<MetaNodeId> list_lagging_members() const;

  // See ReplicaHost.
  void confirm_log() {
    is_log_confirmed_ = true;
    is_suspended_ = false;
  }
  // A sole voter does not campaign until confirm_log() or force_sole_voter().
  void suspend_sole_voter();
  void start_incarnation();
  void override_recovery();
  void force_sole_voter();

  bool is_leader() const { return role_ == Role::kLeader; }
  // True for a leader that has stopped sending for lack of replies. It probably has a successor.
  bool is_cut_off() const { return is_leader() && count_silent_ticks() >= kElectionTicks; }
  // Do not append entries meanwhile.
  bool is_transferring_leadership() const { return transfer_target_.has_value(); }
  bool is_recovering() const { return restart_proof_ && !restart_proof_->get_vote_floor(); }
  // True if the other members or confirm_log() have shown that the log is not an old copy.
  bool is_log_current() const { return !superseding_member_ && (!restart_proof_ || is_log_confirmed_); }
  // The group has removed this replica, so its data can be deleted.
  bool is_removed() const { return is_removed_; }
  bool has_state() const { return log_.get_last_index() > 0; }
  bool is_state_machine_lost() const { return is_state_machine_lost_; }
  bool is_changing_members() const { return log_.get_latest_configuration_index() > commit_index_; }
  uint64_t get_term() const { return term_; }
  uint64_t get_commit_index() const { return commit_index_; }
  uint64_t get_durable_index() const { return durable_index_; }
  uint64_t get_applied_index() const { return applied_index_; }
  // A round is an entry or a confirmation of reads. On a leader, each round of an earlier term that has
  // reached a quorum, or ever will, began before this time. The error is that of the voters' clock rates.
  TimePoint get_last_round_time() const { return last_round_time_; }
  const Log& get_log() const { return log_; }
  // Returns the leader if it is this node or was heard from recently, or null.
  const Member* find_active_leader() const;
  std::vector<Member> list_awaited_members() const;
  // Present while this replica cannot elect a leader, because members have different histories.
  std::optional<HistoryConflict> find_history_conflict() const;

 private:
  enum class Role : uint8_t { kFollower, kCandidate, kLeader };

  static constexpr uint64_t kElectionTicks = 10;
  static constexpr uint64_t kElectionJitterTicks = 4;
  // A follower that heard from its leader within this time refuses pre-votes.
  static constexpr uint64_t kLeaderLeaseTicks = 8;
  // A leader without replies stops sending after kElectionTicks. Its last heartbeats advance the followers'
  // election timers by up to this much, so that the two timeouts overlap.
  static constexpr uint64_t kMaxElectionAdvanceTicks = 5;
  // A leader steps down after this time without replies from a quorum.
  static constexpr uint64_t kCheckQuorumTicks = 20;
  static constexpr uint64_t kTransferTimeoutTicks = 15;
  // How long the preferred leader must be healthy before it is handed the leadership.
  static constexpr uint64_t kTransferDelayTicks = 20;
  // How long a restart proof needs a log from every voter, even after an override.
  static constexpr uint64_t kAllVotersTicks = 20;
  static constexpr uint64_t kSpareSelectionTicks = 10;

  // The leader's view of another member.
  struct Follower {
    Member member;
    uint64_t nonce = 0;
    uint64_t next_index = 0;
    uint64_t durable_index = 0;
    uint64_t window_start_index = 0;  // The entries after it, up to next_index, are in flight.
    uint64_t read_sequence = 0;
    uint64_t admission_index = 0;  // The entry that ends its recovery, or zero.
    uint64_t healthy_index = 0;    // The commit index at the last tick.
    uint64_t silent_tick_count = 0;
    uint64_t healthy_tick_count = 0;
    bool is_recovering = false;
    bool is_slow = false;
    bool was_sent_admission = false;
    bool is_probing = false;  // No entries are sent until its log is known to match at next_index - 1.
    bool needs_snapshot = false;
    bool needs_heartbeat = true;
    bool is_spare = false;
  };

  // node.cc
  void send_message(const Member& receiver, Message message);
  void adopt_term(uint64_t term);
  bool conflicts_with_committed_log(Position position) const;
  void become_follower();
  bool is_vote_durable() const { return !has_unsaved_vote_ && !is_saving_vote_; }
  void raise_commit_index(uint64_t index);
  std::vector<Configuration> list_active_configurations() const;
  // Returns the voters of the active configurations, then the learners.
  std::vector<Member> list_other_members() const;
  // Returns the greatest value that a majority of each active configuration has reached.
  uint64_t get_quorum_value(absl::FunctionRef<uint64_t(MetaNodeId)> get_value) const;
  void receive_append(const Member& sender, Message message);
  void append_from_leader(uint64_t previous_index, std::vector<Entry> entries);
  uint64_t find_possible_match(uint64_t rejected_index) const;
  uint64_t get_acknowledged_index() const;
  Message make_append_reply() const;
  void receive_removal(const Message& message);

  // election.cc
  void reset_election_timer();
  void tick_election();
  bool can_campaign() const;
  bool can_vote_for(Position candidate_position) const;
  void record_unrestored_member(MetaNodeId member_id, Position position);
  // True if this replica is a restored backup that takes precedence over a log which ends at `position`.
  bool is_replaced_by_restore(Position position) const;
  bool has_quorum(const absl::btree_set<MetaNodeId>& member_ids) const;
  void send_to_other_members(const Message& message);
  void start_election();
  void count_votes();
  void receive_vote_request(const Member& sender, const Message& message);
  void receive_vote_reply(const Member& sender, const Message& message);

  // recovery.cc
  void tick_recovery();
  void send_handshakes();
  void receive_handshake(const Member& sender, const Message& message);
  void receive_handshake_reply(const Member& sender, Message message);
  void advance_restart_proof();
  void complete_recovery();

  // history.cc
  // Appends `configuration` with a new history id.
  void start_history(Configuration configuration);
  bool is_sole_voter() const;
  void describe_history(Message& message) const;
  // True if this replica has committed a history other than that of the sender.
  bool is_of_another_history(const Message& message) const;
  // Returns true if the message must be dropped.
  bool detect_sole_voter_conflict(const Member& sender, const Message& message);

  // sole_voter.cc. These two return true if the message must be dropped.
  bool detect_superseded_sender(const Member& sender, Message& message);
  bool detect_superseded_log(const Member& sender, const Message& message);

  // leader.cc
  void become_leader();
  void tick_leader();
  // Returns the ticks since a quorum was last heard from.
  uint64_t count_silent_ticks() const;
  void update_followers();
  uint64_t get_follower_quorum_value(uint64_t own_value,
                                     absl::FunctionRef<uint64_t(const Follower&)> get_value) const;
  void receive_append_reply(const Member& sender, const Message& message);
  void track_recovery(Follower& follower, const Message& message);
  void handle_rejection(Follower& follower, const Message& message);
  void advance_commit_index();
  void commit_entries(uint64_t last_index);
  void select_spare_followers();
  bool should_defer_entries(const Follower& follower) const;
  void send_appends(Follower& follower, uint64_t silent_tick_count);

  // membership.cc
  bool can_shrink_to(const Configuration& desired);
  void replace_lagging_voters(Configuration& configuration, const Configuration& desired) const;
  void append_configuration(Configuration configuration);
  bool is_caught_up(MetaNodeId member_id) const;
  void tick_transfer();
  void continue_transfer();
  void notify_if_removed(const Member& member);

  NodeOptions options_;
  std::minstd_rand random_;
  Log log_;
  Role role_ = Role::kFollower;
  uint64_t term_ = 0;
  MetaNodeId voted_for_{};
  uint64_t commit_index_ = 0;
  uint64_t applied_index_ = 0;
  uint64_t retained_index_ = 0;
  bool is_removed_ = false;
  bool is_slow_ = false;
  bool is_state_machine_lost_ = false;
  // When this replica, or one that has voted for it, last took part in a round. An earlier run may have done
  // so just before this one started.
  TimePoint last_round_time_ = options_.get_time();
  std::vector<OutgoingMessage> outbox_;
  std::vector<OutgoingMessage> held_messages_;

  uint64_t durable_index_ = 0;
  uint64_t pending_index_ = 0;     // The value of durable_index_ after the next confirm_saved().
  uint64_t submitted_index_ = 0;   // The next log record starts after it.
  bool has_unsaved_vote_ = false;  // Or term.
  bool is_saving_vote_ = false;
  bool has_unsaved_configuration_ = false;

  // Followers and candidates.
  std::optional<Member> leader_;
  uint64_t matched_index_ = 0;
  uint64_t acknowledged_index_ = 0;
  uint64_t leader_read_sequence_ = 0;
  bool needs_append_reply_ = false;
  uint64_t election_tick_count_ = 0;
  uint64_t election_timeout_ticks_ = 0;
  uint64_t failed_election_count_ = 0;
  absl::btree_set<MetaNodeId> pre_votes_;
  absl::btree_set<MetaNodeId> votes_;

  // Present until the log is known to hold every entry that an earlier run acknowledged.
  std::optional<RestartProof> restart_proof_;
  uint64_t fence_term_ = 0;  // No vote is cast in this term or an earlier one.
  uint64_t recovery_tick_count_ = 0;
  uint64_t leader_report_tick_count_ = 0;  // Counts down after a member has reported a leader.
  bool is_recovery_overridden_ = false;
  // While this replica is a restored backup: the members that have shown a log with entries.
  absl::btree_set<MetaNodeId> unrestored_member_ids_;
  bool is_log_confirmed_ = false;
  // The senders of requests since the last handshakes. A member that this log lacks may have a newer log.
  std::vector<Member> recent_senders_;

  // Counts down after detect_sole_voter_conflict() has found one.
  uint64_t conflict_tick_count_ = 0;
  MetaNodeId conflicting_member_id_{};
  // It has proved that the disk of this sole voter is old.
  std::optional<Member> superseding_member_;
  bool is_suspended_ = false;  // See suspend_sole_voter().

  // Leaders.
  absl::btree_map<MetaNodeId, Follower> followers_;
  uint64_t term_start_index_ = 0;
  // Once this entry is committed, a majority durably knows that the configuration is committed, so no
  // election needs a removed member.
  uint64_t configuration_barrier_index_ = 0;
  uint64_t spare_selection_index_ = 0;  // The entry whose commit selects the spare followers, or zero.
  uint64_t spare_tick_count_ = 0;
  uint64_t last_index_at_tick_ = 0;
  uint64_t read_sequence_ = 0;
  bool has_read_request_ = false;
  std::optional<MetaNodeId> transfer_target_;
  uint64_t transfer_tick_count_ = 0;
  uint64_t shrink_epoch_ = 0;       // Of the last desired configuration with fewer voters.
  uint64_t shrink_tick_count_ = 0;  // Since that was first desired.
};

}  // namespace ridge::raft
