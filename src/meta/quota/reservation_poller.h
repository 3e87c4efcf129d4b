#pragma once

#include <map>
#include <memory>

#include "cluster/connection.h"
#include "protocol/quota_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// Returns the sum of the other shards' replies to a `poll` that was sent after this request arrived.
// `is_usage_exact` covers all shards. Safe to retry.
struct PollReservationsRequest {
  static constexpr MethodId kMethod = 463;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = GetReservationRequest::Reply;

  GetReservationRequest poll;
  ShardId requester_id{};
};

// Returns the shard that gets the PollReservationsRequests for `key`.
ShardId get_polling_shard(const ClusterMap& map, QuotaKey key);

// Polls all shards on behalf of any. The requests for one quota share their polls, so the shards that start
// to write at once cost a few messages each, and not one to every other shard.
class ReservationPoller {
 public:
  explicit ReservationPoller(ClusterConnection& connection) : connection_(connection) {}

  Task<Result<GetReservationRequest::Reply>> handle_poll(const Identity& identity,
                                                         PollReservationsRequest request);

 private:
  struct Round {
    GetReservationRequest poll;
    Event finished;
    Result<std::vector<GetReservationRequest::Reply>> replies;
  };
  struct Rounds {
    std::shared_ptr<Round> current;
    std::shared_ptr<Round> next;  // Null if no request has arrived since the start of `current`.
  };

  Task<> run_rounds(QuotaKey key);

  ClusterConnection& connection_;
  std::map<QuotaKey, Rounds> rounds_;
  TaskGroup tasks_;
};

}  // namespace ridge
