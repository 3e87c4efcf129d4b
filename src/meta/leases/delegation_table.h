#pragma once

#include "cluster/connection.h"
#include "meta/leases/holder_table.h"
#include "replica/transaction.h"

namespace ridge {

// Begins and ends the delegations of content lease holders (protocol/lease_messages.h). A delegated holder is
// valid until its renewal shard has said otherwise.
class DelegationTable {
 public:
  DelegationTable(Leadership& leadership, ClusterConnection& connection, HolderTable& holders);

  // Returns kInvalidArgument unless `renewal_shard_id` is zero or another shard.
  Status check_renewal_shard(ShardId renewal_shard_id) const;
  // Call it after a renewal has set `contents_valid_until`. Returns true if that renewal has delegated the
  // holder.
  static bool update_delegation(LeaseHolder& holder, const RenewLeasesRequest& request);
  // For a holder that an earlier leader may have delegated.
  void end_earlier_delegation(LeaseHolder& holder, ShardId renewal_shard_id);

  // On the renewal shard.
  Task<Result<EndDelegationReply>> handle_end_delegation(const Identity& identity,
                                                         EndDelegationRequest request);

 private:
  void end_delegation(HolderKey key);
  Task<> ask_renewal_shard(std::shared_ptr<LeaseHolder> holder);

  Leadership& leadership_;
  ClusterConnection& connection_;
  HolderTable& holders_;
  TaskGroup tasks_;
};

}  // namespace ridge
