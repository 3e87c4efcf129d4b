#include "meta/quota/usage_checker.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kPageSize = RIDGE_STEP_SIZE(128);
constexpr Duration kReplyInterval = 5s;

}  // namespace

Task<Result<CheckUsageRequest::Reply>> UsageChecker::handle_check(const Identity& /*identity*/,
                                                                  CheckUsageRequest request) {
  if (finished_check_id_ != request.check_id) {
    if (tasks_.size() == 0) tasks_.spawn(run_check(request.check_id));
    co_await check_finished_.wait_for(kReplyInterval);
  }
  co_return finished_check_id_ == request.check_id ? result_ : CheckUsageRequest::Reply();
}

Task<> UsageChecker::run_check(uint64_t check_id) {
  Result<CheckUsageRequest::Reply> result = co_await find_violations();
  if (!result.has_error_code(ErrorCode::kBusy)) {
    result_ = std::move(result);
    finished_check_id_ = check_id;
  }
  check_finished_.notify_all();
}

Task<Result<CheckUsageRequest::Reply>> UsageChecker::find_violations() {
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  RIDGE_CO_TRY(co_await tracker_.wait_until_exact());
  const uint64_t tree_version = tracker_.get_table().tree_version;
  tracker_.reset_trees();
  RIDGE_CO_ASSIGN(const uint64_t moved_count, co_await tracker_.resolve_counters(CounterKind::kDirectory));
  RIDGE_CO_TRY(co_await tracker_.refresh_table());
  CheckUsageRequest::Reply reply{.is_finished = true};
  if (moved_count > 0 && tracker_.get_table().tree_version == tree_version) {
    reply.violations.push_back(
        fmt::format("shard {} counted {} directories for the wrong quotas; it has corrected that",
                    shard_.get_id(), moved_count));
  }
  if (!co_await are_counters_right())
    reply.violations.push_back(
        fmt::format("the usage counters of shard {} differ from its inodes", shard_.get_id()));
  co_return reply;
}

Task<bool> UsageChecker::are_counters_right() {
  UsageLedger& ledger = shard_.get_inodes().get_ledger();
  UsageLedger::Audit& audit = ledger.get_audit().emplace(UsageLedger::Audit());
  for (; audit.end_inode_id != kEndInodeId; co_await shard_.wait_for_scan_turn()) {
    const BackgroundTransaction transaction(shard_.get_leadership());
    const InodeTable::Page page =
        shard_.get_inodes().scan(*transaction, audit.end_inode_id, kEndInodeId, kPageSize);
    for (const Inode& inode : page.inodes) audit.add_charge(inode.id, get_charge(inode));
    audit.end_inode_id = page.end_id;
  }
  for (const CounterKind kind : {CounterKind::kDirectory, CounterKind::kNeedsOperator, CounterKind::kGroup,
                                 CounterKind::kOwner, CounterKind::kTree}) {
    for (audit.end_key = {kind, 0}; audit.end_key.second != UINT64_MAX;
         co_await shard_.wait_for_scan_turn()) {
      const auto counters =
          ledger.scan_counters(*BackgroundTransaction(shard_.get_leadership()), audit.end_key, kPageSize);
      for (const auto& [id, counter] : counters) audit.add_counter({kind, id}, counter);
      audit.end_key.second = counters.size() < kPageSize ? UINT64_MAX : counters.rbegin()->first + 1;
    }
  }
  co_return std::exchange(ledger.get_audit(), std::nullopt)->difference == 0;
}

}  // namespace ridge
