#include "meta/files/repair/target_report.h"

#include "protocol/root_messages.h"
#include "raft/incarnation.h"

namespace ridge {

Task<> report_target_counts(FileState& state) {
  const ShardId shard_id = state.shard.get_id();
  // A new incarnation of the root group gives each shard's entry an epoch above the incarnation's number.
  for (uint64_t reported_epoch = raft::kMinIncarnation;;) {
    const std::shared_ptr<const ClusterMap> map = state.connection.get_map();
    const uint64_t entry_epoch = map->shards.at(to_integer(shard_id)).epoch;
    if (entry_epoch <= reported_epoch) {
      co_await state.connection.wait_for_map_change(map->epoch);
      continue;
    }
    // The connection's map keeps the targets of the discarded history, and the tracker may adopt them yet.
    const uint32_t target_count =
        std::max(state.map_tracker.get_target_count(), static_cast<uint32_t>(map->targets.size()));
    const ReportRestoredTargetsRequest request{
        .shard_id = shard_id, .target_count = target_count, .is_finished = true};
    if (co_await state.connection.call_shard(kRootShard, request))
      reported_epoch = entry_epoch;
    else
      co_await sleep_for(1s);
  }
}

}  // namespace ridge
