#include "meta/files/repair/map_tracker.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "cluster/target_states.h"

namespace ridge {
namespace {

bool has_same_placement(const ClusterMap& left, const ClusterMap& right) {
  return std::ranges::equal(left.targets, right.targets, [](const TargetInfo& one, const TargetInfo& other) {
    return one.state == other.state && one.is_draining == other.is_draining;
  });
}

}  // namespace

MapTracker::MapTracker(Transaction& transaction, ClusterConnection& connection, const GrantTable& grants)
    : connection_(connection),
      grants_(grants),
      record_(load_record<Record>(transaction, make_key(FileKey::kTargetMarks)).value_or(Record())) {
  if (!std::exchange(record_.has_checked_copies, true) && !record_.marks.empty()) {
    for (TargetMark& mark : record_.marks) mark.needs_recheck = true;
    store_record(transaction);
  }
  for (TargetMark& mark : record_.marks) mark.needs_verification |= std::exchange(mark.has_late_blob, false);
  adopt_map(transaction);
}

void MapTracker::store_record(Transaction& transaction) {
  transaction.put(make_key(FileKey::kTargetMarks), encode(record_));
  update_unchecked_targets();
  changed_.notify_all();
}

bool MapTracker::update_mark(TargetMark& mark, const TargetInfo& target) const {
  const bool is_failed = target.state == TargetState::kFailed;
  const bool may_have_lost_blobs =
      mark.reconcile_sequence != target.reconcile_sequence || (mark.is_failed && !is_failed);
  const bool changes_flags = mark.is_failed != is_failed || mark.is_draining != target.is_draining ||
                             ((mark.pool_id != target.pool_id || mark.group_id != target.group_id) &&
                              !RIDGE_IS_BUG_PLANTED("regrouping-not-rechecked"));
  if (mark.reconcile_sequence != target.reconcile_sequence &&
      is_feature_enabled(Feature::kFormatVersion6, map_->format_version))
    mark.reconcile_epoch = target.epoch;
  mark.pool_id = target.pool_id;
  mark.group_id = target.group_id;
  mark.is_failed = is_failed;
  mark.is_draining = target.is_draining;
  mark.reconcile_sequence = target.reconcile_sequence;
  mark.needs_recheck |= changes_flags;
  mark.needs_verification |= may_have_lost_blobs && !RIDGE_IS_BUG_PLANTED("no-reconciliation");
  if (may_have_lost_blobs) mark.first_safe_grant_id = grants_.get_next_grant_id();
  return may_have_lost_blobs || changes_flags;
}

void MapTracker::adopt_map(Transaction& transaction) {
  const std::shared_ptr<const ClusterMap> old_map = std::exchange(map_, connection_.get_map());
  if (old_map != nullptr && !has_same_placement(*old_map, *map_)) ++placement_version_;
  has_down_target_ = ridge::has_down_target(*map_);
  bool is_changed = map_->targets.size() > record_.marks.size();
  // No leader of release 0.5.0 can derive flags any more.
  if (is_feature_enabled(Feature::kFormatVersion6, map_->format_version) &&
      !std::exchange(record_.has_checked_overlaps, true)) {
    for (TargetMark& mark : record_.marks) mark.needs_recheck = true;
    is_changed = true;
  }
  for (size_t index = 0; index < map_->targets.size(); ++index) {
    const TargetInfo& target = map_->targets[index];
    if (index < record_.marks.size()) {
      is_changed |= update_mark(record_.marks[index], target);
    } else {
      // The shard has no committed blob on a target that it has never seen.
      record_.marks.push_back({.is_failed = target.state == TargetState::kFailed,
                               .is_draining = target.is_draining,
                               .reconcile_sequence = target.reconcile_sequence,
                               .first_safe_grant_id = grants_.get_next_grant_id(),
                               .pool_id = target.pool_id,
                               .group_id = target.group_id});
    }
    TargetMark& mark = record_.marks[index];
    const bool refuses_blobs =
        !is_target_usable(target) || (mark.refuses_blobs && map_->epoch < record_.map_epoch);
    is_changed |= std::exchange(mark.refuses_blobs, refuses_blobs) != refuses_blobs;
  }
  update_unchecked_targets();
  changed_.notify_all();
  if (!is_changed) return;
  record_.map_epoch = get_required_epoch();
  store_record(transaction);
}

bool MapTracker::refuses_new_blobs(TargetId target_id) const {
  return record_.marks.at(to_integer(target_id) - 1).refuses_blobs &&
         !RIDGE_IS_BUG_PLANTED("commit-onto-removed-target");
}

bool MapTracker::is_late_blob(const BlobRef& blob) const {
  const uint32_t index = to_integer(blob.target_id) - 1;
  return index < record_.marks.size() &&
         get_grant_id(blob.blob_id) < record_.marks[index].first_safe_grant_id;
}

void MapTracker::record_writer_epoch(Transaction& transaction, uint64_t writer_map_epoch) {
  if (writer_map_epoch == 0 || writer_map_epoch >= max_reconcile_epoch_) return;
  const GrantId next_grant_id = grants_.get_next_grant_id();
  bool is_changed = false;
  for (TargetMark& mark : record_.marks) {
    if (writer_map_epoch < mark.reconcile_epoch)
      is_changed |= std::exchange(mark.first_safe_grant_id, next_grant_id) != next_grant_id;
  }
  if (is_changed) store_record(transaction);
}

void MapTracker::repeat_verification(Transaction& transaction, const TargetSet& target_ids) {
  bool is_changed = false;
  for (const TargetId target_id : target_ids) {
    is_changed |= !std::exchange(record_.marks[to_integer(target_id) - 1].needs_verification, true);
  }
  if (is_changed) store_record(transaction);
}

void MapTracker::recheck_all_targets(Transaction& transaction) {
  update_map(transaction);
  for (TargetMark& mark : record_.marks) mark.needs_recheck = mark.needs_verification = true;
  store_record(transaction);
}

void MapTracker::schedule_full_verification(Transaction& transaction) {
  Record record = load_record<Record>(transaction, make_key(FileKey::kTargetMarks)).value_or(Record());
  for (TargetMark& mark : record.marks) mark.needs_recheck = mark.needs_verification = true;
  transaction.put(make_key(FileKey::kTargetMarks), encode(record));
}

bool MapTracker::can_verify(size_t target_index) const {
  return record_.marks[target_index].needs_verification && map_ != nullptr &&
         target_index < map_->targets.size() && map_->targets[target_index].state == TargetState::kUp;
}

void MapTracker::update_unchecked_targets() {
  unchecked_target_ids_.clear();
  max_reconcile_epoch_ = 0;
  for (uint32_t index = 0; index < record_.marks.size(); ++index) {
    const TargetMark& mark = record_.marks[index];
    max_reconcile_epoch_ = std::max(max_reconcile_epoch_, mark.reconcile_epoch);
    if (mark.is_in_pass || mark.is_in_failure_pass || mark.needs_recheck || can_verify(index))
      unchecked_target_ids_.insert(TargetId{index + 1});
  }
}

bool MapTracker::is_unverified(TargetId target_id) const {
  const TargetMark& mark = record_.marks.at(to_integer(target_id) - 1);
  return mark.needs_verification || mark.is_verified_in_pass;
}

bool MapTracker::has_unverified_up_target() const {
  return std::ranges::any_of(map_->targets, [&](const TargetInfo& target) {
    return target.state == TargetState::kUp && is_unverified(target.id);
  });
}

Task<bool> MapTracker::wait_for_passes(TimePoint deadline) {
  while (count_unchecked_targets() > 0) {
    if (!co_await changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

MapTracker::Pass MapTracker::get_pass(PassKind kind) const {
  const bool is_routine = kind == PassKind::kRoutine;
  Pass pass{.is_verification_only = is_routine && record_.is_verification_only};
  for (uint32_t index = 0; index < record_.marks.size(); ++index) {
    const TargetMark& mark = record_.marks[index];
    if (is_routine ? mark.is_in_pass : mark.is_in_failure_pass) pass.target_ids.insert(TargetId{index + 1});
    if (is_routine && mark.is_verified_in_pass) pass.verified_target_ids.insert(TargetId{index + 1});
  }
  return pass;
}

// These two return true if they have begun a pass.
bool MapTracker::select_routine_targets() {
  if (std::ranges::any_of(record_.marks, &TargetMark::is_in_pass)) return false;
  record_.is_verification_only = true;
  for (size_t index = 0; index < record_.marks.size(); ++index) {
    TargetMark& mark = record_.marks[index];
    const bool is_rechecked = !mark.is_failed && std::exchange(mark.needs_recheck, false);
    record_.is_verification_only &= !is_rechecked || RIDGE_IS_BUG_PLANTED("routine-pass-keeps-flags");
    mark.is_verified_in_pass = can_verify(index);
    mark.needs_verification &= !mark.is_verified_in_pass;
    mark.is_in_pass = is_rechecked || mark.is_verified_in_pass;
  }
  return std::ranges::any_of(record_.marks, &TargetMark::is_in_pass);
}

bool MapTracker::select_failed_targets() {
  if (std::ranges::any_of(record_.marks, &TargetMark::is_in_failure_pass)) return false;
  for (TargetMark& mark : record_.marks)
    mark.is_in_failure_pass = mark.is_failed && std::exchange(mark.needs_recheck, false);
  return std::ranges::any_of(record_.marks, &TargetMark::is_in_failure_pass);
}

MapTracker::Pass MapTracker::begin_pass(Transaction& transaction, PassKind kind) {
  update_map(transaction);
  if (kind == PassKind::kRoutine ? select_routine_targets() : select_failed_targets())
    store_record(transaction);
  return get_pass(kind);
}

void MapTracker::end_pass(Transaction& transaction, PassKind kind) {
  for (TargetMark& mark : record_.marks) {
    if (kind == PassKind::kRoutine)
      mark.is_in_pass = mark.is_verified_in_pass = false;
    else
      mark.is_in_failure_pass = false;
  }
  store_record(transaction);
}

}  // namespace ridge
