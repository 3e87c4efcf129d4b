#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "rpc/handshake.h"
#include "rpc/progress_log.h"
#include "runtime/synchronization.h"

namespace ridge {

// The client's end of a connection. It accepts calls from its construction on, before it is connected.
class ClientConnection {
 public:
  explicit ClientConnection(Address address) : address_(std::move(address)) {}

  // Connects, and carries calls until the connection fails or is retired and idle.
  Task<> run(const Key& key, TransportOptions options);

  // The task shares ownership of `connection`, and must start before the connection ceases to be usable.
  static Task<Result<ReceivedMessage>> call(std::shared_ptr<ClientConnection> connection, Route route,
                                            MethodId method, EncodedMessage request, CallOptions options);

  // Takes no new calls, and closes once the pending ones have ended.
  void retire();

  const Address& get_address() const { return address_; }
  bool is_usable() const { return !is_retired_; }
  bool is_idle() const { return calls_.empty(); }
  TimePoint get_last_call_time() const { return last_call_time_; }

 private:
  struct PendingCall {
    FrameHeader header;
    EncodedMessage request;
    bool is_extended_by_progress = false;
    std::optional<Result<ReceivedMessage>> result;
    Condition finished;
  };

  // The state of a call with CallOptions::is_extended_by_progress.
  struct CallProgress {
    TimePoint time;            // From which its timeout counts.
    uint64_t reply_bytes = 0;  // `reply_bytes_` at its last progress.
  };

  // `interval` is the time since the previous update.
  void update_progress(uint64_t call_id, Duration interval, CallProgress& progress);
  void record_call_progress(uint64_t call_id);
  Task<> connect_and_read(const Key& key, TransportOptions options);
  Task<Status> read_replies(FrameReader& reader);
  Task<> write_requests(Stream& stream);
  ByteChain take_unsent_frames();
  void request_ping();
  void finish_call(uint64_t call_id, Result<ReceivedMessage> result);
  void remove_call(uint64_t call_id);
  void fail(const Error& error);
  Error add_address(Error error) const;

  Address address_;
  // A request stays with its call until the stream can take it, so a cancelled call leaves nothing queued.
  absl::btree_map<uint64_t, PendingCall*> calls_;
  uint64_t next_call_id_ = 0;
  uint64_t first_unsent_call_id_ = 0;
  Condition output_added_;
  // Rises whenever the peer shows that it is alive.
  uint64_t progress_count_ = 0;
  std::optional<uint64_t> progress_count_at_last_ping_;
  bool should_send_ping_ = false;
  TimePoint next_progress_query_time_ = TimePoint::min();
  ProgressLog progress_log_;                   // By call id.
  std::optional<uint64_t> receiving_call_id_;  // Set while the body of a reply arrives.
  uint64_t reply_bytes_ = 0;                   // Of all replies that have arrived.
  TimePoint last_call_time_;
  bool is_retired_ = false;
  Event closed_;
};

}  // namespace ridge
