#pragma once

#include "root/state.h"
#include "rpc/client.h"

namespace ridge {

// A restore or an override of the root group can discard revocations, which the targets still have. Until
// each shard has had them collected, the group accepts only the holders of the cluster secret.
class RevocationRecovery {
 public:
  RevocationRecovery(const RootState& state, RpcClient& client) : state_(state), client_(client) {}

  bool is_pending() const { return !state_.get_header().replaying_shard_ids.empty(); }
  // Fails with kBusy if the key of `caller` may be revoked.
  Status check_caller(const Identity& caller) const;
  // Succeeds once each target has repeated its revocations, is declared lost, or is down and among
  // `evacuated_target_ids`.
  Task<Status> collect_revocations(std::vector<TargetId> evacuated_target_ids);

 private:
  // Returns the targets that are neither up nor declared lost.
  std::vector<TargetId> list_absent_targets() const;
  std::string describe_absent_targets(std::span<const TargetId> target_ids) const;

  const RootState& state_;
  RpcClient& client_;
};

}  // namespace ridge
