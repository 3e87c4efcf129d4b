#include <fcntl.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/checksum.h"
#include "cluster/operator_command.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

constexpr std::string_view kPublicText = "the text that everybody may read";

class EarlierContents : public SecurityFixture {
 protected:
  Task<Status> start_with_paused_resync() {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_TRY(co_await send_operator_command(admin->get_connection(), SetResyncPausedRequest{true}));
    co_await sleep_for(2s);
    file_admin.emplace(owner->get_shard_caller(), Credentials{});
    co_return {};
  }

  Task<Status> write_text(uint64_t offset, std::string_view text) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await owner->open_file({}, private_link, O_RDWR));
    RIDGE_CO_TRY(co_await file.write(offset, Bytes::copy_from(text)));
    co_return co_await file.close();
  }

  Task<Status> set_mode(uint32_t mode) {
    RIDGE_CO_TRY(co_await owner->set_attributes({}, private_id, {.mode = mode}));
    co_return {};
  }

  // Returns the server of the newest layer of mirror 1.
  Task<std::string> get_primary_server() {
    const Result<GetLayoutReply> reply = co_await get_private_layout(*owner);
    const TargetId id = reply->chunks.at(0).copies.at(0).layers.back().units.at(0).target_id;
    co_return get_server_name(*admin->get_connection().get_map(), id);
  }

  std::optional<FileAdmin> file_admin;
};

SIMULATION_TEST_F(EarlierContents, OnlyTheOwnerGetsTheBlobsAndChecksumsOfAStaleMirror) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await write_text(0, kPublicText));
  CO_ASSERT_OK(co_await set_mode(0644));
  CO_ASSERT_ASSIGN(const GetLayoutReply owner_layout, co_await get_private_layout(*owner));
  const BlobRef& stale_blob = owner_layout.chunks.at(0).copies.at(1).layers.at(0).units.at(0);
  const auto read_stale_blob = [&](Client& client, const GetLayoutReply& layout) {
    const uint64_t capability = find_capability(layout.chunks.at(0).capabilities, stale_blob.blob_id);
    return client.get_connection().call_target(stale_blob.target_id,
                                               make_read_request(stale_blob, capability));
  };
  EXPECT_OK(co_await read_stale_blob(*owner, owner_layout));

  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*other_user));
  EXPECT_ERROR(co_await read_stale_blob(*other_user, layout), ErrorCode::kPermissionDenied);
  CO_ASSERT_TRUE(!layout.chunks.at(0).retained_copies.empty());
  visit_blobs(layout.chunks.at(0),
              [&](const BlobRef& blob) { EXPECT_NE(blob.checksum, stale_blob.checksum); });
  CO_ASSERT_ASSIGN(const FileContents contents, co_await other_user->get_file({}, private_link));
  EXPECT_EQ(contents.data.to_string(), kPublicText);
}

SIMULATION_TEST_F(EarlierContents, NewReaderCannotReadTheTruncatedBytesOfABlob) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await owner->set_attributes({}, private_id, {.size = 4}));
  CO_ASSERT_OK(co_await set_mode(0644));
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*other_user));
  const BlobRef blob = get_first_blob(layout);
  const uint64_t capability = find_capability(layout.chunks.at(0).capabilities, blob.blob_id);
  const auto reply =
      co_await other_user->get_connection().call_target(blob.target_id, make_read_request(blob, capability));
  EXPECT_FALSE(reply && reply->data.to_string() == kPrivateText) << "a new reader got truncated bytes";
  EXPECT_NE(blob.checksum, compute_checksum(kPrivateText));

  ReadBlobRequest request = make_read_request(blob, 0);
  const Chunk& chunk = layout.chunks.at(0);
  request.mask_token = find_mask_token(chunk.capabilities, chunk.copies.at(0).layers.at(0));
  CO_ASSERT_ASSIGN(const ReadBlobReply masked_reply,
                   co_await other_user->get_connection().call_target(blob.target_id, request));
  EXPECT_EQ(masked_reply.data.to_string(), "cont" + std::string(kPrivateText.size() - 4, '\0'));

  CO_ASSERT_ASSIGN(const auto third_user, co_await connect_client(make_user_identity(1003)));
  EXPECT_ERROR(co_await third_user->get_connection().call_target(blob.target_id, request),
               ErrorCode::kPermissionDenied);
  request.should_rebuild = true;
  EXPECT_ERROR(co_await other_user->get_connection().call_target(blob.target_id, request),
               ErrorCode::kInvalidArgument);
  request.mask_token.back() ^= 1;
  EXPECT_ERROR(co_await other_user->get_connection().call_target(blob.target_id, request),
               ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(EarlierContents, MaskedLayerIsVerifiedAndRebuiltFromParity) {
  CO_ASSERT_OK(co_await start());
  std::string text = fmt::to_string(fmt::join(std::views::iota(0, 20000), " "));
  const Link link{kRootInode, "striped"};
  CO_ASSERT_ASSIGN(const Attributes attributes,
                   co_await owner->put_file({}, link, Bytes::copy_from(text),
                                            {.mode = 0644, .policy = Policy{1, {2, 1}}}));
  CO_ASSERT_ASSIGN(OpenFile file, co_await owner->open_file({}, link, O_RDWR));
  CO_ASSERT_OK(co_await file.write(100, Bytes::copy_from(kPublicText)));
  CO_ASSERT_OK(co_await file.close());
  text.replace(100, kPublicText.size(), kPublicText);
  CO_ASSERT_OK(co_await FileAdmin(owner->get_shard_caller(), {}).resync_mirrors(attributes.inode_id));
  CO_ASSERT_ASSIGN(
      const VerifyReport report,
      co_await FileAdmin(other_user->get_shard_caller(), {}).verify_mirrors(attributes.inode_id));
  EXPECT_TRUE(report.findings.empty());

  private_id = attributes.inode_id;
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*other_user));
  const Chunk& chunk = layout.chunks.at(0);
  const Layer& layer = chunk.copies.at(0).layers.at(0);
  CO_ASSERT_TRUE(!find_mask_token(chunk.capabilities, layer).empty());
  EXPECT_EQ(find_capability(chunk.capabilities, layer.parity->units.at(0).blob_id), 0);
  cluster.get_host(get_server_name(*admin->get_connection().get_map(), layer.units.at(0).target_id)).kill();
  CO_ASSERT_ASSIGN(const FileContents contents, co_await other_user->get_file({}, link));
  EXPECT_EQ(contents.data.to_string(), text);
}

