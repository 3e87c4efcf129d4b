#include "meta/files/repair/maintenance_repairer.h"

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "layout/sources.h"
#include "meta/files/repair/outage_counter.h"
#include "protocol/maintenance_messages.h"

namespace ridge {
namespace {

// A later scan finds the chunks whose repair failed, or that were committed after their target stopped.
constexpr Duration kMinRescanDelay = 1s;
constexpr Duration kMaxRescanDelay = 30s;
// Without a change, the next scan also waits for this multiple of the time that the last one took.
constexpr int kRescanDelayFactor = 8;
constexpr size_t kMaxTaskCount = 64;

// Returns the targets of the unavailable blobs of each layer that is readable, but would not survive the loss
// of one more failure domain.
std::vector<TargetId> list_targets_to_replace(const FileLayout& layout, const Chunk& chunk,
                                              const ClusterMap& map) {
  // A missing blob is replaced without this, and its target may have intact ones too.
  const auto is_stopped = [&](const BlobRef& blob) {
    return !blob.is_missing && !is_blob_available(blob, map);
  };
  std::vector<TargetId> target_ids;
  visit_layers(chunk, [&](const Layer& layer) {
    if (!has_blob(layer, is_stopped)) return;
    const Chunk sources = isolate_layer(chunk, layer);
    const ChunkHealth health = assess_chunk(layout, sources, map);
    if (health.fault_tolerance > 0 || !health.lost_ranges.empty() || !health.unavailable_ranges.empty())
      return;
    visit_blobs(sources, [&](const BlobRef& blob) {
      if (is_stopped(blob)) target_ids.push_back(blob.target_id);
    });
  });
  std::ranges::sort(target_ids);
  target_ids.erase(std::ranges::unique(target_ids).begin(), target_ids.end());
  return target_ids;
}

}  // namespace

MaintenanceRepairer::MaintenanceRepairer(FileState& state, ChunkResyncer& resyncer)
    : state_(state), resyncer_(resyncer) {
  tasks_.spawn(run_scans());
}

std::pair<uint64_t, uint64_t> MaintenanceRepairer::get_version() {
  const ClusterMap& map = *state_.connection.get_map();
  uint64_t server_epoch = 0;
  for (const ServerInfo& server : map.servers) server_epoch = std::max(server_epoch, server.epoch);
  return {state_.map_tracker.get_placement_version(), server_epoch};
}

Task<Result<TargetSet>> MaintenanceRepairer::list_scanned_targets() {
  TargetSet target_ids = list_targets(*state_.connection.get_map(), TargetState::kDown);
  if (target_ids.empty()) co_return target_ids;
  RIDGE_CO_ASSIGN(const ListMaintenanceReply reply,
                  co_await state_.connection.call_shard(kRootShard, ListMaintenanceRequest()));
  if (reply.servers.empty()) target_ids.clear();
  co_return target_ids;
}

Task<> MaintenanceRepairer::run_scans() {
  Condition& map_changed = state_.map_tracker.get_change_condition();
  while (true) {
    const auto version = get_version();
    const Result<TargetSet> target_ids = co_await list_scanned_targets();
    if (!target_ids) {
      co_await sleep_for(kMinRescanDelay);
      continue;
    }
    for (Duration delay = kMinRescanDelay; get_version() == version;
         delay = std::min(2 * delay, kMaxRescanDelay)) {
      TimePoint next_scan_time = TimePoint::max();
      if (!target_ids->empty()) {
        const TimePoint start_time = get_time();
        co_await scan_targets(*target_ids);
        next_scan_time = get_time() + std::max(delay, kRescanDelayFactor * (get_time() - start_time));
      }
      while (get_version() == version && get_time() < next_scan_time)
        co_await map_changed.wait_until(next_scan_time);
    }
  }
}

Task<> MaintenanceRepairer::scan_targets(TargetSet target_ids) {
  TaskGroup tasks;
  std::string cursor;
  do {
    co_await state_.leadership.yield_to_requests();
    const std::vector<FileChunks> files =
        state_.scan_target_chunks(*BackgroundTransaction(state_.leadership), target_ids, cursor);
    for (const FileChunks& file : files) {
      for (const Chunk& chunk : file.chunks) {
        std::vector<TargetId> replaced_ids =
            list_targets_to_replace(file.inode.contents.layout, chunk, *state_.connection.get_map());
        if (replaced_ids.empty() || RIDGE_IS_BUG_PLANTED("maintenance-defers-all-repair")) continue;
        tasks.spawn(repair_chunk(file.inode.id, chunk.index, std::move(replaced_ids)));
        co_await tasks.join(kMaxTaskCount - 1);
      }
    }
  } while (!cursor.empty());
  co_await tasks.join();
}

Task<> MaintenanceRepairer::repair_chunk(InodeId inode_id, ChunkIndex index,
                                         std::vector<TargetId> target_ids) {
  RIDGE_RECORD_BRANCH("stripe without redundancy repaired during maintenance");
  co_await resyncer_.resync_chunk({.inode_id = inode_id,
                                   .index = index,
                                   .scope = {.is_repair_only = true, .evacuated_target_ids = target_ids},
                                   .excluded_target_ids = target_ids});
}

}  // namespace ridge
