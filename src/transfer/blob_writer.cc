#include "transfer/blob_writer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"
#include "transfer/target_load.h"

namespace ridge {
namespace {

// A writer gives up on a silent target sooner than resync, because an application is waiting. That
// holds only for its first attempt, so that it still succeeds if all targets are this slow.
constexpr CallOptions kClientCallOptions{.silence_timeout = 500ms};
// The targets that may fail before a stripe waits or gives up, beyond one for each unit.
constexpr size_t kMaxExtraFailureCount = 16;
constexpr uint64_t kMinRankedTargetCount = 3;
constexpr Duration kSpaceQueryTimeout = 5s;

// True if the failure belongs to the target, so that another one may succeed.
bool is_target_failure(ErrorCode code) {
  return code == ErrorCode::kUnreachable || code == ErrorCode::kTimeout || code == ErrorCode::kBusy ||
         code == ErrorCode::kNoSpace || code == ErrorCode::kIo || code == ErrorCode::kCorrupt ||
         code == ErrorCode::kProtocol;
}

// True if resync will find free space in `domain_count` failure domains, or in all that the cluster has.
bool has_space_in_domains(const ClusterMap& map, uint32_t domain_count,
                          std::span<const TargetId> full_target_ids) {
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (is_target_usable(target) && target.available_bytes > 0 &&
        std::ranges::count(full_target_ids, target.id) == 0)
      domain_ids.insert(target.domain_id);
  }
  return domain_ids.size() >= std::min(domain_count, count_usable_domains(map));
}

}  // namespace

Result<std::vector<BlobWriter::Choice>> BlobWriter::choose_targets(
    std::span<const UnitSlot> slots, const ChunkPlacement& placement,
    std::span<const TargetId> failed_target_ids, bool allows_weak_placement,
    std::span<const TargetId> preferred_target_ids) {
  const std::vector<const TargetInfo*> candidates =
      selector_.list_candidates(*connection_.get_map(), slots.size() + placement.get_unit_count(),
                                failed_target_ids, preferred_target_ids);
  const auto targets = placement.match_targets(slots, candidates);
  if (!targets && (candidates.empty() || !allows_weak_placement)) {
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

Status BlobWriter::check_placement(std::span<const UnitSlot> slots, const ChunkPlacement& placement) {
  RIDGE_TRY(choose_targets(slots, placement, {}, false));
  return {};
}

Task<std::vector<TargetId>> BlobWriter::rank_targets(std::span<const UnitSlot> slots,
                                                     const ChunkPlacement& placement,
                                                     std::vector<TargetId> excluded_target_ids) {
  std::vector<TargetId> target_ids;
  while (target_ids.size() < std::max(2 * slots.size(), kMinRankedTargetCount)) {
    const auto choices = choose_targets(slots, placement, excluded_target_ids, false);
    if (!choices) break;
    for (const Choice& choice : *choices) {
      target_ids.push_back(choice.target_id);
      excluded_target_ids.push_back(choice.target_id);
    }
  }
  // The others are the selector's last resort, however idle they are.
  std::erase_if(target_ids, [&](TargetId target_id) { return !selector_.is_ready(target_id); });
  if (target_ids.size() <= slots.size()) co_return {};
  co_return co_await sort_targets_by_load(connection_, selector_.get_monitor(), std::move(target_ids));
}

Task<Result<std::vector<BlobWriter::Choice>>> BlobWriter::choose_targets_by_load(
    std::span<const UnitSlot> slots, uint64_t unit_size, const ChunkPlacement& placement,
    const std::vector<TargetId>& failed_target_ids, const StoreOptions& options) {
  const auto choose = [&](std::span<const TargetId> preferred_target_ids = {}) {
    return choose_targets(slots, placement, failed_target_ids, options.allows_weak_placement,
                          preferred_target_ids);
  };
  if (unit_size >= kLargeUnitSize) {
    // Copies and parity even out what the clients have placed, which saves those a query for each unit.
    if (options.io_class == IoClass::kClient) co_return choose();
    co_return choose(co_await rank_targets(slots, placement, failed_target_ids));
  }
  const auto is_visited = [&](const Choice& choice) { return selector_.is_visited(choice.target_id); };
  auto choices = choose();
  if (!choices || std::ranges::all_of(*choices, is_visited)) co_return choices;

  // One stripe starts the new visits, and those that arrive meanwhile use them.
  const Semaphore::Permit permit = co_await visit_start_lock_.acquire(1);
  if (choices = choose(); !choices || std::ranges::all_of(*choices, is_visited)) co_return choices;
  std::vector<TargetId> preferred_target_ids;
  std::vector<UnitSlot> open_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (is_visited((*choices)[index]))
      preferred_target_ids.push_back((*choices)[index].target_id);
    else
      open_slots.push_back(slots[index]);
  }
  std::vector<TargetId> excluded_target_ids = failed_target_ids;
  std::ranges::copy(preferred_target_ids, std::back_inserter(excluded_target_ids));
  std::ranges::copy(co_await rank_targets(open_slots, placement, std::move(excluded_target_ids)),
                    std::back_inserter(preferred_target_ids));
  co_return choose(preferred_target_ids);
}

Task<Result<PutBlobReply>> BlobWriter::put_blob(TargetId target_id, PutBlobRequest request,
                                                CallOptions options) {
  const auto pending_put = selector_.track_pending_put(target_id, request.data.size());
  co_return co_await connection_.call_target(target_id, request, options);
}

Task<Status> BlobWriter::store_with_failover(Stripe& stripe, ChunkPlacement& placement,
                                             BlobIdSource& blob_ids, StoreOptions options) {
  std::vector<PendingUnit>& units = stripe.units;
  std::vector<TargetId> full_target_ids;
  std::vector<TargetId> failed_target_ids(options.excluded_target_ids.begin(),
                                          options.excluded_target_ids.end());
  const size_t max_failure_count = failed_target_ids.size() + units.size() + kMaxExtraFailureCount;
  std::optional<Error> target_error;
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
    const uint64_t unit_size = units.front().data.size();
    const auto choices =
        co_await choose_targets_by_load(slots, unit_size, placement, failed_target_ids, options);
    if (!choices) co_return target_error.value_or(choices.error());
    for (const Choice& choice : *choices)
      selector_.record_placement(*connection_.get_map()->find_target(choice.target_id), units.size(),
                                 unit_size);

    std::vector<Task<Result<PutBlobReply>>> puts;
    for (size_t index = 0; index < units.size(); ++index) {
      const PendingUnit& unit = units[index];
      unit.blob->target_id = (*choices)[index].target_id;
      placement.add_unit(unit.slot, (*choices)[index].domain_id);
      puts.push_back(put_blob(
          unit.blob->target_id,
          PutBlobRequest{.blob_id = unit.blob->blob_id,
                         .checksum = unit.blob->checksum,
                         .unit_set_id = unit.unit_set_id,
                         .io_class = options.io_class,
                         .redundancy_bytes = options.redundancy_bytes,
                         .data = unit.data,
                         .capability = blob_ids.get_write_capability(unit.blob->blob_id),
                         .domain_count = options.domain_count,
                         .map_epoch = connection_.get_map()->epoch,
                         .should_cache = options.should_cache},
          options.io_class == IoClass::kClient && !target_error ? kClientCallOptions : CallOptions()));
    }
    const std::vector<Result<PutBlobReply>> replies = co_await when_all(std::move(puts));

    std::vector<PendingUnit> failed_units;
    for (size_t index = 0; index < units.size(); ++index) {
      if (replies[index]) {
        stripe.reply.is_deferral_refused |= replies[index]->is_deferral_refused;
        stripe.reply.disk_time = std::max(stripe.reply.disk_time, replies[index]->disk_time);
        continue;
      }
      const Error error = replies[index].error();
      if (!is_target_failure(error.code)) co_return error;
      // A full cluster is reported as full even if some server is also down.
      if (!target_error || target_error->code != ErrorCode::kNoSpace) target_error = error;
      stripe.has_busy_target |= error.code == ErrorCode::kBusy;
      if (error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kBusy)
        full_target_ids.push_back((*choices)[index].target_id);
      placement.remove_unit(units[index].slot, (*choices)[index].domain_id);
      selector_.record_failure((*choices)[index].target_id);
      failed_target_ids.push_back((*choices)[index].target_id);
      RIDGE_RECORD_BRANCH("blob written to another target");
      failed_units.push_back(std::move(units[index]));
    }
    units = std::move(failed_units);
    if (options.allows_weak_placement && !full_target_ids.empty())
      options.allows_weak_placement =
          has_space_in_domains(*connection_.get_map(), options.domain_count, full_target_ids);
  }
  co_return {};
}

