#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class WriteShape : public FileCluster {
 protected:
  Task<> start_paused_cluster(WriteShapeOptions shape) {
    write_shape = shape;
    co_await start_cluster({.storage_count = 6});
    co_await set_paused(true);
  }

  Task<size_t> count_primary_servers(const TestFile& file) {
    co_return (co_await describe_layout(file)).mirrors.front().server_names.size();
  }
};

SIMULATION_TEST_F(WriteShape, SizeThresholdsSelectImmediateSync) {
  co_await start_paused_cluster({.immediate_below_bytes = 1000, .immediate_above_bytes = 100'000});
  for (const Policy& policy : {kTwoMirrors, kParityPolicy}) {
    for (const size_t size : {999, 1000, 100'000, 100'001}) {
      const TestFile file =
          co_await put_file(fmt::format("{}-{}", policy.data_mirror_count, size), size, policy);
      EXPECT_EQ(co_await get_states(file),
                size == 999 || size == 100'001 ? "in-sync in-sync" : "in-sync stale")
          << file.name;
      co_await expect_contents(file);
    }
  }
  EXPECT_EQ((co_await get_status()).counts.unprotected_file_count, 4);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(WriteShape, ResyncStripesAnUnstripedChunk) {
  co_await start_paused_cluster({.unstriped_below_bytes = 100'000});
  const TestFile unstriped = co_await put_file("unstriped", 99'999, kParityPolicy);
  const TestFile striped = co_await put_file("striped", 100'000, kParityPolicy);
  EXPECT_EQ(co_await count_primary_servers(unstriped), 1);
  EXPECT_EQ(co_await count_primary_servers(striped), 2);
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_EQ(co_await count_primary_servers(unstriped), 2);
  cluster->wipe_node(co_await get_server(unstriped, 1));
  co_await expect_contents(unstriped);
}

}  // namespace
}  // namespace ridge
