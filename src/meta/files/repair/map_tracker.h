#pragma once

#include <memory>
#include <vector>

#include "cluster/connection.h"
#include "meta/files/reclamation/grant_table.h"
#include "meta/files/target_index.h"
#include "runtime/synchronization.h"

namespace ridge {

// The cluster map from which the shard derives chunk flags, and the targets whose files must be checked again
// because of its changes. A new map and the work that it causes are adopted in one transaction, so no flag
// stays out of date, however often targets or leaders change.
class MapTracker {
 public:
  // One pass of each kind runs at a time. kFailure has the newly failed targets and waits for no server.
  // kRoutine has those that restarted, returned, found corruption, or began or ended a drain.
  enum class PassKind : uint8_t { kRoutine, kFailure };

  // The targets of one pass over the TargetIndex.
  struct Pass {
    TargetSet target_ids;
    TargetSet verified_target_ids;      // These are also asked for their blobs.
    bool is_verification_only = false;  // No flag changes unless a blob is missing or has returned.
  };

  MapTracker(Transaction& transaction, ClusterConnection& connection, const GrantTable& grants);

  // Adopts the connection's map, and returns it. It stays valid until the transaction ends.
  const ClusterMap& update_map(Transaction& transaction) {
    if (map_ != connection_.get_map()) adopt_map(transaction);
    return *map_;
  }
  // A map of this epoch has every target that the shard references.
  uint64_t get_required_epoch() const { return std::max(record_.map_epoch, map_->epoch); }
  // The highest target id that the shard can reference. It exceeds the map's after an override of the root.
  uint32_t get_target_count() const { return static_cast<uint32_t>(record_.marks.size()); }
  // Rises when a target appears or changes its state, which may let parked files proceed.
  uint64_t get_placement_version() const { return placement_version_; }

  // True if the target is failed or draining in the newest map that any leader of the shard has adopted. No
  // new blob may be committed there, because the wait for its repair or drain may have ended.
  bool refuses_new_blobs(TargetId target_id) const;
  // True if the uncommitted blob may have been stored before its target last restarted or found damage.
  bool is_late_blob(const BlobRef& blob) const;
  // A writer whose map is from before a target's restart may have reached the disk that a copy has displaced.
  // This makes the blobs of all open grants on such a target late, and so also the writer's later redundancy.
  void record_writer_epoch(Transaction& transaction, uint64_t writer_map_epoch);
  uint64_t get_reconcile_sequence(TargetId target_id) const {
    return record_.marks.at(to_integer(target_id) - 1).reconcile_sequence;
  }
  // Repeats the checks of the routine pass for these targets.
  void repeat_verification(Transaction& transaction, const TargetSet& target_ids);

  // Makes the next pass derive all flags again, and ask every target for its blobs.
  void recheck_all_targets(Transaction& transaction);
  // The same, before the tracker is constructed.
  static void schedule_full_verification(Transaction& transaction);

  // The targets that are in a pass, or ready for the next. They include each unverified one that is up.
  const TargetSet& get_unchecked_targets() const { return unchecked_target_ids_; }
  uint64_t count_unchecked_targets() const { return unchecked_target_ids_.size(); }
  bool has_down_target() const { return has_down_target_; }
  // Returns false if targets are still unchecked at `deadline`.
  Task<bool> wait_for_passes(TimePoint deadline);
  // True if the target may lack blobs that no chunk marks as missing yet.
  bool is_unverified(TargetId target_id) const;
  bool has_unverified_up_target() const;
  // Returns the unfinished pass, or else begins one. It is empty if there is no work.
  Pass begin_pass(Transaction& transaction, PassKind kind);
  Pass get_pass(PassKind kind = PassKind::kRoutine) const;
  void end_pass(Transaction& transaction, PassKind kind);
  Condition& get_change_condition() { return changed_; }

 private:
  struct TargetMark {
    bool is_failed = false;
    bool is_draining = false;
    uint64_t reconcile_sequence = 0;
    GrantId first_safe_grant_id{};  // The first grant opened after `reconcile_sequence` was adopted.
    bool needs_recheck = false;
    bool needs_verification = false;
    bool has_late_blob = false;  // Only up to format version 4. It is read as `needs_verification`.
    bool is_in_pass = false;     // Of kRoutine.
    bool is_verified_in_pass = false;
    bool refuses_blobs = false;  // Unlike the first two, a new leader's older map does not clear it.
    PoolId pool_id{};            // It changes when a disk claims an id that a restore has reserved.
    PlacementGroupId group_id{};
    bool is_in_failure_pass = false;
    uint64_t reconcile_epoch = 0;  // A map of this epoch has `reconcile_sequence`. From format version 6 on.
  };

  struct Record {
    uint64_t map_epoch = 0;
    std::vector<TargetMark> marks;      // Parallel to ClusterMap::targets.
    bool has_checked_copies = false;    // False in format version 3, which lacked mark_omitted_bytes().
    bool is_verification_only = false;  // Of the routine pass.
    bool has_checked_overlaps = false;  // From format version 6 on, flags include has_overlapping_copies().
  };

  void adopt_map(Transaction& transaction);
  bool update_mark(TargetMark& mark, const TargetInfo& target) const;
  bool select_routine_targets();
  bool select_failed_targets();
  bool can_verify(size_t target_index) const;
  void update_unchecked_targets();
  void store_record(Transaction& transaction);

  ClusterConnection& connection_;
  const GrantTable& grants_;
  Record record_;
  std::shared_ptr<const ClusterMap> map_;
  uint64_t placement_version_ = 0;
  TargetSet unchecked_target_ids_;
  uint64_t max_reconcile_epoch_ = 0;  // Of the marks.
  bool has_down_target_ = false;
  Condition changed_;
};

}  // namespace ridge
