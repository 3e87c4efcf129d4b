#pragma once

#include "meta/files/resync/resync_scheduler.h"
#include "protocol/mirror_messages.h"
#include "rpc/server.h"

namespace ridge {

// Serves the requests of `ridge resync wait` and `ridge repair wait`.
class WaitService {
 public:
  WaitService(FileState& state, ResyncScheduler& scheduler) : state_(state), scheduler_(scheduler) {}

  void add_handlers(RpcService& service);

 private:
  WaitForShardReply assess_wait(const WaitForShardRequest& request);
  uint64_t count_quarantined_files();
  // Counts the lost files that WaitOptions::is_for_maintenance excludes, up to the first other one.
  Task<uint64_t> count_merely_unsaved_files(bool is_repair_only);
  // Looks for what the file's stored flags do not show: a current blob that is lost, or targets that are down
  // and leave a chunk without redundancy.
  Task<bool> has_unflagged_damage(const Identity& identity, const WaitForFileRequest& request);

  Task<Result<WaitForShardReply>> wait_for_shard(const Identity& identity, WaitForShardRequest request);
  Task<Result<CountExposedFilesReply>> count_exposed_files(const Identity& identity,
                                                           CountExposedFilesRequest request);
  Task<Result<WaitForFileReply>> wait_for_file(const Identity& identity, WaitForFileRequest request);

  FileState& state_;
  ResyncScheduler& scheduler_;
};

}  // namespace ridge
