#include "root/write_set_assigner.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <queue>
#include <random>

#include "runtime/runtime.h"

namespace ridge {
namespace {

// A target that was passed over, or was needed too often, makes up for at most this many memberships.
constexpr double kMaxCredit = 4;
// A resuming writer keeps a member, and so its connection, unless the member's credit is below this.
constexpr double kMinKeptCredit = -1.5;
// A connection costs about as much CPU time as sending 300 KB.
constexpr uint64_t kMinQuotaBytes = 8 * kMiB;
// A target's blobs come from this many sets for each target of the cluster, so that its repair reads evenly
// from all others (journal/301-repair-width.md).
constexpr uint64_t kMembershipCountPerTarget = 16;
// A writer keeps its group, and so its connections, until the mean credit of another is higher by this much.
constexpr double kGroupChangeCredit = 0.5;

}  // namespace

PlacementGroupId WriteSetAssigner::select_group(const AssignWriteSetRequest& request,
                                                std::span<const TargetInfo* const> targets) const {
  if (request.group_id) return *request.group_id;
  struct Group {
    double total_credit = 0;
    uint32_t target_count = 0;
    absl::InlinedVector<DomainId, 16> domain_ids;  // At most request.domain_count.
    bool has_kept_member = false;
  };
  absl::btree_map<PlacementGroupId, Group> groups;
  for (size_t index = 0; index < targets.size(); ++index) {
    const TargetInfo& target = *targets[index];
    if (target.pool_id != request.pool_id || !is_target_assignable(target)) continue;
    Group& group = groups[target.group_id];
    group.total_credit += credits_[index];
    ++group.target_count;
    if (group.domain_ids.size() < request.domain_count &&
        std::ranges::count(group.domain_ids, target.domain_id) == 0)
      group.domain_ids.push_back(target.domain_id);
    group.has_kept_member |= !request.kept_target_ids.empty() && request.kept_target_ids.front() == target.id;
  }
  if (groups.empty()) return {};
  return std::ranges::max_element(groups, {},
                                  [&](const auto& entry) {
                                    const Group& group = entry.second;
                                    return std::pair(group.domain_ids.size() == request.domain_count,
                                                     group.total_credit / group.target_count +
                                                         (group.has_kept_member ? kGroupChangeCredit : 0));
                                  })
      ->first;
}

Result<std::vector<TargetId>> WriteSetAssigner::assign_targets(const AssignWriteSetRequest& request,
                                                               std::span<const TargetInfo* const> targets) {
  if (std::max({size_t{request.width}, size_t{request.domain_count}, request.kept_target_ids.size(),
                request.avoided_target_ids.size()}) > kMaxWriteSetWidth)
    return make_error(ErrorCode::kTooLarge, "a write set has at most {} targets", kMaxWriteSetWidth);
  credits_.resize(targets.size());
  std::vector<TargetId> member_ids;
  absl::flat_hash_set<DomainId> domain_ids;
  const auto is_in_pool = [&](size_t index) {
    return targets[index]->pool_id == request.pool_id && is_target_assignable(*targets[index]);
  };
  const PlacementGroupId group_id = select_group(request, targets);
  std::vector<bool> is_excluded(targets.size());
  for (size_t index = 0; index < targets.size(); ++index)
    is_excluded[index] = !is_in_pool(index) || targets[index]->group_id != group_id;
  double total_cost = 0;
  const auto add_member = [&](size_t index, bool is_new) {
    member_ids.push_back(targets[index]->id);
    domain_ids.insert(targets[index]->domain_id);
    is_excluded[index] = true;
    credits_[index] -= is_new;
    total_cost += is_new;
  };
  for (const TargetId target_id : request.avoided_target_ids) {
    if (to_integer(target_id) - 1 < targets.size()) is_excluded[to_integer(target_id) - 1] = true;
  }
  for (const TargetId target_id : request.kept_target_ids) {
    const size_t index = to_integer(target_id) - 1;
    if (index < targets.size() && !is_excluded[index] &&
        (!request.is_resuming || credits_[index] >= kMinKeptCredit)) {
      add_member(index, request.is_resuming);
    }
  }

  std::vector<std::pair<double, size_t>> ranks;
  double total_available_bytes = 0;
  std::uniform_real_distribution<double> jitter(0, 1);
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!is_in_pool(index)) continue;
    total_available_bytes += static_cast<double>(targets[index]->available_bytes);
    if (!is_excluded[index]) ranks.emplace_back(credits_[index] + jitter(get_runtime().get_random()), index);
  }
  // A failure domain has a second member only if no other domain remains.
  std::vector<size_t> skipped_indexes;
  for (std::priority_queue queue(std::less<>(), std::move(ranks));
       !queue.empty() && member_ids.size() < request.width; queue.pop()) {
    const size_t index = queue.top().second;
    if (domain_ids.contains(targets[index]->domain_id)) {
      skipped_indexes.push_back(index);
    } else {
      add_member(index, true);
    }
  }
  for (const size_t index : skipped_indexes) {
    if (member_ids.size() < request.width) add_member(index, true);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!is_in_pool(index)) continue;
    const double share = static_cast<double>(targets[index]->available_bytes) / total_available_bytes;
    credits_[index] = std::clamp(credits_[index] + total_cost * share, -kMaxCredit, kMaxCredit);
  }
  return member_ids;
}

uint64_t get_member_quota_bytes(uint64_t live_bytes, uint64_t target_count) {
  if (target_count == 0) return kMinQuotaBytes;
  return std::max(kMinQuotaBytes, live_bytes / target_count / (kMembershipCountPerTarget * target_count));
}

}  // namespace ridge
