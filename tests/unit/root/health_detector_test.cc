#include "root/health_detector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ridge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kTargetCount = 24;
constexpr HealthSample kIdle{.probe_latency = 1ms};
constexpr HealthSample kFastDisk{1ms, 2ms, true};
constexpr HealthSample kSlowDisk{1ms, 2s, true};

class HealthDetectorTest : public testing::Test {
 protected:
  // Calls make_sample(target, round). Returns the targets that were not healthy after any round.
  template <typename SampleFactory>
  std::set<uint32_t> run_rounds(uint32_t round_count, SampleFactory make_sample) {
    std::set<uint32_t> ids;
    for (uint32_t round = 0; round < round_count; ++round) {
      for (uint32_t id = 1; id <= kTargetCount; ++id)
        detector.add_sample(TargetId{id}, TargetHealth::kHealthy, make_sample(id, round));
      detector.finish_round();
      for (uint32_t id = 1; id <= kTargetCount; ++id) {
        if (detector.get_verdict(TargetId{id}).health != TargetHealth::kHealthy) ids.insert(id);
      }
    }
    return ids;
  }

  std::set<uint32_t> run_rounds(uint32_t round_count, HealthSample first, HealthSample others) {
    return run_rounds(round_count, [&](uint32_t id, uint32_t /*round*/) { return id == 1 ? first : others; });
  }

  HealthDetector detector;
};

TEST_F(HealthDetectorTest, SlowVerdictNeedsLastingEvidenceAndLastsLongerAfterARelapse) {
  EXPECT_THAT(run_rounds(8, kSlowDisk, kFastDisk), IsEmpty());
  EXPECT_THAT(run_rounds(8, kSlowDisk, kFastDisk), ElementsAre(1));
  run_rounds(45, kIdle, kFastDisk);
  EXPECT_THAT(run_rounds(1, kIdle, kFastDisk), IsEmpty());
  run_rounds(16, kSlowDisk, kFastDisk);
  run_rounds(45, kIdle, kFastDisk);
  EXPECT_THAT(run_rounds(30, kIdle, kFastDisk), ElementsAre(1));
  EXPECT_THAT(run_rounds(1, kIdle, kFastDisk), IsEmpty());
}

TEST_F(HealthDetectorTest, BusyDiskIsNotComparedWithIdleOnes) {
  EXPECT_THAT(run_rounds(100, kSlowDisk, kIdle), IsEmpty());
}

TEST_F(HealthDetectorTest, TargetsAreComparedWithinTheirPool) {
  // Targets 1 to 5 are rotating disks, of which the first is slow.
  for (int round = 0; round < 20; ++round) {
    for (uint32_t id = 1; id <= kTargetCount; ++id) {
      const HealthSample sample = id > 5 ? kFastDisk : HealthSample{1ms, id == 1 ? 5s : 400ms, true};
      detector.add_sample(TargetId{id}, TargetHealth::kHealthy, sample, PoolId{id <= 5});
    }
    detector.finish_round();
  }
  EXPECT_EQ(detector.get_verdict(TargetId{1}).health, TargetHealth::kSlow);
  EXPECT_EQ(detector.get_verdict(TargetId{2}).health, TargetHealth::kHealthy);
}

TEST_F(HealthDetectorTest, SaturationIsNotSlowness) {
  std::mt19937 random(1);
  // Bursts start and end abruptly. Half of the targets are idle at any time, but target 1 never is.
  const auto make_sample = [&](uint32_t id, uint32_t round) {
    if (round % 200 < 100 || (id != 1 && (id + round / 15) % 2 == 0)) return kIdle;
    return HealthSample{1ms * (random() % 900), 1ms * (random() % 5000), true};
  };
  EXPECT_THAT(run_rounds(2000, make_sample), IsEmpty());
}

TEST_F(HealthDetectorTest, HalfConnectedVerdictNeedsTwoReportersThatReachMostTargets) {
  run_rounds(1, kIdle, kIdle);
  for (uint32_t id = 1; id <= kTargetCount / 2; ++id) {
    for (const uint64_t reporter_id : {5, 6}) detector.add_report(TargetId{id}, reporter_id);
  }
  EXPECT_THAT(run_rounds(20, kIdle, kIdle), IsEmpty());
  detector.add_report(TargetId{3}, 7);
  detector.add_report(TargetId{3}, 7);
  EXPECT_THAT(run_rounds(1, kIdle, kIdle), IsEmpty());
  detector.add_report(TargetId{3}, 8);
  EXPECT_THAT(run_rounds(60, kIdle, kIdle), ElementsAre(3));
  EXPECT_THAT(run_rounds(1, kIdle, kIdle), IsEmpty());
}

TEST_F(HealthDetectorTest, ServerThatCannotReachTheRootGroupIsHalfConnected) {
  EXPECT_THAT(run_rounds(20, {.has_lost_root = true}, kIdle), ElementsAre(1));
  EXPECT_EQ(detector.get_verdict(TargetId{1}).health, TargetHealth::kHalfConnected);
}

}  // namespace
}  // namespace ridge
