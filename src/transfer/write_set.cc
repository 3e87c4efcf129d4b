#include "transfer/write_set.h"

#include <algorithm>
#include <cmath>

#include "protocol/write_set_messages.h"
#include "transfer/target_load.h"

namespace ridge {
namespace {

// Members beyond those of one chunk. They replace a failed one at once, and let a busy one be skipped.
constexpr size_t kSpareMemberCount = 2;
constexpr size_t kBusySpareMemberCount = 8;  // While the disks have queues.
constexpr uint64_t kPendingBytesPerMember = 2 * kMiB;
// What a member takes before the next one has its turn, if they are equally full and fast.
// Long turns batch small blobs, which saves CPU time. Short ones balance disks that have queues.
constexpr double kShortTurnBytes = 256 * kKiB;
constexpr double kLongTurnBytes = 2 * kMiB;
constexpr uint64_t kBusyDriftFactor = 4;
constexpr double kMaxLatencyRatio = 4;
constexpr Duration kMinRenewalInterval = 1s;
constexpr Duration kRenewalTimeout = 5s;
constexpr Duration kMaxRenewalWait = 1s;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

bool WriteSet::is_eligible(const TargetInfo& target) const {
  return is_in_group(target) && is_target_assignable(target) && !monitor_.is_suspect(target.id);
}

void WriteSet::draw_group() {
  const std::vector<TargetInfo>& targets = connection_.get_map()->targets;
  if (std::ranges::any_of(targets, [&](const TargetInfo& target) { return is_eligible(target); })) return;
  std::vector<PlacementGroupId> group_ids;
  for (const TargetInfo& target : targets) {
    if (target.pool_id == pool_id_ && is_target_assignable(target)) group_ids.push_back(target.group_id);
  }
  if (!group_ids.empty()) group_id_ = group_ids[get_random_index(group_ids.size())];
}

// While the disks are the limit, connections cost no time, and a faster drift balances bursts and repairs
// better.
bool WriteSet::has_used_quota(const Member& member) const {
  return !options_.is_fixed &&
         member.placed_bytes >= (disks_.has_short_queues() ? quota_bytes_ : quota_bytes_ / kBusyDriftFactor);
}

// Nearly full targets must fill evenly, or the last copies find no domain with room.
bool WriteSet::is_filling_up(const Member& member) const {
  return member.placed_bytes >= get_target(member).available_bytes / 16;
}

// The order within a turn is random, so that consecutive stripes have different targets.
void WriteSet::insert_member(Member member) {
  const auto peers = std::ranges::equal_range(members_, std::floor(member.turn), {},
                                              [](const Member& other) { return std::floor(other.turn); });
  members_.insert(peers.begin() + static_cast<ptrdiff_t>(get_random_index(peers.size() + 1)), member);
}

void WriteSet::add_member(TargetId target_id) {
  insert_member({.target_id = target_id, .turn = members_.empty() ? 0 : std::floor(members_.front().turn)});
}

Task<> WriteSet::renew_members() {
  renewal_deadline_ = get_time() + kMaxRenewalWait;
  // The other writes of this iteration of the event loop may need more members.
  co_await yield_now();
  width_ = std::exchange(needed_width_, 0);
  AssignWriteSetRequest request{
      .width = static_cast<uint32_t>(width_),
      .avoided_target_ids = monitor_.list_suspects(kMaxWriteSetWidth),
      .is_resuming = std::exchange(is_resuming_, false),
      .pool_id = pool_id_,
      .group_id = fixed_group_id_,
      .domain_count = static_cast<uint32_t>(std::exchange(needed_domain_count_, 0))};
  if (options_.is_fixed && !members_.empty()) request.group_id = group_id_;
  std::vector<TargetId> previous_ids;
  for (const Member& member : members_) {
    previous_ids.push_back(member.target_id);
    if (!has_used_quota(member) && !is_filling_up(member))
      request.kept_target_ids.push_back(member.target_id);
  }
  const auto reply = co_await with_timeout(kRenewalTimeout, connection_.call_shard(kRootShard, request));
  next_renewal_time_ = get_time() + kMinRenewalInterval;
  renewed_.notify_all();
  if (!reply || !*reply) co_return;
  const std::vector<TargetId>& target_ids = (*reply)->target_ids;
  if (const TargetInfo* target =
          target_ids.empty() ? nullptr : connection_.get_map()->find_target(target_ids.front());
      target != nullptr && !fixed_group_id_)
    group_id_ = target->group_id;
  // Members that the writer chose meanwhile stay, because it has paid for their connections.
  std::erase_if(members_, [&](const Member& member) {
    return !is_in_group(get_target(member)) || std::ranges::count(previous_ids, member.target_id) >
                                                   std::ranges::count(target_ids, member.target_id);
  });
  for (const TargetId target_id : target_ids) {
    const auto member = std::ranges::find(members_, target_id, &Member::target_id);
    if (member == members_.end()) {
      if (members_.size() < width_ && connection_.get_map()->find_target(target_id) != nullptr)
        add_member(target_id);
    } else if (std::ranges::count(request.kept_target_ids, target_id) == 0) {
      member->placed_bytes = 0;
    }
  }
  quota_bytes_ = (*reply)->quota_bytes;
}

Task<> WriteSet::prepare_members(size_t unit_count, const ChunkPlacement& placement, uint32_t domain_count) {
  const TimePoint now = get_time();
  is_resuming_ |= !options_.is_fixed && now >= std::exchange(idle_time_, now + kIdleTimeout);
  std::erase_if(members_, [&](const Member& member) { return !is_eligible(get_target(member)); });
  needed_domain_count_ =
      std::clamp<size_t>(std::max<size_t>(unit_count, domain_count), needed_domain_count_, kMaxWriteSetWidth);
  const size_t required_count = unit_count + std::ranges::count_if(members_, [&](const Member& member) {
                                  return placement.uses_domain(get_target(member).domain_id);
                                });
  const size_t spare_count = disks_.has_long_queues() ? kBusySpareMemberCount : kSpareMemberCount;
  const size_t min_width =
      options_.width > 0 ? std::max<size_t>(required_count, options_.width) : required_count + spare_count;
  const size_t width =
      options_.width > 0 ? min_width : std::max<size_t>(min_width, pending_bytes_ / kPendingBytesPerMember);
  needed_width_ = std::clamp<size_t>(width, needed_width_, kMaxWriteSetWidth);
  // A set that has fewer members than its width has found no more targets, or has just lost some.
  const bool is_too_narrow =
      std::min<size_t>(min_width, kMaxWriteSetWidth) > std::max(width_, members_.size());
  const auto is_due = [&] {
    const auto is_exhausted = [&](const Member& member) {
      return is_filling_up(member) || (now >= next_renewal_time_ && has_used_quota(member));
    };
    return (now >= next_renewal_time_ && (is_resuming_ || members_.size() < needed_width_)) ||
           std::ranges::any_of(members_, is_exhausted);
  };
  if (renewal_.size() == 0 &&
      (is_too_narrow || needed_width_ >= 2 * std::max(width_, members_.size()) || is_due()))
    renewal_.spawn(renew_members());
  if (renewal_.size() > 0 && now < renewal_deadline_ && members_.size() < unit_count)
    co_await renewed_.wait_until(renewal_deadline_);
  if (members_.empty() && !fixed_group_id_) draw_group();
}

std::vector<TargetId> WriteSet::list_members(size_t max_count) const {
  std::vector<TargetId> target_ids;
  for (const Member& member : std::span(members_).first(std::min(max_count, members_.size())))
    target_ids.push_back(member.target_id);
  return target_ids;
}

void WriteSet::record_placement(TargetId target_id, uint64_t byte_count) {
  if (std::ranges::count(members_, target_id, &Member::target_id) == 0) {
    if (members_.size() >= width_ || !is_in_group(*connection_.get_map()->find_target(target_id))) return;
    add_member(target_id);
  }
  uint64_t max_available_bytes = 1;
  for (const Member& member : members_)
    max_available_bytes = std::max(max_available_bytes, get_target(member).available_bytes);
  const auto member = std::ranges::find(members_, target_id, &Member::target_id);
  const auto available_bytes = static_cast<double>(
      std::max<uint64_t>(get_target(*member).available_bytes, max_available_bytes / 64 + 1));
  const bool is_turn_long = byte_count < kLargeUnitSize && disks_.has_short_queues();
  double turn_bytes = std::min((is_turn_long ? kLongTurnBytes : kShortTurnBytes) * available_bytes /
                                   static_cast<double>(max_available_bytes),
                               available_bytes / 64);
  if (member->latency > 0s) {
    turn_bytes *= std::clamp(to_seconds(get_typical_latency()) / to_seconds(member->latency),
                             1 / kMaxLatencyRatio, kMaxLatencyRatio);
  }
  byte_count = std::max(byte_count, 4 * kKiB);
  member->placed_bytes += byte_count;
  const double previous_turn =
      std::exchange(member->turn, member->turn + static_cast<double>(byte_count) / turn_bytes);
  if (std::floor(member->turn) == std::floor(previous_turn)) return;
  const Member moved_member = *member;
  members_.erase(member);
  insert_member(moved_member);
}

void WriteSet::record_latency(TargetId target_id, Duration latency) {
  const auto member = std::ranges::find(members_, target_id, &Member::target_id);
  if (member != members_.end())
    member->latency = member->latency == 0s ? latency : (member->latency + latency) / 2;
}

Duration WriteSet::get_typical_latency() const {
  absl::InlinedVector<Duration, 32> latencies;
  for (const Member& member : members_) {
    if (member.latency > 0s) latencies.push_back(member.latency);
  }
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + (latencies.size() - 1) / 2;
  std::ranges::nth_element(latencies, median);
  return *median;
}

}  // namespace ridge
