#pragma once

#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

// Keeps a shard's copy of the QuotaTable, and makes its UsageLedger count each directory for the right trees.
class TreeTracker {
 public:
  explicit TreeTracker(Shard& shard);

  const QuotaTable& get_table() const { return table_; }
  const Quota* find_quota(InodeId tree_id) const;
  // Returns null if there is no such quota.
  const Usage* find_limit(QuotaKey key) const;
  void put_table(Transaction& transaction, QuotaTable table);
  // Fetches the table from kQuotaShard, unless the copy has `version`.
  Task<Status> refresh_table(uint64_t version = UINT64_MAX);

  // Forgets the ancestors that it has read.
  void reset_trees();
  // Reads the ancestors of the directory.
  Task<Result<TreeList>> list_trees(InodeId directory_id);
  // Gives the ledger the trees of the directories. Returns how many of them it had in other trees.
  Task<Result<uint64_t>> resolve_directories(std::vector<InodeId> directory_ids);
  // The same for all directories with a counter of `kind`.
  Task<Result<uint64_t>> resolve_counters(CounterKind kind);

  // False while the counters of the trees lack inodes or directories.
  bool is_usage_exact(Transaction& transaction);
  // Waits for the cross-shard transactions that are prepared now, because their callers may have a reply.
  Task<Status> wait_for_prepared_changes();
  // Returns kBusy if is_usage_exact() does not hold within a few seconds.
  Task<Status> wait_until_exact();
  // Returns this shard's part of any tree.
  Task<Result<Usage>> measure_tree(InodeId tree_id);
  // Returns the sums of all shards, as of get_table() or later.
  Task<Result<std::vector<Usage>>> collect_usage(std::vector<InodeId> tree_ids,
                                                 std::optional<QuotaKey> owner = std::nullopt);

 private:
  class AncestorReader;

  struct CounterPage {
    std::vector<InodeId> directory_ids;
    std::vector<Usage> usages;
  };
  using PageVisitor = std::function<Task<Status>(const CounterPage&)>;

  Task<Status> visit_directories(CounterKind kind, PageVisitor visitor);
  Task<Status> resolve_page(uint64_t& moved_count, const CounterPage& page);
  static Task<Status> add_page_usage(AncestorReader& ancestors, Usage& usage, const CounterPage& page);
  Task<> update_counters();
  Task<> count_old_inodes();

  Shard& shard_;
  UsageLedger& ledger_ = shard_.get_inodes().get_ledger();
  QuotaTable table_;
  std::shared_ptr<AncestorReader> ancestors_;  // Valid for `table_.tree_version`.
  Condition counters_updated_;
  TaskGroup tasks_;
};

}  // namespace ridge
