#include "meta/request_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/file_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/replacement_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/tree_wait_messages.h"
#include "protocol/writer_resync_messages.h"

namespace ridge {
namespace {

// Long slices give large batches. Short ones are used while several users or unequal clients are active.
constexpr Duration kLongSliceTime = 2ms;
constexpr Duration kShortSliceTime = 200us;
constexpr size_t kMaxSliceRequestCount = RIDGE_STEP_SIZE(1024);
// A measured time is clamped to these, because it may include a preemption.
constexpr Duration kMinRequestTime = 2us;
constexpr Duration kMaxRequestTime = 1ms;
constexpr Duration kMinScanStepTime = 10us;
constexpr Duration kMaxScanStepTime = 50ms;
// While clients are active, scans get one part in this many of the thread's time.
constexpr int kScanTimeDivisor = 3;
// This applies instead if the requests that wait after a step need a quarter of its time. A step's writes
// also cost each replica their application and compaction (journal/795-speed-of-a-removal.md).
constexpr int kBusyScanTimeDivisor = 6;
constexpr Duration kActivityTimeout = 2s;
constexpr Duration kCountingPeriod = 100ms;
// Clients are unequal if one sends this many times the requests of another.
constexpr uint64_t kUnequalRequestRatio = 16;
// After a short slice, the work that it and the network have caused runs first, within these limits. A
// message takes several passes of the loop from its socket to the next one, and then waits for one slice, not
// for each.
constexpr int kMaxDrainPassCount = 8;
constexpr Duration kMaxDrainTime = 500us;
// Rounds would then follow each other faster and cost more, so they are spaced while there is a backlog.
constexpr Duration kMaxRoundInterval = 4ms;
// An urgent request suspends the spacing for this long. It takes this many requests to earn one.
constexpr Duration kUrgencyDuration = 2ms;
constexpr uint64_t kUrgencyCost = 64;
constexpr uint64_t kMaxUrgencyBudget = 16 * kUrgencyCost;
// These take about a quarter of ServerLimits::client_request_bytes.
constexpr uint64_t kMaxWaitCount = 32768;

FlowId get_flow_id(const Identity& caller, const RequestHeader& header) {
  return {.user_id = caller.role == Role::kUser ? caller.user_id : header.credentials.user_id,
          .client_id = to_integer(header.session_id)};
}

// Reads only the user and the session of the RequestHeader. The handler reports a malformed request.
FlowId peek_flow_id(std::string_view fields) {
  constexpr auto kMessage = protozero::pbf_wire_type::length_delimited;
  constexpr auto kVarint = protozero::pbf_wire_type::varint;
  const auto is_at_field = [](const protozero::pbf_reader& reader, uint32_t tag, auto type) {
    return reader.tag() == tag && reader.wire_type() == type;
  };
  try {
    FlowId flow_id;
    protozero::pbf_reader request(fields.data(), fields.size());
    if (!request.next() || !is_at_field(request, 1, kMessage)) return flow_id;
    protozero::pbf_reader header = request.get_message();
    bool has_field = header.next();
    if (has_field && is_at_field(header, 1, kMessage)) {
      protozero::pbf_reader credentials = header.get_message();
      if (credentials.next() && is_at_field(credentials, 1, kVarint))
        flow_id.user_id = credentials.get_uint32();
      has_field = header.next();
    }
    if (has_field && is_at_field(header, 2, kVarint)) flow_id.client_id = header.get_uint64();
    return flow_id;
  } catch (const protozero::exception&) {
    return {};
  }
}

class ScanAwaiter : public std::suspend_always {
 public:
  explicit ScanAwaiter(WaiterList& waiters) : waiters_(waiters) {}
  void await_suspend(std::coroutine_handle<> handle) {
    waiters_.push_back(waiter_);
    waiter_.suspend(handle);
  }

