#pragma once

// Operator functions on all files of a cluster.

#include <functional>
#include <string>
#include <vector>

#include "admin/cluster_view.h"
#include "client/namespace/namespace_client.h"
#include "cluster/rebalancing.h"
#include "protocol/mirror_messages.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {

// Returns the sum of the stored counters of all shards, which do not reflect targets that are only down.
// `oldest_queue_age` and `unchecked_target_count` are maxima.
Task<Result<ShardStatus>> get_file_status(ClusterConnection& connection);

struct PartialFileStatus {
  ShardStatus total;  // Of the other shards.
  std::vector<ShardId> unavailable_shard_ids;

  // False if the counts are lower bounds.
  bool is_exact() const {
    return unavailable_shard_ids.empty() && !total.outage_counts.is_partial &&
           total.unchecked_target_count == 0;
  }
};

// As get_file_status(), but it leaves out the shards that do not answer within a few seconds. With a `view`,
// `counts` includes the files that its unreachable targets leave degraded or unprotected.
Task<Result<PartialFileStatus>> get_partial_file_status(ClusterConnection& connection,
                                                        const ClusterView* view);

// Returns the upper bound of the bucket with that fraction of the samples at or below it, or zero without
// any.
Duration get_quantile(const DurationHistogram& histogram, double fraction);
// Returns the samples that `later` has beyond `earlier`.
DurationHistogram subtract_histogram(DurationHistogram later, const DurationHistogram& earlier);

// A pause returns once no background resync can commit. connection.get_settings() has the flag.
Task<Status> set_resync_paused(ClusterConnection& connection, bool is_paused);

struct WaitResult {
  // kProtected is exit code 0, kPending (the deadline passed) is 1, and the others are 3.
  WaitOutcome outcome = WaitOutcome::kPending;
  uint64_t pending_file_count = 0;
  uint64_t lost_file_count = 0;
  uint64_t unplaceable_file_count = 0;
  uint64_t nonredundant_file_count = 0;           // They do not affect `outcome`.
  uint64_t failed_save_file_count = 0;            // Nor do these.
  std::vector<std::string> pending_server_names;  // Unreachable and not yet failed.
};

struct WaitOptions {
  TimePoint deadline = TimePoint::max();
  std::function<void(const WaitResult&)> report_progress;  // Optional. Called about once a second.
  // A file does not count as lost if it only lacks bytes that were never saved, and its other bytes meet the
  // wait's condition.
  bool is_for_maintenance = false;
  // If not empty, such a file needs redundancy only in its chunks with a blob on these servers.
  std::vector<std::string> stopped_server_names;
};

// Waits until all that was saved before the call is protected, also while writers continue. A file is
// pending while servers that are down leave it unreadable, without redundancy or without a placement.
Task<Result<WaitResult>> wait_for_resync(ClusterConnection& connection, WaitOptions options = {});
// Waits until every server answers or is failed, and no blob remains to be rebuilt or drained.
Task<Result<WaitResult>> wait_for_repair(ClusterConnection& connection, WaitOptions options = {});

// A file has the first of these that applies.
enum class LostState : uint8_t { kLost, kUnavailable, kFailedSave };

struct LostFile {
  InodeId inode_id{};
  std::string path;  // Empty for a file without a name.
  LostState state = LostState::kLost;
  RangeList ranges;  // All that cannot be read now.
  std::string reason;
};

// Calls `visitor` once for each file with a failed save or with bytes that cannot be read now. It then fails
// with kBusy if there may be more.
Task<Status> list_lost_files(NamespaceClient& client, ClusterConnection& connection,
                             std::function<void(const LostFile&)> visitor);

struct CheckReport {
  uint64_t file_count = 0;
  uint64_t blob_count = 0;
  uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first 1,000.
};

// `ridge fsck`: checks the namespace, every layout, index and counter, that each referenced blob is on its
// disk, and that no target keeps garbage. It is exact while the cluster is in use. With `should_read_blobs`
// the targets verify the contents of every blob.
Task<Result<CheckReport>> check_cluster(NamespaceClient& client, ClusterConnection& connection,
                                        bool should_read_blobs = true);

}  // namespace ridge
