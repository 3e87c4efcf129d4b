#include "root/health_detector.h"

#include <algorithm>

namespace ridge {
namespace {

// A verdict needs more than half of this many samples.
constexpr size_t kSampleCount = 20;
constexpr Duration kMinSlowLatency = 250ms;
constexpr int kSlowLatencyFactor = 8;
constexpr uint64_t kReportLifetimeRounds = 15;
// Placement avoids the target, which can end the evidence without curing the cause. So a verdict outlasts its
// evidence, and twice as long after each relapse.
constexpr uint64_t kMinHoldRounds = 30;
constexpr uint64_t kMaxHoldRounds = 7200;

template <typename Predicate>
bool holds_in_most_samples(const boost::circular_buffer<HealthSample>& samples, Predicate predicate) {
  return static_cast<size_t>(std::ranges::count_if(samples, predicate)) > kSampleCount / 2;
}

Duration get_slow_threshold(Duration peer_latency) {
  return std::max(kMinSlowLatency, kSlowLatencyFactor * peer_latency);
}

HealthVerdict make_slow_verdict(std::string_view subject, Duration peer_latency) {
  return {TargetHealth::kSlow, fmt::format("{} take over {} ms, against {} ms on other targets", subject,
                                           get_slow_threshold(peer_latency) / 1ms, peer_latency / 1ms)};
}

}  // namespace

void HealthDetector::add_sample(TargetId id, TargetHealth health, const HealthSample& sample,
                                PoolId pool_id) {
  const auto [entry, is_new] = targets_.try_emplace(id);
  History& history = entry->second;
  if (is_new) {
    history.samples.set_capacity(kSampleCount);
    update_verdict(history, {health, "found by an earlier leader of the root group"});
  }
  history.pool_id = pool_id;
  history.samples.push_back(sample);
}

void HealthDetector::add_report(TargetId id, uint64_t reporter_id) {
  const auto entry = targets_.find(id);
  if (entry == targets_.end()) return;
  auto& [newer, older] = entry->second.reports;
  if (newer.reporter_id != reporter_id) older = newer;
  newer = {reporter_id, round_ + kReportLifetimeRounds};
}

bool HealthDetector::is_reported(const History& history) const {
  return round_ < history.reports.back().expiry_round;
}

std::optional<Duration> HealthDetector::get_peer_latency(PoolId pool_id, Duration HealthSample::* latency,
                                                         bool requires_activity) const {
  std::vector<Duration> means;
  for (const auto& [id, history] : targets_) {
    if (history.pool_id != pool_id) continue;
    Duration sum{};
    int sample_count = 0;
    for (const HealthSample& sample : history.samples) {
      if (requires_activity && !sample.is_disk_active) continue;
      sum += sample.*latency;
      ++sample_count;
    }
    if (sample_count > 0) means.push_back(sum / sample_count);
  }
  if (means.size() < 2) return std::nullopt;
  const auto quartile = means.begin() + (std::ssize(means) - 1) * 3 / 4;
  std::ranges::nth_element(means, quartile);
  return *quartile;
}

HealthDetector::PeerLatencies HealthDetector::get_peer_latencies(PoolId pool_id) const {
  // A busy server answers later than an idle one.
  return {get_peer_latency(pool_id, &HealthSample::disk_latency, true),
          std::max(get_peer_latency(pool_id, &HealthSample::probe_latency, true),
                   get_peer_latency(pool_id, &HealthSample::probe_latency, false))};
}

void HealthDetector::finish_round() {
  ++round_;
  std::map<PoolId, PeerLatencies> latencies;
  // If many targets are reported, the fault is with the reporters.
  const bool are_reports_credible = std::ranges::count_if(targets_, [this](const auto& entry) {
                                      return is_reported(entry.second);
                                    }) <= std::max<int64_t>(1, std::ssize(targets_) / 3);
  for (auto& entry : targets_) {
    History& history = entry.second;
    if (!latencies.contains(history.pool_id))
      latencies[history.pool_id] = get_peer_latencies(history.pool_id);
    const auto& [disk_latency, probe_latency] = latencies[history.pool_id];
    const auto is_slow = [&](Duration HealthSample::* latency, std::optional<Duration> peer_latency) {
      return peer_latency && holds_in_most_samples(history.samples, [&](const HealthSample& sample) {
               return sample.*latency > get_slow_threshold(*peer_latency);
             });
    };
    HealthVerdict verdict;
    if (are_reports_credible && is_reported(history))
      verdict = {TargetHealth::kHalfConnected, "several clients or servers cannot reach it"};
    else if (holds_in_most_samples(history.samples, &HealthSample::has_lost_root))
      verdict = {TargetHealth::kHalfConnected, "its server cannot reach the root group"};
    else if (is_slow(&HealthSample::probe_latency, probe_latency))
      verdict = make_slow_verdict("answers to probes", *probe_latency);
    else if (is_slow(&HealthSample::disk_latency, disk_latency))
      verdict = make_slow_verdict("disk operations", *disk_latency);
    update_verdict(history, std::move(verdict));
  }
}

void HealthDetector::update_verdict(History& history, HealthVerdict verdict) const {
  if (verdict.health == TargetHealth::kHealthy) {
    if (round_ >= history.verdict_expiry_round) history.verdict = {};
    if (round_ >= history.verdict_expiry_round + kMaxHoldRounds) history.hold_round_count = 0;
    return;
  }
  if (history.verdict.health == TargetHealth::kHealthy)
    history.hold_round_count = std::clamp(2 * history.hold_round_count, kMinHoldRounds, kMaxHoldRounds);
  history.verdict = std::move(verdict);
  history.verdict_expiry_round = round_ + history.hold_round_count;
}

HealthVerdict HealthDetector::get_verdict(TargetId id) const {
  const auto entry = targets_.find(id);
  return entry == targets_.end() ? HealthVerdict() : entry->second.verdict;
}

}  // namespace ridge
