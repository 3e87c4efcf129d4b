#include "cluster_fixture.h"

namespace ridge {
namespace {

constexpr uint32_t kNextVersion = kMaxFormatVersion + 1;

struct FormatVersion : ClusterFixture {
  void install_program(const std::string& name, uint32_t max_format_version) {
    cluster->get_host(name).kill();
    (name.starts_with("meta") ? cluster->get_meta_options(name).node
                              : cluster->get_storage_options(name).node)
        .max_format_version = max_format_version;
  }

  Task<> upgrade_nodes(std::vector<std::string> names) {
    for (const std::string& name : names) {
      install_program(name, kNextVersion);
      cluster->start_node(name);
      co_await sleep_for(5s);
    }
  }
};

SIMULATION_TEST_F(FormatVersion, RisesWithTheLastNodeAndThenExcludesOlderPrograms) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 2}));
  co_await upgrade_nodes({"storage-0", "storage-1", "meta-0", "meta-1"});
  EXPECT_EQ(get_map().format_version, kMaxFormatVersion);
  co_await upgrade_nodes({"meta-2"});
  CO_ASSERT_TRUE(co_await wait_until([&] { return get_map().format_version == kNextVersion; }));
  for (const char* name : {"meta-1", "storage-1"}) {
    install_program(name, kMaxFormatVersion);
    EXPECT_ERROR(co_await run_node_until_exit(name), ErrorCode::kProtocol);
  }
  EXPECT_EQ(get_map().format_version, kNextVersion);
}

SIMULATION_TEST_F(FormatVersion, WaitsForAServerThatIsDownUntilItIsFailed) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 2}));
  cluster->get_host("storage-1").kill();
  co_await upgrade_nodes({"storage-0", "meta-0", "meta-1", "meta-2"});
  EXPECT_EQ(get_map().format_version, kMaxFormatVersion);
  CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-1", ServerAction::kFail}));
  CO_ASSERT_TRUE(co_await wait_until([&] { return get_map().format_version == kNextVersion; }));
  EXPECT_ERROR(co_await run_node_until_exit("storage-1"), ErrorCode::kProtocol);
}

}  // namespace
}  // namespace ridge
