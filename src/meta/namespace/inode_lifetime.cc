#include "meta/namespace/inode_lifetime.h"

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/operations.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"
#include "meta/session_table.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr size_t kReclaimBatchSize = 256;
// Of one session. It bounds the transaction that expires the session.
constexpr size_t kMaxRetainedOrphanCount = 16384;
// Of one session. It bounds an OpenFileListRecord.
constexpr size_t kMaxStoredOpenCount = 65536;
// The remaining time of a retention is stored this often, because the wall clocks of leaders can be wrong.
constexpr int kRetentionCheckpointCount = 48;

struct OrphanHolder {
  SessionId session_id{};
  uint64_t retention_end_time_s = 0;  // If not zero, the session had expired. The value is not used.
};

struct OrphanRecord {
  std::vector<OrphanHolder> holders;
};

struct OpenFileListRecord {
  std::vector<InodeId> inode_ids;
  Duration remaining_retention{};  // Zero unless the session had expired.
};

std::string make_orphan_key(InodeId inode_id) { return make_key(KeyPrefix::kOrphan, inode_id); }

bool has_reference_capability(const Shard& shard, const Caller& caller, const SessionReport& report,
                              size_t index) {
  return index < report.reference_capabilities.size() &&
         report.reference_capabilities[index] ==
             shard.get_capabilities().issue_reference_capability(make_capability_holder(caller),
                                                                 report.open_inode_ids[index]);
}

// Quotas then omit the present size of the orphan `inode_id`.
void end_orphan_charge(Shard& shard, InodeId inode_id) {
  const BackgroundTransaction transaction(shard.get_leadership());
  Result<Inode> inode = load_unlocked_inode(shard, *transaction, inode_id);
  if (shard.get_intent_locks().take_wait_request() || !inode || inode->is_linkable ||
      inode->size_at_unlink == inode->contents.layout.size)
    return;
  inode->size_at_unlink = inode->contents.layout.size;
  shard.get_inodes().store_layout(*transaction, *inode);
}

// The same for those of `inode_ids` that no live session is known to have open.
Task<> end_retained_charges(Shard& shard, const InodeLifetime& lifetime, std::vector<InodeId> inode_ids) {
  for (const InodeId inode_id : inode_ids) {
    // It starts by yielding, because the caller has a transaction.
    co_await yield_now();
    co_await shard.get_leadership().wait_for_capacity();
    if (lifetime.is_orphan(inode_id) && !lifetime.has_known_live_open(inode_id))
      end_orphan_charge(shard, inode_id);
  }
}

}  // namespace

