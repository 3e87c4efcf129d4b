#include "root/target_rules.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace ridge {
namespace {

// The step is relative, so a target that fills up causes few map changes, and they get finer near the end.
bool is_significant_change(uint64_t old_bytes, uint64_t new_bytes) {
  const auto [low_bytes, high_bytes] = std::minmax(old_bytes, new_bytes);
  if (low_bytes == 0) return high_bytes > 0;
  return high_bytes - low_bytes > std::max(high_bytes / 8, 256 * kKiB);
}

void update_draining(TargetRecord& target) {
  target.info.is_draining = target.is_drained_by_operator || target.has_write_failure;
}

}  // namespace

void apply_probe_answer(TargetRecord& target, uint64_t incarnation, const TargetStatus& status) {
  const bool has_restarted = incarnation != target.incarnation;
  target.unrecorded_blob_ids = status.unrecorded_blob_ids;
  if (target.is_held_failed && !has_restarted) return;
  TargetInfo& info = target.info;
  // A target that was only unreachable has lost nothing, and the shards have kept its deletions.
  if (has_restarted || info.state == TargetState::kFailed || status.damage_sequence != target.damage_sequence)
    ++info.reconcile_sequence;
  info.state = TargetState::kUp;
  info.is_declared_lost = false;
  target.incarnation = incarnation;
  target.damage_sequence = status.damage_sequence;
  target.is_held_failed = false;
  target.is_removed = false;
  target.down_duration = {};
  target.has_write_failure = !status.write_failure.empty();
  update_draining(target);
  const auto [low_reserve, high_reserve] =
      std::minmax(info.resync_reserve_bytes, status.resync_reserve_bytes);
  if (has_restarted || high_reserve - low_reserve > high_reserve / 4 ||
      (info.min_blob_bytes == 0) != (status.min_blob_bytes == 0) ||
      is_significant_change(info.available_bytes, status.available_bytes) ||
      is_significant_change(info.capacity_bytes, status.capacity_bytes)) {
    info.resync_reserve_bytes = status.resync_reserve_bytes;
    info.min_blob_bytes = status.min_blob_bytes;
    info.capacity_bytes = status.capacity_bytes;
    info.available_bytes = status.available_bytes;
  }
}

void mark_target_down(TargetRecord& target) {
  if (target.info.state == TargetState::kUp) target.info.state = TargetState::kDown;
}

void mark_target_failed(TargetRecord& target) {
  target.info.state = TargetState::kFailed;
  target.down_duration = {};
}

void declare_target_lost(TargetRecord& target) {
  mark_target_failed(target);
  target.info.is_declared_lost = true;
}

void apply_server_action(TargetRecord& target, ServerAction action, bool is_reachable) {
  switch (action) {
    case ServerAction::kDrain:
      target.is_drained_by_operator = true;
      break;
    case ServerAction::kRemove:
      target.is_removed = true;
      target.is_drained_by_operator = true;
      [[fallthrough]];
    case ServerAction::kFail:
      declare_target_lost(target);
      target.is_held_failed |= is_reachable;
      break;
    case ServerAction::kDetach:
      mark_target_failed(target);
      target.is_held_failed |= is_reachable;
      break;
    case ServerAction::kEnable:
      target.is_drained_by_operator = false;
      target.is_removed = false;
      target.is_held_failed = false;
      break;
  }
  update_draining(target);
}

bool is_mass_outage(const std::vector<TargetRecord>& targets, const std::vector<ServerRecord>& servers) {
  absl::flat_hash_set<DomainId> used_domains;
  absl::flat_hash_set<DomainId> down_domains;
  for (const TargetRecord& target : targets) {
    if (target.info.state != TargetState::kFailed) used_domains.insert(target.info.domain_id);
    if (target.info.state == TargetState::kDown &&
        !servers[to_integer(target.info.server_id) - 1].is_in_maintenance())
      down_domains.insert(target.info.domain_id);
  }
  return down_domains.size() > std::max<size_t>(2, used_domains.size() / 4);
}

}  // namespace ridge
