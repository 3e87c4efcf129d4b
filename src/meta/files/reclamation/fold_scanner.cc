#include "meta/files/reclamation/fold_scanner.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/merge_rule.h"
#include "meta/files/indexed_chunks.h"

namespace ridge {
namespace {

constexpr Duration kScanInterval = 500ms;
// Lengthens the interval for each step of the last scan, which bounds the share of time that scans take.
constexpr Duration kIntervalPerStep = 50ms;

std::vector<TargetId> list_nearly_full_targets(const ClusterMap& map) {
  std::vector<TargetId> target_ids;
  for (const TargetInfo& target : map.targets) {
    if (is_target_writable(target) && is_target_nearly_full(target)) target_ids.push_back(target.id);
  }
  return target_ids;
}

}  // namespace

FoldScanner::FoldScanner(FileState& state) : state_(state) { tasks_.spawn(run_scans()); }

Task<> FoldScanner::run_scans() {
  std::vector<TargetId> scanned_target_ids;
  for (Duration interval = 1ms;;) {
    co_await sleep_for(std::exchange(interval, kScanInterval));
    const uint64_t sequence = state_.chunks.get_foldable_sequence();
    std::vector<TargetId> target_ids = list_nearly_full_targets(state_.shard.get_map());
    if (scanned_sequence_ == sequence && target_ids == scanned_target_ids) continue;
    scanned_target_ids = std::move(target_ids);
    scanned_sequence_.reset();
    if (scanned_target_ids.empty() &&
        has_indexed_chunks(*BackgroundTransaction(state_.leadership), FileKey::kFoldableChunk))
      continue;
    std::string cursor;
    do {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
      if (recheck_indexed_chunks(state_, FileKey::kFoldableChunk, cursor))
        RIDGE_RECORD_BRANCH("fold queued for space");
      interval += kIntervalPerStep;
    } while (!cursor.empty());
    scanned_sequence_ = sequence;
  }
}

}  // namespace ridge
