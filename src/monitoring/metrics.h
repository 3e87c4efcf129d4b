#pragma once

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <string>
#include <vector>

#include "monitoring/http_server.h"
#include "protocol/load_messages.h"
#include "protocol/monitoring_messages.h"
#include "report/text.h"

namespace ridge {

// Collects samples, and formats them in the Prometheus text format 0.0.4.
class MetricSet {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  // A `name` that ends in "_total" is a counter, and any other is a gauge.
  template <typename Number>
  void add_sample(std::string_view name, std::string_view help, Number value, const Labels& labels = {}) {
    add_line(name, help, fmt::format("{}", +value), labels);
  }
  HttpResponse make_response() const;

 private:
  void add_line(std::string_view name, std::string_view help, std::string_view value, const Labels& labels);

  absl::btree_map<std::string, std::string> families_;
};

void add_process_metrics(MetricSet& metrics);
void add_target_metrics(MetricSet& metrics, const GetTargetStatusReply& reply);
void add_replica_metrics(MetricSet& metrics, const GetReplicaStatusReply& reply);
void add_load_metrics(MetricSet& metrics, const GetLoadRequest::Reply& reply);
// `status` is a result of describe_cluster().
void add_cluster_metrics(MetricSet& metrics, const Json& status);

}  // namespace ridge
