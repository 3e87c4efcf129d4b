// Backups that are taken during the split or put of a large file.

#include "support/large_file.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

class UnfinishedTransfer : public RestoreTest {
 public:
  UnfinishedTransfer() : RestoreTest({.meta = {.files = {.transfer_step_interval = 1s}}}) {}

  Task<> put_large_file(std::string label) {
    CO_ASSERT_ASSIGN(const Attributes file, co_await client->put_file({}, "/file", make_large_source(label)));
    inode_id = file.inode_id;
    EXPECT_OK(co_await wait_for_resync(cluster.get_connection()));
  }

  Task<> split_file() {
    FileAdmin admin(client->get_shard_caller(), {});
    EXPECT_OK(co_await admin.change_mirrors(
        inode_id,
        {.action = MirrorAction::kSplit, .mirror_id = MirrorId{2}, .new_link = {kRootInode, "split"}}));
  }

  // Every blob moves after the backup, so the restore needs the change log.
  Task<> back_up_and_restore(Task<> command, std::string destination_name) {
    TaskGroup tasks;
    tasks.spawn(std::move(command));
    co_await wait_for_transfer_start(*client, destination_name);
    CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
    co_await wait_for_transfer_start(*client, destination_name);
    co_await replace_all_servers();
    co_await tasks.join();
    co_await restore({"/backups/1"});
    co_await collect_garbage();
    co_await expect_consistency();
  }

  InodeId inode_id{};
};

SIMULATION_TEST_F(UnfinishedTransfer, RestoreFinishesASplit) {
  co_await start_cluster();
  co_await put_large_file("first");
  co_await back_up_and_restore(split_file(), "split");
  for (const char* path : {"/file", "/split"}) co_await expect_chunk_records(*client, path, "first");
}

SIMULATION_TEST_F(UnfinishedTransfer, RestoreFinishesAPut) {
  co_await start_cluster();
  co_await put_large_file("first");
  co_await back_up_and_restore(put_large_file("new"), "file");
  co_await expect_chunk_records(*client, "/file", "new");
}

}  // namespace
}  // namespace ridge