 private:
  WaiterList& waiters_;
  Waiter waiter_;
};

}  // namespace

struct RequestScheduler::Turn : FairQueue::Entry {
  Condition started;
};

template <typename... Requests>
void RequestScheduler::add_methods(MethodKind kind) {
  static_assert((std::same_as<boost::pfr::tuple_element_t<0, Requests>, RequestHeader> && ...));
  (method_costs_.emplace(Requests::kMethod, MethodCost{.kind = kind}), ...);
}

RequestScheduler::RequestScheduler() {
  add_methods<LookupRequest, GetInodeRequest, GetLayoutRequest, GetLinksRequest, ReadDirectoryRequest,
              GetXattrRequest, ListXattrsRequest, ListTrashRequest, GetTrashRetentionRequest>(
      MethodKind::kRead);
  add_methods<SetXattrRequest, SetAttributesRequest, CreateRequest, LinkRequest, RemoveRequest, RenameRequest,
              PunchHoleRequest, ChangeMirrorsRequest, CreateStagingFileRequest, ReplaceContentsRequest,
              RestoreTrashRequest, PurgeTrashRequest, SetTrashRetentionRequest>(MethodKind::kChange);
  add_methods<CommitWriteRequest, CommitRedundancyRequest>(MethodKind::kSave);
  add_methods<WaitForFileRequest, ListUnprotectedFilesRequest>(MethodKind::kWait);
  tasks_.spawn(run_turns());
}

std::optional<Task<>> RequestScheduler::admit_request(const Identity& caller, MethodId method,
                                                      const ReceivedMessage& message) {
  const auto cost = method_costs_.find(method);
  if (caller.role == Role::kServer || cost == method_costs_.end()) return std::nullopt;
  FlowId flow_id = peek_flow_id(message.fields.view());
  if (caller.role == Role::kUser) flow_id.user_id = caller.user_id;
  // A wait is no activity that slows the scans, because it may depend on one.
  if (cost->second.kind == MethodKind::kWait) return wait_for_request_turn(flow_id, cost->second, false);
  count_request(flow_id);
  const bool is_urgent = claim_urgency(flow_id.user_id, cost->second.get_class_id());
  // A recall may wait for a save, which therefore is not queued behind its client's other requests.
  if (cost->second.kind == MethodKind::kSave) flow_id.client_id = ~flow_id.client_id;
  return wait_for_request_turn(flow_id, cost->second, is_urgent);
}

Task<> RequestScheduler::wait_for_step_turn(const Identity& caller, MethodId method,
                                            const RequestHeader& header) {
  return wait_for_request_turn(get_flow_id(caller, header), method_costs_.at(method), /*is_urgent=*/false);
}

std::shared_ptr<void> RequestScheduler::reserve_wait(const Identity& caller, const RequestHeader& header) {
  const uint32_t user_id = get_flow_id(caller, header).user_id;
  const auto count = wait_counts_.find(user_id);
  if ((count == wait_counts_.end() ? 0 : count->second) >= kMaxWaitCount - total_wait_count_) return nullptr;
  ++wait_counts_[user_id];
  ++total_wait_count_;
  return {this, [user_id](RequestScheduler* scheduler) {
            --scheduler->total_wait_count_;
            if (--scheduler->wait_counts_.at(user_id) == 0) scheduler->wait_counts_.erase(user_id);
          }};
}

void RequestScheduler::count_request(FlowId flow_id) {
  last_request_time_ = get_time();
  bool is_contended =
      std::exchange(last_user_id_, flow_id.user_id).value_or(flow_id.user_id) != flow_id.user_id;
  if (last_request_time_ >= period_end_time_) {
    uint64_t min_count = UINT64_MAX;
    uint64_t max_count = 0;
    for (const auto& [client_id, count] : request_counts_) {
      min_count = std::min(min_count, count);
      max_count = std::max(max_count, count);
    }
    is_contended |= max_count / kUnequalRequestRatio >= min_count;
    request_counts_.clear();
    class_request_counts_.clear();
    period_request_count_ = 0;
    period_end_time_ = last_request_time_ + kCountingPeriod;
  }
  ++request_counts_[flow_id.client_id];
  if (is_contended) contention_end_time_ = last_request_time_ + kActivityTimeout;
}

bool RequestScheduler::claim_urgency(uint32_t user_id, uint8_t class_id) {
  urgency_budget_ = std::min(urgency_budget_ + 1, kMaxUrgencyBudget);
  const uint64_t class_count = ++class_request_counts_[{user_id, class_id}];
  if (class_count * kUnequalRequestRatio > ++period_request_count_ || urgency_budget_ < kUrgencyCost)
    return false;
  urgency_budget_ -= kUrgencyCost;
  return !RIDGE_IS_BUG_PLANTED("light-user-waits-for-round");
}

Duration RequestScheduler::adjust_round_interval(Duration host_interval) const {
  const TimePoint now = get_time();
  if (now < urgency_end_time_) return {};
  if (now >= contention_end_time_) return host_interval;
  return std::max(host_interval, std::min(queued_time_ / 2, kMaxRoundInterval));
}

Task<> RequestScheduler::wait_for_request_turn(FlowId flow_id, MethodCost& cost, bool is_urgent) {
  Turn turn;
  turn.cost = cost.mean_time.count();
  requests_.push_entry(flow_id, turn, cost.get_class_id());
  queued_time_ += Duration(turn.cost);
  const absl::Cleanup subtract_cost = [&] { queued_time_ -= Duration(turn.cost); };
  turn_requested_.notify_all();
  co_await turn.started.wait();
  switch_measurement(&cost);
  if (is_urgent) urgency_end_time_ = measurement_start_time_ + kUrgencyDuration;
}

Task<> RequestScheduler::wait_for_scan_turn() {
  turn_requested_.notify_all();
  co_await ScanAwaiter(scans_);
  scan_step_start_time_ = get_time();
}

void RequestScheduler::switch_measurement(MethodCost* next_cost) {
  const TimePoint now = get_time();
  if (measured_cost_ != nullptr) {
    const Duration time = std::clamp(now - measurement_start_time_, kMinRequestTime, kMaxRequestTime);
    measured_cost_->mean_time += (time - measured_cost_->mean_time) / 32;
    last_slice_time_ += time;
  }
  measured_cost_ = next_cost;
  measurement_start_time_ = now;
}

Task<> RequestScheduler::run_turns() {
  while (true) {
    if (!scans_.empty() && get_time() >= scan_resume_time_)
      co_await run_scan_step();
    else if (requests_.find_front() != nullptr)
      co_await run_request_slice();
    else
      co_await turn_requested_.wait_until(scans_.empty() ? TimePoint::max() : scan_resume_time_);
  }
}

Task<> RequestScheduler::run_request_slice() {
  const bool is_contended = get_time() < contention_end_time_;
  Duration time_left = is_contended ? kShortSliceTime : kLongSliceTime;
  for (size_t count = 0; count < kMaxSliceRequestCount && time_left > 0s; ++count) {
    auto* turn = static_cast<Turn*>(requests_.find_front());
    if (turn == nullptr) break;
    requests_.pop_front();
    time_left -= Duration(turn->cost);
    turn->started.notify_all();
  }
  // The requests of a blocked shard start later, outside a slice.
  measured_cost_ = nullptr;
  last_slice_time_ = {};
  co_await yield_now();
  switch_measurement(nullptr);
  if (!is_contended || RIDGE_IS_BUG_PLANTED("slice-in-every-pass")) co_return;
  const TimePoint deadline = get_time() + kMaxDrainTime;
  for (int count = 0; count < kMaxDrainPassCount && get_time() < deadline; ++count) co_await yield_now();
}

Task<> RequestScheduler::run_scan_step() {
  scan_step_start_time_.reset();
  scans_.front().wake();
  co_await yield_now();
  const TimePoint now = get_time();
  if (now >= last_request_time_ + kActivityTimeout && requests_.find_front() == nullptr) co_return;
  if (RIDGE_IS_BUG_PLANTED("scans-never-pause")) co_return;
  const TimePoint start_time = scan_step_start_time_.value_or(now);
  const Duration step_time = std::clamp(now - start_time, kMinScanStepTime, kMaxScanStepTime);
  const bool is_busy = 4 * queued_time_ >= step_time && !RIDGE_IS_BUG_PLANTED("scans-ignore-backlog");
  // Scans may make up for the last slice, or else one short step would alternate with one long slice.
  scan_resume_time_ = std::max(scan_resume_time_, start_time - last_slice_time_) +
                      (is_busy ? kBusyScanTimeDivisor : kScanTimeDivisor) * step_time;
}

}  // namespace ridge
