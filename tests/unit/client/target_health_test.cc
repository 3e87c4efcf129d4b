#include "runtime/task_group.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class TargetHealthTest : public ClientFixture {
 public:
  static constexpr const char* kServerName = "storage-3";

  std::map<std::string, TargetHealth> list_unhealthy_servers() {
    std::map<std::string, TargetHealth> servers;
    const ClusterMap& map = *client->get_connection().get_map();
    for (const TargetInfo& target : map.targets) {
      EXPECT_EQ(target.state, TargetState::kUp);
      if (target.health != TargetHealth::kHealthy) servers[get_server_name(map, target.id)] = target.health;
    }
    return servers;
  }

  // Each file has a unit on 6 of the 8 servers.
  Task<Result<Attributes>> put_striped_file(Client& writer, std::string name) {
    return writer.put_file(root_user, in_root(std::move(name)), to_chain(contents));
  }

  Task<> write_continuously(Client& writer, std::string name) {
    for (;; co_await sleep_for(500ms)) EXPECT_OK(co_await put_striped_file(writer, name));
  }

  // Expects that the load of several clients gives the server this health, and that new files then avoid it.
  Task<> expect_detection(TargetHealth expected_health) {
    TaskGroup tasks;
    while (writers.size() < 12) {
      CO_ASSERT_ASSIGN(writers.emplace_back(), co_await connect_client());
      tasks.spawn(write_continuously(*writers.back(), std::to_string(writers.size())));
    }
    CO_ASSERT_TRUE(co_await wait_until([&] { return !list_unhealthy_servers().empty(); }, 60s));
    tasks.cancel_all();
    co_await sleep_for(1s);
    for (const std::unique_ptr<Client>& writer : writers) {
      CO_ASSERT_ASSIGN(const Attributes file, co_await put_striped_file(*writer, "later"));
      for (const MirrorId mirror_id : {MirrorId{1}, MirrorId{2}}) {
        const std::set<std::string> names = co_await list_servers(file.inode_id, mirror_id);
        EXPECT_FALSE(names.empty() || names.contains(kServerName));
      }
    }
    EXPECT_THAT(list_unhealthy_servers(), testing::ElementsAre(testing::Pair(kServerName, expected_health)));
  }

  Task<Status> start_with_immediate_parity() {
    Policy policy = kParity;
    policy.sync_mode = SyncMode::kImmediate;
    return start(policy);
  }

  Task<bool> wait_until_healthy() {
    return wait_until([this] { return list_unhealthy_servers().empty(); }, 120s);
  }

  const std::string contents = std::string(32 * kKiB, 'x');
  std::vector<std::unique_ptr<Client>> writers;
};

SIMULATION_TEST_F(TargetHealthTest, SlowDiskIsReportedAndAvoided) {
  CO_ASSERT_OK(co_await start_with_immediate_parity());
  cluster.get_host(kServerName).get_disk().set_conditions({.latency = {1s, 2s}});
  co_await expect_detection(TargetHealth::kSlow);
  cluster.get_host(kServerName).get_disk().set_conditions({});
  EXPECT_TRUE(co_await wait_until_healthy());
}

SIMULATION_TEST_F(TargetHealthTest, ServerThatClientsCannotReachIsReportedAndAvoided) {
  CO_ASSERT_OK(co_await start_with_immediate_parity());
  simulator.get_network().block(simulator.get_executing_host()->get_name(), kServerName);
  co_await expect_detection(TargetHealth::kHalfConnected);
  co_await sleep_for(2min);
  EXPECT_TRUE(list_unhealthy_servers().contains(kServerName));
  simulator.get_network().heal();
  EXPECT_TRUE(co_await wait_until_healthy());
}

SIMULATION_TEST_F(TargetHealthTest, EquallySlowDisksAreNotReported) {
  CO_ASSERT_OK(co_await start_with_immediate_parity());
  for (const std::string& name : cluster.get_storage_names())
    cluster.get_host(name).get_disk().set_conditions({.latency = {500ms, 1s}});
  TaskGroup tasks;
  for (const char* name : {"a", "b", "c"}) tasks.spawn(write_continuously(*client, name));
  EXPECT_FALSE(co_await wait_until([&] { return !list_unhealthy_servers().empty(); }, 90s));
}

}  // namespace
}  // namespace ridge
