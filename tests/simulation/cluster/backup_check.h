#pragma once

#include "client/client.h"
#include "client/namespace/tree_walk.h"
#include "runtime/task_group.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Backs up files whose contents never change, converts them during the faults, and restores the backup at the
// end of the run.
class BackupCheck {
 public:
  BackupCheck(SimulatedCluster& cluster, Client& client) : cluster_(cluster), client_(client) {}

  Task<> back_up_files();
  Task<> stop_conversions();
  // Each of those files that is readable now must be so afterwards. `backup diff` must name the changes of
  // the last moment, or fail.
  Task<> check_restore();

 private:
  struct File {
    std::string path;
    InodeId inode_id{};
    uint64_t chunk_count = 0;
  };

  Task<> convert_files();
  // In some runs, all targets are full or down meanwhile, or all but those of one server.
  Task<> make_last_changes();
  Task<> restrict_permissions();
  Task<> check_revoked_key();
  // Restores the same backup again. One metadata node keeps its disk, or crashes near the first election.
  Task<> check_restore_beside_old_disk();
  // Deletes a file, and then replaces the disks of all servers but one by images from before the deletion.
  Task<> roll_back_last_change();
  Task<> recover_storage_servers();
  // The second backup has the files of all workloads, as the faults left them.
  Task<> create_newer_backup();
  Task<> record_newer_file(const TreeEntry& entry);
  Task<> check_older_restore();
  Task<> check_newer_restore();
  static Task<Status> check_contents(Client& client, File file);

  SimulatedCluster& cluster_;
  Client& client_;
  std::vector<File> files_;
  InodeId directory_id_{};
  std::map<std::string, std::string>
      newer_contents_;                   // The start of each readable file of the second backup.
  std::string late_server_name_;         // It alone gets the last pages, and starts last after the restore.
  std::set<std::string> changed_paths_;  // By the acknowledged changes of make_last_changes().
  bool is_log_complete_ = false;         // The cluster was idle and healthy when it lost its metadata.
  bool should_stop_ = false;
  TaskGroup conversions_;
};

}  // namespace ridge
