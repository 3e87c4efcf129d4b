#include "root/storage_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "root/probing.h"
#include "root/target_rules.h"

namespace ridge {
namespace {

// Bounds the probes that status requests can cause.
constexpr Duration kMinProbeInterval = 50ms;
constexpr Duration kStragglerTimeout = 500ms;
constexpr Duration kFailureTimerInterval = 250ms;
constexpr Duration kHealthRoundInterval = 1s;
// TargetRecord::down_duration is saved this many times within the failure delay.
constexpr int kDownDurationStepCount = 8;
// A mass outage is more likely a switch or a power feed than lost disks, and its repair would overload the
// survivors, so the failure delay runs this much slower. It still ends, so that repair needs no operator.
constexpr int kMassOutageDelayFactor = 12;
// A server with rotating disks takes minutes longer to start, and its rebuild costs far more.
constexpr int kRotationalDelayFactor = 3;

std::string_view get_state_name(const TargetInfo& target) {
  if (target.state == TargetState::kUp)
    return target.health == TargetHealth::kHealthy ? "up" : get_health_name(target.health);
  return target.state == TargetState::kDown ? "down" : "failed";
}

Result<TargetStatus> find_answer(const Result<ProbeTargetsReply>& reply, TargetId id, Duration disk_timeout) {
  if (!reply) return reply.error();
  const auto answer = std::ranges::find(reply->targets, id, &ProbedTarget::id);
  if (answer == reply->targets.end()) return make_error(ErrorCode::kNotFound, "its server runs without it");
  if (answer->status.oldest_io_age > disk_timeout) {
    return make_error(ErrorCode::kTimeout, "a disk operation has been pending for {:.0f} s",
                      to_seconds(answer->status.oldest_io_age));
  }
  return answer->status;
}

Duration get_failure_delay(const RootOptions& options, const RootState& state, const TargetInfo& target) {
  if (RIDGE_IS_BUG_PLANTED("one-failure-delay")) return options.failure_delay;
  for (const PoolInfo& pool : state.get_header().pools) {
    if (pool.id == target.pool_id && options.pool_failure_delays.contains(pool.name))
      return options.pool_failure_delays.at(pool.name);
  }
  return options.failure_delay * (target.is_rotational ? kRotationalDelayFactor : 1);
}

}  // namespace

StorageMonitor::StorageMonitor(RootState& state, RpcClient& client, const RootOptions& options)
    : state_(state), client_(client), options_(options) {
  for (const TargetRecord& target : state_.get_records<TargetRecord>()) {
    if (needs_probes(target.info.id, target.info.address)) watch_target(target.info.id);
  }
  tasks_.spawn(run_failure_timer());
  tasks_.spawn(run_health_rounds());
}

void StorageMonitor::watch_target(TargetId id) {
  const Address& address = state_.get_target(id).info.address;
  const auto [entry, is_new] = endpoints_.try_emplace(address);
  Endpoint& endpoint = entry->second;
  endpoint.target_ids.insert(id);
  endpoint.requested_probe_count = endpoint.started_probe_count + 1;
  endpoint.probe_requested.notify_all();
  if (is_new) tasks_.spawn(probe_endpoint(address));
}

Task<std::set<TargetId>> StorageMonitor::refresh_targets(std::vector<TargetId> ids,
                                                         bool should_skip_straggler) {
  std::map<Address, uint64_t> required_probe_counts;
  for (const TargetId id : ids) {
    watch_target(id);
    const Address& address = state_.get_target(id).info.address;
    required_probe_counts[address] = endpoints_.at(address).requested_probe_count;
  }
  const auto is_pending = [&](const auto& entry) {
    const auto endpoint = endpoints_.find(entry.first);
    return endpoint != endpoints_.end() && endpoint->second.finished_probe_count < entry.second;
  };
  // A server that has just returned has this long to answer.
  const TimePoint min_skip_time =
      should_skip_straggler ? get_time() + 2 * kMinProbeInterval : TimePoint::max();
  const auto end = required_probe_counts.end();
  for (auto entry = required_probe_counts.begin(); (entry = std::find_if(entry, end, is_pending)) != end;) {
    const Endpoint& endpoint = endpoints_.at(entry->first);
    if (get_time() >= std::max(min_skip_time, endpoint.straggler_time) &&
        std::none_of(std::next(entry), end, is_pending))
      co_return endpoint.target_ids;
    co_await probe_finished_.wait_for(kMinProbeInterval);
  }
  co_return {};
}

TargetReport StorageMonitor::get_report(TargetId id) {
  const TargetRecord& target = state_.get_target(id);
  const Observation& observation = get_observation(id);
  TargetReport report{
      .id = id,
      .directory = target.directory,
      .is_removed = target.is_removed,
      .is_server_reachable = observation.is_server_reachable && !target.info.is_declared_lost};
  if (target.info.state == TargetState::kDown)
    report.down_duration = target.down_duration + observation.unsaved_down_duration;
  if (target.info.state != TargetState::kFailed) {
    report.is_reachable = observation.is_reachable;
    report.status = observation.status;
    report.health_reason = health_detector_.get_verdict(id).reason;
  }
  return report;
}

Task<Result<EmptyReply>> StorageMonitor::report_unreachable(const Identity& /*caller*/,
                                                            ReportUnreachableRequest request) {
  health_detector_.add_report(request.target_id, request.reporter_id);
  co_return EmptyReply{};
}

Task<> StorageMonitor::probe_endpoint(Address address) {
  // The caller of watch_target() may be in the middle of a change.
  co_await yield_now();
  Endpoint& endpoint = endpoints_.at(address);
  while (!endpoint.target_ids.empty()) {
    ++endpoint.started_probe_count;
    const TimePoint start_time = get_time();
    endpoint.straggler_time = std::min(endpoint.straggler_time, start_time + kStragglerTimeout);
    const std::set<TargetId> probed_ids = endpoint.target_ids;
    const Result<ProbeTargetsReply> reply = co_await client_.call(
        address, kNodeRoute, ProbeTargetsRequest{{probed_ids.begin(), probed_ids.end()}}, kProbeCallOptions);
    if (reply) endpoint.straggler_time = TimePoint::max();
    // A registration during the probe may be newer than its answer.
    const bool is_requested_again = endpoint.requested_probe_count > endpoint.started_probe_count;
    for (const TargetId id : probed_ids) {
      if (state_.get_target(id).info.address == address) record_probe(id, reply, get_time() - start_time);
      if (!is_requested_again && !needs_probes(id, address)) endpoint.target_ids.erase(id);
    }
    state_.commit_without_waiting();
    // A failed probe also answers the requests that came during it, so that they wait for one timeout only.
    endpoint.finished_probe_count = endpoint.started_probe_count + (!reply && is_requested_again ? 1 : 0);
    probe_finished_.notify_all();
    if (!is_requested_again && !endpoint.target_ids.empty())
      co_await endpoint.probe_requested.wait_for(draw_probe_delay(!reply));
    if (!endpoint.target_ids.empty()) co_await sleep_until(start_time + kMinProbeInterval);
  }
  endpoints_.erase(address);
}

void StorageMonitor::record_probe(TargetId id, const Result<ProbeTargetsReply>& reply, Duration latency) {
  // An overloaded server is alive.
  if (reply.has_error_code(ErrorCode::kBusy)) return;
  TargetRecord target = state_.get_target(id);
  Observation& observation = get_observation(id);
  const Result<TargetStatus> status = find_answer(reply, id, options_.disk_timeout);
  if (status) {
    // Status requests add probes, and a fast one must not hide a slow one of the same round.
    HealthSample sample = observation.is_sample_used ? HealthSample() : observation.health_sample;
    sample.probe_latency = std::max(sample.probe_latency, latency);
    sample.disk_latency = std::max(sample.disk_latency, status->oldest_io_age);
    sample.is_disk_active |= status->oldest_io_age > 0s ||
                             (observation.is_reachable && status->live_bytes > observation.status.live_bytes);
    sample.has_lost_root = reply->has_lost_root;
    observation = {.is_reachable = true, .status = *status, .health_sample = sample};
    observation.is_server_reachable = true;
    apply_probe_answer(target, reply->incarnation, *status);
    put_target(std::move(target), "it answers");
    return;
  }
  observation.is_reachable = false;
  // Another server may have taken over the address.
  const ServerRecord* server = reply ? state_.find_server(reply->server_name) : nullptr;
  observation.is_server_reachable = server != nullptr && server->info.id == target.info.server_id;
  // Requested probes can follow each other quickly, and must not mark a target down sooner.
  if (get_time() < observation.next_counted_failure_time) return;
  observation.next_counted_failure_time = get_time() + kProbeRetryInterval / 2;
  if (++observation.failed_probe_count < kFailedProbeLimit) return;
  mark_target_down(target);
  put_target(std::move(target), status.error().message);
}

bool StorageMonitor::needs_probes(TargetId id, const Address& address) {
  const TargetRecord& target = state_.get_target(id);
  if (target.info.address != address) return false;
  if (target.info.state != TargetState::kFailed) return true;
  // The status names a failed disk for as long as its server runs.
  return !target.info.is_declared_lost && (!was_probed(id) || get_observation(id).is_server_reachable);
}

void StorageMonitor::put_target(TargetRecord target, std::string_view reason) {
  const TargetInfo& info = target.info;
  const std::string_view state_name = get_state_name(info);
  if (state_name != get_state_name(state_.get_target(info.id).info)) {
    spdlog::log(state_name == "up" ? spdlog::level::info : spdlog::level::warn, "target {} of {} is {}: {}",
                info.id, state_.get_server(info.server_id).info.name, state_name, reason);
  }
  state_.put_record(std::move(target));
}

Task<> StorageMonitor::run_failure_timer() {
  const auto is_down = [](const TargetRecord& target) { return target.info.state == TargetState::kDown; };
  const auto is_in_maintenance = [&](const TargetRecord& target) {
    return state_.get_server(target.info.server_id).is_in_maintenance();
  };
  for (;;) {
    // It counts intervals rather than reading the clock, so a stall of this process adds no time.
    co_await sleep_for(kFailureTimerInterval);
    const std::vector<TargetRecord>& targets = state_.get_records<TargetRecord>();
    if (std::ranges::none_of(targets, is_down)) continue;
    const Duration step =
        kFailureTimerInterval /
        (is_mass_outage(targets, state_.get_records<ServerRecord>()) ? kMassOutageDelayFactor : 1);
    for (const TargetRecord& current_target : targets) {
      Observation& observation = get_observation(current_target.info.id);
      if (!is_down(current_target) || observation.failed_probe_count == 0) continue;
      const Duration failure_delay = get_failure_delay(options_, state_, current_target.info);
      if (current_target.down_duration < failure_delay) {
        observation.unsaved_down_duration += step;
        if (observation.unsaved_down_duration < failure_delay / kDownDurationStepCount) continue;
      } else if (is_in_maintenance(current_target)) {
        continue;
      }
      TargetRecord target = current_target;
      target.down_duration += std::exchange(observation.unsaved_down_duration, {});
      if (target.down_duration >= failure_delay && !is_in_maintenance(target)) mark_target_failed(target);
      put_target(std::move(target), "it was down for the failure delay");
    }
    state_.commit_without_waiting();
  }
}

Task<> StorageMonitor::run_health_rounds() {
  for (;;) {
    co_await sleep_for(kHealthRoundInterval);
    const std::vector<TargetRecord>& targets = state_.get_records<TargetRecord>();
    for (const TargetRecord& target : targets) {
      Observation& observation = get_observation(target.info.id);
      observation.is_sample_used = true;
      if (target.info.state != TargetState::kUp)
        health_detector_.remove_target(target.info.id);
      else
        health_detector_.add_sample(target.info.id, target.info.health, observation.health_sample,
                                    target.info.pool_id);
    }
    health_detector_.finish_round();
    for (const TargetRecord& current_target : targets) {
      const HealthVerdict verdict = health_detector_.get_verdict(current_target.info.id);
      if (verdict.health == current_target.info.health) continue;
      TargetRecord target = current_target;
      target.info.health = verdict.health;
      put_target(std::move(target), verdict.reason.empty() ? "the verdict has expired" : verdict.reason);
    }
    state_.commit_without_waiting();
  }
}

StorageMonitor::Observation& StorageMonitor::get_observation(TargetId id) {
  if (observations_.size() < to_integer(id)) observations_.resize(to_integer(id));
  return observations_[to_integer(id) - 1];
}

}  // namespace ridge
