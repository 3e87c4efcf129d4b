#include "client/namespace/content_leases.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr int kRenewalPeriodCount = 2;
// A recall costs a delegated shard several more messages, so a shard that has just needed one is not
// delegated.
constexpr int kDelegationBackoffPeriodCount = RIDGE_STEP_SIZE(25);
// The leases on a shard are released after this time without an open file or a delegation to it. It outlasts
// the validity that a renewal has given other shards.
constexpr int kIdlePeriodCount = kContentValidityPeriodCount + 1 + RIDGE_STEP_SIZE(69);
constexpr Duration kRetryDelay = 1s;

}  // namespace

ContentLeases::ContentLeases(ShardCaller& caller, LeaseCache& leases, ExternalCache& cache)
    : caller_(caller), leases_(leases), cache_(cache) {
  leases_.set_content_recall_handler(this);
}

ContentLeases::~ContentLeases() { leases_.set_content_recall_handler(nullptr); }

ContentLeases::ShardState* ContentLeases::find_shard(ShardId shard_id) {
  const auto entry = shards_.find(shard_id);
  return entry == shards_.end() ? nullptr : entry->second.get();
}

ContentLeases::ShardState& ContentLeases::get_shard(ShardId shard_id) {
  if (ShardState* shard = find_shard(shard_id)) return *shard;
  ShardState& shard = *(shards_[shard_id] = std::make_unique<ShardState>(shard_id));
  shard.maintenance.spawn(renew_leases(shard));
  shard.maintenance.spawn(expire_leases(shard));
  return shard;
}

Task<Result<bool>> ContentLeases::add_file(const Attributes& attributes, uint64_t recall_count_before_open,
                                           WriteAccess access, OpenLease open_lease) {
  const InodeId inode_id = attributes.inode_id;
  const FileVersion version{attributes.data_generation, attributes.change_time};
  RIDGE_CO_TRY(co_await wait_until_valid(inode_id));
  ShardState& shard = get_shard(get_shard_id(inode_id));
  std::shared_ptr<File>& file = shard.files[inode_id];
  if (!file) file = std::make_shared<File>(0, version);
  ++file->reference_count;
  const bool is_writable = access != WriteAccess::kNone;
  if (shard.last_recall_number > recall_count_before_open) open_lease = {};
  if (is_writable) range_leases_.add_file(inode_id, open_lease);
  absl::Cleanup remove_reference = [&] { remove_file(inode_id, is_writable); };
  if (is_writable) RIDGE_CO_TRY(co_await range_leases_.register_writer(inode_id));
  FileVersion current_version = version;
  if (shard.last_recall_number > recall_count_before_open) {
    RIDGE_CO_ASSIGN(current_version, co_await reopen_file(inode_id));
  }
  std::move(remove_reference).Cancel();
  co_return current_version != version;
}

void ContentLeases::remove_file(InodeId inode_id, bool is_writable) {
  if (is_writable) return tasks_.spawn(remove_writable_file(inode_id));
  auto& files = get_shard(get_shard_id(inode_id)).files;
  const auto file = files.find(inode_id);
  RIDGE_ASSERT(file != files.end(), "inode {} has no content lease", inode_id);
  if (--file->second->reference_count == 0) files.erase(file);
}

Task<> ContentLeases::remove_writable_file(InodeId inode_id) {
  co_await range_leases_.finish_leased_writes(inode_id);
  range_leases_.remove_file(inode_id);
  remove_file(inode_id);
}

Task<Result<uint64_t>> ContentLeases::wait_until_valid(InodeId inode_id) {
  ShardState& shard = get_shard(get_shard_id(inode_id));
  if (!std::exchange(shard.is_used, true)) shard.changed.notify_all();
  while (get_time() >= shard.valid_until) {
    shard.is_used = true;
    shard.changed.notify_all();
    for (const uint64_t count = shard.renewal_count; shard.renewal_count == count;)
      co_await shard.changed.wait();
    RIDGE_CO_TRY(shard.renewal_status);
  }
  co_return shard.epoch;
}

bool ContentLeases::is_valid(InodeId inode_id, uint64_t epoch) {
  const ShardState& shard = get_shard(get_shard_id(inode_id));
  return get_time() < shard.valid_until && shard.epoch == epoch;
}

