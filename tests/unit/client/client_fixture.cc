#include "unit/client/client_fixture.h"

#include <cstring>

#include "admin/cluster_admin.h"

namespace ridge {

std::string make_random_data(size_t size) {
  std::string data(round_up(size, sizeof(uint64_t)), '\0');
  uint64_t word = get_runtime().get_random()();
  for (size_t offset = 0; offset < data.size(); offset += sizeof(word)) {
    word = word * 6364136223846793005U + 1442695040888963407U;
    std::memcpy(&data[offset], &word, sizeof(word));
  }
  data.resize(size);
  return data;
}

testing::AssertionResult has_bytes(const Result<ByteChain>& actual, std::string_view expected) {
  if (!actual) return check_success("the read", actual);
  const std::string bytes = actual->to_string();
  if (bytes == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "got " << bytes.size() << " bytes, expected " << expected.size()
                                     << "; the first difference is at index "
                                     << std::ranges::mismatch(bytes, expected).in1 - bytes.begin();
}

testing::AssertionResult has_bytes(const Result<FileContents>& actual, std::string_view expected) {
  return actual ? has_bytes(Result<ByteChain>(actual->data), expected) : check_success("the get", actual);
}

SimulatedClusterOptions ClientFixture::get_cluster_options() { return {.storage_count = 8}; }

Task<Status> ClientFixture::start(Policy policy, ClientOptions options) {
  RIDGE_CO_TRY(co_await cluster.start());
  RIDGE_CO_ASSIGN(client, co_await connect_client(options));
  RIDGE_CO_ASSIGN(other_client, co_await connect_client(options));
  RIDGE_CO_TRY(co_await client->set_attributes(root_user, kRootInode, {.policy = policy}));
  co_return {};
}

Task<Result<std::unique_ptr<Client>>> ClientFixture::connect_client(ClientOptions options) {
  options.connection = cluster.get_connection_options();
  return Client::connect(std::move(options));
}

Task<Result<GetLayoutReply>> ClientFixture::get_layout(InodeId inode_id) {
  const GetLayoutRequest request{
      .inode_id = inode_id, .end_chunk_index = kMaxFileSize / kChunkSize, .chunk_limit = kMaxChunkPageSize};
  return other_client->get_shard_caller().call_read(get_shard_id(inode_id), request);
}

Task<std::set<std::string>> ClientFixture::list_servers(InodeId inode_id, MirrorId mirror_id) {
  std::set<std::string> server_names;
  const Result<GetLayoutReply> reply = co_await get_layout(inode_id);
  EXPECT_OK(reply);
  if (!reply) co_return server_names;
  for (const Chunk& chunk : reply->chunks) {
    for (const BlobRef& blob : list_mirror_blobs(chunk, mirror_id)) {
      server_names.insert(get_server_name(*cluster.get_connection().get_map(), blob.target_id));
    }
  }
  co_return server_names;
}

Task<Status> ClientFixture::wait_until_protected() {
  RIDGE_CO_ASSIGN(const WaitResult result,
                  co_await wait_for_resync(cluster.get_connection(), {.deadline = get_time() + 300s}));
  if (result.outcome == WaitOutcome::kProtected) co_return {};
  co_return make_error(ErrorCode::kTimeout, "{} files are pending, {} lost and {} unplaceable",
                       result.pending_file_count, result.lost_file_count, result.unplaceable_file_count);
}

Task<Status> ClientFixture::check_consistency() {
  RIDGE_CO_ASSIGN(const CheckReport report,
                  co_await check_cluster(other_client->get_namespace(), cluster.get_connection()));
  if (report.violations.empty()) co_return {};
  co_return Error{ErrorCode::kCorrupt, report.violations.front()};
}

Task<Status> ClientFixture::end_session(const OpenFile& file) const {
  const CloseSessionRequest request{{.session_id = client->get_shard_caller().get_session_id()}};
  RIDGE_CO_TRY(co_await client->get_connection().call_shard(get_shard_id(file.get_inode_id()), request));
  co_return {};
}

Task<Status> ClientFixture::lose_locks(const OpenFile& file) const {
  RIDGE_CO_TRY(co_await end_session(file));
  RIDGE_CO_TRY(co_await other_client->get_namespace().test_lock(root_user, file.get_inode_id(),
                                                                {.mode = LockMode::kExclusive}));
  co_return {};
}

}  // namespace ridge
