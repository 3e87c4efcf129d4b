#include "meta/leases/holder_table.h"

#include "runtime/secret_id.h"

namespace ridge {
namespace {

// Each key gets this many holders, however many the other keys have.
constexpr size_t kMinKeyHolderCount = 64;
constexpr size_t kMaxClosedKeyCount = 4096;

}  // namespace

bool is_recall_finished(ContentRecall recall, uint64_t acknowledged_sequence,
                        const std::vector<ContentRecall>& unfinished_recalls) {
  const auto is_unfinished = [&](InodeId inode_id) {
    const auto first = std::ranges::lower_bound(unfinished_recalls, ContentRecall{inode_id});
    return first != unfinished_recalls.end() && *first <= ContentRecall{inode_id, recall.sequence};
  };
  return acknowledged_sequence >= recall.sequence && !is_unfinished(recall.inode_id) &&
         !is_unfinished(kAllFiles);
}

bool LeaseHolder::has_finished_recall(ContentRecall recall) const {
  return is_recall_finished(recall, acknowledged_sequence, unfinished_recalls);
}

Duration HolderTable::get_wait_period() const {
  return options_.lease_validity_period * options_.max_clock_rate_percent / 100;
}

LeaseGrant HolderTable::make_grant(const LeaseHolder& holder) const {
  return {holder.id, holder.get_recall_sequence(), options_.lease_validity_period};
}

std::shared_ptr<LeaseHolder> HolderTable::find_holder(HolderKey key) const {
  const auto entry = holders_.find(key);
  return entry == holders_.end() ? nullptr : entry->second;
}

std::shared_ptr<LeaseHolder> HolderTable::get_or_add_holder(HolderKey key, bool is_user_key) {
  if (const auto entry = holders_.find(key); entry != holders_.end()) {
    if (entry->second->id != 0) return entry->second;
    // Changes must still wait for the content leases of the removed holder.
    if (entry->second->is_stored) return nullptr;
  }
  if (closed_keys_.contains(key)) return nullptr;
  const size_t key_holder_count = holder_counts_[key.second];
  const size_t role_holder_count = is_user_key ? user_holder_count_ : holders_.size() - user_holder_count_;
  const bool is_at_limit =
      role_holder_count >= kMaxLeaseCount || (is_user_key && key_holder_count >= kMaxUserKeyHolderCount);
  if (is_at_limit && key_holder_count >= kMinKeyHolderCount) return nullptr;
  return add_holder(key, is_user_key);
}

std::shared_ptr<LeaseHolder> HolderTable::add_holder(HolderKey key, bool is_user_key) {
  if (const auto removed = holders_.find(key); removed != holders_.end())
    user_holder_count_ -= size_t{removed->second->is_user_key};
  else
    ++holder_counts_[key.second];
  user_holder_count_ += size_t{is_user_key};
  const auto holder = std::make_shared<LeaseHolder>(generate_secret_id(), key.first, key.second, is_user_key);
  return holders_[key] = holders_by_id_[holder->id] = holder;
}

void HolderTable::mark_as_closed(HolderKey key) {
  if (closed_keys_.insert(key).second) closed_key_order_.push_back(key);
  if (closed_key_order_.size() > kMaxClosedKeyCount) {
    closed_keys_.erase(closed_key_order_.front());
    closed_key_order_.pop_front();
  }
}

void HolderTable::remove_holder(LeaseHolder& holder) {
  holders_by_id_.erase(std::exchange(holder.id, 0));
  holder.changed.notify_all();
}

void HolderTable::erase_holders(absl::FunctionRef<bool(LeaseHolder&)> should_erase) {
  absl::erase_if(holders_, [&](const auto& entry) {
    LeaseHolder& holder = *entry.second;
    if (!should_erase(holder)) return false;
    if (--holder_counts_[holder.key_id] == 0) holder_counts_.erase(holder.key_id);
    user_holder_count_ -= size_t{holder.is_user_key};
    return true;
  });
}

void HolderTable::send_recall(LeaseHolder& holder, LeaseKey key) {
  if (holder.is_delegated()) delegated_recall_hook_(holder.get_key());
  holder.recalled_keys.push_back(key);
  holder.changed.notify_all();
  if (holder.recalled_keys.size() > kMaxLeaseCount) remove_holder(holder);
}

Result<std::shared_ptr<LeaseHolder>> HolderTable::acknowledge_recalls(
    const PollRecallsRequest& request, absl::FunctionRef<void(const LeaseHolder&)> on_newest_request) {
  const auto entry = holders_by_id_.find(request.holder_id);
  if (entry == holders_by_id_.end())
    return Error{ErrorCode::kNotFound, "holder_id names no lease holder of this leader"};
  std::shared_ptr<LeaseHolder> holder = entry->second;
  for (const auto* recalls : {&request.unfinished_recalls, &request.unfinished_range_recalls}) {
    if (recalls->size() <= kMaxLeaseCount && std::ranges::is_sorted(*recalls)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "unfinished_recalls or unfinished_range_recalls is not a sorted list of at most {}",
                      kMaxLeaseCount);
  }
  const uint64_t sequence = request.acknowledged_sequence;
  if (sequence > holder->get_recall_sequence()) {
    return make_error(ErrorCode::kInvalidArgument, "acknowledged_sequence {} is above the last recall, {}",
                      sequence, holder->get_recall_sequence());
  }
  if (request.request_number > holder->request_number) {
    holder->request_number = request.request_number;
    holder->unfinished_recalls = request.unfinished_recalls;
    holder->has_unfinished_range_recalls = !request.unfinished_range_recalls.empty();
    on_newest_request(*holder);
  }
  for (; holder->acknowledged_sequence < sequence; ++holder->acknowledged_sequence) {
    holder->recalled_keys.pop_front();
  }
  holder->changed.notify_all();
  return holder;
}

Task<PollRecallsReply> HolderTable::wait_for_recalls(std::shared_ptr<LeaseHolder> holder,
                                                     uint64_t acknowledged_sequence) const {
  const TimePoint deadline = get_time() + kLeaseLifetimePeriodCount * options_.lease_validity_period;
  while (holder->id != 0 && holder->get_recall_sequence() == acknowledged_sequence && get_time() < deadline) {
    co_await holder->changed.wait_until(deadline);
  }
  // A later poll has superseded this one.
  if (holder->acknowledged_sequence > acknowledged_sequence) co_return PollRecallsReply{};
  co_return PollRecallsReply{{holder->recalled_keys.begin(), holder->recalled_keys.end()}};
}

}  // namespace ridge