Task<Status> ContentLeases::lease_pages(InodeId inode_id) {
  const std::shared_ptr<File> file = get_shard(get_shard_id(inode_id)).files.at(inode_id);
  const uint64_t recall_count = file->recall_count;
  if (file->leased_recall_count == recall_count || RIDGE_IS_BUG_PLANTED("pages-cached-without-lease"))
    co_return {};
  RIDGE_RECORD_BRANCH("pages leased again after a recall");
  RIDGE_CO_TRY(co_await reopen_file(inode_id));
  file->leased_recall_count = std::max(file->leased_recall_count, recall_count);
  co_return {};
}

uint64_t ContentLeases::get_renewal_count() const {
  uint64_t count = 0;
  for (const auto& [shard_id, shard] : shards_) count += shard->renewal_count;
  return count;
}

TimePoint ContentLeases::ShardState::get_late_renewal_time() const {
  if (valid_until == TimePoint::min()) return valid_until;
  return valid_until - (kContentValidityPeriodCount - kRenewalPeriodCount) * period / 2;
}

TimePoint ContentLeases::ShardState::get_release_time() const {
  return last_use_time && period > 0s ? *last_use_time + kIdlePeriodCount * period : TimePoint::max();
}

Task<> ContentLeases::wait_until_renewal_is_due(ShardState& shard, TimePoint next_renewal_time) {
  while (shard.is_delegated && get_time() < shard.get_late_renewal_time())
    co_await shard.changed.wait_until(shard.get_late_renewal_time());
  if (shard.is_delegated) end_delegation(shard);
  while (!shard.is_renewal_requested && get_time() < next_renewal_time)
    co_await shard.changed.wait_until(next_renewal_time);
  while (!shard.is_renewal_requested && !update_use_time(shard) && get_time() < shard.get_release_time())
    co_await shard.changed.wait_until(shard.get_release_time());
}

bool ContentLeases::update_use_time(ShardState& shard) {
  const bool is_needed = shard.is_used || !shard.files.empty() || !shard.unfinished_recalls.empty() ||
                         !shard.unfinished_range_recalls.empty() ||
                         (&shard == renewal_shard_ && delegated_shard_count_ > 0);
  if (is_needed) shard.last_use_time = get_time();
  return is_needed;
}

Task<bool> ContentLeases::release_leases(ShardState& shard) {
  end_dependent_delegations(shard);
  shard.is_renewal_requested = false;
  shard.valid_until = shard.stored_until = TimePoint::min();
  ++shard.epoch;
  const bool is_released = co_await leases_.release_content_leases(shard.shard_id);
  shard.last_use_time = is_released ? std::nullopt : std::optional(get_time());
  co_return is_released;
}

Task<> ContentLeases::renew_leases(ShardState& shard) {
  for (TimePoint next_renewal_time = TimePoint::min();;) {
    co_await wait_until_renewal_is_due(shard, next_renewal_time);
    if (!update_use_time(shard) && get_time() >= shard.get_release_time() && co_await release_leases(shard))
      continue;
    if (!shard.last_use_time) shard.last_use_time = get_time();
    const ShardId renewal_shard_id = select_renewal_shard(shard);
    const uint64_t delegation_epoch = shard.delegation_epoch;
    shard.is_renewal_requested = shard.is_used = false;
    shard.stored_until = TimePoint::max();
    const Result<LeaseCache::ContentValidity> validity =
        co_await leases_.renew_content_leases(shard.shard_id, renewal_shard_id);
    // The shard does not recall the lease of a file that it does not know to be open.
    while (validity && shard.reopening_file_count > 0) co_await shard.changed.wait();
    shard.renewal_status = validity ? Status() : validity.error();
    ++shard.renewal_count;
    shard.changed.notify_all();
    next_renewal_time = get_time() + kRetryDelay;
    if (!validity) continue;
    check_expiry(shard);
    shard.period = validity->period;
    shard.valid_until = validity->start_time + kContentValidityPeriodCount * validity->period;
    shard.stored_until = validity->stored_until;
    next_renewal_time = validity->start_time + kRenewalPeriodCount * validity->period;
    if (&shard == renewal_shard_) extend_delegated_shards();
    if (!validity->is_delegated) continue;
    if (shard.delegation_epoch == delegation_epoch) {
      begin_delegation(shard);
    } else {
      // The shard must learn that the delegation is not used.
      shard.next_delegation_time = get_time() + kDelegationBackoffPeriodCount * shard.period;
      shard.is_renewal_requested = true;
    }
  }
}

