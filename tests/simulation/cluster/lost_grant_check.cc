#include "simulation/cluster/lost_grant_check.h"

#include "simulation/cluster/hooks.h"

namespace ridge {

Task<> check_lost_grant(SimulatedCluster& cluster, Client& client) {
  increment_counter("check: lost grant");
  const Link link{kRootInode, "lost-grant"};
  CO_ASSERT_ASSIGN(const Attributes file, co_await client.put_file({}, link, ByteChain()));
  CO_ASSERT_ASSIGN(
      const auto holder,
      co_await Client::connect({.connection = cluster.get_connection_options(), .uses_leases = true}));
  // This connects to the leader, and takes no lease.
  CO_ASSERT_OK(co_await holder->get_namespace().get_inode({}, kRootInode));
  EXPECT_FALSE(co_await with_timeout(1us, holder->get_namespace().get_inode({}, file.inode_id)));
  co_await sleep_for(10ms);
  // record_branch() fails the run if this waits for the holder.
  CO_ASSERT_OK(co_await client.get_namespace().unlink({}, link.directory_id, link.name));
  CO_ASSERT_OK(co_await holder->close());
}

}  // namespace ridge
