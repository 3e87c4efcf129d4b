#include "simulation/cluster/full_cluster_check.h"

#include "admin/cluster_admin.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

Task<> write_until_full(Client& client, InodeId directory_id, Policy policy, uint64_t& file_count) {
  const Duration interval = draw_value<Duration>({0s, 200ms});
  const Bytes contents = Bytes::take_string(std::string(draw_value({60'000, 150'000}), 'x'));
  const PutOptions options{.policy = policy};
  for (;; co_await sleep_for(interval)) {
    const Link link{directory_id, fmt::format("filler-{}", file_count++)};
    const Result<Attributes> result = co_await client.put_file({}, link, contents, options);
    if (!result) {
      EXPECT_ERROR(result, ErrorCode::kNoSpace);
      co_return;
    }
    CO_ASSERT_ASSIGN(const InodeReply file, co_await client.get_namespace().lookup(
                                                {}, directory_id, link.name, {.access = kReadAccess}));
    CO_ASSERT_EQ(has_stale_mirror(file.layout.value()), file.layout->mirrors.size() > 1)
        << "resync during a pause";
  }
}

}  // namespace

Task<> check_full_cluster(SimulatedCluster& cluster, Client& client) {
  increment_counter("check: full cluster");
  ClusterConnection& connection = client.get_connection();
  CO_ASSERT_OK(co_await set_resync_paused(connection, true));
  uint64_t file_count = 0;
  for (int round = 0; round < 3; ++round) {
    TaskGroup writers;
    for (uint32_t count = draw_integer(1, 3); count > 0; --count)
      writers.spawn(write_until_full(client, kRootInode,
                                     draw_value<Policy>({{1}, {2}, {2}, {3}, {1, {2, 1}}}), file_count));
    co_await writers.join();
    for (const std::string& name :
         draw_boolean(0.7) ? cluster.get_storage_names() : cluster.get_meta_names()) {
      cluster.get_host(name).crash();
      cluster.start_node(name);
    }
    if (draw_boolean(0.4)) cluster.start_node(fmt::format("storage-{}", cluster.get_storage_names().size()));
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
  }
  CO_ASSERT_OK(co_await set_resync_paused(connection, false));
  CO_ASSERT_ASSIGN(const WaitResult result,
                   co_await wait_for_resync(connection, {.deadline = get_time() + 3min}));
  EXPECT_EQ(result.pending_file_count + result.unplaceable_file_count, 0) << "no space for redundancy";
}

}  // namespace ridge