Task<GetSpaceActivityReply> BlobWriter::get_space_activity() {
  const auto reply = co_await with_timeout(kSpaceQueryTimeout,
                                           connection_.call_shard(kRootShard, GetSpaceActivityRequest{}));
  co_return (reply && *reply) ? **reply : GetSpaceActivityReply{};
}

Task<Result<PutBlobReply>> BlobWriter::store_first_copy(std::vector<PendingUnit> units,
                                                        ChunkPlacement& placement, BlobIdSource& blob_ids,
                                                        StoreOptions options) {
  options.redundancy_bytes = divide_rounding_up(options.redundancy_bytes, units.size());
  const TimePoint deadline = get_time() + options.retry_period;
  Stripe stripe{std::move(units)};
  // An attempt fails for good only if it began when no shard was freeing space.
  bool may_gain_space = true;
  for (Backoff backoff(20ms, 500ms);; co_await backoff.wait()) {
    stripe.has_busy_target = false;
    const Status status = co_await store_with_failover(stripe, placement, blob_ids, options);
    if (status) co_return stripe.reply;
    const Error& error = status.error();
    if (error.code == ErrorCode::kNoSpace && options.io_class == IoClass::kResync) {
      // The shard retries after kBusy, and reports the file as unplaceable after kNoSpace.
      if (stripe.has_busy_target || (co_await get_space_activity()).is_deleting)
        co_return Error{ErrorCode::kBusy, error.message};
    }
    const bool has_no_target = error.code == ErrorCode::kRefused && options.allows_weak_placement;
    if ((!has_no_target && !is_target_failure(error.code)) || get_time() >= deadline) co_return error;
    if (error.code != ErrorCode::kNoSpace || stripe.has_busy_target) continue;
    if (!may_gain_space) co_return error;
    const GetSpaceActivityReply activity = co_await get_space_activity();
    may_gain_space = activity.is_deleting || activity.is_resyncing;
    if (may_gain_space) RIDGE_RECORD_BRANCH("writer waited for space");
  }
}

Task<Status> BlobWriter::store_units(std::vector<PendingUnit> units, ChunkPlacement& placement,
                                     BlobIdSource& blob_ids, StoreOptions options) {
  RIDGE_CO_TRY(co_await store_first_copy(std::move(units), placement, blob_ids, options));
  co_return {};
}

}  // namespace ridge
