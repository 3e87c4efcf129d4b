#pragma once

#include <memory>

#include "rpc/dispatcher.h"
#include "rpc/handshake.h"

namespace ridge {

// The server's end of an authenticated connection. Running handlers keep it alive after it has closed.
class ServerConnection final : public RequestOrigin, public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Identity identity, RpcDispatcher& dispatcher, const ServerLimits& limits,
                   const absl::flat_hash_set<uint64_t>& revoked_key_ids, const uint32_t& cluster_version)
      : RequestOrigin(std::move(identity)),
        dispatcher_(dispatcher),
        limits_(limits),
        revoked_key_ids_(revoked_key_ids),
        cluster_version_(cluster_version) {}

  // Serves requests until the connection fails or closes, and returns the reason.
  Task<Error> serve(Channel& channel);
  void close_if_revoked();
  void close(Error reason);

  void send_reply(uint64_t call_id, Result<EncodedMessage> reply) override;
  Task<bool> reserve_reply(Route route, uint64_t byte_count) override;
  void release_reply(Route route, uint64_t byte_count) override;

 private:
  Task<> read_requests(FrameReader& reader);
  Task<Status> read_frame(FrameReader& reader);
  Task<> write_replies(Stream& stream);
  // Runs while a request waits for memory, or holds much of it before it has fully arrived.
  Task<> monitor_request(const bool& is_admitted);
  // Runs while a large batch of replies is being written.
  Task<> monitor_replies();
  bool is_reply_memory_full() const { return dispatcher_.get_reply_bytes() >= limits_.total_reply_bytes; }
  // Brings the connection's part of RpcDispatcher::get_reply_bytes() up to date.
  void update_reply_charge();
  void record_progress();
  void send_pong();
  void send_frame(FrameHeader header, std::string_view fields = {}, ByteChain attachments = {});

  // Used only during serve().
  RpcDispatcher& dispatcher_;
  const ServerLimits& limits_;
  const absl::flat_hash_set<uint64_t>& revoked_key_ids_;
  const uint32_t& cluster_version_;

  FrameBatch output_;
  Condition output_added_;
  Condition output_written_;
  Condition reply_memory_freed_;
  uint64_t writing_bytes_ = 0;  // The unwritten rest of the batch that was taken from `output_`.
  absl::flat_hash_map<Route, uint64_t> reserved_bytes_by_route_;
  uint64_t reserved_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  uint64_t progress_count_ = 0;
  // When the first bytes arrived that no frame to the client has followed.
  std::optional<TimePoint> unanswered_input_time_;
  std::optional<uint64_t> arriving_call_id_;  // Of the request between its header and its dispatch.
  // That request, if it has got bytes or moved up in the queue for memory since the last Pong.
  std::optional<uint64_t> advancing_call_id_;
  TimePoint last_pong_time_ = get_time();
  Error close_reason_;
  Event closed_;
};

}  // namespace ridge
