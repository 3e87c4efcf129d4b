#include "protocol/replacement_messages.h"
#include "support/large_file.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

class OversizedPut : public SecurityFixture {
 protected:
  Task<Result<InodeReply>> create_staging_file(Client& client) {
    return client.get_shard_caller().call_mutation(get_shard_id(private_id),
                                                   CreateStagingFileRequest{{}, private_id});
  }
};

SIMULATION_TEST_F(OversizedPut, NeedsWriteAccessAndKeepsTheOwner) {
  CO_ASSERT_OK(co_await start());
  EXPECT_ERROR(co_await create_staging_file(*other_user), ErrorCode::kPermissionDenied);
  CO_ASSERT_ASSIGN(const InodeReply old_file,
                   co_await owner->get_namespace().set_attributes({}, private_id, {.mode = 0666}));
  CO_ASSERT_ASSIGN(const Attributes file,
                   co_await other_user->put_file({}, private_link, make_large_source("new")));
  EXPECT_EQ(file.inode_id, private_id);
  EXPECT_EQ(file.user_id, old_file.attributes.user_id);
}

SIMULATION_TEST_F(OversizedPut, TakesOnlyAnUnnamedFileOfTheCaller) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await owner->set_attributes({}, private_id, {.mode = 0666}));
  CO_ASSERT_ASSIGN(const InodeReply staging_file, co_await create_staging_file(*owner));
  const auto replace_contents = [&](Client& client, InodeId staging_inode_id) {
    return client.get_shard_caller().call_mutation(
        get_shard_id(private_id), ReplaceContentsRequest{{}, private_id, staging_inode_id, private_link});
  };
  EXPECT_ERROR(co_await replace_contents(*other_user, staging_file.attributes.inode_id),
               ErrorCode::kNotPermitted);
  EXPECT_ERROR(co_await replace_contents(*owner, private_id), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ridge
