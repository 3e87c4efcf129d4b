#include "admin/moved_files.h"

#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class MovedFiles : public FileCluster {
 protected:
  Task<InodeId> make_directory(InodeId parent_id, std::string name) {
    const CreateRequest request{
        .directory_id = parent_id, .name = std::move(name), .type = FileType::kDirectory, .mode = 0700};
    co_return (co_await client->get_namespace().create(request)).value().attributes.inode_id;
  }

  Task<Result<std::vector<InodeId>>> list_files(Client& caller) {
    return list_moved_files(caller.get_namespace(), caller.get_connection(), {}, {&tree_id, 1}, start_time);
  }

  InodeId tree_id{};
  TimePoint start_time;
};

SIMULATION_TEST_F(MovedFiles, AreListedForTheirTreeAlsoAfterAFailover) {
  co_await start_cluster();
  tree_id = co_await make_directory(kRootInode, "tree");
  co_await make_directory(tree_id, "directory");
  std::vector<InodeId> ids;
  for (const char* path : {"tree/file", "tree/directory/file", "tree/unmoved", "outside"})
    ids.push_back((co_await put_file(path, 10, kTwoMirrors)).id);
  start_time = get_time();
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_OK(co_await names.rename({}, {tree_id, "file"}, {tree_id, "new-file"}));
  CO_ASSERT_OK(co_await names.rename({}, {tree_id, "directory"}, {tree_id, "new-directory"}));
  CO_ASSERT_OK(co_await names.rename({}, {kRootInode, "outside"}, {kRootInode, "new-outside"}));
  EXPECT_THAT((co_await list_files(*client)).value(), testing::UnorderedElementsAre(ids[0], ids[1]));

  const auto user = co_await connect_client({.role = Role::kUser, .user_id = 1001});
  EXPECT_ERROR(co_await list_files(*user), ErrorCode::kPermissionDenied);

  co_await restart_leader(get_shard_id(ids[0]));
  EXPECT_THAT((co_await list_files(*client)).value(), testing::UnorderedElementsAre(ids[0], ids[1], ids[2]));
}

}  // namespace
}  // namespace ridge
