#include "simulation/cluster/stale_mirror_check.h"

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "simulation/cluster/hooks.h"

namespace ridge {
namespace {

constexpr size_t kRecordSize = 3;

// With `is_immediate` the writer also stores the copy of each mirror that is current in that chunk.
Task<Status> write_record(SimulatedCluster& cluster, Link link, uint64_t offset, std::string record,
                          bool is_immediate) {
  ClientOptions options{.connection = cluster.get_connection_options()};
  options.connection.write_shape = {.immediate_below_bytes = is_immediate ? kChunkSize : 0,
                                    .resync_buffer_bytes = 0};
  RIDGE_CO_ASSIGN(const auto client, co_await Client::connect(std::move(options)));
  RIDGE_CO_ASSIGN(OpenFile file, co_await client->open_file({}, link, O_WRONLY));
  RIDGE_CO_TRY(co_await file.write(offset, Bytes::copy_from(record)));
  RIDGE_CO_TRY(co_await file.close());
  co_return co_await client->close();
}

// Returns the records of the first two chunks.
Task<Result<std::string>> read_records(SimulatedCluster& cluster, Link link) {
  RIDGE_CO_ASSIGN(const auto client, co_await Client::connect({.connection = cluster.get_connection_options(),
                                                               .unavailable_timeout = 0s}));
  std::string records;
  for (const uint64_t offset : {uint64_t{0}, kChunkSize}) {
    RIDGE_CO_ASSIGN(const FileContents contents,
                    co_await client->get_file({}, link, {offset, offset + kRecordSize}));
    records += contents.data.to_string();
  }
  RIDGE_CO_TRY(co_await client->close());
  co_return records;
}

}  // namespace

Task<> check_stale_mirror(SimulatedCluster& cluster, Client& client) {
  increment_counter("check: stale mirror");
  const Link link{kRootInode, "stale-mirror"};
  const Link split_link{kRootInode, "stale-mirror-split"};
  FileAdmin admin(client.get_shard_caller(), {});
  CO_ASSERT_ASSIGN(const Attributes file,
                   co_await client.put_file({}, link, Bytes::copy_from("old"), {.policy = Policy{2}}));
  CO_ASSERT_OK(co_await write_record(cluster, link, kChunkSize, "old", /*is_immediate=*/true));
  CO_ASSERT_OK(co_await wait_for_resync(client.get_connection()));
  CO_ASSERT_OK(co_await set_resync_paused(client.get_connection(), true));
  CO_ASSERT_OK(co_await write_record(cluster, link, 0, "new", /*is_immediate=*/false));
  CO_ASSERT_OK(co_await write_record(cluster, link, kChunkSize, "new", /*is_immediate=*/true));

  CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin.describe_layout(file.inode_id));
  const std::vector<std::string>& server_names = report.mirrors.front().server_names;
  for (const std::string& name : server_names) cluster.get_host(name).kill();
  const Result<std::string> records = co_await read_records(cluster, link);
  EXPECT_TRUE(!records || *records == "newnew") << "stale read: " << link.name << " has " << *records;
  for (const std::string& name : server_names) cluster.start_node(name);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());

  const Result<ChangeMirrorsReply> split = co_await admin.change_mirrors(
      file.inode_id,
      {.action = MirrorAction::kSplit, .mirror_id = report.layout.mirrors.back().id, .new_link = split_link});
  if (split.has_error_code(ErrorCode::kRefused)) co_return;
  CO_ASSERT_OK(split);
  CO_ASSERT_ASSIGN(const std::string split_records, co_await read_records(cluster, split_link));
  EXPECT_THAT(split_records, testing::AnyOf("oldold", "newold", "newnew"))
      << "two versions: a split file mixes generations";
}

}  // namespace ridge
