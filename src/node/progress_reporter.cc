#include "node/progress_reporter.h"

#include <absl/container/btree_set.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "root/records.h"

namespace ridge {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kFirstWarningDelay = 2s;
constexpr Duration kWarningInterval = 10s;
constexpr size_t kMaxCallCount = 64;
constexpr CallOptions kCallOptions{.timeout = 2s};

}  // namespace

ProgressReporter::ProgressReporter(Leadership& leadership, ReplicaHost& host, RpcClient& client,
                                   const std::unique_ptr<ClusterConnection>& connection)
    : shard_id_(leadership.get_shard_id()),
      leadership_(leadership),
      host_(host),
      client_(client),
      connection_(connection) {
  if (initial_progress_.index > 0) --initial_progress_.index;  // The empty entry that started the term.
}

Task<> ProgressReporter::confirm_disk(bool starts_incarnation) {
  starts_incarnation_ = starts_incarnation;
  needs_answers_ = initial_progress_.sole_voter_id != MetaNodeId{} && !starts_incarnation;
  if (needs_answers_ && shard_id_ == kRootShard) {
    scan_prefix(*BackgroundTransaction(leadership_), make_key(TargetRecord::kKeyPrefix),
                [this](std::string_view /*suffix*/, std::string_view value) {
                  stored_targets_.push_back(decode_record<TargetRecord>(value).info);
                });
  }
  warning_time_ = get_time() + kFirstWarningDelay;
  tasks_.spawn(run_calls());
  if (needs_answers_) co_await confirmed_.wait();
}

GroupProgress ProgressReporter::read_progress() const {
  const std::vector<LogStatus> logs = host_.list_logs();
  const LogStatus& log = *std::ranges::find(logs, shard_id_, &LogStatus::shard_id);
  return {shard_id_, log.committed_incarnation, log.configuration_epoch, log.sole_voter_id,
          log.sole_voter_id != MetaNodeId{} ? log.committed_index : 0};
}

std::vector<const TargetInfo*> ProgressReporter::list_targets() const {
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : connection_ ? connection_->get_map()->targets : stored_targets_) {
    if (!target.is_declared_lost) targets.push_back(&target);
  }
  return targets;
}

Task<> ProgressReporter::run_calls() {
  uint64_t configuration_epoch = 0;
  uint64_t map_epoch = 0;
  for (TimePoint report_time = get_time();;) {
    const GroupProgress progress = read_progress();
    const uint64_t latest_map_epoch = connection_ ? connection_->get_map()->epoch : 0;
    const bool has_new_map = std::exchange(map_epoch, latest_map_epoch) != latest_map_epoch;
    const bool is_waiting = needs_answers_ && !confirmed_.is_set();
    const bool has_interval_elapsed = get_time() >= report_time;
    const bool is_due =
        has_interval_elapsed || has_new_map || progress.configuration_epoch != configuration_epoch;
    // A group that still has the voters of its format never had a sole voter.
    if (is_due && progress != GroupProgress{shard_id_}) {
      configuration_epoch = progress.configuration_epoch;
      if (has_interval_elapsed) report_time = get_time() + (is_waiting ? Duration{} : kReportInterval);
      co_await call_targets(progress, has_interval_elapsed);
      evaluate_answers();
    }
    // Only a sole voter's reports are urgent: after a change of the voters, and to a target that has started.
    if (progress.index != 0 && connection_)
      co_await with_timeout(kPollInterval, connection_->wait_for_map_change(map_epoch));
    else
      co_await sleep_for(progress.index != 0 ? kPollInterval : kReportInterval);
  }
}

bool ProgressReporter::has_format_version_6() const {
  return connection_ && is_feature_enabled(Feature::kFormatVersion6, connection_->get_map()->format_version);
}

// A report makes the target's next answer sufficient, so a disk that may be old sends none.
bool ProgressReporter::may_report() const {
  return has_format_version_6() && (!needs_answers_ || confirmed_.is_set()) && !is_disk_old();
}

Task<> ProgressReporter::call_targets(GroupProgress progress, bool should_update_index) {
  // It keeps the elements of list_targets() alive.
  const std::shared_ptr<const ClusterMap> map = connection_ ? connection_->get_map() : nullptr;
  const bool can_report = may_report();
  for (const TargetInfo* target : list_targets()) {
    co_await calls_.join(kMaxCallCount - 1);
    TargetCalls& calls = targets_[target->id];
    if (calls.is_calling) continue;
    if (std::exchange(calls.reconcile_sequence, target->reconcile_sequence) != target->reconcile_sequence)
      calls.recorded_progress.reset();
    if (needs_answers_ && !calls.has_answered) {
      calls_.spawn(call_target(target->id, target->address, std::nullopt));
      continue;
    }
    // Any target may be the one that answers after a restart, so each gets the index.
    std::optional<GroupProgress> known_progress = calls.recorded_progress;
    if (known_progress && !should_update_index) known_progress->index = progress.index;
    if (can_report && target->state == TargetState::kUp && known_progress != progress)
      calls_.spawn(call_target(target->id, target->address, progress));
  }
}

