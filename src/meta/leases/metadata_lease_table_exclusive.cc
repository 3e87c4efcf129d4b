// The part of MetadataLeaseTable that handles exclusive leases (specs/exclusive.pml).

#include "base/simulation_hooks.h"
#include "meta/leases/metadata_lease_table.h"

namespace ridge {
namespace {

constexpr size_t kMaxExclusiveLeaseCount = 16384;

}  // namespace

bool MetadataLeaseTable::grant_exclusive_lease(InodeId directory_id) {
  const auto& name_sets = keys_.at({directory_id, LeaseKind::kAbsentNames}).leases;
  const auto attributes = keys_.find({directory_id, LeaseKind::kInode});
  if (name_sets.size() > 1 || (attributes != keys_.end() && !attributes->second.leases.empty()) ||
      !can_grant({directory_id, LeaseKind::kExclusive}) ||
      exclusive_leases_.size() >= kMaxExclusiveLeaseCount) {
    return false;
  }
  const Lease& name_set = name_sets.front();
  ExclusiveLease& lease = exclusive_leases_.try_emplace(directory_id, name_set.holder).first->second;
  if (lease.is_recalled || lease.holder != name_set.holder) return false;
  lease.end_time = name_set.end_time + kExclusiveWaitPeriodCount * holders_.get_wait_period();
  return true;
}

bool MetadataLeaseTable::recall_exclusive_lease(InodeId directory_id, bool is_for_one_name) {
  const auto entry = exclusive_leases_.find(directory_id);
  if (entry == exclusive_leases_.end() || RIDGE_IS_BUG_PLANTED("exclusive-lease-not-recalled")) return false;
  ExclusiveLease& lease = entry->second;
  LeaseHolder& holder = *lease.holder;
  // A plan reads names outside a request, and its request reads them again.
  if (is_for_one_name && (header_ == nullptr || header_->session_id == holder.session_id)) return false;
  if (std::exchange(lease.is_recalled, true)) return true;
  RIDGE_RECORD_BRANCH("exclusive lease recalled");
  const LeaseKey key{directory_id, LeaseKind::kExclusive};
  keys_[key].next_grant_time = get_time() + kLeaseLifetimePeriodCount * options_.lease_validity_period;
  holders_.send_recall(holder, key);
  // A later renewal does not move the deadline, because the client processes the recall first.
  const TimePoint deadline =
      std::min(lease.end_time, holder.valid_until + kExclusiveWaitPeriodCount * holders_.get_wait_period());
  tasks_.spawn(end_exclusive_lease(lease.holder, {directory_id, holder.get_recall_sequence()}, deadline));
  return true;
}

Task<> MetadataLeaseTable::end_exclusive_lease(std::shared_ptr<LeaseHolder> holder, ContentRecall recall,
                                               TimePoint deadline) {
  // The request that recalled the lease is not waiting yet.
  co_await yield_now();
  const bool should_get_answer = deadline > get_time() + holders_.get_wait_period();
  const auto is_held = [&] { return holder->id != 0 && !holder->has_finished_recall(recall); };
  while (is_held() && get_time() < deadline) co_await holder->changed.wait_until(deadline);
  if (should_get_answer && is_held()) RIDGE_RECORD_BRANCH("silent exclusive lease holder waited out");
  exclusive_leases_.erase(recall.inode_id);
  release_hook_();
}

}  // namespace ridge
