#include "monitoring/metrics.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

namespace ridge {
namespace {

struct ClusterMetric {
  const char* field;  // Of `ridge status`. The value of an array is its length.
  const char* name;
  const char* help;
};

constexpr ClusterMetric kClusterMetrics[] = {
    {"file_count", "ridge_cluster_files", "Regular files."},
    {"stale_file_count", "ridge_cluster_stale_files", "Files with a stale mirror."},
    {"unprotected_file_count", "ridge_cluster_unprotected_files", "Files that are not protected."},
    {"unprotected_bytes", "ridge_cluster_unprotected_bytes", "Size of the files that are not protected."},
    {"degraded_file_count", "ridge_cluster_degraded_files", "Files with a blob that cannot be read."},
    {"unavailable_file_count", "ridge_cluster_unavailable_files", "Files with bytes whose servers are down."},
    {"lost_file_count", "ridge_cluster_lost_files", "Files with bytes that have no source."},
    {"failed_save_file_count", "ridge_cluster_failed_save_files",
     "Files whose writer was not told of a failed save."},
    {"unplaceable_file_count", "ridge_cluster_unplaceable_files",
     "Files without enough failure domains or space."},
    {"queued_file_count", "ridge_cluster_queued_files", "Files in the resync queue."},
    {"repairing_file_count", "ridge_cluster_repairing_files", "Queued files with a blob to replace."},
    {"oldest_queued_age_s", "ridge_cluster_oldest_queued_age_seconds",
     "Age of the oldest file in the resync queue."},
    {"resync_paused", "ridge_cluster_resync_paused", "1 while background resync is paused."},
    {"resync_bytes_per_second", "ridge_cluster_resync_bytes_per_second",
     "Present write rate of resync and repair."},
    {"logical_bytes", "ridge_cluster_logical_bytes", "Sum of the file sizes."},
    {"stored_bytes", "ridge_cluster_stored_bytes", "Disk space in use."},
    {"available_bytes", "ridge_cluster_available_bytes", "Disk space that the root's policy can use."},
    {"writable_bytes", "ridge_cluster_writable_bytes", "Logical bytes that fit with the root's policy."},
    {"capacity_bytes", "ridge_cluster_capacity_bytes", "Capacity of the targets that are not failed."},
    {"displaced_chunk_count", "ridge_cluster_displaced_chunks",
     "Chunks with a blob outside of its pool or placement group."},
    {"six_server_loss_probability", "ridge_cluster_six_server_loss_probability",
     "Chance that the loss of 6 servers at once loses a file with the root's policy."},
    {"lifecycle_unconverted_file_count", "ridge_cluster_lifecycle_unconverted_files",
     "Files that a lifecycle rule has yet to convert."},
    {"lifecycle_failing_file_count", "ridge_cluster_lifecycle_failing_files",
     "Files whose last conversion or expiry by a lifecycle rule failed."},
    {"lifecycle_converted_file_count", "ridge_cluster_lifecycle_converted_files",
     "Files that the present lifecycle rules have converted."},
    {"lifecycle_expired_file_count", "ridge_cluster_lifecycle_expired_files",
     "Names that the present lifecycle rules have removed."},
    {"server_count", "ridge_cluster_servers", "Storage servers."},
    {"down_servers", "ridge_cluster_down_servers", "Storage servers with a target that is down."},
    {"failed_servers", "ridge_cluster_failed_servers", "Storage servers whose targets have all failed."},
    {"maintenance_servers", "ridge_cluster_maintenance_servers", "Storage servers in maintenance."},
    {"failed_disks", "ridge_cluster_failed_disks", "Disks that do not work although their server runs."},
    {"slow_servers", "ridge_cluster_slow_servers", "Storage servers with a target that is slow."},
    {"half_connected_servers", "ridge_cluster_half_connected_servers",
     "Storage servers that only part of the cluster reaches."},
    {"down_meta_nodes", "ridge_cluster_down_meta_nodes", "Metadata nodes that are down."},
    {"low_space_meta_nodes", "ridge_cluster_low_space_meta_nodes",
     "Metadata nodes whose disk is filling or full."},
    {"full_meta_nodes", "ridge_cluster_full_meta_nodes", "Metadata nodes whose shards refuse new files."},
    {"unavailable_shards", "ridge_cluster_unavailable_shards", "Metadata shards that do not answer."},
    {"counts_are_lower_bounds", "ridge_cluster_counts_are_lower_bounds",
     "1 while some files are not counted."},
    {"mass_outage", "ridge_cluster_mass_outage", "1 while so many domains are down that repair is delayed."},
};

}  // namespace

void MetricSet::add_line(std::string_view name, std::string_view help, std::string_view value,
                         const Labels& labels) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) {
    text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help,
                       name.ends_with("_total") ? "counter" : "gauge");
  }
  std::vector<std::string> pairs;
  for (const auto& [label, label_value] : labels) {
    // A label must be UTF-8, which a directory name need not be.
    const std::string printable_value = escape_for_terminal(label_value);
    pairs.push_back(fmt::format("{}=\"{}\"", label,
                                absl::StrReplaceAll(printable_value, {{"\\", "\\\\"}, {"\"", "\\\""}})));
  }
  text += pairs.empty() ? fmt::format("{} {}\n", name, value)
                        : fmt::format("{}{{{}}} {}\n", name, fmt::join(pairs, ","), value);
}

HttpResponse MetricSet::make_response() const {
  HttpResponse response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  for (const auto& [name, text] : families_) response.body += text;
  return response;
}

