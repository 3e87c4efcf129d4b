// More servers are destroyed at once than a stripe has parity units, during a burst of user keys.

#include <map>

#include "runtime/task_group.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

constexpr uint32_t kGroupSize = 6;
constexpr Policy kPolicy{.data_mirror_count = 1, .geometry = {2, 2}};

struct SimultaneousLoss {
  Task<> write_file(Client& user) {
    const std::string name = std::to_string(contents_by_name.size());
    const std::string& contents = contents_by_name[name] = make_random_data(40'000);
    EXPECT_OK(co_await user.put_file({}, in_root(name), to_chain(contents), {.policy = kPolicy}));
  }

  void destroy_two_servers_of_each_group(const ClusterMap& map) {
    std::map<PlacementGroupId, int> server_counts;
    for (const TargetInfo& target : map.targets) {
      if (++server_counts[target.group_id] <= 2) cluster.wipe_node(get_server_name(map, target.id));
    }
    EXPECT_EQ(server_counts.size(), 2U);
  }

  SimulatedCluster cluster{
      get_simulator(),
      {.storage_count = 2 * kGroupSize, .meta = {.root = {.placement_group_size = kGroupSize}}}};
  std::map<std::string, std::string> contents_by_name;
};

SIMULATION_TEST_F(SimultaneousLoss, TwoServersOfEachGroupLoseNoFileOfAUserKey) {
  CO_ASSERT_OK(co_await cluster.start());
  CO_ASSERT_ASSIGN(const auto admin,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  CO_ASSERT_OK(co_await admin->set_attributes({}, kRootInode, {.mode = 0777}));
  std::vector<std::unique_ptr<Client>> users;
  for (uint32_t id = 1001; id <= 1004; ++id) {
    const Identity identity{.key_id = id, .role = Role::kUser, .user_id = id, .group_ids = {id}};
    CO_ASSERT_ASSIGN(users.emplace_back(),
                     co_await Client::connect({.connection = cluster.get_connection_options(identity)}));
  }
  for (int round = 0; round < 20; ++round) {
    TaskGroup writes;
    for (const std::unique_ptr<Client>& user : users) writes.spawn(write_file(*user));
    if (round == 10) destroy_two_servers_of_each_group(*admin->get_connection().get_map());
    co_await writes.join();
    co_await sleep_for(10ms);
  }
  for (const auto& [name, contents] : contents_by_name)
    EXPECT_TRUE(has_bytes(co_await admin->get_file({}, in_root(name)), contents)) << name;
}

}  // namespace
}  // namespace ridge
