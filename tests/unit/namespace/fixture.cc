#include "unit/namespace/fixture.h"

namespace ridge {

Task<Status> NamespaceFixture::start(ShardOptions options) {
  SimulatedClusterOptions cluster_options{.storage_count = 2, .shard_count = kTestShardCount};
  cluster_options.meta.shard = options;
  cluster = std::make_unique<SimulatedCluster>(get_simulator(), cluster_options);
  RIDGE_CO_TRY(co_await cluster->start());
  client = co_await connect_client();
  names = &client->names;
  co_return {};
}

Task<std::unique_ptr<TestClient>> NamespaceFixture::connect_client(Identity identity) {
  auto connection = co_await ClusterConnection::connect(cluster->get_connection_options(std::move(identity)));
  RIDGE_ASSERT(connection.has_value(), "{}", connection.error().message);
  co_return std::make_unique<TestClient>(std::move(*connection));
}

Task<InodeId> NamespaceFixture::create_file(InodeId directory_id, std::string name, uint32_t mode,
                                            Credentials credentials) {
  const Result<InodeReply> reply = co_await names->create({.header = {std::move(credentials)},
                                                           .directory_id = directory_id,
                                                           .name = std::move(name),
                                                           .mode = mode});
  EXPECT_OK(reply);
  co_return reply ? reply->attributes.inode_id : InodeId{};
}

Task<InodeId> NamespaceFixture::create_directory(InodeId directory_id, std::string name, uint32_t mode,
                                                 Credentials credentials) {
  const Result<InodeReply> reply = co_await names->make_directory(credentials, directory_id, name, mode);
  EXPECT_OK(reply);
  co_return reply ? reply->attributes.inode_id : InodeId{};
}

Task<InodeId> NamespaceFixture::create_directory_on(ShardId shard_id) {
  while (true) {
    const InodeId id = co_await create_directory(kRootInode, fmt::format("directory-{}", ++directory_count_));
    if (id == InodeId{} || get_shard_id(id) == shard_id) co_return id;
  }
}

Task<InodeId> NamespaceFixture::find_inode_id(InodeId directory_id, std::string name) {
  const Result<InodeReply> reply = co_await names->lookup(kRoot, directory_id, name);
  if (reply) co_return reply->attributes.inode_id;
  EXPECT_ERROR(reply, ErrorCode::kNotFound);
  co_return InodeId{};
}

Task<Attributes> NamespaceFixture::read_attributes(InodeId inode_id) {
  const Result<InodeReply> reply = co_await names->get_inode(kRoot, inode_id);
  if (reply) co_return reply->attributes;
  EXPECT_ERROR(reply, ErrorCode::kStaleHandle);
  co_return Attributes{};
}

Task<std::map<std::string, InodeId>> NamespaceFixture::list_directory(InodeId directory_id,
                                                                      uint32_t page_size) {
  std::map<std::string, InodeId> entries;
  for (DirectoryCursor cursor = 0; cursor != kEndCursor;) {
    const Result<DirectoryPage> page =
        co_await names->read_directory(kRoot, directory_id, cursor, true, page_size);
    EXPECT_OK(page);
    if (!page) break;
    for (const DirectoryEntry& entry : page->entries) {
      EXPECT_TRUE(entries.emplace(entry.name, entry.attributes->inode_id).second) << entry.name;
    }
    cursor = page->next_cursor;
  }
  co_return entries;
}

Task<> NamespaceFixture::expect_consistent_namespace() {
  CO_ASSERT_ASSIGN(const CheckNamespaceReply report, co_await names->check_namespace());
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_GE(report.inode_count, 1);
}

Task<> NamespaceFixture::fail_over(ShardId shard_id) {
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(shard_id));
  cluster->get_host(leader_name).crash();
  CO_ASSERT_OK(co_await cluster->get_connection().call_shard(shard_id, GetMinimumIssueTimeRequest{}));
  cluster->start_node(leader_name);
}

}  // namespace ridge
