#include "meta/leases/lease_table.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/shard.h"

namespace ridge {
namespace {

// Ended leases are removed, and the record is erased if no holder is valid, at this interval.
constexpr int kMaintenancePeriodCount = 5;
// Storing a holder of content leases delays an open by a log write, so its record outlasts them by this long.
constexpr int kIdleContentHolderPeriodCount = 100;

}  // namespace

LeaseTable::LeaseTable(Leadership& leadership, ClusterConnection& connection, const ShardOptions& options,
                       const OpenTable& opens)
    : leadership_(leadership),
      options_(options),
      holders_(options),
      delegations_(leadership, connection, holders_),
      contents_(leadership, holders_, delegations_, opens, maintenance_needed_),
      metadata_(leadership, options, holders_, maintenance_needed_),
      ranges_(holders_, opens, release_hook_),
      owner_watches_(leadership, connection) {
  tasks_.spawn(run_maintenance());
}

void LeaseTable::release_holder(const RequestContext& context) {
  const HolderKey key{context.session_id, context.caller.key_id};
  holders_.mark_as_closed(key);
  const std::shared_ptr<LeaseHolder> holder = holders_.find_holder(key);
  if (!holder) return;
  holder->valid_until = holder->contents_valid_until = holder->delegated_until = TimePoint::min();
  ContentLeaseTable::erase_stored_holder(context.transaction, *holder);
  holders_.remove_holder(*holder);
}

void LeaseTable::end_session(SessionId session_id) {
  ranges_.remove_session(session_id);
  contents_.recall_session_leases(session_id);
}

SessionId LeaseTable::get_request_session_id() const {
  const RequestHeader* header = metadata_.get_request_header();
  return header == nullptr ? SessionId{} : header->session_id;
}

void LeaseTable::recall_content_leases(InodeId inode_id, ContentChange change) {
  // This adds the files that were opened under a lease to the OpenTable.
  metadata_.recall_leases({inode_id, LeaseKind::kInode});
  contents_.recall_leases(inode_id, change, metadata_.get_request_header());
}

Task<Result<PollRecallsReply>> LeaseTable::poll_recalls(const Identity& /*identity*/,
                                                        PollRecallsRequest request) {
  const auto finish_range_recalls = [&](const LeaseHolder& holder) {
    ranges_.finish_recalls(holder, request);
  };
  RIDGE_CO_ASSIGN(auto holder, holders_.acknowledge_recalls(request, finish_range_recalls));
  if (!request.should_wait) co_return PollRecallsReply{};
  co_return co_await holders_.wait_for_recalls(std::move(holder), request.acknowledged_sequence);
}

Task<Result<LeaseGrant>> LeaseTable::renew_leases(const Identity& identity, RenewLeasesRequest request) {
  RIDGE_CO_TRY(delegations_.check_renewal_shard(request.renewal_shard_id));
  const HolderKey key{request.session_id, identity.key_id};
  const std::shared_ptr<LeaseHolder> holder = holders_.get_or_add_holder(key, identity.role == Role::kUser);
  if (!holder) {
    co_return make_error(ErrorCode::kRefused,
                         "session {} is closed, or the shard has {} lease holders, or {} of this key",
                         request.session_id, kMaxLeaseCount, kMaxUserKeyHolderCount);
  }
  Transaction& transaction = leadership_.begin_transaction();
  if (request.should_release && !ranges_.needs_holder(*holder) &&
      ContentLeaseTable::release_leases(transaction, *holder, request)) {
    co_await leadership_.commit_transaction();
    co_return LeaseGrant{.is_released = true};
  }
  bool is_delegated = false;
  if (request.is_for_contents) {
    is_delegated = contents_.extend_validity(transaction, *holder, request);
  } else {
    metadata_.extend_validity(transaction, *holder);
  }
  LeaseGrant grant = holders_.make_grant(*holder);
  grant.is_delegated = is_delegated;
  co_await leadership_.commit_transaction();
  co_return grant;
}

Task<> LeaseTable::run_maintenance() {
  while (true) {
    if (!metadata_.needs_maintenance() && holders_.get_holder_count() == 0) {
      co_await maintenance_needed_.wait();
    } else {
      co_await maintenance_needed_.wait_for(kMaintenancePeriodCount * options_.lease_validity_period);
    }
    ranges_.remove_closed_writers();
    metadata_.expire_leases();
    contents_.erase_finished_invalidations();
    bool may_have_ended_recall = false;
    holders_.erase_holders([&](LeaseHolder& holder) {
      may_have_ended_recall |= holder.has_range_leases && holder.has_recalls();
      return expire_holder(holder);
    });
    // The removal of a closed writer ends its recalls, so the holder's answer would wake no waiting request.
    if (may_have_ended_recall && !RIDGE_IS_BUG_PLANTED("closed-writer-wakes-no-waiter")) release_hook_();
    co_await metadata_.maintain_record();
  }
}

bool LeaseTable::expire_holder(LeaseHolder& holder) {
  if (holder.is_delegated()) return false;
  const TimePoint now = get_time();
  const Duration wait_period = holders_.get_wait_period();
  const TimePoint stored_until =
      holder.get_content_expiry_time() + (holder.id == 0 ? 0 : kIdleContentHolderPeriodCount) * wait_period;
  if (now < stored_until || ranges_.needs_holder(holder)) return false;
  if (holder.is_stored) ContentLeaseTable::erase_stored_holder(*BackgroundTransaction(leadership_), holder);
  // An earlier removal would look like a failover to the client, which would then renew its leases.
  if (now - kLeaseLifetimePeriodCount * wait_period >= std::max(holder.valid_until, stored_until))
    holders_.remove_holder(holder);
  return holder.id == 0;
}

}  // namespace ridge