InodeLifetime::InodeLifetime(Shard& shard, FileStore& files, FileLocks& file_locks, TrashBudget& trash_budget)
    : shard_(shard), files_(files), file_locks_(file_locks), trash_(shard, files, *this, trash_budget) {
  {
    const BackgroundTransaction transaction(shard_.get_leadership());
    may_lack_links_ = transaction->get(make_key(KeyPrefix::kUnresolvedOverride)).has_value() &&
                      !RIDGE_IS_BUG_PLANTED("override-trusts-links");
    const auto is_reporting = [this](SessionId session_id) {
      const SessionTable::Session* session = shard_.get_sessions().find_active(session_id);
      return session != nullptr && session->keeps_files_open;
    };
    scan_prefix(*transaction, make_key(KeyPrefix::kOrphan),
                [&](std::string_view key, std::string_view value) {
                  const auto inode_id = take_key_component<InodeId>(key);
                  orphan_ids_.insert(inode_id);
                  for (const auto& [session_id, end_time_s] : decode_record<OrphanRecord>(value).holders) {
                    if (!is_reporting(session_id)) {
                      if (end_time_s == 0) continue;
                      retention_end_times_[session_id] = get_time() + shard_.get_options().orphan_retention;
                    }
                    record_open(session_id, inode_id, TimePoint::min());
                    orphan_holders_.insert_open(inode_id, session_id);
                  }
                });
    scan_prefix(*transaction, make_key(KeyPrefix::kOpenFileList),
                [&](std::string_view key, std::string_view value) {
                  const auto session_id = take_key_component<SessionId>(key);
                  auto record = decode_record<OpenFileListRecord>(value);
                  if (!is_reporting(session_id))
                    retention_end_times_[session_id] = get_time() + record.remaining_retention;
                  for (const InodeId inode_id : record.inode_ids)
                    record_open(session_id, inode_id, TimePoint::min());
                  stored_open_ids_[session_id] = std::move(record.inode_ids);
                });
  }
  candidate_ids_ = orphan_ids_;
  for (const SessionId session_id : shard_.get_sessions().list_sessions_keeping_files_open()) {
    unreported_session_ids_.insert(session_id);
  }
  for (const auto& [open, state] : stored_opens_.list_opens()) {
    const auto [session_id, inode_id] = open;
    if (!unreported_session_ids_.contains(session_id)) continue;
    record_open(session_id, inode_id, TimePoint::min());
    if (state == OpenState::kWritable)
      shard_.get_leases().get_ranges().add_earlier_writer(
          inode_id, {session_id, shard_.get_sessions().find_active(session_id)->key_id});
  }
  shard_.add_session_end_hook(std::bind_front(&InodeLifetime::retain_orphans, this));
  shard_.get_sessions().set_open_file_predicate([this](SessionId session_id) {
    const auto opens = open_times_.find(session_id);
    return opens != open_times_.end() && !opens->second.empty();
  });
  shard_.get_leases().set_inode_release_hook(
      [this](SessionId session_id, InodeId inode_id, std::optional<TimePoint> last_use_time) {
        shard_.get_file_reads().record_read(inode_id, session_id);
        if (!last_use_time) return;
        const SessionTable::Session* session = shard_.get_sessions().find_active(session_id);
        if (session == nullptr || !session->keeps_files_open)
          return shard_.get_lifecycle().get_uses().record_use(inode_id);
        if (!shard_.get_opens().has_open(inode_id, session_id))
          presumed_opens_.insert_open(inode_id, session_id);
        record_open(session_id, inode_id, *last_use_time);
        shard_.get_leases().get_contents().add_page_lease(inode_id, session_id);
      });
  if (!unreported_session_ids_.empty())
    tasks_.spawn(end_retained_charges(shard_, *this, {orphan_ids_.begin(), orphan_ids_.end()}));
  tasks_.spawn(reclaim_orphans());
  tasks_.spawn(end_retentions());
}

Status InodeLifetime::register_session(RequestContext& context) {
  SessionTable& sessions = shard_.get_sessions();
  RIDGE_ASSIGN(SessionTable::Session * session,
               sessions.activate(context.transaction, context.caller, context.session_id));
  sessions.mark_as_keeping_files_open(context.transaction, *session);
  retention_end_times_.erase(context.session_id);
  const size_t open_count = open_times_[context.session_id].size();
  if (open_count < kMaxOpenFileCount) return {};
  return make_error(ErrorCode::kBusy, "the session has {} open files on shard {}; the limit is {}",
                    open_count, shard_.get_id(), kMaxOpenFileCount);
}

void InodeLifetime::record_open(SessionId session_id, InodeId inode_id, TimePoint open_time) {
  const auto [entry, is_new] = open_times_[session_id].try_emplace(inode_id, open_time);
  entry->second = std::max(entry->second, open_time);
  if (is_new) {
    shard_.get_opens().insert_open(inode_id, session_id);
    shard_.get_leases().get_contents().add_page_lease(inode_id, session_id);
  }
  reported_closes_.erase_open(inode_id, session_id);
}

void InodeLifetime::record_open(RequestContext& context, InodeId inode_id, const OpenOptions& open) {
  record_open(context.session_id, inode_id, get_time());
  presumed_opens_.erase_open(inode_id, context.session_id);
  shard_.get_leases().get_contents().add_page_lease(inode_id, context.session_id);
  // A mount's range lease then needs no log write of its own.
  stored_opens_.store_open(context.transaction, context.session_id, inode_id,
                           (open.access & kWriteAccess) != 0 ? OpenState::kWritable : OpenState::kReadOnly);
  std::optional<uint64_t>& count = shard_.get_sessions().find_active(context.session_id)->close_report_count;
  count = std::max(count.value_or(0), open.close_report_count);
}

