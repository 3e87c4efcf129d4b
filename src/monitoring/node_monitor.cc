#include "monitoring/node_monitor.h"

#include "monitoring/cluster_monitor.h"
#include "monitoring/metrics.h"
#include "node/server_connection.h"
#include "page_assets.h"

namespace ridge {
namespace {

constexpr uint32_t kHttpPortOffset = 2000;
constexpr Duration kListenRetryInterval = 1s;

class NodeMonitor {
 public:
  // A metadata node reports its own thread count, so its `storage_thread_count` is zero.
  NodeMonitor(NodeOptions node, uint32_t storage_thread_count, size_t target_count)
      : node_(std::move(node)),
        storage_thread_count_(storage_thread_count),
        target_count_(target_count),
        client_(derive_server_key(node_), node_.transport) {}

  Task<> run(Address address) {
    Result<std::unique_ptr<Listener>> listener = get_runtime().get_network().listen(address);
    if (!listener) spdlog::warn("no metrics until the HTTP address is free: {}", listener.error().message);
    while (!listener) {
      co_await sleep_for(kListenRetryInterval);
      listener = get_runtime().get_network().listen(address);
    }
    spdlog::info("serving http://{}/", format_address((*listener)->get_local_address()));
    TaskGroup tasks;
    if (is_meta_node()) tasks.spawn(start_cluster_monitor((*listener)->get_local_address().port));
    co_await serve_http(**listener, address.host, std::bind_front(&NodeMonitor::handle_request, this));
  }

 private:
  bool is_meta_node() const { return storage_thread_count_ == 0; }

  Task<> start_cluster_monitor(uint16_t http_port) {
    // The node's own connection reports a failure, and ends the process.
    Result<std::unique_ptr<ClusterConnection>> connection = co_await connect_as_server(node_);
    if (!connection) co_return;
    cluster_monitor_.emplace(std::move(*connection), http_port - node_.address.port);
    cluster_monitor_started_.set();
  }

  // These two return false if a thread does not answer.
  Task<bool> collect_replica_metrics(MetricSet& metrics) {
    Address address = node_.address;
    for (uint32_t index = 0, thread_count = 1; index < thread_count; ++index, ++address.port) {
      const auto reply = co_await client_.call(address, kNodeRoute, GetReplicaStatusRequest{});
      if (!reply) co_return false;
      thread_count = reply->thread_count;
      add_replica_metrics(metrics, *reply);
    }
    co_return true;
  }

  Task<bool> collect_target_metrics(MetricSet& metrics) {
    Address address = node_.address;
    bool is_serving = true;
    size_t unserved_count = target_count_;
    for (uint32_t index = 0; index < storage_thread_count_; ++index, ++address.port) {
      const auto reply = co_await client_.call(address, kNodeRoute, GetTargetStatusRequest{});
      if (reply) add_target_metrics(metrics, *reply);
      if (reply) unserved_count -= reply->targets.size();
      is_serving &= reply.has_value();
    }
    metrics.add_sample("ridge_node_unserved_targets", "Configured targets that the server does not serve.",
                       unserved_count);
    co_return is_serving;
  }

  Task<HttpResponse> collect_metrics() {
    MetricSet metrics;
    const bool is_serving =
        co_await (is_meta_node() ? collect_replica_metrics(metrics) : collect_target_metrics(metrics));
    metrics.add_sample("ridge_node_serving", "1 if all threads of the node answer.", is_serving);
    metrics.add_sample(
        "ridge_node_info", "The node's identity.", 1,
        {{"name", node_.name}, {"role", is_meta_node() ? "meta" : "storage"}, {"version", RIDGE_VERSION}});
    add_process_metrics(metrics);
    co_return metrics.make_response();
  }

  Task<HttpResponse> handle_request(const HttpRequest& request) {
    if (request.path == "/metrics") co_return co_await collect_metrics();
    if (!is_meta_node())
      co_return HttpResponse{.status = 404, .body = "a storage server only has /metrics\n"};
    if (request.path == "/") co_return HttpResponse{200, "text/html; charset=utf-8", kPageHtml};
    if (request.path == "/page.css") co_return HttpResponse{200, "text/css; charset=utf-8", kPageCss};
    if (request.path == "/page.js")
      co_return HttpResponse{200, "text/javascript; charset=utf-8", kPageScript};
    co_await cluster_monitor_started_.wait();  // The HTTP server answers with 503 after its timeout.
    co_return co_await cluster_monitor_->handle_request(request);
  }

  NodeOptions node_;
  uint32_t storage_thread_count_;
  size_t target_count_;
  RpcClient client_;
  std::optional<ClusterMonitor> cluster_monitor_;
  Event cluster_monitor_started_;
};

}  // namespace

Task<> monitor_meta_node(NodeOptions node, Address address) {
  NodeMonitor monitor(std::move(node), 0, 0);
  co_await monitor.run(std::move(address));
}

Task<> monitor_storage_server(NodeOptions node, uint32_t thread_count, size_t target_count, Address address) {
  NodeMonitor monitor(std::move(node), thread_count, target_count);
  co_await monitor.run(std::move(address));
}

Address get_default_http_address(const Address& node_address) {
  const uint32_t port = node_address.port + kHttpPortOffset;
  const bool is_loopback = node_address.host.starts_with("127.") &&
                           node_address.host.find_first_not_of("0123456789.") == std::string::npos;
  return {is_loopback ? node_address.host : "127.0.0.1",
          static_cast<uint16_t>(port <= UINT16_MAX ? port : 0)};
}

}  // namespace ridge
