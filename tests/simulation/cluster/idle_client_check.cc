#include "simulation/cluster/idle_client_check.h"

#include <fcntl.h>

#include "simulation/cluster/hooks.h"

namespace ridge {

Task<> check_idle_client(SimulatedCluster& cluster, Client& client, const Scenario& scenario) {
  increment_counter("check: idle client");
  const ShardOptions& options = scenario.cluster.meta.shard;
  const Duration idle_time = 8 * kKeepAliveInterval + 2 * options.session_timeout;
  const Link link{kRootInode, "idle"};
  CO_ASSERT_OK(co_await client.put_file({}, link, ByteChain()));
  CO_ASSERT_ASSIGN(const auto holder,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await holder->open_file({}, link, O_RDONLY));
  const InodeId inode_id = file.get_inode_id();
  CO_ASSERT_OK(co_await client.get_namespace().unlink({}, link.directory_id, link.name));
  co_await sleep_for(idle_time + options.orphan_retention);
  EXPECT_OK(co_await holder->get_namespace().get_inode({}, inode_id))
      << "open file erased, of an idle client";
  {
    const OpenFile closed_file = std::move(file);
  }
  co_await sleep_for(idle_time);
  EXPECT_GT(holder->get_shard_caller().get_idle_count(get_shard_id(inode_id)), 0) << "endless keep-alives";
  EXPECT_OK(co_await holder->put_file({}, link, ByteChain()));
  CO_ASSERT_OK(co_await holder->close());
}

}  // namespace ridge
