#pragma once

#include <map>
#include <set>

#include "root/health_detector.h"
#include "root/options.h"
#include "root/state.h"
#include "runtime/task_group.h"

namespace ridge {

// Probes each thread of each storage server, keeps the reported figures in memory, and moves targets between
// kUp, kDown and kFailed. It does not probe a thread whose targets are all kFailed: that one registers again.
// It also keeps TargetInfo::health up to date.
class StorageMonitor {
 public:
  StorageMonitor(RootState& state, RpcClient& client, const RootOptions& options);

  // Probes the target's address now, and from now on.
  void watch_target(TargetId id);
  // Returns once each of the targets has had a probe that began after this call. Returns the targets that it
  // skipped; see GetClusterStatusRequest::should_skip_straggler.
  Task<std::set<TargetId>> refresh_targets(std::vector<TargetId> ids, bool should_skip_straggler = false);
  TargetReport get_report(TargetId id);
  uint64_t get_live_bytes(TargetId id) { return get_observation(id).status.live_bytes; }
  Task<Result<EmptyReply>> report_unreachable(const Identity& caller, ReportUnreachableRequest request);
  bool was_probed(TargetId id) {
    return get_observation(id).is_reachable || get_observation(id).failed_probe_count > 0;
  }

 private:
  // The address of one thread of a storage server.
  struct Endpoint {
    std::set<TargetId> target_ids;
    uint64_t started_probe_count = 0;
    uint64_t finished_probe_count = 0;
    uint64_t requested_probe_count = 0;
    TimePoint straggler_time = TimePoint::max();  // It is a straggler from then until it answers.
    Condition probe_requested;
  };

  struct Observation {
    bool is_server_reachable = false;
    bool is_reachable = false;
    uint32_t failed_probe_count = 0;
    TimePoint next_counted_failure_time = TimePoint::min();
    // Not yet added to TargetRecord::down_duration.
    Duration unsaved_down_duration{};
    TargetStatus status;
    HealthSample health_sample;
    bool is_sample_used = false;  // The next probe starts a new sample. Rounds until then repeat this one.
  };

  Task<> probe_endpoint(Address address);
  void record_probe(TargetId id, const Result<ProbeTargetsReply>& reply, Duration latency);
  bool needs_probes(TargetId id, const Address& address);
  void put_target(TargetRecord target, std::string_view reason);
  Task<> run_failure_timer();
  Task<> run_health_rounds();
  Observation& get_observation(TargetId id);

  RootState& state_;
  RpcClient& client_;
  RootOptions options_;
  std::map<Address, Endpoint> endpoints_;
  std::vector<Observation> observations_;
  HealthDetector health_detector_;
  Condition probe_finished_;
  TaskGroup tasks_;
};

}  // namespace ridge