Task<> ProgressReporter::call_target(TargetId target_id, Address address,
                                     std::optional<GroupProgress> progress) {
  targets_[target_id].is_calling = true;
  const RecordDiskSequenceRequest request{.progress = progress,
                                          .should_replace_progress = progress && starts_incarnation_};
  const auto reply = co_await client_.call(address, get_witness_route(target_id), request, kCallOptions);
  TargetCalls& calls = targets_[target_id];
  calls.is_calling = false;
  calls.was_asked = true;
  if (reply) {
    calls.has_answered = true;
    calls.recorded_progress = progress;
  }
  if (progress) co_return;
  if (reply) {
    const auto group = std::ranges::find(reply->groups, shard_id_, &GroupProgress::shard_id);
    calls.has_group_record = group != reply->groups.end();
    if (calls.has_group_record && group->get_rank() > witnessed_progress_.get_rank())
      witnessed_progress_ = *group;
    has_current_answer_ |= std::ranges::count(reply->current_shard_ids, shard_id_) > 0;
  }
  evaluate_answers();
  if (reply && may_report()) co_await call_target(target_id, std::move(address), read_progress());
}

bool ProgressReporter::are_answers_sufficient() const {
  absl::btree_set<ServerId> server_ids;
  absl::btree_set<ServerId> answering_server_ids;
  for (const TargetInfo* target : list_targets()) {
    const auto calls = targets_.find(target->id);
    const bool has_answered = calls != targets_.end() && calls->second.has_answered;
    // A target without a record of the group is no evidence, and has nothing to wait for.
    if (has_answered && !calls->second.has_group_record && has_format_version_6()) continue;
    server_ids.insert(target->server_id);
    if (has_answered) answering_server_ids.insert(target->server_id);
  }
  // Before format version 6, no answer is current.
  return has_current_answer_ || server_ids.empty() || 2 * answering_server_ids.size() > server_ids.size() ||
         (!has_format_version_6() && !answering_server_ids.empty());
}

void ProgressReporter::evaluate_answers() {
  if (!needs_answers_ || (confirmed_.is_set() && !is_disk_old())) return;
  const std::vector<const TargetInfo*> targets = list_targets();
  std::vector<TargetId> silent_ids;
  bool were_all_asked = true;
  for (const TargetInfo* target : targets) {
    were_all_asked &= targets_[target->id].was_asked;
    if (!targets_[target->id].has_answered) silent_ids.push_back(target->id);
  }
  // The sole voter of a later incarnation may run on another host, with the same node id.
  const bool has_later_incarnation = witnessed_progress_.incarnation > initial_progress_.incarnation;
  const bool has_newer_replicas =
      has_later_incarnation ||
      (is_disk_old() && witnessed_progress_.sole_voter_id != initial_progress_.sole_voter_id);
  if (is_disk_old() && !has_newer_replicas && silent_ids.empty()) {
    RIDGE_RECORD_BRANCH("sole voter's old disk started an incarnation");
    spdlog::error(
        "group {}: this disk is old, and no other node has the group: it ends at index {}, but a "
        "target knows index {}; the changes in between are lost",
        shard_id_, initial_progress_.index, witnessed_progress_.index);
    return host_.end_term(shard_id_, /*should_start_incarnation=*/true);
  }
  // Only the root group can give a target another address, or declare it lost. It has no files.
  const bool has_evidence = !is_disk_old() && are_answers_sufficient();
  const bool may_serve = shard_id_ == kRootShard ? !has_newer_replicas : has_evidence;
  if (may_serve && were_all_asked) confirmed_.set();
  if (may_serve) return;
  if (confirmed_.is_set()) return host_.end_term(shard_id_, /*should_start_incarnation=*/false);
  if (get_time() < warning_time_) return;
  warning_time_ = get_time() + kWarningInterval;
  if (has_later_incarnation) {
    spdlog::warn(
        "group {} waits, because a target knows incarnation {}, so this disk is from before a restore or an "
        "override; start the nodes with the later disks, or run 'ridge metadata override --sole-voter' if "
        "those are destroyed",
        shard_id_, witnessed_progress_.incarnation);
  } else if (has_newer_replicas) {
    spdlog::warn(
        "group {} waits for the other metadata nodes, because a target proves that this disk is from "
        "before they joined; start them, or run 'ridge metadata override --sole-voter' if they are destroyed",
        shard_id_);
  } else {
    spdlog::warn(
        "group {} waits for the targets {}, which know whether this disk is old; start their servers, or "
        "run 'ridge server fail' if they are destroyed",
        shard_id_, fmt::join(silent_ids, ", "));
  }
}

}  // namespace ridge
