// The counters and the lists of cluster_admin.h.

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "base/saturation.h"
#include "protocol/failed_save_messages.h"

namespace ridge {
namespace {

// Longer than an election, and than a shard waits for its count of outages.
constexpr Duration kShardStatusTimeout = 5s;
constexpr size_t kMaxPathLookupCount = 256;

void add_elements(std::vector<uint64_t>& totals, const std::vector<uint64_t>& values) {
  totals.resize(std::max(totals.size(), values.size()));
  for (size_t index = 0; index < values.size(); ++index) totals[index] += values[index];
}

void add_shard_status(ShardStatus& total, const ShardStatus& shard) {
  const FileCounts previous = total.counts;
  add_file_counts(total.counts, shard.counts);
  total.counts.logical_bytes = add_saturating(previous.logical_bytes, shard.counts.logical_bytes);
  total.counts.unprotected_bytes =
      add_saturating(previous.unprotected_bytes,
                     add_saturating(shard.counts.unprotected_bytes, shard.outage_counts.unprotected_bytes));
  total.counts.degraded_file_count += shard.outage_counts.degraded_file_count;
  total.counts.unprotected_file_count += shard.outage_counts.unprotected_file_count;
  total.outage_counts.unprotected_bytes =
      add_saturating(total.outage_counts.unprotected_bytes, shard.outage_counts.unprotected_bytes);
  total.outage_counts.degraded_file_count += shard.outage_counts.degraded_file_count;
  total.outage_counts.unprotected_file_count += shard.outage_counts.unprotected_file_count;
  total.outage_counts.unavailable_file_count += shard.outage_counts.unavailable_file_count;
  total.outage_counts.is_partial |= shard.outage_counts.is_partial;
  total.statistics.completed_task_count += shard.statistics.completed_task_count;
  total.statistics.failed_task_count += shard.statistics.failed_task_count;
  total.statistics.written_bytes += shard.statistics.written_bytes;
  total.statistics.repaired_bytes += shard.statistics.repaired_bytes;
  total.statistics.throttled_write_count += shard.statistics.throttled_write_count;
  total.statistics.scanned_record_count += shard.statistics.scanned_record_count;
  add_elements(total.statistics.exposure.counts, shard.statistics.exposure.counts);
  total.lifecycle_counts += shard.lifecycle_counts;
  std::ranges::copy(shard.inconsistencies, std::back_inserter(total.inconsistencies));
  total.running_task_count += shard.running_task_count;
  total.open_grant_count += shard.open_grant_count;
  total.unchecked_target_count = std::max(total.unchecked_target_count, shard.unchecked_target_count);
  total.oldest_queue_age = std::max(total.oldest_queue_age, shard.oldest_queue_age);
}

std::string explain_damage(const DamagedFile& file, const ClusterMap& map) {
  absl::btree_set<std::string> causes;
  for (const TargetId target_id : file.target_ids) {
    if (target_id == kUnsavedBlob.target_id) {
      causes.insert("their writer failed to save them");
      continue;
    }
    const TargetInfo* target = map.find_target(target_id);
    const TargetState state = target != nullptr ? target->state : TargetState::kDown;
    causes.insert(fmt::format("{} {}", get_server_name(map, target_id),
                              state == TargetState::kFailed ? "has failed"
                              : state == TargetState::kDown ? "is down"
                                                            : "no longer has an intact blob"));
  }
  return fmt::format("no other mirror or parity holds the current bytes, and {}", fmt::join(causes, ", "));
}

// What a shard has listed for one file. Either part may be empty.
struct ListedFile {
  DamagedFile damage;
  FlaggedFile flag;
};

LostFile describe_file(InodeId inode_id, std::string path, const ListedFile& file, const ClusterMap& map) {
  const auto& [damage, flag] = file;
  LostFile result{inode_id, std::move(path), LostState::kFailedSave,
                  unite_ranges(damage.lost_ranges, damage.unavailable_ranges)};
  if (!result.ranges.empty()) {
    result.state = damage.lost_ranges.empty() ? LostState::kUnavailable : LostState::kLost;
    result.reason = explain_damage(damage, map);
  }
  if (flag.failed_save == FailedSave::kNone) return result;
  if (!result.reason.empty()) result.reason += "; also, ";
  if (flag.failed_save == FailedSave::kMappedStores) {
    if (flag.size > 0) result.ranges = {{0, flag.size}};
    result.reason += "a client failed to save stores into a mapping, so reads fail";
  } else {
    result.reason += "a client failed to save some writes, so the file has its earlier bytes";
  }
  result.reason += "; write it again, or run 'ridge lost dismiss'";
  return result;
}

enum class Completeness : uint8_t { kPartial, kComplete };

class LostFileLister {
 public:
  LostFileLister(NamespaceClient& client, ClusterConnection& connection, ClusterView view,
                 std::function<void(const LostFile&)> visitor)
      : client_(client), connection_(connection), view_(std::move(view)), visitor_(std::move(visitor)) {}

