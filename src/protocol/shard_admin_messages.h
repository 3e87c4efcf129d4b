#pragma once

// Requests of operators to one shard, about all of its files. All are safe to retry.

#include <boost/pfr/core.hpp>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "layout/chunk.h"
#include "rpc/message.h"

namespace ridge {

// Exact totals over regular files, kept by every layout transaction. Targets that are only down do not count
// as damage here.
struct FileCounts {
  uint64_t file_count = 0;
  uint64_t logical_bytes = 0;
  uint64_t stale_file_count = 0;
  uint64_t unprotected_file_count = 0;
  uint64_t unprotected_bytes = 0;
  uint64_t degraded_file_count = 0;
  uint64_t lost_file_count = 0;
  // The resync queue.
  uint64_t exposed_queue_length = 0;
  uint64_t redundant_queue_length = 0;
  uint64_t retrying_file_count = 0;     // A source or a worker is unreachable.
  uint64_t unplaceable_file_count = 0;  // Too few failure domains, or no space.
  uint64_t lost_queue_length = 0;
  // Queued files with a blob to replace, by whether it can be replaced.
  uint64_t repairing_file_count = 0;
  uint64_t unplaceable_repair_file_count = 0;
  // Blobs that a layout references, including those of deleted files that are not reclaimed yet.
  uint64_t blob_count = 0;
  uint64_t stored_bytes = 0;
  // Work of the garbage collector.
  uint64_t reclaiming_file_count = 0;
  uint64_t pending_deletion_count = 0;
  uint64_t deferred_bytes = 0;  // The sum of ChunkFlags::deferred_bytes.
  uint64_t failed_save_file_count = 0;
  uint64_t displaced_chunk_count = 0;

  bool operator==(const FileCounts&) const = default;
};

// Adds `sign` (1 or -1) times `counts` to `total`.
inline void add_file_counts(FileCounts& total, const FileCounts& counts, int sign = 1) {
  boost::pfr::for_each_field(total, [&](uint64_t& field, auto index) {
    field += static_cast<uint64_t>(sign) * boost::pfr::get<index>(counts);
  });
}

// Durations in logarithmic buckets: bucket i counts those up to 1 ms * 2^(i / kBucketsPerDoubling).
struct DurationHistogram {
  static constexpr int kBucketsPerDoubling = 8;

  std::vector<uint64_t> counts;
};

// Totals since the present leader was elected.
struct ResyncStatistics {
  uint64_t completed_task_count = 0;
  uint64_t failed_task_count = 0;
  uint64_t written_bytes = 0;
  uint64_t repaired_bytes = 0;  // The part of `written_bytes` that replaced or moved blobs.
  uint64_t throttled_write_count = 0;
  DurationHistogram exposure;         // From a commit until its file is synchronized.
  uint64_t scanned_record_count = 0;  // Read to find the files of particular targets.
};

// What the targets that are down add to FileCounts.
struct OutageCounts {
  uint64_t degraded_file_count = 0;
  uint64_t unprotected_file_count = 0;
  uint64_t unavailable_file_count = 0;  // Not lost, but some bytes cannot be read now.
  bool is_partial = false;              // Counting is still in progress, so these are lower bounds.
  uint64_t unprotected_bytes = 0;
};

// What lifecycle rules have done, and still have to do.
struct LifecycleCounts {
  uint64_t unconverted_file_count = 0;  // Also those whose delay has not passed.
  uint64_t failing_file_count = 0;      // Their last conversion or expiry failed.
  uint64_t converted_file_count = 0;
  uint64_t converted_bytes = 0;
  uint64_t expired_file_count = 0;
  uint64_t expired_bytes = 0;

  void operator+=(const LifecycleCounts& other) {
    boost::pfr::for_each_field(*this,
                               [&](uint64_t& field, auto index) { field += boost::pfr::get<index>(other); });
  }
};

struct ShardStatus {
  FileCounts counts;
  OutageCounts outage_counts;
  ResyncStatistics statistics;
  uint64_t running_task_count = 0;
  uint64_t open_grant_count = 0;
  uint64_t unchecked_target_count = 0;  // Their state changed, and their files are still being rechecked.
  Duration oldest_queue_age{};
  LifecycleCounts lifecycle_counts;          // Of the present rules.
  std::vector<std::string> inconsistencies;  // See list_inconsistencies(). Format version 6.
};

struct GetShardStatusRequest {
  static constexpr MethodId kMethod = 560;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ShardStatus;

