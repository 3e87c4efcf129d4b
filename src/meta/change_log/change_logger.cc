#include "meta/change_log/change_logger.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "meta/change_log/page_store.h"
#include "meta/namespace/inode_allocator.h"

namespace ridge {
namespace {

// Pages that are not full are written at once, until they exceed this rate by kMaxBurstPageCount.
constexpr Duration kMeanPageInterval = 1s;
constexpr int kMaxBurstPageCount = 32;
// A shard is busy above that rate, or if more replies than this wait for one page.
constexpr uint32_t kMaxIdleReplyCount = 4;
constexpr Duration kSealDelay = 500ms;
// An outage of the targets must not stop the namespace.
constexpr Duration kMaxReplyDelay = 800ms;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kSealTimeout = 3s;
constexpr int kRetentionPeriodCount = 30;
constexpr Duration kMaxRetentionStep = 10min;

}  // namespace

bool has_pages_to_evacuate(const ChangeQueue& queue, const ClusterMap& map) {
  return queue.is_enabled() &&
         !std::ranges::includes(queue.get_state().evacuated_target_ids, list_targets_to_evacuate(map));
}

ChangeLogger::ChangeLogger(FileState& state) : state_(state), queue_(state.changes) {
  // Format version 1 stored the end of the retention after a restore as a wall-clock time.
  if (const WallTime expiry_time = state_.totals.get().restored_blob_expiry_time; expiry_time != WallTime()) {
    const BackgroundTransaction transaction(state_.leadership);
    queue_.modify_state(state_.leadership).newer_blob_retention =
        std::max(expiry_time - get_runtime().get_wall_time(), Duration{});
    state_.totals.modify().restored_blob_expiry_time = {};
  }
  if (queue_.is_enabled()) start_logging();
}

void ChangeLogger::add_handlers(RpcService& service) {
  service.add_handler(this, &ChangeLogger::begin_cut);
  service.add_handler(this, &ChangeLogger::end_cut);
  service.add_handler(this, &ChangeLogger::seal_log);
}

void ChangeLogger::start_logging() {
  state_.shard.get_inodes().set_change_observer(std::bind_front(&ChangeLogger::record_change, this));
  state_.shard.set_acknowledgement_hook(std::bind_front(&ChangeLogger::wait_before_acknowledgement, this));
  tasks_.spawn(write_pages());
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
  log.next_page_number = std::max<uint64_t>(log.next_page_number, 1);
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
  // A reader that finds no page after the backup takes the log to be sealed.
  RIDGE_CO_TRY(co_await seal_log({}, {}));
  co_return EmptyReply{};
}

Task<Result<SealChangeLogRequest::Reply>> ChangeLogger::seal_log(const Identity& /*caller*/,
                                                                 SealChangeLogRequest /*request*/) {
  co_await wait_for_earlier_commits(state_.leadership);
  const uint64_t end_sequence = log_.end_sequence;
  for (const TimePoint deadline = get_time() + kSealTimeout; sealed_end_sequence_ < end_sequence;) {
    is_seal_requested_ = true;
    queue_.get_work_condition().notify_all();
    if (!co_await page_stored_.wait_until(deadline)) break;
  }
  co_return SealChangeLogRequest::Reply{end_sequence};
}

void ChangeLogger::record_change(InodeId inode_id, const Inode* inode) {
  // Neither a copy of another shard's directory nor a file that has never had a name is a change.
  if (get_shard_id(inode_id) != state_.shard.get_id() || (inode != nullptr && inode->is_linkable)) return;
  if (inode != nullptr && !inode->links.empty())
    queue_.add_inode_change({inode_id, inode->links.front(), inode->contents.layout.data_generation});
  else if (inode_id != kRootInode)
    queue_.add_inode_change({inode_id});
}

Task<> ChangeLogger::wait_before_acknowledgement() {
  last_mutation_time_ = get_time();
  if (RIDGE_IS_BUG_PLANTED("acknowledge-behind-sealed-log")) co_return;
  const uint64_t end_sequence = log_.end_sequence;
  const TimePoint deadline = get_time() + kMaxReplyDelay;
  if (log_.first_sequence < end_sequence) ++held_reply_count_;
  while (should_hold_replies_ && log_.first_sequence < end_sequence) {
    queue_.get_work_condition().notify_all();
    retry_needed_.notify_all();
    if (co_await page_stored_.wait_until(deadline)) continue;
    spdlog::warn("shard {} acknowledges changes although its change log cannot be written",
                 state_.shard.get_id());
    should_hold_replies_ = false;
    page_stored_.notify_all();
  }
}

TimePoint ChangeLogger::get_next_page_time() const {
  const bool has_batches = log_.first_sequence < log_.end_sequence;
  if (is_seal_requested_ || log_.follows_restore ||
      (has_batches && should_hold_replies_ && held_reply_count_ > 0))
    return TimePoint::min();
  const TimePoint seal_time = is_sealed_ ? TimePoint::max() : last_mutation_time_ + kSealDelay;
  if (has_batches || log_.announced_target_count < state_.shard.get_map().targets.size())
    return std::min(rate_limit_time_, seal_time);
  return seal_time;
}

Task<> ChangeLogger::write_pages() {
  co_await yield_now();
  while (true) {
    while (get_time() < get_next_page_time())
      co_await queue_.get_work_condition().wait_until(get_next_page_time());
    const Semaphore::Permit permit = co_await page_mutex_.acquire();
    co_await write_page();
  }
}

Task<> ChangeLogger::write_page() {
  Transaction& transaction = state_.leadership.begin_transaction();
  ChangeLogPage page = queue_.read_page(transaction);
  page.target_count = static_cast<uint32_t>(state_.shard.get_map().targets.size());
  page.last_grant_sequence = state_.totals.get().last_grant_sequence;
  if (const auto header = load_record<ShardHeader>(transaction, make_key(KeyPrefix::kShardHeader)))
    page.next_inode_sequence = header->next_run_sequence;
  const uint64_t page_number = queue_.modify_state(state_.leadership).next_page_number++;

  const uint64_t end_sequence = page.first_sequence + page.batches.size();
  const bool is_full = end_sequence < log_.end_sequence;
  const bool is_busy =
      get_time() < last_mutation_time_ + kSealDelay &&
      (!should_hold_replies_ || held_reply_count_ > kMaxIdleReplyCount || get_time() < rate_limit_time_);
  // The batches that do not fit were acknowledged only if no reply is held.
  page.is_unsealed = is_full ? !should_hold_replies_ || is_busy : is_busy && !is_seal_requested_;
  should_hold_replies_ |= !page.is_unsealed;
  if (!is_full) {
    is_seal_requested_ = false;
    held_reply_count_ = 0;
    rate_limit_time_ =
        std::clamp(rate_limit_time_, get_time() - kMaxBurstPageCount * kMeanPageInterval, get_time()) +
        kMeanPageInterval;
  }
  co_await state_.leadership.commit_transaction();

  const ByteChain data = Bytes::take_string(encode(page));
  StoredPage stored_page{{get_page_blob_id(state_.shard.get_id(), page_number),
                          static_cast<uint32_t>(data.size()), compute_checksum(data)}};
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const uint64_t epoch = state_.shard.get_map().epoch;
    // A restore looks for a page on the targets that the earlier pages have announced.
    const Status status =
        co_await store_page_copies(state_.connection, stored_page, data, log_.announced_target_count);
    if (status) break;
    spdlog::warn("shard {} cannot write its change log: {}", state_.shard.get_id(), status.error().message);
    if (!stored_page.target_ids.empty()) {
      is_page_check_due_ = true;
      repair_needed_.notify_all();
      break;
    }
    // A held reply must not reach kMaxReplyDelay during the backoff, because a target may take the page now.
    const TimePoint retry_time = get_time() + get_random_duration(delay / 2, delay);
    co_await sleep_for(kMinRetryDelay);
    while (get_time() < retry_time && epoch == state_.shard.get_map().epoch &&
           (!should_hold_replies_ || last_mutation_time_ + kMaxReplyDelay < get_time()))
      co_await retry_needed_.wait_until(retry_time);
  }
  queue_.erase_page(state_.leadership, *BackgroundTransaction(state_.leadership), page);
  // Replies that timed out during this write may follow a sealed page, so the next page is due at once.
  is_seal_requested_ |= !page.is_unsealed && !should_hold_replies_;
  if (page.is_unsealed) should_hold_replies_ = false;
  is_sealed_ = should_hold_replies_;
  if (is_sealed_) sealed_end_sequence_ = end_sequence;
  page_stored_.notify_all();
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
    while (!std::exchange(is_page_check_due_, false) &&
           !has_pages_to_evacuate(queue_, state_.shard.get_map()))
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
  ClusterConnection& connection = state_.connection;
  PageLister lister(connection, get_page_blob_id(state_.shard.get_id(), log_.first_page_number));
  for (auto pages = co_await lister.list_next_pages(); !pages.empty();
       pages = co_await lister.list_next_pages()) {
    for (StoredPage& page : pages) {
      if (count_missing_copies(state_.shard.get_map(), page) == 0) continue;
      RIDGE_RECORD_BRANCH("change log page repaired");
      RIDGE_CO_ASSIGN(ByteChain data, co_await read_page_bytes(connection, page));
      RIDGE_CO_TRY(co_await store_page_copies(connection, page, std::move(data), UINT32_MAX));
    }
  }
  std::erase_if(evacuated_target_ids, [&](TargetId target_id) {
    return is_target_usable(*state_.shard.get_map().find_target(target_id));
  });
  for (const TargetId target_id : evacuated_target_ids) {
    if (lister.get_unread_target_ids().contains(target_id) &&
        state_.shard.get_map().find_target(target_id)->state != TargetState::kFailed)
      co_return make_error(ErrorCode::kUnreachable, "the draining target {} cannot be listed", target_id);
  }
  const BackgroundTransaction transaction(state_.leadership);
  std::vector<TargetId> all_ids;
  std::ranges::set_union(log_.evacuated_target_ids, evacuated_target_ids, std::back_inserter(all_ids));
  if (all_ids == log_.evacuated_target_ids) co_return {};
  queue_.modify_state(state_.leadership).evacuated_target_ids = std::move(all_ids);
  is_seal_requested_ = true;
  queue_.get_work_condition().notify_all();
  co_return {};
}

// It adds up the time for which leaders have run, so no wall clock can make anything expire.
Task<> ChangeLogger::count_retention_time() {
  const Duration period = state_.options.change_log_retention / kRetentionPeriodCount;
  while (true) {
    Duration step = std::min(kMaxRetentionStep, period);
    if (log_.newer_blob_retention > 0s) step = std::min(step, log_.newer_blob_retention);
    co_await sleep_for(step);
    const BackgroundTransaction transaction(state_.leadership);
    ChangeLogState& log = queue_.modify_state(state_.leadership);
    log.newer_blob_retention -= std::min(log.newer_blob_retention, step);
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