void InodeLifetime::record_lease(RequestContext& context, InodeId inode_id) {
  stored_opens_.store_open(context.transaction, context.session_id, inode_id, OpenState::kReadOnly);
}

void InodeLifetime::record_writer(RequestContext& context, InodeId inode_id) {
  stored_opens_.store_open(context.transaction, context.session_id, inode_id, OpenState::kWritable);
}

void InodeLifetime::record_close(const ReportCloseRequest& request) {
  const SessionId session_id = request.header.session_id;
  // A later open may have overtaken the report, also at an earlier leader.
  const std::optional<uint64_t> count = shard_.get_sessions().find_active(session_id)->close_report_count;
  if (count && request.close_report_count > *count &&
      shard_.get_opens().has_open(request.inode_id, session_id))
    reported_closes_.insert_open(request.inode_id, session_id);
  const auto has_closed = [&](SessionId id) {
    return reported_closes_.has_open(request.inode_id, id) || is_expired(id);
  };
  if (!orphan_ids_.contains(request.inode_id) ||
      !std::ranges::all_of(shard_.get_opens().list_sessions(request.inode_id), has_closed))
    return;
  // The file is deleted only after the next keep-alives, but its quota is free now.
  end_orphan_charge(shard_, request.inode_id);
}

OpenState InodeLifetime::get_open_state(SessionId session_id, InodeId inode_id) const {
  const bool is_open =
      shard_.get_opens().has_open(inode_id, session_id) && !reported_closes_.has_open(inode_id, session_id);
  LeaseTable& leases = shard_.get_leases();
  if (!shard_.is_session_alive(session_id) || (!is_open && !leases.has_lease(session_id, {inode_id})))
    return OpenState::kClosed;
  return leases.get_ranges().may_have_lease(inode_id, session_id) &&
                 !RIDGE_IS_BUG_PLANTED("writer-stored-as-reader")
             ? OpenState::kWritable
             : OpenState::kReadOnly;
}

LeaderTimestamp InodeLifetime::handle_report(const Caller& caller, SessionId session_id,
                                             const SessionReport& report) {
  Leadership& leadership = shard_.get_leadership();
  const LeaderTimestamp now{leadership.get_term(), get_time().time_since_epoch()};
  SessionTable::Session* session = shard_.get_sessions().find_active(session_id);
  if ((!report.open_inode_ids.empty() && (session == nullptr || !session->keeps_files_open)) ||
      retention_end_times_.contains(session_id)) {
    const BackgroundTransaction transaction(leadership);
    RequestContext context{*transaction, caller, session_id, WallTime{}};
    // The key is checked below, and a session at its limit must be able to release files.
    std::ignore = register_session(context);
    session = shard_.get_sessions().find_active(session_id);
  }
  if (session == nullptr || session->key_id != caller.key_id) return now;
  shard_.get_sessions().record_contact(*session);
  SessionTable::acknowledge_results(*session, report.acknowledged_sequence);
  if (!session->keeps_files_open) return now;

  const LeaderTimestamp complete_until =
      RIDGE_IS_BUG_PLANTED("report-overtakes-open") ? now : report.complete_until;
  const bool is_of_this_term = complete_until.term == now.term;
  const TimePoint end_time =
      is_of_this_term ? TimePoint(std::min(complete_until.time, now.time)) : TimePoint::min();
  for (size_t index = 0; index < report.open_inode_ids.size(); ++index) {
    const InodeId inode_id = report.open_inode_ids[index];
    if (caller.is_user_key && !shard_.get_opens().has_open(inode_id, session_id) &&
        !has_reference_capability(shard_, caller, report, index))
      continue;
    // Opens under leases are not refused, so a correct client can be somewhat above the limit.
    if (open_times_[session_id].size() >= 2 * kMaxOpenFileCount) continue;
    // The end of a retention or a restore has dropped the open.
    if (!shard_.get_opens().has_open(inode_id, session_id) &&
        open_times_[session_id].size() < kMaxStoredOpenCount)
      stored_opens_.store_open(*BackgroundTransaction(leadership), session_id, inode_id,
                               OpenState::kReadOnly);
    record_open(session_id, inode_id, end_time);
    presumed_opens_.erase_open(inode_id, session_id);
    if (orphan_ids_.contains(inode_id) && !orphan_holders_.has_open(inode_id, session_id)) {
      orphan_holders_.insert_open(inode_id, session_id);
      store_orphan(*BackgroundTransaction(leadership), inode_id);
    }
  }
  for (const InodeId inode_id : report.used_inode_ids) {
    if (shard_.get_opens().has_open(inode_id, session_id) ||
        shard_.get_leases().has_lease(session_id, {inode_id}))
      shard_.get_lifecycle().get_uses().record_use(inode_id);
  }
  // Otherwise a user key could keep every unlinked file, by never completing its report to a new leader.
  if (!is_of_this_term && caller.is_user_key &&
      get_time() - start_time_ > shard_.get_options().orphan_retention)
    release_opens_before(session_id, end_time);
  if (!is_of_this_term) return now;
  release_opens_before(session_id, end_time);
  update_open_files(session_id);
  return now;
}

