#include "meta/files/repair/outage_counter.h"

#include "base/saturation.h"
#include "base/simulation_hooks.h"
#include "cluster/target_states.h"
#include "layout/health.h"

namespace ridge {
namespace {

constexpr Duration kMinReusedScanDuration = 1s;
// A result is reused for this multiple of the time that its scan took.
constexpr int kReuseFactor = 8;

// Returns what the file's `chunks` add to the counts that their stored flags give. Each count is 0 or 1.
OutageCounts assess_outage(const FileChunks& file, const ClusterMap& map) {
  const FileLayout& layout = file.inode.contents.layout;
  OutageCounts counts;
  if (file.inode.links.empty()) return counts;
  for (const Chunk& chunk : file.chunks) {
    const ChunkHealth health = assess_chunk(layout, chunk, map);
    counts.degraded_file_count |= !health.degraded_mirror_ids.empty() && layout.chunk_counts.degraded == 0;
    counts.unprotected_file_count |= health.fault_tolerance == 0 && is_file_protected(layout);
    counts.unavailable_file_count |= !health.unavailable_ranges.empty() && layout.chunk_counts.lost == 0;
  }
  return counts;
}

}  // namespace

ClusterMap mark_targets_down(ClusterMap map, std::span<const TargetId> unreachable_target_ids) {
  for (const TargetId target_id : unreachable_target_ids) {
    const TargetInfo* target = map.find_target(target_id);
    if (target != nullptr && target->state == TargetState::kUp) {
      map.targets[to_integer(target_id) - 1].state = TargetState::kDown;
    }
  }
  return map;
}

TargetSet list_targets(const ClusterMap& map, TargetState state) {
  TargetSet target_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.state == state) target_ids.insert(target.id);
  }
  return target_ids;
}

bool is_exposed_by_outage(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  const auto has_unavailable_blob = [&](const ChunkCopy& copy) {
    return has_blob(copy, [&](const BlobRef& blob) { return !is_blob_available(blob, map); });
  };
  return std::ranges::any_of(chunk.copies, has_unavailable_blob) &&
         assess_chunk(layout, chunk, map).fault_tolerance == 0 &&
         !RIDGE_IS_BUG_PLANTED("wait-ignores-down-servers");
}

struct OutageCounter::Scan {
  ClusterMap map;
  OutageCounts counts{.is_partial = true};
  TimePoint expiry_time = TimePoint::max();
  Event ended;  // It finished, or a scan for other targets replaced it.
};

Task<> OutageCounter::run_scan(std::shared_ptr<Scan> scan) {
  const TimePoint start_time = get_time();
  const TargetSet target_ids = list_targets(scan->map, TargetState::kDown);
  OutageCounts& total = scan->counts;
  // The groups of one file lie between the first-chunk groups of its inode range and of the next.
  absl::flat_hash_map<InodeId, OutageCounts> counted_files;
  ChunkGroup counted_group;
  std::string cursor;
  do {
    co_await state_.leadership.yield_to_requests();
    for (const FileChunks& file :
         state_.scan_target_chunks(*BackgroundTransaction(state_.leadership), target_ids, cursor)) {
      const ChunkGroup group = get_chunk_group(file.inode.id, 0);
      if (std::exchange(counted_group, group) != group) counted_files.clear();
      const OutageCounts counts = assess_outage(file, scan->map);
      if (counts.unprotected_file_count > counted_files[file.inode.id].unprotected_file_count)
        total.unprotected_bytes = add_saturating(total.unprotected_bytes, file.inode.contents.layout.size);
      for (const auto member : {&OutageCounts::degraded_file_count, &OutageCounts::unprotected_file_count,
                                &OutageCounts::unavailable_file_count}) {
        if (counts.*member > 0 && std::exchange(counted_files[file.inode.id].*member, 1) == 0)
          ++(total.*member);
      }
    }
  } while (!cursor.empty());
  total.is_partial = false;
  const Duration duration = get_time() - start_time;
  scan->expiry_time = get_time() + (duration < kMinReusedScanDuration ? 0s : kReuseFactor * duration);
  scan->ended.set();
}

Task<OutageCounts> OutageCounter::count_outages(std::span<const TargetId> unreachable_target_ids,
                                                TimePoint deadline) {
  ClusterMap map = mark_targets_down(state_.shard.get_map(), unreachable_target_ids);
  if (!has_down_target(map)) co_return OutageCounts();
  if (scan_ == nullptr || get_time() >= scan_->expiry_time || !has_same_readable_blobs(scan_->map, map)) {
    tasks_.cancel_all();
    if (scan_ != nullptr) scan_->ended.set();
    scan_ = std::make_shared<Scan>(std::move(map));
    tasks_.spawn(run_scan(scan_));
  }
  const std::shared_ptr<Scan> scan = scan_;
  co_await scan->ended.wait_until(deadline);
  co_return scan->counts;
}

}  // namespace ridge
