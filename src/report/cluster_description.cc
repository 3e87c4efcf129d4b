#include "report/cluster_description.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "layout/pools.h"
#include "layout/writable_space.h"
#include "protocol/maintenance_messages.h"
#include "protocol/namespace_messages.h"
#include "report/pool_description.h"
#include "report/server_summary.h"

namespace ridge {
namespace {

// `ridge status` also works while the root directory's shard has no leader.
constexpr Duration kRootPolicyTimeout = 1s;

// The time between the two samples of the resync rate, which are only taken while there is a backlog.
constexpr Duration kRateSampleInterval = 200ms;
constexpr const char* kFailedDiskHealth = "failed-disk";

uint64_t get_queue_length(const FileCounts& counts) {
  return counts.exposed_queue_length + counts.redundant_queue_length;
}

// `status` is the rest of the object of `ridge status`.
std::string summarize_safety(const Json& status) {
  std::vector<std::string> problems;
  for (const char* state : {"lost", "unavailable", "unprotected", "degraded"}) {
    const uint64_t count = status.at(fmt::format("{}_file_count", state));
    if (count > 0) problems.push_back(fmt::format("{} {}", count, state));
  }
  const uint64_t file_count = status.at("file_count");
  const size_t shard_count = status.at("unavailable_shards").size();
  std::string text;
  if (status.at("counts_are_lower_bounds")) {
    text = shard_count > 0 ? fmt::format("unknown: {} metadata shards do not answer", shard_count)
                           : "unknown: files are still being checked after a server changed its state";
    if (!problems.empty()) text += fmt::format("; at least {}", fmt::join(problems, ", "));
  } else {
    text = problems.empty() ? fmt::format("all {} files are protected", file_count)
                            : fmt::format("of {} files, {}", file_count, fmt::join(problems, ", "));
  }
  if (const uint64_t count = status.at("failed_save_file_count"); count > 0)
    text += fmt::format("; {} files have a failed save", count);
  if (!status.at("full_meta_nodes").empty()) text += "; a metadata disk is full, so new files are refused";
  if (const Json& messages = status.at("metadata_inconsistencies"); !messages.empty())
    text += fmt::format("; the metadata had an inconsistency ({})", messages.front().get<std::string>());
  if (!status.at("failed_disks").empty())
    text += fmt::format("; {} disks have failed", status.at("failed_disks").size());
  if (!status.at("maintenance_servers").empty())
    text += fmt::format("; {} servers are in maintenance", status.at("maintenance_servers").size());
  return status.at("resync_paused") && !problems.empty() ? text + "; resync is paused" : text;
}

// `entries` is parallel to `rows`.
template <typename Entry>
std::vector<Json> drop_removed_rows(std::vector<Json> rows, const std::vector<Entry>& entries) {
  std::vector<Json> result;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!entries[index].is_removed) result.push_back(std::move(rows[index]));
  }
  return result;
}

Json describe_nodes(const GetClusterStatusReply& cluster) {
  const std::vector<StorageSummary> servers = summarize_servers(cluster);
  Json object = {{"server_count", std::ranges::count(servers, false, &StorageSummary::is_removed)},
                 {"down_servers", Json::array()},
                 {"failed_servers", Json::array()},
                 {"failed_disks", Json::array()},
                 {"slow_servers", Json::array()},
                 {"half_connected_servers", Json::array()},
                 {"down_meta_nodes", Json::array()},
                 {"low_space_meta_nodes", Json::array()},
                 {"full_meta_nodes", Json::array()},
                 {"mass_outage", cluster.is_mass_outage}};
  for (size_t index = 0; index < servers.size(); ++index) {
    if (servers[index].is_removed) continue;
    const std::string& name = cluster.map.servers[index].name;
    const std::string_view state = servers[index].get_state();
    if (state != "up") object[fmt::format("{}_servers", state)].push_back(name);
    if (servers[index].health == TargetHealth::kSlow) object["slow_servers"].push_back(name);
    if (servers[index].health == TargetHealth::kHalfConnected)
      object["half_connected_servers"].push_back(name);
  }
  for (const FailedDisk& disk : list_failed_disks(cluster)) {
    object["failed_disks"].push_back(
        {{"server", get_server_name(cluster.map, disk.target_id)},
         {"target_id", disk.target_id},
         {"directory", cluster.targets[to_integer(disk.target_id) - 1].directory},
         {"reason", disk.reason}});
  }
  for (const MetaNodeInfo& node : cluster.map.meta_nodes) {
    if (!node.is_up && !node.is_removed) object["down_meta_nodes"].push_back(node.name);
    if (node.disk_state >= MetaDiskState::kLow) object["low_space_meta_nodes"].push_back(node.name);
    if (node.disk_state == MetaDiskState::kFull) object["full_meta_nodes"].push_back(node.name);
  }
  return object;
}

