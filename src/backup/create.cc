#include "backup/create.h"

#include <algorithm>
#include <deque>

#include "backup/verification.h"
#include "base/checksum.h"
#include "cluster/map_changes.h"
#include "protocol/change_log.h"
#include "protocol/root_messages.h"
#include "replica/export_messages.h"
#include "replica/host.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kCutTimeout = 30s;
constexpr size_t kMaxConcurrentReadCount = 16;

struct GroupExport {
  ShardId shard_id{};
  Address leader_address;
  uint64_t next_part_index = 0;
};

class BackupJob {
 public:
  BackupJob(ClusterConnection& connection, BackupWriter& writer) : connection_(connection), writer_(writer) {}

  Task<Result<BackupSummary>> run() {
    const TimePoint deadline = get_time() + kCutTimeout;
    Result<BackupHeader> header = co_await start_exports();
    for (Backoff backoff(200ms, 5s); !header; header = co_await start_exports()) {
      if (get_time() >= deadline || header.has_error_code(ErrorCode::kPermissionDenied))
        co_return header.error();
      co_await backoff.wait();
    }
    RIDGE_CO_TRY(co_await writer_.write_header(std::move(*header)));
    while (!exports_.empty()) RIDGE_CO_TRY(co_await copy_next_parts());
    co_return co_await writer_.finish(verify_backup);
  }

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_leader(const GroupExport& group, Request request) {
    request.shard_id = group.shard_id;
    request.export_id = export_id_;
    return connection_.call_node(group.leader_address, kReplicaRoute, request);
  }

  template <typename Request>
  auto call_all_leaders() {
    std::vector<Task<Result<typename Request::Reply>>> calls;
    calls.reserve(exports_.size());
    for (const GroupExport& group : exports_) calls.push_back(call_leader(group, Request{}));
    return when_all(std::move(calls));
  }

  Task<Result<GroupExport>> find_leader(std::shared_ptr<const ClusterMap> map, ShardId shard_id) {
    std::vector<MetaNodeId> node_ids = map->shards[to_integer(shard_id)].replicas;
    // Until a change of members ends, the leader can be a node that the map no longer assigns.
    for (const MetaNodeInfo& node : map->meta_nodes) {
      if (node.is_up && std::ranges::count(node_ids, node.id) == 0) node_ids.push_back(node.id);
    }
    for (const MetaNodeId node_id : node_ids) {
      const Address address = get_replica_address(*map, *find_meta_node(*map, node_id), shard_id);
      const auto reply = co_await connection_.call_node(address, kNodeRoute, FindLeaderRequest{shard_id});
      if (reply && reply->is_leader) co_return GroupExport{shard_id, address};
    }
    co_return make_error(ErrorCode::kUnreachable, "metadata group {} has no leader", shard_id);
  }

  // The leaders are found first, so that no group is paused for one that is unavailable.
  Task<Result<BackupHeader>> start_exports() {
    RIDGE_CO_TRY(co_await connection_.refresh_map());
    const std::shared_ptr<const ClusterMap> map = connection_.get_map();
    std::vector<Task<Result<GroupExport>>> searches;
    searches.reserve(map->shards.size());
    for (const ShardInfo& shard : map->shards) searches.push_back(find_leader(map, shard.id));
    exports_.clear();
    for (Result<GroupExport>& group : co_await when_all(std::move(searches))) {
      RIDGE_CO_TRY(group);
      exports_.push_back(std::move(*group));
    }

    std::vector<std::pair<ShardId, EndBackupCutRequest>> end_requests;
    for (const ShardInfo& shard : std::span(map->shards).subspan(1)) {
      RIDGE_CO_ASSIGN(const auto reply, co_await connection_.call_shard(shard.id, BeginBackupCutRequest{}));
      end_requests.push_back({shard.id, {reply.backup_number}});
    }

    export_id_ = get_runtime().get_random()();
    const auto pauses = co_await call_all_leaders<PauseGroupRequest>();
    BackupHeader header{map->cluster_id, get_runtime().get_wall_time()};
    // These are sent after a failed pause too, because they end the others.
    const auto starts = co_await call_all_leaders<StartExportRequest>();
    for (const auto& pause : pauses) RIDGE_CO_TRY(pause);
    for (const auto& start : starts) {
      RIDGE_CO_TRY(start);
      header.positions.push_back(start->position);
    }
    std::vector<Task<Result<EmptyReply>>> ends;
    ends.reserve(end_requests.size());
    for (const auto& [shard_id, request] : end_requests)
      ends.push_back(connection_.call_shard(shard_id, request));
    for (const auto& end : co_await when_all(std::move(ends))) RIDGE_CO_TRY(end);
    // An upgrade may have been finalized before the cut.
    RIDGE_CO_TRY(co_await connection_.refresh_map());
    header.format_version = connection_.get_map()->format_version;
    co_return header;
  }

  // The groups take turns, so that no export is idle for long.
  Task<Status> copy_next_parts() {
    std::vector<Task<Result<ReadExportRequest::Reply>>> reads;
    for (GroupExport& group : exports_) {
      reads.push_back(call_leader(group, ReadExportRequest{.part_index = group.next_part_index++}));
      if (reads.size() == kMaxConcurrentReadCount) break;
    }
    for (const auto& part : co_await when_all(std::move(reads))) {
      GroupExport group = std::move(exports_.front());
      exports_.pop_front();
      if (!part)
        co_return add_context(part.error(), fmt::format("cannot copy metadata group {}", group.shard_id));
      if (compute_checksum(part->write_list) != part->checksum) {
        co_return make_error(ErrorCode::kCorrupt, "a part of metadata group {} has a wrong checksum",
                             group.shard_id);
      }
      RIDGE_CO_TRY(co_await writer_.write_keys(group.shard_id, part->write_list.flatten()));
      if (!part->is_last) exports_.push_back(std::move(group));
    }
    co_return {};
  }

  ClusterConnection& connection_;
  BackupWriter& writer_;
  uint64_t export_id_ = 0;
  std::deque<GroupExport> exports_;
};

}  // namespace

Task<Result<BackupSummary>> create_backup(ClusterConnection& connection, std::string path) {
  RIDGE_CO_ASSIGN(BackupWriter writer, co_await BackupWriter::create(std::move(path)));
  Result<BackupSummary> summary = co_await BackupJob(connection, writer).run();
  if (summary) co_return summary;
  const Status removal = co_await writer.discard();
  if (removal || removal.has_error_code(ErrorCode::kNotFound)) co_return summary;
  co_return make_error(summary.error().code, "{}; the incomplete file remains: {}", summary.error().message,
                       removal.error().message);
}

}  // namespace ridge
