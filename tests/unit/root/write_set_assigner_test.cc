#include "root/write_set_assigner.h"

#include <set>

#include "support/simulation_test.h"

namespace ridge {
namespace {

class Assigner {
 protected:
  void add_targets(uint32_t count, uint64_t available_bytes = kTiB, uint32_t targets_per_domain = 1) {
    for (uint32_t index = 0; index < count; ++index) {
      const auto offset = static_cast<uint32_t>(targets.size());
      targets.push_back({.id = TargetId{offset + 1},
                         .domain_id = DomainId{offset / targets_per_domain + 1},
                         .available_bytes = available_bytes});
    }
    membership_counts.resize(targets.size());
  }

  std::vector<TargetId> assign_targets(const AssignWriteSetRequest& request) {
    std::vector<const TargetInfo*> pointers;
    pointers.reserve(targets.size());
    for (const TargetInfo& target : targets) pointers.push_back(&target);
    std::vector<TargetId> target_ids = *assigner.assign_targets(request, pointers);
    for (const TargetId target_id : target_ids) ++membership_counts[to_integer(target_id) - 1];
    return target_ids;
  }

  WriteSetAssigner assigner;
  std::vector<TargetInfo> targets;
  std::vector<int> membership_counts;
};

SIMULATION_TEST_F(Assigner, CoversTargetsEvenlyWithSetsThatOverlap) {
  add_targets(600);
  std::set<TargetId> peer_ids;
  for (int index = 0; index < 400; ++index) {
    const std::vector<TargetId> target_ids = assign_targets({.width = 12});
    if (std::ranges::count(target_ids, TargetId{1}) > 0)
      peer_ids.insert(target_ids.begin(), target_ids.end());
  }
  EXPECT_THAT(membership_counts, testing::Each(8));
  EXPECT_GT(peer_ids.size(), 60);
  co_return;
}

SIMULATION_TEST_F(Assigner, ResumingWritersKeepMostMembersAndOverloadNone) {
  add_targets(600);
  std::vector<std::vector<TargetId>> sets(2000);
  for (std::vector<TargetId>& set : sets) set = assign_targets({.width = 12});
  std::ranges::shuffle(sets, get_runtime().get_random());
  std::ranges::fill(membership_counts, 0);
  int64_t kept_count = 0;
  for (const std::vector<TargetId>& set : std::span(sets).first(200)) {
    for (const TargetId target_id :
         assign_targets({.width = 12, .kept_target_ids = set, .is_resuming = true}))
      kept_count += std::ranges::count(set, target_id);
  }
  EXPECT_GT(kept_count, 200 * 12 * 3 / 4);
  // The mean is 4, and a random choice would reach 11.
  EXPECT_LE(std::ranges::max(membership_counts), 7);
  co_return;
}

SIMULATION_TEST_F(Assigner, WeighsTargetsByFreeSpace) {
  add_targets(50, 400 * kGiB);
  add_targets(50, 100 * kGiB);
  for (int index = 0; index < 1000; ++index) assign_targets({.width = 10});
  EXPECT_NEAR(membership_counts.front(), 160, 2);
  EXPECT_NEAR(membership_counts.back(), 40, 2);
  co_return;
}

SIMULATION_TEST_F(Assigner, UsesEveryDomainAndNoSickTarget) {
  add_targets(110, kTiB, 10);
  targets[0].health = TargetHealth::kSlow;
  targets[1].state = TargetState::kDown;
  targets[2].available_bytes = 0;
  for (int index = 0; index < 50; ++index) {
    std::set<DomainId> domain_ids;
    for (const TargetId target_id :
         assign_targets({12, {TargetId{1}, TargetId{}, TargetId{999}}, {TargetId{4}}}))
      domain_ids.insert(targets[to_integer(target_id) - 1].domain_id);
    EXPECT_EQ(domain_ids.size(), 11);
  }
  EXPECT_THAT(std::vector(membership_counts.begin(), membership_counts.begin() + 4), testing::Each(0));
  EXPECT_ERROR(assigner.assign_targets({.width = kMaxWriteSetWidth + 1}, {}), ErrorCode::kTooLarge);
  co_return;
}

}  // namespace
}  // namespace ridge
