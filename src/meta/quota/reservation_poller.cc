#include "meta/quota/reservation_poller.h"

#include "base/simulation_hooks.h"
#include "cluster/all_shards.h"

namespace ridge {

ShardId get_polling_shard(const ClusterMap& map, QuotaKey key) {
  if (key.kind == QuotaKind::kTree) return get_shard_id(InodeId{key.id});
  return ShardId{static_cast<uint32_t>(key.id % map.get_shard_count()) + 1};
}

Task<Result<GetReservationRequest::Reply>> ReservationPoller::handle_poll(const Identity& /*identity*/,
                                                                          PollReservationsRequest request) {
  const auto [entry, is_first] = rounds_.try_emplace(request.poll.key);
  std::shared_ptr<Round>& next = entry->second.next;
  if (!next) next = std::make_shared<Round>(request.poll);
  next->poll.table_version = std::max(next->poll.table_version, request.poll.table_version);
  next->poll.should_release |= request.poll.should_release;
  const std::shared_ptr<Round> round = next;
  if (is_first) tasks_.spawn(run_rounds(request.poll.key));
  co_await round->finished.wait();
  RIDGE_CO_TRY(round->replies);
  GetReservationRequest::Reply sum{.is_usage_exact = true};
  for (uint32_t index = 0; index < round->replies->size(); ++index) {
    const GetReservationRequest::Reply& reply = (*round->replies)[index];
    sum.is_usage_exact &= reply.is_usage_exact;
    if (ShardId{index + 1} == request.requester_id) continue;
    sum.usage += reply.usage;
    sum.reservation += RIDGE_IS_BUG_PLANTED("quota-ignores-reservations") ? reply.usage : reply.reservation;
  }
  co_return sum;
}

Task<> ReservationPoller::run_rounds(QuotaKey key) {
  for (Rounds& rounds = rounds_.at(key); rounds.next;) {
    rounds.current = std::exchange(rounds.next, nullptr);
    rounds.current->replies = co_await call_all_shards(connection_, rounds.current->poll);
    rounds.current->finished.set();
  }
  rounds_.erase(key);
}

}  // namespace ridge
