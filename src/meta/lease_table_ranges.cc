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
  if (unreclaimed_keys_.empty() || RIDGE_IS_BUG_PLANTED("range-leases-lost-in-failover")) return {};
  for (const SessionId other_id : opens_.list_sessions(inode_id)) {
    const auto key = unreclaimed_keys_.lower_bound({other_id, 0});
    if (other_id != session_id && key != unreclaimed_keys_.end() && key->first == other_id) return other_id;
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
  unreclaimed_keys_.erase(unreclaimed_keys_.lower_bound({session_id, 0}),
                          unreclaimed_keys_.upper_bound({session_id, UINT64_MAX}));
  release_hook_();
}

void LeaseTable::remove_expired_sessions(absl::FunctionRef<bool(SessionId)> is_alive) {
  absl::erase_if(unreclaimed_keys_, [&](const HolderKey& key) { return !is_alive(key.first); });
}

void LeaseTable::finish_range_recalls(const Holder& holder, const PollRecallsRequest& request) {
  const auto is_answered = [&](InodeId inode_id, uint64_t sequence) {
    return is_recall_finished({inode_id, sequence}, request.acknowledged_sequence,
                              request.unfinished_range_recalls);
  };
  bool has_released_any =
      holder.has_range_leases && range_leases_.finish_recalls(holder.session_id, is_answered);
  if (is_answered(kAllFiles, 0))
    has_released_any |= unreclaimed_keys_.erase({holder.session_id, holder.key_id}) > 0;
  if (has_released_any) release_hook_();
}

}  // namespace ridge
