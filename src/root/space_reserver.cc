#include "root/space_reserver.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr Duration kUpdateInterval = 200ms;
// The time in which the report of a change arrives.
constexpr Duration kReportDelay = 250ms;
// A shard whose last report is older has no leader, and frees no space.
constexpr Duration kReportTimeout = 3 * ReportSpaceRequest::kMaxInterval;
// The reservation changes in steps of this fraction of a resync reserve, so most bursts do not change the
// map.
constexpr uint64_t kStepsPerReserve = 8;

}  // namespace

uint64_t compute_reserved_bytes(std::span<const TargetSpace> targets, uint64_t deferred_bytes,
                                uint32_t domain_count) {
  const auto is_sufficient = [&](uint64_t reserved_bytes) {
    absl::flat_hash_map<DomainId, uint64_t> bytes_by_domain;
    for (const TargetSpace& target : targets)
      bytes_by_domain[target.domain_id] += std::min(target.free_bytes, reserved_bytes);
    std::vector<uint64_t> sizes;
    sizes.reserve(bytes_by_domain.size());
    for (const auto& [domain_id, size] : bytes_by_domain) sizes.push_back(size);
    // With too few domains the widest chunks cannot be placed anyway.
    const auto first =
        sizes.begin() + (domain_count > 0 && domain_count <= sizes.size() ? domain_count - 1 : 0);
    std::ranges::nth_element(sizes, first, std::greater());
    return std::accumulate(first, sizes.end(), uint64_t{0}) >= deferred_bytes;
  };
  uint64_t low_bytes = 0;
  uint64_t high_bytes = deferred_bytes;
  while (low_bytes < high_bytes) {
    const uint64_t middle_bytes = std::midpoint(low_bytes, high_bytes);
    if (is_sufficient(middle_bytes))
      high_bytes = middle_bytes;
    else
      low_bytes = middle_bytes + 1;
  }
  return low_bytes;
}

SpaceReserver::SpaceReserver(RootState& state, StorageMonitor& monitor)
    : state_(state),
      monitor_(monitor),
      reports_(state.get_records<ShardRecord>().size() - 1, {.time = get_time()}) {
  tasks_.spawn(run_updates());
}

Task<Result<EmptyReply>> SpaceReserver::report_space(const Identity& /*caller*/, ReportSpaceRequest request) {
  const size_t index = size_t{to_integer(request.shard_id)} - 1;
  if (index >= reports_.size())
    co_return make_error(ErrorCode::kInvalidArgument, "shard {} holds no files", request.shard_id);
  reports_[index] = {request.space, get_time()};
  has_new_report_ = true;
  report_received_.notify_all();
  co_return EmptyReply{};
}

Task<Result<ReserveSpaceReply>> SpaceReserver::reserve_space(const Identity& caller,
                                                             ReserveSpaceRequest request) {
  RIDGE_CO_TRY(co_await report_space(caller, request.report));
  update_reserved_bytes();
  co_return ReserveSpaceReply{co_await state_.commit()};
}

Task<Result<EmptyReply>> SpaceReserver::refresh_target(const Identity& /*caller*/,
                                                       RefreshTargetRequest request) {
  if (to_integer(request.target_id) - 1 >= state_.get_records<TargetRecord>().size())
    co_return make_error(ErrorCode::kInvalidArgument, "target {} does not exist", request.target_id);
  monitor_.watch_target(request.target_id);
  co_return EmptyReply{};
}

Task<Result<GetSpaceActivityReply>> SpaceReserver::get_activity(const Identity& /*caller*/,
                                                                GetSpaceActivityRequest /*request*/) {
  GetSpaceActivityReply reply;
  const TimePoint deadline = get_time() + kReportDelay;
  do {
    for (const Report& report : reports_) {
      if (get_time() > report.time + kReportTimeout) continue;
      reply.is_deleting |= !report.space || report.space->is_deleting;
      reply.is_resyncing |=
          report.space && report.space->is_resyncing && !state_.get_header().settings.is_resync_paused;
    }
    if (reply.is_deleting || reply.is_resyncing) break;
  } while (co_await report_received_.wait_until(deadline));
  co_return reply;
}

Task<> SpaceReserver::run_updates() {
  while (true) {
    while (!std::exchange(has_new_report_, false)) co_await report_received_.wait();
    update_reserved_bytes();
    co_await sleep_for(kUpdateInterval);
  }
}

void SpaceReserver::update_reserved_bytes() {
  for (const PoolInfo& pool : state_.get_header().pools) update_pool(pool);
  state_.commit_without_waiting();
}

void SpaceReserver::update_pool(PoolInfo pool) {
  PoolDemand total;
  bool is_complete = true;
  for (const Report& report : reports_) {
    is_complete &= report.space.has_value();
    if (!report.space || RIDGE_IS_BUG_PLANTED("unreserved-redundancy")) continue;
    for (const PoolDemand& demand : report.space->demands) {
      if (demand.pool_id != pool.id) continue;
      total.byte_count += demand.byte_count;
      total.domain_count = std::max(total.domain_count, demand.domain_count);
    }
  }
  const uint64_t old_min_blob_bytes = std::exchange(pool.min_blob_bytes, 0);
  for (const TargetRecord& record : state_.get_records<TargetRecord>()) {
    if (record.info.pool_id == pool.id && is_target_usable(record.info))
      pool.min_blob_bytes = std::max(pool.min_blob_bytes, record.info.min_blob_bytes);
  }
  if (total.byte_count == 0 && pool.reserved_bytes == 0 && pool.min_blob_bytes == old_min_blob_bytes) return;

  std::vector<TargetSpace> targets;
  // Of the smallest reserve. That of a target without available bytes may be partly used, so it comes last.
  std::pair<bool, uint64_t> step{true, kGiB};
  for (const TargetRecord& record : state_.get_records<TargetRecord>()) {
    const TargetInfo& target = record.info;
    if (target.pool_id != pool.id || !is_target_usable(target)) continue;
    const TargetReport report = monitor_.get_report(target.id);
    targets.push_back({target.domain_id, report.is_reachable
                                             ? report.status.available_bytes + report.status.backlog_bytes
                                             : target.available_bytes});
    const uint64_t step_bytes = divide_rounding_up(target.resync_reserve_bytes, kStepsPerReserve);
    step = std::min(step, {target.available_bytes == 0, std::clamp<uint64_t>(step_bytes, 1, kGiB)});
  }
  const uint64_t reserved_bytes =
      round_down(compute_reserved_bytes(targets, total.byte_count, total.domain_count), step.second);
  // The previous term may have counted the shards that have not reported yet.
  pool.reserved_bytes = is_complete ? reserved_bytes : std::max(reserved_bytes, pool.reserved_bytes);
  state_.put_pool(pool);
}

}  // namespace ridge
