#include "cluster/rebalancing.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/simulation_hooks.h"
#include "cluster/target_states.h"
#include "protocol/shard_admin_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// A source has at most one request in progress, and a request moves up to 8 chunks at a time.
constexpr size_t kRequestsPerDestination = 4;
// The least part of a pass for one source. The blobs of a chunk usually fit in it.
constexpr double kMinSourceBudgetBytes = 2 * kChunkSize;
// The share of a destination's capacity that one pass may fill before it measures again.
constexpr double kMaxPassFraction = 0.1;
// In the background, a deviation below this share of the capacity is not worth a move.
constexpr double kMinBackgroundDeviation = 0.01;
// A source counts a moved blob until its deletion.
constexpr Duration kMaxDeletionDelay = 10s;
// A longer resync queue means a burst or a repair. Background moves then start only this often.
constexpr uint64_t kMaxIdleQueueLength = 32;
constexpr Duration kMaxYieldTime = 1min;
constexpr Duration kYieldPollInterval = 1s;
constexpr Duration kMinRequestInterval = 500ms;

bool is_rebalancing_suspended(const ClusterConnection& connection) {
  return connection.get_settings().is_resync_paused ||
         (RIDGE_IS_BUG_PLANTED("rebalancing-waits-for-down-target") &&
          has_down_target(*connection.get_map()));
}

struct TargetFill {
  TargetId id{};
  double capacity_bytes = 0;
  double live_bytes = 0;
  PoolId pool_id{};
  PlacementGroupId group_id{};
  double share_bytes = 0;
  double excess_bytes = 0;  // Negative for a deficit.
};

// Targets that are balanced against each other, the one with the most excess first.
using FillSet = std::vector<TargetFill>;

enum class Level : uint8_t {
  kPool,           // Each target against its pool. This decides whether anything moves.
  kBetweenGroups,  // Each target has a part of the excess of its placement group. Whole stripes move.
  kWithinGroup,    // Each target against its placement group. Single blobs move.
};

std::vector<FillSet> make_fill_sets(std::span<const TargetFill> fills, Level level) {
  using Key = std::pair<PoolId, std::optional<PlacementGroupId>>;
  absl::btree_map<Key, TargetFill> totals;
  for (const TargetFill& fill : fills) {
    for (const Key& key : {Key(fill.pool_id, std::nullopt), Key(fill.pool_id, fill.group_id)}) {
      totals[key].capacity_bytes += fill.capacity_bytes;
      totals[key].live_bytes += fill.live_bytes;
    }
  }
  absl::btree_map<Key, FillSet> sets_by_key;
  for (TargetFill fill : fills) {
    const auto get_share_bytes = [&](const Key& key) {
      return totals[key].live_bytes * fill.capacity_bytes / std::max(totals[key].capacity_bytes, 1.0);
    };
    const Key group_key(fill.pool_id, fill.group_id);
    const Key key = level == Level::kWithinGroup ? group_key : Key(fill.pool_id, std::nullopt);
    fill.excess_bytes = (level == Level::kBetweenGroups ? get_share_bytes(group_key) : fill.live_bytes) -
                        get_share_bytes(key);
    fill.share_bytes = get_share_bytes(key);
    sets_by_key[key].push_back(fill);
  }
  std::vector<FillSet> sets;
  for (auto& [key, set] : sets_by_key) {
    std::ranges::stable_sort(set, std::greater(), &TargetFill::excess_bytes);
    sets.push_back(std::move(set));
  }
  return sets;
}

class Rebalancer {
 public:
  // Without `pool_id`, it rebalances all pools.
  Rebalancer(ClusterConnection& connection, bool is_background, std::optional<PoolId> pool_id = {})
      : connection_(connection), is_background_(is_background), pool_id_(pool_id) {}

  // Returns the pools that were uneven at the start of run().
  const std::vector<PoolId>& get_uneven_pool_ids() const { return uneven_pool_ids_; }

  Task<Result<RebalanceResult>> run(RebalanceOptions options) {
    RIDGE_CO_ASSIGN(std::vector<TargetFill> fills, co_await measure_targets());
    for (const FillSet& pool : make_fill_sets(fills, Level::kPool)) {
      if (!is_uneven(pool, options.tolerance, is_background_ ? kMinBackgroundDeviation : 0)) continue;
      uneven_pool_ids_.push_back(pool.front().pool_id);
      for (const TargetFill& fill : pool) {
        result_.overfull_target_count += fill.excess_bytes > 0;
        result_.excess_bytes += static_cast<uint64_t>(std::max(fill.excess_bytes, 0.0));
      }
    }
    if (options.is_dry_run) co_return result_;
    RIDGE_CO_TRY(co_await run_passes(fills, Level::kBetweenGroups, options.tolerance / 4));
    if (result_.moved_bytes > 0) {
      // A source has counted whole stripes as its own, so only the deletions show what each target has lost.
      co_await sleep_for(kMaxDeletionDelay + 1s);
      RIDGE_CO_ASSIGN(fills, co_await measure_targets());
    }
    RIDGE_CO_TRY(co_await run_passes(fills, Level::kWithinGroup, options.tolerance / 2));
    co_return result_;
  }

 private:
  struct Source {
    double live_bytes = 0;  // After the deletion of its moved blobs.
    TimePoint last_move_time;
  };

  // The moves within one FillSet, between two measurements.
  struct Pass {
    std::vector<TargetId> destination_ids;  // Sorted.
    double budget_bytes = 0;                // Not yet assigned to a source.
    std::optional<Semaphore> request_slots;
    bool has_lost_destination = false;
  };

  static bool is_uneven(std::span<const TargetFill> fills, double share_fraction, double capacity_fraction) {
    return std::ranges::any_of(fills, [&](const TargetFill& fill) {
      return std::abs(fill.excess_bytes) >
             std::max(share_fraction * fill.share_bytes, capacity_fraction * fill.capacity_bytes);
    });
  }

  // Keeps `fills` current.
  Task<Status> run_passes(std::vector<TargetFill>& fills, Level level, double tolerance) {
    while (true) {
      const uint64_t previous_bytes = result_.moved_bytes;
      std::vector<Task<bool>> passes;
      for (FillSet& set : make_fill_sets(fills, level)) {
        if (std::ranges::count(uneven_pool_ids_, set.front().pool_id) > 0 && is_uneven(set, tolerance, 0))
          passes.push_back(run_pass(std::move(set)));
      }
      const bool is_interrupted = std::ranges::count(co_await when_all(std::move(passes)), false) > 0;
      RIDGE_CO_TRY(status_);
      if (result_.moved_bytes == previous_bytes && !is_interrupted) co_return {};
      RIDGE_CO_ASSIGN(fills, co_await measure_targets());
    }
  }

  // Returns the writable targets.
  Task<Result<std::vector<TargetFill>>> measure_targets() {
    RIDGE_CO_ASSIGN(const GetClusterStatusReply cluster,
                    co_await connection_.call_shard(
                        kRootShard, GetClusterStatusRequest{!is_background_ || !sources_.empty()}));
    RIDGE_CO_TRY(co_await connection_.require_map_epoch(cluster.map.epoch));
    absl::erase_if(sources_, [](const auto& entry) {
      return get_time() - entry.second.last_move_time > kMaxDeletionDelay;
    });
    std::vector<TargetFill> fills;
    for (const TargetReport& report : cluster.targets) {
      // This map may be newer than the reply's, and a pass compares its destinations with it.
      const TargetInfo* target = connection_.get_map()->find_target(report.id);
      if (target == nullptr || !is_target_writable(*target) || !report.is_reachable) continue;
      if (pool_id_ && target->pool_id != *pool_id_) continue;
      TargetFill& fill = fills.emplace_back(report.id, report.status.capacity_bytes, report.status.live_bytes,
                                            target->pool_id, target->group_id);
      if (const auto source = sources_.find(report.id); source != sources_.end())
        fill.live_bytes = std::min(fill.live_bytes, source->second.live_bytes);
    }
    co_return fills;
  }

  // Workers spread blobs about evenly over the destinations, so only targets with a similar deficit take
  // part. Returns false if the pass ended early, because one of them is no longer writable.
  Task<bool> run_pass(FillSet fills) {
    const double max_deficit_bytes = -fills.back().excess_bytes;
    Pass pass;
    double total_excess_bytes = 0;
    for (const TargetFill& fill : fills) {
      total_excess_bytes += std::max(fill.excess_bytes, 0.0);
      const double deficit_bytes = -fill.excess_bytes;
      if (deficit_bytes < max_deficit_bytes / 2 || sources_.contains(fill.id)) continue;
      pass.destination_ids.push_back(fill.id);
      pass.budget_bytes += std::min(deficit_bytes, kMaxPassFraction * fill.capacity_bytes + kChunkSize);
    }
    std::ranges::sort(pass.destination_ids);
    pass.request_slots.emplace(kRequestsPerDestination * pass.destination_ids.size());
    // Each source gives the same fraction of its excess, so that all of their disks take part.
    const double fraction = pass.budget_bytes / total_excess_bytes;
    TaskGroup tasks;
    for (const TargetFill& fill : fills) {
      const double byte_count = std::min({fill.excess_bytes, pass.budget_bytes,
                                          std::max(fraction * fill.excess_bytes, kMinSourceBudgetBytes)});
      if (byte_count < 1 || !status_ || pass.has_lost_destination) break;
      pass.budget_bytes -= byte_count;
      tasks.spawn(evacuate_target(fill, static_cast<uint64_t>(byte_count), pass));
      // A source returns what it could not move to the budget.
      if (pass.budget_bytes < 1) co_await tasks.join();
    }
    co_await tasks.join();
    co_return !pass.has_lost_destination;
  }

  // Excludes all other targets, also those of other groups and those that have appeared or returned since the
  // measurement. Returns false if a destination is not writable: the others would get its part.
  bool set_destinations(EvacuateTargetRequest& request, const Pass& pass) const {
    const ClusterMap& map = *connection_.get_map();
    const PoolId pool_id = map.find_target(request.target_id)->pool_id;
    request.map_epoch = map.epoch;
    request.excluded_target_ids.clear();
    for (const TargetInfo& target : map.targets) {
      if (std::ranges::binary_search(pass.destination_ids, target.id)) {
        if (!is_target_writable(target)) return false;
      } else if (target.pool_id == pool_id) {
        request.excluded_target_ids.push_back(target.id);
      }
    }
    return true;
  }

  // The shards take turns, one page each, so that the moved files are spread over them.
  Task<> evacuate_target(TargetFill fill, uint64_t max_bytes, Pass& pass) {
    EvacuateTargetRequest request{fill.id, max_bytes};
    std::deque<std::pair<ShardId, std::string>> cursors;
    const uint32_t shard_count = connection_.get_map()->get_shard_count();
    for (uint32_t index = 0; index < shard_count; ++index)
      cursors.emplace_back(ShardId{(to_integer(fill.id) + index) % shard_count + 1}, "");
    for (; request.max_bytes > 0 && !cursors.empty(); cursors.pop_front()) {
      const Semaphore::Permit permit = co_await pass.request_slots->acquire();
      if (is_background_ && status_) co_await yield_to_resync();
      pass.has_lost_destination |= !set_destinations(request, pass);
      if (!status_ || pass.has_lost_destination) break;
      const ShardId shard_id = cursors.front().first;
      request.cursor = std::move(cursors.front().second);
      Result<EvacuateTargetReply> reply = co_await connection_.call_shard(shard_id, request);
      if (!reply) {
        status_ = reply.error();
        break;
      }
      if (!reply->next_cursor.empty()) cursors.emplace_back(shard_id, std::move(reply->next_cursor));
      if (reply->moved_bytes == 0) continue;
      result_.moved_bytes += reply->moved_bytes;
      request.max_bytes -= std::min(request.max_bytes, reply->moved_bytes);
      fill.live_bytes -= static_cast<double>(reply->moved_bytes);
      sources_[fill.id] = {fill.live_bytes, get_time()};
    }
    pass.budget_bytes += static_cast<double>(request.max_bytes);
  }

  Task<bool> is_resync_busy() {
    uint64_t queue_length = 0;
    for (uint32_t id = 1; id <= connection_.get_map()->get_shard_count(); ++id) {
      const Result<ShardStatus> shard = co_await connection_.call_shard(ShardId{id}, GetShardStatusRequest{});
      if (!shard) co_return true;
      queue_length += shard->counts.exposed_queue_length + shard->counts.redundant_queue_length;
    }
    co_return queue_length > kMaxIdleQueueLength;
  }

  Task<> yield_to_resync() {
    const Semaphore::Permit permit = co_await yield_mutex_.acquire();
    if (get_time() < next_poll_time_) co_return;
    const TimePoint deadline = get_time() + kMaxYieldTime;
    while (is_rebalancing_suspended(connection_) || (get_time() < deadline && co_await is_resync_busy())) {
      co_await sleep_for(kYieldPollInterval);
    }
    next_poll_time_ = get_time() + kYieldPollInterval;
  }

  ClusterConnection& connection_;
  bool is_background_;
  std::optional<PoolId> pool_id_;
  std::vector<PoolId> uneven_pool_ids_;
  absl::btree_map<TargetId, Source> sources_;  // Of the moves whose old blobs may still exist.
  Semaphore yield_mutex_{1};
  TimePoint next_poll_time_ = TimePoint::min();
  RebalanceResult result_;
  Status status_;
};

}  // namespace

Task<Result<RebalanceResult>> rebalance_targets(ClusterConnection& connection, RebalanceOptions options) {
  if (!(options.tolerance >= 0)) {
    co_return make_error(ErrorCode::kInvalidArgument, "tolerance {} is not a fraction of at least 0",
                         options.tolerance);
  }
  co_return co_await Rebalancer(connection, false).run(options);
}

BackgroundRebalancer::BackgroundRebalancer(ClusterConnection& connection, Duration interval)
    : connection_(connection), interval_(interval) {
  if (interval_ > 0s) tasks_.spawn(run_checks());
}

Task<std::vector<PoolId>> BackgroundRebalancer::list_uneven_pools() {
  Rebalancer rebalancer(connection_, true);
  std::ignore = co_await rebalancer.run({.is_dry_run = true});
  co_return rebalancer.get_uneven_pool_ids();
}

Task<Result<StartRebalancingReply>> BackgroundRebalancer::start_rebalancing(const Identity& /*caller*/,
                                                                            StartRebalancingRequest request) {
  if (interval_ == 0s || is_rebalancing_suspended(connection_)) co_return StartRebalancingReply();
  const auto is_requested = [&](PoolId pool_id) { return request.pool_id.value_or(pool_id) == pool_id; };
  const auto is_running = [&] {
    return std::ranges::any_of(
        pools_, [&](const auto& entry) { return is_requested(entry.first) && entry.second.is_running; });
  };
  const Semaphore::Permit permit = co_await request_mutex_.acquire();
  if (is_running()) co_return StartRebalancingReply{true};
  if (get_time() >= next_measurement_time_) {
    next_measurement_time_ = get_time() + kMinRequestInterval;
    uneven_pool_ids_ = co_await list_uneven_pools();
  }
  for (const PoolId pool_id : std::vector(uneven_pool_ids_)) {
    if (is_requested(pool_id) && get_time() >= pools_[pool_id].next_request_time) start_run(pool_id);
  }
  co_return StartRebalancingReply{is_running()};
}

void BackgroundRebalancer::start_run(PoolId pool_id) {
  if (!std::exchange(pools_[pool_id].is_running, true)) tasks_.spawn(rebalance_pool(pool_id));
}

Task<> BackgroundRebalancer::rebalance_pool(PoolId pool_id) {
  const Result<RebalanceResult> result = co_await Rebalancer(connection_, true, pool_id).run({});
  pools_[pool_id].is_running = false;
  std::erase(uneven_pool_ids_, pool_id);
  if (!result) spdlog::warn("background rebalancing is postponed: {}", result.error().message);
  if (result && result->moved_bytes > 0)
    spdlog::info("background rebalancing moved {} bytes", result->moved_bytes);
  else
    pools_[pool_id].next_request_time = get_time() + interval_;
}

Task<> BackgroundRebalancer::run_checks() {
  // The first check that finds a pool uneven only measures, because deletions may be about to end that.
  for (std::vector<PoolId> pool_ids;;) {
    co_await sleep_for(interval_);
    for (const PoolId pool_id : pool_ids) start_run(pool_id);
    pool_ids = co_await list_uneven_pools();
    std::erase_if(pool_ids, [&](PoolId pool_id) { return pools_[pool_id].is_running; });
  }
}

}  // namespace ridge
