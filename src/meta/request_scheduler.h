#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <memory>

#include "protocol/session_messages.h"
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
  // Call it before each further step of a request that waits for resync.
  Task<> wait_for_step_turn(const Identity& caller, MethodId method, const RequestHeader& header);
  // Lets a request wait for an event while the result exists. Returns null if its user has as many waits as
  // are still free, so waits take a bounded part of the request memory, and further users get a share.
  std::shared_ptr<void> reserve_wait(const Identity& caller, const RequestHeader& header);
  // Call it before each step of a scan. The step ends at its next suspension.
  Task<> wait_for_scan_turn();
  // Returns the least time between two rounds of Raft, given the one for the host's load. It is longer while
  // a backlog keeps the thread busy anyway, and zero just after an urgent request has started.
  Duration adjust_round_interval(Duration host_interval) const;

 private:
  struct Turn;
  enum class MethodKind : uint8_t { kRead, kChange, kSave, kWait };
  struct MethodCost {
    // Each client of a large job sends a thread fewer requests than one reader does, so only the class
    // separates them if they have the same user.
    uint8_t get_class_id() const { return kind == MethodKind::kRead ? 0 : kind == MethodKind::kWait ? 2 : 1; }

    Duration mean_time = 10us;
    MethodKind kind = MethodKind::kRead;
  };

  template <typename... Requests>
  void add_methods(MethodKind kind);
  Task<> wait_for_request_turn(FlowId flow_id, MethodCost& cost, bool is_urgent);
  void count_request(FlowId flow_id);
  // Counts the request. Returns true if its user sends few of that class, and the budget allows a round for
  // it.
  bool claim_urgency(uint32_t user_id, uint8_t class_id);
  // Charges the time since the last call to the method of that call.
  void switch_measurement(MethodCost* next_cost);
  Task<> run_turns();
  Task<> run_request_slice();
  Task<> run_scan_step();

  absl::node_hash_map<MethodId, MethodCost> method_costs_;
  FairQueue requests_;
  Duration queued_time_{};                               // The sum of the costs in `requests_`.
  absl::flat_hash_map<uint32_t, uint64_t> wait_counts_;  // By user.
  uint64_t total_wait_count_ = 0;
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
  // By user and class, in the present period.
  absl::flat_hash_map<std::pair<uint32_t, uint8_t>, uint64_t> class_request_counts_;
  uint64_t period_request_count_ = 0;
  uint64_t urgency_budget_ = 0;  // In requests.
  TimePoint urgency_end_time_ = TimePoint::min();
  TimePoint period_end_time_ = TimePoint::min();
  std::optional<uint32_t> last_user_id_;
  TimePoint contention_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace ridge
