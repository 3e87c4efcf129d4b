#include "simulation/cluster/backup_check.h"

#include <fcntl.h>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "admin/key_admin.h"
#include "backup/comparison.h"
#include "backup/create.h"
#include "cluster/operator_command.h"
#include "meta/change_log/page_store.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/restored_cluster.h"

namespace ridge {
namespace {

constexpr char kBackupPath[] = "/backups/1";
constexpr char kNewerBackupPath[] = "/backups/2";
constexpr uint64_t kRevokedKeyId = 0xdead;
constexpr ByteRange kComparedRange{0, 256 * kKiB};
constexpr char kMoveCounterName[] = "branch: blob repaired or moved";
// An idle shard has sealed its change log after this time.
constexpr Duration kIdleTime = 5s;

std::string make_chunk_contents(const std::string& path, ChunkIndex index) {
  return fmt::format("{} {:*<20000}", path, index);
}

// Returns false if background rebalancing keeps the shards busy.
Task<bool> wait_until_idle() {
  const uint64_t& move_count = get_hooks().counters[kMoveCounterName];
  for (const TimePoint deadline = get_time() + 1min; get_time() < deadline;) {
    const uint64_t initial_count = move_count;
    co_await sleep_for(kIdleTime);
    if (move_count == initial_count) co_return true;
  }
  co_return false;
}

// Returns the running servers that lack the last page of the root directory's shard on one of their targets.
Task<std::vector<std::string>> list_servers_without_last_page(SimulatedCluster& cluster) {
  ClusterConnection& connection = cluster.get_connection();
  PageLister lister(connection, get_page_blob_id(get_shard_id(kRootInode), 0));
  std::vector<TargetId> holder_ids;
  for (auto pages = co_await lister.list_next_pages(); !pages.empty();
       pages = co_await lister.list_next_pages())
    holder_ids = pages.back().target_ids;
  std::vector<std::string> names;
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  for (const TargetInfo& target : map->targets) {
    if (target.state == TargetState::kUp && std::ranges::count(holder_ids, target.id) == 0)
      names.push_back(get_server_name(*map, target.id));
  }
  co_return names;
}

// Returns true if the diff is complete. It may fail only by reporting a gap, in a log that can have one.
bool check_diff_status(const Result<std::optional<WallTime>>& status, bool is_log_complete) {
  if (status) return true;
  EXPECT_TRUE(!is_log_complete && status.has_error_code(ErrorCode::kDataUnavailable))
      << "backup diff fails without a cause: " << status.error().message;
  return false;
}

}  // namespace

Task<> BackupCheck::back_up_files() {
  for (const uint64_t chunk_count : {1, 1, 2, 5}) {
    const std::string path = fmt::format("/unchanged-{}", files_.size());
    CO_ASSERT_ASSIGN(OpenFile file, co_await client_.open_file({}, path, O_WRONLY | O_CREAT));
    for (ChunkIndex index = 0; index < chunk_count; ++index)
      CO_ASSERT_OK(
          co_await file.write(index * kChunkSize, Bytes::take_string(make_chunk_contents(path, index))));
    CO_ASSERT_OK(co_await file.close());
    files_.push_back({path, file.get_inode_id(), chunk_count});
  }
  CO_ASSERT_OK(co_await client_.put_file({}, "/deleted-last", ByteChain()));
  CO_ASSERT_ASSIGN(const InodeReply directory,
                   co_await client_.get_namespace().make_directory({}, kRootInode, "private-last", 0755));
  directory_id_ = directory.attributes.inode_id;
  CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
  CO_ASSERT_OK(co_await create_backup(client_.get_connection(), kBackupPath));
  conversions_.spawn(convert_files());
}

Task<> BackupCheck::convert_files() {
  FileAdmin admin(client_.get_shard_caller(), {});
  for (co_await sleep_for(1s); !should_stop_; co_await sleep_for(get_random_duration(0s, 3s))) {
    const File& file = files_[get_runtime().get_random()() % files_.size()];
    const Policy policy = draw_boolean(0.5) ? Policy{.data_mirror_count = 2} : Policy{.geometry = {2, 1}};
    if (co_await admin.convert_mirrors(file.inode_id, policy))
      increment_counter("operation: convert after a backup");
  }
}

Task<> BackupCheck::stop_conversions() {
  should_stop_ = true;
  co_await conversions_.join();
}

Task<Status> BackupCheck::check_contents(Client& client, File file) {
  for (ChunkIndex index = 0; index < file.chunk_count; ++index) {
    const std::string expected = make_chunk_contents(file.path, index);
    const ByteRange range{index * kChunkSize, index * kChunkSize + expected.size()};
    RIDGE_CO_ASSIGN(const FileContents contents, co_await client.get_file({}, file.path, range));
    if (contents.data.to_string() != expected)
      co_return make_error(ErrorCode::kCorrupt, "chunk {} differs", index);
  }
  co_return {};
}

Task<> BackupCheck::make_last_changes() {
  const std::vector<std::string>& names = cluster_.get_storage_names();
  const bool has_outage = draw_boolean(0.4);
  if (has_outage && draw_boolean(0.7)) late_server_name_ = draw_element(names);
  for (const std::string& name : names) {
    if (has_outage && name != late_server_name_) cluster_.get_host(name).kill();
  }
  const bool are_disks_full = !has_outage && draw_boolean(0.3);
  if (are_disks_full) co_await fill_storage_disks(cluster_);
  co_await sleep_for(get_random_duration(0s, 5s));

  NamespaceClient& client = client_.get_namespace();
  if (const auto status = co_await with_timeout(5s, client.unlink({}, kRootInode, "deleted-last"));
      status && *status)
    changed_paths_.insert("/deleted-last");
  else
    EXPECT_TRUE(has_outage) << "no convergence: a deletion fails although all servers run";
  if (draw_boolean(0.5)) {
    const auto reply = co_await with_timeout(5s, client.make_directory({}, kRootInode, "created-last", 0755));
    if (reply && *reply) changed_paths_.insert("/created-last");
  }
  if (draw_boolean(0.3)) co_await restrict_permissions();
  if (!late_server_name_.empty()) cluster_.get_host(late_server_name_).kill();
  is_log_complete_ = !has_outage && !are_disks_full && draw_boolean(0.5) && co_await wait_until_idle();
}

Task<> BackupCheck::restrict_permissions() {
  const std::vector<File> candidates{{"/", kRootInode}, {"/private-last", directory_id_}, files_.front()};
  const File& file = candidates[get_runtime().get_random()() % candidates.size()];
  const AttributeChange change =
      draw_boolean(0.7) ? AttributeChange{.mode = 0700} : AttributeChange{.user_id = 7};
  const auto reply =
      co_await with_timeout(5s, client_.get_namespace().set_attributes({}, file.inode_id, change));
  if (!reply || !*reply) co_return;
  increment_counter("operation: chmod or chown after a backup");
  changed_paths_.insert(file.path);
}

Task<> BackupCheck::check_revoked_key() {
  increment_counter("check: revoked key after a restore");
  const auto connection = co_await with_timeout(
      5s, ClusterConnection::connect(
              cluster_.get_connection_options({.key_id = kRevokedKeyId, .role = Role::kAdmin})));
  EXPECT_FALSE(connection && *connection) << "unsafe answer: a restored root group accepts a revoked key";
}

Task<> BackupCheck::check_restore_beside_old_disk() {
  {
    CO_ASSERT_ASSIGN(const auto client,
                     co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_OK(co_await client->get_namespace().make_directory({}, kRootInode, "discarded", 0755));
  }
  co_await sleep_for(2s);
  const std::string name = draw_element(cluster_.get_meta_names());
  cluster_.get_host(name).kill();
  const DiskSnapshot image = cluster_.get_host(name).get_disk().take_snapshot("/data");
  const bool are_clocks_behind = draw_boolean(0.5);
  if (are_clocks_behind) {
    for (const std::string& meta_name : cluster_.get_meta_names())
      cluster_.get_host(meta_name).get_clock().jump_wall_time(-1000h);
  }
  co_await restore_metadata(cluster_, {kBackupPath});
  // Both faults together need an override, as does any restart while another replica has no log.
  if (draw_boolean(0.6)) {
    increment_counter("fault: disk of an earlier restore");
    cluster_.wipe_node(name);
    cluster_.get_host(name).get_disk().restore_snapshot(image);
  } else {
    // A leader may fail when only some of the replicas have its first entry.
    co_await sleep_for(get_random_duration(0s, 1s));
    cluster_.get_host(name).crash();
  }
  cluster_.start_node(name);
  co_await recover_storage_servers();
  CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after a restore beside an old disk";
  if (are_clocks_behind) {
    increment_counter("fault: disk of an earlier restore with higher terms");
    co_await sleep_for(2s);
    const std::shared_ptr<const ClusterMap> old_map = cluster_.get_connection().get_map();
    for (const std::string& meta_name : cluster_.get_meta_names()) cluster_.get_host(meta_name).kill();
    const DiskSnapshot current_image = cluster_.get_host(name).get_disk().take_snapshot("/data");
    for (const DiskSnapshot* attached_image : {&image, &current_image}) {
      cluster_.wipe_node(name);
      cluster_.get_host(name).get_disk().restore_snapshot(*attached_image);
      for (const std::string& meta_name : cluster_.get_meta_names()) cluster_.start_node(meta_name);
      co_await sleep_for(5s);
    }
    // A group that has adopted the disk's term recovers as after an override, and waits for the targets
    // again.
    co_await recover_storage_servers();
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after the removal of an old disk";
    // recover_storage_servers() must not hide a running server that could not register again.
    for (const TargetInfo& target : old_map->targets) {
      if (target.state != TargetState::kUp) continue;
      EXPECT_FALSE(cluster_.get_connection().get_map()->find_target(target.id)->is_declared_lost)
          << "no convergence of target " << to_integer(target.id) << " after the removal of an old disk";
    }
  }
  CO_ASSERT_ASSIGN(const auto client,
                   co_await Client::connect({.connection = cluster_.get_connection_options()}));
  EXPECT_ERROR(co_await client->get_file({}, "/discarded"), ErrorCode::kNotFound)
      << "stale read: a disk of an earlier restore has won an election";
}

Task<> BackupCheck::roll_back_last_change() {
  if (!co_await wait_until_idle()) co_return;
  const uint64_t move_count = get_hooks().counters[kMoveCounterName];
  std::map<std::string, DiskSnapshot> images;
  for (const std::string& name : cluster_.get_storage_names()) {
    images[name] = cluster_.get_host(name).get_disk().take_snapshot("/data");
  }
  CO_ASSERT_OK(co_await client_.get_namespace().unlink({}, kRootInode, "deleted-last"));
  changed_paths_.insert("/deleted-last");
  co_await sleep_for(2 * kIdleTime);
  std::vector<std::string> names = co_await list_servers_without_last_page(cluster_);
  // The images lack the blobs that have moved.
  if (names.empty() || get_hooks().counters[kMoveCounterName] != move_count) co_return;
  images.erase(draw_element(names));
  increment_counter("fault: change log rolled back");
  for (const auto& [name, image] : images) {
    cluster_.get_host(name).kill();
    cluster_.get_host(name).get_disk().restore_snapshot(image);
  }
}

Task<> BackupCheck::record_newer_file(const TreeEntry& entry) {
  if (entry.entry.type != FileType::kRegular) co_return;
  const Result<FileContents> contents = co_await client_.get_file({}, entry.path, kComparedRange);
  CO_ASSERT_OK(contents) << "no convergence: cannot read " << entry.path;
  newer_contents_[entry.path] = contents->data.to_string();
}

Task<> BackupCheck::create_newer_backup() {
  for (const char* path : {"/newer", "/only-in-newer-backup"}) {
    CO_ASSERT_OK(co_await client_.put_file({}, path, ByteChain()));
  }
  CO_ASSERT_OK(co_await create_backup(client_.get_connection(), kNewerBackupPath));
  const auto report_error = [](const std::string& path, const Error& error) {
    ADD_FAILURE() << path << ": " << error.message;
  };
  co_await walk_tree(
      client_.get_namespace(), {}, kRootInode, "",
      {.visit_entry = std::bind_front(&BackupCheck::record_newer_file, this), .report_error = report_error});
  CO_ASSERT_OK(co_await client_.get_namespace().unlink({}, kRootInode, "only-in-newer-backup"));
}

Task<> BackupCheck::recover_storage_servers() {
  for (const std::string& name : cluster_.get_storage_names()) {
    cluster_.get_host(name).get_disk().set_conditions({});
    if (name != late_server_name_) cluster_.start_node(name);
  }
  if (co_await cluster_.wait_until_ready(12s)) co_return;
  if (!late_server_name_.empty()) cluster_.start_node(late_server_name_);
  if (co_await cluster_.wait_until_ready(30s)) co_return;
  // No server knows a disk that was added after the backup and has been replaced since.
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(
                                              cluster_.get_connection_options({.role = Role::kServer})));
  const std::shared_ptr<const ClusterMap> map = connection->get_map();
  for (const TargetInfo& target : map->targets) {
    if (target.state == TargetState::kUp || target.is_declared_lost) continue;
    increment_counter("operation: fail a target for a restore");
    EXPECT_OK(co_await send_operator_command(
        *connection, ChangeServerRequest{get_server_name(*map, target.id), ServerAction::kFail, target.id}));
  }
}

Task<> BackupCheck::check_restore() {
  for (const std::string& name : cluster_.get_storage_names()) cluster_.start_node(name);
  CO_ASSERT_OK(co_await cluster_.wait_until_ready());
  co_await sleep_for(get_random_duration(0s, 5s));
  get_hooks().has_injected_fault = true;
  CO_ASSERT_OK(co_await revoke_key(cluster_.get_connection(), {kRevokedKeyId, /*allows_unlisted_key=*/true}));
  if (draw_boolean(0.4)) co_await create_newer_backup();
  co_await check_older_restore();
  if (testing::Test::HasFailure()) co_return;
  if (!newer_contents_.empty())
    co_await check_newer_restore();
  else if (cluster_.get_meta_names().size() >= 3 && draw_boolean(0.5))
    co_await check_restore_beside_old_disk();
}

Task<> BackupCheck::check_newer_restore() {
  std::set<std::string> paths;
  const auto record_path = [&](const FileChange& change) { paths.insert(change.path); };
  const auto status =
      co_await compare_with_change_log(cluster_.get_connection(), kNewerBackupPath, {}, record_path);
  // Even a complete log does not record what the restore of the older backup undid.
  const bool reports_restore =
      !status && status.error().message.find("back to before this backup") != std::string::npos;
  if (check_diff_status(status, is_log_complete_ && !reports_restore))
    EXPECT_TRUE(paths.contains("/newer")) << "unsafe answer: backup diff omits what a restore undid";
  // Repair and garbage collection run meanwhile.
  co_await sleep_for(get_random_duration(0s, 20s));
  // The repairs after the first restore unseal the log again.
  is_log_complete_ = is_log_complete_ && co_await wait_until_idle();
  co_await restore_metadata(cluster_, {kNewerBackupPath});
  co_await recover_storage_servers();
  CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after the second restore";
  CO_ASSERT_ASSIGN(const auto client,
                   co_await Client::connect({.connection = cluster_.get_connection_options()}));
  for (const auto& [path, expected_contents] : newer_contents_) {
    increment_counter("check: file of the newer backup restored");
    const Result<FileContents> contents = co_await client->get_file({}, path, kComparedRange);
    CO_ASSERT_OK(contents) << "data loss in the newer backup: " << path;
    EXPECT_TRUE(contents->data.to_string() == expected_contents)
        << "corrupt read of the newer backup: " << path;
  }
  paths.clear();
  if (!check_diff_status(
          co_await compare_with_change_log(client->get_connection(), kBackupPath, {}, record_path),
          is_log_complete_))
    co_return;
  increment_counter("check: complete backup diff after two restores");
  EXPECT_TRUE(paths.contains("/only-in-newer-backup")) << "unsafe answer: backup diff omits a restored file";
}

Task<> BackupCheck::check_older_restore() {
  std::vector<File> intact_files;
  for (const File& file : files_) {
    if (co_await check_contents(client_, file)) intact_files.push_back(file);
  }
  if (draw_boolean(0.15))
    co_await roll_back_last_change();
  else
    co_await make_last_changes();
  co_await restore_metadata(cluster_, {kBackupPath});
  if (draw_boolean(0.3)) co_await check_revoked_key();
  co_await recover_storage_servers();
  CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after a restore";
  CO_ASSERT_ASSIGN(const auto client,
                   co_await Client::connect({.connection = cluster_.get_connection_options()}));
  for (const File& file : intact_files) {
    increment_counter("check: unchanged file restored");
    EXPECT_OK(co_await check_contents(*client, file)) << "data loss by a restore: " << file.path;
  }
  const auto status =
      co_await compare_with_change_log(client->get_connection(), kBackupPath, {},
                                       [&](const FileChange& change) { changed_paths_.erase(change.path); });
  if (is_log_complete_) increment_counter("check: backup diff of an idle cluster");
  if (!check_diff_status(status, is_log_complete_)) co_return;
  increment_counter("check: complete backup diff");
  EXPECT_TRUE(status->has_value()) << "unsafe answer: backup diff does not notice the restore";
  EXPECT_THAT(changed_paths_, testing::IsEmpty()) << "unsafe answer: backup diff omits a change";
}

}  // namespace ridge
