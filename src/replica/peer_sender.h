#pragma once

#include <functional>
#include <map>

#include "replica/messages.h"
#include "rpc/client.h"
#include "runtime/task_group.h"

namespace ridge {

// Sends the Raft messages of all groups of one thread, in one request for each peer. It drops messages for a
// peer that has just failed or has too many requests outstanding.
class PeerSender {
 public:
  struct Callbacks {
    std::function<void(const raft::Member& peer, std::vector<GroupMessage> messages)> receive_messages;
    std::function<void(MetaNodeId peer_id)> report_unreachable;
    std::function<Address(const raft::Member& peer)> resolve_address;
  };

  PeerSender(raft::Member self, RpcClient& client, Callbacks callbacks)
      : self_(std::move(self)), client_(client), callbacks_(std::move(callbacks)) {}

  void add_message(const raft::Member& receiver, GroupMessage message);
  // Sends the messages that were added.
  void flush();
  // Waits briefly for this node's next acknowledgements to `peer_id`, which are then not sent. The caller
  // puts them in its reply to that peer, which saves a request and its reply.
  Task<std::vector<GroupMessage>> take_acknowledgements(MetaNodeId peer_id);

 private:
  struct Peer {
    raft::Member member;
    std::vector<GroupMessage> messages;
    uint64_t queued_bytes = 0;
    size_t call_count = 0;
    TimePoint retry_time;
    // Calls of take_acknowledgements() are numbered from one, and end in that order.
    uint64_t held_reply_count = 0;
    uint64_t released_reply_count = 0;
    Condition reply_released;
    std::vector<GroupMessage> acknowledgements;
  };

  void flush_peer(Peer& peer);
  Task<> send_request(raft::Member receiver, std::vector<GroupMessage> messages);

  raft::Member self_;
  RpcClient& client_;
  Callbacks callbacks_;
  std::map<MetaNodeId, Peer> peers_;
  TaskGroup tasks_;
};

}  // namespace ridge
