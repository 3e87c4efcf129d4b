#include "unit/security/security_fixture.h"

namespace ridge {

Identity SecurityFixture::make_user_identity(uint32_t user_id) {
  return {
      .key_id = user_id, .user_id = user_id, .group_ids = {user_id}, .name = fmt::format("user-{}", user_id)};
}

Task<Status> SecurityFixture::start() {
  RIDGE_CO_TRY(co_await cluster.start());
  RIDGE_CO_ASSIGN(admin, co_await connect_client({.key_id = 1, .role = Role::kAdmin, .name = "admin"}));
  RIDGE_CO_ASSIGN(owner, co_await connect_client(make_user_identity(1001)));
  RIDGE_CO_ASSIGN(other_user, co_await connect_client(make_user_identity(1002)));
  RIDGE_CO_TRY(co_await admin->set_attributes({}, kRootInode, {.mode = 01777, .policy = Policy{2}}));
  RIDGE_CO_ASSIGN(const Attributes file,
                  co_await owner->put_file({}, private_link, Bytes::copy_from(kPrivateText), {.mode = 0600}));
  private_id = file.inode_id;
  co_return co_await FileAdmin(owner->get_shard_caller(), {}).resync_mirrors(private_id);
}

Task<Result<std::unique_ptr<Client>>> SecurityFixture::connect_client(Identity identity) {
  return Client::connect({.connection = cluster.get_connection_options(std::move(identity))});
}

Task<Result<GetLayoutReply>> SecurityFixture::get_private_layout(Client& client, uint32_t chunk_limit) const {
  return client.get_shard_caller().call_read(
      get_shard_id(private_id),
      GetLayoutRequest{.inode_id = private_id, .end_chunk_index = 1, .chunk_limit = chunk_limit});
}

Task<std::vector<AuditRecord>> SecurityFixture::list_audit_records(std::string action) {
  std::vector<AuditRecord> records;
  for (AuditReader reader(admin->get_connection(), WallTime());;) {
    const Result<std::optional<AuditRecord>> record = co_await reader.read_record();
    EXPECT_OK(record);
    if (!record || !*record) co_return records;
    if ((*record)->action == action) records.push_back(**record);
  }
}

ReadBlobRequest SecurityFixture::make_read_request(const BlobRef& blob, uint64_t capability) {
  return {.blob_id = blob.blob_id,
          .expected_checksum = blob.checksum,
          .length = kPrivateText.size(),
          .capability = capability};
}

const BlobRef& SecurityFixture::get_first_blob(const GetLayoutReply& reply) {
  return reply.chunks.at(0).copies.at(0).layers.at(0).units.at(0);
}

}  // namespace ridge
