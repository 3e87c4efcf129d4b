#include "meta/leases/content_lease_table.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr int kMaxRoundPeriodCount = 2;
// After a round with this many sessions, the next one starts only when a save waits for it, or after a pause.
constexpr size_t kLargeRoundSessionCount = RIDGE_STEP_SIZE(16);
constexpr int kRoundPausePeriodCount = 10;

struct ContentHolderRecord {
  Duration wait_period{};
  bool is_user_key = false;
  ShardId renewal_shard_id{};  // If not zero, the holder may be delegated.
};

std::string make_holder_key(HolderKey key) {
  return make_key(KeyPrefix::kContentLeaseHolder, key.first, key.second);
}

}  // namespace

TimePoint ContentLeaseTable::Invalidation::get_end_time() const {
  const bool is_received = holder->acknowledged_sequence >= recall.sequence;
  return std::min(is_received && is_extensible ? TimePoint::max() : get_deadline(),
                  holder->get_content_expiry_time());
}

bool ContentLeaseTable::Invalidation::is_pending() const {
  return get_time() < get_end_time() && !is_acknowledged();
}

ContentLeaseTable::ContentLeaseTable(Leadership& leadership, HolderTable& holders,
                                     DelegationTable& delegations, const OpenTable& opens,
                                     Condition& maintenance_needed)
    : leadership_(leadership),
      holders_(holders),
      delegations_(delegations),
      opens_(opens),
      maintenance_needed_(maintenance_needed) {
  load_holders(*BackgroundTransaction(leadership_));
}

void ContentLeaseTable::load_holders(Transaction& transaction) {
  std::vector<std::string> obsolete_keys;
  const std::string prefix = make_key(KeyPrefix::kContentLeaseHolder);
  scan_prefix(transaction, prefix, [&](std::string_view suffix, std::string_view value) {
    // Format version 1 had keys without a value here.
    if (value.empty()) return obsolete_keys.push_back(make_key(prefix, suffix));
    const auto session_id = take_key_component<SessionId>(suffix);
    const HolderKey key{session_id, take_key_component<uint64_t>(suffix)};
    const auto record = decode_record<ContentHolderRecord>(value);
    const std::shared_ptr<LeaseHolder> holder = holders_.add_holder(key, record.is_user_key);
    holder->has_content_leases = holder->is_stored = true;
    holder->contents_valid_until = get_time() + record.wait_period;
    if (record.renewal_shard_id != ShardId{} && !RIDGE_IS_BUG_PLANTED("delegation-lost-in-failover"))
      delegations_.end_earlier_delegation(*holder, record.renewal_shard_id);
    // A client that gets a new holder id acts as if kAllFiles had been recalled.
    holder->unfinished_recalls = {{kAllFiles}};
    if (!RIDGE_IS_BUG_PLANTED("content-leases-lost-in-failover"))
      invalidations_[{kAllFiles, key}] = {holder, {kAllFiles}, holder->contents_valid_until};
  });
  for (std::string& key : obsolete_keys) transaction.erase(std::move(key));
}

bool ContentLeaseTable::extend_validity(Transaction& transaction, LeaseHolder& holder,
                                        const RenewLeasesRequest& request) {
  const Duration wait_period = (kContentValidityPeriodCount + 1) * holders_.get_wait_period();
  holder.contents_valid_until = get_time() + wait_period;
  const ShardId stored_shard_id = holder.renewal_shard_id;
  const bool is_delegated = DelegationTable::update_delegation(holder, request);
  holder.has_content_leases = true;
  if (std::exchange(holder.is_stored, true) && holder.renewal_shard_id == stored_shard_id) {
    // The reply then waits until the record is durable.
    transaction.get(make_holder_key(holder.get_key()));
  } else {
    transaction.put(make_holder_key(holder.get_key()),
                    encode(ContentHolderRecord{wait_period, holder.is_user_key, holder.renewal_shard_id}));
    if (holders_.get_holder_count() == 1) maintenance_needed_.notify_all();
  }
  return is_delegated;
}

bool ContentLeaseTable::release_leases(Transaction& transaction, LeaseHolder& holder,
                                       const RenewLeasesRequest& request) {
  if (request.holder_id != holder.id || request.request_number < holder.renewal_number ||
      holder.has_recalls())
    return false;
  RIDGE_RECORD_BRANCH("content leases released");
  holder.renewal_number = request.request_number;
  holder.has_content_leases = false;
  holder.delegated_until = TimePoint::min();
  holder.changed.notify_all();
  erase_stored_holder(transaction, holder);
  return true;
}

void ContentLeaseTable::erase_stored_holder(Transaction& transaction, LeaseHolder& holder) {
  if (std::exchange(holder.is_stored, false)) transaction.erase(make_holder_key(holder.get_key()));
}

void ContentLeaseTable::send_recalls(SessionId session_id, InodeId inode_id) {
  for (const std::shared_ptr<LeaseHolder>& holder : holders_.list_holders(session_id)) {
    if (!holder->has_content_leases) continue;
    RIDGE_RECORD_BRANCH("content lease recalled");
    holders_.send_recall(*holder, {inode_id, LeaseKind::kContents});
    // A later renewal does not move the deadline, because the client processes the recall first.
    // A recall of kAllFiles gets no extension, because it delays all saves on the shard.
    invalidations_[{inode_id, holder->get_key()}] = {holder,
                                                     {inode_id, holder->get_recall_sequence()},
                                                     holder->contents_valid_until,
                                                     inode_id != kAllFiles};
  }
}

