#pragma once

#include <string>
#include <vector>

#include "cluster/connection.h"

namespace ridge {

// The sums over the targets of one storage server, or of the whole cluster.
struct StorageSummary {
  uint32_t up_target_count = 0;  // They also answered the last probe.
  uint32_t down_target_count = 0;
  uint32_t failed_target_count = 0;
  bool is_draining = false;
  bool is_removed = true;                        // All targets are.
  TargetHealth health = TargetHealth::kHealthy;  // The worst of the targets.
  // These exclude failed targets.
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t blob_count = 0;
  uint64_t backlog_bytes = 0;

  void add_target(const TargetInfo& target, const TargetReport& report);
  // "up", "down" (some target is) or "failed" (all are).
  std::string_view get_state() const;
};

// A target that does not work although its server runs.
struct FailedDisk {
  TargetId target_id{};
  std::string reason;
};

// It leaves out a disk that was replaced in its directory, and one that an operator has drained.
std::vector<FailedDisk> list_failed_disks(const GetClusterStatusReply& status);

StorageSummary summarize_cluster(const GetClusterStatusReply& status);
// The result is parallel to `status.map.servers`.
std::vector<StorageSummary> summarize_servers(const GetClusterStatusReply& status);

}  // namespace ridge
