#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "rpc/handshake.h"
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
    std::optional<Result<ReceivedMessage>> result;
    Condition finished;
  };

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
  TimePoint last_call_time_;
  bool is_retired_ = false;
  Event closed_;
};

}  // namespace ridge
