#include "meta/quota/tree_tracker.h"

#include <absl/container/flat_hash_set.h>

#include "base/simulation_hooks.h"
#include "cluster/all_shards.h"
#include "meta/intent_locks.h"
#include "meta/records.h"
#include "protocol/namespace_messages.h"

namespace ridge {
namespace {

constexpr size_t kPageSize = RIDGE_STEP_SIZE(256);
constexpr size_t kMaxCachedAncestorCount = 65536;
constexpr Duration kExactUsageTimeout = 5s;

Error make_moved_error(InodeId directory_id) {
  return make_error(ErrorCode::kBusy, "directory inode {} was moved during a quota check", directory_id);
}

}  // namespace

// Finds the trees of directories. Its cache is right until a directory moves into or out of one of the trees.
class TreeTracker::AncestorReader {
 public:
  AncestorReader(Shard& shard, std::function<bool(InodeId)> is_tree)
      : shard_(shard), is_tree_(std::move(is_tree)) {}

  Task<Result<TreeList>> list_trees(InodeId directory_id) {
    std::vector<InodeId> path;
    absl::flat_hash_set<InodeId> visited_ids;
    while (directory_id != InodeId{} && !cache_.contains(directory_id)) {
      // Reads at different times can show a cycle that never existed.
      if (!visited_ids.insert(directory_id).second) co_return make_moved_error(directory_id);
      path.push_back(directory_id);
      const Result<InodeId> parent_id = co_await read_parent_id(directory_id);
      if (parent_id.has_error_code(ErrorCode::kStaleHandle)) {
        if (path.size() == 1) co_return co_await list_former_trees(directory_id);
        // Only an override can take a directory from a subdirectory that stays in it.
        const Result<InodeId> later_id = co_await read_parent_id(path.end()[-2]);
        if (!later_id || *later_id != directory_id) co_return make_moved_error(path.front());
        path.pop_back();
        directory_id = {};
        break;
      }
      RIDGE_CO_ASSIGN(directory_id, parent_id);
    }
    TreeList tree_ids = directory_id == InodeId{} ? TreeList() : cache_.at(directory_id);
    if (cache_.size() >= kMaxCachedAncestorCount) cache_.clear();
    for (; !path.empty(); path.pop_back()) {
      if (is_tree_(path.back())) tree_ids.push_back(path.back());
      cache_[path.back()] = tree_ids;
    }
    co_return tree_ids;
  }

  Task<std::vector<Result<TreeList>>> list_trees(std::span<const InodeId> directory_ids) {
    std::vector<Task<Result<TreeList>>> tasks;
    for (const InodeId directory_id : directory_ids) tasks.push_back(list_trees(directory_id));
    return when_all(std::move(tasks));
  }

 private:
  // The open files of a removed directory stay in the innermost of its trees that still exists.
  Task<Result<TreeList>> list_former_trees(InodeId directory_id) {
    TreeList tree_ids = shard_.get_inodes()
                            .get_ledger()
                            .get_counter(*BackgroundTransaction(shard_.get_leadership()),
                                         {CounterKind::kDirectory, to_integer(directory_id)})
                            .tree_ids;
    for (; !tree_ids.empty(); tree_ids.pop_back()) {
      const Result<InodeId> parent_id = co_await read_parent_id(tree_ids.back());
      if (!parent_id.has_error_code(ErrorCode::kStaleHandle)) co_return co_await list_trees(tree_ids.back());
    }
    co_return TreeList();
  }

  // Returns zero for the root.
  Task<Result<InodeId>> read_parent_id(InodeId directory_id) {
    if (directory_id == kRootInode) co_return InodeId{};
    if (get_shard_id(directory_id) == shard_.get_id() &&
        !shard_.get_intent_locks().is_inode_locked(directory_id)) {
      RIDGE_CO_ASSIGN(
          const Inode directory,
          shard_.get_inodes().load(*BackgroundTransaction(shard_.get_leadership()), directory_id));
      co_return get_parent_id(directory);
    }
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await shard_.get_connection().call_shard(get_shard_id(directory_id),
                                                                GetInodeRequest{.inode_id = directory_id}));
    co_return reply.attributes.parent_id;
  }

  Shard& shard_;
  std::function<bool(InodeId)> is_tree_;
  absl::flat_hash_map<InodeId, TreeList> cache_;
};

TreeTracker::TreeTracker(Shard& shard) : shard_(shard) {
  table_ = load_record<QuotaTable>(*BackgroundTransaction(shard_.get_leadership()),
                                   make_key(KeyPrefix::kQuotaTable))
               .value_or(QuotaTable());
  reset_trees();
  tasks_.spawn(update_counters());
}

void TreeTracker::reset_trees() {
  ancestors_ = std::make_shared<AncestorReader>(
      shard_, [this](InodeId tree_id) { return find_quota(tree_id) != nullptr; });
  ledger_.reset_trees(!table_.quotas.empty());
}

