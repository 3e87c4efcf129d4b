#pragma once

#include "protocol/root_messages.h"

namespace ridge {

// The heartbeat, from the root group to one thread of a metadata node. Safe to retry.
struct ProbeMetaThreadRequest {
  static constexpr MethodId kMethod = 235;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    GetReplicaStatusReply status;
    Address address;  // The thread's configured one. The sender may have reached it under another.
  };

  // The sender. After a restart of all nodes, a node without replicas has no other source of this address.
  Address root_leader_address;
};

}  // namespace ridge