SIMULATION_TEST_F(EarlierContents, OnlyTheOwnerReadsAStaleMirror) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await write_text(0, "X"));
  CO_ASSERT_OK(co_await set_mode(0644));
  const auto discard_data = [](ByteChain) -> Task<Status> { co_return {}; };
  EXPECT_OK(co_await file_admin->read_mirror(private_id, MirrorId{2}, true, discard_data));
  EXPECT_ERROR(co_await FileAdmin(other_user->get_shard_caller(), {})
                   .read_mirror(private_id, MirrorId{2}, true, discard_data),
               ErrorCode::kNotPermitted);
}

SIMULATION_TEST_F(EarlierContents, StaleMirrorServesItsUnchangedBytesToEveryReader) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await set_mode(0644));
  CO_ASSERT_OK(co_await write_text(0, "X"));
  CO_ASSERT_ASSIGN(const GetLayoutReply layout, co_await get_private_layout(*owner));
  cluster.get_host(get_server_name(*admin->get_connection().get_map(), get_first_blob(layout).target_id))
      .kill();
  CO_ASSERT_ASSIGN(const FileContents contents, co_await other_user->get_file({}, private_link, {1, 100}));
  EXPECT_EQ(contents.data.to_string(), kPrivateText.substr(1));
}

// The file's mode never hid the earlier contents, but any directory above it may have.
SIMULATION_TEST_F(EarlierContents, SplitFileGetsOtherUsersAndSetIdBitsOnlyWithThePresentContents) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await set_mode(0644));
  CO_ASSERT_OK(co_await write_text(0, kPublicText));
  CO_ASSERT_OK(co_await set_mode(06755));
  for (const bool is_stale : {true, false}) {
    const Link link{kRootInode, fmt::format("split-{}", is_stale)};
    CO_ASSERT_OK(co_await file_admin->change_mirrors(
        private_id,
        {.action = MirrorAction::kSplit, .mirror_id = MirrorId{is_stale ? 2U : 3U}, .new_link = link}));
    CO_ASSERT_ASSIGN(const FileContents contents, co_await owner->get_file({}, link));
    EXPECT_EQ(contents.data.to_string(), is_stale ? kPrivateText : kPublicText);
    EXPECT_EQ(contents.attributes.mode, is_stale ? 0700 : 06755);
    CO_ASSERT_OK(co_await file_admin->change_mirrors(private_id,
                                                     {.action = MirrorAction::kAddDataMirrors, .count = 1}));
    CO_ASSERT_OK(co_await file_admin->resync_mirrors(private_id));
  }
}

SIMULATION_TEST_F(EarlierContents, OnlyTheOwnerLinksASetIdProgram) {
  CO_ASSERT_OK(co_await start());
  for (const uint32_t mode : {04777, 02777}) {
    CO_ASSERT_OK(co_await set_mode(mode));
    EXPECT_ERROR(co_await other_user->get_namespace().link({}, private_id, kRootInode, "link"),
                 ErrorCode::kNotPermitted);
  }
  EXPECT_OK(co_await owner->get_namespace().link({}, private_id, kRootInode, "link"));
}

SIMULATION_TEST_F(EarlierContents, RestoreOfPrivateContentsMakesTheFilePrivate) {
  CO_ASSERT_OK(co_await start_with_paused_resync());
  CO_ASSERT_OK(co_await write_text(0, kPublicText));
  CO_ASSERT_OK(co_await set_mode(0644));
  const std::string server_name = co_await get_primary_server();
  cluster.wipe_node(server_name);
  CO_ASSERT_OK(co_await send_operator_command(admin->get_connection(),
                                              ChangeServerRequest{server_name, ServerAction::kFail}));
  co_await sleep_for(5s);
  CO_ASSERT_OK(co_await file_admin->restore_file(private_id));
  CO_ASSERT_ASSIGN(const FileContents contents, co_await owner->get_file({}, private_link));
  EXPECT_EQ(contents.data.to_string(), kPrivateText);
  EXPECT_ERROR(co_await other_user->get_file({}, private_link), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridge
