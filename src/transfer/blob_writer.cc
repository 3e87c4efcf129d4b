#include "transfer/blob_writer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "cluster/trash_space.h"
#include "runtime/task_group.h"
#include "transfer/target_load.h"

namespace ridge {
namespace {

// A writer gives up on a silent target sooner than resync, because an application is waiting. That
// holds only for its first attempt, so that it still succeeds if all targets are this slow.
constexpr Duration kClientSilenceTimeout = 500ms;
// The targets that may fail before a stripe waits or gives up, beyond one for each unit.
constexpr size_t kMaxExtraFailureCount = 16;
// A put that takes longer than this, and than most, is overdue. It moves to another target,
constexpr Duration kMinOverdueAge = 250ms;
// unless more servers have overdue puts, which means that the cluster or the writer is busy.
constexpr size_t kMaxSlowServerCount = 2;
// The slow target must also be marked as unhealthy, or have a far longer delay than this many others.
constexpr size_t kMaxComparedTargetCount = 12;
constexpr Duration kOverdueCheckInterval = 125ms;
constexpr Duration kVerdictPollInterval = 25ms;
// A stripe then waits for a slow target, which may be the only one with space.
constexpr int kMaxMoveCount = 3;
// Taking turns does not balance busy disks if a blob is this large, so it goes to the least busy of a few.
constexpr uint64_t kMinRankedUnitSize = kMiB;
constexpr size_t kRankedTargetCount = 4;
constexpr Duration kSpaceQueryTimeout = 5s;
// A put can make progress and then fail in every attempt, as on a link that corrupts or resets it.
constexpr int kMaxRetryRestartCount = 4;
// Other clients can refill the trash forever, with files that are too small to make room for a stripe.
constexpr int kMaxPurgeRestartCount = 16;

// True if the failure belongs to the target, so that another one may succeed.
bool is_target_failure(ErrorCode code) {
  return code == ErrorCode::kUnreachable || code == ErrorCode::kTimeout || code == ErrorCode::kBusy ||
         code == ErrorCode::kNoSpace || code == ErrorCode::kIo || code == ErrorCode::kCorrupt ||
         code == ErrorCode::kProtocol;
}

// True if resync will find free space in `domain_count` failure domains, or in all that the pool has.
bool has_space_in_domains(const ClusterMap& map, PoolId pool_id, uint32_t domain_count,
                          std::span<const TargetId> full_target_ids) {
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id == pool_id && is_target_usable(target) && target.available_bytes > 0 &&
        std::ranges::count(full_target_ids, target.id) == 0)
      domain_ids.insert(target.domain_id);
  }
  return domain_ids.size() >= std::min(domain_count, count_usable_domains(map, pool_id));
}

// The units of a stripe join the others of their generation.
TargetPreference make_preference(const UnitSlot& slot, const ChunkPlacement& placement,
                                 const StoreOptions& options) {
  const MoveDestination destination =
      options.destination.value_or(MoveDestination{get_mirror_pool(options.mirror_pools, slot.mirror_id)});
  TargetPreference preference{destination.pool_id, destination.group_id, destination.group_id.has_value(),
                              options.destination ? PoolFallback::kNever : options.pool_fallback};
  if (!preference.group_id && !RIDGE_IS_BUG_PLANTED("repair-ignores-placement-group"))
    preference.group_id = placement.get_home_group(destination.pool_id, slot.generation);
  return preference;
}

// Returns the rule for the remaining attempts, after a target has answered that it is full.
PoolFallback restrict_fallback(PoolFallback fallback) {
  if (fallback == PoolFallback::kUnlessFull && !RIDGE_IS_BUG_PLANTED("writes-overflow-pool"))
    return PoolFallback::kNever;
  return fallback == PoolFallback::kAlways ? PoolFallback::kFirst : fallback;
}

void record_server_failure(TargetMonitor& monitor, const ClusterMap& map, TargetId target_id) {
  const ServerId server_id = map.find_target(target_id)->server_id;
  for (const TargetInfo& target : map.targets) {
    if (target.server_id == server_id) monitor.record_failure(target.id);
  }
}

bool has_rebalancing_by_pool(const ClusterMap& map) {
  return is_feature_enabled(Feature::kFormatVersion6, map.format_version);
}

// Free space in too few failure domains is of no use until blobs have moved there. Returns true if they do in
// the pool of `full_target_ids`, or in any pool unless has_rebalancing_by_pool().
Task<bool> start_rebalancing(ClusterConnection& connection, std::span<const TargetId> full_target_ids) {
  if (full_target_ids.empty()) co_return false;
  StartRebalancingRequest request;
  if (has_rebalancing_by_pool(*connection.get_map()))
    request.pool_id = connection.get_map()->find_target(full_target_ids.front())->pool_id;
  const auto reply =
      co_await with_timeout(kSpaceQueryTimeout, connection.call_shard(kRebalancingShard, request));
  co_return reply.has_value() && reply->has_value() && (*reply)->is_rebalancing;
}

// True if a target in the pool of `full_target_id` has more available bytes in `map` than in `old_map`.
bool has_pool_freed_space(const ClusterMap& old_map, const ClusterMap& map, TargetId full_target_id) {
  const PoolId pool_id = map.find_target(full_target_id)->pool_id;
  return std::ranges::any_of(old_map.targets, [&](const TargetInfo& old_target) {
    const TargetInfo* target = map.find_target(old_target.id);
    return target != nullptr && target->pool_id == pool_id &&
           target->available_bytes > old_target.available_bytes;
  });
}

void restart_retry_period(RetryState& state, TimePoint busy_time, TimePoint progress_time) {
  state.start_time = std::max(state.start_time, busy_time);
  if (progress_time <= state.start_time || state.restart_count == kMaxRetryRestartCount) return;
  state.start_time = progress_time;
  ++state.restart_count;
}

Task<> wait_to_retry(Backoff& backoff, bool has_purge_ended) {
  if (!has_purge_ended) co_await backoff.wait();
}

}  // namespace

Result<std::vector<BlobWriter::Choice>> BlobWriter::choose_targets(
    std::span<const UnitSlot> slots, const ChunkPlacement& placement,
    std::span<const TargetId> failed_target_ids, const StoreOptions& options) {
  const std::vector<const TargetInfo*> candidates = selector_.list_candidates(
      make_preference(slots.front(), placement, options), slots, placement, failed_target_ids);
  auto targets = placement.match_targets(slots, candidates);
  if (options.should_prefer_healthy) {
    std::vector<const TargetInfo*> healthy_candidates = candidates;
    std::erase_if(healthy_candidates,
                  [&](const TargetInfo* target) { return !selector_.is_healthy(*target); });
    if (auto healthy_targets = placement.match_targets(slots, healthy_candidates))
      targets = std::move(healthy_targets);
  }
  if (!targets && (candidates.empty() || !options.allows_weak_placement)) {
    return make_error(
        ErrorCode::kRefused,
        "{} new units cannot be placed beside {} existing ones: only {} failure domains are writable",
        slots.size(), placement.get_unit_count(), candidates.size());
  }
  std::vector<Choice> choices;
  choices.reserve(slots.size());
  for (size_t index = 0; index < slots.size(); ++index) {
    const TargetInfo* target = targets ? (*targets)[index] : candidates[index % candidates.size()];
    choices.push_back({target->id, target->domain_id});
  }
  return choices;
}

std::optional<std::vector<BlobWriter::Choice>> BlobWriter::choose_assigned_targets(
    std::span<const PendingUnit> units, const ChunkPlacement& placement,
    std::span<const TargetId> failed_target_ids, const StoreOptions& options) {
  if (!units.front().assigned_domain_id) return std::nullopt;
  const std::vector<const TargetInfo*> candidates = selector_.list_domain_candidates(
      make_preference(units.front().slot, placement, options), failed_target_ids);
  std::vector<Choice> choices;
  for (const PendingUnit& unit : units) {
    const auto target = std::ranges::find(candidates, unit.assigned_domain_id, &TargetInfo::domain_id);
    if (target == candidates.end() || !placement.is_allowed(unit.slot, (*target)->domain_id))
      return std::nullopt;
    choices.push_back({(*target)->id, (*target)->domain_id});
  }
  return choices;
}

Status BlobWriter::check_placement(std::span<const UnitSlot> slots, const ChunkPlacement& placement,
                                   const StoreOptions& options) {
  if (!slots.empty()) RIDGE_TRY(choose_targets(slots, placement, {}, options));
  return {};
}

Task<std::optional<BlobWriter::Choice>> BlobWriter::choose_target_by_load(
    TargetPreference preference, const ChunkPlacement& placement,
    std::span<const TargetId> failed_target_ids) {
  std::vector<TargetId> target_ids =
      selector_.list_alternatives(preference, kRankedTargetCount, placement, failed_target_ids);
  if (target_ids.size() < 2) co_return std::nullopt;
  for (const TargetId target_id :
       co_await sort_targets_by_load(connection_, monitor_, std::move(target_ids))) {
    // The chunk's other units may have been placed meanwhile.
    const TargetInfo& target = *connection_.get_map()->find_target(target_id);
    if (selector_.is_healthy(target) && !placement.uses_domain(target.domain_id))
      co_return Choice{target_id, target.domain_id};
  }
  co_return std::nullopt;
}

Task<> BlobWriter::put_blob(WriteSet& write_set, Put& put, PutBlobRequest request, CallOptions options,
                            Condition& finished) {
  const TimePoint start_time = get_time();
  write_set.record_placement(put.choice.target_id, request.data.size());
  request.flow_id = connection_.get_load_reporter().get_flow_id();
  options.is_extended_by_progress = true;
  options.progress_time = &put.progress_time;
  put.reply = co_await connection_.call_target(put.choice.target_id, request, options);
  if (*put.reply) {
    write_set.record_latency(put.choice.target_id, get_time() - start_time);
    disk_monitor_.record_put((*put.reply)->disk_time, request.redundancy_bytes > 0 ? request.data.size() : 0);
  }
  finished.notify_all();
}

Task<> BlobWriter::check_load(const WriteSet& write_set, TargetId target_id, Duration put_age) {
  const bool is_slow = co_await is_load_outlier(connection_, monitor_, target_id,
                                                write_set.list_members(kMaxComparedTargetCount), put_age);
  load_checks_[target_id].slow_until = get_time() + (is_slow ? 2 * kMinOverdueAge : 0s);
}

bool BlobWriter::is_target_slow(const WriteSet& write_set, TargetId target_id, Duration put_age) {
  const TargetInfo& target = *connection_.get_map()->find_target(target_id);
  if (target.state != TargetState::kUp || target.health != TargetHealth::kHealthy) return true;
  if (get_time() >= load_checks_[target_id].next_query_time) {
    load_checks_[target_id].next_query_time = get_time() + kOverdueCheckInterval;
    load_check_tasks_.spawn(check_load(write_set, target_id, put_age));
  }
  return get_time() < load_checks_[target_id].slow_until;
}

Task<> BlobWriter::wait_for_puts(const WriteSet& write_set, std::span<const Put> puts, Condition& finished,
                                 absl::FunctionRef<bool()> can_move) {
  const TimePoint start_time = get_time();
  std::vector<TargetId> overdue_target_ids;
  std::vector<ServerId> overdue_server_ids;  // A target can move to another server.
  const auto get_server_id = [&](TargetId id) { return connection_.get_map()->find_target(id)->server_id; };
  const auto clear_overdue_puts = [&] {
    overdue_target_ids.clear();
    for (const ServerId server_id : std::exchange(overdue_server_ids, {})) {
      if (--overdue_put_counts_[server_id] == 0) overdue_put_counts_.erase(server_id);
    }
  };
  const absl::Cleanup cleanup = clear_overdue_puts;
  while (std::ranges::any_of(puts, [](const Put& put) { return !put.reply; })) {
    // After a stall of this process, the other puts have until the next check to become overdue too.
    const bool was_overdue = !overdue_target_ids.empty();
    clear_overdue_puts();
    if (const Duration age = get_time() - start_time; age >= kMinOverdueAge) {
      const Duration overdue_age = std::max(kMinOverdueAge, write_set.get_typical_latency() * 3 / 2);
      for (const Put& put : puts) {
        if (put.reply || age < overdue_age) continue;
        overdue_target_ids.push_back(put.choice.target_id);
        ++overdue_put_counts_[overdue_server_ids.emplace_back(get_server_id(put.choice.target_id))];
      }
      if (!overdue_target_ids.empty() && overdue_put_counts_.size() <= kMaxSlowServerCount &&
          std::ranges::all_of(overdue_target_ids,
                              [&](TargetId id) { return is_target_slow(write_set, id, age); }) &&
          was_overdue && can_move()) {
        co_return;
      }
    }
    co_await finished.wait_for(load_check_tasks_.size() > 0 && !overdue_target_ids.empty()
                                   ? kVerdictPollInterval
                                   : kOverdueCheckInterval);
  }
}

bool BlobWriter::should_place_again(const UnitSlot& slot, const StoreOptions& options,
                                    std::span<const TargetId> failed_target_ids) const {
  if (!options.can_place_again) return false;
  const PoolId pool_id = get_mirror_pool(options.mirror_pools, slot.mirror_id);
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : connection_.get_map()->targets) {
    if (options.pool_fallback == PoolFallback::kNever && target.pool_id != pool_id) continue;
    if (selector_.is_healthy(target) && std::ranges::count(failed_target_ids, target.id) == 0)
      domain_ids.insert(target.domain_id);
  }
  return domain_ids.size() >= options.domain_count;
}

bool BlobWriter::can_move_units(const Stripe& stripe, std::span<const Put> puts, ChunkPlacement placement,
                                std::vector<TargetId> failed_target_ids, const StoreOptions& options) {
  std::vector<UnitSlot> slots;
  for (size_t index = 0; index < puts.size(); ++index) {
    if (puts[index].reply && *puts[index].reply) continue;
    placement.remove_unit(slots.emplace_back(stripe.units[index].slot), puts[index].choice.domain_id);
    failed_target_ids.push_back(puts[index].choice.target_id);
  }
  const auto choices = choose_targets(slots, placement, failed_target_ids, options);
  if (!choices) return should_place_again(slots.front(), options, failed_target_ids);
  return std::ranges::all_of(*choices, [&](const Choice& choice) {
    return selector_.is_healthy(*connection_.get_map()->find_target(choice.target_id));
  });
}

Task<Status> BlobWriter::store_with_failover(Stripe& stripe, ChunkPlacement& placement,
                                             BlobIdSource& blob_ids, StoreOptions options) {
  std::vector<PendingUnit>& units = stripe.units;
  std::vector<TargetId> full_target_ids;
  std::vector<TargetId> failed_target_ids(options.excluded_target_ids.begin(),
                                          options.excluded_target_ids.end());
  const size_t max_failure_count = failed_target_ids.size() + units.size() + kMaxExtraFailureCount;
  std::optional<Error> target_error;
  const auto get_preference = [&] { return make_preference(units.front().slot, placement, options); };
  const PoolId pool_id = get_preference().pool_id;
  const auto pending_bytes =
      selector_.get_write_set(get_preference()).track_pending_bytes(units.size() * units.front().data.size());
  while (!units.empty()) {
    if (failed_target_ids.size() >= max_failure_count) co_return *target_error;
    std::vector<UnitSlot> slots;
    for (PendingUnit& unit : units) {
      const Result<BlobId> blob_id = co_await blob_ids.allocate_blob_id();
      // A resync task has few ids, and the failure that used them up is the better report.
      if (!blob_id)
        co_return options.io_class == IoClass::kResync&& target_error ? *target_error : blob_id.error();
      unit.blob->blob_id = *blob_id;
      slots.push_back(unit.slot);
    }
    co_await selector_.get_write_set(get_preference())
        .prepare_members(slots.size(), placement, options.domain_count);
    auto preferred_choices = choose_assigned_targets(units, placement, failed_target_ids, options);
    if (!preferred_choices && units.size() == 1 && units.front().data.size() >= kMinRankedUnitSize &&
        disk_monitor_.has_long_queues()) {
      if (const auto choice = co_await choose_target_by_load(get_preference(), placement, failed_target_ids))
        preferred_choices = std::vector{*choice};
    }
    const Result<std::vector<Choice>> choices =
        preferred_choices ? std::move(*preferred_choices)
                          : choose_targets(slots, placement, failed_target_ids, options);
    if (!choices && should_place_again(slots.front(), options, failed_target_ids)) co_return choices.error();
    if (!choices) co_return target_error.value_or(choices.error());

    WriteSet& write_set = selector_.get_write_set(get_preference());
    std::vector<Put> puts(units.size());
    Condition put_finished;
    TaskGroup put_tasks;
    for (size_t index = 0; index < units.size(); ++index) {
      const PendingUnit& unit = units[index];
      unit.blob->target_id = (*choices)[index].target_id;
      placement.add_unit(unit.slot, *connection_.get_map()->find_target(unit.blob->target_id));
      puts[index].choice = (*choices)[index];
      put_tasks.spawn(put_blob(write_set, puts[index],
                               PutBlobRequest{.blob_id = unit.blob->blob_id,
                                              .checksum = unit.blob->checksum,
                                              .unit_set_id = unit.unit_set_id,
                                              .io_class = options.io_class,
                                              .redundancy_bytes = options.redundancy_bytes,
                                              .data = unit.data,
                                              .capability = blob_ids.get_write_capability(unit.blob->blob_id),
                                              .domain_count = options.domain_count,
                                              .map_epoch = connection_.get_map()->epoch,
                                              .should_cache = options.should_cache,
                                              .needs_fingerprint = options.needs_fingerprint,
                                              .redundancy_pool_ids = {options.redundancy_pool_ids.begin(),
                                                                      options.redundancy_pool_ids.end()}},
                               options.io_class == IoClass::kClient && !target_error
                                   ? CallOptions{.silence_timeout = kClientSilenceTimeout}
                                   : CallOptions(),
                               put_finished));
    }
    const auto can_move = [&] {
      return stripe.move_count < kMaxMoveCount &&
             can_move_units(stripe, puts, placement, failed_target_ids, options);
    };
    co_await wait_for_puts(write_set, puts, put_finished, can_move);
    stripe.move_count += put_tasks.size() > 0;
    put_tasks.cancel_all();

    std::vector<PendingUnit> failed_units;
    for (size_t index = 0; index < units.size(); ++index) {
      if (!puts[index].reply) {
        RIDGE_RECORD_BRANCH("put left a slow target");
        stripe.has_busy_target = true;
        monitor_.record_slowness(puts[index].choice.target_id);
        // The remaining moves must not go from one disk of a hung server to the next.
        if (stripe.move_count > 1)
          record_server_failure(monitor_, *connection_.get_map(), puts[index].choice.target_id);
        puts[index].reply = make_error(ErrorCode::kTimeout, "{} is slow",
                                       get_server_name(*connection_.get_map(), puts[index].choice.target_id));
      }
      const Result<PutBlobReply>& reply = *puts[index].reply;
      if (reply) {
        if (reply->is_deferral_refused) stripe.deferral = Deferral::kRefused;
        if (options.receipts != nullptr)
          options.receipts->emplace_back(units[index].blob->blob_id, reply->receipt);
        continue;
      }
      const Error error = reply.error();
      if (!is_target_failure(error.code)) co_return error;
      // A full cluster is reported as full even if some server is also down.
      if (!target_error || target_error->code != ErrorCode::kNoSpace) target_error = error;
      stripe.has_busy_target |= error.code == ErrorCode::kBusy;
      if (error.code == ErrorCode::kBusy) stripe.busy_time = get_time();
      stripe.progress_time = std::max(stripe.progress_time, puts[index].progress_time);
      if (error.code == ErrorCode::kNoSpace) stripe.full_target_ids.push_back((*choices)[index].target_id);
      if (error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kBusy)
        full_target_ids.push_back((*choices)[index].target_id);
      placement.remove_unit(units[index].slot, (*choices)[index].domain_id);
      monitor_.record_failure((*choices)[index].target_id);
      if (error.code == ErrorCode::kUnreachable) monitor_.record_silence((*choices)[index].domain_id);
      failed_target_ids.push_back((*choices)[index].target_id);
      RIDGE_RECORD_BRANCH("blob written to another target");
      failed_units.push_back(std::move(units[index]));
    }
    units = std::move(failed_units);
    if (!full_target_ids.empty()) options.pool_fallback = restrict_fallback(options.pool_fallback);
    if (options.allows_weak_placement && !full_target_ids.empty())
      options.allows_weak_placement =
          has_space_in_domains(*connection_.get_map(), pool_id, options.domain_count, full_target_ids);
  }
  co_return {};
}

Task<bool> BlobWriter::request_trash_purge(Stripe& stripe, const ChunkPlacement& placement,
                                           const StoreOptions& options) {
  // A move adds no redundancy, so it does not justify a purge.
  if (options.destination || stripe.full_target_ids.empty()) co_return false;
  std::vector<TargetId> target_ids = stripe.full_target_ids;
  const PoolId pool_id = connection_.get_map()->find_target(target_ids.front())->pool_id;
  // An attempt tries only a part of a large pool.
  const bool is_list_partial = target_ids.size() >= kMaxExtraFailureCount;
  for (const TargetInfo& target : connection_.get_map()->targets) {
    const auto accepts_unit = [&](const PendingUnit& unit) {
      return target.available_bytes < unit.data.size() && placement.is_allowed(unit.slot, target.domain_id);
    };
    if (is_list_partial && target.pool_id == pool_id && std::ranges::any_of(stripe.units, accepts_unit) &&
        std::ranges::count(options.excluded_target_ids, target.id) == 0)
      target_ids.push_back(target.id);
  }
  co_return co_await reclaim_trash(connection_, pool_id, std::move(target_ids), stripe.purge_round_id);
}

Task<Result<Deferral>> BlobWriter::store_first_copy(std::vector<PendingUnit> units, ChunkPlacement& placement,
                                                    BlobIdSource& blob_ids, StoreOptions options) {
  options.redundancy_bytes = divide_rounding_up(options.redundancy_bytes, units.size());
  RetryState own_retry_state;
  RetryState& retry_state = options.retry_state != nullptr ? *options.retry_state : own_retry_state;
  Stripe stripe{std::move(units)};
  // An attempt fails for good only if it began when no shard was freeing space.
  bool may_gain_space = true;
  bool has_purge_ended = false;
  int purge_restart_count = 0;
  // While rebalancing runs, the map from the start of the wait for it, or from its last progress.
  std::shared_ptr<const ClusterMap> rebalancing_map;
  for (Backoff backoff(20ms, 500ms);; co_await wait_to_retry(backoff, has_purge_ended)) {
    stripe.has_busy_target = false;
    stripe.full_target_ids.clear();
    const Status status = co_await store_with_failover(stripe, placement, blob_ids, options);
    if (status) co_return stripe.deferral;
    const Error& error = status.error();
    bool has_trash = false;
    const uint64_t previous_round_id = stripe.purge_round_id;
    if (error.code == ErrorCode::kNoSpace)
      has_trash = co_await request_trash_purge(stripe, placement, options);
    has_purge_ended = stripe.purge_round_id != previous_round_id;
    if (error.code == ErrorCode::kNoSpace && options.io_class == IoClass::kResync) {
      // The shard retries after kBusy, and reports the file as unplaceable after kNoSpace.
      if (stripe.has_busy_target || has_trash || (co_await get_space_activity(connection_)).is_deleting)
        co_return Error{ErrorCode::kBusy, error.message};
      // The free space may be in domains that this chunk already uses.
      if (!options.destination && co_await start_rebalancing(connection_, stripe.full_target_ids))
        co_return Error{ErrorCode::kBusy, error.message};
    }
    const bool has_no_target = error.code == ErrorCode::kRefused && options.allows_weak_placement;
    // Overload delays a write, but does not fail it.
    if (error.code != ErrorCode::kNoSpace)
      restart_retry_period(retry_state, stripe.busy_time, stripe.progress_time);
    // On a slow link one attempt outlasts the period, and the next one gets the space of its purge.
    if (has_trash && (purge_restart_count == 0 || has_purge_ended) &&
        purge_restart_count < kMaxPurgeRestartCount) {
      ++purge_restart_count;
      retry_state.start_time = get_time();
    }
    if (!has_no_target && !is_target_failure(error.code)) co_return error;
    const auto has_period_ended = [&] { return get_time() >= retry_state.start_time + options.retry_period; };
    // Rebalancing is as slow as its destinations, and may free other targets before the required ones.
    if (has_period_ended() && rebalancing_map && has_rebalancing_by_pool(*rebalancing_map) &&
        !stripe.full_target_ids.empty() &&
        has_pool_freed_space(*rebalancing_map, *connection_.get_map(), stripe.full_target_ids.front())) {
      rebalancing_map = connection_.get_map();
      retry_state.start_time = get_time();
    }
    if (has_period_ended()) co_return error;
    may_gain_space |= has_trash;
    if (error.code != ErrorCode::kNoSpace || stripe.has_busy_target || has_trash) continue;
    if (!may_gain_space) co_return error;
    const bool is_rebalancing = options.io_class == IoClass::kClient &&
                                co_await start_rebalancing(connection_, stripe.full_target_ids);
    if (!is_rebalancing || !rebalancing_map)
      rebalancing_map = is_rebalancing ? connection_.get_map() : nullptr;
    const GetSpaceActivityReply activity = co_await get_space_activity(connection_);
    may_gain_space = activity.is_deleting || activity.is_resyncing || is_rebalancing;
    if (may_gain_space) RIDGE_RECORD_BRANCH("writer waited for space");
  }
}

Task<Status> BlobWriter::store_units(std::vector<PendingUnit> units, ChunkPlacement& placement,
                                     BlobIdSource& blob_ids, StoreOptions options) {
  RIDGE_CO_TRY(co_await store_first_copy(std::move(units), placement, blob_ids, options));
  co_return {};
}

}  // namespace ridge
