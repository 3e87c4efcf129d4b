#pragma once

#include "replica/host.h"
#include "runtime/synchronization.h"

namespace ridge {

// What the replicas of one host share.
struct ReplicaContext {
  // Ends ReplicaHost::wait_for_failure() if `status` is an error.
  void report_status(const Status& status) {
    if (status || has_failed.is_set()) return;
    failure = status.error();
    has_failed.set();
  }

  const Address& resolve_address(const GroupMember& member) const {
    for (const MovedMember& moved_member : moved_members) {
      if (moved_member.stored_member == member) return moved_member.address;
    }
    return member.address;
  }

  ReplicaHostOptions options;
  RpcClient& client;
  KeyValueStore& store;
  LeaderServiceFactory factory;
  // Arranges a later call of Replica::process().
  std::function<void(ShardId)> request_processing;
  Semaphore snapshot_slots{2};  // Bounds the snapshots that are being sent.
  // Set when a snapshot is installed: the store must be flushed before the next log record is written.
  bool needs_store_flush = false;
  Error failure;
  Event has_failed;
  std::vector<MovedMember> moved_members;
};

}  // namespace ridge
