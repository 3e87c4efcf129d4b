// Whole-cluster runs. RIDGE_SEED is the first seed, and RIDGE_SEED_COUNT their number.

#include "admin/cluster_admin.h"
#include "simulation/faults.h"

namespace ridge {
namespace {

constexpr Duration kFaultDuration = 40s;
constexpr Duration kConvergenceTimeout = 5min;

// With no faults, every file must become protected, pass fsck and read back.
Task<> expect_convergence(Client& client, Workload& workload) {
  ClusterConnection& connection = client.get_connection();
  for (const auto wait_for_work : {wait_for_repair, wait_for_resync}) {
    CO_ASSERT_ASSIGN(const WaitResult result,
                     co_await wait_for_work(connection, {.deadline = get_time() + kConvergenceTimeout}));
    EXPECT_EQ(result.outcome, WaitOutcome::kProtected)
        << result.pending_file_count << " files are pending, " << result.lost_file_count << " lost and "
        << result.unplaceable_file_count << " unplaceable";
  }
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(connection));
  EXPECT_EQ(status.counts.stale_file_count, 0);
  EXPECT_EQ(status.counts.unprotected_file_count, 0);
  EXPECT_EQ(status.counts.degraded_file_count, 0);
  EXPECT_EQ(status.counts.lost_file_count, 0);
  EXPECT_OK(co_await workload.check_all_files(client));
  CO_ASSERT_ASSIGN(const CheckReport report, co_await check_cluster(client.get_namespace(), connection));
  EXPECT_THAT(report.violations, testing::IsEmpty());
}

Task<> run_cluster_with_faults(Simulator& simulator) {
  SimulatedCluster cluster(simulator, {.storage_count = Workload::kMinServerCount + 1,
                                       .meta = {.root = {.failure_delay = 10s, .meta_failure_delay = 10s}}});
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(const auto client,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  Workload workload(cluster, 3);
  CO_ASSERT_OK(co_await workload.start(*client));
  co_await sleep_for(3s);
  EXPECT_EQ(workload.get_counters().failed_write_count + workload.get_counters().failed_read_count, 0);

  co_await FaultInjector(cluster, workload).inject_faults(kFaultDuration);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await workload.stop();
  EXPECT_GT(workload.get_counters().acknowledged_write_count, 20);
  EXPECT_GT(workload.get_counters().checked_read_count, 20);
  co_await expect_convergence(*client, workload);

  // The protection must be real: every file survives the loss of a server, before and after its repair.
  const std::vector<std::string>& server_names = cluster.get_storage_names();
  cluster.wipe_node(server_names[get_runtime().get_random()() % server_names.size()]);
  EXPECT_OK(co_await workload.check_all_files(*client));
  co_await expect_convergence(*client, workload);
}

class ClusterSimulation : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterSimulation, KeepsEveryAcknowledgedWriteAndConverges) {
  run_simulation(run_cluster_with_faults, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterSimulation,
                         testing::Range(get_test_seed(),
                                        get_test_seed() + get_integer_variable("RIDGE_SEED_COUNT", 6)),
                         testing::PrintToStringParamName());

TEST(ClusterReplay, SeedReproducesTheRunExactly) {
  EXPECT_EQ(run_simulation(run_cluster_with_faults), run_simulation(run_cluster_with_faults));
}

}  // namespace
}  // namespace ridge
