#pragma once

#include <set>

#include "client/client.h"
#include "simulation/cluster/scenario.h"

namespace ridge {

// One kind of client activity, with its checker. All client processes share the object. An operation may fail
// because of the faults, or be cancelled by a crash; a result that the checker cannot explain fails the run.
class Workload {
 public:
  virtual ~Workload() = default;

  // Runs before the faults.
  virtual Task<Status> create_files(Client& client) = 0;
  virtual Task<> run_operation(Client& client) = 0;
  // Runs beside the operations of each client, and is cancelled when they end.
  virtual Task<> run_background_task(Client& /*client*/) { co_return; }
  // Runs after the faults, so every file that is not in `lost_inode_ids` must be readable.
  virtual Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) = 0;
};

// Appends records to shared files, and reads them.
std::unique_ptr<Workload> make_append_workload(const Scenario& scenario);
// Writes thousands of separate ranges of one chunk in each save.
std::unique_ptr<Workload> make_strided_workload(const Scenario& scenario);
// Increments a counter in a shared file under an exclusive lock.
std::unique_ptr<Workload> make_lock_workload(SimulatedCluster& cluster, const Scenario& scenario);
// Moves files and directories between the directories of several shards.
std::unique_ptr<Workload> make_rename_workload();
// Closes, moves and replaces the directories of paths that the clients have cached.
std::unique_ptr<Workload> make_path_workload();
// Changes names and a size that the clients with leases poll.
std::unique_ptr<Workload> make_lease_workload(const Scenario& scenario);
// Writes without a sync or close, so that no call can report a failed save.
std::unique_ptr<Workload> make_unsynced_workload(const Scenario& scenario);
// Changes files whose generation the other clients cache, as a mount's kernel caches pages.
std::unique_ptr<Workload> make_page_cache_workload(const Scenario& scenario);
// Buffers writes as mounts do, while other clients change and read the same bytes.
std::unique_ptr<Workload> make_range_lease_workload(SimulatedCluster& cluster, const Scenario& scenario);
// Unlinks files that the clients keep open.
std::unique_ptr<Workload> make_open_file_workload(const Scenario& scenario);
// Creates files exclusively, with reserved inode ids.
std::unique_ptr<Workload> make_create_workload();
// Fills a tree with a quota, and moves files and directories between trees.
std::unique_ptr<Workload> make_quota_workload(const Scenario& scenario);
std::unique_ptr<Workload> make_owner_quota_workload();
// Measures and removes trees with jobs, beside renames and cancellations.
std::unique_ptr<Workload> make_tree_workload(SimulatedCluster& cluster);
// Changes the policy of a tree, beside new and moved directories.
std::unique_ptr<Workload> make_inheritance_workload();
// Overlaps a put with a rename, two changes of a policy, and an open after O_TRUNC with mirror deletions.
std::unique_ptr<Workload> make_overlap_workload(const Scenario& scenario);

// Creates a directory in the root.
Task<Result<InodeId>> create_directory(Client& client, std::string name, std::optional<Policy> policy = {});
// Isolates the calling host for about `session_timeout`. The injector's faults seldom hit a lock holder for
// so long.
Task<> outlast_session(Duration session_timeout);

// Runs the operations of `workloads` in client processes, each on the host "client-N".
class WorkloadRunner {
 public:
  WorkloadRunner(SimulatedCluster& cluster, const Scenario& scenario, std::vector<Workload*> workloads);
  ~WorkloadRunner();

  const std::vector<std::string>& get_client_names() const { return client_names_; }
  // Adds a client that runs the task of `factory` instead. The name must start with "client".
  void add_client(const std::string& host_name, TaskFactory factory);
  // Does nothing if the client is running.
  void start_client(const std::string& host_name);
  // Lets the running operations finish, and starts no more.
  void request_stop() { is_stopping_ = true; }
  // Returns once the clients have closed. An operation that hangs fails the run.
  Task<> wait_for_clients();

 private:
  Task<> run_client();
  Task<> run_operations(Client& client, TimePoint end_time);

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  std::vector<Workload*> workloads_;  // One that is listed twice runs twice as often.
  std::vector<std::string> client_names_;
  std::map<std::string, TaskFactory> added_factories_;
  bool is_stopping_ = false;
};

}  // namespace ridge
