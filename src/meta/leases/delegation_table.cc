#include "meta/leases/delegation_table.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

DelegationTable::DelegationTable(Leadership& leadership, ClusterConnection& connection, HolderTable& holders)
    : leadership_(leadership), connection_(connection), holders_(holders) {
  holders_.set_delegated_recall_hook(std::bind_front(&DelegationTable::end_delegation, this));
}

Status DelegationTable::check_renewal_shard(ShardId renewal_shard_id) const {
  if (renewal_shard_id != leadership_.get_shard_id() &&
      to_integer(renewal_shard_id) <= connection_.get_map()->get_shard_count())
    return {};
  return make_error(ErrorCode::kInvalidArgument, "renewal_shard_id {} is not another shard of this cluster",
                    renewal_shard_id);
}

bool DelegationTable::update_delegation(LeaseHolder& holder, const RenewLeasesRequest& request) {
  if ((request.holder_id != holder.id && holder.has_content_leases) ||
      request.request_number <= holder.renewal_number)
    return false;
  holder.renewal_number = request.request_number;
  // The client has stopped extending its leases by the earlier delegation.
  if (holder.is_delegated()) {
    holder.delegated_until = holder.contents_valid_until;
    holder.changed.notify_all();
  }
  // A client that stops polling would never answer.
  if (request.renewal_shard_id == ShardId{} || holder.has_recalls()) return false;
  RIDGE_RECORD_BRANCH("content leases delegated");
  holder.renewal_shard_id = request.renewal_shard_id;
  holder.delegated_until = TimePoint::max();
  return true;
}

void DelegationTable::end_earlier_delegation(LeaseHolder& holder, ShardId renewal_shard_id) {
  holder.renewal_shard_id = renewal_shard_id;
  holder.delegated_until = TimePoint::max();
  end_delegation(holder.get_key());
}

void DelegationTable::end_delegation(HolderKey key) {
  std::shared_ptr<LeaseHolder> holder = holders_.find_holder(key);
  if (!std::exchange(holder->is_ending_delegation, true)) tasks_.spawn(ask_renewal_shard(std::move(holder)));
}

Task<> DelegationTable::ask_renewal_shard(std::shared_ptr<LeaseHolder> holder) {
  co_await yield_now();  // The caller's transaction ends first.
  const EndDelegationRequest request{holder->session_id, holder->key_id, leadership_.get_shard_id()};
  while (holder->is_delegated()) {
    const Result<EndDelegationReply> reply =
        co_await connection_.call_shard(holder->renewal_shard_id, request);
    if (!reply) {
      co_await sleep_for(kRetryDelay);
    } else if (holder->is_delegated()) {
      RIDGE_RECORD_BRANCH("delegation ended by its shard");
      holder->delegated_until = get_time() + reply->wait_period;
    }
  }
  holder->is_ending_delegation = false;
  holder->changed.notify_all();
}

Task<Result<EndDelegationReply>> DelegationTable::handle_end_delegation(const Identity& /*identity*/,
                                                                        EndDelegationRequest request) {
  EndDelegationReply reply;
  if (const std::shared_ptr<LeaseHolder> holder =
          holders_.find_holder({request.session_id, request.key_id})) {
    // Each later renewal takes effect only after the client has processed this recall.
    if (!RIDGE_IS_BUG_PLANTED("delegation-ends-unannounced"))
      holders_.send_recall(*holder, {make_inode_id(request.delegated_shard_id, 0), LeaseKind::kDelegation});
    const TimePoint now = get_time();
    reply.wait_period = std::max(holder->contents_valid_until, now) - now;
  }
  // A later leader could have renewed the holder.
  leadership_.begin_transaction();
  co_await leadership_.commit_transaction();
  co_return reply;
}

}  // namespace ridge
