#pragma once

#include <absl/container/btree_map.h>

#include "replica/export_messages.h"
#include "replica/replica.h"

namespace ridge {

// Serves the requests of replica/export_messages.h for the replicas of one host.
class Exporter {
 public:
  // `find_replica` returns null if the host has no replica of the group.
  Exporter(ReplicaContext& context, std::function<Replica*(ShardId)> find_replica)
      : context_(context), find_replica_(std::move(find_replica)) {}

  void add_handlers(RpcService& service);
  // Releases the copies of abandoned exports. Call it periodically.
  void expire_exports();

 private:
  struct Export {
    uint64_t id = 0;
    uint64_t term = 0;
    TimePoint expiry_time;
    DigestChecker::PendingCopy copy;
    bool is_paused = true;
    std::optional<uint64_t> next_part_index;  // Absent during the pause, and while a part is read.
  };

  Task<Result<EmptyReply>> pause_group(const Identity& caller, PauseGroupRequest request);
  Task<Result<StartExportRequest::Reply>> start_export(const Identity& caller, StartExportRequest request);
  Task<Result<ReadExportRequest::Reply>> read_export(const Identity& caller, ReadExportRequest request);

  Result<Export*> find_export(ShardId shard_id, uint64_t export_id);
  // Without `term`, any term is accepted.
  Result<Replica*> find_leader(ShardId shard_id, std::optional<uint64_t> term) const;

  ReplicaContext& context_;
  std::function<Replica*(ShardId)> find_replica_;
  absl::btree_map<ShardId, Export> exports_;
};

}  // namespace ridge
