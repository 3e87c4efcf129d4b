// The part of LeaseTable that handles range leases (docs/namespace.md#range-leases).

#include "base/simulation_hooks.h"
#include "layout/file_layout.h"
#include "meta/lease_table.h"
#include "meta/shard.h"

namespace ridge {

// Only the key that owns the session can have a holder with `has_range_leases`.
uint64_t LeaseTable::send_range_recall(SessionId session_id, InodeId inode_id) {
  auto entry = holders_.lower_bound({session_id, 0});
  for (;; ++entry) {
    RIDGE_ASSERT(entry != holders_.end() && entry->first.first == session_id,
                 "session {} has a range lease and no holder", session_id);
    if (entry->second->has_range_leases) break;
  }
  send_recall(*entry->second, {inode_id, LeaseKind::kRanges});
  return entry->second->get_recall_sequence();
}

SessionId LeaseTable::find_unreclaimed_session(InodeId inode_id, SessionId session_id) const {
  if (RIDGE_IS_BUG_PLANTED("range-leases-lost-in-failover")) return {};
  for (const SessionId other_id : earlier_writers_.list_sessions(inode_id)) {
    if (other_id != session_id && opens_.has_open(inode_id, other_id)) return other_id;
  }
  return {};
}

SessionId LeaseTable::recall_range_leases(RequestContext& context, InodeId inode_id, ByteRange range,
                                          bool is_for_lease) {
  if (range.empty()) return {};
  const SessionId holder_id = range_leases_.recall_leases(inode_id, context.session_id, range, is_for_lease);
  return holder_id != SessionId{} ? holder_id : find_unreclaimed_session(inode_id, context.session_id);
}

bool LeaseTable::add_range_writer(const RequestContext& context, InodeId inode_id, uint64_t open_number) {
  const auto entry = holders_.find({context.session_id, context.caller.key_id});
  if (entry == holders_.end() || !entry->second->is_stored || !opens_.has_open(inode_id, context.session_id))
    return false;
  entry->second->has_range_leases = true;
  range_leases_.add_writer(inode_id, context.session_id, open_number);
  return true;
}

bool LeaseTable::grant_whole_file(InodeId inode_id, SessionId session_id) {
  if (!range_leases_.has_exclusive_writer(inode_id) ||
      find_unreclaimed_session(inode_id, session_id) != SessionId{})
    return false;
  range_leases_.add_lease(inode_id, session_id, {0, kMaxFileSize});
  return true;
}

void LeaseTable::release_range_leases(InodeId inode_id, SessionId session_id, uint64_t open_number) {
  const bool had_recalls = range_leases_.has_recalls(inode_id);
  range_leases_.remove_writer(inode_id, session_id, open_number);
  if (had_recalls) release_hook_();
}

void LeaseTable::end_range_leases(SessionId session_id) {
  range_leases_.remove_session(session_id);
  remove_earlier_writes(session_id);
  release_hook_();
}

void LeaseTable::add_earlier_writer(InodeId inode_id, SessionId session_id, uint64_t key_id) {
  // The libraries have no content leases, and so no range leases.
  const auto entry = holders_.find({session_id, key_id});
  if (entry == holders_.end()) return;
  entry->second->has_range_leases = true;
  earlier_writers_.insert_open(inode_id, session_id);
  earlier_inode_ids_[session_id].push_back(inode_id);
}

bool LeaseTable::remove_earlier_writes(SessionId session_id) {
  const auto entry = earlier_inode_ids_.extract(session_id);
  if (!entry) return false;
  for (const InodeId inode_id : entry.mapped()) earlier_writers_.erase_open(inode_id, session_id);
  return true;
}

bool LeaseTable::may_have_range_lease(InodeId inode_id, SessionId session_id) const {
  return earlier_writers_.has_open(inode_id, session_id) || range_leases_.has_writer(inode_id, session_id);
}

void LeaseTable::finish_range_recalls(const Holder& holder, const PollRecallsRequest& request) {
  const auto is_answered = [&](InodeId inode_id, uint64_t sequence) {
    return is_recall_finished({inode_id, sequence}, request.acknowledged_sequence,
                              request.unfinished_range_recalls);
  };
  if (!holder.has_range_leases) return;
  bool has_released_any = range_leases_.finish_recalls(holder.session_id, is_answered);
  if (is_answered(kAllFiles, 0)) has_released_any |= remove_earlier_writes(holder.session_id);
  if (has_released_any) release_hook_();
}

}  // namespace ridge
