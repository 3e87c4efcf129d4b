// What `backup diff` reports beside contents and first names, and the table that holds its inodes.

#include <map>

#include "backup/temporary_table.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

using testing::ElementsAre;

struct Comparison : RestoreTest {
  Task<> change_attributes(InodeId inode_id, AttributeChange change) {
    EXPECT_OK(co_await client->set_attributes({}, inode_id, change));
  }

  Task<> create_files(std::vector<std::string> paths) {
    for (const std::string& path : paths) {
      CO_ASSERT_ASSIGN(const Attributes file, co_await put_file(path, path));
      co_await change_attributes(file.inode_id, {.mode = 0644});
      inode_ids.push_back(file.inode_id);
    }
  }
};

SIMULATION_TEST_F(Comparison, NamesEachChangeOfAModeOrAnOwner) {
  co_await start_cluster();
  co_await create_files({"/mode", "/owner", "/group", "/truncated", "/reverted", "/touched"});
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client->get_namespace().make_directory({}, kRootInode, "directory", 0755));
  co_await back_up("/backups/1");
  co_await change_attributes(inode_ids[0], {.mode = 0});
  co_await change_attributes(inode_ids[1], {.user_id = 7});
  co_await change_attributes(inode_ids[2], {.group_id = 8});
  co_await change_attributes(inode_ids[3], {.mode = 0600, .size = 1});
  for (const uint32_t mode : {0666, 0644}) co_await change_attributes(inode_ids[4], {.mode = mode});
  co_await change_attributes(inode_ids[5], {.modification_time = TimeChange()});
  for (const InodeId inode_id : {directory.attributes.inode_id, kRootInode})
    co_await change_attributes(inode_id, {.mode = 0700});
  co_await back_up("/backups/2");
  const auto expected_lines =
      ElementsAre("changed /truncated", "permissions / 700 0:0", "permissions /directory 700 0:0",
                  "permissions /group 644 0:8", "permissions /mode 0 0:0", "permissions /owner 644 7:0",
                  "permissions /truncated 600 0:0");
  EXPECT_THAT(co_await list_changes("/backups/1", "/backups/2"), expected_lines);
  EXPECT_THAT(co_await list_changes("/backups/1"), expected_lines);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    co_await restore({"/backups/1"});
    // This logs the restored mode, which must not hide the earlier one.
    co_await change_attributes(inode_ids[0], {.modification_time = TimeChange()});
    EXPECT_THAT(co_await list_changes("/backups/1"), expected_lines);
  }
}

// The restore brings back a name through which other users may reach the file.
SIMULATION_TEST_F(Comparison, NamesAFileThatLostItsSecondName) {
  co_await start_cluster();
  co_await create_files({"/first"});
  CO_ASSERT_OK(co_await client->get_namespace().link({}, inode_ids[0], kRootInode, "second"));
  co_await back_up("/backups/1");
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "second"));
  co_await back_up("/backups/2");
  EXPECT_THAT(co_await list_changes("/backups/1"), ElementsAre("relinked /first"));
  EXPECT_THAT(co_await list_changes("/backups/1", "/backups/2"), ElementsAre("relinked /first"));
}

SIMULATION_TEST_F(Comparison, ReturnsTheEndOfTheLogOnlyAfterARestore) {
  const auto get_end_time = [&](std::string path) {
    return compare_with_change_log(cluster.get_connection(), std::move(path), {}, [](const FileChange&) {});
  };
  co_await start_cluster();
  co_await back_up("/backups/1");
  co_await sleep_for(1min);
  const WallTime change_time = get_runtime().get_wall_time();
  CO_ASSERT_OK(co_await put_file("/created", ""));
  co_await sleep_for(1min);
  CO_ASSERT_ASSIGN(std::optional<WallTime> end_time, co_await get_end_time("/backups/1"));
  EXPECT_FALSE(end_time);
  co_await restore({"/backups/1"});
  CO_ASSERT_ASSIGN(end_time, co_await get_end_time("/backups/1"));
  EXPECT_TRUE(end_time >= change_time && end_time < change_time + 1min);
  co_await back_up("/backups/2");
  CO_ASSERT_ASSIGN(end_time, co_await get_end_time("/backups/2"));
  EXPECT_FALSE(end_time);
}

TEST(TemporaryTable, EqualsAMapInMemoryAndOnDisk) {
  for (const size_t max_buffer_bytes : {size_t{100}, size_t{kMiB}}) {
    TemporaryTable table(max_buffer_bytes);
    std::map<std::string, std::string> expected_entries;
    for (int index = 0; index < 1000; ++index) {
      const std::string key = std::to_string(index * 7 % 300);
      table.put_value(key, expected_entries[key] = std::to_string(index));
    }
    std::vector<std::pair<const std::string, std::string>> entries;
    table.visit_entries([&](std::string_view key, std::string_view value) {
      EXPECT_EQ(table.find_value(std::string(key)), value);
      entries.emplace_back(key, value);
    });
    EXPECT_THAT(entries, testing::ElementsAreArray(expected_entries));
    EXPECT_FALSE(table.find_value("absent"));
    EXPECT_OK(table.get_status());
  }
}

}  // namespace
}  // namespace ridge