bool InodeLifetime::are_orphans_charged() const {
  const QuotaTable& table = shard_.get_quotas().get_tracker().get_table();
  return (!table.quotas.empty() || !table.owner_quotas.empty()) &&
         is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version);
}

std::vector<InodeId> InodeLifetime::list_charged_orphans(const Caller& caller, SessionId session_id,
                                                         const SessionReport& report) const {
  std::vector<InodeId> inode_ids;
  if (orphan_ids_.empty() || !are_orphans_charged()) return inode_ids;
  const SessionTable::Session* session = shard_.get_sessions().find_active(session_id);
  if (session == nullptr || session->key_id != caller.key_id) return inode_ids;
  std::ranges::copy_if(report.open_inode_ids, std::back_inserter(inode_ids),
                       [&](InodeId inode_id) { return orphan_holders_.has_open(inode_id, session_id); });
  return inode_ids;
}

void InodeLifetime::release_opens_before(SessionId session_id, TimePoint end_time) {
  OpenTable& opens = shard_.get_opens();
  auto& open_times = open_times_[session_id];
  unreported_session_ids_.erase(session_id);
  std::vector<InodeId> kept_orphan_ids;
  absl::erase_if(open_times, [&](const auto& entry) {
    const auto& [inode_id, open_time] = entry;
    if (open_time >= end_time) return false;
    opens.erase_open(inode_id, session_id);
    // A report has named any use under the lease. A session that ends may not have sent one.
    // The use by an expired session was recorded at its expiry.
    if ((!presumed_opens_.has_open(inode_id, session_id) || end_time == TimePoint::max()) &&
        !is_expired(session_id))
      shard_.get_lifecycle().get_uses().record_use(inode_id);
    presumed_opens_.erase_open(inode_id, session_id);
    shard_.get_leases().get_contents().remove_page_lease(inode_id, session_id);
    // A mapping is read without requests. Only a session that has the file open can have buffered writes.
    if (opens.is_open(inode_id)) shard_.get_file_reads().record_read(inode_id, session_id);
    reported_closes_.erase_open(inode_id, session_id);
    orphan_holders_.erase_open(inode_id, session_id);
    if (!orphan_ids_.contains(inode_id)) return true;
    if (!opens.is_open(inode_id)) candidate_ids_.insert(inode_id);
    if (may_be_open(inode_id) && are_orphans_charged()) kept_orphan_ids.push_back(inode_id);
    return true;
  });
  if (open_times.empty()) open_times_.erase(session_id);
  // Their deletion can wait for a dead client.
  std::ranges::sort(kept_orphan_ids);
  if (!kept_orphan_ids.empty()) tasks_.spawn(end_retained_charges(shard_, *this, std::move(kept_orphan_ids)));
  if (!candidate_ids_.empty()) candidates_changed_.notify_all();
}

