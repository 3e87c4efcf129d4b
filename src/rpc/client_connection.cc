#include "rpc/client_connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/allocation_failure.h"
#include "rpc/send_gate.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Silence is counted in intervals, not read from the clock, so a pause of this process counts as only one.
constexpr int kSilentIntervalCount = 4;
constexpr size_t kMaxBatchBytes = kMiB;
// After this time without progress, a call asks for a Pong, also if the connection is not silent.
constexpr Duration kProgressQueryInterval = 2s;
// Exceeds what a server and the sockets can queue ahead of a reply that is ready.
constexpr uint64_t kMaxOvertakingReplyBytes = 2 * ServerLimits().unsent_reply_bytes + 16 * kMiB;

// False if the server has done no work for the call, which its caller may repeat.
bool is_final_result(const Result<ReceivedMessage>& result) {
  return !result.has_error_code(ErrorCode::kBusy) && !result.has_error_code(ErrorCode::kTimeout) &&
         !result.has_error_code(ErrorCode::kNotLeader) && !result.has_error_code(ErrorCode::kUnreachable);
}

}  // namespace

Task<> ClientConnection::run(const Key& key, TransportOptions options) {
  TaskGroup tasks;
  tasks.spawn(connect_and_read(key, options));
  co_await closed_.wait();
}

Task<Result<ReceivedMessage>> ClientConnection::call(std::shared_ptr<ClientConnection> connection,
                                                     Route route, MethodId method, EncodedMessage request,
                                                     CallOptions options) {
  ClientConnection& self = *connection;
  if (self.is_idle()) self.progress_log_.clear();
  const uint64_t call_id = self.next_call_id_++;
  PendingCall call{
      {.type = FrameType::kRequest, .method = method, .route = to_integer(route), .call_id = call_id},
      std::move(request),
      options.is_extended_by_progress};
  self.calls_.emplace_hint(self.calls_.end(), call_id, &call);
  const absl::Cleanup remove_unfinished_call = [&] {
    if (!call.result) self.remove_call(call_id);
  };
  self.output_added_.notify_all();

  const TimePoint start_time = self.last_call_time_ = get_time();
  const Duration interval = options.silence_timeout / kSilentIntervalCount;
  int silent_interval_count = 0;
  CallProgress progress{start_time, self.reply_bytes_};
  for (TimePoint now = start_time; now - progress.time < options.timeout; now = get_time()) {
    if (silent_interval_count == kSilentIntervalCount) {
      // TCP may back off for minutes after a partition, so later calls use a new connection.
      self.retire();
      co_return self.add_address(
          make_error(ErrorCode::kUnreachable, "no response for {:g} s", to_seconds(options.silence_timeout)));
    }
    if (silent_interval_count > 0) self.request_ping();
    const uint64_t previous_progress_count = self.progress_count_;
    co_await call.finished.wait_until(now + std::min(interval, options.timeout - (now - progress.time)));
    // The reader may be behind this coroutine in the ready queue, with the reply.
    if (!call.result) co_await yield_now();
    if (options.is_extended_by_progress && !(call.result && *call.result)) {
      self.update_progress(call_id, get_time() - now, progress);
      if (options.progress_time != nullptr && progress.time > start_time)
        *options.progress_time = progress.time;
    }
    if (call.result) co_return std::move(*call.result);
    silent_interval_count = self.progress_count_ == previous_progress_count ? silent_interval_count + 1 : 0;
  }
  co_return self.add_address(make_error(ErrorCode::kTimeout, "method {} timed out after {:g} s", method,
                                        to_seconds(options.timeout)));
}

void ClientConnection::update_progress(uint64_t call_id, Duration interval, CallProgress& progress) {
  const TimePoint now = get_time();
  if (const TimePoint time = progress_log_.get_last_time(call_id); time > progress.time) {
    progress = {time, reply_bytes_};
  } else if (receiving_call_id_ && reply_bytes_ - progress.reply_bytes < kMaxOvertakingReplyBytes) {
    // The reply may be queued behind those of later calls.
    progress.time = std::min(progress.time + interval, now);
  }
  if (now - progress.time < kProgressQueryInterval || now < next_progress_query_time_) return;
  next_progress_query_time_ = now + kProgressQueryInterval;
  request_ping();
}

void ClientConnection::record_call_progress(uint64_t call_id) {
  // The reply to a cancelled call also delays the later ones.
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end() || entry->second->is_extended_by_progress) progress_log_.record_progress(call_id);
}

