#include "simulation/cluster/silent_session_check.h"

#include "protocol/namespace_messages.h"
#include "protocol/session_messages.h"
#include "simulation/cluster/hooks.h"
#include "support/assertions.h"

namespace ridge {
namespace {

constexpr ShardId kShardId = get_shard_id(kRootInode);
constexpr SessionId kSessionId{0x51137};
constexpr const char* kFileName = "silent";
constexpr int kFailoverCount = 4;

Task<Status> restart_leader(SimulatedCluster& cluster) {
  RIDGE_CO_ASSIGN(const std::string leader_name, co_await cluster.find_leader_name(kShardId));
  cluster.get_host(leader_name).crash();
  cluster.start_node(leader_name);
  RIDGE_CO_TRY(co_await cluster.get_connection().call_shard(kShardId, GetMinimumIssueTimeRequest{}));
  co_return {};
}

// No client sends the keep-alives of this session.
Task<Result<InodeReply>> create_open_file(ClusterConnection& connection) {
  co_return co_await connection.call_shard(
      kShardId,
      CreateRequest{.header = {.session_id = kSessionId, .sequence = 1, .issue_time_s = get_wall_time_s()},
                    .directory_id = kRootInode,
                    .name = kFileName,
                    .open = {.access = kReadAccess, .should_keep_open = true}});
}

}  // namespace

Task<> check_silent_session(SimulatedCluster& cluster, const Scenario& scenario) {
  const Duration silence = scenario.cluster.meta.shard.session_timeout * 6 / 10;
  // The rest of a shorter timeout can pass before this host has found the new leader.
  if (silence < 4s) co_return;
  increment_counter("check: silent session");
  get_hooks().has_injected_fault = true;
  // The final checks may have stopped all storage servers, which a sole metadata node needs for a restart.
  for (const std::string& name : cluster.get_storage_names()) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  ClusterConnection& connection = cluster.get_connection();
  const GetIncarnationRequest contact{{.session_id = kSessionId}};
  CO_ASSERT_OK(co_await create_open_file(connection));
  CO_ASSERT_ASSIGN(const GetIncarnationReply first, co_await connection.call_shard(kShardId, contact));
  for (const bool is_silent : {false, true}) {
    GetIncarnationReply reply;
    for (int index = 1; index <= kFailoverCount; ++index) {
      CO_ASSERT_OK(co_await restart_leader(cluster));
      co_await sleep_for(silence);
      if (is_silent && index < kFailoverCount) continue;
      CO_ASSERT_ASSIGN(reply, co_await connection.call_shard(kShardId, contact));
    }
    CO_ASSERT_EQ(reply.incarnation != first.incarnation, is_silent)
        << (is_silent ? "session outlives failovers" : "early session expiry");
  }
}

Task<> check_silent_open(SimulatedCluster& cluster, Client& client, const Scenario& scenario) {
  const ShardOptions& options = scenario.cluster.meta.shard;
  const TimePoint retention_end_time = get_time() + options.orphan_retention;
  CO_ASSERT_ASSIGN(const InodeReply file, co_await create_open_file(cluster.get_connection()));
  CO_ASSERT_OK(co_await restart_leader(cluster));
  CO_ASSERT_OK(co_await client.get_namespace().unlink({}, kRootInode, kFileName));
  co_await sleep_for(2 * options.session_timeout);
  const Result<InodeReply> reply = co_await client.get_namespace().get_inode({}, file.attributes.inode_id);
  CO_ASSERT_LT(get_time(), retention_end_time);
  EXPECT_OK(reply) << "open file erased";
}

}  // namespace ridge
