// Random schedules in which messages are lost, duplicated and delayed across restarts, which TCP cannot do.
// RIDGE_SEED selects the first seed, and RIDGE_SEED_COUNT how many run.

#include <gtest/gtest.h>

#include "support/seeds.h"
#include "unit/raft/test_group.h"

namespace ridge::raft {
namespace {

class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed)
      : random_(seed),
        voter_count_(seed % 2 == 0 ? 3 : 5),
        should_change_members_(seed % 3 == 0),
        node_count_(voter_count_ + (should_change_members_ ? 2 : 0)),
        group_(voter_count_, node_count_, seed) {
    for (uint32_t number = 1; number <= node_count_; ++number) disk_images_[number] = group_.get_disk(number);
  }

  void run_faults(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      if (draw_index(600) == 0) inject_fault();
      const uint32_t number = 1 + draw_index(node_count_);
      const uint64_t action = draw_index(100);
      if (action < 60)
        deliver_packet();
      else if (action < 84)
        group_.advance_disk(number);
      else if (action < 90)
        group_.tick_node(number);
      else if (action < 94)
        group_.propose_entry(number);
      else if (action < 98)
        group_.start_read(number);
      else
        group_.send_snapshots(number);
    }
  }

  void expect_convergence() {
    group_.run_ticks(300);
    const uint32_t leader = group_.find_leader();
    ASSERT_EQ(MetaNodeId{leader}, group_.desired.voters.front().id) << group_.describe_nodes();
    for (uint32_t number = 1; number <= node_count_; ++number) {
      const bool is_voter = find_member(group_.desired.voters, MetaNodeId{number}) != nullptr;
      EXPECT_EQ(group_.get_node(number).get_commit_index(),
                is_voter ? group_.get_node(leader).get_log().get_last_index() : 0);
      EXPECT_EQ(group_.get_node(number).is_recovering(), !is_voter);
    }
  }

  uint64_t get_committed_count() const { return group_.get_committed_count(); }

 private:
  uint64_t draw_index(uint64_t count) { return random_() % count; }

  void deliver_packet() {
    // Held packets are released at any later time.
    std::vector<TestGroup::Packet>& queue = draw_index(40) == 0 ? held_packets_ : group_.packets;
    if (queue.empty()) return;
    const auto position = queue.begin() + static_cast<ptrdiff_t>(draw_index(queue.size()));
    TestGroup::Packet packet = *position;
    if (draw_index(50) != 0) queue.erase(position);
    const bool is_blocked =
        blocked_links_[to_integer(packet.sender_id)] >> to_integer(packet.receiver_id) & 1;
    if (!is_blocked && draw_index(50) != 0)
      group_.deliver_packet(std::move(packet));
    else if (draw_index(4) == 0)
      held_packets_.push_back(std::move(packet));
  }

  void inject_fault() {
    const uint32_t number = 1 + draw_index(node_count_);
    switch (draw_index(10)) {
      case 0:
        return group_.restart_node(number);
      case 1:
        disk_images_[number] = group_.get_disk(number);
        return;
      case 2:
      case 3:
        return restore_old_disk(number);
      case 4:
        for (uint64_t& receivers : blocked_links_) receivers = random_() & random_();
        return;
      case 5:
        for (uint64_t& receivers : blocked_links_) receivers = uint64_t{1} << number;
        blocked_links_[number] = UINT64_MAX;
        return;
      case 6:
        return change_desired_members();
      default:
        blocked_links_ = {};
    }
  }

  // A minority of the disks is old at a time. One is current again once it holds an entry committed since.
  void restore_old_disk(uint32_t number) {
    absl::erase_if(rollback_commit_counts_, [&](const auto& entry) {
      return group_.get_disk(entry.first).log.commit_index > entry.second + 50;
    });
    const size_t max_old_disk_count = should_change_members_ ? 1 : voter_count_ / 2;
    if (!rollback_commit_counts_.contains(number) && rollback_commit_counts_.size() == max_old_disk_count)
      return;
    // A group cannot restart without a member whose disk does not know the group.
    if (disk_images_[number].snapshot.position.index == 0) return;
    rollback_commit_counts_[number] = group_.get_committed_count();
    group_.get_disk(number) = disk_images_[number];
    group_.restart_node(number);
  }

  void change_desired_members() {
    if (!should_change_members_) return;
    std::vector<Member> members;
    for (uint32_t number = 1; number <= node_count_; ++number)
      members.push_back(TestGroup::make_member(number));
    std::ranges::shuffle(members, random_);
    members.resize(3 + draw_index(voter_count_ - 2));
    group_.desired = {.voters = std::move(members), .epoch = group_.desired.epoch + 1};
  }

  std::mt19937_64 random_;
  uint32_t voter_count_;
  bool should_change_members_;
  uint32_t node_count_;
  TestGroup group_;
  std::vector<TestGroup::Packet> held_packets_;
  std::array<uint64_t, 8> blocked_links_{};  // For each sender, a bit for each receiver.
  absl::btree_map<uint32_t, TestGroup::Disk> disk_images_;
  absl::btree_map<uint32_t, uint64_t> rollback_commit_counts_;  // By node with an old disk.
};

TEST(RaftRandomSchedule, StaysSafeAndConverges) {
  uint64_t committed_count = 0;
  const std::vector<uint64_t> seeds = list_test_seeds(200);
  for (const uint64_t seed : seeds) {
    RandomSchedule schedule(seed);
    schedule.run_faults(60'000);
    committed_count += schedule.get_committed_count();
    schedule.expect_convergence();
    ASSERT_FALSE(HasFailure()) << "RIDGE_SEED=" << seed;
  }
  EXPECT_GT(committed_count / seeds.size(), 20) << "the faults leave too little progress to check";
}

}  // namespace
}  // namespace ridge::raft
