// The time is virtual and the disks are not saturated, so these bounds are properties of the protocols.

#include "runtime/task_group.h"
#include "unit/client/client_fixture.h"

namespace ridge {
namespace {

class FailoverTime : public ClientFixture {
 public:
  // Writes and reads, open loop, for 15 s after the fault.
  Task<> expect_max_latency(void (SimulatedHost::*inject_fault)(), bool is_meta_fault, Duration max_latency) {
    CO_ASSERT_OK(co_await start(kParity));
    CO_ASSERT_ASSIGN(const Attributes file,
                     co_await client->put_file(root_user, in_root("protected"), to_chain(contents_)));
    CO_ASSERT_OK(co_await wait_until_protected());
    CO_ASSERT_ASSIGN(std::string node_name, co_await cluster.find_leader_name(get_shard_id(file.inode_id)));
    if (!is_meta_fault) node_name = *(co_await list_servers(file.inode_id, MirrorId{1})).begin();
    TaskGroup tasks;
    for (int index = 0; index < 160; ++index) {
      if (index == 10) (cluster.get_host(node_name).*inject_fault)();
      tasks.spawn(write_file(std::to_string(index)));
      tasks.spawn(read_file());
      co_await sleep_for(100ms);
    }
    co_await tasks.join();
    EXPECT_LE(max_write_latency_ / 1ms, max_latency / 1ms);
    EXPECT_LE(max_read_latency_ / 1ms, max_latency / 1ms);
  }

 private:
  Task<> write_file(std::string name) {
    const TimePoint start_time = get_time();
    EXPECT_OK(co_await client->put_file(root_user, in_root(std::move(name)),
                                        to_chain(contents_.substr(0, 64 * kKiB))));
    max_write_latency_ = std::max(max_write_latency_, get_time() - start_time);
  }

  Task<> read_file() {
    const TimePoint start_time = get_time();
    EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("protected")), contents_));
    max_read_latency_ = std::max(max_read_latency_, get_time() - start_time);
  }

  // Large enough to exhaust the budget for hedged reads.
  const std::string contents_ = std::string(kMiB, 'x');
  Duration max_write_latency_{};
  Duration max_read_latency_{};
};

SIMULATION_TEST_F(FailoverTime, KilledStorageServer) {
  co_await expect_max_latency(&SimulatedHost::kill, false, 1s);
}

SIMULATION_TEST_F(FailoverTime, PausedStorageServer) {
  co_await expect_max_latency(&SimulatedHost::pause, false, 1s);
}

SIMULATION_TEST_F(FailoverTime, KilledLeader) { co_await expect_max_latency(&SimulatedHost::kill, true, 3s); }

SIMULATION_TEST_F(FailoverTime, PausedLeader) {
  co_await expect_max_latency(&SimulatedHost::pause, true, 3s);
}

SIMULATION_TEST_F(FailoverTime, CallsWithShortTimeoutsLeaveASilentLeader) {
  CO_ASSERT_OK(co_await start());
  ClusterConnection& connection = other_client->get_connection();
  // The long poll of the cluster map would notice the silence of the root group's leader.
  CO_ASSERT_ASSIGN(const std::string root_leader_name, co_await cluster.find_leader_name(kRootShard));
  ShardId shard_id = kRootShard;
  std::string leader_name = root_leader_name;
  while (leader_name == root_leader_name) {
    shard_id = ShardId{to_integer(shard_id) + 1};
    CO_ASSERT_ASSIGN(leader_name, co_await cluster.find_leader_name(shard_id));
  }
  const GetInodeRequest request{.inode_id = make_inode_id(shard_id, 999)};
  EXPECT_ERROR(co_await connection.call_shard(shard_id, request), ErrorCode::kStaleHandle);
  cluster.get_host(leader_name).pause();
  for (int attempt = 0; attempt < 30; ++attempt) {
    co_await sleep_for(1s);
    if (co_await with_timeout(100ms, connection.call_shard(shard_id, request))) co_return;
  }
  ADD_FAILURE() << "every call went to the silent node";
}

SIMULATION_TEST_F(FailoverTime, ShortTimeoutsDoNotFailRequestsOnASlowNetwork) {
  CO_ASSERT_OK(co_await start());
  simulator.get_network().set_latency({200ms, 220ms});
  CO_ASSERT_OK(co_await client->put_file(root_user, in_root("a"), to_chain("contents")));
  CO_ASSERT_OK(co_await wait_until_protected());
  EXPECT_TRUE(has_bytes(co_await other_client->get_file(root_user, in_root("a")), "contents"));
}

}  // namespace
}  // namespace ridge