Json describe_storage(Json row, const StorageSummary& summary) {
  row.update({{"state", summary.get_state()},
              {"health", summary.up_target_count > 0 ? Json(get_health_name(summary.health)) : Json()},
              {"draining", summary.is_draining},
              {"blob_count", summary.blob_count},
              {"stored_bytes", summary.stored_bytes},
              {"available_bytes", summary.available_bytes},
              {"capacity_bytes", summary.capacity_bytes}});
  return row;
}

}  // namespace

Task<Status> describe_resync(ClusterConnection& connection, const PartialFileStatus& files, Json& object) {
  const ShardStatus& status = files.total;
  const bool is_complete = files.unavailable_shard_ids.empty();
  // These files wait for servers or space, which no rate predicts.
  const bool is_time_known = is_complete && status.counts.unplaceable_file_count +
                                                    status.counts.retrying_file_count +
                                                    status.outage_counts.unprotected_file_count ==
                                                0;
  const uint64_t queue_length = get_queue_length(status.counts);
  object.update({{"queued_file_count", queue_length},
                 {"unplaceable_file_count", status.counts.unplaceable_file_count},
                 {"repairing_file_count", status.counts.repairing_file_count},
                 {"oldest_queued_age_s", to_seconds(status.oldest_queue_age)},
                 {"resync_bytes_per_second", 0},
                 {"resync_time_left_s", queue_length == 0 && is_time_known ? Json(0) : Json()},
                 {"resync_written_bytes", status.statistics.written_bytes},
                 {"repaired_bytes", status.statistics.repaired_bytes},
                 {"scanned_record_count", status.statistics.scanned_record_count}});
  if (queue_length == 0 || !is_complete || connection.get_settings().is_resync_paused) co_return {};
  const TimePoint start_time = get_time();
  co_await sleep_for(kRateSampleInterval);
  RIDGE_CO_ASSIGN(const PartialFileStatus later_files, co_await get_partial_file_status(connection, nullptr));
  if (!later_files.unavailable_shard_ids.empty()) co_return {};
  const ShardStatus& later = later_files.total;
  const double elapsed_s = to_seconds(get_time() - start_time);
  // The statistics of a shard restart with each leader, so they can fall.
  const uint64_t written_bytes = std::max(later.statistics.written_bytes, status.statistics.written_bytes) -
                                 status.statistics.written_bytes;
  object["resync_bytes_per_second"] = static_cast<uint64_t>(static_cast<double>(written_bytes) / elapsed_s);
  if (const uint64_t later_length = get_queue_length(later.counts);
      later_length < queue_length && is_time_known) {
    object["resync_time_left_s"] =
        elapsed_s * static_cast<double>(queue_length) / static_cast<double>(queue_length - later_length);
  }
  co_return {};
}

Task<Policy> fetch_root_policy(ClusterConnection& connection) {
  const auto root = co_await with_timeout(
      kRootPolicyTimeout,
      connection.call_shard(get_shard_id(kRootInode), GetInodeRequest{.inode_id = kRootInode}));
  const std::optional<Policy> policy = root && *root ? (*root)->attributes.policy : std::nullopt;
  co_return policy.value_or(connection.get_settings().default_policy);
}

Json describe_space(const GetClusterStatusReply& cluster, const Policy& policy, const FileCounts& counts) {
  BytesByPool available_bytes;
  for (const TargetInfo& target : cluster.map.targets) {
    if (is_target_writable(target))
      available_bytes[target.pool_id][target.domain_id] +=
          cluster.targets.at(to_integer(target.id) - 1).status.available_bytes;
  }
  const WritableSpace space = count_writable_space(available_bytes, make_file_layout(policy));
  const StorageSummary total = summarize_cluster(cluster);
  return {{"logical_bytes", counts.logical_bytes},   {"stored_bytes", total.stored_bytes},
          {"referenced_bytes", counts.stored_bytes}, {"available_bytes", space.stored_bytes},
          {"writable_bytes", space.logical_bytes},   {"capacity_bytes", total.capacity_bytes}};
}