void InodeLifetime::store_orphan(Transaction& transaction, InodeId inode_id) {
  OrphanRecord record;
  for (const SessionId session_id : orphan_holders_.list_sessions(inode_id))
    record.holders.push_back({session_id});
  transaction.put(make_orphan_key(inode_id), encode(record));
}

void InodeLifetime::update_open_files(SessionId session_id) {
  const auto stored = stored_open_ids_.find(session_id);
  if (stored == stored_open_ids_.end()) return;
  std::vector<InodeId> inode_ids = stored->second;
  if (std::erase_if(inode_ids, [&](InodeId id) { return !shard_.get_opens().has_open(id, session_id); }) > 0)
    store_open_files(*BackgroundTransaction(shard_.get_leadership()), session_id, std::move(inode_ids));
}

void InodeLifetime::store_open_files(Transaction& transaction, SessionId session_id,
                                     std::vector<InodeId> inode_ids) {
  const std::string key = make_key(KeyPrefix::kOpenFileList, session_id);
  if (inode_ids.empty()) {
    if (stored_open_ids_.erase(session_id) > 0) transaction.erase(key);
    return;
  }
  OpenFileListRecord record{inode_ids};
  if (const auto retention = retention_end_times_.find(session_id); retention != retention_end_times_.end())
    record.remaining_retention = retention->second - get_time();
  transaction.put(key, encode(record));
  stored_open_ids_[session_id] = std::move(inode_ids);
}

void InodeLifetime::retain_orphans(Transaction& transaction, SessionId session_id) {
  absl::btree_set<InodeId> inode_ids;
  absl::btree_set<InodeId> open_orphan_ids;
  for (const auto& [inode_id, open_time] : open_times_[session_id]) {
    if (!reported_closes_.has_open(inode_id, session_id))
      (orphan_ids_.contains(inode_id) ? open_orphan_ids : inode_ids).insert(inode_id);
  }
  release_opens(session_id);
  std::vector<InodeId> retained_ids;
  for (const InodeId inode_id : open_orphan_ids | std::views::take(kMaxRetainedOrphanCount)) {
    // A file that never had a name is an unfinished upload.
    const Result<Inode> inode = shard_.get_inodes().load(transaction, inode_id);
    if (inode && !inode->is_linkable) retained_ids.push_back(inode_id);
  }
  if (!retained_ids.empty()) tasks_.spawn(end_retained_charges(shard_, *this, retained_ids));
  std::ranges::copy(inode_ids | std::views::take(kMaxStoredOpenCount - retained_ids.size()),
                    std::back_inserter(retained_ids));
  std::ranges::sort(retained_ids);
  for (const InodeId inode_id : retained_ids) record_open(session_id, inode_id, get_time());
  if (!retained_ids.empty()) {
    retention_end_times_[session_id] = get_time() + shard_.get_options().orphan_retention;
    retention_added_.notify_all();
  }
  store_open_files(transaction, session_id, std::move(retained_ids));
}

Task<> InodeLifetime::end_retentions() {
  while (true) {
    while (retention_end_times_.empty()) co_await retention_added_.wait();
    co_await sleep_for(shard_.get_options().orphan_retention / kRetentionCheckpointCount);
    for (const auto end_times = retention_end_times_; const auto& [session_id, end_time] : end_times) {
      co_await shard_.get_leadership().wait_for_capacity();
      advance_retention(session_id);
    }
  }
}

void InodeLifetime::advance_retention(SessionId session_id) {
  const auto retention = retention_end_times_.find(session_id);
  if (retention == retention_end_times_.end()) return;
  std::vector<InodeId> inode_ids;
  if (retention->second <= get_time()) {
    release_opens(session_id);
    retention_end_times_.erase(session_id);
  } else {
    for (const auto& [inode_id, open_time] : open_times_[session_id]) inode_ids.push_back(inode_id);
    std::ranges::sort(inode_ids);
  }
  store_open_files(*BackgroundTransaction(shard_.get_leadership()), session_id, std::move(inode_ids));
}

bool InodeLifetime::may_be_open(InodeId inode_id) const {
  return !unreported_session_ids_.empty() || shard_.get_opens().is_open(inode_id);
}

