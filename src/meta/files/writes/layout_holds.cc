#include "meta/files/writes/layout_holds.h"

#include "base/simulation_hooks.h"
#include "base/units.h"

namespace ridge {
namespace {

// The hold of a client that has died expires.
constexpr Duration kMinHoldTime = 2s;
constexpr Duration kHoldTimePerMiB = 200ms;
constexpr Duration kMaxHoldTime = 60s;

}  // namespace

void LayoutHolds::record_result(InodeId inode_id, SessionId session_id, uint64_t byte_count,
                                const Status& status) {
  if (status.has_error_code(ErrorCode::kBusy)) return;
  if (!status.has_error_code(ErrorCode::kConflict)) {
    if (deadlines_.erase({inode_id, session_id}) > 0) released_.notify_all();
    return;
  }
  RIDGE_RECORD_BRANCH("mirrors held for a writer");
  absl::erase_if(deadlines_, [](const auto& entry) { return get_time() >= entry.second; });
  const auto mib_count =
      static_cast<int64_t>(std::min<uint64_t>(byte_count / kMiB, kMaxHoldTime / kHoldTimePerMiB));
  deadlines_[{inode_id, session_id}] =
      get_time() + std::min(kMinHoldTime + kHoldTimePerMiB * mib_count, kMaxHoldTime);
}

bool LayoutHolds::is_held(InodeId inode_id) const {
  for (auto entry = deadlines_.lower_bound({inode_id, SessionId{}});
       entry != deadlines_.end() && entry->first.first == inode_id; ++entry) {
    if (get_time() < entry->second) return true;
  }
  return false;
}

Task<bool> LayoutHolds::wait_for_release(InodeId inode_id, TimePoint deadline) {
  while (is_held(inode_id)) {
    if (!co_await released_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace ridge
