#include "replica/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr int kCommitTimeoutTicks = 10;
constexpr size_t kMaxPartsInFlight = 16;
// How long the log stays pinned for a receiver that has its snapshot but still lags.
constexpr Duration kCatchUpTimeout = 5min;

}  // namespace

void SnapshotSender::tick() {
  for (const GroupMember& member : node_.list_members_needing_snapshot()) {
    if (pinned_indexes_.emplace(member.id, UINT64_MAX).second) transfers_.spawn(run_transfer(member));
  }
}

uint64_t SnapshotSender::get_pinned_index() const {
  uint64_t min_index = UINT64_MAX;
  for (const auto& [member_id, index] : pinned_indexes_) min_index = std::min(min_index, index);
  return min_index;
}

bool SnapshotSender::needs_snapshot(MetaNodeId member_id) const {
  return raft::find_member(node_.list_members_needing_snapshot(), member_id) != nullptr;
}

Task<> SnapshotSender::run_transfer(GroupMember receiver) {
  const Duration tick_interval = context_.options.tick_interval;
  const Status status = co_await send_snapshot(receiver);
  if (!status)
    spdlog::info("group {}: the snapshot for node {} failed: {}", shard_id_, receiver.id,
                 status.error().message);
  // Lets the receiver's acknowledgement arrive before another transfer is considered. A wrong digest rarely
  // goes away, and each attempt makes all replicas read the group.
  co_await sleep_for((status.has_error_code(ErrorCode::kCorrupt) ? 50 : 2) * tick_interval);
  const TimePoint deadline = get_time() + kCatchUpTimeout;
  while (status && get_time() < deadline && !needs_snapshot(receiver.id) &&
         std::ranges::count(node_.list_lagging_members(), receiver.id) > 0) {
    co_await sleep_for(tick_interval);
  }
  pinned_indexes_.erase(receiver.id);
}

Task<Result<DigestChecker::PendingCopy>> SnapshotSender::take_copy(MetaNodeId receiver_id) {
  const uint64_t term = node_.get_term();
  const TimePoint deadline = get_time() + kCommitTimeoutTicks * context_.options.tick_interval;
  pinned_indexes_[receiver_id] = node_.get_applied_index();
  DigestChecker::PendingCopy copy = digest_checker_.request_copy();
  const uint64_t index = node_.get_log().get_last_index();
  for (; !*copy; co_await sleep_for(context_.options.tick_interval / 10)) {
    if (!node_.is_leader() || node_.get_term() != term)
      co_return make_error(ErrorCode::kNotLeader, "term {} has ended", term);
    // The group may have no quorum until the receiver has its snapshot.
    if (get_time() >= deadline && node_.get_commit_index() < index)
      co_return co_await digest_checker_.take_unconfirmed_copy();
  }
  co_return copy;
}

Task<Status> SnapshotSender::send_snapshot(const GroupMember& receiver) {
  const Semaphore::Permit permit = co_await context_.snapshot_slots.acquire();
  if (!needs_snapshot(receiver.id)) co_return {};
  RIDGE_RECORD_BRANCH("snapshot sent");
  SnapshotPartRequest request{.receiver_id = receiver.id,
                              .shard_id = shard_id_,
                              .term = node_.get_term(),
                              .transfer_id = get_runtime().get_random()()};
  RIDGE_CO_ASSIGN(const DigestChecker::PendingCopy pending_copy, co_await take_copy(receiver.id));
  GroupCopy& copy = **pending_copy;
  request.snapshot = copy.get_metadata();
  Status status;
  TaskGroup calls;
  for (; status && !request.is_last; ++request.part_index) {
    RIDGE_CO_ASSIGN(StoreSnapshot::Part part, co_await copy.read_verified_part(receiver.id));
    request.write_list = Bytes::take_string(std::move(part.write_list));
    request.checksum = compute_checksum(request.write_list);
    request.is_last = part.is_last;
    calls.spawn(send_part(receiver, request, status));
    co_await calls.join(request.part_index == 0 || request.is_last ? 0 : kMaxPartsInFlight - 1);
  }
  co_return status;
}

Task<> SnapshotSender::send_part(const GroupMember& receiver, SnapshotPartRequest request, Status& status) {
  const Result<EmptyReply> reply =
      co_await context_.client.call(context_.resolve_address(receiver), kReplicaRoute, request);
  if (!reply && status) status = reply.error();
}

}  // namespace ridge
