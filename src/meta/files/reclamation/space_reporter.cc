#include "meta/files/reclamation/space_reporter.h"

#include "protocol/session_messages.h"

namespace ridge {
namespace {

// Deletions that make no progress for this long wait for a target that is down.
constexpr Duration kDeletionStallTimeout = 20s;

}  // namespace

SpaceReporter::SpaceReporter(ShardId shard_id, const FileTotals& totals, const FoldScanner& fold_scanner,
                             ClusterConnection& connection)
    : shard_id_(shard_id), totals_(totals), fold_scanner_(fold_scanner), connection_(connection) {
  tasks_.spawn(send_reports());
}

// The shard learns of a close from the second keep-alive after it.
void SpaceReporter::record_unlink() { release_deadline_ = get_time() + 3 * kKeepAliveInterval; }

ShardSpace SpaceReporter::measure_space() {
  const FileCounts& counts = totals_.get().counts;
  const uint64_t pending_count = counts.pending_deletion_count + counts.reclaiming_file_count;
  if (std::exchange(pending_deletion_count_, pending_count) != pending_count)
    deletion_progress_time_ = get_time();
  return {.demands = totals_.list_pool_demands(),
          .is_deleting = get_time() < release_deadline_ ||
                         (pending_count > 0 && get_time() < deletion_progress_time_ + kDeletionStallTimeout),
          .is_resyncing = counts.exposed_queue_length + counts.redundant_queue_length > 0 ||
                          fold_scanner_.may_free_space()};
}

Task<uint64_t> SpaceReporter::reserve_discarded_space() {
  if (!std::exchange(has_discarded_redundancy_, false)) co_return 0;
  for (;; co_await sleep_for(ReportSpaceRequest::kMinInterval)) {
    const auto reply =
        co_await connection_.call_shard(kRootShard, ReserveSpaceRequest{{shard_id_, measure_space()}});
    if (reply) co_return reply->map_epoch;
  }
}

Task<> SpaceReporter::send_reports() {
  while (true) {
    const ReportSpaceRequest request{shard_id_, measure_space()};
    const bool is_sent = (co_await connection_.call_shard(kRootShard, request)).has_value();
    const TimePoint deadline = get_time() + ReportSpaceRequest::kMaxInterval;
    co_await sleep_for(ReportSpaceRequest::kMinInterval);
    while (is_sent && measure_space() == request.space && get_time() < deadline)
      co_await changed_.wait_until(deadline);
  }
}

}  // namespace ridge
