#pragma once

#include <absl/container/btree_map.h>

#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

struct Namespace;

// The participant's side of two-phase commit. It never decides by itself: a transaction that stays prepared
// is resolved by asking its coordinator.
class Participant {
 public:
  // The value of KeyPrefix::kPreparedTransaction.
  struct PreparedRecord {
    TransactionId transaction_id;
    uint64_t token = 0;
    ShardChanges changes;
  };

  // Restores the locks of the transactions that earlier terms prepared.
  explicit Participant(Namespace& services);

  Task<Result<PrepareReply>> handle_prepare(const Identity& identity, PrepareRequest request);
  Task<Result<EmptyReply>> handle_finish(const Identity& identity, FinishRequest request);
  // Returns once the transactions that are prepared at the time of the call have finished.
  Task<> wait_for_prepared_transactions();

 private:
  struct PreparedTransaction {
    PreparedRecord record;
    TimePoint next_query_time;
  };

  void insert_prepared(PreparedRecord record, TimePoint first_query_time);
  void finish(Transaction& transaction, const TransactionId& transaction_id, uint64_t committed_token);
  Task<> resolve_transactions();
  Task<> resolve_transaction(TransactionId transaction_id, uint64_t token);

  Namespace& services_;
  absl::btree_map<TransactionId, PreparedTransaction> prepared_;
  Condition prepared_added_;
  TaskGroup tasks_;
};

}  // namespace ridge
