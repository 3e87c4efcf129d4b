#include "unit/namespace/fixture.h"

namespace ridge {
namespace {

using Acls = NamespaceFixture;

const Credentials kAclOwner{.user_id = 1000, .group_id = 100, .umask = 077};
const Credentials kAnalyst{.user_id = 2000, .group_id = 200, .supplementary_group_ids = {201}};
const AclEntries kAnalystEntries = {{AclTag::kUser, 2000, 7}, {AclTag::kOwningGroup, 0, 0}};

TEST(AclEncoding, RefusesInvalidValues) {
  const Acl acl{0750, kAnalystEntries};
  const std::string value = encode_acl_xattr(acl);
  EXPECT_EQ(*decode_acl_xattr(value), acl);
  const auto erase_entry = [&](size_t index) { return std::string(value).erase(4 + 8 * index, 8); };
  const auto set_byte = [&](size_t offset, char byte) {
    return std::string(value).replace(offset, 1, 1, byte);
  };
  for (const std::string& invalid_value :
       {value.substr(1), value + value.substr(4), erase_entry(0), erase_entry(2), erase_entry(3),
        erase_entry(4), set_byte(0, 1), set_byte(4, 0), set_byte(6, 8), set_byte(12, 3), set_byte(12, 8),
        set_byte(36, 64)})
    EXPECT_ERROR(decode_acl_xattr(invalid_value), ErrorCode::kInvalidArgument);
}

TEST(AclRules, EachWayToGainReadPermissionCounts) {
  const AclEntries denial = {{AclTag::kUser, 2000, 0}, {AclTag::kOwningGroup, 0, 4}};
  EXPECT_TRUE(may_add_readers({0640}, {0640, 0, 0, kAnalystEntries}));
  EXPECT_TRUE(may_add_readers({0644, 0, 0, denial}, {0644}));
  EXPECT_TRUE(may_add_readers({0644, 0, 0, denial}, {0604, 0, 0, denial}));
  EXPECT_FALSE(may_add_readers({0644, 0, 0, denial}, {0640, 0, 0, denial}));
  EXPECT_FALSE(may_add_readers({0644}, {0644, 0, 0, kAnalystEntries}));
}

TEST(AclRules, AddsReadersExactlyIfSomeUserGainsReadPermission) {
  std::vector<Permissions> all_permissions;
  for (const uint32_t mode : {0600U, 0604U, 0620U, 0624U, 0640U, 0644U}) {
    for (const uint32_t group_id : {1U, 2U}) {
      all_permissions.push_back({mode, 0, group_id});
      // Each named entry denies, grants or is absent.
      for (uint32_t index = 0; index < 2 * 3 * 3; ++index) {
        AclEntries entries;
        if (index % 3 < 2) entries.push_back({AclTag::kUser, 1, index % 3 * kReadAccess});
        entries.push_back({AclTag::kOwningGroup, 0, index / 9 * kReadAccess});
        if (index / 3 % 3 < 2) entries.push_back({AclTag::kGroup, 2, index / 3 % 3 * kReadAccess});
        all_permissions.push_back({mode, 0, group_id, entries});
      }
    }
  }
  const std::vector<Credentials> users = {{1, 1}, {1, 2}, {1, 3}, {1, 1, {2}},
                                          {2, 1}, {2, 2}, {2, 3}, {2, 1, {2}}};
  for (const Permissions& before : all_permissions) {
    for (const Permissions& after : all_permissions) {
      const bool expected = std::ranges::any_of(users, [&](const Credentials& user) {
        return find_denied_access(user, before, kReadAccess) > find_denied_access(user, after, kReadAccess);
      });
      ASSERT_EQ(may_add_readers(before, after), expected)
          << format_acls(before) << " to " << format_acls(after);
    }
  }
}

SIMULATION_TEST_F(Acls, OnlyTheOwnerSetsAValidAcl) {
  CO_ASSERT_OK(co_await start());
  const InodeId file_id = co_await create_file(kRootInode, "file", 0666, kAclOwner);
  EXPECT_EQ((co_await read_attributes(file_id)).mode, 0600);
  const std::string acl = encode_acl_xattr(Acl{0660, kAnalystEntries});
  EXPECT_ERROR(co_await names->set_attributes(kAclOwner, file_id, {.access_acl = "x"}),
               ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await names->set_attributes(kAclOwner, file_id, {.default_acl = acl}),
               ErrorCode::kPermissionDenied);
  EXPECT_OK(co_await names->set_attributes(kAclOwner, file_id, {.access_acl = acl}));
  EXPECT_OK(co_await names->get_inode(kAnalyst, file_id, {.access = kReadAccess | kWriteAccess}));
  EXPECT_ERROR(co_await names->set_attributes(kAnalyst, file_id, {.access_acl = ""}),
               ErrorCode::kNotPermitted);
  EXPECT_OK(co_await names->set_attributes(kAclOwner, file_id, {.mode = 0640}));
  EXPECT_ERROR(co_await names->get_inode(kAnalyst, file_id, {.access = kWriteAccess}),
               ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(Acls, OneGroupEntryMustGrantBothWriteAndSearch) {
  CO_ASSERT_OK(co_await start());
  const InodeId directory_id = co_await create_directory(kRootInode, "directory");
  co_await create_file(directory_id, "file");
  const Acl acl{
      0770, {{}, {AclTag::kGroup, 200, kReadAccess | kWriteAccess}, {AclTag::kGroup, 201, kExecuteAccess}}};
  CO_ASSERT_OK(co_await names->set_attributes(kRoot, directory_id, {.access_acl = encode_acl_xattr(acl)}));
  EXPECT_OK(co_await names->read_directory(kAnalyst, directory_id, 0, /*should_include_attributes=*/true));
  EXPECT_ERROR(co_await names->make_symlink(kAnalyst, directory_id, "new", "x"),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->make_directory(kAnalyst, directory_id, "new", 0755),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->unlink(kAnalyst, directory_id, "file"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await names->rename(kAnalyst, {directory_id, "file"}, {directory_id, "new"}),
               ErrorCode::kPermissionDenied);
}

SIMULATION_TEST_F(Acls, ApplyToEveryPartitionOfADirectory) {
  CO_ASSERT_OK(co_await start({.partition_entry_count = 8}));
  const InodeId directory_id = co_await create_directory(kRootInode, "directory", 0700, kAclOwner);
  for (int index = 0; (co_await read_attributes(directory_id)).partition_count == 0; ++index)
    co_await create_file(directory_id, fmt::format("old-{}", index));
  const std::string acl = encode_acl_xattr(Acl{0770, kAnalystEntries});
  CO_ASSERT_OK(
      co_await names->set_attributes(kAclOwner, directory_id, {.access_acl = acl, .default_acl = acl}));
  for (int index = 0; index < 32; ++index) {
    const Attributes file = co_await read_attributes(co_await create_file(
        directory_id, fmt::format("new-{}", index), 0666, index % 2 == 0 ? kAnalyst : kAclOwner));
    EXPECT_EQ(file.mode, 0660);
    EXPECT_EQ(file.acl_entries, kAnalystEntries);
  }
  co_await expect_consistent_namespace();
}

}  // namespace
}  // namespace ridge
