#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/raft/test_group.h"

namespace ridge::raft {
namespace {

using testing::ElementsAre;

TestGroup start_group(uint32_t voter_count, uint32_t spare_count = 0) {
  TestGroup group(voter_count, voter_count + spare_count, 1);
  group.run_ticks(5);
  EXPECT_EQ(group.find_leader(), 1);
  return group;
}

// Returns the index of the entry.
uint64_t commit_entry(TestGroup& group) {
  const uint32_t leader = group.find_leader();
  group.propose_entry(leader);
  group.run_ticks(1);
  EXPECT_EQ(group.get_node(leader).get_commit_index(), group.get_node(leader).get_log().get_last_index());
  return group.get_node(leader).get_commit_index();
}

TEST(RaftNode, SoleVoterCommitsAndReads) {
  TestGroup group = start_group(1);
  commit_entry(group);
  group.start_read(1);
  EXPECT_EQ(group.confirmed_read_count, 1);
}

TEST(RaftNode, ReplacesPausedLeaderWithinSixteenTicks) {
  TestGroup group = start_group(5);
  group.paused_nodes = {1};
  group.run_ticks(16);
  EXPECT_GT(group.find_leader(), 1);
}

TEST(RaftNode, StalledDisksCauseNoElectionAndDelayNoRead) {
  TestGroup group = start_group(3);
  const uint64_t term = group.get_node(1).get_term();
  group.stalled_disks = {1, 2, 3};
  group.propose_entry(1);
  group.run_ticks(100);
  group.start_read(1);
  group.run_ticks(1);
  EXPECT_EQ(group.confirmed_read_count, 1);
  EXPECT_TRUE(group.get_node(1).is_leader());
  EXPECT_EQ(group.get_node(2).get_term(), term);
  EXPECT_LT(group.get_node(1).get_commit_index(), group.get_node(1).get_log().get_last_index());
}

TEST(RaftNode, FollowersCommitWithoutTheLeadersDisk) {
  TestGroup group = start_group(3);
  group.stalled_disks = {1};
  commit_entry(group);
}

TEST(RaftNode, SpareFollowersGetEntriesAtTheNextTickOrOnRequest) {
  TestGroup group = start_group(5);
  Node& leader = group.get_node(1);
  leader.reselect_spare_followers();
  commit_entry(group);
  const auto count_appends = [&] {
    return std::ranges::count_if(std::exchange(group.packets, {}),
                                 [](const auto& packet) { return !packet.message.entries.empty(); });
  };
  group.propose_entry(1);
  EXPECT_EQ(count_appends(), 2);
  group.propose_entry(1);
  EXPECT_EQ(count_appends(), 2);
  group.tick_node(1);
  EXPECT_EQ(count_appends(), 2);
  leader.reselect_spare_followers();
  group.propose_entry(1);
  EXPECT_EQ(count_appends(), 4);
}

TEST(RaftNode, CompactionKeepsTheEntriesThatASpareFollowerLacks) {
  TestGroup group = start_group(3);
  Node& leader = group.get_node(1);
  leader.reselect_spare_followers();
  const uint64_t sent_index = commit_entry(group);
  group.propose_entry(1);
  for (int round = 0; round < 4; ++round) {
    for (const uint32_t number : {1, 2, 3}) group.advance_disk(number);
    for (auto& packet : std::exchange(group.packets, {})) group.deliver_packet(std::move(packet));
  }
  ASSERT_EQ(leader.get_applied_index(), sent_index + 1);
  leader.compact_log(false);
  EXPECT_EQ(leader.get_log().get_base().index, sent_index);
}

TEST(RaftNode, IsolatedFollowerDoesNotDeposeLeader) {
  TestGroup group = start_group(3);
  const uint64_t term = group.get_node(1).get_term();
  group.is_link_blocked = [](uint32_t, uint32_t receiver) { return receiver == 3; };
  group.run_ticks(100);
  group.is_link_blocked = [](uint32_t, uint32_t) { return false; };
  group.run_ticks(5);
  EXPECT_EQ(group.get_node(3).get_term(), term);
}

TEST(RaftNode, LeaderThatHearsNobodyStepsDown) {
  TestGroup group = start_group(3);
  group.is_link_blocked = [](uint32_t, uint32_t receiver) { return receiver == 1; };
  group.run_ticks(40);
  EXPECT_FALSE(group.get_node(1).is_leader());
  EXPECT_GT(group.find_leader(), 1);
}

TEST(RaftNode, ReplacesLeaderThatHearsNobodyWithinEighteenTicks) {
  TestGroup group = start_group(5);
  group.is_link_blocked = [](uint32_t, uint32_t receiver) { return receiver == 1; };
  group.run_ticks(18);
  EXPECT_GT(group.find_leader(), 1);
}

TEST(RaftNode, RepliesThatAreNineTicksLateCauseNoElection) {
  TestGroup group = start_group(5);
  const uint64_t term = group.get_node(1).get_term();
  for (int count = 0; count < 20; ++count) {
    group.is_link_blocked = [](uint32_t, uint32_t receiver) { return receiver == 1; };
    group.run_ticks(8);
    group.is_link_blocked = [](uint32_t, uint32_t) { return false; };
    group.run_ticks(2);
  }
  EXPECT_EQ(group.find_leader(), 1);
  EXPECT_EQ(group.get_node(1).get_term(), term);
}

TEST(RaftNode, RestartedFollowerIsReadmittedWithoutElection) {
  TestGroup group = start_group(3);
  const uint64_t term = group.get_node(1).get_term();
  const TestGroup::Disk old_disk = group.get_disk(3);
  const uint64_t index = commit_entry(group);
  group.get_disk(3) = old_disk;
  group.restart_node(3);
  EXPECT_TRUE(group.get_node(3).is_recovering());
  group.run_ticks(3);
  EXPECT_FALSE(group.get_node(3).is_recovering());
  EXPECT_GT(group.get_node(3).get_commit_index(), index);
  EXPECT_EQ(group.get_node(3).get_term(), term);
}

// Nodes 1 and 2 commit an entry without node 3. Then node 1 stops, and node 2 restarts from an old disk.
TestGroup lose_entry_on_old_disk() {
  TestGroup group = start_group(3);
  const TestGroup::Disk old_disk = group.get_disk(2);
  group.paused_nodes = {3};
  commit_entry(group);
  group.paused_nodes = {1};
  group.get_disk(2) = old_disk;
  group.restart_node(2);
  group.run_ticks(100);
  return group;
}

TEST(RaftNode, OldDiskWaitsForTheMemberThatHoldsTheEntry) {
  TestGroup group = lose_entry_on_old_disk();
  EXPECT_FALSE(group.get_node(2).is_leader() || group.get_node(3).is_leader());
  EXPECT_THAT(group.get_node(2).list_awaited_members(), ElementsAre(TestGroup::make_member(1)));
  group.paused_nodes = {};
  group.restart_node(1);
  group.run_ticks(30);
  commit_entry(group);
}

TEST(RaftNode, CheckerReportsTheEntryThatAnOverrideLoses) {
  TestGroup group = lose_entry_on_old_disk();
  group.get_node(2).override_recovery();
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    group.run_ticks(60);
  }
  ASSERT_GT(failures.size(), 0);
  EXPECT_THAT(failures.GetTestPartResult(0).message(), testing::HasSubstr("commits a different entry"));
}

TEST(RaftNode, RestartedVotersLearnOfAMemberThatTheirLogsLack) {
  TestGroup group = start_group(3, 1);
  const TestGroup::Disk old_disk = group.get_disk(2);
  group.paused_nodes = {3};
  group.desired.voters[0] = TestGroup::make_member(4);
  group.run_ticks(60);
  ASSERT_FALSE(group.get_node(1).has_state());
  const uint64_t index = commit_entry(group);
  group.paused_nodes = {2, 3};
  group.run_ticks(30);
  ASSERT_EQ(group.find_leader(), 0);
  group.get_disk(2) = old_disk;
  for (const uint32_t number : {2, 3}) group.restart_node(number);
  group.packets.clear();
  group.paused_nodes = {};
  group.run_ticks(60);
  ASSERT_NE(group.find_leader(), 0);
  EXPECT_GT(commit_entry(group), index);
}

TEST(RaftNode, LeaderLearnsTheCommitIndexFromAReplicaWithoutAStateMachine) {
  TestGroup group = start_group(3);
  const uint64_t index = commit_entry(group);
  TestGroup::Disk& disk = group.get_disk(2);
  disk.snapshot.position = disk.log.previous = group.get_node(2).get_log().get_last_position();
  disk.log.entries.clear();
  for (const uint32_t number : {1, 2, 3}) group.restart_node(number);
  group.get_node(2).mark_state_machine_lost();
  // Node 3 restarts again before the new leader has committed an entry, so it cannot be readmitted without
  // node 2.
  group.is_link_blocked = [&](uint32_t, uint32_t receiver) {
    return receiver == 3 && group.find_leader() != 0;
  };
  for (int count = 0; count < 30 && group.find_leader() == 0; ++count) group.run_ticks(1);
  ASSERT_EQ(group.find_leader(), 1);
  group.restart_node(3);
  group.is_link_blocked = [](uint32_t, uint32_t) { return false; };
  group.run_ticks(60);
  ASSERT_FALSE(group.get_node(2).is_state_machine_lost());
  EXPECT_GT(commit_entry(group), index);
}

TEST(RaftNode, DeadLearnerDoesNotDelayThePromotionOfAnother) {
  TestGroup group = start_group(5, 2);
  group.paused_nodes = {4, 5, 7};
  group.desired.voters[3] = TestGroup::make_member(6);
  group.desired.voters[4] = TestGroup::make_member(7);
  group.run_ticks(60);
  const uint64_t index = commit_entry(group);
  group.paused_nodes.insert(1);
  group.run_ticks(60);
  ASSERT_NE(group.find_leader(), 0);
  EXPECT_GT(commit_entry(group), index);
}

TEST(RaftNode, TwoOldDisksOfFiveWaitForTheMemberThatHoldsTheEntry) {
  TestGroup group = start_group(5);
  const std::array old_disks{group.get_disk(2), group.get_disk(3)};
  group.paused_nodes = {4, 5};
  const uint64_t index = commit_entry(group);
  for (const uint32_t number : {2, 3}) {
    group.get_disk(number) = old_disks.at(number - 2);
    group.restart_node(number);
  }
  group.packets.clear();
  group.paused_nodes = {1};
  group.run_ticks(100);
  EXPECT_THAT(group.get_node(2).list_awaited_members(), ElementsAre(TestGroup::make_member(1)));
  group.paused_nodes = {};
  group.run_ticks(60);
  EXPECT_GT(commit_entry(group), index);
}

TEST(RaftNode, FiveVotersSurviveOneLossBesideOneRestartAndThenASecondLoss) {
  TestGroup group = start_group(5);
  group.paused_nodes = {1};
  group.restart_node(2);
  group.run_ticks(50);
  EXPECT_FALSE(group.get_node(2).is_recovering());
  group.paused_nodes = {1, 3};
  group.run_ticks(50);
  commit_entry(group);
}

TEST(RaftNode, FullRestartOfFiveNeedsAllVotersOrAnOverride) {
  for (const uint32_t missing_count : {0, 1, 2}) {
    TestGroup group = start_group(5);
    commit_entry(group);
    for (uint32_t number = 1; number <= 5; ++number) group.restart_node(number);
    for (uint32_t number = 1; number <= missing_count; ++number) group.paused_nodes.insert(number);
    group.packets.clear();
    group.run_ticks(50);
    EXPECT_EQ(group.find_leader() != 0, missing_count == 0);
    for (uint32_t number = missing_count + 1; number <= 5; ++number)
      group.get_node(number).override_recovery();
    group.run_ticks(50);
    commit_entry(group);
  }
}

TEST(RaftNode, SilentVoterIsOmittedOnlyIfFourOfFiveLogsAreConfirmed) {
  for (const uint32_t voter_count : {3, 5}) {
    TestGroup group = start_group(voter_count);
    const uint64_t index = commit_entry(group);
    for (uint32_t number = 1; number <= voter_count; ++number) group.restart_node(number);
    group.paused_nodes = {1};
    group.packets.clear();
    for (uint32_t number = 2; number <= voter_count; ++number) {
      EXPECT_EQ(group.find_leader(), 0);
      group.get_node(number).confirm_log();
      group.run_ticks(50);
    }
    if (voter_count == 5)
      EXPECT_GT(commit_entry(group), index);
    else
      EXPECT_EQ(group.find_leader(), 0);
  }
}

TEST(RaftNode, LongestLogOfAVoterThatFallsSilentDoesNotRemainTheVoteFloor) {
  TestGroup group = start_group(5);
  group.is_link_blocked = [](uint32_t, uint32_t) { return true; };
  group.propose_entry(1);
  group.run_ticks(1);
  for (uint32_t number = 1; number <= 5; ++number) group.restart_node(number);
  group.packets.clear();
  // Node 1 answers handshakes, but never campaigns.
  for (int round = 0; round < 200 && group.get_node(2).is_recovering(); ++round) {
    for (uint32_t number = 1; number <= 5; ++number) group.advance_disk(number);
    if (round % 20 == 0)
      for (uint32_t number = 2; number <= 5; ++number) group.tick_node(number);
    for (TestGroup::Packet& packet : std::exchange(group.packets, {}))
      group.deliver_packet(std::move(packet));
  }
  ASSERT_FALSE(group.get_node(2).is_recovering());
  group.paused_nodes = {1};
  group.is_link_blocked = [](uint32_t, uint32_t) { return false; };
  for (uint32_t number = 2; number <= 5; ++number) group.get_node(number).confirm_log();
  group.run_ticks(100);
  EXPECT_EQ(group.find_leader(), 0);
  group.run_ticks(300);
  commit_entry(group);
}

TEST(RaftNode, ReplicaWhoseCommittedEntryTheLeaderLacksIsRemoved) {
  TestGroup group = start_group(5);
  const uint64_t index = commit_entry(group);
  Node& node = group.get_node(1);
  node.receive_message(TestGroup::make_member(2), {.type = MessageType::kAppend,
                                                   .term = node.get_term() + 1,
                                                   .position = node.get_log().get_position(index - 1),
                                                   .term_start_index = index});
  EXPECT_TRUE(node.is_removed());
}

TEST(RaftNode, OverrideLetsTwoOfThreeStart) {
  TestGroup group = start_group(3);
  for (uint32_t number = 1; number <= 3; ++number) group.restart_node(number);
  group.paused_nodes = {1};
  group.run_ticks(50);
  EXPECT_EQ(group.find_leader(), 0);
  for (uint32_t number : {2, 3}) group.get_node(number).override_recovery();
  group.run_ticks(50);
  commit_entry(group);
}

TEST(RaftNode, ForcedSoleVoterRebuildsTheGroup) {
  TestGroup group = start_group(3, 2);
  group.paused_nodes = {1, 2};
  group.restart_node(3);
  group.get_node(3).force_sole_voter();
  group.desired = {
      .voters = {TestGroup::make_member(3), TestGroup::make_member(4), TestGroup::make_member(5)}};
  Configuration expected = group.desired;
  expected.history_ids = {group.get_node(3).get_term()};
  group.run_ticks(30);
  EXPECT_EQ(group.get_node(5).get_log().get_latest_configuration(), expected);
}

void change_voters(TestGroup& group, std::initializer_list<uint32_t> numbers) {
  group.desired = {.epoch = group.desired.epoch + 1};
  for (const uint32_t number : numbers) group.desired.voters.push_back(TestGroup::make_member(number));
  group.run_ticks(60);
}

// Gives node 1 `old_disk` during a restart of all three nodes. It hears of the others before its first tick.
void expect_recovery_from_old_disk(TestGroup& group, const TestGroup::Disk& old_disk) {
  const uint64_t index = commit_entry(group);
  group.run_ticks(2);
  group.get_disk(1) = old_disk;
  for (uint32_t number = 1; number <= 3; ++number) group.restart_node(number);
  group.run_ticks(100);
  ASSERT_NE(group.find_leader(), 0) << group.describe_nodes();
  EXPECT_GT(commit_entry(group), index);
  EXPECT_EQ(group.get_node(1).get_log().get_latest_configuration().voters, group.desired.voters);
}

TEST(RaftNode, DiskFromBeforeTheGrowthYields) {
  TestGroup group = start_group(1, 2);
  TestGroup::Disk old_disk = group.get_disk(1);
  change_voters(group, {1, 2, 3});
  old_disk.log.term += 100;  // As after many restarts.
  expect_recovery_from_old_disk(group, old_disk);
}

TEST(RaftNode, DiskFromDuringTheGrowthYields) {
  TestGroup group = start_group(1, 2);
  group.paused_nodes = {2, 3};
  change_voters(group, {1, 2, 3});
  const TestGroup::Disk old_disk = group.get_disk(1);
  group.paused_nodes.clear();
  group.run_ticks(60);
  expect_recovery_from_old_disk(group, old_disk);
}

TEST(RaftNode, DiskFromBetweenAShrinkAndAGrowthYields) {
  TestGroup group = start_group(3);
  change_voters(group, {1});
  const TestGroup::Disk old_disk = group.get_disk(1);
  change_voters(group, {1, 2, 3});
  expect_recovery_from_old_disk(group, old_disk);
}

TEST(RaftNode, SoleVoterRemovesAMemberThatMissedTheShrink) {
  TestGroup group = start_group(1, 2);
  change_voters(group, {1, 2, 3});
  group.paused_nodes = {3};
  change_voters(group, {1});
  const uint64_t term = group.get_node(1).get_term();
  group.paused_nodes.clear();
  group.run_ticks(60);
  EXPECT_FALSE(group.get_node(3).has_state());
  EXPECT_EQ(group.find_leader(), 1);
  EXPECT_EQ(group.get_node(1).get_term(), term);
}

TEST(RaftNode, ReplacesEveryVoter) {
  TestGroup group = start_group(3, 3);
  const uint64_t index = commit_entry(group);
  group.desired = {
      .voters = {TestGroup::make_member(6), TestGroup::make_member(5), TestGroup::make_member(4)}};
  group.run_ticks(60);
  EXPECT_EQ(group.find_leader(), 6);
  EXPECT_GT(commit_entry(group), index);
  for (uint32_t number = 1; number <= 3; ++number) EXPECT_FALSE(group.get_node(number).has_state());
}

TEST(RaftNode, KeepsVotersWhileTheReplacementIsDown) {
  TestGroup group = start_group(3, 1);
  const std::vector<Member> voters = group.desired.voters;
  group.desired.voters[2] = TestGroup::make_member(4);
  group.paused_nodes = {4};
  group.run_ticks(60);
  EXPECT_EQ(group.get_node(1).get_log().get_latest_configuration().voters, voters);
  EXPECT_THAT(group.get_node(1).list_lagging_members(), ElementsAre(MetaNodeId{4}));
}

}  // namespace
}  // namespace ridge::raft
