#include "report/server_summary.h"

#include <algorithm>
#include <map>

namespace ridge {

void StorageSummary::add_target(const TargetInfo& target, const TargetReport& report) {
  is_removed &= report.is_removed;
  if (target.state == TargetState::kFailed) {
    ++failed_target_count;
    return;
  }
  ++(target.state == TargetState::kUp && report.is_reachable ? up_target_count : down_target_count);
  health = std::max(health, target.health);
  is_draining |= target.is_draining;
  capacity_bytes += report.status.capacity_bytes;
  if (is_target_writable(target)) available_bytes += report.status.available_bytes;
  stored_bytes += report.status.stored_bytes;
  live_bytes += report.status.live_bytes;
  blob_count += report.status.blob_count;
  backlog_bytes += report.status.backlog_bytes;
}

std::string_view StorageSummary::get_state() const {
  return down_target_count > 0 ? "down" : up_target_count > 0 ? "up" : "failed";
}

std::vector<FailedDisk> list_failed_disks(const GetClusterStatusReply& status) {
  const std::vector<StorageSummary> servers = summarize_servers(status);
  // Disks can change directories, so a directory may have several targets. The root group declares a target
  // lost once each directory holds another disk. Such a target is omitted if its directory has a successor.
  std::map<std::pair<ServerId, std::string_view>, std::vector<size_t>> indexes_by_directory;
  for (size_t index = 0; index < status.targets.size(); ++index)
    indexes_by_directory[{status.map.targets.at(index).server_id, status.targets[index].directory}].push_back(
        index);
  const auto is_lost = [&](size_t index) { return status.map.targets[index].is_declared_lost; };
  std::vector<size_t> target_indexes;
  for (const auto& [directory, indexes] : indexes_by_directory) {
    std::ranges::remove_copy_if(indexes, std::back_inserter(target_indexes), is_lost);
    if (std::ranges::all_of(indexes, is_lost)) target_indexes.push_back(indexes.back());
  }
  std::vector<FailedDisk> disks;
  for (const size_t index : target_indexes) {
    const TargetInfo& target = status.map.targets[index];
    const TargetReport& report = status.targets[index];
    const bool is_server_running =
        report.is_server_reachable || servers[to_integer(target.server_id) - 1].up_target_count > 0;
    if (report.is_removed || !is_server_running) continue;
    const auto is_other_up_target = [&](size_t other_index) {
      return other_index != index && status.map.targets[other_index].state == TargetState::kUp;
    };
    if (target.state != TargetState::kUp &&
        std::ranges::any_of(indexes_by_directory.at({target.server_id, report.directory}),
                            is_other_up_target)) {
      disks.push_back({target.id, "it is absent, and its former directory now holds another disk"});
    } else if (target.state == TargetState::kFailed) {
      disks.push_back({target.id, "it is failed, so its blobs are rebuilt elsewhere"});
    } else if (target.state == TargetState::kDown || !report.is_reachable) {
      disks.push_back({target.id, "it hangs, or its server could not open it"});
    } else if (!report.status.write_failure.empty()) {
      disks.push_back({target.id, "it takes no writes: " + report.status.write_failure});
    }
  }
  return disks;
}

StorageSummary summarize_cluster(const GetClusterStatusReply& status) {
  StorageSummary summary;
  for (size_t index = 0; index < status.targets.size(); ++index) {
    summary.add_target(status.map.targets.at(index), status.targets[index]);
  }
  return summary;
}

std::vector<StorageSummary> summarize_servers(const GetClusterStatusReply& status) {
  std::vector<StorageSummary> summaries(status.map.servers.size());
  for (size_t index = 0; index < status.targets.size(); ++index) {
    const TargetInfo& target = status.map.targets.at(index);
    summaries.at(to_integer(target.server_id) - 1).add_target(target, status.targets[index]);
  }
  return summaries;
}

}  // namespace ridge
