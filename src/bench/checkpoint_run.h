#pragma once

#include <memory>
#include <optional>

#include "bench/checkpoint.h"
#include "bench/client_pool.h"
#include "bench/host_group.h"
#include "bench/mount_pool.h"
#include "local/local_cluster.h"
#include "protocol/shard_admin_messages.h"
#include "runtime/real/real_runtime.h"

namespace ridge {

// The phases of one benchmark on a running cluster.
class CheckpointRun {
 public:
  // `cluster` is null for a cluster that the benchmark did not start. It then destroys no servers, and
  // deletes its files instead.
  CheckpointRun(const CheckpointOptions& options, WorkloadPlan plan, const Policy& policy,
                LocalCluster* cluster, nlohmann::ordered_json& result)
      : options_(options), plan_(std::move(plan)), policy_(policy), cluster_(cluster), result_(result) {}
  ~CheckpointRun();

  Status run();

 private:
  Status set_up();
  Status preload_files();
  Status measure_idle_analysts();
  Status run_earlier_bursts();
  Status run_earlier_burst(const FileSet& burst);
  Status delete_oldest_burst();
  Status run_timed_burst();
  Status measure_lookups();
  Status verify_files();
  Status measure_deletion();
  Status remove_files();

  Command make_command(Action action, const FileSet& files) const;
  // Waits for the clients of all hosts. Any failure other than a wrong read is an error.
  // With `start_time`, the report's `elapsed_time` counts from it, and excludes the exchange between hosts.
  Result<Report> finish_command(ClientPool& pool, std::optional<TimePoint> start_time = {});
  Result<Report> run_command(Action action, const FileSet& files, uint32_t owner_shift = 0);
  Result<Report> stop_analyst();
  Status wait_until_protected(bool allows_lost_files = false);
  Result<ShardStatus> get_status();
  Result<std::vector<pid_t>> list_node_pids(NodeRole role) const;
  Status inject_fault();
  Status end_fault();
  Result<uint32_t> destroy_servers();

  const CheckpointOptions& options_;
  WorkloadPlan plan_;
  Policy policy_;
  LocalCluster* cluster_;
  nlohmann::ordered_json& result_;
  RealRuntime runtime_;
  std::unique_ptr<Client> client_;
  std::optional<HostGroup> hosts_;
  MountPool mounts_;
  ClientPool writers_;
  ClientPool analysts_;
  ClientPool deleters_;
  size_t deleted_burst_count_ = 0;
  uint64_t wrong_read_count_ = 0;
};

}  // namespace ridge
