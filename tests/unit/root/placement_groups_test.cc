#include "root/placement_groups.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace ridge {
namespace {

constexpr uint32_t kGroupSize = 25;

class PlacementGroups : public testing::Test {
 protected:
  void add_server(uint32_t domain_index) {
    const DomainId domain_id{domain_index + 1};
    members.push_back(
        {ServerId{static_cast<uint32_t>(members.size() + 1)}, domain_id, choose_group(members, domain_id)});
    regroup_servers(members, kGroupSize);
  }

  // Expects `group_count` groups that each have `min_size` to `max_size` servers in at least
  // `min_domain_count` domains.
  void expect_groups(size_t group_count, size_t min_size, size_t max_size, size_t min_domain_count) const {
    std::map<PlacementGroupId, std::multiset<DomainId>> groups;
    for (const GroupedServer& member : members) {
      if (!member.is_lost) groups[member.group_id].insert(member.domain_id);
    }
    EXPECT_EQ(groups.size(), group_count);
    for (const auto& [group_id, domain_ids] : groups) {
      EXPECT_GE(domain_ids.size(), min_size);
      EXPECT_LE(domain_ids.size(), max_size);
      EXPECT_GE(std::set(domain_ids.begin(), domain_ids.end()).size(), min_domain_count);
    }
  }

  std::vector<GroupedServer> members;
};

TEST_F(PlacementGroups, SmallClusterIsOneGroup) {
  for (uint32_t index = 0; index < 2 * kGroupSize - 1; ++index) add_server(index);
  expect_groups(1, 49, 49, 49);
}

TEST_F(PlacementGroups, GrowthRegroupsOnlyTheNewServers) {
  for (uint32_t index = 0; index < 600; ++index) add_server(index);
  expect_groups(24, 25, 25, 25);
  const std::vector<GroupedServer> old_members = members;
  for (uint32_t index = 600; index < 710; ++index) add_server(index);
  expect_groups(28, 25, 26, 25);
  for (size_t index = 0; index < old_members.size(); ++index)
    EXPECT_EQ(members[index].group_id, old_members[index].group_id);
}

TEST_F(PlacementGroups, EachGroupSpansTheRacksInAnyOrderOfRegistration) {
  for (const uint32_t rack_count : {11, 12, 20, 40}) {
    for (const bool is_rack_by_rack : {false, true}) {
      SCOPED_TRACE(testing::Message() << rack_count << " racks, " << is_rack_by_rack);
      members.clear();
      for (uint32_t index = 0; index < 600; ++index)
        add_server(is_rack_by_rack ? index * rack_count / 600 : index % rack_count);
      expect_groups(24, 22, 28, 11);
    }
  }
}

TEST_F(PlacementGroups, ExistingStoreIsDividedEvenly) {
  for (uint32_t index = 0; index < 620; ++index)
    members.push_back({ServerId{index + 1}, DomainId{index / 31}});
  regroup_servers(members, kGroupSize);
  expect_groups(24, 25, 26, 20);
}

TEST_F(PlacementGroups, ShrunkenGroupMergesWithoutDividingAnother) {
  for (uint32_t index = 0; index < 100; ++index) add_server(index);
  const std::vector<GroupedServer> old_members = members;
  size_t lost_count = 0;
  for (GroupedServer& member : members)
    member.is_lost = member.group_id == PlacementGroupId{2} && lost_count++ < 13;
  regroup_servers(members, kGroupSize);
  expect_groups(3, 25, 37, 25);
  std::map<PlacementGroupId, PlacementGroupId> new_ids;
  for (size_t index = 0; index < members.size(); ++index)
    EXPECT_EQ(new_ids.try_emplace(old_members[index].group_id, members[index].group_id).first->second,
              members[index].group_id);
}

}  // namespace
}  // namespace ridge
