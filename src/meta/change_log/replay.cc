#include "meta/change_log/replay.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/change_log/layout_replay.h"
#include "meta/change_log/page_history.h"
#include "meta/change_log/permission_replay.h"
#include "meta/namespace/inode_allocator.h"

namespace ridge {
namespace {

constexpr Duration kFirstWarningDelay = 5s;
constexpr Duration kWarningInterval = 30s;
// More than a shard can use after its last page.
constexpr uint64_t kSequenceMargin = uint64_t{1} << 38;
constexpr uint64_t kGrantMargin = uint64_t{1} << 27;
constexpr uint64_t kPageMargin = uint64_t{1} << 36;  // Two years of get_clock_page_number().

// The batches that the shard had not stored before its restore or override may be on no target, and the
// restore of an older backup needs their layouts.
void requeue_batches(Transaction& transaction, ChangeLogState& log) {
  std::vector<std::pair<std::string, ChangeBatch>> batches;
  const std::string prefix = make_key(KeyPrefix::kChangeBatch);
  scan_prefix(transaction, prefix, [&](std::string_view suffix, std::string_view value) {
    batches.emplace_back(make_key(prefix, suffix), decode_record<ChangeBatch>(value));
  });
  for (auto& [key, batch] : batches) {
    transaction.erase(std::move(key));
    batch.changes.clear();
    if (!batch.layout_fragment.empty()) transaction.put(make_key(prefix, log.end_sequence++), encode(batch));
  }
}

class Replay {
 public:
  explicit Replay(FileState& state) : state_(state) {}

  Task<> run() {
    if (state_.changes.is_enabled() || co_await enable_discarded_log()) co_await replay_log();
    co_await wait_for_earlier_commits(state_.leadership);
  }

 private:
  // For an overridden shard without a log: the discarded history may have had the first backup. Returns true
  // if the log has pages to replay. Otherwise it ends the replay.
  Task<bool> enable_discarded_log() {
    bool has_waited = false;
    for (Backoff backoff(100ms, 2s);; co_await backoff.wait()) {
      PageLister lister(connection_, first_blob_id_);
      if (!(co_await lister.list_next_pages()).empty() || lister.get_last_damaged_blob_id() != BlobId{} ||
          lister.get_last_recorded_blob_id() != BlobId{}) {
        const BackgroundTransaction transaction(state_.leadership);
        state_.changes.modify_state(state_.leadership);
        co_return true;
      }
      unread_target_ids_.clear();
      const Status status = check_unread_targets(lister);
      if (status) break;
      has_waited = true;
      report_delay(status.error());
    }
    if (!has_waited || unread_target_ids_.empty()) {
      const ChangeLogState log{.newer_blob_retention = state_.changes.get_state().newer_blob_retention,
                               .is_disabled = true};
      BackgroundTransaction(state_.leadership)->put(make_key(KeyPrefix::kChangeLogState), encode(log));
    } else {
      // The targets that were just declared lost may return with pages, so the log starts, after any page
      // number that they can have.
      last_blob_id_ = get_page_blob_id(shard_id_, get_initial_page_number(state_.leadership.get_term()));
      finish_replay();
    }
    co_return false;
  }

  Task<> replay_log() {
    for (Backoff backoff(100ms, 2s);; co_await backoff.wait()) {
      Status status = co_await find_last_page();
      if (status) status = co_await apply_pages();
      if (status) status = co_await report_targets(true);
      if (status) break;
      report_delay(status.error());
    }
    co_await permissions_.restrict_inodes();
    finish_replay();
  }

  void report_delay(const Error& cause) {
    if (get_time() < warning_time_) return;
    warning_time_ = get_time() + kWarningInterval;
    spdlog::warn("shard {} cannot finish its restore yet: {}", shard_id_, cause.message);
  }

  // Makes the map have every target that the last page counts. With `is_finished`, it also gets the keys that
  // were revoked after the backup.
  Task<Status> report_targets(bool is_finished) {
    const ReportRestoredTargetsRequest request{shard_id_, last_page_.target_count,
                                               last_page_.evacuated_target_ids, is_finished};
    RIDGE_CO_ASSIGN(const MapEpochReply reply, co_await connection_.call_shard(kRootShard, request));
    co_return co_await connection_.require_map_epoch(reply.epoch);
  }

