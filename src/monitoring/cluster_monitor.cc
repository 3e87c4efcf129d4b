#include "monitoring/cluster_monitor.h"

#include <sys/stat.h>

#include "admin/cluster_admin.h"
#include "client/namespace/path_resolution.h"
#include "monitoring/metrics.h"
#include "report/cluster_description.h"
#include "report/layout_format.h"

namespace ridge {
namespace {

constexpr Duration kSampleInterval = 5s;
constexpr size_t kMaxSampleCount = 1440;  // Two hours, which covers two hourly checkpoints.
// Any number of viewers and scrapers cause at most one probe of the servers in this time.
constexpr Duration kOverviewLifetime = 1s;
// Of each dimension. It bounds the number of time series.
constexpr uint32_t kMaxLoadRowCount = 100;

HttpResponse make_json_response(const Json& value) {
  return {.content_type = "application/json", .body = format_json(value)};
}

HttpResponse make_error_response(const Error& error) {
  const bool is_transient = error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnreachable;
  return {.status = is_transient ? 503U : 404U, .body = escape_for_terminal(error.message) + '\n'};
}

// Checks the directories above the name that `path` leads to. Their group or ACL may deny what others have.
Task<Status> check_path_is_public(NamespaceClient& names, std::string path) {
  constexpr uint32_t kSearchBits = S_IXGRP | S_IXOTH;
  RIDGE_CO_ASSIGN(const Link link, co_await resolve_parent(names, {}, std::move(path), SymlinkMode::kFollow));
  for (InodeId directory_id = link.directory_id;;) {
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await names.get_inode({}, directory_id));
    const Attributes& directory = reply.attributes;
    if ((restrict_mode_to_acl(directory.mode, directory.acl_entries) & kSearchBits) != kSearchBits)
      co_return Error{ErrorCode::kPermissionDenied, "permission denied: not every user may search the path"};
    if (directory_id == kRootInode) co_return {};
    directory_id = directory.parent_id;
  }
}

}  // namespace

ClusterMonitor::ClusterMonitor(std::unique_ptr<ClusterConnection> connection, int http_port_offset)
    : connection_(std::move(connection)), http_port_offset_(http_port_offset) {
  tasks_.spawn(sample_backlog());
}

Task<> ClusterMonitor::sample_backlog() {
  for (;; co_await sleep_for(kSampleInterval)) {
    // This uses the root group's own probes, which are up to a second old.
    const Result<ClusterView> cluster = co_await fetch_cluster_view(*connection_, ProbeMode::kNone);
    if (!cluster) continue;
    const Result<PartialFileStatus> status = co_await get_partial_file_status(*connection_, &*cluster);
    if (!status || !status->is_exact()) continue;
    const FileCounts& counts = status->total.counts;
    history_.push_back(
        Json::array({get_wall_time_s(), counts.unprotected_file_count, counts.unprotected_bytes}));
    if (history_.size() > kMaxSampleCount) history_.pop_front();
  }
}

Task<Status> ClusterMonitor::refresh_overview() {
  const Semaphore::Permit permit = co_await refresh_mutex_.acquire();
  if (get_time() < overview_expiry_time_) co_return {};
  const uint64_t time_s = get_wall_time_s();
  RIDGE_CO_ASSIGN(const ClusterView cluster, co_await fetch_cluster_view(*connection_));
  Json status;
  RIDGE_CO_TRY(co_await describe_cluster(*connection_, cluster, status));
  Json meta_nodes = Json::array();
  for (const MetaNodeInfo& node : cluster.map.meta_nodes) {
    if (node.is_removed) continue;
    const Address http_address{node.address.host,
                               static_cast<uint16_t>(node.address.port + http_port_offset_)};
    meta_nodes.push_back({{"name", node.name}, {"http_address", format_address(http_address)}});
  }
  overview_ = {{"time_s", time_s},
               {"status", std::move(status)},
               {"servers", list_server_rows(cluster)},
               {"meta_nodes", std::move(meta_nodes)}};
  overview_expiry_time_ = get_time() + kOverviewLifetime;
  co_return {};
}

Task<HttpResponse> ClusterMonitor::describe_file(std::string path) {
  if (path.starts_with(kStorePrefix)) path.erase(0, kStorePrefix.size());
  // The caller is not authenticated, so it sees only what `stat` shows to every user.
  constexpr uint32_t kNobodyId = UINT32_MAX;  // chown(2) cannot give a file this owner or group.
  const Result<InodeReply> inode = co_await resolve_path(names_, {kNobodyId, kNobodyId}, path);
  if (!inode) co_return make_error_response(inode.error());
  if (inode->attributes.type != FileType::kRegular)
    co_return make_error_response({ErrorCode::kInvalidArgument, "not a regular file"});
  if (const Status status = co_await check_path_is_public(names_, path); !status)
    co_return make_error_response(status.error());
  const Result<LayoutReport> report = co_await file_admin_.describe_layout(inode->attributes.inode_id);
  co_return report ? make_json_response(convert_layout_to_json(path, *report))
                   : make_error_response(report.error());
}

Task<HttpResponse> ClusterMonitor::handle_request(const HttpRequest& request) {
  if (request.path == "/api/layout") co_return co_await describe_file(request.get_parameter("path"));
  if (request.path == "/api/history") co_return make_json_response(history_);
  if (request.path != "/api/overview" && request.path != "/metrics/cluster")
    co_return HttpResponse{.status = 404, .body = "not found\n"};
  if (const Status status = co_await refresh_overview(); !status)
    co_return make_error_response(status.error());
  if (request.path == "/api/overview") co_return make_json_response(overview_);
  MetricSet metrics;
  add_cluster_metrics(metrics, overview_["status"]);
  if (const auto load = co_await connection_->call_shard(kRootShard, GetLoadRequest{kMaxLoadRowCount}))
    add_load_metrics(metrics, *load);
  co_return metrics.make_response();
}

}  // namespace ridge
