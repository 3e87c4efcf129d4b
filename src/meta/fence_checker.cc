#include "meta/fence_checker.h"

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Above this count, each confirmation first erases the expired ones.
constexpr size_t kMaxConfirmationCount = 16384;

}  // namespace

Task<Result<EmptyReply>> FenceChecker::request_confirmation(SessionId session_id, SessionFence fence) {
  // Those two bugs are in the rules of version 5.
  if (is_feature_enabled(Feature::kFormatVersion6, connection_.get_map()->format_version) &&
      !RIDGE_IS_BUG_PLANTED("confirmation-outlasts-session") &&
      !RIDGE_IS_BUG_PLANTED("confirmed-lock-is-not-renewed"))
    co_return co_await connection_.call_shard(fence.shard_id,
                                              CacheFenceRequest{session_id, fence, shard_id_});
  co_return co_await connection_.call_shard(fence.shard_id, ConfirmFenceRequest{session_id, fence});
}

void FenceChecker::erase_confirmations(const RecallFencesRequest& request) {
  if (RIDGE_IS_BUG_PLANTED("recall-keeps-confirmation")) return;
  ++recall_count_;
  for (const SessionId session_id : request.session_ids) {
    auto entry = expiry_times_.lower_bound({SessionFence{request.lock_shard_id, session_id}, SessionId{}});
    while (entry != expiry_times_.end() && entry->first.first.shard_id == request.lock_shard_id &&
           entry->first.first.session_id == session_id)
      entry = expiry_times_.erase(entry);
  }
}

Task<Status> FenceChecker::confirm_fences(const RequestHeader& header) {
  if (RIDGE_IS_BUG_PLANTED("lock-fence-ignores-other-shards")) co_return {};
  const std::vector<SessionFence>& fences = header.lock_fences;
  const auto make_cache_key = [&](const SessionFence& fence) {
    return std::pair(
        fence, RIDGE_IS_BUG_PLANTED("confirmation-outlasts-session") ? fence.session_id : header.session_id);
  };
  const auto needs_confirmation = [&](const SessionFence& fence) {
    const auto entry = expiry_times_.find(make_cache_key(fence));
    return fence.shard_id != shard_id_ && (entry == expiry_times_.end() || entry->second <= get_time());
  };
  const TimePoint deadline = get_time() + validity_period_;
  while (true) {
    const auto fence = std::ranges::find_if(fences, needs_confirmation);
    if (fence == fences.end()) co_return {};
    if (fence->shard_id == kRootShard ||
        to_integer(fence->shard_id) > connection_.get_map()->get_shard_count())
      co_return make_error(ErrorCode::kInvalidArgument, "a lock fence names the unknown shard {}",
                           fence->shard_id);
    const TimePoint start_time = get_time();
    const uint64_t initial_recall_count = recall_count_;
    const std::optional<Result<EmptyReply>> reply =
        co_await with_timeout(deadline - start_time, request_confirmation(header.session_id, *fence));
    if (reply && reply->has_error_code(ErrorCode::kIo)) co_return make_lost_lock_error();
    if (!reply || !*reply || get_time() >= deadline) {
      co_return make_error(ErrorCode::kBusy, "metadata shard {} has not confirmed a lock of this client",
                           fence->shard_id);
    }
    // The recall may have overtaken the reply.
    if (recall_count_ != initial_recall_count) continue;
    if (expiry_times_.size() >= kMaxConfirmationCount)
      absl::erase_if(expiry_times_, [start_time](const auto& entry) { return entry.second <= start_time; });
    expiry_times_[make_cache_key(*fence)] = start_time + validity_period_;
  }
}

}  // namespace ridge
