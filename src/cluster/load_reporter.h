#pragma once

#include <map>

#include "base/flow_id.h"
#include "protocol/load_messages.h"
#include "runtime/task_group.h"

namespace ridge {

class ClusterConnection;

// Sends a client's load to the root group, every few seconds while there is any.
class LoadReporter {
 public:
  LoadReporter(ClusterConnection& connection, std::string client_name, uint32_t user_id);

  void add_load(const LoadOwner& owner, const Load& load);
  // Sends what is pending. That is lost if the root group does not answer soon.
  Task<> send_report();
  // For requests to targets. A mount names the user who last read or wrote.
  FlowId get_flow_id() const { return flow_id_; }

 private:
  Task<> send_reports();

  ClusterConnection& connection_;
  std::string client_name_;
  FlowId flow_id_;
  std::map<LoadOwner, Load> pending_loads_;
  TaskGroup tasks_;
};

// Returns the Load of one request that ends now.
Load measure_request(TimePoint start_time, uint64_t read_bytes, uint64_t written_bytes);

}  // namespace ridge
