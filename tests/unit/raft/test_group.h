#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <random>

#include "raft/node.h"

namespace ridge::raft {

// Raft nodes with in-memory disks and a network that the test drives message by message. After every event it
// checks that each term has one leader, that all nodes commit the same entries, and that a confirmed read
// covers every entry that was committed before it began. No confirmed read may have begun after the last
// round time of a later leader.
class TestGroup {
 public:
  struct Disk {
    SnapshotMetadata snapshot;
    LogRecord log;
  };

  struct Packet {
    MetaNodeId sender_id{};
    MetaNodeId receiver_id{};
    Message message;
  };

  // Nodes are numbered from 1. The first `voter_count` are formatted as voters, and the others are empty.
  TestGroup(uint32_t voter_count, uint32_t node_count, uint64_t seed);

  static Member make_member(uint32_t number) { return {MetaNodeId{number}, {}}; }

  Node& get_node(uint32_t number) { return *hosts_.at(number).node; }
  Disk& get_disk(uint32_t number) { return hosts_.at(number).disk; }
  // Returns the number of the leader with the highest term, or zero.
  uint32_t find_leader();
  std::string describe_nodes() const;
  uint64_t get_committed_count() const { return committed_terms_.size(); }

  // Loses the node's memory and its pending write.
  void restart_node(uint32_t number);
  void tick_node(uint32_t number);
  // Starts a write, or finishes the pending one.
  void advance_disk(uint32_t number);
  void deliver_packet(Packet packet);
  // These three do nothing unless the node leads.
  void propose_entry(uint32_t number);
  void start_read(uint32_t number);
  void send_snapshots(uint32_t number);

  // Runs every node that is not paused, without faults other than `is_link_blocked`.
  void run_ticks(int tick_count);

  std::vector<Packet> packets;
  Configuration desired;
  absl::btree_set<uint32_t> paused_nodes;
  absl::btree_set<uint32_t> stalled_disks;
  std::function<bool(uint32_t sender, uint32_t receiver)> is_link_blocked = [](uint32_t, uint32_t) {
    return false;
  };
  uint64_t confirmed_read_count = 0;

 private:
  struct Read {
    uint64_t term = 0;
    uint64_t sequence = 0;
    bool is_stale = false;
    TimePoint start_time;
  };

  struct Host {
    Disk disk;
    std::unique_ptr<Node> node;
    std::optional<LogRecord> pending_write;
    std::vector<Read> reads;
  };

  void process_node(uint32_t number);
  void check_node(uint32_t number);
  void check_round_times() const;

  std::mt19937_64 random_;
  absl::btree_map<uint32_t, Host> hosts_;
  absl::btree_map<uint64_t, uint32_t> leaders_by_term_;
  absl::btree_map<uint64_t, TimePoint> last_round_times_;  // Of the leaders, by term.
  absl::btree_map<uint64_t, TimePoint> last_read_times_;   // When the last confirmed read began, by term.
  absl::btree_map<uint64_t, uint64_t> committed_terms_;    // By index.
};

}  // namespace ridge::raft
