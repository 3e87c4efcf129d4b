#include "meta/change_log/change_logger.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "meta/change_log/page_store.h"
#include "meta/intent_locks.h"
#include "meta/namespace/inode_allocator.h"
#include "protocol/deletion_fence.h"

namespace ridge {
namespace {

// Pages that are not full are written at once, until they exceed this rate by kMaxBurstPageCount.
constexpr Duration kMeanPageInterval = 1s;
constexpr int kMaxBurstPageCount = 32;
// A shard is busy above that rate, or if more replies than this wait for one page.
constexpr uint32_t kMaxIdleReplyCount = 4;
constexpr Duration kSealDelay = 500ms;
// No further mutation is admitted once a reply has waited this long for a page.
constexpr Duration kAdmissionTimeout = 2s;
// Beyond this many pages, or after kCopyRetryTimeout, a repair adds the missing copies.
constexpr size_t kMaxIncompletePageCount = 16;
constexpr Duration kCopyRetryTimeout = 10s;
constexpr Duration kMaxCopyRetryDelay = 1s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kSealTimeout = 3s;
constexpr Duration kPositionReportInterval = 250ms;
constexpr Duration kPositionReportTimeout = 1s;
constexpr int kRetentionPeriodCount = 30;
constexpr Duration kMaxRetentionStep = 10min;

std::vector<TargetId> merge_target_ids(std::span<const TargetId> first_ids,
                                       std::span<const TargetId> second_ids) {
  std::vector<TargetId> target_ids;
  std::ranges::set_union(first_ids, second_ids, std::back_inserter(target_ids));
  return target_ids;
}

// It changes whenever a target may have lost blobs.
uint64_t sum_reconcile_sequences(const ClusterMap& map) {
  uint64_t sum = 0;
  for (const TargetInfo& target : map.targets) sum += target.reconcile_sequence;
  return sum;
}

// A repair cannot count the copies on targets that are down, and so adds too many. The lowest target ids
// stay, so that two leaders with different listings cannot delete each other's remaining copies.
Task<> delete_surplus_copies(ClusterConnection& connection, StoredPage page) {
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  std::ranges::sort(page.target_ids);
  absl::btree_set<DomainId> kept_domain_ids;
  for (const TargetId target_id : page.target_ids) {
    const TargetInfo& target = *map->find_target(target_id);
    if (!is_target_usable(target)) continue;
    if (kept_domain_ids.size() < kChangeLogCopyCount) {
      kept_domain_ids.insert(target.domain_id);
      continue;
    }
    RIDGE_RECORD_BRANCH("surplus copy of a change log page deleted");
    // After a failure, the next repair finds the copy again.
    std::ignore = co_await connection.call_target(
        target_id, DeleteBlobsRequest{std::vector(1, page.blob.blob_id), get_deletion_epoch(map->epoch)});
  }
}

// One page that cannot be repaired does not stop the repair of the others. The pages from `last_blob_id` on
// keep all copies, because a restore looks for the last one only on its anchors.
Task<Status> complete_pages(ClusterConnection& connection, PageLister& lister, BlobId last_blob_id) {
  Status result;
  for (auto pages = co_await lister.list_next_pages(); !pages.empty();
       pages = co_await lister.list_next_pages()) {
    for (StoredPage& page : pages) {
      if (page.blob.blob_id < last_blob_id) co_await delete_surplus_copies(connection, page);
      if (count_missing_copies(*connection.get_map(), page) == 0) continue;
      RIDGE_RECORD_BRANCH("change log page repaired");
      Result<ByteChain> data = co_await read_page_bytes(connection, page);
      if (!data) {
        result = data.error();
        continue;
      }
      const Status status = co_await store_page_copies(connection, page, std::move(*data));
      if (!status) result = status;
    }
  }
  co_return result;
}

}  // namespace

bool has_pages_to_repair(const ChangeQueue& queue, const ClusterMap& map) {
  return queue.is_enabled() &&
         (queue.get_state().checked_reconcile_sum != sum_reconcile_sequences(map) ||
          !std::ranges::includes(queue.get_state().evacuated_target_ids, list_targets_to_evacuate(map)));
}

ChangeLogger::ChangeLogger(FileState& state) : state_(state), queue_(state.changes) {
  // Format version 1 stored the end of the retention after a restore as a wall-clock time.
  if (const WallTime expiry_time = state_.totals.get().restored_blob_expiry_time; expiry_time != WallTime()) {
    const BackgroundTransaction transaction(state_.leadership);
    queue_.modify_state(state_.leadership).newer_blob_retention =
        std::max(expiry_time - get_runtime().get_wall_time(), Duration{});
    state_.totals.modify().restored_blob_expiry_time = {};
  }
  if (queue_.is_enabled())
    start_logging();
  else if (log_.newer_blob_retention > 0s)
    tasks_.spawn(count_retention_time_without_log());
}

void ChangeLogger::add_handlers(RpcService& service) {
  service.add_handler(this, &ChangeLogger::begin_cut);
  service.add_handler(this, &ChangeLogger::end_cut);
  service.add_handler(this, &ChangeLogger::seal_log);
}

void ChangeLogger::start_logging() {
  state_.shard.get_inodes().add_change_observer(std::bind_front(&ChangeLogger::record_change, this));
  state_.shard.set_acknowledgement_gate(*this);
  tasks_.spawn(write_pages());
  tasks_.spawn(report_positions());
  tasks_.spawn(repair_pages());
  tasks_.spawn(follow_map());
  tasks_.spawn(count_retention_time());
}

Task<Result<BeginBackupCutRequest::Reply>> ChangeLogger::begin_cut(const Identity& /*caller*/,
                                                                   BeginBackupCutRequest /*request*/) {
  if (!queue_.is_enabled()) start_logging();
  state_.leadership.begin_transaction();
  ChangeLogState& log = queue_.modify_state(state_.leadership);
  log.backed_up_sequence = UINT64_MAX;
  if (log.next_page_number == 0) log.next_page_number = get_initial_page_number(state_.leadership.get_term());
  const uint64_t backup_number = ++log.backup_count;
  co_await state_.leadership.commit_transaction();
  co_return BeginBackupCutRequest::Reply{backup_number};
}

Task<Result<EmptyReply>> ChangeLogger::end_cut(const Identity& /*caller*/, EndBackupCutRequest request) {
  state_.leadership.begin_transaction();
  const bool is_last_backup = request.backup_number == log_.backup_count;
  if (is_last_backup)
    queue_.modify_state(state_.leadership).backed_up_sequence = queue_.get_content_sequence();
  co_await state_.leadership.commit_transaction();
  if (!is_last_backup) co_return make_error(ErrorCode::kConflict, "another backup has started");
  // A reader that finds no page after the backup cannot tell whether the log is sealed.
  co_await flush_log();
  co_return EmptyReply{};
}

Task<Result<SealChangeLogRequest::Reply>> ChangeLogger::seal_log(const Identity& /*caller*/,
                                                                 SealChangeLogRequest /*request*/) {
  co_await wait_for_earlier_commits(state_.leadership);
  const uint64_t end_sequence = log_.end_sequence;
  if (log_.first_sequence < end_sequence || log_.follows_restore) co_await flush_log();
  co_return SealChangeLogRequest::Reply{end_sequence};
}

Task<> ChangeLogger::flush_log() {
  const uint64_t page_number = log_.next_page_number;
  for (const TimePoint deadline = get_time() + kSealTimeout; flushed_page_number_ < page_number;) {
    is_seal_requested_ = true;
    queue_.get_work_condition().notify_all();
    retry_needed_.notify_all();
    if (!co_await page_stored_.wait_until(deadline)) break;
  }
}

void ChangeLogger::record_change(InodeId inode_id, const Inode* inode) {
  // Neither a copy of another shard's directory nor a file that has never had a name is a change.
  if (get_shard_id(inode_id) != state_.shard.get_id() || (inode != nullptr && inode->is_linkable)) return;
  if (inode != nullptr && inode->directory && RIDGE_IS_BUG_PLANTED("directory-chmod-not-logged") &&
      inode->mode == S_IRWXU)
    return;
  queue_.add_inode_change(inode != nullptr ? make_inode_change(*inode) : InodeChange{inode_id});
}

Status ChangeLogger::check_admission() const {
  if (!should_hold_replies_) return {};
  Status status;
  if (hold_start_time_ && get_time() > *hold_start_time_ + kAdmissionTimeout)
    status = write_status_ ? make_error(ErrorCode::kBusy, "no storage server answers") : write_status_;
  if (const auto anchor_ids = list_anchor_targets(state_.shard.get_map(), log_); !anchor_ids)
    status = anchor_ids.error();
  if (status || RIDGE_IS_BUG_PLANTED("acknowledge-during-log-outage")) return {};
  return make_error(ErrorCode::kBusy, "shard {} accepts no change until it can write its change log: {}",
                    state_.shard.get_id(), status.error().message);
}

Task<> ChangeLogger::wait_before_acknowledgement() {
  last_mutation_time_ = get_time();
  if (RIDGE_IS_BUG_PLANTED("acknowledge-behind-sealed-log")) co_return;
  const uint64_t end_sequence = log_.end_sequence;
  if (log_.first_sequence < end_sequence) ++held_reply_count_;
  while (should_hold_replies_ && log_.first_sequence < end_sequence) co_await wait_for_next_page();
}

Task<> ChangeLogger::wait_before_vote() {
  last_mutation_time_ = get_time();
  while (has_prepared_changes() && !log_.is_unsealed) co_await wait_for_next_page();
}

Task<> ChangeLogger::wait_for_next_page() {
  if (!hold_start_time_) hold_start_time_ = get_time();
  queue_.get_work_condition().notify_all();
  retry_needed_.notify_all();
  co_await page_stored_.wait();
}

bool ChangeLogger::has_prepared_changes() const {
  return state_.shard.get_intent_locks().has_inode_locks() &&
         !RIDGE_IS_BUG_PLANTED("seal-with-prepared-changes");
}

TimePoint ChangeLogger::get_next_page_time() const {
  const bool has_batches = log_.first_sequence < log_.end_sequence;
  // The last condition seals the log as soon as a prepared transaction has been applied.
  if (is_seal_requested_ || log_.follows_restore || hold_start_time_ ||
      (has_batches && should_hold_replies_ && log_.is_unsealed))
    return TimePoint::min();
  const TimePoint seal_time =
      is_sealed_ || has_prepared_changes() ? TimePoint::max() : last_mutation_time_ + kSealDelay;
  if (has_batches || log_.announced_target_count < state_.shard.get_map().targets.size())
    return std::min(rate_limit_time_, seal_time);
  return seal_time;
}

Task<> ChangeLogger::write_pages() {
  co_await yield_now();
  for (Duration retry_delay = kMinRetryDelay;;) {
    while (get_time() < get_next_page_time()) {
      // Nothing notifies the abort of a prepared transaction.
      const TimePoint poll_time = is_sealed_ ? TimePoint::max() : get_time() + kSealDelay;
      co_await queue_.get_work_condition().wait_until(std::min(get_next_page_time(), poll_time));
    }
    const uint64_t epoch = state_.shard.get_map().epoch;
    const Status status = co_await write_page();
    if (!status && (log_.is_unsealed || RIDGE_IS_BUG_PLANTED("acknowledge-during-log-outage")))
      should_hold_replies_ = false;
    if (status || !should_hold_replies_) {
      hold_start_time_.reset();
      page_stored_.notify_all();
    }
    retry_delay = status ? kMinRetryDelay : std::min(2 * retry_delay, kMaxRetryDelay);
    if (status) continue;
    spdlog::warn("shard {} cannot write its change log: {}", state_.shard.get_id(), status.error().message);
    const TimePoint min_retry_time = get_time() + kMinRetryDelay;
    if (epoch == state_.shard.get_map().epoch)
      co_await retry_needed_.wait_for(get_random_duration(retry_delay / 2, retry_delay));
    co_await sleep_until(min_retry_time);
  }
}

ChangeLogPage ChangeLogger::make_page(Transaction& transaction, std::span<const TargetId> anchor_ids) {
  ChangeLogPage page = queue_.read_page(transaction);
  page.target_count =
      std::max(static_cast<uint32_t>(state_.shard.get_map().targets.size()), log_.announced_target_count);
  std::erase_if(page.evacuated_target_ids,
                [&](TargetId target_id) { return std::ranges::binary_search(anchor_ids, target_id); });
  page.write_time = get_runtime().get_wall_time();
  page.last_grant_sequence = state_.totals.get().last_grant_sequence;
  if (const auto header = load_record<ShardHeader>(transaction, make_key(KeyPrefix::kShardHeader)))
    page.next_inode_sequence = header->next_run_sequence;
  return page;
}

Task<Status> ChangeLogger::write_page() {
  const Semaphore::Permit permit = co_await page_mutex_.acquire();
  RIDGE_CO_ASSIGN(std::vector<TargetId> anchor_ids, list_anchor_targets(state_.shard.get_map(), log_));
  ChangeLogPage page = make_page(state_.leadership.begin_transaction(), anchor_ids);
  // Files must be deletable on full targets, so one page without batches unseals the log from their reserve.
  // The log is sealed again only after an ordinary page was stored, which bounds the use of that reserve.
  const bool is_marker =
      !log_.is_unsealed && hold_start_time_ &&
      (write_status_.has_error_code(ErrorCode::kNoSpace) || write_status_.has_error_code(ErrorCode::kBusy));
  if (is_marker) page.batches.clear();
  const bool is_partial = page.first_sequence + page.batches.size() < log_.end_sequence;
  const bool is_busy =
      !is_seal_requested_ && get_time() < last_mutation_time_ + kSealDelay &&
      (!should_hold_replies_ || held_reply_count_ > kMaxIdleReplyCount || get_time() < rate_limit_time_);
  const bool should_release_replies = is_busy || is_partial || is_marker || (log_.is_unsealed && !may_seal_);
  // An unflushed change behind an unsealed page may be that of a prepared transaction.
  page.is_unsealed = should_release_replies || has_prepared_changes() ||
                     (log_.is_unsealed && queue_.has_unflushed_inode_changes());
  should_hold_replies_ |= !should_release_replies;
  is_sealed_ = false;
  if (!is_partial) {
    is_seal_requested_ = false;
    held_reply_count_ = 0;
    rate_limit_time_ =
        std::clamp(rate_limit_time_, get_time() - kMaxBurstPageCount * kMeanPageInterval, get_time()) +
        kMeanPageInterval;
  }

  // A reader may find this page even if its puts fail, so later pages must keep its promises.
  ChangeLogState& log = queue_.modify_state(state_.leadership);
  log.is_unsealed &= page.is_unsealed;
  log.unannounced_target_ids = merge_target_ids(log.unannounced_target_ids, page.evacuated_target_ids);
  log.next_page_number = std::max(log.next_page_number, get_clock_page_number() + log.page_number_offset);
  const BlobId blob_id = get_page_blob_id(state_.shard.get_id(), log.next_page_number++);
  co_await state_.leadership.commit_transaction();

  const ByteChain data = Bytes::take_string(encode(page));
  StoredPage stored_page{.blob = {blob_id, static_cast<uint32_t>(data.size()), compute_checksum(data)},
                         .may_use_reserve = is_marker};
  write_status_ = co_await store_page_copies(state_.connection, stored_page, data, std::move(anchor_ids));
  may_seal_ = write_status_ && !is_marker;
  RIDGE_CO_TRY(write_status_);
  if (is_marker) RIDGE_RECORD_BRANCH("change log unsealed on full targets");
  retained_pages_.retain_page(stored_page, data);
  last_page_ = stored_page;
  report_needed_.notify_all();
  copy_tasks_.spawn(add_page_copies(std::move(stored_page), data));
  queue_.erase_page(state_.leadership, *BackgroundTransaction(state_.leadership), page);
  should_hold_replies_ = !should_release_replies;
  is_sealed_ = !page.is_unsealed;
  if (!is_partial) flushed_page_number_ = log_.next_page_number - 1;
  // This page had to announce its draining anchors, and the next one need not.
  is_seal_requested_ |= page.evacuated_target_ids != log_.evacuated_target_ids &&
                        std::ranges::any_of(state_.shard.get_map().targets, is_target_writable);
  co_return {};
}

Task<> ChangeLogger::add_page_copies(StoredPage page, ByteChain data) {
  const auto is_complete = [&] { return count_missing_copies(state_.shard.get_map(), page) == 0; };
  // These retries use `data`, so unlike a repair they succeed although the stored copies are lost.
  const TimePoint deadline = get_time() + kCopyRetryTimeout;
  for (Backoff backoff(kMinRetryDelay, kMaxCopyRetryDelay); copy_tasks_.size() <= kMaxIncompletePageCount;
       co_await backoff.wait()) {
    std::ignore = co_await store_page_copies(state_.connection, page, data);
    retained_pages_.release_page(page);
    if (is_complete() || get_time() >= deadline) break;
  }
  if (is_complete()) co_return;
  is_page_check_due_ = true;
  repair_needed_.notify_all();
}

// Sends the id of the last page to the other targets, so that a restore notices the loss of all its copies.
Task<> ChangeLogger::report_positions() {
  while (true) {
    std::vector<TargetId> target_ids;
    const absl::btree_set<TargetId> informed_ids(last_page_.target_ids.begin(), last_page_.target_ids.end());
    for (const TargetInfo& target : state_.shard.get_map().targets) {
      if (target.state == TargetState::kUp && !informed_ids.contains(target.id))
        target_ids.push_back(target.id);
    }
    const RecordLogPositionRequest request{last_page_.blob.blob_id};
    if (target_ids.empty() || request.page_blob_id == BlobId{}) {
      co_await report_needed_.wait();
      continue;
    }
    const TargetId target_id = target_ids[get_runtime().get_random()() % target_ids.size()];
    const auto reply =
        co_await state_.connection.call_target(target_id, request, {.timeout = kPositionReportTimeout});
    if (reply && request.page_blob_id == last_page_.blob.blob_id) last_page_.target_ids.push_back(target_id);
    co_await sleep_for(kPositionReportInterval);
  }
}

Task<> ChangeLogger::follow_map() {
  while (true) {
    const uint32_t old_copy_count = count_missing_copies(state_.shard.get_map(), {});
    co_await state_.connection.wait_for_map_change(state_.shard.get_map().epoch);
    // The pages that were written with fewer writable failure domains lack copies.
    is_page_check_due_ |= count_missing_copies(state_.shard.get_map(), {}) > old_copy_count;
    queue_.get_work_condition().notify_all();
    retry_needed_.notify_all();
    repair_needed_.notify_all();
    report_needed_.notify_all();
    const auto is_usable = [&](TargetId target_id) {
      const TargetInfo* target = state_.shard.get_map().find_target(target_id);
      return target != nullptr && is_target_usable(*target);
    };
    if (std::ranges::none_of(log_.evacuated_target_ids, is_usable)) continue;
    const BackgroundTransaction transaction(state_.leadership);
    std::erase_if(queue_.modify_state(state_.leadership).evacuated_target_ids, is_usable);
    is_seal_requested_ = true;
  }
}

Task<> ChangeLogger::repair_pages() {
  co_await yield_now();
  while (true) {
    while (!std::exchange(is_page_check_due_, false) && !has_pages_to_repair(queue_, state_.shard.get_map()))
      co_await repair_needed_.wait();
    for (Backoff backoff(1s, 10s);; co_await backoff.wait()) {
      const Status status = co_await restore_missing_copies(list_targets_to_evacuate(state_.shard.get_map()));
      if (status) break;
      spdlog::warn("shard {} cannot repair its change log: {}", state_.shard.get_id(),
                   status.error().message);
    }
  }
}

Task<Status> ChangeLogger::restore_missing_copies(std::vector<TargetId> evacuated_target_ids) {
  // The page that is being written may still go to those targets.
  (void)co_await page_mutex_.acquire();
  const uint64_t reconcile_sum = sum_reconcile_sequences(state_.shard.get_map());
  const BlobId first_blob_id = get_page_blob_id(state_.shard.get_id(), log_.first_page_number);
  const Status retained_status = co_await retained_pages_.store_pages(first_blob_id);
  PageLister lister(state_.connection, first_blob_id);
  Status status = co_await complete_pages(state_.connection, lister, last_page_.blob.blob_id);
  if (status) status = retained_status;
  // On full targets the attempts continue, but no wait depends on them.
  if ((status || status.has_error_code(ErrorCode::kNoSpace)) && log_.checked_reconcile_sum != reconcile_sum) {
    const BackgroundTransaction transaction(state_.leadership);
    queue_.modify_state(state_.leadership).checked_reconcile_sum = reconcile_sum;
  }
  RIDGE_CO_TRY(status);
  std::erase_if(evacuated_target_ids, [&](TargetId target_id) {
    return is_target_usable(*state_.shard.get_map().find_target(target_id));
  });
  for (const TargetId target_id : evacuated_target_ids) {
    if (lister.get_unread_target_ids().contains(target_id) &&
        state_.shard.get_map().find_target(target_id)->state != TargetState::kFailed)
      co_return make_error(ErrorCode::kUnreachable, "the draining target {} cannot be listed", target_id);
  }
  const BackgroundTransaction transaction(state_.leadership);
  std::vector<TargetId> all_ids = merge_target_ids(log_.evacuated_target_ids, evacuated_target_ids);
  if (all_ids == log_.evacuated_target_ids) co_return {};
  queue_.modify_state(state_.leadership).evacuated_target_ids = std::move(all_ids);
  is_seal_requested_ = true;
  queue_.get_work_condition().notify_all();
  co_return {};
}

// Ends when count_retention_time() takes over.
Task<> ChangeLogger::count_retention_time_without_log() {
  while (log_.newer_blob_retention > 0s) {
    co_await sleep_for(kMaxRetentionStep);
    if (queue_.is_enabled()) co_return;
    const BackgroundTransaction transaction(state_.leadership);
    queue_.reduce_blob_retention(state_.leadership, kMaxRetentionStep);
  }
}

// It adds up the time for which leaders have run, so no wall clock can make anything expire.
Task<> ChangeLogger::count_retention_time() {
  const Duration period = state_.options.change_log_retention / kRetentionPeriodCount;
  while (true) {
    Duration step = std::min(kMaxRetentionStep, period);
    if (log_.newer_blob_retention > 0s) step = std::min(step, log_.newer_blob_retention);
    co_await sleep_for(step);
    const BackgroundTransaction transaction(state_.leadership);
    queue_.reduce_blob_retention(state_.leadership, step);
    ChangeLogState& log = queue_.modify_state(state_.leadership);
    log.period_age += step;
    if (log.period_age < period) continue;
    log.period_age = {};
    log.period_end_page_numbers.push_back(log.next_page_number);
    if (log.period_end_page_numbers.size() > kRetentionPeriodCount) {
      // The last page stays, because it shows a reader that the earlier ones are missing.
      log.first_page_number = std::max<uint64_t>(log.period_end_page_numbers.front(), 1) - 1;
      log.period_end_page_numbers.erase(log.period_end_page_numbers.begin());
    }
    // This replaces the copies that scrubs have found damaged.
    is_page_check_due_ = true;
    repair_needed_.notify_all();
  }
}

}  // namespace ridge
