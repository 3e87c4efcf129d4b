#include "rpc/server_connection.h"

#include <absl/cleanup/cleanup.h>

namespace ridge {
namespace {

// While the client's pings cannot be read, unrequested pongs at this interval show that the server is alive.
constexpr Duration kHeartbeatInterval = 100ms;
// The estimated memory of a running handler, apart from its request.
constexpr uint64_t kRequestOverheadBytes = 2 * kKiB;
constexpr uint64_t kLargeRequestBytes = 64 * kKiB;
// The replies that a connection may have in progress for one route while the server's reply memory is full.
constexpr uint64_t kMinReplyWindowBytes = 256 * kKiB;
// The unit in which the progress of a write is observed.
constexpr size_t kWriteStepBytes = 2 * kMiB;
constexpr Duration kCloseTimeout = 1s;

}  // namespace

Task<Error> ServerConnection::serve(Channel& channel) {
  // Also under cancellation, so that later replies are dropped.
  const absl::Cleanup mark_closed = [this] {
    closed_.set();
    output_ = {};
    update_reply_charge();
  };
  channel.reader.set_progress_callback([this] { record_progress(); });
  TaskGroup writer;
  TaskGroup reader;
  writer.spawn(write_replies(*channel.stream));
  reader.spawn(read_requests(channel.reader));
  co_await closed_.wait();
  reader.cancel_all();

  if (close_reason_.code != ErrorCode::kUnreachable) {
    output_.append({.type = FrameType::kClose}, encode(close_reason_));
    output_added_.notify_all();
    const TimePoint deadline = get_time() + kCloseTimeout;
    while ((writing_bytes_ > 0 || !output_.empty()) && co_await output_written_.wait_until(deadline)) {
    }
    co_await sleep_for(kCloseDelay);
  }
  co_return close_reason_;
}

void ServerConnection::send_reply(uint64_t call_id, Result<EncodedMessage> reply) {
  if (reply) {
    send_frame({.type = FrameType::kReply,
                .has_attachment_checksum = uint8_t{reply->has_attachment_checksum},
                .call_id = call_id},
               reply->fields, std::move(reply->attachments));
  } else {
    send_frame({.type = FrameType::kErrorReply, .call_id = call_id}, encode(reply.error()));
  }
}

Task<> ServerConnection::read_requests(FrameReader& reader) {
  while (!closed_.is_set()) {
    while (output_.size() >= limits_.unsent_reply_bytes) co_await output_written_.wait();
    if (const Status status = co_await read_frame(reader); !status) close(status.error());
  }
}

Task<Status> ServerConnection::read_frame(FrameReader& reader) {
  RIDGE_CO_ASSIGN(const FrameHeader header, co_await reader.read_header());
  if (header.type == FrameType::kPing && header.get_body_size() == 0) {
    RIDGE_CO_TRY(co_await reader.read_body(header));
    send_pong();
    co_return {};
  }
  if (header.type != FrameType::kRequest) {
    co_return make_error(ErrorCode::kProtocol, "unexpected frame of type {}", to_integer(header.type));
  }
  RIDGE_CO_TRY(check_not_revoked(get_identity(), revoked_key_ids_));

  Semaphore& memory = dispatcher_.get_request_memory(get_identity().role);
  const uint64_t cost_bytes = header.get_body_size() + kRequestOverheadBytes;
  const bool is_refused = get_identity().role == Role::kServer && memory.get_available_count() < cost_bytes;
  IncomingRequest request{shared_from_this(), header.call_id, Route{header.route.value()}, header.method};
  {
    arriving_call_id_ = header.call_id;
    bool is_admitted = false;
    TaskGroup monitor;
    Semaphore::Awaiter admission = memory.acquire(is_refused ? 0 : cost_bytes);
    const bool has_memory = admission.await_ready();
    if (!has_memory || cost_bytes >= kLargeRequestBytes) monitor.spawn(monitor_request(is_admitted));
    request.memory_permit = has_memory ? admission.await_resume() : co_await admission;
    is_admitted = true;
    dispatcher_.get_admitted_count() += get_identity().role != Role::kServer;
    RIDGE_CO_ASSIGN(request.message, co_await reader.read_body(header));
    arriving_call_id_.reset();
    advancing_call_id_.reset();
  }
  if (is_refused) {
    send_reply(header.call_id,
               make_error(ErrorCode::kBusy, "requests from servers hold {} bytes, which is the limit",
                          memory.get_used_count()));
  } else {
    dispatcher_.dispatch(std::move(request));
  }
  co_return {};
}

Task<> ServerConnection::monitor_request(const bool& is_admitted) {
  // Time is counted in intervals, so that a pause of this process counts as only one.
  for (Duration stall_time{}; stall_time < limits_.stalled_request_timeout;) {
    const uint64_t previous_progress_count = progress_count_;
    const uint64_t previous_admitted_count = dispatcher_.get_admitted_count();
    co_await sleep_for(kHeartbeatInterval);
    if (!is_admitted && dispatcher_.get_admitted_count() != previous_admitted_count)
      advancing_call_id_ = arriving_call_id_;
    if (!is_admitted && output_.empty()) send_pong();
    const bool is_stalled = is_admitted && progress_count_ == previous_progress_count;
    stall_time = is_stalled ? stall_time + kHeartbeatInterval : Duration();
  }
  close(make_error(ErrorCode::kUnreachable, "the client stopped for {:g} s in the middle of a request",
                   to_seconds(limits_.stalled_request_timeout)));
}

Task<> ServerConnection::write_replies(Stream& stream) {
  while (true) {
    while (output_.empty()) co_await output_added_.wait();
    ByteChain batch = output_.take();
    writing_bytes_ = batch.size();
    TaskGroup monitor;
    if (batch.size() >= kMinReplyWindowBytes) monitor.spawn(monitor_replies());
    while (!batch.empty()) {
      ByteChain step = std::exchange(batch, {});
      if (step.size() > kWriteStepBytes) {
        batch = step.slice(kWriteStepBytes, step.size() - kWriteStepBytes);
        step = step.slice(0, kWriteStepBytes);
      }
      const Status status = co_await stream.write_all(std::move(step));
      writing_bytes_ = status ? batch.size() : 0;
      update_reply_charge();
      output_written_.notify_all();
      if (!status) co_return close(status.error());
    }
  }
}

Task<> ServerConnection::monitor_replies() {
  for (Duration stall_time{}; stall_time < limits_.stalled_request_timeout || !is_reply_memory_full();) {
    const std::pair previous_progress(progress_count_, writing_bytes_);
    co_await sleep_for(kHeartbeatInterval);
    const bool is_stalled = std::pair(progress_count_, writing_bytes_) == previous_progress;
    stall_time = is_stalled ? stall_time + kHeartbeatInterval : Duration();
  }
  close(make_error(ErrorCode::kUnreachable, "the client took no replies for {:g} s",
                   to_seconds(limits_.stalled_request_timeout)));
}

// The reservations of other routes do not count, so that a disk that hangs delays only its own reads.
Task<bool> ServerConnection::reserve_reply(Route route, uint64_t byte_count) {
  while (!closed_.is_set()) {
    const uint64_t window_bytes = is_reply_memory_full() ? kMinReplyWindowBytes : limits_.unsent_reply_bytes;
    if (output_.size() + writing_bytes_ + reserved_bytes_by_route_[route] < window_bytes) {
      reserved_bytes_by_route_[route] += byte_count;
      reserved_bytes_ += byte_count;
      update_reply_charge();
      co_return true;
    }
    co_await reply_memory_freed_.wait();
  }
  co_return false;
}

void ServerConnection::release_reply(Route route, uint64_t byte_count) {
  reserved_bytes_by_route_[route] -= byte_count;
  reserved_bytes_ -= byte_count;
  update_reply_charge();
}

void ServerConnection::update_reply_charge() {
  const uint64_t byte_count = closed_.is_set() ? 0 : output_.size() + writing_bytes_ + reserved_bytes_;
  // This always holds after serve(), when `dispatcher_` may be gone.
  if (byte_count == charged_bytes_) return;
  if (byte_count < charged_bytes_) reply_memory_freed_.notify_all();
  dispatcher_.get_reply_bytes() += byte_count - std::exchange(charged_bytes_, byte_count);
}

// On a slow link a ping waits behind the requests that were sent before it.
void ServerConnection::record_progress() {
  ++progress_count_;
  advancing_call_id_ = arriving_call_id_;
  const TimePoint now = get_time();
  if (!unanswered_input_time_) unanswered_input_time_ = now;
  if (now - *unanswered_input_time_ >= kHeartbeatInterval) send_pong();
}

void ServerConnection::send_pong() {
  std::optional<uint64_t> call_id = find_advancing_call(std::exchange(last_pong_time_, get_time()));
  if (!call_id) call_id = advancing_call_id_;
  advancing_call_id_.reset();
  const bool has_report = call_id && is_feature_enabled(Feature::kFormatVersion6, cluster_version_);
  send_frame({.type = FrameType::kPong, .call_id = has_report ? *call_id + 1 : 0});
}

void ServerConnection::send_frame(FrameHeader header, std::string_view fields, ByteChain attachments) {
  if (closed_.is_set()) return;
  output_.append(header, fields, std::move(attachments));
  update_reply_charge();
  unanswered_input_time_.reset();
  output_added_.notify_all();
}

void ServerConnection::close_if_revoked() {
  if (const Status status = check_not_revoked(get_identity(), revoked_key_ids_); !status)
    close(status.error());
}

void ServerConnection::close(Error reason) {
  if (closed_.is_set()) return;
  close_reason_ = std::move(reason);
  closed_.set();
}

}  // namespace ridge
