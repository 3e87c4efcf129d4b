#include "admin/converter.h"

#include <algorithm>
#include <ranges>

#include "cluster/target_states.h"

namespace ridge {
namespace {

constexpr Duration kFirstWriteHoldTime = 2s;
// A removal fails after this many holds during which one open with O_TRUNC has lasted.
constexpr int kMaxUnclosedHoldCount = 3;
// An undisturbed conversion takes at most half as many.
constexpr int kMaxConversionStepCount = 4 * kMaxDataMirrorCount;

// False for the errors of a shard that does not answer, or of a file that is gone.
bool should_roll_back(ErrorCode code) {
  return code == ErrorCode::kRefused || code == ErrorCode::kNoSpace || code == ErrorCode::kQuotaExceeded ||
         code == ErrorCode::kDataUnavailable;
}

class Converter {
 public:
  Converter(FileAdmin& admin, const LayoutFetcher& fetcher, PoolAdmissions& admission, InodeId inode_id)
      : admin_(admin), fetcher_(fetcher), admission_(admission), inode_id_(inode_id) {}

  Task<Result<bool>> convert_file(Policy policy, ConversionOptions options) {
    const Result<bool> result = co_await run_steps(policy, options);
    if (result || !rollback_ || !should_roll_back(result.error().code)) co_return result;
    const Status status = co_await roll_back(*rollback_);
    if (status) co_return result;
    co_return make_error(result.error().code, "{}; {}", result.error().message, status.error().message);
  }

 private:
  // The additions since the last removal, or since another command changed the mirrors.
  struct Rollback {
    SyncMode initial_sync_mode = SyncMode::kDelayed;
    bool has_changed_sync_mode = false;
    // Each entry has a mirror, and then the parity that was added with it, which its deletion removes too.
    std::vector<std::vector<MirrorId>> added_mirror_ids;
    MirrorSet mirrors;  // After the additions.
  };

  Task<Result<bool>> run_steps(Policy policy, ConversionOptions options) {
    ConversionGoal goal;
    bool is_reset = false;
    // Each step is planned from the present mirrors, and the shard refuses it if they have changed since.
    for (int step_count = 0; step_count < kMaxConversionStepCount; ++step_count) {
      RIDGE_CO_ASSIGN(const FileLayout layout, co_await fetcher_.fetch_layout(inode_id_));
      if (rollback_ && rollback_->mirrors != get_mirror_set(layout)) rollback_.reset();
      const std::shared_ptr<const ClusterMap> map = fetcher_.get_connection().get_map();
      // The kept settings are those from before the first step.
      if (step_count == 0) {
        RIDGE_CO_ASSIGN(goal, make_conversion_goal(layout, policy, options, *map));
      }
      RIDGE_CO_ASSIGN(ConversionPlan plan, plan_conversion(layout, goal, *map));
      // A shard of release 0.5.0 accepts the step, and changes nothing.
      if (is_reset) plan.reset_step.reset();
      const size_t change_count = plan.get_step_count();
      if (change_count == 0) {
        if (step_count > 0) RIDGE_CO_TRY(co_await admin_.resync_mirrors(inode_id_));
        co_return step_count > 0;
      }
      if (options.is_dry_run) {
        RIDGE_CO_TRY(co_await check_plan(layout, std::move(plan)));
        co_return true;
      }
      if (claims_.empty()) {
        RIDGE_CO_ASSIGN(claims_, co_await admission_.claim_space(fetcher_, inode_id_, layout, plan.additions,
                                                                 plan.removals));
      }
      MirrorChange change = plan.get_next_step();
      const bool is_removal = change.action == MirrorAction::kDelete;
      change.expected_mirrors = get_mirror_set(layout);
      Task<Status> step = is_removal ? apply_removal(change) : apply_addition(change);
      const Status status = co_await step;
      if (status.has_error_code(ErrorCode::kConflict)) continue;
      RIDGE_CO_TRY(status);
      is_reset = is_reset || plan.reset_step.has_value();
      if (is_removal) rollback_.reset();
      if (!is_removal || change_count > 1) continue;
      // The domains of the removed mirrors are now free for colocated blobs.
      if (goal.mirrors.size() > 1 &&
          std::ranges::any_of(goal.mirrors, &Geometry::has_parity, &ConversionGoal::DataMirror::geometry))
        RIDGE_CO_TRY(co_await admin_.resync_mirrors(inode_id_));
      co_return true;
    }
    co_return make_error(
        ErrorCode::kConflict,
        "the conversion did not finish in {} steps, because other commands change the file's mirrors",
        kMaxConversionStepCount);
  }

  // Returns the refusal that `plan` would meet if the file stayed as it is.
  Task<Status> check_plan(FileLayout layout, ConversionPlan plan) {
    // The shard can judge only the additions that precede the first removal.
    for (MirrorChange addition :
         plan.incremental_step ? std::vector{*plan.incremental_step} : plan.additions) {
      if (addition.action == MirrorAction::kDelete) continue;
      addition.is_dry_run = true;
      RIDGE_CO_TRY(co_await admin_.change_mirrors(inode_id_, addition));
    }
    for (const MirrorChange& addition : plan.additions) {
      // The removals depend only on the number of added mirrors: parity is removed only if none is added.
      for (size_t count =
               addition.count + (addition.geometry.has_parity() ? std::max(addition.count, 1U) : 0);
           count > 0; --count)
        layout.mirrors.push_back({.id = MirrorId{layout.next_mirror_id++}});
    }
    for (const MirrorChange& removal : plan.removals) {
      if (const Status status = check_retained_redundancy(layout, removal.mirror_id); !status)
        co_return Error{ErrorCode::kRefused, status.error().message};
      remove_mirror(layout, removal.mirror_id);
    }
    // After an addition, the verdict would depend on where resync puts the new blobs.
    if (plan.additions.empty() && !plan.removals.empty() &&
        has_down_target(*fetcher_.get_connection().get_map())) {
      plan.removals.front().is_dry_run = true;
      const auto reply = co_await admin_.change_mirrors(inode_id_, plan.removals.front());
      // The conversion would first resync a stale mirror.
      if (!reply.has_error_code(ErrorCode::kConflict)) RIDGE_CO_TRY(reply);
    }
    co_return {};
  }

