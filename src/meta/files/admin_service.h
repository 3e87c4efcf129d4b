#pragma once

#include "meta/files/resync_scheduler.h"
#include "meta/files/shard_checker.h"
#include "rpc/server.h"

namespace ridge {

// Serves the requests of shard_admin_messages.h.
class AdminService {
 public:
  AdminService(FileState& state, ChunkResyncer& resyncer, ResyncScheduler& scheduler)
      : state_(state), resyncer_(resyncer), scheduler_(scheduler), checker_(state) {}

  void add_handlers(RpcService& service);

 private:
  Task<Status> adopt_map(uint64_t map_epoch);
  // Returns false if targets are still unchecked at `deadline`.
  Task<bool> wait_for_health_scan(TimePoint deadline);
  Task<OutageCounts> count_outages(std::span<const TargetId> unreachable_target_ids);
  Duration get_oldest_queue_age(Transaction& transaction);
  WaitForShardReply assess_wait(const WaitForShardRequest& request);
  Task<> move_chunk(ChunkAssignment task, uint64_t& moved_bytes);

  Task<Result<ShardStatus>> get_status(const Identity& identity, GetShardStatusRequest request);
  Task<Result<EmptyReply>> apply_map(const Identity& identity, ApplyMapRequest request);
  Task<Result<WaitForShardReply>> wait_for_shard(const Identity& identity, WaitForShardRequest request);
  Task<Result<ListDamagedFilesReply>> list_damaged_files(const Identity& identity,
                                                         ListDamagedFilesRequest request);
  Task<Result<EvacuateTargetReply>> evacuate_target(const Identity& identity, EvacuateTargetRequest request);
  Task<Result<CheckShardReply>> check_shard(const Identity& identity, CheckShardRequest request);

  FileState& state_;
  ChunkResyncer& resyncer_;
  ResyncScheduler& scheduler_;
  ShardChecker checker_;
  Semaphore outage_count_mutex_{1};
  // No entry of a section is before this position.
  std::array<uint64_t, kQueueSectionCount> head_positions_{};
};

}  // namespace ridge
