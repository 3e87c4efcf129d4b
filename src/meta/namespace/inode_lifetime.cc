#include "meta/namespace/inode_lifetime.h"

#include "meta/intent_locks.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"
#include "meta/session_table.h"

namespace ridge {
namespace {

// A keep-alive may have been composed before the reply to an open arrived. The next one is an interval later.
constexpr uint32_t kRequiredReportCount = 2;
constexpr size_t kReclaimBatchSize = 256;

std::string make_orphan_key(InodeId inode_id) { return make_key(KeyPrefix::kOrphan, inode_id); }

}  // namespace

InodeLifetime::InodeLifetime(Namespace& space) : space_(space) {
  {
    const BackgroundTransaction transaction(space_.shard.get_leadership());
    scan_prefix(*transaction, make_key(KeyPrefix::kOrphan), [&](std::string_view key, std::string_view) {
      orphan_ids_.insert(take_key_component<InodeId>(key));
    });
  }
  candidate_ids_ = orphan_ids_;
  for (const SessionId session_id : space_.shard.get_sessions().list_sessions_keeping_files_open()) {
    missing_report_counts_[session_id] = kRequiredReportCount;
  }
  space_.shard.add_session_end_hook([this](Transaction&, SessionId session_id) { end_session(session_id); });
  space_.shard.get_leases().set_inode_release_hook([this](SessionId session_id, InodeId inode_id) {
    const SessionTable::Session* session = space_.shard.get_sessions().find_active(session_id);
    if (session != nullptr && session->keeps_files_open) record_open(session_id, inode_id);
  });
  tasks_.spawn(reclaim_orphans());
}

Status InodeLifetime::register_session(RequestContext& context) {
  SessionTable& sessions = space_.shard.get_sessions();
  RIDGE_ASSIGN(SessionTable::Session * session,
               sessions.activate(context.transaction, context.caller, context.session_id));
  sessions.mark_as_keeping_files_open(context.transaction, *session);
  return {};
}

void InodeLifetime::record_open(SessionId session_id, InodeId inode_id) {
  std::vector<InodeId>& recent_ids = session_opens_[session_id].recent_ids;
  if (!recent_ids.empty() && recent_ids.back() == inode_id) return;
  recent_ids.push_back(inode_id);
  space_.shard.get_opens().add_reference(inode_id, session_id);
}

void InodeLifetime::handle_keep_alive(const Caller& caller, SessionId session_id,
                                      std::span<const InodeId> open_inode_ids) {
  if (!open_inode_ids.empty()) {
    const BackgroundTransaction transaction(space_.shard.get_leadership());
    RequestContext context{*transaction, caller, session_id, WallTime{}};
    if (!register_session(context)) return;
  }
  SessionTable::Session* session = space_.shard.get_sessions().find_active(session_id);
  if (session == nullptr || session->key_id != caller.key_id) return;
  session->last_contact_time = get_time();
  if (!session->keeps_files_open) return;

  SessionOpens& opens = session_opens_[session_id];
  for (const InodeId inode_id : open_inode_ids) record_open(session_id, inode_id);
  release_opens(session_id, std::exchange(opens.older_ids, std::exchange(opens.recent_ids, {})));
  mark_reported(session_id, 1);
}

void InodeLifetime::release_opens(SessionId session_id, const std::vector<InodeId>& inode_ids) {
  OpenTable& opens = space_.shard.get_opens();
  for (const InodeId inode_id : inode_ids) {
    opens.remove_reference(inode_id, session_id);
    if (orphan_ids_.contains(inode_id) && !opens.is_open(inode_id)) candidate_ids_.insert(inode_id);
  }
  if (!candidate_ids_.empty()) candidates_changed_.notify_all();
}

void InodeLifetime::mark_reported(SessionId session_id, uint32_t report_count) {
  const auto missing = missing_report_counts_.find(session_id);
  if (missing == missing_report_counts_.end()) return;
  missing->second -= std::min(missing->second, report_count);
  if (missing->second > 0) return;
  missing_report_counts_.erase(missing);
  candidates_changed_.notify_all();
}

void InodeLifetime::end_session(SessionId session_id) {
  if (const auto opens = session_opens_.extract(session_id)) {
    release_opens(session_id, opens.mapped().recent_ids);
    release_opens(session_id, opens.mapped().older_ids);
  }
  mark_reported(session_id, kRequiredReportCount);
}

bool InodeLifetime::may_be_open(InodeId inode_id) const {
  return !missing_report_counts_.empty() || space_.shard.get_opens().is_open(inode_id);
}

void InodeLifetime::release_unlinked(Transaction& transaction, Inode& inode) {
  space_.shard.get_leases().recall_leases({inode.id, LeaseKind::kInode});
  if (inode.type != FileType::kRegular || !may_be_open(inode.id)) {
    erase_inode(transaction, inode);
    return;
  }
  space_.shard.get_inodes().store(transaction, inode);
  transaction.put(make_orphan_key(inode.id), {});
  orphan_ids_.insert(inode.id);
  if (!space_.shard.get_opens().is_open(inode.id)) candidate_ids_.insert(inode.id);
}

void InodeLifetime::adopt_orphan(Transaction& transaction, Inode& inode) {
  inode.is_linkable = false;
  inode.former_directory_id = {};
  transaction.erase(make_orphan_key(inode.id));
  orphan_ids_.erase(inode.id);
}

void InodeLifetime::erase_inode(Transaction& transaction, Inode& inode) {
  if (inode.type == FileType::kRegular) space_.files.delete_file(transaction, inode);
  erase_xattrs(transaction, inode);
  space_.file_locks.erase_locks(transaction, inode.id);
  space_.shard.get_inodes().erase(transaction, inode.id);
  if (orphan_ids_.erase(inode.id) > 0) transaction.erase(make_orphan_key(inode.id));
}

Task<> InodeLifetime::reclaim_orphans() {
  for (std::vector<InodeId> locked_ids;; locked_ids.clear()) {
    // It starts by yielding, because the constructor runs before the other parts of the namespace exist.
    co_await yield_now();
    while (candidate_ids_.empty() || !missing_report_counts_.empty()) co_await candidates_changed_.wait();
    co_await space_.shard.get_leadership().wait_for_capacity();
    for (size_t count = 0; count < kReclaimBatchSize && !candidate_ids_.empty(); ++count) {
      const InodeId inode_id = candidate_ids_.extract(candidate_ids_.begin()).value();
      if (!reclaim_orphan(inode_id)) locked_ids.push_back(inode_id);
    }
    candidate_ids_.insert(locked_ids.begin(), locked_ids.end());
    if (!locked_ids.empty()) co_await sleep_for(100ms);
  }
}

bool InodeLifetime::reclaim_orphan(InodeId inode_id) {
  if (!orphan_ids_.contains(inode_id) || may_be_open(inode_id)) return true;
  const BackgroundTransaction transaction(space_.shard.get_leadership());
  Result<Inode> inode = load_unlocked_inode(space_.shard, *transaction, inode_id);
  if (space_.shard.get_intent_locks().take_wait_request()) return false;
  Inode orphan = expect_value(std::move(inode));
  erase_inode(*transaction, orphan);
  return true;
}

}  // namespace ridge