ShardId ContentLeases::select_renewal_shard(ShardState& shard) {
  const TimePoint now = get_time();
  if (renewal_shard_ == nullptr) renewal_shard_ = &shard;
  if (renewal_shard_ == &shard) return {};
  if (now >= renewal_shard_->get_late_renewal_time()) {
    end_dependent_delegations(*renewal_shard_);
    renewal_shard_ = &shard;
    return {};
  }
  const bool is_quiet = now >= shard.next_delegation_time && shard.unfinished_recalls.empty() &&
                        shard.unfinished_range_recalls.empty();
  return is_quiet && (shard.is_used || !shard.files.empty()) ? renewal_shard_->shard_id : ShardId{};
}

void ContentLeases::begin_delegation(ShardState& shard) {
  shard.is_delegated = true;
  shard.stored_until = TimePoint::max();
  if (++delegated_shard_count_ == 1) renewal_shard_->changed.notify_all();
  leases_.suspend_content_polling(shard.shard_id);
}

void ContentLeases::extend_delegated_shards() {
  if (delegated_shard_count_ == 0) return;
  const TimePoint now = get_time();
  for (const auto& [shard_id, shard] : shards_) {
    if (!shard->is_delegated) continue;
    update_use_time(*shard);
    shard->is_used = false;
    // RangeLeases assumes that the session has not expired while the content leases are valid.
    if (now >= shard->get_release_time() || now >= shard->get_late_renewal_time() ||
        caller_.may_lose_session(shard_id)) {
      end_delegation(*shard);
    } else {
      shard->valid_until = std::max(shard->valid_until, renewal_shard_->valid_until);
    }
  }
}

void ContentLeases::end_delegation(ShardState& shard) {
  ++shard.delegation_epoch;
  if (!std::exchange(shard.is_delegated, false)) return;
  --delegated_shard_count_;
  shard.next_delegation_time = get_time() + kDelegationBackoffPeriodCount * shard.period;
  shard.is_renewal_requested = true;
  shard.changed.notify_all();
}

void ContentLeases::end_dependent_delegations(ShardState& shard) {
  end_delegation(shard);
  if (&shard != renewal_shard_) return;
  for (const auto& [shard_id, other_shard] : shards_) end_delegation(*other_shard);
}

void ContentLeases::handle_delegation_recall(ShardId delegated_shard_id) {
  if (ShardState* shard = find_shard(delegated_shard_id)) end_delegation(*shard);
}

Task<> ContentLeases::expire_leases(ShardState& shard) {
  for (;; check_expiry(shard))
    co_await shard.changed.wait_until(shard.valid_until == TimePoint::min() ? TimePoint::max()
                                                                            : shard.valid_until);
}

void ContentLeases::check_expiry(ShardState& shard) {
  if (shard.valid_until == TimePoint::min() || get_time() < shard.valid_until) return;
  shard.valid_until = TimePoint::min();
  ++shard.epoch;
  if (shard.files.empty() || RIDGE_IS_BUG_PLANTED("pages-kept-after-expiry")) return;
  RIDGE_RECORD_BRANCH("pages dropped at the expiry of their lease");
  for (const auto& [inode_id, file] : shard.files) tasks_.spawn(cache_.drop_pages(inode_id));
}

void ContentLeases::handle_lost_holder(ShardId shard_id) {
  ShardState* shard = find_shard(shard_id);
  if (shard == nullptr) return;
  end_dependent_delegations(*shard);
  if (get_time() >= shard->stored_until) return;
  shard->is_renewal_requested = true;
  shard->changed.notify_all();
}

void ContentLeases::handle_recall(ShardId shard_id, ContentRecall recall) {
  ShardState* shard = find_shard(shard_id);
  if (shard == nullptr) return;
  shard->last_recall_number = ++recall_count_;
  // The first renewal causes this one, and its delegation stays.
  if (recall == ContentRecall{kAllFiles} && shard->files.empty() && !shard->is_delegated &&
      shard != renewal_shard_)
    return;
  if (recall.inode_id == kAllFiles) end_dependent_delegations(*shard);
  end_delegation(*shard);
  if (recall.inode_id == kAllFiles ? shard->files.empty() : !shard->files.contains(recall.inode_id)) return;
  tasks_.spawn(finish_recall(*shard, recall));
}

void ContentLeases::handle_range_recall(ShardId shard_id, ContentRecall recall) {
  ShardState* shard = find_shard(shard_id);
  if (shard == nullptr) return;
  end_delegation(*shard);
  tasks_.spawn(finish_range_recall(*shard, recall));
}

