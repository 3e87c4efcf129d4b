#pragma once

#include <absl/cleanup/cleanup.h>

#include <span>
#include <vector>

#include "cluster/connection.h"
#include "layout/placement.h"
#include "runtime/task_group.h"
#include "transfer/disk_monitor.h"
#include "transfer/target_monitor.h"

namespace ridge {

// The few targets on which one writer stores its new blobs (docs/scaling.md). That bounds its connections,
// and makes batches large. The root group assigns the members, and the writer chooses its own while that does
// not answer. Members take turns, and one that is fuller or slower gets fewer.
class WriteSet {
 public:
  WriteSet(ClusterConnection& connection, const TargetMonitor& monitor, const DiskMonitor& disks,
           WriteSetOptions options)
      : connection_(connection), monitor_(monitor), disks_(disks), options_(options) {}

  // Counts `byte_count` bytes as in flight until the result is destroyed. More bytes make the set wider.
  [[nodiscard]] auto track_pending_bytes(uint64_t byte_count) {
    pending_bytes_ += byte_count;
    return absl::Cleanup([=, this] { pending_bytes_ -= byte_count; });
  }
  // Starts to renew the set if that is due. It waits briefly if the set is too narrow for `unit_count` units
  // beside `placement`.
  Task<> prepare_members(size_t unit_count, const ChunkPlacement& placement);
  // Returns writable targets in distinct domains, best first. They are all members, unless fewer than
  // `unit_count` members are in domains that `placement` does not use. They point into the connection's map.
  std::vector<const TargetInfo*> list_candidates(size_t unit_count, const ChunkPlacement& placement,
                                                 std::span<const TargetId> excluded_target_ids) const;
  std::vector<TargetId> list_members(size_t max_count) const;
  bool is_healthy(const TargetInfo& target) const;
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
  std::vector<Member> members_;  // The next to be used is first.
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
