#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/connection.h"
#include "layout/placement.h"
#include "runtime/task_group.h"
#include "transfer/disk_monitor.h"
#include "transfer/target_monitor.h"

namespace ridge {

// The few targets on which one writer stores its new blobs (docs/scaling.md). That bounds its connections,
// and makes batches large. The root group assigns the members, and the writer chooses its own while that does
// not answer. Members take turns, and one that is fuller or slower gets fewer. All are in one
// placement group of one pool.
class WriteSet {
 public:
  WriteSet(ClusterConnection& connection, const TargetMonitor& monitor, const DiskMonitor& disks,
           WriteSetOptions options, PoolId pool_id, std::optional<PlacementGroupId> fixed_group_id)
      : connection_(connection),
        monitor_(monitor),
        disks_(disks),
        options_(options),
        pool_id_(pool_id),
        fixed_group_id_(fixed_group_id),
        group_id_(fixed_group_id) {}

  std::optional<PlacementGroupId> get_group_id() const { return group_id_; }
  // Returns true if the set is in that group, which a set without one joins.
  bool try_adopt_group(PlacementGroupId group_id) {
    group_id_ = group_id_.value_or(group_id);
    return group_id_ == group_id;
  }

  // Counts `byte_count` bytes as in flight until the result is destroyed. More bytes make the set wider.
  [[nodiscard]] auto track_pending_bytes(uint64_t byte_count) {
    pending_bytes_ += byte_count;
    return absl::Cleanup([=, this] { pending_bytes_ -= byte_count; });
  }
  // Starts to renew the set if that is due. It waits briefly if the set is too narrow for `unit_count` units
  // beside `placement`. `domain_count` is what the protected chunk needs, or zero.
  Task<> prepare_members(size_t unit_count, const ChunkPlacement& placement, uint32_t domain_count);
  // Calls visitor(target) for the healthy members, the next to be used first, until it returns true. Returns
  // whether it did.
  template <typename Visitor>
  bool visit_members(Visitor visitor) const {
    return std::ranges::any_of(members_, [&](const Member& member) {
      return is_eligible(get_target(member)) && visitor(get_target(member));
    });
  }
  std::vector<TargetId> list_members(size_t max_count) const;
  void record_placement(TargetId target_id, uint64_t byte_count);
  void record_latency(TargetId target_id, Duration latency);
  // Returns the median of the members' recent put latencies, or zero if there are none.
  Duration get_typical_latency() const;

 private:
  struct Member {
    TargetId target_id{};
    uint64_t placed_bytes = 0;
    // Rises with each placement. The member keeps its position in the order until the integer part changes.
    double turn = 0;
    Duration latency{};  // A moving average.
  };

  bool is_in_group(const TargetInfo& target) const {
    return target.pool_id == pool_id_ && target.group_id == group_id_;
  }
  bool is_eligible(const TargetInfo& target) const;
  // For use while the root group does not answer.
  void draw_group();
  Task<> renew_members();
  void add_member(TargetId target_id);
  void insert_member(Member member);
  bool has_used_quota(const Member& member) const;
  bool is_filling_up(const Member& member) const;
  const TargetInfo& get_target(const Member& member) const {
    return *connection_.get_map()->find_target(member.target_id);
  }

  ClusterConnection& connection_;
  const TargetMonitor& monitor_;
  const DiskMonitor& disks_;
  WriteSetOptions options_;
  PoolId pool_id_;
  std::optional<PlacementGroupId> fixed_group_id_;
  std::optional<PlacementGroupId> group_id_;
  size_t needed_domain_count_ = 0;  // The most that a chunk has needed since the last request.
  std::vector<Member> members_;     // The next to be used is first.
  uint64_t quota_bytes_ = UINT64_MAX;
  uint64_t pending_bytes_ = 0;
  size_t width_ = 0;         // Of the last request.
  size_t needed_width_ = 0;  // The most that a write has needed since.
  TimePoint next_renewal_time_ = TimePoint::min();
  TimePoint renewal_deadline_ = TimePoint::min();  // Writes wait for the present request until then.
  TimePoint idle_time_ = TimePoint::min();         // A write after this time resumes the set.
  bool is_resuming_ = false;
  Condition renewed_;
  TaskGroup renewal_;
};

}  // namespace ridge