bool InodeLifetime::may_be_open_in_live_session(InodeId inode_id) const {
  return !unreported_session_ids_.empty() || has_known_live_open(inode_id);
}

bool InodeLifetime::has_known_live_open(InodeId inode_id) const {
  return std::ranges::any_of(shard_.get_opens().list_sessions(inode_id),
                             [this](SessionId session_id) { return !is_expired(session_id); });
}

bool InodeLifetime::is_expired(SessionId session_id) const {
  return retention_end_times_.contains(session_id) &&
         shard_.get_sessions().find_active(session_id) == nullptr;
}

void InodeLifetime::confirm_links() {
  may_lack_links_ = false;
  candidates_changed_.notify_all();
}

void InodeLifetime::release_unlinked(Transaction& transaction, Inode& inode) {
  shard_.get_leases().recall_leases({inode.id, LeaseKind::kInode});
  const bool may_have_entry = may_lack_links_ && !inode.directory;
  if (!may_have_entry && (inode.type != FileType::kRegular || !may_be_open(inode.id))) {
    retire_inode(transaction, inode);
    return;
  }
  shard_.get_inodes().store(transaction, inode);
  const SessionId session_id = shard_.get_leases().get_request_session_id();
  if (shard_.get_opens().has_open(inode.id, session_id)) orphan_holders_.insert_open(inode.id, session_id);
  store_orphan(transaction, inode.id);
  orphan_ids_.insert(inode.id);
  if (!shard_.get_opens().is_open(inode.id)) candidate_ids_.insert(inode.id);
}

void InodeLifetime::adopt_orphan(Transaction& transaction, Inode& inode) {
  inode.is_linkable = false;
  inode.former_directory_id = {};
  transaction.erase(make_orphan_key(inode.id));
  orphan_ids_.erase(inode.id);
}

void InodeLifetime::retire_inode(Transaction& transaction, Inode& inode) {
  if (!trash_.retain_inode(transaction, inode)) return erase_inode(transaction, inode);
  file_locks_.erase_locks(transaction, inode.id);
  shard_.get_inodes().store(transaction, inode);
  if (orphan_ids_.erase(inode.id) > 0) transaction.erase(make_orphan_key(inode.id));
}

void InodeLifetime::erase_inode(Transaction& transaction, Inode& inode) {
  if (inode.type == FileType::kRegular) files_.delete_file(transaction, inode);
  if (inode.directory) shard_.get_lifecycle().erase_entry_token(transaction, inode.id);
  erase_xattrs(transaction, inode);
  file_locks_.erase_locks(transaction, inode.id);
  shard_.get_inodes().erase(transaction, inode.id);
  if (orphan_ids_.erase(inode.id) > 0) transaction.erase(make_orphan_key(inode.id));
}

void InodeLifetime::unlink_damaged_inode(Transaction& transaction, InodeId inode_id, const Link& link) {
  const Inode inode = InodeTable::salvage_inode(transaction, inode_id);
  if (shard_.get_inodes().unlink_damaged_inode(transaction, inode_id, link)) return;
  files_.delete_damaged_file(transaction, inode);
  erase_xattrs(transaction, inode);
  file_locks_.erase_locks(transaction, inode_id);
}

Task<> InodeLifetime::reclaim_orphans() {
  for (std::vector<InodeId> locked_ids;; locked_ids.clear()) {
    // It starts by yielding, because the constructor runs before the other parts of the namespace exist.
    co_await yield_now();
    while (candidate_ids_.empty() || !unreported_session_ids_.empty() || may_lack_links_)
      co_await candidates_changed_.wait();
    co_await shard_.get_leadership().wait_for_capacity();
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
  const BackgroundTransaction transaction(shard_.get_leadership());
  Result<Inode> inode = load_unlocked_inode(shard_, *transaction, inode_id);
  if (shard_.get_intent_locks().take_wait_request()) return false;
  if (inode) {
    retire_inode(*transaction, *inode);
  } else {
    report_inconsistency(fmt::format("the unlinked inode {} does not exist", inode_id));
    orphan_ids_.erase(inode_id);
    transaction->erase(make_orphan_key(inode_id));
  }
  return true;
}

}  // namespace ridge
