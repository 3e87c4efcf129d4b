#include "simulation/cluster/earlier_contents_check.h"

#include <fcntl.h>

#include "admin/file_admin.h"
#include "protocol/file_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/user_redundancy_check.h"

namespace ridge {
namespace {

constexpr uint64_t kFileSize = 20 * kKiB;
// The byte at each offset that is overwritten before the file gains readers.
constexpr char kPrivateByte = 'S';

// Reads each blob of the file in every way that the layout offers to `reader`.
Task<> check_blobs_are_public(Client& reader, InodeId inode_id) {
  CO_ASSERT_ASSIGN(const GetLayoutReply reply,
                   co_await reader.get_shard_caller().call_read(
                       get_shard_id(inode_id),
                       GetLayoutRequest{.inode_id = inode_id, .end_chunk_index = 1, .chunk_limit = 1}));
  const Chunk& chunk = reply.chunks.at(0);
  std::vector<std::pair<TargetId, ReadBlobRequest>> requests;
  visit_layers(chunk, [&](const Layer& layer) {
    for (size_t index = 0; index < layer.units.size(); ++index) {
      const BlobRef& blob = layer.units[index];
      ReadBlobRequest request{.blob_id = blob.blob_id,
                              .expected_checksum = blob.checksum,
                              .length = static_cast<uint32_t>(get_unit_size(layer, index)),
                              .capability = find_capability(chunk.capabilities, blob.blob_id),
                              .mask_token = std::string(find_mask_token(chunk.capabilities, layer))};
      requests.emplace_back(blob.target_id, request);
      request.should_rebuild = true;
      requests.emplace_back(blob.target_id, request);
    }
  });
  for (const auto& [target_id, request] : requests) {
    const Result<ReadBlobReply> blob = co_await reader.get_connection().call_target(target_id, request);
    EXPECT_FALSE(blob && blob->data.to_string().find(kPrivateByte) != std::string::npos)
        << "permission bypass: a new reader got overwritten bytes";
  }
}

}  // namespace

Task<> check_earlier_contents(SimulatedCluster& cluster, Client& admin_client) {
  increment_counter("check: earlier contents");
  const Link link{kRootInode, "earlier-contents"};
  const Link split_link{kRootInode, "earlier-contents-split"};
  std::string contents(kFileSize, 'p');
  std::vector<ByteRange> private_ranges(draw_integer(1, 4));
  for (ByteRange& range : private_ranges) {
    range.begin = draw_integer(0, kFileSize - 1);
    range.end = std::min(kFileSize, range.begin + draw_integer(1, 3000));
    contents.replace(range.begin, range.size(), range.size(), kPrivateByte);
  }
  const bool has_parity = draw_boolean(0.5);
  CO_ASSERT_ASSIGN(
      const Attributes attributes,
      co_await admin_client.put_file({}, link, Bytes::copy_from(contents),
                                     {.mode = 0600, .policy = has_parity ? Policy{1, {2, 1}} : Policy{2}}));
  const InodeId inode_id = attributes.inode_id;
  FileAdmin file_admin(admin_client.get_shard_caller(), {});
  CO_ASSERT_OK(co_await file_admin.resync_mirrors(inode_id));

  CO_ASSERT_ASSIGN(const auto writer, co_await connect_user(cluster, 0));
  CO_ASSERT_ASSIGN(OpenFile file, co_await writer->open_file({}, link, O_RDWR));
  for (const ByteRange range : private_ranges) {
    contents.replace(range.begin, range.size(), range.size(), 'n');
    CO_ASSERT_OK(
        co_await file.write(range.begin, Bytes::copy_from(contents.substr(range.begin, range.size()))));
  }
  const Acl acl{0640, {{AclTag::kUser, 1002, kReadAccess}, {}}};
  const AttributeChange change = draw_boolean(0.5) ? AttributeChange{.access_acl = encode_acl_xattr(acl)}
                                                   : AttributeChange{.mode = 0644};
  CO_ASSERT_ASSIGN(const Attributes public_attributes,
                   co_await admin_client.set_attributes({}, inode_id, change));
  CO_ASSERT_ASSIGN(const auto reader, co_await connect_user(cluster, 1002));
  // A writer with small buffers has committed, so that the mirror may be stale or mixed.
  if (!has_parity &&
      co_await file_admin.change_mirrors(
          inode_id, {.action = MirrorAction::kSplit, .mirror_id = MirrorId{2}, .new_link = split_link})) {
    const Result<FileContents> split_file = co_await reader->get_file({}, split_link);
    EXPECT_FALSE(split_file && split_file->data.to_string().find(kPrivateByte) != std::string::npos)
        << "permission bypass: a split showed overwritten bytes";
    CO_ASSERT_ASSIGN(const InodeReply split_inode,
                     co_await admin_client.get_namespace().lookup({}, kRootInode, split_link.name));
    EXPECT_TRUE(split_inode.attributes.acl_entries == public_attributes.acl_entries)
        << "permission bypass: a split lost the ACL";
    EXPECT_OK(co_await admin_client.get_namespace().unlink({}, kRootInode, split_link.name));
  }
  CO_ASSERT_OK(co_await file.close());
  if (draw_boolean(0.5)) CO_ASSERT_OK(co_await file_admin.resync_mirrors(inode_id));

  CO_ASSERT_ASSIGN(const FileContents read_contents, co_await reader->get_file({}, link));
  EXPECT_TRUE(read_contents.data.to_string() == contents) << "corrupt read of a masked layer";
  co_await check_blobs_are_public(*reader, inode_id);
  for (Client* client : {writer.get(), reader.get()}) EXPECT_OK(co_await client->close());
  EXPECT_OK(co_await admin_client.get_namespace().unlink({}, kRootInode, link.name));
}

}  // namespace ridge
