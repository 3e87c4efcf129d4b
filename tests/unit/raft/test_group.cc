#include "unit/raft/test_group.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace ridge::raft {
namespace {

// Each call is later than the one before.
TimePoint advance_time() {
  static TimePoint time;
  return time += Duration(1);
}

}  // namespace

TestGroup::TestGroup(uint32_t voter_count, uint32_t node_count, uint64_t seed) : random_(seed) {
  for (uint32_t number = 1; number <= voter_count; ++number) desired.voters.push_back(make_member(number));
  for (uint32_t number = 1; number <= node_count; ++number) {
    hosts_[number].disk = number <= voter_count ? Disk{{{1, 1}, desired}, {.previous = {1, 1}}} : Disk{};
    restart_node(number);
  }
}

uint32_t TestGroup::find_leader() {
  uint32_t leader = 0;
  for (const auto& [number, host] : hosts_) {
    if (host.node->is_leader() && (leader == 0 || host.node->get_term() > get_node(leader).get_term())) {
      leader = number;
    }
  }
  return leader;
}

std::string TestGroup::describe_nodes() const {
  const auto describe_members = [](const std::vector<Member>& members) {
    std::string text;
    for (const Member& member : members) text += fmt::format(" {}", member.id);
    return text;
  };
  std::string text;
  for (const auto& [number, host] : hosts_) {
    const Node& node = *host.node;
    text += fmt::format(
        "node {}: term {}, last {}/{}, commit {}, voters{}, changing {}, recovering {}, awaits{}\n", number,
        node.get_term(), node.get_log().get_last_position().term, node.get_log().get_last_index(),
        node.get_commit_index(), describe_members(node.get_log().get_latest_configuration().voters),
        node.is_changing_members(), node.is_recovering(), describe_members(node.list_awaited_members()));
  }
  return text;
}

void TestGroup::restart_node(uint32_t number) {
  Host& host = hosts_.at(number);
  host.pending_write.reset();
  host.reads.clear();
  const NodeOptions options{.self = make_member(number),
                            .nonce = random_() | 1,
                            .max_message_bytes = 5 * sizeof(Entry) / 2,
                            .max_in_flight_bytes = 7 * sizeof(Entry),
                            .get_time = advance_time};
  host.node = std::make_unique<Node>(options, host.disk.snapshot, host.disk.log);
  process_node(number);
}

void TestGroup::tick_node(uint32_t number) {
  get_node(number).tick();
  get_node(number).change_members(desired);
  process_node(number);
}

void TestGroup::advance_disk(uint32_t number) {
  Host& host = hosts_.at(number);
  if (!host.pending_write) {
    if (host.node->has_unsaved_state()) host.pending_write = host.node->take_log_record(false);
    return;
  }
  LogRecord record = *std::exchange(host.pending_write, std::nullopt);
  LogRecord& log = host.disk.log;
  // Otherwise a snapshot has replaced the log since the write began.
  if (record.previous.index >= log.previous.index) {
    ASSERT_LE(record.previous.index - log.previous.index, log.entries.size());
    log.entries.resize(record.previous.index - log.previous.index);
    std::ranges::move(record.entries, std::back_inserter(log.entries));
  }
  log = {record.term, record.voted_for, record.commit_index, log.previous, std::move(log.entries)};
  host.node->confirm_saved();
  process_node(number);
}

void TestGroup::deliver_packet(Packet packet) {
  const uint32_t number = to_integer(packet.receiver_id);
  get_node(number).receive_message({packet.sender_id, {}}, std::move(packet.message));
  process_node(number);
}

void TestGroup::propose_entry(uint32_t number) {
  Node& node = get_node(number);
  if (!node.is_leader() || node.is_transferring_leadership()) return;
  node.append_entry({}, false);
  process_node(number);
}

void TestGroup::start_read(uint32_t number) {
  Node& node = get_node(number);
  if (!node.is_leader() || node.get_log().get_position(node.get_commit_index()).term != node.get_term())
    return;
  const bool is_stale = node.get_commit_index() < committed_terms_.rbegin()->first;
  hosts_.at(number).reads.push_back({node.get_term(), node.request_read(), is_stale, advance_time()});
  process_node(number);
}

void TestGroup::send_snapshots(uint32_t number) {
  const Node& leader = get_node(number);
  const SnapshotMetadata snapshot{leader.get_log().get_position(leader.get_applied_index()),
                                  leader.get_log().get_configuration_at(leader.get_applied_index())};
  for (const Member& member : leader.list_members_needing_snapshot()) {
    Host& host = hosts_.at(to_integer(member.id));
    if (host.pending_write || !host.node->can_install_snapshot(leader.get_term(), snapshot.position))
      continue;
    host.node->install_snapshot(snapshot);
    host.disk = {snapshot, {host.disk.log.term, host.disk.log.voted_for, 0, snapshot.position}};
    process_node(to_integer(member.id));
  }
}

void TestGroup::run_ticks(int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    for (int round = 0; round < 12; ++round) {
      for (const auto& [number, host] : hosts_) {
        if (paused_nodes.contains(number)) continue;
        if (round == static_cast<int>(number)) tick_node(number);
        if (!stalled_disks.contains(number)) advance_disk(number);
        send_snapshots(number);
      }
      for (Packet& packet : std::exchange(packets, {})) {
        const uint32_t receiver = to_integer(packet.receiver_id);
        if (paused_nodes.contains(receiver) || is_link_blocked(to_integer(packet.sender_id), receiver))
          continue;
        deliver_packet(std::move(packet));
      }
    }
  }
}

void TestGroup::process_node(uint32_t number) {
  Node& node = get_node(number);
  if (node.is_removed()) {
    get_disk(number) = {};
    restart_node(number);
    return;
  }
  std::vector<OutgoingMessage> messages;
  node.take_messages(messages);
  for (auto& [receiver, message] : messages) {
    packets.push_back({MetaNodeId{number}, receiver.id, std::move(message)});
  }
  check_node(number);
  node.set_applied_index(node.get_commit_index());
  node.compact_log(random_() % 64 != 0);
}

void TestGroup::check_node(uint32_t number) {
  const Node& node = get_node(number);
  if (node.is_leader()) {
    ASSERT_EQ(leaders_by_term_.try_emplace(node.get_term(), number).first->second, number)
        << "two leaders in term " << node.get_term();
    if (last_round_times_.try_emplace(node.get_term(), node.get_last_round_time()).second)
      check_round_times();
  }
  for (uint64_t index = node.get_applied_index(); index <= node.get_commit_index(); ++index) {
    const uint64_t term = node.get_log().get_position(index).term;
    ASSERT_EQ(committed_terms_.try_emplace(index, term).first->second, term)
        << "node " << number << " commits a different entry at index " << index;
  }
  std::erase_if(hosts_.at(number).reads, [&](const Read& read) {
    if (!node.is_leader() || node.get_term() != read.term) return true;
    if (node.get_confirmed_read_sequence() < read.sequence) return false;
    EXPECT_FALSE(read.is_stale) << "node " << number << " confirms a stale read";
    ++confirmed_read_count;
    last_read_times_[read.term] = read.start_time;
    check_round_times();
    return true;
  });
}

void TestGroup::check_round_times() const {
  for (const auto& [term, read_time] : last_read_times_) {
    for (auto entry = last_round_times_.upper_bound(term); entry != last_round_times_.end(); ++entry)
      ASSERT_LT(read_time, entry->second)
          << "the leader of term " << entry->first << " misses a read of term " << term;
  }
}

}  // namespace ridge::raft
