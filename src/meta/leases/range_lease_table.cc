#include "meta/leases/range_lease_table.h"

#include "base/simulation_hooks.h"
#include "layout/file_layout.h"

namespace ridge {

void RangeLeaseTable::add_earlier_writer(InodeId inode_id, HolderKey key) {
  // The libraries have no content leases, and so no stored holder and no range leases.
  const std::shared_ptr<LeaseHolder> holder = holders_.find_holder(key);
  if (!holder) return;
  holder->has_range_leases = true;
  earlier_writers_.insert_open(inode_id, holder->session_id);
  earlier_inode_ids_[holder->session_id].push_back(inode_id);
}

bool RangeLeaseTable::add_writer(InodeId inode_id, HolderKey key, uint64_t open_number) {
  const std::shared_ptr<LeaseHolder> holder = holders_.find_holder(key);
  if (!holder || !holder->is_stored || !opens_.has_open(inode_id, holder->session_id)) return false;
  holder->has_range_leases = true;
  index_.add_writer(inode_id, holder->session_id, open_number);
  return true;
}

// Only the key that owns the session can have a holder with `has_range_leases`.
uint64_t RangeLeaseTable::send_recall(SessionId session_id, InodeId inode_id) {
  const auto holders = holders_.list_holders(session_id);
  const auto holder = std::ranges::find(holders, true, &LeaseHolder::has_range_leases);
  RIDGE_ASSERT(holder != holders.end(), "session {} has a range lease and no holder", session_id);
  holders_.send_recall(**holder, {inode_id, LeaseKind::kRanges});
  return (*holder)->get_recall_sequence();
}

bool RangeLeaseTable::needs_holder(const LeaseHolder& holder) const {
  return holder.has_range_leases &&
         (earlier_inode_ids_.contains(holder.session_id) || index_.has_session(holder.session_id));
}

void RangeLeaseTable::remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  const bool had_recalls = index_.has_recalls(inode_id);
  index_.remove_writer(inode_id, session_id, open_number);
  if (had_recalls) release_hook_();
}

void RangeLeaseTable::remove_session(SessionId session_id) {
  index_.remove_session(session_id);
  remove_earlier_writer(session_id);
  release_hook_();
}

bool RangeLeaseTable::remove_earlier_writer(SessionId session_id) {
  const auto entry = earlier_inode_ids_.extract(session_id);
  if (!entry) return false;
  for (const InodeId inode_id : entry.mapped()) earlier_writers_.erase_open(inode_id, session_id);
  return true;
}

bool RangeLeaseTable::may_have_lease(InodeId inode_id, SessionId session_id) const {
  return earlier_writers_.has_open(inode_id, session_id) || index_.has_writer(inode_id, session_id);
}

SessionId RangeLeaseTable::find_earlier_writer(InodeId inode_id, SessionId session_id) const {
  if (RIDGE_IS_BUG_PLANTED("range-leases-lost-in-failover")) return {};
  for (const SessionId other_id : earlier_writers_.list_sessions(inode_id)) {
    if (other_id != session_id && opens_.has_open(inode_id, other_id)) return other_id;
  }
  return {};
}

SessionId RangeLeaseTable::recall_leases(InodeId inode_id, SessionId session_id, ByteRange range,
                                         bool is_for_lease) {
  if (range.empty()) return {};
  const SessionId holder_id = index_.recall_leases(inode_id, session_id, range, is_for_lease);
  return holder_id != SessionId{} ? holder_id : find_earlier_writer(inode_id, session_id);
}

void RangeLeaseTable::finish_recalls(const LeaseHolder& holder, const PollRecallsRequest& request) {
  const auto is_answered = [&](InodeId inode_id, uint64_t sequence) {
    return is_recall_finished({inode_id, sequence}, request.acknowledged_sequence,
                              request.unfinished_range_recalls);
  };
  // No recall is finished while the session reclaims its leases.
  if (!holder.has_range_leases || !is_answered(kAllFiles, 0)) return;
  bool has_released_any = index_.finish_recalls(holder.session_id, is_answered);
  has_released_any |= remove_earlier_writer(holder.session_id);
  if (has_released_any) release_hook_();
}

bool RangeLeaseTable::grant_whole_file(InodeId inode_id, SessionId session_id) {
  if (!index_.has_exclusive_writer(inode_id) || find_earlier_writer(inode_id, session_id) != SessionId{})
    return false;
  index_.add_lease(inode_id, session_id, {0, kMaxFileSize});
  return true;
}

}  // namespace ridge
