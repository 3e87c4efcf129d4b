#include "unit/node/cluster_fixture.h"

namespace ridge {
namespace {

class OperatorCommands : public ClusterFixture {
 protected:
  Task<uint64_t> fetch_epoch() {
    EXPECT_OK(co_await cluster->get_connection().refresh_map());
    co_return get_map().epoch;
  }

  // Delivers `request` to a new leader of the root group.
  template <OperatorCommand Request>
  Task<> expect_late_copy_refused(Request request) {
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kRootShard));
    cluster->get_host(leader_name).crash();
    cluster->start_node(leader_name);
    EXPECT_ERROR(co_await cluster->get_connection().call_shard(kRootShard, request), ErrorCode::kConflict);
    EXPECT_OK(co_await cluster->get_connection().refresh_map());
  }
};

// In these two, the first copy was lost, so the undo changes no state.
SIMULATION_TEST_F(OperatorCommands, ADelayedPauseDoesNotFollowTheResume) {
  CO_ASSERT_OK(co_await start_cluster());
  const SetResyncPausedRequest pause{true, co_await fetch_epoch()};
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{false}));
  co_await expect_late_copy_refused(pause);
  EXPECT_FALSE(cluster->get_connection().get_settings().is_resync_paused);
}

SIMULATION_TEST_F(OperatorCommands, ADelayedDrainOrFailDoesNotFollowTheEnable) {
  CO_ASSERT_OK(co_await start_cluster());
  for (const ServerAction action : {ServerAction::kDrain, ServerAction::kFail}) {
    const ChangeServerRequest request{"storage-0", action, {}, co_await fetch_epoch()};
    CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-0", ServerAction::kEnable}));
    co_await expect_late_copy_refused(request);
    EXPECT_TRUE(is_target_writable(get_targets("storage-0")[0]));
  }
}

SIMULATION_TEST_F(OperatorCommands, ADelayedRemovalDoesNotApplyToANewNodeOfTheSameName) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4}));
  const RemoveMetaNodeRequest removal{"meta-3", co_await fetch_epoch()};
  CO_ASSERT_OK(co_await call_root(removal));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->wipe_node("meta-3");
  cluster->start_node("meta-3");
  CO_ASSERT_TRUE(co_await wait_until([&] { return get_map().meta_nodes.size() == 5; }));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_late_copy_refused(removal);
  EXPECT_FALSE(get_map().meta_nodes.back().is_removed);
}

}  // namespace
}  // namespace ridge
