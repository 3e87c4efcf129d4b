#include "replica/peer_sender.h"

#include <spdlog/spdlog.h>

#include "replica/host.h"

namespace ridge {
namespace {

constexpr size_t kMaxCallCount = 4096;
constexpr uint64_t kMaxRequestBytes = 4 * kMiB;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMaxReplyHoldTime = 200ms;
constexpr CallOptions kCallOptions{.timeout = 10s, .silence_timeout = 2s};

}  // namespace

void PeerSender::add_message(const raft::Member& receiver, GroupMessage message) {
  Peer& peer = peers_[receiver.id];
  if (peer.member != receiver) peer.member = receiver;
  if (message.message.type == raft::MessageType::kAppendReply && peer.reply_released.has_waiters()) {
    peer.acknowledgements.push_back(std::move(message));
    return;
  }
  for (const raft::Entry& entry : message.message.entries)
    peer.queued_bytes += sizeof(entry) + entry.data.size();
  peer.messages.push_back(std::move(message));
  if (peer.queued_bytes >= kMaxRequestBytes) flush_peer(peer);
}

void PeerSender::flush() {
  for (auto& [peer_id, peer] : peers_) flush_peer(peer);
}

Task<std::vector<GroupMessage>> PeerSender::take_acknowledgements(MetaNodeId peer_id) {
  Peer& peer = peers_[peer_id];
  const uint64_t reply_number = ++peer.held_reply_count;
  const TimePoint deadline = get_time() + kMaxReplyHoldTime;
  while (peer.released_reply_count < reply_number) {
    if (!co_await peer.reply_released.wait_until(deadline))
      peer.released_reply_count = std::max(peer.released_reply_count, reply_number);
  }
  co_return std::exchange(peer.acknowledgements, {});
}

void PeerSender::flush_peer(Peer& peer) {
  if (!peer.acknowledgements.empty() && peer.reply_released.has_waiters()) {
    // The newest of several replies stays, because its entries probably missed the log write that has just
    // ended.
    peer.released_reply_count = std::max(peer.released_reply_count + 1, peer.held_reply_count - 1);
    peer.reply_released.notify_all();
  }
  if (peer.messages.empty()) return;
  peer.queued_bytes = 0;
  std::vector<GroupMessage> messages = std::exchange(peer.messages, {});
  if (peer.call_count >= kMaxCallCount || get_time() < peer.retry_time) {
    callbacks_.report_unreachable(peer.member.id);
    return;
  }
  ++peer.call_count;
  tasks_.spawn(send_request(peer.member, std::move(messages)));
}

Task<> PeerSender::send_request(raft::Member receiver, std::vector<GroupMessage> messages) {
  auto call = client_.call(callbacks_.resolve_address(receiver), kReplicaRoute,
                           RaftMessagesRequest{self_, receiver.id, std::move(messages)}, kCallOptions);
  Result<RaftMessagesRequest::Reply> reply = co_await call;
  Peer& peer = peers_.at(receiver.id);
  --peer.call_count;
  if (reply) {
    callbacks_.receive_messages(receiver, std::move(reply->messages));
    co_return;
  }
  spdlog::debug("cannot reach metadata node {}: {}", receiver.id, reply.error().message);
  peer.retry_time = get_time() + kRetryDelay;
  callbacks_.report_unreachable(receiver.id);
}

}  // namespace ridge
