#include "cluster_fixture.h"

namespace ridge {
namespace {

struct LargeCluster : ClusterFixture {};

SIMULATION_TEST_F(LargeCluster, RegistersSixHundredServersAtOnce) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5, .storage_count = 600}));
  EXPECT_EQ(count_targets(TargetState::kUp), 600);
  EXPECT_EQ(count_usable_domains(get_map()), 600);
}

}  // namespace
}  // namespace ridge