void add_process_metrics(MetricSet& metrics) {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  metrics.add_sample("process_resident_memory_bytes", "Resident memory.",
                     resident_page_count * ::getpagesize());
  metrics.add_sample("process_cpu_seconds_total", "User and system CPU time.",
                     static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

void add_target_metrics(MetricSet& metrics, const GetTargetStatusReply& reply) {
  for (size_t index = 0; index < reply.targets.size(); ++index) {
    const TargetStatus& status = reply.statuses.at(index);
    const MetricSet::Labels labels = {{"directory", reply.targets[index].directory}};
    const auto add_sample = [&](std::string_view name, std::string_view help, uint64_t value) {
      metrics.add_sample(name, help, value, labels);
    };
    add_sample("ridge_target_capacity_bytes", "Capacity of the target.", status.capacity_bytes);
    add_sample("ridge_target_available_bytes", "Space for new writes.", status.available_bytes);
    add_sample("ridge_target_stored_bytes", "Size of the segment files.", status.stored_bytes);
    add_sample("ridge_target_live_bytes", "Sum of the blob sizes.", status.live_bytes);
    add_sample("ridge_target_blobs", "Stored blobs.", status.blob_count);
    add_sample("ridge_target_backlog_bytes",
               "Space reserved for the copies and parity that files still lack.", status.backlog_bytes);
    add_sample("ridge_target_write_failed", "1 if a write failed, so that the target takes no more.",
               !status.write_failure.empty());
    add_sample("ridge_target_scrubbing", "1 during a scrub pass.", status.is_scrubbing);
    add_sample("ridge_target_scrubbed_bytes", "Bytes read in the running or the last scrub pass.",
               status.scrubbed_bytes);
    add_sample("ridge_target_damaged_blobs", "Blobs found damaged in the running or the last scrub pass.",
               status.damaged_blob_count);
  }
}

void add_replica_metrics(MetricSet& metrics, const GetReplicaStatusReply& reply) {
  for (const GroupStatus& group : reply.groups) {
    const MetricSet::Labels labels = {{"shard", fmt::format("{}", group.shard_id)}};
    const auto add_sample = [&](std::string_view name, std::string_view help, uint64_t value) {
      metrics.add_sample(name, help, value, labels);
    };
    add_sample("ridge_replica_is_leader", "1 if this replica leads its shard.",
               group.role == ReplicaRole::kLeader);
    add_sample("ridge_replica_has_leader", "1 if this replica knows a leader.",
               group.leader_id != MetaNodeId{});
    add_sample("ridge_replica_is_recovering", "1 while a restarted replica may not vote.",
               group.role == ReplicaRole::kRecovering);
    add_sample("ridge_replica_term", "Raft term; it rises with each election.", group.term);
    add_sample("ridge_replica_commit_index", "Last committed log entry.", group.commit_index);
    add_sample("ridge_replica_applied_index", "Last applied log entry.", group.applied_index);
    add_sample("ridge_replica_lagging_members", "On a leader: members that are down or catching up.",
               group.lagging_members.size());
  }
}

void add_load_metrics(MetricSet& metrics, const GetLoadRequest::Reply& reply) {
  for (size_t index = 0; index < reply.tables.size(); ++index) {
    const std::string_view dimension = kLoadDimensionNames.at(index);
    const std::string_view label =
        dimension == "job" ? "job_id" : dimension;  // Prometheus sets `job` itself.
    for (const LoadRow& row : reply.tables[index].rows) {
      const auto add_sample = [&](std::string_view name, std::string_view help, auto value) {
        metrics.add_sample(fmt::format("ridge_{}_{}_total", dimension, name), help, value,
                           {{label, row.name}});
      };
      add_sample("requests", "Requests that clients have finished.", row.total.request_count);
      add_sample("read_bytes", "Bytes that clients have read.", row.total.read_bytes);
      add_sample("written_bytes", "Bytes that clients have written.", row.total.written_bytes);
      add_sample("latency_seconds", "Sum of the durations of the requests.",
                 static_cast<double>(row.total.latency_sum_us) / 1e6);
    }
  }
}

void add_cluster_metrics(MetricSet& metrics, const Json& status) {
  for (const ClusterMetric& metric : kClusterMetrics) {
    const Json& value = status.at(metric.field);
    const double number = value.is_array()     ? static_cast<double>(value.size())
                          : value.is_boolean() ? value.get<bool>()
                                               : value.get<double>();
    // A lower bound of zero says nothing.
    const std::string_view field = metric.field;
    if (number == 0 && status.at("counts_are_lower_bounds") &&
        (field.ends_with("_file_count") || field == "unprotected_bytes"))
      continue;
    metrics.add_sample(metric.name, metric.help, number);
  }
  for (const Json& pool : status.at("pools")) {
    const auto add_sample = [&](const char* field, std::string_view name, std::string_view help) {
      metrics.add_sample(name, help, pool.at(field).get<uint64_t>(), {{"pool", pool.at("name")}});
    };
    add_sample("target_count", "ridge_pool_targets", "Targets that are not failed.");
    add_sample("capacity_bytes", "ridge_pool_capacity_bytes", "Capacity of those targets.");
    add_sample("stored_bytes", "ridge_pool_stored_bytes", "Disk space in use.");
    add_sample("available_bytes", "ridge_pool_available_bytes", "Disk space for new writes.");
  }
  for (const Json& disk : status.at("failed_disks")) {
    metrics.add_sample("ridge_cluster_disk_failed",
                       "1 for each disk that does not work although its server runs.", 1,
                       {{"server", disk.at("server")}, {"directory", disk.at("directory")}});
  }
}

}  // namespace ridge
