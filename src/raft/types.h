#pragma once

// The values that Raft stores and sends. They are structs for base/codec.h: append fields only.

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/units.h"
#include "runtime/network.h"

namespace ridge::raft {

struct Member {
  MetaNodeId id{};
  Address address;  // Of the node's thread that runs the group.

  bool operator==(const Member&) const = default;
};

struct Configuration {
  std::vector<Member> voters;  // The first is the preferred leader.
  std::vector<Member> learners;
  uint64_t epoch = 0;  // Of the desired member list that it was derived from.
  // The first terms of the last restore and of each sole-voter override since. See raft/incarnation.h.
  std::vector<uint64_t> history_ids;

  uint64_t get_history_id() const { return history_ids.empty() ? 0 : history_ids.back(); }

  bool operator==(const Configuration&) const = default;
};

// Of two logs, the one with the greater last position is more up to date.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

// An entry with neither data nor a configuration is a no-op.
struct Entry {
  uint64_t term = 0;
  ByteChain data;
  // The entry takes effect only together with the next one, and only if that has the same term.
  bool is_continued = false;
  std::optional<Configuration> configuration;
  // Each replica computes the digest of its state machine as of this entry.
  bool is_digest_point = false;
};

// Describes a copy of the state machine.
struct SnapshotMetadata {
  Position position;  // Of the last entry that the copy includes.
  Configuration configuration;
};

// One change of a replica's durable state. It replaces every entry after `previous` with `entries`. If the
// log does not hold `previous`, it replaces the whole log.
struct LogRecord {
  uint64_t term = 0;
  MetaNodeId voted_for{};
  uint64_t commit_index = 0;  // A lower bound.
  Position previous;
  std::vector<Entry> entries;
  // In effect at `previous`. Every record that can replace the whole log has it.
  std::optional<Configuration> previous_configuration;
};

enum class MessageType : uint8_t {
  kAppend = 1,  // Without entries, it is a heartbeat.
  kAppendReply,
  kPreVote,
  kPreVoteReply,
  kVote,
  kVoteReply,
  kCampaignNow,  // Transfers leadership to the receiver.
  kHandshake,    // Asks for the receiver's term and log position.
  kHandshakeReply,
  kRemoved,  // The receiver is not in the committed configuration.
};

// Any message may be lost, delayed, duplicated or reordered.
struct Message {
  MessageType type{};
  uint64_t term = 0;  // The sender's current term, also in a pre-vote.
  // kAppend: the entry before `entries`. kAppendReply: the rejected position. kRemoved: the sender's last
  // committed entry. Otherwise the sender's last entry.
  Position position;
  std::vector<Entry> entries;
  uint64_t commit_index = 0;    // kAppend.
  uint64_t retained_index = 0;  // kAppend: every member holds the entries up to this one.
  uint64_t read_sequence = 0;   // kAppend, and echoed by kAppendReply.
  // Identifies one run of a replica. kAppendReply and kHandshake: the sender's. kHandshakeReply: the
  // receiver's. kAppend: the receiver's, once it has completed its recovery.
  uint64_t nonce = 0;
  bool is_accepted = false;    // kAppendReply, kPreVoteReply and kVoteReply.
  bool is_recovering = false;  // kAppendReply: the reply must not count towards a quorum.
  // kAppendReply: the last entry known to match the leader's, or after a rejection the last one that may.
  uint64_t matched_index = 0;
  uint64_t durable_index = 0;  // kAppendReply: the last matching entry that is durable.
  MetaNodeId leader_id{};      // kHandshakeReply: the leader that the sender has heard from recently.
  // kHandshakeReply: the latest configuration, preceded by the one before it if it may be uncommitted.
  // Empty if the sender has lost its log. `position` is then that of the node which has its address now.
  // kHandshake has them too, so that a node without a replica knows whether it should have one.
  std::vector<Configuration> configurations;
  bool is_slow = false;                // kAppendReply: see Node::set_slow().
  bool is_state_machine_lost = false;  // kAppendReply: see Node::mark_state_machine_lost().
  uint64_t term_start_index = 0;       // kAppend: the first entry of the leader's term.
  bool is_log_current = false;         // kHandshakeReply: see Node::is_log_current().
  uint64_t history_id = 0;             // Of the sender's latest configuration.
  bool is_from_sole_voter = false;
  std::vector<uint64_t> sole_voter_history_ids;
  Duration round_age{};              // kVoteReply: the time since the sender's Node::get_last_round_time().
  uint64_t election_tick_count = 0;  // kAppend: the value at which the receiver's election timer restarts.
};

}  // namespace ridge::raft