  Task<Result<Completeness>> list_shard(ShardId shard_id) {
    ListDamagedFilesRequest request{view_.map.epoch, view_.unreachable_target_ids};
    absl::btree_map<InodeId, ListedFile> files;
    for (std::optional<InodeId> next_id = InodeId{}; next_id;) {
      RIDGE_CO_ASSIGN(const ListFailedSavesReply reply,
                      co_await connection_.call_shard(shard_id, ListFailedSavesRequest{*next_id}));
      for (const FlaggedFile& flag : reply.files) files[flag.inode_id].flag = flag;
      next_id = reply.next_inode_id;
    }
    bool is_complete = true;
    Status status;
    TaskGroup lookups;
    do {
      RIDGE_CO_ASSIGN(ListDamagedFilesReply reply, co_await connection_.call_shard(shard_id, request));
      is_complete &= !reply.is_partial;
      request.cursor = std::move(reply.next_cursor);
      for (const DamagedFile& entry : reply.files) merge_entry(files[entry.inode_id].damage, entry);
      while (!files.empty() && (request.cursor.empty() || files.begin()->first < reply.end_inode_id)) {
        co_await lookups.join(kMaxPathLookupCount);
        auto entry = files.extract(files.begin());
        lookups.spawn(report_file(entry.key(), std::move(entry.mapped()), status));
      }
    } while (!request.cursor.empty() && status);
    co_await lookups.join();
    RIDGE_CO_TRY(status);
    co_return is_complete ? Completeness::kComplete : Completeness::kPartial;
  }

 private:
  static void merge_entry(DamagedFile& file, const DamagedFile& entry) {
    file.path = entry.path;
    file.lost_ranges = unite_ranges(file.lost_ranges, entry.lost_ranges);
    file.unavailable_ranges = unite_ranges(file.unavailable_ranges, entry.unavailable_ranges);
    for (const TargetId target_id : entry.target_ids) {
      if (std::ranges::count(file.target_ids, target_id) == 0) file.target_ids.push_back(target_id);
    }
  }

  Task<> report_file(InodeId inode_id, ListedFile file, Status& status) {
    Result<std::string> path = file.damage.path.empty() ? file.flag.path : file.damage.path;
    if (path->empty()) path = co_await client_.get_path(inode_id);
    if (path.has_error_code(ErrorCode::kStaleHandle)) co_return;
    if (!path && !path.has_error_code(ErrorCode::kNotFound)) {
      status = path.error();
      co_return;
    }
    visitor_(describe_file(inode_id, path ? *path : "", file, view_.map));
  }

  NamespaceClient& client_;
  ClusterConnection& connection_;
  ClusterView view_;
  std::function<void(const LostFile&)> visitor_;
};

}  // namespace

Task<Result<ShardStatus>> get_file_status(ClusterConnection& connection) {
  RIDGE_CO_ASSIGN(const std::vector<ShardStatus> shards,
                  co_await call_all_shards(connection, GetShardStatusRequest{}));
  ShardStatus total;
  for (const ShardStatus& shard : shards) add_shard_status(total, shard);
  co_return total;
}

Task<Result<PartialFileStatus>> get_partial_file_status(ClusterConnection& connection,
                                                        const ClusterView* view) {
  GetShardStatusRequest request;
  if (view != nullptr) request = {view->map.epoch, true, view->unreachable_target_ids};
  std::vector<Task<std::optional<Result<ShardStatus>>>> calls;
  for (uint32_t id = 1; id <= connection.get_map()->get_shard_count(); ++id)
    calls.push_back(with_timeout(kShardStatusTimeout, connection.call_shard(ShardId{id}, request)));
  PartialFileStatus status;
  uint32_t id = 0;
  for (const std::optional<Result<ShardStatus>>& reply : co_await when_all(std::move(calls))) {
    ++id;
    if (!reply || reply->has_error_code(ErrorCode::kTimeout) ||
        reply->has_error_code(ErrorCode::kUnreachable)) {
      status.unavailable_shard_ids.push_back(ShardId{id});
      continue;
    }
    RIDGE_CO_TRY(*reply);
    add_shard_status(status.total, **reply);
  }
  co_return status;
}

Duration get_quantile(const DurationHistogram& histogram, double fraction) {
  const uint64_t total_count = std::reduce(histogram.counts.begin(), histogram.counts.end());
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < histogram.counts.size(); ++bucket) {
    count += histogram.counts[bucket];
    if (count == 0 || static_cast<double>(count) < fraction * static_cast<double>(total_count)) continue;
    const double factor = std::exp2(static_cast<double>(bucket) / DurationHistogram::kBucketsPerDoubling);
    return std::chrono::duration_cast<Duration>(1ms * factor);
  }
  return {};
}

DurationHistogram subtract_histogram(DurationHistogram later, const DurationHistogram& earlier) {
  for (size_t bucket = 0; bucket < std::min(later.counts.size(), earlier.counts.size()); ++bucket) {
    later.counts[bucket] -= std::min(later.counts[bucket], earlier.counts[bucket]);
  }
  return later;
}

Task<Status> list_lost_files(NamespaceClient& client, ClusterConnection& connection,
                             std::function<void(const LostFile&)> visitor) {
  RIDGE_CO_ASSIGN(ClusterView view, co_await fetch_cluster_view(connection));
  LostFileLister lister(client, connection, std::move(view), std::move(visitor));
  RIDGE_CO_ASSIGN(const std::vector<Completeness> results,
                  co_await run_on_shards<Completeness>(
                      connection, std::bind_front(&LostFileLister::list_shard, &lister)));
  if (std::ranges::count(results, Completeness::kPartial) == 0) co_return {};
  co_return make_error(ErrorCode::kBusy,
                       "the list may be incomplete: restarted servers are still being asked for their blobs; "
                       "run 'ridge repair wait' first");
}

}  // namespace ridge
