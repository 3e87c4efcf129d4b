#pragma once

#include "root/pool_registry.h"
#include "root/storage_monitor.h"

namespace ridge {

// Serves the requests that add and change storage servers.
class StorageRegistry {
 public:
  StorageRegistry(RootState& state, StorageMonitor& monitor, const RootOptions& options)
      : state_(state),
        monitor_(monitor),
        pools_(state, options),
        is_incarnation_pending_(options.is_incarnation_pending) {}

  Task<Result<RegisterTargetsReply>> register_targets(const Identity& caller, RegisterTargetsRequest request);
  Task<Result<MapEpochReply>> change_server(const Identity& caller, ChangeServerRequest request);
  Task<Result<RecordDamageReply>> record_damage(const Identity& caller, RecordDamageRequest request);
  Task<Result<MapEpochReply>> report_restored_targets(const Identity& caller,
                                                      ReportRestoredTargetsRequest request);

 private:
  // True if a disk that was added after the restored backup may have `id`.
  bool is_unclaimed(TargetId id) const;
  // Extends the map to `target_count` targets, with entries that await such disks.
  void reserve_target_ids(uint32_t target_count);
  ServerId select_server_id(const RegisterTargetsRequest& request) const;
  const TargetRecord* find_disk(uint64_t disk_id) const;
  // Returns the targets that the request moves from another address or replaces, or whose directory it takes
  // or omits. None of them may be running.
  std::vector<TargetId> find_displaced_targets(const RegisterTargetsRequest& request) const;
  Status check_registration(const RegisterTargetsRequest& request);
  // Returns the server's targets that are neither open there nor declared lost.
  std::vector<const TargetRecord*> list_absent_targets(const RegisterTargetsRequest& request) const;
  // Refuses `new_disk` if it may be the bare mount point of an absent target.
  Status check_disks_are_mounted(const RegisterTargetsRequest& request,
                                 const TargetRegistration& new_disk) const;
  void fail_replaced_targets(const RegisterTargetsRequest& request);
  std::vector<TargetId> apply_registration(const RegisterTargetsRequest& request);
  DomainId get_domain_id(std::string_view domain_name) const;

  RootState& state_;
  StorageMonitor& monitor_;
  PoolRegistry pools_;
  std::function<bool()> is_incarnation_pending_;
};

}  // namespace ridge