void ContentLeaseTable::recall_leases(InodeId inode_id, ContentChange change, const RequestHeader* header) {
  const SessionId writer_id = header == nullptr ? SessionId{} : header->session_id;
  if (const auto rounds = rounds_.find(inode_id); rounds != rounds_.end()) {
    RIDGE_RECORD_BRANCH("content recall deferred to the next round");
    std::shared_ptr<RecallRound>& next = rounds->second.next;
    if (!next) next = std::make_shared<RecallRound>(change, writer_id);
    next->change = std::max(next->change, change);
    if (next->writer_id != writer_id) next->writer_id = {};
  } else if (const size_t session_count = send_round(inode_id, {change, writer_id}); session_count > 0) {
    rounds_[inode_id].current = std::make_shared<RecallRound>(change, writer_id);
    tasks_.spawn(run_rounds(inode_id, session_count));
  }
  if (header != nullptr && (!invalidations_.empty() || !rounds_.empty()))
    invalidated_inode_ids_.push_back(inode_id);
}

size_t ContentLeaseTable::send_round(InodeId inode_id, const RecallRound& round) {
  std::vector<SessionId> session_ids;
  std::ranges::remove_copy(
      (round.change == ContentChange::kBytes ? page_leases_ : opens_).list_sessions(inode_id),
      std::back_inserter(session_ids), round.writer_id);
  for (const SessionId session_id : session_ids) {
    remove_page_lease(inode_id, session_id);
    send_recalls(session_id, inode_id);
  }
  return session_ids.size();
}

Task<> ContentLeaseTable::run_rounds(InodeId inode_id, size_t session_count) {
  co_await yield_now();  // The caller's transaction ends first.
  while (true) {
    // A slow holder must not delay the recalls of the others for long.
    const bool is_complete = co_await with_timeout(kMaxRoundPeriodCount * holders_.get_wait_period(),
                                                   wait_for_holders(inode_id, SessionId{}));
    const std::shared_ptr<RecallRound> round = rounds_.at(inode_id).current;
    round->is_complete = is_complete;
    round->ended.set();
    if (session_count >= kLargeRoundSessionCount) {
      RIDGE_RECORD_BRANCH("recall rounds paused");
      co_await round->successor_awaited.wait_until(get_time() +
                                                   kRoundPausePeriodCount * holders_.get_wait_period());
    }
    FileRounds& rounds = rounds_.at(inode_id);
    rounds.current = std::exchange(rounds.next, nullptr);
    if (!rounds.current) break;
    session_count = send_round(inode_id, *rounds.current);
  }
  rounds_.erase(inode_id);
}

std::vector<ContentLeaseTable::Invalidation> ContentLeaseTable::list_pending_invalidations(
    InodeId inode_id, SessionId writer_id, size_t max_count) const {
  std::vector<Invalidation> pending;
  for (const InodeId covered_id : {kAllFiles, inode_id}) {
    for (auto entry = invalidations_.lower_bound({covered_id, {}});
         entry != invalidations_.end() && entry->first.first == covered_id && pending.size() < max_count;
         ++entry) {
      if (entry->second.holder->session_id != writer_id && entry->second.is_pending())
        pending.push_back(entry->second);
    }
  }
  return pending;
}

bool ContentLeaseTable::is_invalidation_pending(InodeId inode_id, SessionId writer_id) const {
  const auto rounds = rounds_.find(inode_id);
  return (rounds != rounds_.end() && rounds->second.next &&
          !(RIDGE_IS_BUG_PLANTED("save-ignores-paused-round") && rounds->second.current->ended.is_set())) ||
         !list_pending_invalidations(inode_id, writer_id, 1).empty();
}

Task<> ContentLeaseTable::wait_for_invalidation(InodeId inode_id, SessionId writer_id) {
  if (!is_invalidation_pending(inode_id, writer_id)) co_return;
  if (const auto rounds = rounds_.find(inode_id); rounds != rounds_.end()) {
    const bool is_deferred = rounds->second.next && !RIDGE_IS_BUG_PLANTED("save-skips-next-recall-round");
    const std::shared_ptr<RecallRound> round = is_deferred ? rounds->second.next : rounds->second.current;
    if (is_deferred) rounds->second.current->successor_awaited.set();
    co_await round->ended.wait();
    if (round->is_complete) co_return;
  }
  co_await wait_for_holders(inode_id, writer_id);
}

Task<> ContentLeaseTable::wait_for_holders(InodeId inode_id, SessionId writer_id) {
  for (const Invalidation& invalidation : list_pending_invalidations(inode_id, writer_id)) {
    LeaseHolder& holder = *invalidation.holder;
    const bool should_get_answer = invalidation.get_deadline() > get_time() + holders_.get_wait_period();
    while (invalidation.is_pending()) co_await holder.changed.wait_until(invalidation.get_end_time());
    if (!should_get_answer || invalidation.is_acknowledged() || holder.id == 0) continue;
    RIDGE_RECORD_BRANCH("silent content lease holder waited out");
    spdlog::warn("shard {} waited until the content lease of session {} on inode {} expired",
                 leadership_.get_shard_id(), holder.session_id, inode_id);
  }
}

ContentLeaseTable::InodeIds ContentLeaseTable::finish_request(bool is_replay) {
  InodeIds inode_ids = std::exchange(invalidated_inode_ids_, {});
  if (!is_replay) return inode_ids;
  // A stored result does not say which inodes it changed.
  for (const auto& [inode_id, rounds] : rounds_) inode_ids.push_back(inode_id);
  for (const auto& [key, invalidation] : invalidations_) {
    if (invalidation.is_pending() && (inode_ids.empty() || inode_ids.back() != key.first))
      inode_ids.push_back(key.first);
  }
  return inode_ids;
}

void ContentLeaseTable::erase_finished_invalidations() {
  absl::erase_if(invalidations_, [](const auto& entry) { return !entry.second.is_pending(); });
}

}  // namespace ridge
