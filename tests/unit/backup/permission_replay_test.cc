#include "meta/change_log/permission_replay.h"

#include <random>

#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

constexpr uint32_t kOwnerId = 9;

Permissions draw_permissions(std::mt19937& random) {
  const auto draw_access = [&] { return static_cast<AccessMask>(random() % 8); };
  Permissions permissions{static_cast<uint32_t>(random() % 01000), kOwnerId,
                          static_cast<uint32_t>(1 + random() % 2)};
  if (random() % 2 == 0) return permissions;
  for (const AclTag tag : {AclTag::kUser, AclTag::kOwningGroup, AclTag::kGroup}) {
    if (tag == AclTag::kOwningGroup)
      permissions.acl_entries.push_back({tag, 0, draw_access()});
    else if (random() % 2 == 0)
      permissions.acl_entries.push_back({tag, static_cast<uint32_t>(1 + random() % 2), draw_access()});
  }
  return permissions;
}

SIMULATION_TEST(PermissionIntersection, GrantsOnlyWhatBothGrant) {
  const std::vector<std::vector<uint32_t>> group_lists{{1}, {2}, {3}, {1, 2}};
  std::mt19937 random(1);
  for (int round = 0; round < 20'000 && !testing::Test::HasFailure(); ++round) {
    const Permissions restored = draw_permissions(random);
    Permissions logged = draw_permissions(random);
    if (round % 4 == 0) logged.acl_entries = restored.acl_entries;
    const Permissions result = intersect_permissions(FileType::kRegular, restored, logged);
    EXPECT_EQ(intersect_permissions(FileType::kRegular, restored, restored), restored);
    for (const uint32_t user_id : {1U, 2U, 3U, kOwnerId}) {
      for (const std::vector<uint32_t>& group_ids : group_lists) {
        const Credentials user{
            .user_id = user_id, .group_id = group_ids.front(), .supplementary_group_ids = group_ids};
        for (const AccessMask access : {1, 2, 4}) {
          EXPECT_GE(find_denied_access(user, result, access),
                    find_denied_access(user, restored, access) | find_denied_access(user, logged, access))
              << "round " << round << ", uid " << user_id;
        }
      }
    }
  }
  co_return;
}

struct PermissionRestore : RestoreTest {
  PermissionRestore() : RestoreTest(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.meta.shard.partition_entry_count = 10;
    return options;
  }
};

SIMULATION_TEST_F(PermissionRestore, RestrictsAllPartitionsOfADirectory) {
  co_await start_cluster();
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client->get_namespace().make_directory({}, kRootInode, "large", 0755));
  const InodeId directory_id = directory.attributes.inode_id;
  for (int index = 0; index < 40; ++index)
    CO_ASSERT_OK(co_await put_file(fmt::format("/large/{}", index), ""));
  co_await back_up("/backups/1");
  CO_ASSERT_ASSIGN(const Attributes changed,
                   co_await client->set_attributes({}, directory_id, {.mode = 0700, .user_id = 7}));
  EXPECT_GT(changed.partition_count, 0);
  co_await sleep_for(2s);
  co_await restore({"/backups/1"});
  CO_ASSERT_ASSIGN(const InodeReply restored, co_await client->get_namespace().get_inode({}, directory_id));
  EXPECT_EQ(get_permissions(restored.attributes), get_permissions(changed));
  co_await sleep_for(5s);
  co_await expect_consistency();
}

SIMULATION_TEST_F(PermissionRestore, LaterOwnerGetsNoRemovedPrivateContents) {
  struct OwnerCase {
    std::string name;
    uint32_t mode = 0;
    bool is_truncated = false;
    uint32_t expected_user_id = 0;
    InodeId inode_id{};
  };
  std::vector<OwnerCase> cases{{"private-directory", 0700, false, 0},
                               {"public-directory", 0755, false, 7},
                               {"private-truncated", 0600, true, 0},
                               {"private-unchanged", 0600, false, 7},
                               {"public-truncated", 0644, true, 7}};
  co_await start_cluster();
  for (OwnerCase& owner_case : cases) {
    if (owner_case.name.ends_with("directory")) {
      CO_ASSERT_ASSIGN(const InodeReply directory, co_await client->get_namespace().make_directory(
                                                       {}, kRootInode, owner_case.name, 0755));
      owner_case.inode_id = directory.attributes.inode_id;
    } else {
      CO_ASSERT_ASSIGN(const Attributes file, co_await put_file("/" + owner_case.name, "secret"));
      owner_case.inode_id = file.inode_id;
    }
    CO_ASSERT_OK(
        co_await client->set_attributes({}, owner_case.inode_id, {.mode = owner_case.mode, .user_id = 5}));
  }
  co_await back_up("/backups/1");
  for (const OwnerCase& owner_case : cases) {
    if (owner_case.is_truncated)
      CO_ASSERT_OK(co_await client->set_attributes({}, owner_case.inode_id, {.size = 0}));
    CO_ASSERT_OK(co_await client->set_attributes({}, owner_case.inode_id, {.user_id = 7}));
  }
  co_await sleep_for(2s);
  co_await restore({"/backups/1"});
  for (const OwnerCase& owner_case : cases) {
    CO_ASSERT_ASSIGN(const InodeReply restored,
                     co_await client->get_namespace().get_inode({}, owner_case.inode_id));
    EXPECT_EQ(restored.attributes.user_id, owner_case.expected_user_id) << owner_case.name;
  }
  EXPECT_THAT(co_await list_changes("/backups/1"),
              testing::Contains(testing::HasSubstr("/private-directory 700 7:0")));
}

}  // namespace
}  // namespace ridge
