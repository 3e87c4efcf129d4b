#include "fuse/request_batcher.h"

#include <algorithm>

namespace ridge {
namespace {

constexpr size_t kMaxCallerCount = 32;
// Each of a caller's steps waits for the threads that are queued for its CPU, so the delay grows with them.
constexpr Duration kDelayPerQueuedThread = 20ms;
constexpr double kMaxQueueLength = 5;
// Round trips vary widely on a busy host.
constexpr int kTimeoutRoundTripCount = 32;
constexpr int kAveragedRoundTripCount = 32;
// More than the requests of a deep path. A caller above it is served from memory, so nobody waits for it.
constexpr uint32_t kMaxLocalRequestCount = 64;
// Large transfers fill their messages anyway, and a delay would stall their pipelines.
constexpr size_t kStreamTransferBytes = 512 * kKiB;
constexpr Duration kStreamTimeout = 100ms;

uint64_t get_opcode_bit(uint32_t opcode) { return uint64_t{1} << opcode % 64; }

}  // namespace

void RequestBatcher::record_request(const fuse_in_header& header) {
  // No thread waits for these requests.
  if (header.pid == 0 || header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR) return;
  const TimePoint now = get_time();
  record_transfer(header.len, now);
  Caller& caller = find_or_add_caller(header.pid);
  if (caller.opcode != 0 && caller.pending_request_id == 0) {
    const Duration pause = now - caller.event_time;
    const bool is_path_walk = caller.opcode == FUSE_LOOKUP && header.opcode == FUSE_GETATTR;
    if (is_path_walk)
      mean_round_trip_ += (std::min(pause, get_max_delay()) - mean_round_trip_) / kAveragedRoundTripCount;
    caller.pause_opcodes &= ~get_opcode_bit(caller.opcode);
    if (pause > get_timeout() && !is_path_walk) caller.pause_opcodes |= get_opcode_bit(caller.opcode);
  }
  caller.opcode = header.opcode;
  caller.pending_request_id = header.unique;
  caller.event_time = now;
  caller.local_request_count = std::min(caller.local_request_count + 1, kMaxLocalRequestCount);
}

uint32_t RequestBatcher::record_reply(const fuse_out_header& header) {
  const auto caller = std::ranges::find(callers_, header.unique, &Caller::pending_request_id);
  // A notification has the id zero.
  if (header.unique == 0 || caller == callers_.end()) return 0;
  if (caller->event_time <= get_last_send_time()) caller->local_request_count = 0;
  caller->pending_request_id = 0;
  caller->event_time = get_time();
  record_transfer(header.len, caller->event_time);
  return caller->opcode;
}

Duration RequestBatcher::get_max_delay() const {
  return std::chrono::duration_cast<Duration>(kDelayPerQueuedThread *
                                              std::clamp(get_queue_length_(), 1.0, kMaxQueueLength));
}

TimePoint RequestBatcher::get_open_time() {
  TimePoint last_request_time = TimePoint::min();
  TimePoint last_reply_time = TimePoint::min();
  for (const Caller& caller : callers_) {
    if (caller.pending_request_id != 0) {
      last_request_time = std::max(last_request_time, caller.event_time);
    } else if (caller.local_request_count < kMaxLocalRequestCount &&
               (caller.pause_opcodes & get_opcode_bit(caller.opcode)) == 0) {
      last_reply_time = std::max(last_reply_time, caller.event_time);
    }
  }
  // The first term keeps the gate open for a lone caller.
  const TimePoint open_time = std::min(last_request_time + get_max_delay(), last_reply_time + get_timeout());
  const TimePoint now = get_time();
  return now < open_time && now >= stream_end_time_ && get_queue_length_() > 0 ? open_time : TimePoint::min();
}

RequestBatcher::Caller& RequestBatcher::find_or_add_caller(uint32_t thread_id) {
  const auto caller = std::ranges::find(callers_, thread_id, &Caller::thread_id);
  if (caller != callers_.end()) return *caller;
  if (callers_.size() < kMaxCallerCount) return callers_.emplace_back(thread_id);
  return *std::ranges::min_element(callers_, {}, &Caller::event_time) = {thread_id};
}

void RequestBatcher::record_transfer(size_t byte_count, TimePoint now) {
  if (byte_count >= kStreamTransferBytes) stream_end_time_ = now + kStreamTimeout;
}

Duration RequestBatcher::get_timeout() const {
  return std::min(kTimeoutRoundTripCount * mean_round_trip_, get_max_delay());
}

}  // namespace ridge
