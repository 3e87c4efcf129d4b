#pragma once

#include <span>
#include <vector>

#include "protocol/space_messages.h"
#include "root/storage_monitor.h"

namespace ridge {

struct TargetSpace {
  DomainId domain_id{};
  uint64_t free_bytes = 0;
};

// Returns the least space that each target must keep so that `deferred_bytes` fit outside of any
// `domain_count - 1` failure domains, or `deferred_bytes` if no amount suffices.
uint64_t compute_reserved_bytes(std::span<const TargetSpace> targets, uint64_t deferred_bytes,
                                uint32_t domain_count);

// Serves protocol/space_messages.h, and derives PoolInfo::reserved_bytes from the shards' reports, and
// PoolInfo::min_blob_bytes.
class SpaceReserver {
 public:
  SpaceReserver(RootState& state, StorageMonitor& monitor);

  Task<Result<EmptyReply>> report_space(const Identity& caller, ReportSpaceRequest request);
  Task<Result<ReserveSpaceReply>> reserve_space(const Identity& caller, ReserveSpaceRequest request);
  Task<Result<EmptyReply>> refresh_target(const Identity& caller, RefreshTargetRequest request);
  Task<Result<GetSpaceActivityReply>> get_activity(const Identity& caller, GetSpaceActivityRequest request);

 private:
  struct Report {
    std::optional<ShardSpace> space;  // Unknown until the shard's first report in this term.
    TimePoint time;
  };

  Task<> run_updates();
  void update_reserved_bytes();
  void update_pool(PoolInfo pool);

  RootState& state_;
  StorageMonitor& monitor_;
  std::vector<Report> reports_;  // Shard n is at index n - 1.
  bool has_new_report_ = false;
  Condition report_received_;
  TaskGroup tasks_;
};

}  // namespace ridge