void ClientConnection::retire() {
  is_retired_ = true;
  if (is_idle()) closed_.set();
}

Task<> ClientConnection::connect_and_read(const Key& key, TransportOptions options) {
  // The call that opened the connection registers first, so that it gets an immediate error too.
  co_await yield_now();
  Result<std::unique_ptr<RawStream>> stream = co_await get_runtime().get_network().connect(address_);
  if (!stream) co_return fail(stream.error());
  Channel channel(std::move(*stream));
  if (const Status status = co_await run_client_handshake(channel, key, options); !status) {
    co_return fail(status.error());
  }
  ++progress_count_;
  channel.reader.set_progress_callback([this] {
    ++progress_count_;
    if (receiving_call_id_) record_call_progress(*receiving_call_id_);
  });
  TaskGroup writer;
  writer.spawn(write_requests(*channel.stream));
  fail((co_await read_replies(channel.reader)).error());
}

Task<Status> ClientConnection::read_replies(FrameReader& reader) {
  while (true) {
    RIDGE_CO_ASSIGN(const FrameHeader header, co_await reader.read_header());
    if (header.type == FrameType::kReply) receiving_call_id_ = header.call_id;
    Result<ReceivedMessage> body = co_await reader.read_body(header);
    receiving_call_id_.reset();
    reply_bytes_ += header.get_body_size();
    if (body.has_error_code(kOutOfMemoryCode)) {
      // The reply is lost, so the caller must treat the outcome of its request as unknown.
      finish_call(header.call_id, make_allocation_error(ErrorCode::kTimeout));
      continue;
    }
    RIDGE_CO_ASSIGN(ReceivedMessage message, std::move(body));
    switch (header.type) {
      case FrameType::kReply:
        finish_call(header.call_id, std::move(message));
        break;
      case FrameType::kErrorReply:
        finish_call(header.call_id, decode_error(message));
        break;
      case FrameType::kPong:
        if (header.call_id != 0) progress_log_.record_progress(header.call_id - 1);
        break;
      case FrameType::kClose:
        co_return decode_error(message);
      default:
        co_return make_error(ErrorCode::kProtocol, "unexpected frame of type {}", to_integer(header.type));
    }
  }
}

Task<> ClientConnection::write_requests(Stream& stream) {
  while (true) {
    while (first_unsent_call_id_ == next_call_id_ && !should_send_ping_) co_await output_added_.wait();
    if (SendGate* gate = SendGate::find_current(); gate != nullptr && gate->is_closed())
      co_await gate->wait_until_open();
    if (SendGate* gate = SendGate::find_current()) gate->record_send();
    ByteChain frames = take_unsent_frames();
    if (frames.empty() || co_await stream.write_all(std::move(frames))) continue;
    // The reader fails the calls, because it may still receive the server's reason for closing.
    co_return retire();
  }
}

ByteChain ClientConnection::take_unsent_frames() {
  FrameBatch batch;
  if (std::exchange(should_send_ping_, false)) batch.append({.type = FrameType::kPing});
  auto entry = calls_.lower_bound(first_unsent_call_id_);
  for (; entry != calls_.end() && batch.size() < kMaxBatchBytes; ++entry) {
    EncodedMessage request = std::move(entry->second->request);
    entry->second->header.has_attachment_checksum = uint8_t{request.has_attachment_checksum};
    batch.append(entry->second->header, request.fields, std::move(request.attachments));
  }
  first_unsent_call_id_ = entry == calls_.end() ? next_call_id_ : entry->first;
  return batch.take();
}

void ClientConnection::request_ping() {
  if (std::exchange(progress_count_at_last_ping_, progress_count_) == progress_count_) return;
  should_send_ping_ = true;
  output_added_.notify_all();
}

void ClientConnection::finish_call(uint64_t call_id, Result<ReceivedMessage> result) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) return;
  if (entry->second->is_extended_by_progress && is_final_result(result))
    progress_log_.record_progress(call_id);
  entry->second->result.emplace(std::move(result));
  entry->second->finished.notify_all();
  calls_.erase(entry);
  if (is_retired_) retire();
}

void ClientConnection::remove_call(uint64_t call_id) {
  calls_.erase(call_id);
  if (is_retired_) retire();
}

void ClientConnection::fail(const Error& error) {
  retire();
  receiving_call_id_.reset();
  while (!calls_.empty()) finish_call(calls_.begin()->first, add_address(error));
}

Error ClientConnection::add_address(Error error) const {
  return add_context(std::move(error), format_address(address_));
}

}  // namespace ridge