  Task<Status> apply_addition(MirrorChange addition) {
    RIDGE_CO_ASSIGN(const ChangeMirrorsReply reply, co_await admin_.change_mirrors(inode_id_, addition));
    if (!rollback_) {
      rollback_ = {.initial_sync_mode = reply.previous_layout.sync_mode,
                   .mirrors = get_mirror_set(reply.previous_layout)};
    }
    rollback_->has_changed_sync_mode |= addition.action == MirrorAction::kSetSyncMode;
    const std::vector<MirrorId>& ids = reply.added_mirror_ids;
    const size_t count = addition.action == MirrorAction::kAddDataMirrors ? addition.count : ids.size();
    for (size_t index = 0; index < count; ++index) {
      std::vector<MirrorId>& entry = rollback_->added_mirror_ids.emplace_back(1, ids.at(index));
      if (count + index < ids.size()) entry.push_back(ids[count + index]);
    }
    std::ranges::copy(reply.added_mirror_ids, std::back_inserter(rollback_->mirrors.mirror_ids));
    co_return {};
  }

  // Resyncs the file and applies `removal`. Returns kConflict if the file's mirrors are not the expected
  // ones.
  Task<Status> apply_removal(MirrorChange removal) {
    RIDGE_CO_TRY(co_await admin_.resync_mirrors(inode_id_));
    Result<ChangeMirrorsReply> reply = co_await admin_.change_mirrors(inode_id_, removal);
    uint64_t last_stale_count = UINT64_MAX;  // After the previous hold of kMaxWriteHoldTime.
    std::optional<Generation> truncation_generation;
    int unclosed_count = 0;
    // A hold ends as soon as the file is synchronized, so only a hold that was too short is doubled. The
    // longest one is repeated while resync gains on the writers.
    while (reply.has_error_code(ErrorCode::kConflict)) {
      RIDGE_CO_ASSIGN(const FileLayout layout, co_await fetcher_.fetch_layout(inode_id_));
      if (get_mirror_set(layout) != removal.expected_mirrors) break;
      const uint64_t stale_count = layout.chunk_counts.needing_resync;
      const bool is_stalled = removal.write_hold_time == kMaxWriteHoldTime &&
                              stale_count >= std::exchange(last_stale_count, stale_count);
      const bool is_same_open =
          std::exchange(truncation_generation, layout.truncation_generation) == layout.truncation_generation;
      unclosed_count =
          is_same_open && !check_retained_redundancy(layout, removal.mirror_id) ? unclosed_count + 1 : 0;
      // A hold does not report why a file cannot be resynced.
      if (is_stalled || removal.write_hold_time == 0s)
        RIDGE_CO_TRY(co_await admin_.resync_mirrors(inode_id_));
      if (is_stalled || unclosed_count == kMaxUnclosedHoldCount)
        co_return Error{ErrorCode::kRefused, reply.error().message};
      if (removal.write_hold_time > 0s) co_await sleep_for(kWriteHoldInterval);
      removal.write_hold_time =
          std::clamp(2 * removal.write_hold_time, kFirstWriteHoldTime, kMaxWriteHoldTime);
      reply = co_await admin_.change_mirrors(inode_id_, removal);
    }
    RIDGE_CO_TRY(reply);
    co_return {};
  }

  Task<Status> roll_back(Rollback rollback) {
    if (rollback.has_changed_sync_mode) {
      const auto reply = co_await admin_.change_mirrors(inode_id_, {.action = MirrorAction::kSetSyncMode,
                                                                    .sync_mode = rollback.initial_sync_mode,
                                                                    .expected_mirrors = rollback.mirrors});
      if (!reply) co_return add_context(reply.error(), "the new sync mode and any added mirrors stay");
    }
    for (const std::vector<MirrorId>& mirror_ids : rollback.added_mirror_ids | std::views::reverse) {
      const MirrorId mirror_id = mirror_ids.front();
      const auto reply = co_await admin_.change_mirrors(inode_id_, {.action = MirrorAction::kDelete,
                                                                    .mirror_id = mirror_id,
                                                                    .expected_mirrors = rollback.mirrors,
                                                                    .is_rollback = true});
      if (!reply) co_return add_context(reply.error(), fmt::format("the added mirror {} stays", mirror_id));
      for (const MirrorId deleted_id : mirror_ids) std::erase(rollback.mirrors.mirror_ids, deleted_id);
    }
    co_return {};
  }

  FileAdmin& admin_;
  const LayoutFetcher& fetcher_;
  PoolAdmissions& admission_;
  PoolAdmissions::Claims claims_;
  InodeId inode_id_;
  std::optional<Rollback> rollback_;
};

}  // namespace

Task<Result<bool>> run_conversion(FileAdmin& admin, const LayoutFetcher& fetcher, PoolAdmissions& admission,
                                  InodeId inode_id, Policy policy, ConversionOptions options) {
  co_return co_await Converter(admin, fetcher, admission, inode_id).convert_file(policy, options);
}

}  // namespace ridge