Task<Status> describe_cluster(ClusterConnection& connection, const ClusterView& cluster, Json& object) {
  RIDGE_CO_ASSIGN(const PartialFileStatus files, co_await get_partial_file_status(connection, &cluster));
  const ShardStatus& status = files.total;
  const FileCounts& counts = status.counts;
  object = {{"summary", ""},
            {"file_count", counts.file_count},
            {"stale_file_count", counts.stale_file_count},
            {"unprotected_file_count", counts.unprotected_file_count},
            {"unprotected_bytes", counts.unprotected_bytes},
            {"degraded_file_count", counts.degraded_file_count},
            {"unavailable_file_count", status.outage_counts.unavailable_file_count},
            {"lost_file_count", counts.lost_file_count},
            {"failed_save_file_count", counts.failed_save_file_count},
            {"counts_are_lower_bounds", !files.is_exact()},
            {"unavailable_shards", files.unavailable_shard_ids},
            {"resync_paused", cluster.settings.is_resync_paused}};
  RIDGE_CO_TRY(co_await describe_resync(connection, files, object));
  const Policy policy = co_await fetch_root_policy(connection);
  object.update(describe_space(cluster, policy, counts));
  object["pools"] = list_pool_rows(cluster);
  object["six_server_loss_probability"] = compute_loss_probability(cluster.map, policy, 6);
  object["displaced_chunk_count"] = counts.displaced_chunk_count;
  const LifecycleCounts& lifecycle = status.lifecycle_counts;
  object.update({{"lifecycle_unconverted_file_count", lifecycle.unconverted_file_count},
                 {"lifecycle_failing_file_count", lifecycle.failing_file_count},
                 {"lifecycle_converted_file_count", lifecycle.converted_file_count},
                 {"lifecycle_expired_file_count", lifecycle.expired_file_count}});
  object["metadata_inconsistencies"] = status.inconsistencies;
  object["pending_deletion_count"] = counts.pending_deletion_count;
  object.update(describe_nodes(cluster));
  RIDGE_CO_ASSIGN(const ListMaintenanceReply maintenance,
                  co_await connection.call_shard(kRootShard, ListMaintenanceRequest()));
  object["maintenance_servers"] = Json::array();
  for (const MaintenanceEntry& server : maintenance.servers)
    object["maintenance_servers"].push_back(server.server_name);
  object["summary"] = summarize_safety(object);
  co_return {};
}

std::vector<Json> list_target_rows(const GetClusterStatusReply& status) {
  std::vector<Json> rows;
  for (size_t index = 0; index < status.targets.size(); ++index) {
    const TargetInfo& target = status.map.targets.at(index);
    const TargetReport& report = status.targets[index];
    StorageSummary summary;
    summary.add_target(target, report);
    Json row = describe_storage({{"name", get_server_name(status.map, target.id)}, {"target_id", target.id}},
                                summary);
    row.update({{"pool", get_pool_name(status.map, target.pool_id)},
                {"placement_group", target.group_id},
                {"address", format_address(target.address)},
                {"directory", report.directory},
                {"health_reason", report.health_reason.empty() ? Json() : Json(report.health_reason)},
                {"write_failure",
                 report.status.write_failure.empty() ? Json() : Json(report.status.write_failure)}});
    rows.push_back(std::move(row));
  }
  for (const FailedDisk& disk : list_failed_disks(status))
    rows[to_integer(disk.target_id) - 1].update(
        {{"health", kFailedDiskHealth}, {"health_reason", disk.reason}});
  return drop_removed_rows(std::move(rows), status.targets);
}

std::vector<Json> list_server_rows(const GetClusterStatusReply& status) {
  std::vector<Json> rows;
  for (const StorageSummary& summary : summarize_servers(status)) {
    const ServerInfo& server = status.map.servers[rows.size()];
    rows.push_back(describe_storage({{"name", server.name},
                                     {"failure_domain", server.domain_name},
                                     {"target_count", summary.up_target_count + summary.down_target_count}},
                                    summary));
    rows.back().update({{"failed_disks", Json::array()}, {"pool", nullptr}, {"placement_group", nullptr}});
  }
  for (const TargetInfo& target : status.map.targets) {
    Json& row = rows[to_integer(target.server_id) - 1];
    if (target.is_declared_lost && !row["pool"].is_null()) continue;
    row.update({{"pool", get_pool_name(status.map, target.pool_id)}, {"placement_group", target.group_id}});
  }
  for (const FailedDisk& disk : list_failed_disks(status)) {
    Json& row = rows[to_integer(status.map.find_target(disk.target_id)->server_id) - 1];
    row["health"] = kFailedDiskHealth;
    row["failed_disks"].push_back(status.targets[to_integer(disk.target_id) - 1].directory);
  }
  return drop_removed_rows(std::move(rows), summarize_servers(status));
}

}  // namespace ridge
