// The functions of cluster_admin.h that pause resync and wait for it.

#include <numeric>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "admin/unaffected_lost_files.h"
#include "cluster/operator_command.h"

namespace ridge {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr Duration kServerPollInterval = 250ms;

// The blobs of a draining target are replaced whether or not it returns.
std::vector<std::string> list_undecided_servers(ClusterMap map) {
  for (TargetInfo& target : map.targets) {
    if (target.is_draining) target.state = TargetState::kFailed;
  }
  return list_down_servers(map);
}

class ClusterWait {
 public:
  ClusterWait(ClusterConnection& connection, WaitOptions options, bool is_repair_only)
      : connection_(connection),
        options_(std::move(options)),
        is_repair_only_(is_repair_only),
        replies_(connection.get_map()->get_shard_count()) {}

  Task<Result<WaitResult>> run() {
    const TimePoint deadline = std::max(options_.deadline, get_time() + kMinWaitTime);
    TaskGroup tasks;
    tasks.spawn(wait_until_finished());
    while (!co_await finished_.wait_until(std::min(deadline, get_time() + kProgressInterval))) {
      if (get_time() >= deadline) break;
      if (options_.report_progress) options_.report_progress(get_progress());
    }
    RIDGE_CO_TRY(status_);
    co_return verdict_.value_or(get_progress());
  }

 private:
  WaitResult get_progress() const {
    WaitResult result{.pending_file_count = exposed_file_count_,
                      .pending_server_names = pending_server_names_};
    if (pending_server_names_.empty())
      result.pending_server_names = list_down_servers(*connection_.get_map());
    for (const WaitForShardReply& reply : replies_) {
      result.pending_file_count += reply.pending_file_count;
      result.lost_file_count += reply.lost_file_count;
      result.unplaceable_file_count += reply.unplaceable_file_count;
      result.nonredundant_file_count += reply.nonredundant_file_count;
      result.failed_save_file_count += reply.failed_save_file_count;
    }
    return result;
  }

  Task<Result<EmptyReply>> wait_for_shard(uint64_t map_epoch, ShardId shard_id) {
    WaitForShardRequest request{.map_epoch = map_epoch,
                                .is_repair_only = is_repair_only_,
                                .is_for_maintenance = options_.is_for_maintenance};
    WaitForShardReply& reply = replies_[to_integer(shard_id) - 1];
    do {
      RIDGE_CO_ASSIGN(reply, co_await connection_.call_shard(shard_id, request));
      request.barrier = reply.barrier;
    } while (!reply.is_finished);
    if (reply.lost_file_count == 0 || is_repair_only_ || options_.stopped_server_names.empty())
      co_return EmptyReply();
    RIDGE_CO_ASSIGN(const bool is_unaffected,
                    co_await are_lost_files_unaffected(connection_, shard_id, options_.stopped_server_names));
    if (is_unaffected) reply.failed_save_file_count += std::exchange(reply.lost_file_count, 0);
    co_return EmptyReply();
  }

  // Returns once every target answers, has failed or is draining.
  Task<Status> wait_for_servers() {
    while (true) {
      RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(connection_));
      pending_server_names_ = list_undecided_servers(view.map);
      if (pending_server_names_.empty()) co_return {};
      verdict_.reset();
      co_await sleep_for(kServerPollInterval);
    }
  }

  Task<Result<uint64_t>> count_exposed_files(const ClusterView& view, ShardId shard_id) {
    CountExposedFilesRequest request{view.map.epoch, view.unreachable_target_ids};
    while (true) {
      RIDGE_CO_ASSIGN(CountExposedFilesReply reply, co_await connection_.call_shard(shard_id, request));
      if (reply.file_count > 0 || reply.next_cursor.empty()) co_return reply.file_count;
      request.cursor = std::move(reply.next_cursor);
    }
  }

