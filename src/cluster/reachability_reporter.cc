#include "cluster/reachability_reporter.h"

namespace ridge {
namespace {

constexpr size_t kMaxWatchedTargetCount = 256;
// With these, a server that has ended is down in the map before the first probe, and one that is silent
// before the first report.
constexpr Duration kProbeInterval = 3s;
constexpr uint64_t kFailedProbeLimit = 2;

}  // namespace

void ReachabilityReporter::record_failure(TargetId target_id) {
  if (watched_ids_.size() < kMaxWatchedTargetCount && watched_ids_.insert(target_id).second)
    tasks_.spawn(watch_target(target_id));
}

Task<> ReachabilityReporter::watch_target(TargetId target_id) {
  for (uint64_t probe_count = 1;; ++probe_count) {
    co_await sleep_for(kProbeInterval);
    if (connection_.get_map()->find_target(target_id)->state != TargetState::kUp) break;
    // The target refuses this request, which shows that it is reachable.
    const Result<ReadBlobReply> reply = co_await connection_.call_target(target_id, ReadBlobRequest{});
    if (!reply.has_error_code(ErrorCode::kUnreachable)) break;
    if (probe_count < kFailedProbeLimit) continue;
    // The next probe repeats a report that fails.
    std::ignore =
        co_await connection_.call_shard(kRootShard, ReportUnreachableRequest{target_id, reporter_id_});
  }
  watched_ids_.erase(target_id);
}

}  // namespace ridge
