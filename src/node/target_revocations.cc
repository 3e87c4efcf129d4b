#include "node/target_revocations.h"

#include <spdlog/spdlog.h>

#include "protocol/key_messages.h"

namespace ridge {
namespace {

constexpr Duration kWriteTimeout = 5s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

TargetRevocations::TargetRevocations(ClusterConnection& connection, TargetLister list_targets)
    : connection_(connection), list_targets_(std::move(list_targets)) {
  tasks_.spawn(follow_map());
}

void TargetRevocations::add_target(Target& target) {
  const std::vector<uint64_t>& stored_ids = target.get_revoked_key_ids();
  key_ids_.insert(stored_ids.begin(), stored_ids.end());
  update_targets();
  target.set_revoked_key_ids({key_ids_.begin(), key_ids_.end()});
}

void TargetRevocations::update_targets() {
  const std::vector<uint64_t>& root_ids = connection_.get_revoked_key_ids();
  while (merged_key_count_ < root_ids.size()) key_ids_.insert(root_ids[merged_key_count_++]);
  if (std::exchange(stored_key_count_, key_ids_.size()) == key_ids_.size()) return;
  for (Target* target : list_targets_()) target->set_revoked_key_ids({key_ids_.begin(), key_ids_.end()});
}

Task<> TargetRevocations::wait_for_disks() {
  update_targets();
  // It polls, because a target can be closed during a suspension.
  const TimePoint deadline = get_time() + kWriteTimeout;
  while (get_time() < deadline && std::ranges::any_of(list_targets_(), &Target::is_storing_revocations))
    co_await sleep_for(kPollInterval);
}

Task<Status> TargetRevocations::report_to_root() {
  std::set<uint64_t> missing_ids = key_ids_;
  if (missing_ids.empty()) co_return {};
  RIDGE_CO_ASSIGN(const GetMapReply reply, co_await connection_.call_shard(kRootShard, GetMapRequest{}));
  for (const uint64_t key_id : reply.revoked_key_ids) missing_ids.erase(key_id);
  for (const uint64_t key_id : missing_ids) {
    spdlog::info("revoking key {:016x} again, because the root group has lost its revocation", key_id);
    const RevokeKeyRequest request{.key_id = key_id, .allows_unlisted_key = true};
    RIDGE_CO_TRY(co_await connection_.call_shard(kRootShard, request));
  }
  co_return {};
}

Task<> TargetRevocations::follow_map() {
  for (uint64_t reported_sum = 0;;) {
    const uint64_t epoch = connection_.get_map()->epoch;
    update_targets();
    // The start of a target, a restore and an override each raise the reconcile sequence.
    uint64_t reconcile_sum = 0;
    for (const Target* target : list_targets_()) {
      if (const TargetInfo* info = connection_.get_map()->find_target(target->get_id()))
        reconcile_sum += info->reconcile_sequence;
    }
    if (reconcile_sum != reported_sum && !co_await report_to_root()) {
      co_await sleep_for(1s);
      continue;
    }
    reported_sum = reconcile_sum;
    co_await connection_.wait_for_map_change(epoch);
  }
}

}  // namespace ridge
