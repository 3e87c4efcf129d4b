#include "simulation/cluster/closed_writer_check.h"

#include <fcntl.h>

#include "protocol/lease_messages.h"
#include "runtime/task_group.h"
#include "support/assertions.h"

namespace ridge {
namespace {

constexpr ByteRange kRange{0, 1};
constexpr Duration kRequestInterval = 100ms;
// A request that is younger than this many intervals still waits on the shard, which refuses it after 2 s.
constexpr size_t kRecentRequestCount = 10;
constexpr size_t kMaxRequestCount = 300;

Task<Result<LeaseRangeReply>> lease_range(Client& client, InodeId inode_id, RangeLeaseAction action) {
  return client.get_shard_caller().call_read(
      get_shard_id(inode_id), LeaseRangeRequest{.inode_id = inode_id, .action = action, .range = kRange});
}

Task<> wait_for_writes(Client& client, InodeId inode_id, std::vector<bool>& is_answered) {
  const size_t index = is_answered.size();
  is_answered.push_back(false);
  EXPECT_OK(co_await lease_range(client, inode_id, RangeLeaseAction::kRead));
  is_answered[index] = true;
}

}  // namespace

Task<> check_closed_writer(SimulatedCluster& cluster, Client& client) {
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await client.put_file({}, {kRootInode, "closed"}, ByteChain()));
  const InodeId inode_id = attributes.inode_id;
  // This client has no ContentLeases, so it never polls for recalls.
  CO_ASSERT_ASSIGN(const auto writer,
                   co_await Client::connect({.connection = cluster.get_connection_options()}));
  const RenewLeasesRequest renewal{.session_id = writer->get_shard_caller().get_session_id(),
                                   .is_for_contents = true};
  CO_ASSERT_OK(co_await writer->get_connection().call_shard(get_shard_id(inode_id), renewal));
  CO_ASSERT_ASSIGN(std::optional<OpenFile> file, co_await writer->open_file({}, inode_id, O_RDWR));
  CO_ASSERT_OK(co_await lease_range(*writer, inode_id, RangeLeaseAction::kWrite));

  std::vector<bool> is_answered;
  TaskGroup requests;
  while (std::ranges::count(is_answered, true) == 0) {
    CO_ASSERT_LT(is_answered.size(), kMaxRequestCount) << "no convergence: a range lease outlasts its open";
    if (is_answered.size() == kRecentRequestCount) file.reset();
    requests.spawn(wait_for_writes(client, inode_id, is_answered));
    co_await sleep_for(kRequestInterval);
  }
  CO_ASSERT_TRUE(!file.has_value()) << "write order: a read passed the range lease of an open file";
  co_await sleep_for(kRequestInterval);
  EXPECT_EQ(std::count(is_answered.end() - kRecentRequestCount, is_answered.end(), false), 0)
      << "long stall: requests wait for the range lease of a removed writer";
}

}  // namespace ridge
