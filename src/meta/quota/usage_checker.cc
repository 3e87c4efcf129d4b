#include "meta/quota/usage_checker.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr size_t kPageSize = RIDGE_STEP_SIZE(128);
constexpr Duration kReplyInterval = 5s;
// It bounds the memory of a correction, which has an entry for each counter of these buckets.
constexpr size_t kMaxCorrectedBucketCount = 64;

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
  const UsageLedger::Audit audit = co_await run_audit({});
  absl::btree_set<size_t> wrong_buckets;
  for (size_t bucket = 0; bucket < audit.bucket_differences.size(); ++bucket) {
    if (audit.bucket_differences[bucket] != 0 && wrong_buckets.size() < kMaxCorrectedBucketCount)
      wrong_buckets.insert(bucket);
  }
  if (wrong_buckets.empty()) co_return reply;
  // An audit omits a damaged inode, whose removal would then subtract its charge a second time.
  const bool can_correct = !has_damaged_inode();
  if (can_correct) co_await correct_counters(std::move(wrong_buckets));
  reply.violations.push_back(
      fmt::format("the usage counters of shard {} differ from its inodes; {}", shard_.get_id(),
                  can_correct ? "each check corrects some or all of them"
                              : "a check corrects them once its damaged inodes are removed"));
  co_return reply;
}

bool UsageChecker::has_damaged_inode() {
  const absl::btree_set<InodeId>* inode_ids = find_quarantined_inode_ids();
  const BackgroundTransaction transaction(shard_.get_leadership());
  return inode_ids == nullptr ||
         std::ranges::any_of(absl::btree_set<InodeId>(*inode_ids), [&](InodeId inode_id) {
           return shard_.get_inodes().load(*transaction, inode_id).has_error_code(ErrorCode::kCorrupt);
         });
}

// A change of an inode leaves the error of each counter as it is, so the corrections stay valid.
Task<> UsageChecker::correct_counters(absl::btree_set<size_t> buckets) {
  UsageLedger& ledger = shard_.get_inodes().get_ledger();
  const UsageLedger::Audit audit = co_await run_audit(std::move(buckets));
  for (const auto& [key, correction] : audit.corrections) {
    if (correction == Usage()) continue;
    co_await shard_.wait_for_scan_turn();
    co_await shard_.get_leadership().wait_for_capacity();
    const BackgroundTransaction transaction(shard_.get_leadership());
    ledger.add_to_counter(*transaction, key, correction);
    ledger.flush(*transaction);
  }
}

Task<UsageLedger::Audit> UsageChecker::run_audit(absl::btree_set<size_t> corrected_buckets) {
  UsageLedger& ledger = shard_.get_inodes().get_ledger();
  UsageLedger::Audit& audit =
      ledger.get_audit().emplace(UsageLedger::Audit{.corrected_buckets = std::move(corrected_buckets)});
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
  co_return *std::exchange(ledger.get_audit(), std::nullopt);
}

}  // namespace ridge
