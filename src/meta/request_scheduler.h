#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "rpc/message.h"
#include "runtime/fair_queue.h"
#include "runtime/task_group.h"

namespace ridge {

// Shares one metadata thread between users, their clients and background scans (docs/fairness.md). It starts
// requests in time slices, between which the event loop reads new requests and serves Raft. A waiting request
// holds its memory permit, which bounds the queue. It must outlive the waits.
class RequestScheduler {
 public:
  RequestScheduler();

  // An RpcService::RequestGate. Requests of servers, and those that keep or return leases, locks and grants,
  // do not wait.
  std::optional<Task<>> admit_request(const Identity& caller, MethodId method,
                                      const ReceivedMessage& message);
  // Call it before each step of a scan. The step ends at its next suspension.
  Task<> wait_for_scan_turn();

 private:
  struct Turn;
  struct MethodCost {
    Duration mean_time = 10us;
    bool is_save = false;
  };

  template <typename... Requests>
  void add_methods(bool is_save);
  Task<> wait_for_request_turn(FlowId flow_id, MethodCost& cost);
  void count_request(FlowId flow_id);
  // Charges the time since the last call to the method of that call.
  void switch_measurement(MethodCost* next_cost);
  Task<> run_turns();
  Task<> run_request_slice();
  Task<> run_scan_step();

  absl::node_hash_map<MethodId, MethodCost> method_costs_;
  FairQueue requests_;
  WaiterList scans_;
  Condition turn_requested_;

  MethodCost* measured_cost_ = nullptr;
  TimePoint measurement_start_time_;
  Duration last_slice_time_{};
  TimePoint last_request_time_ = TimePoint::min();
  std::optional<TimePoint> scan_step_start_time_;
  TimePoint scan_resume_time_ = TimePoint::min();

  // By client id, in the present period.
  absl::flat_hash_map<uint64_t, uint64_t> request_counts_;
  TimePoint period_end_time_ = TimePoint::min();
  std::optional<uint32_t> last_user_id_;
  TimePoint contention_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace ridge
