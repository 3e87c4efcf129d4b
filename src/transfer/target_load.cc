#include "transfer/target_load.h"

#include <algorithm>

#include "layout/chunk.h"
#include "protocol/storage_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// A paused target must not hold up a writer that has other choices.
constexpr CallOptions kCallOptions{.timeout = 150ms};
// An outlier's oldest write has taken this many times as long as its peers would need, plus this margin.
constexpr int kOutlierFactor = 2;
constexpr Duration kOutlierMargin = 350ms;
// The part of the mean write time that may not depend on the size.
constexpr double kMinWriteTimeRatio = 0.25;

struct TargetLoad {
  TargetId target_id{};
  uint64_t pending_cost = UINT64_MAX;
  std::optional<GetTargetLoadReply> reply;
};

Task<TargetLoad> query_load(ClusterConnection& connection, TargetMonitor& monitor, TargetId target_id) {
  TargetLoad load{target_id};
  const TargetInfo* target = connection.get_map()->find_target(target_id);
  if (target == nullptr || target->state != TargetState::kUp || monitor.is_suspect(target_id)) co_return load;
  const auto reply = co_await connection.call_target(target_id, GetTargetLoadRequest{}, kCallOptions);
  if (reply)
    load = {target_id, reply->pending_cost, *reply};
  else if (!reply.has_error_code(ErrorCode::kTimeout))
    monitor.record_failure(target_id);
  co_return load;
}

// Returns the time that a disk with `load` needs for `byte_count` bytes.
Duration estimate_write_time(const GetTargetLoadReply& load, uint64_t byte_count) {
  const auto scale_duration = [&](WriteSample write) {
    const double ratio = static_cast<double>(byte_count) / static_cast<double>(write.byte_count + 1);
    return std::chrono::duration_cast<Duration>(write.duration * std::max(ratio, kMinWriteTimeRatio));
  };
  // The mean lags if all disks have just become slow.
  return std::max(scale_duration(load.mean_write),
                  std::min(scale_duration(load.oldest_write), load.oldest_write.duration));
}

}  // namespace

Task<std::vector<TargetId>> sort_targets_by_load(ClusterConnection& connection, TargetMonitor& monitor,
                                                 std::vector<TargetId> target_ids) {
  std::vector<Task<TargetLoad>> queries;
  queries.reserve(target_ids.size());
  for (const TargetId target_id : target_ids) queries.push_back(query_load(connection, monitor, target_id));
  std::vector<TargetLoad> loads = co_await when_all(std::move(queries));
  std::ranges::stable_sort(loads, {}, &TargetLoad::pending_cost);
  std::ranges::transform(loads, target_ids.begin(), &TargetLoad::target_id);
  co_return target_ids;
}

Task<bool> is_load_outlier(ClusterConnection& connection, TargetMonitor& monitor, TargetId target_id,
                           std::vector<TargetId> peer_ids, Duration request_age) {
  std::erase(peer_ids, target_id);
  if (peer_ids.empty()) co_return false;
  std::vector<Task<TargetLoad>> queries;
  queries.reserve(peer_ids.size() + 1);
  for (const TargetId peer_id : peer_ids) queries.push_back(query_load(connection, monitor, peer_id));
  queries.push_back(query_load(connection, monitor, target_id));
  const std::vector<TargetLoad> loads = co_await when_all(std::move(queries));
  // A query without an answer may be waiting behind a large put.
  request_age += kCallOptions.timeout;
  const WriteSample write =
      loads.back().reply ? loads.back().reply->oldest_write : WriteSample{0, request_age};
  std::vector<Duration> peer_times;
  for (const TargetLoad& peer : std::span(loads).first(peer_ids.size()))
    peer_times.push_back(peer.reply ? estimate_write_time(*peer.reply, write.byte_count) : request_age);
  std::ranges::sort(peer_times);
  const bool is_outlier =
      write.duration > kOutlierMargin + kOutlierFactor * peer_times[(peer_times.size() - 1) * 3 / 4];
  if (is_outlier && !loads.back().reply)
    monitor.record_silence(connection.get_map()->find_target(target_id)->domain_id);
  co_return is_outlier;
}

}  // namespace ridge
