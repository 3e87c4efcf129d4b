// The replay of the change log after splits, and after jumps of the wall clock.

#include <fcntl.h>

#include "support/seeds.h"
#include "unit/backup/restore_fixture.h"

namespace ridge {
namespace {

class RandomRestores : public RestoreTest {
 public:
  RandomRestores() : RestoreTest({.shard_count = 2}) {}

  // No file is written or deleted, so each backup must restore all of its files, in any order of restores.
  Task<> run_random_steps(bool should_jump_clocks) {
    co_await start_cluster();
    for (const ChunkIndex chunk_count : {1, 3, 80}) co_await create_file(chunk_count);
    co_await create_next_backup();
    for (int step_index = 0; step_index < 25 && !testing::Test::HasFailure(); ++step_index) {
      const uint64_t action = draw_index(10);
      if (action < 5)
        co_await change_random_file();
      else if (action < 7)
        co_await create_next_backup();
      else if (action < 8)
        co_await drain_random_server();
      else
        co_await restore_random_backup();
      if (should_jump_clocks && draw_index(4) == 0) jump_wall_clocks(get_random_duration(-2000h, 2000h));
      co_await sleep_for(get_random_duration(0s, 6s));
    }
    if (!testing::Test::HasFailure()) co_await restore_random_backup();
  }

 private:
  struct File {
    std::string name;
    InodeId inode_id{};
    ChunkIndex chunk_count = 0;
  };

  static uint64_t draw_index(size_t count) { return get_runtime().get_random()() % count; }
  static std::string make_record(const File& file, ChunkIndex index) {
    return fmt::format("chunk {} of {}", index, file.chunk_count);
  }
  static std::string get_backup_path(size_t index) { return fmt::format("/backups/{}", index); }

  Task<> create_file(ChunkIndex chunk_count) {
    File file{.name = std::to_string(name_count_++), .chunk_count = chunk_count};
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, "/" + file.name, O_WRONLY | O_CREAT));
    for (ChunkIndex index = 0; index < chunk_count; ++index)
      CO_ASSERT_OK(co_await handle.write(index * kChunkSize, Bytes::take_string(make_record(file, index))));
    CO_ASSERT_OK(co_await handle.close());
    file.inode_id = handle.get_inode_id();
    files_.push_back(file);
  }

  Task<> create_next_backup() {
    CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), get_backup_path(files_by_backup_.size())));
    files_by_backup_.push_back(files_);
  }

  Task<> change_random_file() {
    const File file = files_[draw_index(files_.size())];
    FileAdmin admin(client->get_shard_caller(), {});
    if (draw_index(3) == 0) {
      const Policy policy = draw_index(2) == 0 ? Policy{.data_mirror_count = 2} : Policy{.geometry = {2, 1}};
      CO_ASSERT_OK(co_await admin.convert_mirrors(file.inode_id, policy));
      co_return;
    }
    CO_ASSERT_OK(co_await admin.convert_mirrors(file.inode_id, {.data_mirror_count = 2}));
    CO_ASSERT_OK(co_await wait_for_resync(cluster.get_connection()));
    CO_ASSERT_ASSIGN(const auto page,
                     co_await LayoutFetcher(client->get_shard_caller(), {}).fetch_page(file.inode_id, 0, 1));
    const std::string name = std::to_string(name_count_++);
    CO_ASSERT_ASSIGN(
        const ChangeMirrorsReply reply,
        co_await admin.change_mirrors(file.inode_id, {.action = MirrorAction::kSplit,
                                                      .mirror_id = page.layout->mirrors.at(draw_index(2)).id,
                                                      .new_link = {kRootInode, name}}));
    files_.push_back({name, reply.new_inode_id, file.chunk_count});
  }

  Task<> drain_random_server() {
    const std::string name = cluster.get_storage_names()[draw_index(cluster.get_storage_names().size())];
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(), ChangeServerRequest{name}));
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(),
                                                ChangeServerRequest{name, ServerAction::kEnable}));
  }

  Task<> restore_random_backup() {
    const size_t backup_index = draw_index(files_by_backup_.size());
    co_await restore({get_backup_path(backup_index)});
    CO_ASSERT_TRUE(client != nullptr);
    co_await collect_garbage();
    files_ = files_by_backup_[backup_index];
    for (const File& file : files_) {
      for (ChunkIndex index = 0; index < file.chunk_count; ++index) {
        const std::string record = make_record(file, index);
        const Result<FileContents> contents = co_await client->get_file(
            {}, "/" + file.name, {index * kChunkSize, index * kChunkSize + record.size()});
        CO_ASSERT_OK(contents) << "file " << file.name << " of backup " << backup_index;
        EXPECT_EQ(contents->data.to_string(), record);
      }
    }
    co_await expect_consistency();
  }

  size_t name_count_ = 0;
  std::vector<File> files_;
  std::vector<std::vector<File>> files_by_backup_;
};

Task<> run_steps(bool should_jump_clocks) {
  RandomRestores test;
  co_await test.run_random_steps(should_jump_clocks);
}

TEST(SplitReplay, EachBackupRestoresItsFiles) {
  for (const uint64_t seed : list_test_seeds(3))
    run_simulation([](Simulator&) { return run_steps(false); }, seed);
}

TEST(SplitReplay, EachBackupRestoresItsFilesAfterJumpsOfTheWallClock) {
  for (const uint64_t seed : list_test_seeds(3))
    run_simulation([](Simulator&) { return run_steps(true); }, seed);
}

}  // namespace
}  // namespace ridge