std::vector<ContentRecall> ContentLeases::list_unfinished_recalls(ShardId shard_id, LeaseKind kind) {
  std::vector<ContentRecall> recalls;
  if (const ShardState* shard = find_shard(shard_id))
    std::ranges::unique_copy(
        kind == LeaseKind::kRanges ? shard->unfinished_range_recalls : shard->unfinished_recalls,
        std::back_inserter(recalls), {}, &ContentRecall::inode_id);
  return recalls;
}

Task<> ContentLeases::finish_range_recall(ShardState& shard, ContentRecall recall) {
  shard.unfinished_range_recalls.insert(recall);
  co_await range_leases_.handle_recall(recall.inode_id);
  shard.unfinished_range_recalls.erase(shard.unfinished_range_recalls.find(recall));
  leases_.report_finished_recalls(shard.shard_id);
}

Task<> ContentLeases::finish_recall(ShardState& shard, ContentRecall recall) {
  shard.unfinished_recalls.insert(recall);
  if (recall.inode_id == kAllFiles) {
    TaskGroup revalidations;
    for (const auto& [inode_id, file] : shard.files)
      revalidations.spawn(revalidate_file(shard, recall, inode_id, file));
    co_await revalidations.join();
  } else {
    co_await invalidate_file(recall.inode_id, shard.files.at(recall.inode_id));
  }
  shard.unfinished_recalls.erase(shard.unfinished_recalls.find(recall));
  leases_.report_finished_recalls(shard.shard_id);
}

Task<> ContentLeases::invalidate_file(InodeId inode_id, std::shared_ptr<File> file) {
  const uint64_t recall_count = ++file->recall_count;
  co_await cache_.drop_pages(inode_id);
  // One refresh serves all recalls that arrived during the previous one.
  const Semaphore::Permit permit = co_await file->refresh_mutex.acquire();
  if (file->refreshed_recall_count >= recall_count || file->reference_count == 0) co_return;
  file->refreshed_recall_count = file->recall_count;
  co_await cache_.refresh_size(inode_id);
}

Task<> ContentLeases::revalidate_file(ShardState& shard, ContentRecall recall, InodeId inode_id,
                                      std::shared_ptr<File> file) {
  ++shard.reopening_file_count;
  shard.unfinished_range_recalls.insert(recall);
  range_leases_.invalidate_leases(inode_id);
  Result<FileVersion> version = co_await reopen_and_reclaim_file(inode_id);
  while (version.has_error_code(ErrorCode::kTimeout) || version.has_error_code(ErrorCode::kUnreachable)) {
    co_await sleep_for(kRetryDelay);
    version = co_await reopen_and_reclaim_file(inode_id);
  }
  if (--shard.reopening_file_count == 0) shard.changed.notify_all();
  if (!version) co_await range_leases_.handle_recall(inode_id);
  shard.unfinished_range_recalls.erase(shard.unfinished_range_recalls.find(recall));
  if (!shard.unfinished_range_recalls.contains(recall)) leases_.report_finished_recalls(shard.shard_id);
  // A restore from a backup can return the file to `file->version`, while the cache has a later one.
  const std::optional<Attributes> newest = cache_.find_committed_attributes(inode_id);
  // After any other error the file cannot be read either.
  if (!version || std::exchange(file->version, *version) != *version ||
      (newest && FileVersion{newest->data_generation, newest->change_time} > *version))
    co_await invalidate_file(inode_id, file);
}

Task<Result<ContentLeases::FileVersion>> ContentLeases::reopen_and_reclaim_file(InodeId inode_id) {
  RIDGE_CO_ASSIGN(const FileVersion version, co_await reopen_file(inode_id));
  RIDGE_CO_TRY(co_await range_leases_.reclaim_file(inode_id));
  co_return version;
}

// Tells the leader that the file is open, and returns its version.
Task<Result<ContentLeases::FileVersion>> ContentLeases::reopen_file(InodeId inode_id) {
  const Semaphore::Permit permit = co_await reopen_permits_.acquire();
  const GetInodeRequest request{.inode_id = inode_id, .open = {.should_keep_open = true}};
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await caller_.call_read(get_shard_id(inode_id), request));
  co_return FileVersion{reply.attributes.data_generation, reply.attributes.change_time};
}

}  // namespace ridge
