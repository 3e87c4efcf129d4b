// Commands whose work on the shard outlasts the client's request timeout.

#include "simulation/files/file_cluster.h"
#include "support/large_file.h"

namespace ridge {
namespace {

class ShortRequestTimeout : public FileCluster {
 protected:
  static constexpr Duration kTimeout = 2s;

  Task<> shorten_timeout() {
    ConnectionOptions options = cluster->get_connection_options();
    options.shard_timeout = kTimeout;
    admin.reset();
    client = (co_await Client::connect({.connection = options})).value();
    admin.emplace(client->get_shard_caller(), Credentials());
    start_time = get_time();
  }

  void slow_down_storage_disks() {
    for (const std::string& name : cluster->get_storage_names())
      cluster->get_host(name).get_disk().set_conditions({.latency = {kTimeout + 500ms, kTimeout + 500ms}});
  }

  TimePoint start_time;
};

SIMULATION_TEST_F(ShortRequestTimeout, SplitWaitsForASlowConfirmation) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  slow_down_storage_disks();
  co_await shorten_timeout();
  EXPECT_OK(co_await split_mirror(file, 2, "split"));
  EXPECT_GT(get_time() - start_time, kTimeout);
}

SIMULATION_TEST_F(ShortRequestTimeout, ResyncWaitsForSlowDisks) {
  co_await start_cluster();
  co_await set_paused(true);
  const TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  slow_down_storage_disks();
  co_await shorten_timeout();
  EXPECT_OK(co_await admin->resync_mirrors(file.id));
  EXPECT_GT(get_time() - start_time, kTimeout);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
}

SIMULATION_TEST_F(ShortRequestTimeout, PutAndSplitWaitForTheirTransfers) {
  co_await start_cluster({.meta = {.files = {.transfer_step_interval = kTimeout}}});
  TestFile file = co_await put_file("file", 1000, kTwoMirrors);
  co_await shorten_timeout();
  CO_ASSERT_OK(co_await client->put_file({}, file.name, make_large_source("first")));
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_OK(co_await split_mirror(file, 2, "split"));
  co_await expect_chunk_records(*client, "split", "first");
}

}  // namespace
}  // namespace ridge
