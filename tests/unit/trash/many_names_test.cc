// A file with more removed names than its inode lists.

#include "admin/cluster_admin.h"
#include "unit/trash/trash_fixture.h"

namespace ridge {
namespace {

class ManyNames : public TrashFixture {
 protected:
  ManyNames() : TrashFixture({.target = {.capacity_bytes = 256 * kMiB}, .has_trash = true}) {}

  // Removes /first and /second, and then kMaxLinkCount later names of the file from /later.
  Task<> remove_all_names() {
    CO_ASSERT_OK(co_await start());
    NamespaceClient& names = client->get_namespace();
    CO_ASSERT_ASSIGN(const InodeReply directory,
                     co_await names.make_directory({}, kRootInode, "later", 0755));
    later_id = directory.attributes.inode_id;
    CO_ASSERT_ASSIGN(const Attributes file, co_await client->put_file({}, "/first", contents));
    file_id = file.inode_id;
    Link previous{kRootInode, "first"};
    for (size_t index = 0; index <= kMaxLinkCount; ++index) {
      const Link next = index == 0 ? Link{kRootInode, "second"} : Link{later_id, std::to_string(index)};
      CO_ASSERT_OK(co_await names.link({}, file_id, next.directory_id, next.name));
      CO_ASSERT_OK(co_await names.unlink({}, previous.directory_id, previous.name));
      previous = next;
    }
    CO_ASSERT_OK(co_await names.unlink({}, previous.directory_id, previous.name));
  }

  Task<Status> apply_action(TrashAction action, std::string path) const {
    const auto expect_success = [](const std::string&, const TrashListing*, Status status) -> Task<bool> {
      EXPECT_OK(status);
      co_return true;
    };
    co_return co_await walk_trash(*client, path, {.action = action, .report_result = expect_success});
  }

  Task<> expect_no_violations() {
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client->get_namespace(), cluster.get_connection()));
    EXPECT_THAT(report.violations, testing::IsEmpty());
  }

  Bytes contents = Bytes::take_string(std::string(8 * kMiB, 'a'));
  InodeId file_id{};
  InodeId later_id{};
};

SIMULATION_TEST_F(ManyNames, OldestNameKeepsTheFile) {
  co_await remove_all_names();
  CO_ASSERT_OK(co_await apply_action(TrashAction::kPurge, "/later"));
  CO_ASSERT_OK(co_await apply_action(TrashAction::kPurge, "/second"));
  co_await expect_no_violations();
  CO_ASSERT_OK(co_await apply_action(TrashAction::kRestore, "/first"));
  CO_ASSERT_ASSIGN(const FileContents restored, co_await client->get_file({}, "/first"));
  EXPECT_TRUE(restored.data.to_string() == std::string(contents.size(), 'a'));
  co_await expect_no_violations();
}

SIMULATION_TEST_F(ManyNames, PurgeOfTheLastNameDeletesTheFile) {
  co_await remove_all_names();
  for (const char* path : {"/later", "/first", "/second"})
    CO_ASSERT_OK(co_await apply_action(TrashAction::kPurge, path));
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(cluster.get_connection()));
  EXPECT_EQ(status.counts.blob_count, 0);
  co_await expect_no_violations();
}

SIMULATION_TEST_F(ManyNames, PurgeForSpaceHidesAllNames) {
  co_await remove_all_names();
  for (bool is_kept = true; is_kept;) {
    CO_ASSERT_OK(co_await client->put_file({}, "/later/filler", contents));
    CO_ASSERT_OK(co_await client->get_namespace().unlink({}, later_id, "filler"));
    co_await sleep_for(5s);
    CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(later_id));
    is_kept = entries.at(0).id.inode_id == file_id;
  }
  CO_ASSERT_ASSIGN(const std::vector<TrashListing> entries, co_await list_entries(kRootInode));
  EXPECT_TRUE(entries.empty());
  co_await expect_no_violations();
}

}  // namespace
}  // namespace ridge
