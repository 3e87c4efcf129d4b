#include "simulation/cluster/user_redundancy_check.h"

#include "client/stored_chunk.h"
#include "protocol/writer_resync_messages.h"
#include "simulation/cluster/hooks.h"

namespace ridge {
namespace {

constexpr Policy kTwoMirrors{.data_mirror_count = 2};
constexpr std::string_view kContents = "record";

// Stores both copies of kContents, and keeps their grant open.
struct Upload {
  Upload(Client& client, InodeId inode_id)
      : writer(client.get_connection(), {.immediate_above_bytes = 0}),
        grants(client.get_shard_caller(), get_shard_id(inode_id)) {}

  Task<Result<ChunkWrite>> store_copies() {
    RIDGE_CO_TRY(co_await chunk.upload.store(make_file_layout(kTwoMirrors),
                                             {0, {{0, kContents.size()}}, Bytes::copy_from(kContents)}));
    co_return chunk.upload.get_write();
  }

  ChunkWriter writer;
  GrantPool grants;
  StoredChunk chunk{grants, writer};
};

}  // namespace

Task<Result<std::unique_ptr<Client>>> connect_user(SimulatedCluster& cluster, uint32_t user_id) {
  const Identity identity{
      .key_id = uint64_t{1} << 32 | user_id, .role = Role::kUser, .user_id = user_id, .group_ids = {user_id}};
  return Client::connect({.connection = cluster.get_connection_options(identity), .uses_leases = false});
}

Task<> check_user_redundancy(SimulatedCluster& cluster, Client& admin_client) {
  increment_counter("check: redundancy from user keys");
  const Link link{kRootInode, "user-redundancy"};
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await admin_client.put_file({}, link, ByteChain(), {.policy = kTwoMirrors}));
  const InodeId inode_id = attributes.inode_id;
  const ShardId shard_id = get_shard_id(inode_id);
  CO_ASSERT_OK(co_await admin_client.set_attributes({}, inode_id, {.mode = 0666}));
  const auto fetch_layout = [&] {
    return admin_client.get_shard_caller().call_read(
        shard_id, GetLayoutRequest{.inode_id = inode_id, .end_chunk_index = 1, .chunk_limit = 1});
  };
  CO_ASSERT_ASSIGN(const auto writer, co_await connect_user(cluster, 1001));
  CO_ASSERT_ASSIGN(const auto other_user, co_await connect_user(cluster, 1002));
  Upload upload(*writer, inode_id);
  Upload other_upload(*other_user, inode_id);
  CO_ASSERT_ASSIGN(ChunkWrite write, co_await upload.store_copies());
  CO_ASSERT_ASSIGN(const ChunkWrite other_write, co_await other_upload.store_copies());

  CommitWriteRequest commit{.inode_id = inode_id, .write = {.chunks = {write}}};
  commit.write.chunks.front().remove_redundancy();
  commit.write.chunks.front().redundancy_mode = RedundancyMode::kClaimed;
  CO_ASSERT_OK(co_await writer->get_shard_caller().send_mutation(shard_id, commit));

  write.extra_layers = other_write.extra_layers;
  write.receipts.back() = other_write.receipts.back();
  const CommitRedundancyRequest request{.chunks = {{inode_id, write}}};
  CO_ASSERT_OK(co_await other_user->get_shard_caller().call_read(shard_id, request));
  CO_ASSERT_ASSIGN(const GetLayoutReply claimed, co_await fetch_layout());
  const auto is_other_copy = [&](const BlobRef& blob) {
    return blob == write.extra_layers.at(0).units.at(0);
  };
  EXPECT_FALSE(has_blob(claimed.chunks.at(0), is_other_copy))
      << "permission bypass: a user attached a copy to the write of another";

  const CommitRedundancyRequest renewal{.renewed_inode_ids = {inode_id}};
  for (const TimePoint end_time = get_time() + kMaxClaimAge / 2; get_time() < end_time;
       co_await sleep_for(1s))
    CO_ASSERT_OK(co_await other_user->get_shard_caller().call_read(shard_id, renewal));
  CO_ASSERT_ASSIGN(const GetLayoutReply resynced, co_await fetch_layout());
  EXPECT_TRUE(is_file_protected(*resynced.layout))
      << "permission bypass: a user renewed the claim of another";

  for (Client* client : {writer.get(), other_user.get()}) EXPECT_OK(co_await client->close());
  EXPECT_OK(co_await admin_client.get_namespace().unlink({}, link.directory_id, link.name));
}

}  // namespace ridge