  // A page can have one copy only, so every announced target counts. The failure delay proves nothing.
  Status check_unread_targets(const PageLister& lister) {
    const ClusterMap& map = state_.shard.get_map();
    std::vector<TargetId> awaited_ids;
    for (const TargetId target_id : lister.get_unread_target_ids()) {
      const bool is_announced = std::ranges::count(last_page_.evacuated_target_ids, target_id) == 0;
      if (is_announced) unread_target_ids_.insert(target_id);
      if ((is_announced || has_gap_) && !map.find_target(target_id)->is_declared_lost)
        awaited_ids.push_back(target_id);
    }
    if (RIDGE_IS_BUG_PLANTED("restore-ignores-late-targets") && awaited_ids.size() < kChangeLogCopyCount) {
      unread_target_ids_.clear();
      return {};
    }
    if (awaited_ids.empty()) return {};
    return make_error(
        ErrorCode::kUnreachable,
        "its change log may continue on {}; start them, or run 'ridge server fail NODE --target ID' "
        "with '--config node.toml' for each one that is lost",
        describe_targets(map, awaited_ids));
  }

  Task<Status> find_last_page() {
    const size_t target_count = state_.shard.get_map().targets.size();
    has_gap_ = false;
    unread_target_ids_.clear();
    PageLister lister(connection_, last_blob_id_);
    std::optional<StoredPage> last_page;
    for (auto pages = co_await lister.list_next_pages(); !pages.empty();
         pages = co_await lister.list_next_pages())
      last_page = std::move(pages.back());
    if (last_page) {
      RIDGE_CO_ASSIGN(last_page_, co_await read_page(connection_, *last_page));
      last_blob_id_ = last_page->blob.blob_id;
    }
    has_damaged_tail_ = lister.get_last_damaged_blob_id() > last_blob_id_;
    if (!RIDGE_IS_BUG_PLANTED("restore-ignores-log-positions"))
      last_recorded_blob_id_ = std::max(last_recorded_blob_id_, lister.get_last_recorded_blob_id());
    if (last_page_.target_count <= target_count) co_return check_unread_targets(lister);
    RIDGE_CO_TRY(co_await report_targets(false));
    co_return make_error(ErrorCode::kBusy, "targets were added after the backup");
  }

  Task<Status> apply_pages() {
    page_status_ = {};
    history_ = {};
    PageLister history_lister(connection_, first_blob_id_);
    co_await visit_pages(connection_, history_lister, std::bind_front(&Replay::add_to_history, this));
    RIDGE_CO_TRY(page_status_);
    history_.finish();

    PageLister lister(connection_, first_blob_id_);
    next_sequence_ = unapplied_sequence_ = backup_sequence_;
    previous_page_sequence_ = backup_sequence_;
    follows_rollback_ = false;
    fragments_.reset();
    co_await visit_pages(connection_, lister, std::bind_front(&Replay::apply_page, this));
    RIDGE_CO_TRY(page_status_);
    co_return check_unread_targets(lister);
  }

  Task<> add_to_history(const StoredPage& stored_page, Result<ChangeLogPage> page) {
    if (page)
      history_.add_page(stored_page, *page);
    else
      page_status_ = page.error();
    co_return;
  }

  Task<> apply_page(const StoredPage& stored_page, Result<ChangeLogPage> page) {
    if (!page) page_status_ = page.error();
    if (stored_page.blob.blob_id > last_blob_id_)
      page_status_ = make_error(ErrorCode::kBusy, "a later page has appeared");
    if (!page_status_ || !history_.trim_page(stored_page, *page)) co_return;
    has_gap_ |= (page->follows_restore ? page->restored_end_sequence : page->first_sequence) > next_sequence_;
    // A page without batches also ends a restore's skip of sequence numbers.
    if (page->first_sequence > next_sequence_) fragments_.reset();
    next_sequence_ = std::max(next_sequence_, page->first_sequence);
    if (page->follows_restore) follows_rollback_ = false;
    // The shard went back to before the backup, so these batches only share their numbers with the earlier
    // ones. The blobs are where the later history has put them.
    if (page->first_sequence < std::exchange(previous_page_sequence_, page->first_sequence)) {
      unapplied_sequence_ = page->first_sequence;
      follows_rollback_ = true;
      fragments_.reset();
    }
    uint64_t sequence = page->first_sequence;
    for (const ChangeBatch& batch : page->batches) {
      // A new leader writes the batches again that its predecessor had not erased.
      if (sequence++ < unapplied_sequence_) continue;
      unapplied_sequence_ = sequence;
      next_sequence_ = std::max(next_sequence_, sequence);
      permissions_.add_changes(batch.changes);
      if (batch.fragment_index == 0) fragments_.emplace();
      if (!fragments_) continue;
      *fragments_ += batch.layout_fragment;
      if (batch.has_next_fragment) continue;
      auto list = decode_record<LayoutChangeList>(*fragments_);
      for (LayoutChange& change : list.changes) {
        co_await state_.leadership.wait_for_capacity();
        co_await replay_layout_change(state_, std::move(change), follows_rollback_);
      }
    }
    co_await yield_now();
  }

