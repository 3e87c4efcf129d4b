#pragma once

#include "client/client.h"
#include "simulation/file_model.h"
#include "support/simulated_cluster.h"

namespace ridge {

struct WorkloadCounters {
  uint64_t acknowledged_write_count = 0;
  uint64_t failed_write_count = 0;
  uint64_t checked_read_count = 0;
  uint64_t failed_read_count = 0;
};

// Client processes that put, overwrite, truncate, unlink and read a shared set of files, a few of them hot.
// An operation may fail, because of the faults; a read that succeeds must agree with the file's model.
class Workload {
 public:
  // Every policy of the workload survives the loss of one server, and fits on this many.
  static constexpr uint32_t kMinServerCount = 6;

  Workload(SimulatedCluster& cluster, uint32_t client_count);
  ~Workload();

  // Creates one directory for each policy, and starts the clients.
  Task<Status> start(Client& client);
  // Does nothing if the client is running.
  void start_client(const std::string& host_name);
  // Returns once the clients have finished their operations and closed.
  Task<> stop();
  // Fails if a file cannot be read or disagrees with its model.
  Task<Status> check_all_files(Client& client);

  const std::vector<std::string>& get_client_names() const { return client_names_; }
  const WorkloadCounters& get_counters() const { return counters_; }

 private:
  Task<> run_client();
  Task<> run_operations(Client& client);
  FileModel& draw_file();
  Task<> write_file(Client& client, FileModel& file);
  // Returns the error of the read. A wrong result fails the test.
  Task<Status> read_file(Client& client, FileModel& file);

  SimulatedCluster& cluster_;
  std::vector<std::string> client_names_;
  std::vector<FileModel> files_;
  WorkloadCounters counters_;
  bool is_stopping_ = false;
};

}  // namespace ridge
