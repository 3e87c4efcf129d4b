#pragma once

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "admin/layout_fetcher.h"
#include "backup/comparison.h"
#include "backup/create.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "support/restored_cluster.h"

namespace ridge {

class RestoreTest {
 public:
  explicit RestoreTest(SimulatedClusterOptions options = {}) : cluster(get_simulator(), std::move(options)) {}

  Task<> start_cluster() {
    CO_ASSERT_OK(co_await cluster.start());
    CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
    CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
  }

  Task<Result<Attributes>> put_file(std::string path, std::string_view contents) {
    return client->put_file({}, std::move(path), Bytes::copy_from(contents));
  }

  // Returns the contents, or else the error's code in angle brackets.
  Task<std::string> read_file(std::string path) {
    const Result<FileContents> file = co_await client->get_file({}, std::move(path));
    co_return file ? file->data.to_string() : describe_error(file.error().code);
  }
  static std::string describe_error(ErrorCode code) { return fmt::format("<{}>", code); }

  Task<> back_up(std::string path) {
    EXPECT_OK(co_await wait_for_resync(cluster.get_connection()));
    EXPECT_OK(co_await create_backup(cluster.get_connection(), std::move(path)));
  }

  // Destroys every metadata disk and restores them. The storage servers keep running.
  Task<> restore(RestoreOptions options) {
    client.reset();
    co_await restore_metadata(cluster, std::move(options));
    co_await wait_for_restore();
  }

  Task<> wait_for_restore() {
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster.get_connection_options()}));
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
  }

  Task<std::vector<std::string>> list_lost_paths() {
    std::vector<std::string> paths;
    EXPECT_OK(co_await list_lost_files(client->get_namespace(), cluster.get_connection(),
                                       [&](const LostFile& file) { paths.push_back(file.path); }));
    co_return paths;
  }

  // The last element is the error, if there is one.
  Task<std::vector<std::string>> list_changes(std::string backup_path, std::string newer_backup_path = {}) {
    std::vector<std::string> lines;
    const auto add_line = [&](const FileChange& change) {
      lines.push_back(fmt::format("{} {}", change.kind, change.path));
      if (const auto& permissions = change.permissions)
        lines.back() +=
            fmt::format(" {:o} {}:{}", permissions->mode, permissions->user_id, permissions->group_id);
    };
    Status status;
    if (!newer_backup_path.empty())
      status = co_await compare_backups(backup_path, newer_backup_path, add_line);
    else if (auto end_time =
                 co_await compare_with_change_log(cluster.get_connection(), backup_path, {}, add_line);
             !end_time)
      status = end_time.error();
    std::ranges::sort(lines);
    if (!status) lines.push_back(describe_error(status.error().code));
    co_return lines;
  }

  Task<> expect_consistency() {
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client->get_namespace(), cluster.get_connection()));
    EXPECT_THAT(report.violations, testing::IsEmpty());
  }

  static std::string make_contents(size_t index) { return fmt::format("{:*<40000}", index); }

  // The files are not yet protected when the backup is taken.
  Task<> back_up_new_files() {
    co_await start_cluster();
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), true));
    for (size_t index = 0; index < 20; ++index) {
      CO_ASSERT_ASSIGN(const Attributes file,
                       co_await put_file(fmt::format("/{}", index), make_contents(index)));
      inode_ids.push_back(file.inode_id);
    }
    CO_ASSERT_OK(co_await create_backup(cluster.get_connection(), "/backups/1"));
    CO_ASSERT_OK(co_await set_resync_paused(cluster.get_connection(), false));
  }

  Task<> convert_files(Policy policy) {
    FileAdmin admin(client->get_shard_caller(), {});
    for (const InodeId inode_id : inode_ids) EXPECT_OK(co_await admin.convert_mirrors(inode_id, policy));
  }

  Task<> expect_intact_files() {
    for (size_t index = 0; index < inode_ids.size(); ++index)
      EXPECT_TRUE(co_await read_file(fmt::format("/{}", index)) == make_contents(index)) << index;
    EXPECT_THAT(co_await list_lost_paths(), testing::IsEmpty());
    co_await expect_consistency();
  }

  Task<std::vector<BlobId>> list_blob_ids() {
    std::vector<BlobId> blob_ids;
    for (const InodeId inode_id : inode_ids) {
      const auto page = co_await LayoutFetcher(client->get_shard_caller(), {}).fetch_page(inode_id, 0, 1);
      EXPECT_OK(page);
      if (!page) break;
      for (const SizedBlob& blob : list_blobs(page->chunks.at(0))) blob_ids.push_back(blob.blob.blob_id);
    }
    co_return blob_ids;
  }

  // Moves every blob to four new servers, and destroys the old ones.
  Task<> replace_all_servers() {
    const std::vector<std::string> old_names = cluster.get_storage_names();
    for (const char* name : {"storage-4", "storage-5", "storage-6", "storage-7"}) cluster.start_node(name);
    CO_ASSERT_OK(co_await cluster.wait_until_ready());
    for (const std::string& name : old_names)
      CO_ASSERT_OK(co_await send_operator_command(cluster.get_connection(), ChangeServerRequest{name}));
    CO_ASSERT_OK(co_await wait_for_repair(cluster.get_connection()));
    for (const std::string& name : old_names) cluster.wipe_node(name);
    co_await sleep_for(5s);
  }

  // A target that starts compares all of its blobs with their grants.
  Task<> collect_garbage() {
    for (const std::string& name : cluster.get_storage_names()) {
      cluster.get_host(name).kill();
      cluster.start_node(name);
    }
    co_await sleep_for(30s);
  }

  void jump_wall_clocks(Duration offset) {
    for (const std::string& name : cluster.get_meta_names())
      cluster.get_host(name).get_clock().jump_wall_time(offset);
  }

  SimulatedCluster cluster;
  std::unique_ptr<Client> client;
  std::vector<InodeId> inode_ids;
};

}  // namespace ridge
