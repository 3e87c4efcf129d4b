// The functions of cluster_admin.h that pause resync and wait for it.

#include <absl/container/btree_set.h>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "cluster/operator_command.h"

namespace ridge {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr Duration kServerPollInterval = 250ms;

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
    WaitResult result{.pending_server_names = pending_server_names_};
    for (const WaitForShardReply& reply : replies_) {
      result.pending_file_count += reply.pending_file_count;
      result.lost_file_count += reply.lost_file_count;
      result.unplaceable_file_count += reply.unplaceable_file_count;
    }
    return result;
  }

  Task<Result<EmptyReply>> wait_for_shard(uint64_t map_epoch, ShardId shard_id) {
    WaitForShardRequest request{.map_epoch = map_epoch, .is_repair_only = is_repair_only_};
    WaitForShardReply& reply = replies_[to_integer(shard_id) - 1];
    do {
      RIDGE_CO_ASSIGN(reply, co_await connection_.call_shard(shard_id, request));
      request.barrier = reply.barrier;
    } while (!reply.is_finished);
    co_return EmptyReply();
  }

  // Returns the epoch of a map in which every target answers or has failed.
  Task<Result<uint64_t>> wait_for_servers() {
    while (true) {
      RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(connection_));
      absl::btree_set<std::string> names;
      for (const TargetInfo& target : view.map.targets) {
        if (target.state == TargetState::kDown) names.insert(get_server_name(view.map, target.id));
      }
      pending_server_names_.assign(names.begin(), names.end());
      if (names.empty()) co_return view.map.epoch;
      verdict_.reset();
      co_await sleep_for(kServerPollInterval);
    }
  }

  Task<Status> wait_for_verdict() {
    const TimePoint grace_end = get_time() + kUnplaceableGracePeriod;
    while (true) {
      if (is_repair_only_) RIDGE_CO_TRY(co_await wait_for_servers());
      RIDGE_CO_TRY(co_await connection_.refresh_map());
      const uint64_t map_epoch = connection_.get_map()->epoch;
      RIDGE_CO_TRY(co_await run_on_shards<EmptyReply>(
          connection_, std::bind_front(&ClusterWait::wait_for_shard, this, map_epoch)));
      WaitResult& verdict = verdict_.emplace(get_progress());
      verdict.outcome = verdict.lost_file_count > 0          ? WaitOutcome::kLost
                        : verdict.unplaceable_file_count > 0 ? WaitOutcome::kUnplaceable
                                                             : WaitOutcome::kProtected;
      if (verdict.outcome != WaitOutcome::kUnplaceable || get_time() >= grace_end) co_return {};
      RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(connection_));
      RIDGE_CO_ASSIGN(const ShardStatus status,
                      co_await get_file_status(connection_, StatusDetail::kCounters));
      const bool may_free_space =
          status.counts.pending_deletion_count + status.counts.reclaiming_file_count > 0;
      if (!has_down_target(view.map) && view.map.epoch == map_epoch && !may_free_space) co_return {};
      co_await sleep_for(kProgressInterval);
    }
  }

  Task<> wait_until_finished() {
    status_ = co_await wait_for_verdict();
    finished_.set();
  }

  ClusterConnection& connection_;
  WaitOptions options_;
  bool is_repair_only_;
  std::vector<WaitForShardReply> replies_;
  std::vector<std::string> pending_server_names_;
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
