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

}  // namespace
}  // namespace ridge