const Quota* TreeTracker::find_quota(InodeId tree_id) const {
  const auto quota = std::ranges::lower_bound(table_.quotas, tree_id, {}, &Quota::tree_id);
  return quota != table_.quotas.end() && quota->tree_id == tree_id ? &*quota : nullptr;
}

const Usage* TreeTracker::find_limit(QuotaKey key) const {
  if (key.kind == QuotaKind::kTree) {
    const Quota* quota = find_quota(InodeId{key.id});
    return quota != nullptr ? &quota->limit : nullptr;
  }
  const auto quota = std::ranges::lower_bound(table_.owner_quotas, key, {}, &OwnerQuota::owner);
  return quota != table_.owner_quotas.end() && quota->owner == key ? &quota->limit : nullptr;
}

void TreeTracker::put_table(Transaction& transaction, QuotaTable table) {
  transaction.put(make_key(KeyPrefix::kQuotaTable), encode(table));
  std::swap(table_, table);
  if (table_.tree_version == table.tree_version) return;
  reset_trees();
  std::optional<UsageLedger::AnnouncedMove>& move = ledger_.get_announced_move();
  if (!move || table_.move_id == 0 || table_.move_id != move->move_id ||
      table_.version != table.version + 1 ||
      ledger_.get_header(transaction).resolved_tree_version != table.tree_version)
    return;
  RIDGE_RECORD_BRANCH("only the moved directories resolved");
  for (const InodeId directory_id : move->directory_ids)
    ledger_.set_unresolved(transaction, directory_id, true);
  move.reset();
  ledger_.flush(transaction);
  ledger_.set_resolved_tree_version(transaction, table_.tree_version);
}

Task<Status> TreeTracker::refresh_table(uint64_t version) {
  if (table_.version >= version) co_return {};
  RIDGE_CO_ASSIGN(QuotaTable table, co_await shard_.get_connection().call_shard(
                                        kQuotaShard, GetQuotaTableRequest{table_.version}));
  if (table.version > table_.version)
    put_table(*BackgroundTransaction(shard_.get_leadership()), std::move(table));
  co_return {};
}

Task<Result<TreeList>> TreeTracker::list_trees(InodeId directory_id) {
  const std::shared_ptr<AncestorReader> ancestors = ancestors_;
  co_return co_await ancestors->list_trees(directory_id);
}

Task<Result<uint64_t>> TreeTracker::resolve_directories(std::vector<InodeId> directory_ids) {
  const std::shared_ptr<AncestorReader> ancestors = ancestors_;
  std::vector<Result<TreeList>> lists(directory_ids.size(), TreeList());
  if (!table_.quotas.empty()) lists = co_await ancestors->list_trees(directory_ids);
  co_await shard_.get_leadership().wait_for_capacity();
  if (ancestors != ancestors_) co_return make_error(ErrorCode::kBusy, "the trees with a quota have changed");
  const BackgroundTransaction transaction(shard_.get_leadership());
  uint64_t moved_count = 0;
  for (size_t index = 0; index < lists.size(); ++index) {
    RIDGE_CO_TRY(lists[index]);
    moved_count += uint64_t{ledger_.set_trees(*transaction, directory_ids[index], *lists[index])};
  }
  co_return moved_count;
}

Task<Status> TreeTracker::visit_directories(CounterKind kind, PageVisitor visitor) {
  for (uint64_t first_id = 0;; co_await yield_now()) {
    CounterPage page;
    const auto counters =
        ledger_.scan_counters(*BackgroundTransaction(shard_.get_leadership()), {kind, first_id}, kPageSize);
    for (const auto& [id, counter] : counters) {
      page.directory_ids.push_back(InodeId{id});
      page.usages.push_back(counter.usage);
      first_id = id + 1;
    }
    if (counters.empty()) co_return {};
    RIDGE_CO_TRY(co_await visitor(page));
  }
}

Task<Status> TreeTracker::resolve_page(uint64_t& moved_count, const CounterPage& page) {
  RIDGE_CO_ASSIGN(const uint64_t count, co_await resolve_directories(page.directory_ids));
  moved_count += count;
  co_return {};
}

Task<Result<uint64_t>> TreeTracker::resolve_counters(CounterKind kind) {
  uint64_t moved_count = 0;
  RIDGE_CO_TRY(co_await visit_directories(
      kind, std::bind_front(&TreeTracker::resolve_page, this, std::ref(moved_count))));
  co_return moved_count;
}

