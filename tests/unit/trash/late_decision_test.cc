// A name and its inode are on different shards, and the inode's shard learns of the removal late.

#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

class LateDecision : public TrashFixture {
 protected:
  // Gives the name "file" in the root to an inode of a shard whose leader is on another node than the root's,
  // and removes it. That node crashes before it gets the decision. Returns the inode's id.
  Task<Result<InodeId>> remove_foreign_file() {
    NamespaceClient& names = client->get_namespace();
    RIDGE_CO_ASSIGN(const std::string root_leader_name,
                    co_await cluster.find_leader_name(get_shard_id(kRootInode)));
    for (int index = 0;; ++index) {
      RIDGE_CO_ASSIGN(const InodeReply directory,
                      co_await names.make_directory({}, kRootInode, std::to_string(index), 0755));
      const InodeId directory_id = directory.attributes.inode_id;
      RIDGE_CO_ASSIGN(const std::string leader_name,
                      co_await cluster.find_leader_name(get_shard_id(directory_id)));
      if (leader_name == root_leader_name) continue;
      RIDGE_CO_ASSIGN(const InodeReply file, co_await names.make_symlink({}, directory_id, "file", "older"));
      RIDGE_CO_TRY(co_await names.link({}, file.attributes.inode_id, kRootInode, "file"));
      RIDGE_CO_TRY(co_await names.unlink({}, kRootInode, "file"));
      cluster.get_host(leader_name).crash();
      co_return file.attributes.inode_id;
    }
  }
};

SIMULATION_TEST_F(LateDecision, VersionsAreInTheOrderOfTheirRemoval) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_ASSIGN(const InodeId older_id, co_await remove_foreign_file());
  NamespaceClient& names = client->get_namespace();
  CO_ASSERT_ASSIGN(const InodeReply newer, co_await names.make_symlink({}, kRootInode, "file", "newer"));
  CO_ASSERT_OK(co_await names.unlink({}, kRootInode, "file"));
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  CO_ASSERT_TRUE(entries.size() == 2);
  EXPECT_EQ(entries[0].id.inode_id, newer.attributes.inode_id);
  EXPECT_EQ(entries[1].id.inode_id, older_id);
}

SIMULATION_TEST_F(LateDecision, ListingHasTheEntryAtOnce) {
  CO_ASSERT_OK(co_await start());
  CO_ASSERT_OK(co_await remove_foreign_file());
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  EXPECT_EQ(entries.size(), 1);
}

}  // namespace
}  // namespace ridge