  // Waits for the shards' queues. Returns kPending if their answer does not hold for the servers that are up.
  Task<Result<WaitOutcome>> run_round() {
    if (is_repair_only_) RIDGE_CO_TRY(co_await wait_for_servers());
    RIDGE_CO_TRY(co_await connection_.refresh_map());
    const std::shared_ptr<const ClusterMap> map = connection_.get_map();
    RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(
        connection_, std::bind_front(&ClusterWait::wait_for_shard, this, map->epoch)));
    const WaitResult counts = get_progress();
    if (counts.lost_file_count > 0) co_return WaitOutcome::kLost;

    RIDGE_CO_ASSIGN(const ClusterView view,
                    co_await fetch_cluster_view(connection_, std::exchange(probe_mode_, ProbeMode::kAll)));
    pending_server_names_ = is_repair_only_ ? list_undecided_servers(view.map) : list_down_servers(view.map);
    if (!pending_server_names_.empty()) {
      if (is_repair_only_) co_return WaitOutcome::kPending;
      RIDGE_CO_ASSIGN(
          const std::vector<uint64_t> file_counts,
          co_await run_on_shards<uint64_t>(
              connection_, std::bind_front(&ClusterWait::count_exposed_files, this, std::cref(view))));
      exposed_file_count_ =
          std::max(counts.unplaceable_file_count, std::reduce(file_counts.begin(), file_counts.end()));
      if (exposed_file_count_ > 0) co_return WaitOutcome::kPending;
      // The count leaves out a target that failed or restarted meanwhile.
      RIDGE_CO_TRY(co_await connection_.refresh_map());
    }
    if (!has_same_intact_blobs(*map, *connection_.get_map())) co_return WaitOutcome::kPending;
    co_return counts.unplaceable_file_count > 0 ? WaitOutcome::kUnplaceable : WaitOutcome::kProtected;
  }

  Task<Status> wait_for_verdict() {
    const TimePoint grace_end = get_time() + kUnplaceableGracePeriod;
    for (Backoff backoff(kServerPollInterval, kProgressInterval);; co_await backoff.wait()) {
      const uint64_t map_epoch = connection_.get_map()->epoch;
      RIDGE_CO_ASSIGN(const WaitOutcome outcome, co_await run_round());
      verdict_.reset();
      if (outcome == WaitOutcome::kPending) continue;
      exposed_file_count_ = 0;
      verdict_.emplace(get_progress()).outcome = outcome;
      if (outcome != WaitOutcome::kUnplaceable || get_time() >= grace_end) co_return {};
      RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(connection_));
      const bool may_free_space =
          status.counts.pending_deletion_count + status.counts.reclaiming_file_count > 0;
      if (connection_.get_map()->epoch == map_epoch && !may_free_space) co_return {};
    }
  }

  Task<> wait_until_finished() {
    status_ = co_await wait_for_verdict();
    finished_.set();
  }

  ClusterConnection& connection_;
  WaitOptions options_;
  bool is_repair_only_;
  ProbeMode probe_mode_ = ProbeMode::kSkipStraggler;  // Of the next round.
  std::vector<WaitForShardReply> replies_;
  std::vector<std::string> pending_server_names_;
  uint64_t exposed_file_count_ = 0;    // Because of the servers that are down. It is a lower bound.
  std::optional<WaitResult> verdict_;  // Of the last complete round.
  Status status_;
  Event finished_;
};

}  // namespace

Task<Status> set_resync_paused(ClusterConnection& connection, bool is_paused) {
  RIDGE_CO_ASSIGN(const MapEpochReply reply,
                  co_await send_operator_command(connection, SetResyncPausedRequest{is_paused}));
  RIDGE_CO_TRY(co_await call_all_shards(connection, ApplyMapRequest{reply.epoch}));
  co_return co_await connection.require_map_epoch(reply.epoch);
}

Task<Result<WaitResult>> wait_for_resync(ClusterConnection& connection, WaitOptions options) {
  co_return co_await ClusterWait(connection, std::move(options), false).run();
}

Task<Result<WaitResult>> wait_for_repair(ClusterConnection& connection, WaitOptions options) {
  co_return co_await ClusterWait(connection, std::move(options), true).run();
}

}  // namespace ridge
