#pragma once

#include "meta/files/repair/outage_counter.h"
#include "meta/files/repair/shard_checker.h"
#include "meta/files/repair/target_evacuator.h"
#include "meta/files/resync/chunk_resyncer.h"
#include "rpc/server.h"

namespace ridge {

// Serves the requests of shard_admin_messages.h, apart from those of WaitService.
class AdminService {
 public:
  AdminService(FileState& state, ChunkResyncer& resyncer)
      : state_(state), resyncer_(resyncer), checker_(state), evacuator_(state, resyncer) {}

  void add_handlers(RpcService& service);

 private:
  Duration get_oldest_queue_age(Transaction& transaction);

  Task<Result<ShardStatus>> get_status(const Identity& identity, GetShardStatusRequest request);
  Task<Result<EmptyReply>> apply_map(const Identity& identity, ApplyMapRequest request);
  Task<Result<ListDamagedFilesReply>> list_damaged_files(const Identity& identity,
                                                         ListDamagedFilesRequest request);
  Task<Result<CheckShardReply>> check_shard(const Identity& identity, CheckShardRequest request);

  FileState& state_;
  ChunkResyncer& resyncer_;
  ShardChecker checker_;
  TargetEvacuator evacuator_;
  OutageCounter outage_counter_{state_};
  // No entry of a section is before this position.
  std::array<uint64_t, kQueueSectionCount> head_positions_{};
};

}  // namespace ridge
