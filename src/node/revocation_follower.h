#pragma once

#include "cluster/connection.h"
#include "node/revocation_file.h"
#include "protocol/key_messages.h"
#include "rpc/server.h"
#include "runtime/task_group.h"

namespace ridge {

// Makes one thread's server refuse the keys that the root group has revoked, from its construction on.
class RevocationFollower {
 public:
  // With a `file`, it also saves the revocations for the next start.
  RevocationFollower(RpcServer& server, ClusterConnection& connection, RevocationFile* file = nullptr);

  Task<Result<EmptyReply>> apply_revocations(const Identity& caller, ApplyRevocationsRequest request);
  void apply_known_revocations();

 private:
  Task<Status> save_revocations();
  Task<> follow_map();

  RpcServer& server_;
  ClusterConnection& connection_;
  RevocationFile* file_;
  size_t applied_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace ridge
