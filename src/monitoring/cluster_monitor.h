#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "admin/file_admin.h"
#include "client/namespace/namespace_client.h"
#include "monitoring/http_server.h"
#include "report/text.h"
#include "runtime/task_group.h"

namespace ridge {

// The status page, its data and the metrics of the whole cluster, as a metadata node serves them.
class ClusterMonitor {
 public:
  // `http_port_offset` is this node's HTTP port minus its RPC port. The page assumes it for the other nodes.
  ClusterMonitor(std::unique_ptr<ClusterConnection> connection, int http_port_offset);

  // Answers /metrics/cluster and /api/*.
  Task<HttpResponse> handle_request(const HttpRequest& request);

 private:
  Task<> sample_backlog();
  Task<Status> refresh_overview();
  Task<HttpResponse> describe_file(std::string path);

  std::unique_ptr<ClusterConnection> connection_;
  int http_port_offset_;
  ShardCaller caller_{*connection_};
  NamespaceClient names_{caller_};
  FileAdmin file_admin_{caller_, {}};
  std::deque<Json> history_;
  Semaphore refresh_mutex_{1};
  Json overview_;
  TimePoint overview_expiry_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace ridge
