#pragma once

#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {

// Injects overlapping faults and operator actions into metadata nodes, storage servers and clients. It stays
// within what the metadata service tolerates: one old or empty metadata disk at a time.
class FaultInjector {
 public:
  // With `required_fault_name`, about half of the faults are of that kind.
  FaultInjector(SimulatedCluster& cluster, const Scenario& scenario, WorkloadRunner& clients,
                std::string_view required_fault_name);

  // Returns after the scenario's duration or a little later, with every fault undone.
  Task<> inject_faults();
  // Restarts the nodes that the faults made exit, as an operator would, and waits until all are ready.
  Task<Status> recover_cluster();

  // The failure domains in which synced data was destroyed.
  size_t get_damaged_domain_count() const { return damaged_domain_names_.size(); }
  // True if a target may have damage that only a scrub finds.
  bool needs_scrub() const { return needs_scrub_; }

 private:
  enum class HostKind : uint8_t { kAny, kMeta, kStorage };
  struct Fault {
    const char* name;
    HostKind host_kind;
    Task<> (FaultInjector::*inject)(std::string host_name, Duration duration);
  };

  static std::span<const Fault> list_faults();
  static Task<> separate_hosts(std::string host_name, std::vector<std::string> peer_names, Duration duration);
  Task<> run_fault_sequence(TimePoint deadline);
  std::string draw_host_name(HostKind kind);
  // Waits for a moment at which a fault is likely to expose a bug, and returns the host to which that
  // applies.
  Task<std::string> wait_for_trigger(HostKind kind);
  bool may_restart(const std::string& host_name) const;
  void restart_host(const std::string& host_name);

  // Processes, network and clocks: faults.cc.
  Task<> crash_host(std::string host_name, Duration duration);
  Task<> kill_process(std::string host_name, Duration duration);
  Task<> crash_all_servers(std::string host_name, Duration duration);
  Task<> crash_domain(std::string host_name, Duration duration);
  Task<> maintain_domain(std::string host_name, Duration duration);
  Task<> pause_process(std::string host_name, Duration duration);
  Task<> isolate_host(std::string host_name, Duration duration);
  Task<> isolate_leader(std::string host_name, Duration duration);
  Task<> block_one_direction(std::string host_name, Duration duration);
  Task<> reset_connections(std::string host_name, Duration duration);
  Task<> delay_messages(std::string host_name, Duration duration);
  Task<> duplicate_messages(std::string host_name, Duration duration);
  Task<> skew_clock(std::string host_name, Duration duration);
  Task<> corrupt_writer_redundancy(std::string host_name, Duration duration);

  // Disks and operators: disk_faults.cc.
  Task<> apply_disk_conditions(std::string host_name, Duration duration, DiskConditions conditions);
  Task<> slow_down_disk(std::string host_name, Duration duration);
  Task<> fill_disk(std::string host_name, Duration duration);
  Task<> inject_disk_errors(std::string host_name, Duration duration);
  // Returns false if the scenario allows no damage in one more domain.
  bool try_reserve_damage(const std::string& host_name);
  Task<> empty_storage_disk(std::string host_name, Duration duration);
  Task<> roll_back_storage_disk(std::string host_name, Duration duration);
  Task<> swap_storage_disks(std::string host_name, Duration duration);
  Task<> corrupt_storage_disk(std::string host_name, Duration duration);
  Task<bool> wait_for_metadata_health(Duration timeout);
  Task<> empty_meta_disk(std::string host_name, Duration duration);
  // True unless it is certain that the node has joined no group since `old_map`.
  Task<bool> may_have_new_replica(std::string host_name, std::shared_ptr<const ClusterMap> old_map);
  Task<> roll_back_meta_disk(std::string host_name, Duration duration);
  Task<> inject_meta_write_errors(std::string host_name, Duration duration);
  Task<> inject_meta_read_errors(std::string host_name, Duration duration);
  Task<> corrupt_meta_disk(std::string host_name, Duration duration);
  // Returns false if the metadata service could not tolerate the damage now.
  Task<bool> begin_meta_damage(std::string host_name, bool may_need_new_id);
  Task<> end_meta_damage();
  Task<> change_server(std::string host_name, Duration duration, ServerAction action);
  Task<> drain_server(std::string host_name, Duration duration);
  Task<> fail_server(std::string host_name, Duration duration);
  Task<Status> drain_and_remove(std::string host_name);
  Task<> remove_server(std::string host_name, Duration duration);
  Task<> add_server(std::string host_name, Duration duration);
  void add_meta_node();
  Task<> replace_meta_node(std::string host_name, Duration duration);
  Task<> pause_resync(std::string host_name, Duration duration);
  Task<> rebalance(std::string host_name, Duration duration);
  Task<Status> check_operator_actions_undone();
  void restart_exited_node(const std::string& host_name);

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  WorkloadRunner& clients_;
  RandomMix mix_;
  const Fault* required_fault_ = nullptr;
  std::set<std::string> damaged_domain_names_;
  // The nodes that may refuse to start, because their disk has bit rot or returns errors.
  std::set<std::string> corrupted_host_names_;
  std::set<std::string> faulty_disk_host_names_;
  // The servers of the running operator commands. No other command overlaps a removal.
  std::multiset<std::string> changed_server_names_;
  std::set<std::string> removed_server_names_;
  std::set<std::string> commanded_server_names_;  // Also of the commands that have ended.
  std::string damaged_meta_name_;                 // Until its groups are healthy again.
  bool is_replacing_meta_node_ = false;
  bool needs_scrub_ = false;
  TimePoint last_arrival_time_;  // Of the messages that a fault has delayed.
};

}  // namespace ridge
