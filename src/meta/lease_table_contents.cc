// The part of LeaseTable that handles content leases (specs/contents.pml).

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/lease_table.h"
#include "meta/records.h"

namespace ridge {
namespace {

struct ContentHolderRecord {
  Duration wait_period{};
  bool is_user_key = false;
};

std::string make_holder_key(std::pair<SessionId, uint64_t> key) {
  return make_key(KeyPrefix::kContentLeaseHolder, key.first, key.second);
}

}  // namespace

bool LeaseTable::is_recall_finished(ContentRecall recall, uint64_t acknowledged_sequence,
                                    const std::vector<ContentRecall>& unfinished_recalls) {
  const auto is_unfinished = [&](InodeId inode_id) {
    const auto first = std::ranges::lower_bound(unfinished_recalls, ContentRecall{inode_id});
    return first != unfinished_recalls.end() && *first <= ContentRecall{inode_id, recall.sequence};
  };
  return acknowledged_sequence >= recall.sequence && !is_unfinished(recall.inode_id) &&
         !is_unfinished(kAllFiles);
}

bool LeaseTable::Invalidation::is_acknowledged() const {
  return is_recall_finished(recall, holder->acknowledged_sequence, holder->unfinished_recalls);
}

TimePoint LeaseTable::Invalidation::get_end_time() const {
  const bool is_received = holder->acknowledged_sequence >= recall.sequence;
  return std::min(is_received && is_extensible ? TimePoint::max() : deadline, holder->contents_valid_until);
}

bool LeaseTable::Invalidation::is_pending() const {
  return get_time() < get_end_time() && !is_acknowledged();
}

void LeaseTable::load_content_holders(Transaction& transaction) {
  std::vector<std::string> obsolete_keys;
  const std::string prefix = make_key(KeyPrefix::kContentLeaseHolder);
  scan_prefix(transaction, prefix, [&](std::string_view suffix, std::string_view value) {
    // Format version 1 had keys without a value here.
    if (value.empty()) return obsolete_keys.push_back(make_key(prefix, suffix));
    const auto session_id = take_key_component<SessionId>(suffix);
    const HolderKey key{session_id, take_key_component<uint64_t>(suffix)};
    const auto record = decode_record<ContentHolderRecord>(value);
    const std::shared_ptr<Holder> holder = add_holder(key, record.is_user_key);
    holder->has_content_leases = holder->is_stored = true;
    holder->contents_valid_until = get_time() + record.wait_period;
    // A client that gets a new holder id acts as if kAllFiles had been recalled.
    holder->unfinished_recalls = {{kAllFiles}};
    if (!RIDGE_IS_BUG_PLANTED("content-leases-lost-in-failover"))
      invalidations_[{kAllFiles, key}] = {holder, {kAllFiles}, holder->contents_valid_until};
  });
  for (std::string& key : obsolete_keys) transaction.erase(std::move(key));
}

void LeaseTable::extend_content_validity(Transaction& transaction, HolderKey key, Holder& holder) {
  if (!std::exchange(holder.has_content_leases, true)) send_recall(holder, {kAllFiles, LeaseKind::kContents});
  const Duration wait_period = (kContentValidityPeriodCount + 1) * get_wait_period();
  if (std::exchange(holder.is_stored, true)) {
    // The reply then waits until the record is durable.
    transaction.get(make_holder_key(key));
  } else {
    transaction.put(make_holder_key(key), encode(ContentHolderRecord{wait_period, holder.is_user_key}));
    if (holders_.size() == 1) record_written_.notify_all();
  }
  holder.contents_valid_until = get_time() + wait_period;
}

void LeaseTable::erase_content_holder(Transaction& transaction, HolderKey key, Holder& holder) {
  if (std::exchange(holder.is_stored, false)) transaction.erase(make_holder_key(key));
}

void LeaseTable::recall_contents(SessionId session_id, InodeId inode_id) {
  for (auto entry = holders_.lower_bound({session_id, 0});
       entry != holders_.end() && entry->first.first == session_id; ++entry) {
    const auto& [key, holder] = *entry;
    if (!holder->has_content_leases) continue;
    RIDGE_RECORD_BRANCH("content lease recalled");
    send_recall(*holder, {inode_id, LeaseKind::kContents});
    // A later renewal does not move the deadline, because the client processes the recall first.
    // A recall of kAllFiles gets no extension, because it delays all saves on the shard.
    invalidations_[{inode_id, key}] = {holder,
                                       {inode_id, holder->get_recall_sequence()},
                                       holder->contents_valid_until,
                                       inode_id != kAllFiles};
  }
}

void LeaseTable::recall_content_leases(InodeId inode_id) {
  // This adds the files that were opened under a lease to the OpenTable.
  recall_leases({inode_id, LeaseKind::kInode});
  for (const SessionId session_id : opens_.list_sessions(inode_id)) {
    if (header_ == nullptr || session_id != header_->session_id) recall_contents(session_id, inode_id);
  }
  if (header_ != nullptr && !invalidations_.empty()) invalidated_inode_ids_.push_back(inode_id);
}

void LeaseTable::recall_session_content_leases(SessionId session_id) {
  recall_contents(session_id, kAllFiles);
}

std::vector<LeaseTable::Invalidation> LeaseTable::list_pending_invalidations(InodeId inode_id,
                                                                             SessionId writer_id) const {
  std::vector<Invalidation> pending;
  for (const InodeId covered_id : {kAllFiles, inode_id}) {
    for (auto entry = invalidations_.lower_bound({covered_id, {}});
         entry != invalidations_.end() && entry->first.first == covered_id; ++entry) {
      if (entry->second.holder->session_id != writer_id && entry->second.is_pending())
        pending.push_back(entry->second);
    }
  }
  return pending;
}

bool LeaseTable::is_invalidation_pending(InodeId inode_id, SessionId writer_id) const {
  return !list_pending_invalidations(inode_id, writer_id).empty();
}

Task<> LeaseTable::wait_for_invalidation(InodeId inode_id, SessionId writer_id) {
  for (const Invalidation& invalidation : list_pending_invalidations(inode_id, writer_id)) {
    Holder& holder = *invalidation.holder;
    const bool should_get_answer = invalidation.deadline - get_time() > get_wait_period();
    while (invalidation.is_pending()) co_await holder.changed.wait_until(invalidation.get_end_time());
    if (!should_get_answer || invalidation.is_acknowledged() || holder.id == 0) continue;
    RIDGE_RECORD_BRANCH("silent content lease holder waited out");
    spdlog::warn("shard {} waited until the content lease of session {} on inode {} expired",
                 leadership_.get_shard_id(), holder.session_id, inode_id);
  }
}

}  // namespace ridge
