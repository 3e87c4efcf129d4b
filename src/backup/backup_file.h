#pragma once

// A metadata backup in one file: see docs/formats/backup.md.

#include <functional>

#include "base/ids.h"
#include "base/units.h"
#include "raft/types.h"
#include "runtime/file_system.h"

namespace ridge {

// A struct for base/codec.h.
struct BackupHeader {
  uint64_t cluster_id = 0;
  WallTime creation_time;
  std::vector<raft::Position> positions;  // Of each group, by shard id.
  bool are_permissions_logged = false;    // Set by the writer. False before format version 5.
  uint32_t format_version = 0;            // Of the cluster. Zero before version 5.
};

struct BackupSummary {
  BackupHeader header;
  uint64_t key_count = 0;
  uint64_t size_bytes = 0;
};

using BackupVerifier = std::function<Task<Result<BackupSummary>>(std::string path)>;

// Writes a backup under a temporary name. One call may be pending at a time.
class BackupWriter {
 public:
  // Fails with kAlreadyExists if `path` exists, and with kWouldBlock if another process is writing it.
  static Task<Result<BackupWriter>> create(std::string path);

  Task<Status> write_header(BackupHeader header);
  Task<Status> write_keys(ShardId shard_id, Bytes write_list);
  // Gives the file its name, durably, unless `verify_file` fails for it.
  Task<Result<BackupSummary>> finish(BackupVerifier verify_file = {});
  // Removes the file, also if finish() failed after renaming it.
  Task<Status> discard();

 private:
  Task<Status> write_frame(uint32_t tag, Bytes payload);

  std::string path_;
  bool is_renamed_ = false;
  std::unique_ptr<DiskFile> file_;
  BackupSummary summary_;
  uint32_t previous_checksum_ = 0;
};

// Receives a checked write list (replica/write_list.h) of one group.
using BackupVisitor = std::function<Task<>(ShardId shard_id, Bytes write_list)>;

// Reads and checks the whole file. A damaged or truncated one is kCorrupt, possibly after some visits.
Task<Result<BackupSummary>> read_backup(std::string path, BackupVisitor visitor = {});

}  // namespace ridge