  // Raises the counters past those of the last page, which may be from after an earlier restore.
  void finish_replay() {
    const BackgroundTransaction transaction(state_.leadership);
    ChangeLogState& log = state_.changes.modify_state(state_.leadership);
    log.needs_replay = false;
    log.has_lost_tail = last_page_.is_unsealed || has_damaged_tail_;
    log.missing_page_blob_id = last_recorded_blob_id_ > last_blob_id_ ? last_recorded_blob_id_ : BlobId{};
    last_blob_id_ = std::max(last_blob_id_, last_recorded_blob_id_);
    log.unread_target_ids.assign(unread_target_ids_.begin(), unread_target_ids_.end());
    log.restored_end_sequence = next_sequence_;
    log.backed_up_sequence = log.first_sequence = log.end_sequence =
        std::max(log.end_sequence, next_sequence_ + kSequenceMargin);
    requeue_batches(*transaction, log);
    const uint64_t clock_page_number = get_clock_page_number();
    log.next_page_number += to_integer(last_blob_id_) - to_integer(first_blob_id_);
    // The random term separates two restores that have read the same pages.
    log.next_page_number = std::max(log.next_page_number, clock_page_number + log.page_number_offset) +
                           kPageMargin + get_runtime().get_random()() % kPageMargin;
    log.page_number_offset = log.next_page_number - clock_page_number;
    log.evacuated_target_ids.clear();
    log.unannounced_target_ids = last_page_.evacuated_target_ids;
    log.announced_target_count = std::max(log.announced_target_count, last_page_.target_count);

    uint64_t& grant_sequence = state_.totals.modify().last_grant_sequence;
    grant_sequence = std::max(grant_sequence, last_page_.last_grant_sequence + kGrantMargin);
    state_.totals.modify().restored_grant_sequence = grant_sequence;
    const std::string header_key = make_key(KeyPrefix::kShardHeader);
    if (auto header = load_record<ShardHeader>(*transaction, header_key)) {
      header->next_run_sequence =
          std::max(header->next_run_sequence, last_page_.next_inode_sequence + kSequenceMargin);
      transaction->put(header_key, encode(*header));
    }
    state_.map_tracker.recheck_all_targets(*transaction);
  }

  FileState& state_;
  ClusterConnection& connection_ = state_.connection;
  const ShardId shard_id_ = state_.shard.get_id();
  const uint64_t backup_sequence_ = state_.changes.get_state().restored_end_sequence;
  const BlobId first_blob_id_ = get_page_blob_id(shard_id_, state_.changes.get_state().next_page_number);

  TimePoint warning_time_ = get_time() + kFirstWarningDelay;
  BlobId last_blob_id_ = first_blob_id_;
  BlobId last_recorded_blob_id_{};
  ChangeLogPage last_page_{.evacuated_target_ids = state_.changes.get_state().evacuated_target_ids};
  absl::btree_set<TargetId> unread_target_ids_;
  bool has_damaged_tail_ = false;
  bool has_gap_ = false;  // Batches before the last page are on none of the targets that this attempt read.

  PermissionReplay permissions_{state_.shard};
  PageHistory history_;
  Status page_status_;
  uint64_t next_sequence_ = 0;
  uint64_t unapplied_sequence_ = 0;  // Below `next_sequence_` only after the shard went back in time.
  uint64_t previous_page_sequence_ = 0;
  bool follows_rollback_ = false;         // The versions of the present page repeat those of earlier ones.
  std::optional<std::string> fragments_;  // Empty if the first fragment is missing.
};

}  // namespace

Task<> replay_change_log(FileState& state) { co_await Replay(state).run(); }

}  // namespace ridge
