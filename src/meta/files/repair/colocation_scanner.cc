#include "meta/files/repair/colocation_scanner.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/placement.h"
#include "meta/files/indexed_chunks.h"

namespace ridge {

ColocationScanner::ColocationScanner(FileState& state) : state_(state) {
  tasks_.spawn(watch_map());
  tasks_.spawn(run_scans());
}

Task<> ColocationScanner::watch_map() {
  // The first map of a term requests a scan, because the previous leader may not have finished one.
  for (absl::btree_set<std::pair<PoolId, DomainId>> old_domain_ids;;
       co_await state_.connection.wait_for_map_change(state_.shard.get_map().epoch)) {
    absl::btree_set<std::pair<PoolId, DomainId>> domain_ids;
    for (const TargetInfo& target : state_.shard.get_map().targets) {
      if (accepts_moved_blobs(target)) domain_ids.emplace(target.pool_id, target.domain_id);
    }
    is_scan_due_ |= !std::ranges::includes(old_domain_ids, domain_ids);
    old_domain_ids = std::move(domain_ids);
    if (is_scan_due_) scan_requested_.notify_all();
  }
}

Task<> ColocationScanner::run_scans() {
  while (true) {
    while (!std::exchange(is_scan_due_, false)) co_await scan_requested_.wait();
    std::string cursor;
    do {
      co_await state_.shard.wait_for_scan_turn();
      co_await state_.leadership.wait_for_capacity();
      if (recheck_indexed_chunks(state_, FileKey::kColocatedChunk, cursor))
        RIDGE_RECORD_BRANCH("separation queued for a new domain");
    } while (!cursor.empty());
  }
}

}  // namespace ridge