Task<> TreeTracker::count_old_inodes() {
  Leadership& leadership = shard_.get_leadership();
  if (UsageLedger::Header header = ledger_.get_header(*BackgroundTransaction(leadership));
      header.counter_version < kCounterVersion) {
    header.counter_version = kCounterVersion;
    header.counted_end_id = {};
    ledger_.put_header(*BackgroundTransaction(leadership), header);
  }
  while (ledger_.get_header(*BackgroundTransaction(leadership)).counted_end_id == InodeId{}) {
    if (!ledger_.erase_counters(*BackgroundTransaction(leadership), kPageSize)) break;
    co_await yield_now();
    co_await leadership.wait_for_capacity();
  }
  while (true) {
    co_await yield_now();
    co_await leadership.wait_for_capacity();
    const BackgroundTransaction transaction(leadership);
    UsageLedger::Header header = ledger_.get_header(*transaction);
    if (header.counted_end_id == kEndInodeId) co_return;
    const InodeTable::Page page =
        shard_.get_inodes().scan(*transaction, header.counted_end_id, kEndInodeId, kPageSize);
    header.counted_end_id = page.end_id;
    ledger_.put_header(*transaction, header);
    for (const Inode& inode : page.inodes)
      ledger_.replace_charge(*transaction, inode.id, {}, get_charge(inode));
  }
}

Task<> TreeTracker::update_counters() {
  co_await yield_now();
  co_await count_old_inodes();
  Leadership& leadership = shard_.get_leadership();
  while (true) {
    if (is_usage_exact(*BackgroundTransaction(leadership))) {
      counters_updated_.notify_all();
      co_await ledger_.get_unresolved_condition().wait();
      continue;
    }
    const uint64_t tree_version = table_.tree_version;
    const bool is_current =
        ledger_.get_header(*BackgroundTransaction(leadership)).resolved_tree_version == tree_version;
    RIDGE_RECORD_BRANCH(is_current ? "quota trees resolved after a change"
                                   : "all quota trees resolved again");
    if (!co_await resolve_counters(is_current ? CounterKind::kUnresolved : CounterKind::kDirectory))
      co_await sleep_for(20ms);
    else if (!is_current)
      ledger_.set_resolved_tree_version(*BackgroundTransaction(leadership), tree_version);
  }
}

bool TreeTracker::is_usage_exact(Transaction& transaction) {
  const UsageLedger::Header& header = ledger_.get_header(transaction);
  return header.is_complete() && header.resolved_tree_version == table_.tree_version &&
         ledger_.scan_counters(transaction, {CounterKind::kUnresolved, 0}, 1).empty();
}

Task<Status> TreeTracker::wait_for_prepared_changes() {
  const TimePoint deadline = get_time() + kExactUsageTimeout;
  IntentLocks& locks = shard_.get_intent_locks();
  for (const InodeId inode_id : locks.list_locked_inodes()) {
    if (inode_id != kDirectoryMoveLockId) RIDGE_CO_TRY(co_await locks.wait_for_inode(inode_id, deadline));
  }
  co_return {};
}

Task<Status> TreeTracker::wait_until_exact() {
  const TimePoint deadline = get_time() + kExactUsageTimeout;
  RIDGE_CO_TRY(co_await wait_for_prepared_changes());
  while (!is_usage_exact(*BackgroundTransaction(shard_.get_leadership()))) {
    if (!co_await counters_updated_.wait_until(deadline))
      co_return make_error(ErrorCode::kBusy, "shard {} is still counting its files for quotas",
                           shard_.get_id());
  }
  co_return {};
}

Task<Status> TreeTracker::add_page_usage(AncestorReader& ancestors, Usage& usage, const CounterPage& page) {
  const std::vector<Result<TreeList>> lists = co_await ancestors.list_trees(page.directory_ids);
  for (size_t index = 0; index < lists.size(); ++index) {
    RIDGE_CO_TRY(lists[index]);
    if (!lists[index]->empty()) usage += page.usages[index];
  }
  co_return {};
}

Task<Result<Usage>> TreeTracker::measure_tree(InodeId tree_id) {
  if (find_quota(tree_id) != nullptr && is_usage_exact(*BackgroundTransaction(shard_.get_leadership())))
    co_return ledger_
        .get_counter(*BackgroundTransaction(shard_.get_leadership()),
                     {CounterKind::kTree, to_integer(tree_id)})
        .usage;
  AncestorReader ancestors(shard_, [tree_id](InodeId directory_id) { return directory_id == tree_id; });
  Usage usage;
  RIDGE_CO_TRY(co_await visit_directories(
      CounterKind::kDirectory, std::bind_front(add_page_usage, std::ref(ancestors), std::ref(usage))));
  co_return usage;
}

Task<Result<std::vector<Usage>>> TreeTracker::collect_usage(std::vector<InodeId> tree_ids,
                                                            std::optional<QuotaKey> owner) {
  std::vector<Usage> usages(tree_ids.size() + size_t{owner.has_value()});
  RIDGE_CO_ASSIGN(const auto replies,
                  co_await call_all_shards(shard_.get_connection(),
                                           GetTreeUsageRequest{table_.version, std::move(tree_ids), owner}));
  for (const GetTreeUsageRequest::Reply& reply : replies)
    std::ranges::transform(usages, reply.usages, usages.begin(), std::plus());
  co_return usages;
}

}  // namespace ridge
