#include "transfer/target_selector.h"

#include <set>

#include "support/simulation_test.h"

namespace ridge {
namespace {

class Selector {
 protected:
  void add_targets(uint32_t count, uint64_t available_bytes = 1024 * kGiB) {
    for (uint32_t index = 0; index < count; ++index) {
      const auto id = static_cast<uint32_t>(map.targets.size() + 1);
      map.targets.push_back(
          {.id = TargetId{id}, .domain_id = DomainId{id}, .available_bytes = available_bytes});
    }
  }

  TargetId place_blob(uint64_t byte_count) {
    const TargetInfo& target = *selector.list_candidates(map, 1, {}).at(0);
    selector.record_placement(target, 1, byte_count);
    return target.id;
  }

  ClusterMap map;
  TargetSelector selector;
};

SIMULATION_TEST_F(Selector, SendsConsecutiveSmallBlobsToOneTarget) {
  add_targets(100);
  const TargetId target_id = place_blob(32 * kKiB);
  for (int index = 0; index < 20; ++index) EXPECT_EQ(place_blob(32 * kKiB), target_id);
  co_return;
}

SIMULATION_TEST_F(Selector, VisitsEveryTargetOnceInARound) {
  add_targets(100);
  std::set<TargetId> target_ids;
  for (int index = 0; index < 100; ++index) target_ids.insert(place_blob(8 * kMiB));
  EXPECT_EQ(target_ids.size(), 100);
  co_return;
}

SIMULATION_TEST_F(Selector, SkipsATargetUntilItsPendingPutsHaveEnded) {
  add_targets(100);
  const TargetId target_id = place_blob(32 * kKiB);
  {
    const auto pending_put = selector.track_pending_put(target_id, 8 * kMiB);
    EXPECT_NE(place_blob(32 * kKiB), target_id);
  }
  EXPECT_EQ(place_blob(32 * kKiB), target_id);
  co_return;
}

SIMULATION_TEST_F(Selector, ChoosesTheFewestPendingBytesIfAllTargetsAreBusy) {
  add_targets(3);
  place_blob(1);
  const auto first_put = selector.track_pending_put(TargetId{1}, 9 * kMiB);
  const auto second_put = selector.track_pending_put(TargetId{2}, 8 * kMiB);
  const auto third_put = selector.track_pending_put(TargetId{3}, 10 * kMiB);
  for (int index = 0; index < 10; ++index) EXPECT_EQ(place_blob(8 * kMiB), TargetId{2});
  co_return;
}

SIMULATION_TEST_F(Selector, WeightsTargetsByFreeSpace) {
  add_targets(10, 400 * kGiB);
  add_targets(10, 100 * kGiB);
  int small_target_blob_count = 0;
  for (int index = 0; index < 10'000; ++index) small_target_blob_count += place_blob(8 * kMiB) > TargetId{10};
  EXPECT_NEAR(small_target_blob_count, 2'000, 250);
  co_return;
}

SIMULATION_TEST_F(Selector, ListsPreferredTargetsFirstUnlessTheyAreSuspect) {
  add_targets(100);
  selector.record_failure(TargetId{7});
  const std::vector<TargetId> preferred_ids{TargetId{7}, TargetId{42}};
  EXPECT_EQ(selector.list_candidates(map, 1, {}, preferred_ids).at(0)->id, TargetId{42});
  co_return;
}

}  // namespace
}  // namespace ridge
