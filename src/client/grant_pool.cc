#include "client/grant_pool.h"

#include "protocol/file_messages.h"

namespace ridge {
namespace {

constexpr uint64_t kPrefetchThresholdIdCount = kBlobsPerGrant / 2;
// Keeps a fast writer well below kMaxOpenGrantsPerSession between two renewals.
constexpr size_t kEagerReleaseGrantCount = 16;
constexpr Duration kMinRenewalInterval = 10ms;

}  // namespace

void GrantPool::retire_grants() {
  while (!usable_grants_.empty()) {
    const Grant& grant = *usable_grants_.front();
    // A slow put holds all of its grants until its commit, so it uses up each one, which renewals keep open.
    const bool is_extended = retired_grants_.size() >= kEagerReleaseGrantCount &&
                             usable_grants_.front().use_count() > 1 &&
                             grant.retirement_time != TimePoint::min();
    if (grant.next_index < kBlobsPerGrant && (is_extended || get_time() < grant.retirement_time)) return;
    retired_grants_.push_back(std::move(usable_grants_.front()));
    usable_grants_.pop_front();
    if (retired_grants_.size() >= kEagerReleaseGrantCount) maintenance_requested_.notify_all();
  }
}

void GrantPool::prefetch_grant() {
  retire_grants();
  if (!usable_grants_.empty() &&
      kBlobsPerGrant - usable_grants_.back()->next_index > kPrefetchThresholdIdCount) {
    return;
  }
  if (acquisition_ && !acquisition_->has_value()) return;
  acquisition_ = SharedResult<Status>::start_task(tasks_, acquire_grant());
}

Task<Status> GrantPool::acquire_grant() {
  const TimePoint request_time = get_time();
  caller_.join_shard(shard_id_);
  RIDGE_CO_ASSIGN(const AcquireGrantReply reply,
                  co_await caller_.call_read(shard_id_, AcquireGrantRequest{}));
  // Retiring at half of the lifetime means that only a grant with uncommitted blobs ever needs a renewal.
  usable_grants_.push_back(
      std::make_shared<Grant>(reply.grant_id, 0, request_time + reply.lifetime / 2, reply.capability));
  if (!std::exchange(is_maintenance_running_, true)) {
    tasks_.spawn(maintain_grants(std::max(reply.lifetime / 4, kMinRenewalInterval)));
  }
  co_return {};
}

Task<> GrantPool::maintain_grants(Duration interval) {
  while (!usable_grants_.empty() || !retired_grants_.empty()) {
    co_await maintenance_requested_.wait_for(interval);
    co_await renew_grants();
  }
  is_maintenance_running_ = false;
}

Task<> GrantPool::renew_grants() {
  retire_grants();
  RenewGrantsRequest request;
  for (const auto& grant : usable_grants_) {
    if (grant.use_count() > 1) request.renewed_grant_ids.push_back(grant->id);
  }
  for (const auto& grant : retired_grants_) {
    (grant.use_count() > 1 ? request.renewed_grant_ids : request.released_grant_ids).push_back(grant->id);
  }
  std::erase_if(retired_grants_, [](const auto& grant) { return grant.use_count() == 1; });
  if (request.renewed_grant_ids.empty() && request.released_grant_ids.empty()) co_return;
  // After a failure the grants expire, and the commits that need them are redone.
  (void)co_await caller_.call_read(shard_id_, std::move(request));
}

Task<> GrantPool::close() {
  tasks_.cancel_all();
  acquisition_.reset();
  is_maintenance_running_ = false;
  for (const auto& grant : usable_grants_) grant->retirement_time = TimePoint::min();
  co_await renew_grants();
}

Task<Result<BlobId>> GrantedBlobIds::allocate_blob_id() {
  for (pool_.prefetch_grant(); pool_.usable_grants_.empty(); pool_.prefetch_grant()) {
    const auto acquisition = pool_.acquisition_;
    co_await acquisition->wait();
    RIDGE_CO_TRY(acquisition->get_value());
  }
  const auto& grant = pool_.usable_grants_.front();
  if (grants_.empty() || grants_.back() != grant) grants_.push_back(grant);
  co_return make_blob_id(grant->id, grant->next_index++);
}

uint64_t GrantedBlobIds::get_write_capability(BlobId blob_id) const {
  for (const auto& grant : grants_) {
    if (grant->id == get_grant_id(blob_id)) return grant->capability;
  }
  return 0;
}

void GrantedBlobIds::retire_grants() {
  for (const auto& grant : grants_) grant->retirement_time = TimePoint::min();
}

}  // namespace ridge