  uint64_t map_epoch = 0;
  bool should_count_outages = false;             // Visits the files of the targets that are down.
  std::vector<TargetId> unreachable_target_ids;  // They count as down, whatever the map says.
};

// Replies once the shard obeys a map of at least `map_epoch`, and all that it did before is committed.
struct ApplyMapRequest {
  static constexpr MethodId kMethod = 561;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  uint64_t map_epoch = 0;
};

struct WaitForShardReply {
  uint64_t barrier = 0;
  bool is_finished = false;  // No pending files remain, and the two counts after it are final.
  uint64_t pending_file_count = 0;
  uint64_t lost_file_count = 0;
  uint64_t unplaceable_file_count = 0;
  uint64_t nonredundant_file_count = 0;  // A lower bound while files are queued.
  uint64_t failed_save_file_count = 0;
};

// Waits, for at most a second, until all that was saved before the first call is synchronized, lost or
// unplaceable, according to a map of at least `map_epoch`.
struct WaitForShardRequest {
  static constexpr MethodId kMethod = 562;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = WaitForShardReply;

  uint64_t map_epoch = 0;
  uint64_t barrier = 0;             // Zero in the first call, then that of the previous reply.
  bool is_repair_only = false;      // Waits only for the replacement of blobs.
  bool is_for_maintenance = false;  // See WaitOptions.
};

struct CountExposedFilesReply {
  uint64_t file_count = 0;
  std::string next_cursor;  // Empty at the end.
};

// Counts, in a page of the files of the targets that are down, those that are unreadable or would not survive
// another loss. The page ends soon after the first such file.
struct CountExposedFilesRequest {
  static constexpr MethodId kMethod = 564;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = CountExposedFilesReply;

  uint64_t map_epoch = 0;
  std::vector<TargetId> unreachable_target_ids;  // They count as down, whatever the map says.
  std::string cursor;
};

// Appends ranges of chunk `index` to those of earlier chunks, as offsets in the file.
inline void append_file_ranges(RangeList& file_ranges, const RangeList& chunk_ranges, ChunkIndex index) {
  const uint64_t offset = get_chunk_range(index).begin;
  for (const ByteRange range : chunk_ranges)
    append_range(file_ranges, {offset + range.begin, offset + range.end});
}

struct DamagedFile {
  InodeId inode_id{};
  RangeList lost_ranges;
  RangeList unavailable_ranges;
  std::vector<TargetId> target_ids;  // They hold the blobs that cannot be read.
  std::string path;                  // Only for a user key.
};

struct ListDamagedFilesReply {
  std::vector<DamagedFile> files;  // A file of several chunks may have several entries.
  std::string next_cursor;         // Empty at the end.
  InodeId end_inode_id{};          // Later pages have no entry of a lower inode.
  bool is_partial = false;         // A restarted target is still being asked for its blobs.
};

// Lists a page of the files that have bytes which cannot be read. See DamageFilter for user keys.
struct ListDamagedFilesRequest {
  static constexpr MethodId kMethod = 563;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListDamagedFilesReply;

  uint64_t map_epoch = 0;
  std::vector<TargetId> unreachable_target_ids;  // They count as down, whatever the map says.
  std::string cursor;
};

struct EvacuateTargetReply {
  uint64_t moved_bytes = 0;
  std::string next_cursor;  // Empty at the end.
};

// Moves blobs of a page of the target's files to other targets. A retry moves further blobs.
struct EvacuateTargetRequest {
  static constexpr MethodId kMethod = 565;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EvacuateTargetReply;

  TargetId target_id{};
  uint64_t max_bytes = 0;
  std::string cursor;
  std::vector<TargetId> excluded_target_ids;  // They are no destinations. It includes `target_id`.
  uint64_t map_epoch = 0;                     // Of a cluster map in which the destinations are writable.
};

struct CheckShardReply {
  bool is_finished = false;
  uint64_t checked_file_count = 0;
  uint64_t checked_blob_count = 0;
  uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first 1,000.
  uint64_t check_id = 0;
};

// Checks layouts, indexes, counters and grants against each other, and blobs against their targets. The check
// runs in the background, and each call waits for it for at most a second.
struct CheckShardRequest {
  static constexpr MethodId kMethod = 566;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = CheckShardReply;

  uint64_t map_epoch = 0;
  uint64_t check_id = 0;  // Zero in the first call, then that of the previous reply.
  bool should_read_blobs = false;
};

}  // namespace ridge
