// Names and their inodes are on different shards, and the inodes' shard learns of some removals late.

#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

constexpr size_t kNameCount = 100;

class LateDecision : public TrashFixture {
 protected:
  // Creates a directory on a shard whose leader, `leader_name`, is on another node than the root directory's.
  Task<Result<InodeId>> create_foreign_directory(std::string& leader_name) {
    RIDGE_CO_ASSIGN(const std::string root_leader_name,
                    co_await cluster.find_leader_name(get_shard_id(kRootInode)));
    for (int index = 0;; ++index) {
      RIDGE_CO_ASSIGN(const InodeReply directory,
                      co_await client->get_namespace().make_directory(
                          {}, kRootInode, fmt::format("directory-{}", index), 0755));
      RIDGE_CO_ASSIGN(leader_name,
                      co_await cluster.find_leader_name(get_shard_id(directory.attributes.inode_id)));
      if (leader_name != root_leader_name) co_return directory.attributes.inode_id;
    }
  }

  // Removes names of the root directory at short intervals. The leader of their inodes crashes once a few
  // have returned, so that others are in each phase of their transaction.
  Task<> start_removals() {
    CO_ASSERT_OK(co_await start());
    std::string leader_name;
    CO_ASSERT_ASSIGN(const InodeId directory_id, co_await create_foreign_directory(leader_name));
    NamespaceClient& names = client->get_namespace();
    for (size_t index = 0; index < kNameCount; ++index) {
      const std::string name = std::to_string(index);
      CO_ASSERT_ASSIGN(const InodeReply file, co_await names.make_symlink({}, directory_id, name, "old"));
      CO_ASSERT_OK(co_await names.link({}, file.attributes.inode_id, kRootInode, name));
    }
    for (size_t index = 0; index < kNameCount && removal_count < 4; ++index) {
      removals.spawn(remove_two_versions(std::to_string(index)));
      co_await sleep_for(200us);
    }
    cluster.get_host(leader_name).crash();
  }

  // The second version is on the shard of the name.
  Task<> remove_two_versions(std::string name) {
    NamespaceClient& names = client->get_namespace();
    CO_ASSERT_OK(co_await names.unlink({}, kRootInode, name));
    ++removal_count;
    CO_ASSERT_OK(co_await names.make_symlink({}, kRootInode, name, "newer"));
    CO_ASSERT_OK(co_await names.unlink({}, kRootInode, name));
    ++removal_count;
  }

  size_t removal_count = 0;  // Of those that have returned.
  TaskGroup removals;
};

SIMULATION_TEST_F(LateDecision, VersionsAreInTheOrderOfTheirRemoval) {
  co_await start_removals();
  co_await removals.join();
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  EXPECT_EQ(entries.size(), removal_count);
  for (size_t index = 0; index < entries.size(); ++index) {
    const bool is_newer = get_shard_id(entries[index].id.inode_id) == get_shard_id(kRootInode);
    EXPECT_EQ(is_newer, index % 2 == 0) << entries[index].id.link.name;
  }
}

SIMULATION_TEST_F(LateDecision, ListingHasEachRemovalThatHasReturned) {
  co_await start_removals();
  co_await sleep_for(100ms);
  const size_t earlier_count = removal_count;
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  EXPECT_GE(entries.size(), earlier_count);
}

}  // namespace
}  // namespace ridge
