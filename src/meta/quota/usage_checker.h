#pragma once

#include "meta/quota/tree_tracker.h"

namespace ridge {

// The usage checks of `ridge fsck`. They may run while clients write.
class UsageChecker {
 public:
  UsageChecker(Shard& shard, TreeTracker& tracker) : shard_(shard), tracker_(tracker) {}

  Task<Result<CheckUsageRequest::Reply>> handle_check(const Identity& identity, CheckUsageRequest request);

 private:
  Task<> run_check(uint64_t check_id);
  Task<Result<CheckUsageRequest::Reply>> find_violations();
  Task<UsageLedger::Audit> run_audit(absl::btree_set<size_t> corrected_buckets);
  bool has_damaged_inode();
  Task<> correct_counters(absl::btree_set<size_t> buckets);

  Shard& shard_;
  TreeTracker& tracker_;
  std::optional<uint64_t> finished_check_id_;
  Result<CheckUsageRequest::Reply> result_;
  Condition check_finished_;
  TaskGroup tasks_;
};

}  // namespace ridge
