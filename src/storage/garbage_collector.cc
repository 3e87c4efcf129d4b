#include "storage/garbage_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "protocol/change_log.h"

namespace ridge::storage {
namespace {

constexpr size_t kMaxRequestGrantCount = 1024;
constexpr uint64_t kMaxConcurrentQueryCount = 16;
// An unavailable shard keeps its query slot no longer than this.
constexpr Duration kQueryTimeout = 5s;
// An unavailable shard keeps a full pass pending no longer than this.
constexpr Duration kFullPassTimeout = 30s;
constexpr Duration kMinRoundInterval = 200ms;
// Grants that one iteration of the event loop visits.
constexpr size_t kScanStepSize = 4096;
// The value in `pending_grants_` of a grant that has had no put since its last query was sent.
constexpr TimePoint kQueried = TimePoint::min();
constexpr BlobId kLastBlobId{UINT64_MAX};

BlobId get_last_blob_id(GrantId grant_id) { return make_blob_id(grant_id, kBlobsPerGrant - 1); }

GrantId get_last_grant_id(ShardId shard_id) {
  return make_grant_id(shard_id, (uint64_t{1} << kShardShift) / kBlobsPerGrant - 1);
}

TimePoint draw_audit_time(Duration max_interval) {
  return get_time() + get_random_duration(max_interval / 2, max_interval);
}

}  // namespace

GarbageCollector::GarbageCollector(BlobStore& store, GrantQuery query, Duration max_audit_interval)
    : store_(store),
      query_(std::move(query)),
      max_audit_interval_(max_audit_interval),
      next_audit_time_(draw_audit_time(max_audit_interval)),
      query_slots_(kMaxConcurrentQueryCount) {
  tasks_.spawn(run_rounds());
}

void GarbageCollector::record_put(BlobId blob_id) {
  // Later puts do not postpone the query.
  TimePoint& due_time =
      pending_grants_.try_emplace(get_grant_id(blob_id), get_time() + kRoundInterval).first->second;
  if (due_time == kQueried) due_time = get_time();
  work_added_.notify_all();
}

void GarbageCollector::request_full_pass() {
  needs_full_pass_ = true;
  work_added_.notify_all();
}

void GarbageCollector::request_round() {
  if (needs_full_pass_) full_pass_expedited_.notify_all();
  if (get_time() < next_requested_round_time_) return;
  next_requested_round_time_ = get_time() + kMinRoundInterval;
  for (auto& [grant_id, due_time] : pending_grants_) due_time = std::min(due_time, get_time());
  start_shard_tasks();
}

bool GarbageCollector::is_full_pass_pending() const {
  return needs_full_pass_ || is_listing_grants_ ||
         (!unverified_grant_ids_.empty() && get_time() < full_pass_deadline_);
}

Task<> GarbageCollector::begin_full_pass() {
  needs_full_pass_ = false;
  is_listing_grants_ = true;
  co_await add_grants({}, kLastBlobId);
  is_listing_grants_ = false;
  for (const auto& [grant_id, due_time] : pending_grants_) unverified_grant_ids_.insert(grant_id);
  full_pass_deadline_ = get_time() + kFullPassTimeout;
}

Task<> GarbageCollector::run_rounds() {
  while (true) {
    if (pending_grants_.empty() && !needs_full_pass_) co_await work_added_.wait_until(next_audit_time_);
    // The jitter spreads the queries of the targets.
    co_await full_pass_expedited_.wait_for(get_random_duration(kRoundInterval / 2, kRoundInterval * 3 / 2));
    if (needs_full_pass_) co_await begin_full_pass();
    if (get_time() >= next_audit_time_) {
      next_audit_time_ = draw_audit_time(max_audit_interval_);
      co_await add_audited_grants();
    }
    start_shard_tasks();
  }
}

Task<BlobId> GarbageCollector::add_grants(BlobId first_id, BlobId last_id, size_t max_count) {
  const BlobIndex::BlobMap& blobs = store_.get_index().get_blobs();
  size_t grant_count = 0;
  for (auto entry = blobs.lower_bound(first_id); entry != blobs.end() && entry->first <= last_id;) {
    if (grant_count == max_count) co_return entry->first;
    const GrantId grant_id = get_grant_id(entry->first);
    pending_grants_[grant_id] = get_time();
    if (++grant_count % kScanStepSize == 0) co_await yield_now();
    entry = blobs.upper_bound(get_last_blob_id(grant_id));
  }
  co_return BlobId{};
}

Task<> GarbageCollector::add_audited_grants() {
  audit_cursor_ = co_await add_grants(audit_cursor_, kLastBlobId, kMaxAuditedGrantCount);
  const BlobIndex::BlobMap& blobs = store_.get_index().get_blobs();
  for (auto entry = blobs.begin(); entry != blobs.end();) {
    const ShardId shard_id = get_shard_id(entry->first);
    const BlobId last_id = get_last_blob_id(get_last_grant_id(shard_id));
    co_await add_grants(get_first_change_log_blob_id(shard_id), last_id);
    entry = blobs.upper_bound(last_id);
  }
}

// Each shard has its own task, so that an unavailable one does not delay the others.
void GarbageCollector::start_shard_tasks() {
  for (auto entry = pending_grants_.begin(); entry != pending_grants_.end();) {
    const ShardId shard_id = get_shard_id(entry->first);
    if (active_shard_ids_.insert(shard_id).second) shard_tasks_.spawn(reconcile_shard(shard_id));
    entry = pending_grants_.upper_bound(get_last_grant_id(shard_id));
  }
}

Task<> GarbageCollector::reconcile_shard(ShardId shard_id) {
  const Semaphore::Permit slot = co_await query_slots_.acquire();
  auto entry = pending_grants_.lower_bound(make_grant_id(shard_id, 0));
  while (true) {
    std::vector<GrantId> grant_ids;
    for (; entry != pending_grants_.end() && get_shard_id(entry->first) == shard_id &&
           grant_ids.size() < kMaxRequestGrantCount;
         ++entry) {
      if (entry->second > get_time()) continue;
      entry->second = kQueried;
      grant_ids.push_back(entry->first);
    }
    if (grant_ids.empty()) break;

    const std::optional<Result<GetGrantStatesReply>> reply =
        co_await with_timeout(kQueryTimeout, query_(shard_id, {grant_ids}));
    if (!reply || !*reply) {
      spdlog::debug("cannot get grant states from shard {}: {}", shard_id,
                    reply ? reply->error().message : "timeout");
      break;
    }
    for (const GrantState& state : (*reply)->grants) {
      if ((state.is_closed || RIDGE_IS_BUG_PLANTED("early-blob-deletion")) &&
          std::ranges::binary_search(grant_ids, state.grant_id))
        apply_grant_state(state);
    }
    for (const GrantId grant_id : grant_ids) unverified_grant_ids_.erase(grant_id);
    entry = pending_grants_.upper_bound(grant_ids.back());
  }
  active_shard_ids_.erase(shard_id);
}

// A blob outside the bitmap of a closed grant never becomes live, so the state also holds for blobs that
// arrived after the query. A blob inside it may have been deleted and put again since, which needs another
// query.
void GarbageCollector::apply_grant_state(const GrantState& state) {
  const auto pending = pending_grants_.find(state.grant_id);
  if (pending != pending_grants_.end() && pending->second == kQueried) pending_grants_.erase(pending);
  if (RIDGE_IS_BUG_PLANTED("no-garbage-collection")) return;
  const BlobIndex::BlobMap& blobs = store_.get_index().get_blobs();
  std::vector<BlobId> garbage_ids;
  for (auto entry = blobs.lower_bound(make_blob_id(state.grant_id, 0));
       entry != blobs.end() && get_grant_id(entry->first) == state.grant_id; ++entry) {
    if (!is_in_bitmap(state.live_bitmap, entry->first)) garbage_ids.push_back(entry->first);
  }
  if (!garbage_ids.empty()) RIDGE_RECORD_BRANCH("uncommitted blob collected");
  for (const BlobId blob_id : garbage_ids) store_.delete_blob(blob_id);
}

}  // namespace ridge::storage
