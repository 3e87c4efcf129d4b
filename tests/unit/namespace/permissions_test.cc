#include <linux/capability.h>

#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

using PermissionRules = NamespaceFixture;

const Credentials kOwner{.user_id = 1000, .group_id = 100, .supplementary_group_ids = {101}};
const Credentials kStranger{.user_id = 2000, .group_id = 200};

SIMULATION_TEST_F(PermissionRules, ModeBitsGuardNamesAndOpens) {
  CO_ASSERT_OK(co_await start());
  const InodeId directory_id = co_await create_directory(kRootInode, "directory", 0711, kOwner);
  const InodeId file_id = co_await create_file(directory_id, "file", 0640, kOwner);
  EXPECT_OK(co_await names->lookup(kStranger, directory_id, "file"));
  EXPECT_ERROR(co_await names->read_directory(kStranger, directory_id, 0, false),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->make_directory(kStranger, directory_id, "new", 0755),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->make_symlink(kStranger, directory_id, "new", "x"),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->unlink(kStranger, directory_id, "file"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->link(kStranger, file_id, kRootInode, "link"), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await names->get_inode(kStranger, file_id, {.access = kReadAccess}),
               ErrorCode::kPermissionDenied);
  const Credentials member{.user_id = 3000, .group_id = 300, .supplementary_group_ids = {100}};
  EXPECT_OK(co_await names->get_inode(member, file_id, {.access = kReadAccess}));
  EXPECT_ERROR(co_await names->set_attributes(member, file_id, {.size = 0}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->get_inode(kRoot, file_id, {.access = kExecuteAccess}),
               ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(PermissionRules, LinuxCapabilityCoversOnlyMappedOwners) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file", 0600, kOwner);
  Credentials reader = kStranger;
  reader.linux_capabilities = {CAP_TO_MASK(CAP_DAC_READ_SEARCH), {{999, 2}}, {{100, 1}}};
  EXPECT_OK(co_await names->get_inode(reader, file_id, {.access = kReadAccess}));
  EXPECT_ERROR(co_await names->get_inode(reader, file_id, {.access = kWriteAccess}),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->set_attributes(reader, file_id, {.mode = 0666}), ErrorCode::kNotPermitted);
  reader.linux_capabilities.user_ids = {{999, 1}};
  EXPECT_ERROR(co_await names->get_inode(reader, file_id, {.access = kReadAccess}),
               ErrorCode::kPermissionDenied);
  reader.linux_capabilities = {CAP_TO_MASK(CAP_DAC_READ_SEARCH), {{999, 2}}, {{101, 1}}};
  EXPECT_ERROR(co_await names->get_inode(reader, file_id, {.access = kReadAccess}),
               ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(PermissionRules, StickyDirectoryProtectsInodesOnAnyShard) {
  CO_ASSERT_OK(co_await start());
  co_await create_file(kRootInode, "mine", 0666, kStranger);
  co_await create_file(kRootInode, "file", 0666, kOwner);
  EXPECT_ERROR(co_await names->unlink(kStranger, kRootInode, "file"), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await names->rename(kStranger, {kRootInode, "mine"}, {kRootInode, "file"}),
               ErrorCode::kNotPermitted);
  for (uint32_t index = 0; index < kTestShardCount; ++index) {
    co_await create_directory(kRootInode, "directory", 0777, kOwner);
    EXPECT_ERROR(co_await names->remove_directory(kStranger, kRootInode, "directory"),
                 ErrorCode::kNotPermitted);
    EXPECT_ERROR(co_await names->rename(kStranger, {kRootInode, "directory"}, {kRootInode, "other"}),
                 ErrorCode::kNotPermitted);
    EXPECT_OK(co_await names->remove_directory(kOwner, kRootInode, "directory"));
  }
}

SIMULATION_TEST_F(PermissionRules, SetGroupIdDirectoryPassesOnItsGroup) {
  CO_ASSERT_OK(co_await start());
  const InodeId directory_id = co_await create_directory(kRootInode, "directory", 0777, kOwner);
  CO_ASSERT_OK(co_await names->set_attributes(kOwner, directory_id, {.mode = 02777, .group_id = 101}));
  const Attributes file =
      co_await read_attributes(co_await create_file(directory_id, "file", 02755, kStranger));
  EXPECT_EQ(file.group_id, 101);
  EXPECT_EQ(file.mode, 0755);
  const Attributes child =
      co_await read_attributes(co_await create_directory(directory_id, "child", 0755, kStranger));
  EXPECT_EQ(child.group_id, 101);
  EXPECT_EQ(child.mode, 02755);
}

SIMULATION_TEST_F(PermissionRules, AttributeChangesFollowPosixRules) {
  CO_ASSERT_OK(co_await start());
  const InodeId id = co_await create_file(kRootInode, "file", 06777, kOwner);
  EXPECT_ERROR(co_await names->set_attributes(kStranger, id, {.mode = 0777}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await names->set_attributes(kOwner, id, {.user_id = 2000}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await names->set_attributes(kOwner, id, {.group_id = 200}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await names->set_attributes(kStranger, id, {.access_time = TimeChange{WallTime(1s)}}),
               ErrorCode::kNotPermitted);
  EXPECT_OK(co_await names->set_attributes(kStranger, id, {.access_time = TimeChange{}}));
  EXPECT_EQ((co_await read_attributes(id)).mode, 06777);
  EXPECT_OK(co_await names->set_attributes(kOwner, id, {.user_id = 1000, .group_id = 101}));
  EXPECT_EQ((co_await read_attributes(id)).mode, 0777);

  CreateRequest special{
      .header = {kOwner}, .directory_id = kRootInode, .name = "special", .type = FileType::kBlockDevice};
  EXPECT_ERROR(co_await names->create(special), ErrorCode::kNotPermitted);
  special.type = FileType::kFifo;
  EXPECT_EQ((co_await names->create(special))->attributes.type, FileType::kFifo);
}

SIMULATION_TEST_F(PermissionRules, UserKeyIsBoundToItsUidAndToReachableInodes) {
  CO_ASSERT_OK(co_await start());
  const std::unique_ptr<TestClient> user =
      co_await connect_client({.key_id = 7, .role = Role::kUser, .user_id = 2000, .group_ids = {200}});
  const InodeId outer_id = co_await create_directory(kRootInode, "outer", 0755, kOwner);
  InodeId inner_id = kRootInode;
  for (int index = 0; get_shard_id(inner_id) == get_shard_id(kRootInode); ++index)
    inner_id = co_await create_directory(outer_id, fmt::format("inner-{}", index), 0777, kOwner);
  const InodeId file_id = co_await create_file(inner_id, "file", 0666, kOwner);
  const Credentials asserted{.is_prechecked = true};
  CO_ASSERT_ASSIGN(const InodeReply own,
                   co_await user->names.make_directory(asserted, kRootInode, "own", 0755));
  EXPECT_EQ(own.attributes.user_id, 2000);
  EXPECT_ERROR(co_await user->names.set_attributes(asserted, file_id, {.mode = 0}), ErrorCode::kNotPermitted);
  EXPECT_OK(co_await user->names.get_inode(asserted, file_id, {.access = kReadAccess}));

  CO_ASSERT_OK(co_await names->set_attributes(kOwner, outer_id, {.mode = 0700}));
  co_await sleep_for(1s);
  EXPECT_ERROR(co_await user->names.get_inode(asserted, file_id), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await user->names.lookup(asserted, inner_id, "file"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await user->names.link(asserted, file_id, kRootInode, "link"),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await user->names.rename(asserted, {kRootInode, "own"}, {inner_id, "own"}),
               ErrorCode::kPermissionDenied);

  CO_ASSERT_OK(co_await names->link(kRoot, file_id, kRootInode, "public"));
  EXPECT_OK(co_await user->names.get_inode(asserted, file_id));
  CO_ASSERT_OK(co_await names->set_attributes(kOwner, outer_id, {.mode = 0711}));
  EXPECT_OK(co_await user->names.lookup(asserted, inner_id, "file"));
  CO_ASSERT_NE(get_shard_id(file_id), get_shard_id(kRootInode));
  EXPECT_OK(co_await user->names.link(asserted, file_id, kRootInode, "link"));
}

// A link returns once it is decided, which can be before the shard of the file has applied it.
SIMULATION_TEST_F(PermissionRules, NewLinkMakesAFileReachableAtOnce) {
  CO_ASSERT_OK(co_await start());
  const std::unique_ptr<TestClient> user =
      co_await connect_client({.key_id = 7, .role = Role::kUser, .user_id = 2000, .group_ids = {200}});
  for (int index = 0; index < 300; ++index) {
    const InodeId directory_id =
        co_await create_directory(kRootInode, fmt::format("private-{}", index), 0700, kOwner);
    const InodeId file_id = co_await create_file(directory_id, "file", 0666, kOwner);
    CO_ASSERT_OK(co_await names->link(kRoot, file_id, kRootInode, fmt::format("public-{}", index)));
    CO_ASSERT_OK(co_await user->names.get_inode({}, file_id));
  }
}

SIMULATION_TEST_F(PermissionRules, SessionBelongsToItsFirstKey) {
  CO_ASSERT_OK(co_await start());
  co_await create_file(kRootInode, "file");
  const std::unique_ptr<TestClient> user =
      co_await connect_client({.key_id = 7, .role = Role::kUser, .user_id = 2000});
  const CloseSessionRequest request{{.session_id = client->caller.get_session_id()}};
  EXPECT_ERROR(co_await user->connection->call_shard(ShardId{1}, request), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridge
