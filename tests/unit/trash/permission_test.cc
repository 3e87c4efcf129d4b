// What a restore gives to users who had no such access at the removal.

#include <fcntl.h>

#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

const Credentials kFileOwner{1001, 1001};
const Credentials kDirectoryOwner{1002, 1002};

class TrashPermissions : public TrashFixture {
 protected:
  // Creates /shared, which belongs to kDirectoryOwner, and /shared/file, which belongs to kFileOwner.
  Task<Status> create_file(uint32_t directory_mode, uint32_t file_mode) {
    RIDGE_CO_TRY(co_await start());
    RIDGE_CO_ASSIGN(const InodeReply directory,
                    co_await client->get_namespace().make_directory({}, kRootInode, "shared", 0700));
    link.directory_id = directory.attributes.inode_id;
    RIDGE_CO_ASSIGN(const Attributes file, co_await client->put_file({}, link, Bytes::copy_from("draft")));
    file_id = file.inode_id;
    RIDGE_CO_TRY(co_await set_owner(link.directory_id, kDirectoryOwner, directory_mode));
    co_return co_await set_owner(file_id, kFileOwner, file_mode);
  }

  Task<Status> set_owner(InodeId inode_id, const Credentials& owner, uint32_t mode) const {
    RIDGE_CO_TRY(co_await client->set_attributes(
        {}, inode_id, {.mode = mode, .user_id = owner.user_id, .group_id = owner.group_id}));
    co_return {};
  }

  Task<Status> remove_file() const {
    RIDGE_CO_TRY(co_await client->get_namespace().unlink({}, link.directory_id, link.name));
    co_return {};
  }

  // Returns the first error, or kNotFound without a result.
  Task<Status> apply_action(TrashAction action, Credentials user, std::string path = "/shared/file") const {
    std::optional<Status> first_status;
    RIDGE_CO_TRY(co_await walk_trash(*client, std::move(path),
                                     {action, std::move(user), WallTime::min(), false,
                                      std::bind_front(record_status, std::ref(first_status))}));
    co_return first_status.value_or(Error{ErrorCode::kNotFound, "no entry"});
  }

  Task<uint32_t> get_mode(std::string name = "file") const {
    const Result<InodeReply> reply = co_await client->get_namespace().lookup({}, link.directory_id, name);
    EXPECT_OK(reply);
    co_return reply ? reply->attributes.mode : 0;
  }

  Link link{.name = "file"};
  InodeId file_id{};

 private:
  static Task<bool> record_status(std::optional<Status>& first_status, const std::string& /*path*/,
                                  const TrashListing* /*entry*/, Status status) {
    if (!first_status || *first_status) first_status = std::move(status);
    co_return true;
  }
};

SIMULATION_TEST_F(TrashPermissions, OnlyTheOwnerAndRootRestoreSetIdBits) {
  CO_ASSERT_OK(co_await create_file(0777, 06755));
  for (const Credentials& user : {Credentials(), kFileOwner, kDirectoryOwner}) {
    CO_ASSERT_OK(co_await remove_file());
    CO_ASSERT_OK(co_await apply_action(TrashAction::kRestore, user));
    EXPECT_EQ(co_await get_mode(), user.user_id == kDirectoryOwner.user_id ? 0755 : 06755);
  }
}

SIMULATION_TEST_F(TrashPermissions, OnlyTheOwnerRestoresAFileThatHasAnotherNameOrHasChanged) {
  CO_ASSERT_OK(co_await create_file(0777, 0644));
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.link({}, file_id, kRootInode, "other"));
  CO_ASSERT_OK(co_await remove_file());
  EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kDirectoryOwner), ErrorCode::kRefused);
  CO_ASSERT_ASSIGN(OpenFile file, co_await client->open_file({}, file_id, O_RDWR));
  CO_ASSERT_OK(co_await file.write(0, Bytes::copy_from("secret")));
  CO_ASSERT_OK(co_await file.close());
  CO_ASSERT_OK(co_await names.unlink({}, kRootInode, "other"));
  EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kDirectoryOwner), ErrorCode::kRefused);
  EXPECT_OK(co_await apply_action(TrashAction::kRestore, kFileOwner));
}

SIMULATION_TEST_F(TrashPermissions, ChangeAfterABackwardClockJumpCounts) {
  CO_ASSERT_OK(co_await create_file(0777, 0644));
  CO_ASSERT_OK(co_await client->get_namespace().link({}, file_id, kRootInode, "other"));
  jump_wall_clocks(1h);
  CO_ASSERT_OK(co_await remove_file());
  jump_wall_clocks(-1h);
  CO_ASSERT_OK(co_await client->set_attributes({}, file_id, {.size = 1}));
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "other"));
  co_await sleep_for(1min);
  EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kDirectoryOwner), ErrorCode::kRefused);
}

SIMULATION_TEST_F(TrashPermissions, OnlyTheOwnerRestoresAnOpenFile) {
  CO_ASSERT_OK(co_await create_file(0777, 0644));
  {
    CO_ASSERT_ASSIGN(const OpenFile file, co_await client->open_file({}, file_id, O_RDWR));
    CO_ASSERT_OK(co_await remove_file());
    EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kDirectoryOwner), ErrorCode::kRefused);
    CO_ASSERT_OK(co_await apply_action(TrashAction::kRestore, kFileOwner));
    CO_ASSERT_OK(co_await remove_file());
  }
  // The shard learns of the close only after this restore has begun.
  EXPECT_OK(co_await apply_action(TrashAction::kRestore, kDirectoryOwner));
}

SIMULATION_TEST_F(TrashPermissions, OnlyRootRestoresDevicesAndOnlyTheOwnerFifosAndSockets) {
  CO_ASSERT_OK(co_await create_file(0777, 0644));
  for (const FileType type :
       {FileType::kCharacterDevice, FileType::kBlockDevice, FileType::kFifo, FileType::kSocket}) {
    link.name = std::to_string(static_cast<int>(type));
    const std::string path = "/shared/" + link.name;
    CreateRequest request{.directory_id = link.directory_id, .name = link.name, .type = type};
    CO_ASSERT_ASSIGN(const InodeReply node, co_await client->get_namespace().create(std::move(request)));
    CO_ASSERT_OK(co_await set_owner(node.attributes.inode_id, kFileOwner, 0666));
    CO_ASSERT_OK(co_await remove_file());
    EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kDirectoryOwner, path), ErrorCode::kRefused);
    if (type == FileType::kFifo || type == FileType::kSocket) {
      EXPECT_OK(co_await apply_action(TrashAction::kRestore, kFileOwner, path));
    } else {
      EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, kFileOwner, path), ErrorCode::kRefused);
      EXPECT_OK(co_await apply_action(TrashAction::kRestore, {}, path));
    }
  }
}

SIMULATION_TEST_F(TrashPermissions, EntryThatItsDirectoryKeptPrivateStaysPrivate) {
  CO_ASSERT_OK(co_await create_file(0700, 0644));
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.make_directory({}, link.directory_id, "directory", 0755));
  CO_ASSERT_OK(co_await names.remove_directory({}, link.directory_id, "directory"));
  CO_ASSERT_OK(co_await remove_file());
  CO_ASSERT_OK(co_await set_owner(link.directory_id, kDirectoryOwner, 0711));
  CO_ASSERT_OK(co_await apply_action(TrashAction::kRestore, {}, "/shared"));
  EXPECT_EQ(co_await get_mode(), 0600);
  EXPECT_EQ(co_await get_mode("directory"), 0700);
}

SIMULATION_TEST_F(TrashPermissions, FileThatItsOwnModeKeepsPrivateKeepsThatMode) {
  CO_ASSERT_OK(co_await create_file(0750, 0640));
  CO_ASSERT_OK(co_await set_owner(file_id, kDirectoryOwner, 0640));
  CO_ASSERT_OK(co_await remove_file());
  CO_ASSERT_OK(co_await set_owner(link.directory_id, kDirectoryOwner, 0755));
  CO_ASSERT_OK(co_await apply_action(TrashAction::kRestore, kDirectoryOwner));
  EXPECT_EQ(co_await get_mode(), 0640);
}

SIMULATION_TEST_F(TrashPermissions, FileWithAnotherNameDoesNotReturnIntoAnOpenedDirectory) {
  CO_ASSERT_OK(co_await create_file(0700, 0644));
  CO_ASSERT_OK(co_await client->get_namespace().link({}, file_id, kRootInode, "other"));
  CO_ASSERT_OK(co_await remove_file());
  CO_ASSERT_OK(co_await set_owner(link.directory_id, kDirectoryOwner, 0755));
  EXPECT_ERROR(co_await apply_action(TrashAction::kRestore, {}), ErrorCode::kRefused);
}

SIMULATION_TEST_F(TrashPermissions, RightsOfADirectoryOwnerFollowAChown) {
  const Credentials new_owner{1003, 1003};
  CO_ASSERT_OK(co_await create_file(0755, 0644));
  CO_ASSERT_OK(co_await remove_file());
  CO_ASSERT_OK(co_await set_owner(link.directory_id, new_owner, 0755));
  for (const bool is_directory_removed : {false, true}) {
    if (is_directory_removed)
      CO_ASSERT_OK(co_await client->get_namespace().remove_directory({}, kRootInode, "shared"));
    EXPECT_ERROR(co_await apply_action(TrashAction::kPurge, kDirectoryOwner), ErrorCode::kNotFound);
    EXPECT_OK(co_await apply_action(TrashAction::kList, new_owner));
  }
  EXPECT_OK(co_await apply_action(TrashAction::kPurge, new_owner));
}

}  // namespace
}  // namespace ridge
