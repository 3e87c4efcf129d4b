#include "meta/quota/usage_ledger.h"

#include <absl/hash/hash.h>

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedCounterCount = 32768;
constexpr size_t kMaxAnnouncedDirectoryCount = 8192;

std::string make_counter_key(CounterKey key) { return make_key(KeyPrefix::kUsage, key.first, key.second); }

uint64_t compute_weighted_sum(CounterKey key, Usage usage) {
  const TreeTotals& totals = usage.totals;
  uint64_t sum = 0;
  for (size_t index = 0;
       const uint64_t value :
       {usage.byte_count, usage.file_count, usage.stored_bytes, usage.foreign_link_count, totals.file_count,
        totals.logical_bytes, totals.unprotected_file_count, totals.lost_file_count})
    sum += (absl::HashOf(key, index++) | 1) * value;
  return sum;
}

// Calls visitor(key, usage) for each counter that includes `charge`, apart from those of trees.
template <typename Visitor>
void visit_counters(InodeId inode_id, const Charge& charge, Visitor visitor) {
  using enum CounterKind;
  visitor({kDirectory, to_integer(charge.directory_id)}, charge.usage);
  visitor({kOwner, charge.user_id}, charge.usage);
  visitor({kGroup, charge.group_id}, charge.usage);
  for (const InodeId directory_id : charge.foreign_directory_ids)
    visitor({kDirectory, to_integer(directory_id)}, {.foreign_link_count = 1});
  if (charge.needs_operator) visitor({kNeedsOperator, to_integer(inode_id)}, {.file_count = 1});
}

}  // namespace

TreeTotals get_tree_totals(const Inode& inode) {
  if (inode.type != FileType::kRegular || inode.links.empty()) return {};
  const FileLayout& layout = inode.contents.layout;
  return {1, layout.size, !is_file_protected(layout), layout.chunk_counts.lost > 0};
}

Usage get_content_usage(std::span<const Mirror> mirrors, uint64_t byte_count) {
  Usage usage{.byte_count = byte_count};
  for (const Mirror& mirror : mirrors) {
    const auto [data_unit_count, parity_unit_count] = mirror.geometry;
    // Resync does not truncate a nosync mirror or its parity.
    const auto source = std::ranges::find(mirrors, mirror.source_mirror_id, &Mirror::id);
    const bool is_nosync = mirror.is_nosync || (source != mirrors.end() && source->is_nosync);
    const uint64_t size = is_nosync ? std::max(byte_count, mirror.size) : byte_count;
    usage += {.stored_bytes =
                  mirror.kind == MirrorKind::kData ? size : size * parity_unit_count / data_unit_count};
  }
  return usage;
}

CounterKey get_counter_key(QuotaKey key) {
  using enum CounterKind;
  return {key.kind == QuotaKind::kTree ? kTree : key.kind == QuotaKind::kUser ? kOwner : kGroup, key.id};
}

Charge get_charge(const Inode& inode) {
  if (inode.is_trashed) return {};
  const FileLayout& layout = inode.contents.layout;
  const bool is_orphan = inode.links.empty();
  const uint64_t byte_count = layout.size - (is_orphan ? std::min(layout.size, inode.size_at_unlink) : 0);
  const Usage xattr_usage{.byte_count = inode.charged_xattr_bytes, .stored_bytes = inode.charged_xattr_bytes};
  Charge charge{.directory_id = is_orphan ? inode.former_directory_id : inode.links.front().directory_id,
                .user_id = inode.user_id,
                .usage = get_content_usage(layout.mirrors, byte_count) + xattr_usage,
                .group_id = inode.group_id};
  if (is_orphan) {
    // The older bytes of its nosync mirrors do not count.
    auto mirrors = layout.mirrors;
    for (Mirror& mirror : mirrors) mirror.size = 0;
    charge.usage = get_content_usage(mirrors, byte_count) + xattr_usage;
    charge.usage.orphan_count = 1;
    return charge;
  }
  charge.usage.file_count = 1;
  if (inode.type != FileType::kRegular) return charge;
  charge.usage.totals = get_tree_totals(inode);
  for (const Link& link : inode.links) {
    if (link.directory_id != charge.directory_id && !RIDGE_IS_BUG_PLANTED("totals-ignore-foreign-links"))
      charge.foreign_directory_ids.push_back(link.directory_id);
  }
  charge.needs_operator = layout.failed_save != FailedSave::kNone || layout.chunk_counts.lost > 0 ||
                          (charge.usage.totals.unprotected_file_count > 0 && layout.chunk_counts.total > 0 &&
                           !has_redundancy(layout));
  return charge;
}

void UsageLedger::Audit::add_difference(CounterKey key, Usage usage) {
  const size_t bucket = (key.second + to_integer(key.first)) % kAuditBucketCount;
  bucket_differences[bucket] += compute_weighted_sum(key, usage);
  if (corrected_buckets.contains(bucket)) corrections[key] += usage;
}

void UsageLedger::Audit::add_charge(InodeId inode_id, const Charge& charge) {
  visit_counters(inode_id, charge, [this](CounterKey key, Usage usage) { add_difference(key, usage); });
}

void UsageLedger::Audit::add_counter(CounterKey key, const UsageCounter& counter) {
  add_difference(key, Usage() - counter.usage);
  for (const InodeId tree_id : counter.tree_ids)
    add_difference({CounterKind::kTree, to_integer(tree_id)}, counter.usage);
}

const UsageLedger::Header& UsageLedger::get_header(Transaction& transaction) {
  if (!header_) header_ = load_record<Header>(transaction, make_key(KeyPrefix::kUsage)).value_or(Header());
  return *header_;
}

void UsageLedger::put_header(Transaction& transaction, const Header& header) {
  header_ = header;
  transaction.put(make_key(KeyPrefix::kUsage), encode(header));
}

void UsageLedger::set_resolved_tree_version(Transaction& transaction, uint64_t tree_version) {
  Header header = get_header(transaction);
  header.resolved_tree_version = tree_version;
  put_header(transaction, header);
}

bool UsageLedger::erase_counters(Transaction& transaction, size_t limit) {
  using enum CounterKind;
  bool has_erased = false;
  for (const CounterKind kind : {kDirectory, kNeedsOperator, kGroup, kOwner, kTree, kUnresolved}) {
    for (const auto& [id, counter] : scan_counters(transaction, {kind, 0}, limit)) {
      transaction.erase(make_counter_key({kind, id}));
      counters_.erase({kind, id});
      has_erased = true;
    }
  }
  return has_erased;
}

UsageLedger::CachedCounter& UsageLedger::load_counter(Transaction& transaction, CounterKey key) {
  if (const auto cached = counters_.find(key); cached != counters_.end()) return cached->second;
  return counters_[key] = {
             load_record<UsageCounter>(transaction, make_counter_key(key)).value_or(UsageCounter())};
}

void UsageLedger::add_usage(Transaction& transaction, CounterKey key, Usage change) {
  if (change == Usage()) return;
  CachedCounter& cached = load_counter(transaction, key);
  cached.counter.usage += change;
  if (!std::exchange(cached.is_dirty, true)) dirty_keys_.push_back(key);
  if (audit_ && key < audit_->end_key) audit_->add_counter(key, {change, cached.counter.tree_ids});
  for (const InodeId tree_id : cached.counter.tree_ids)
    add_usage(transaction, {CounterKind::kTree, to_integer(tree_id)}, change);
}

void UsageLedger::set_unresolved(Transaction& transaction, InodeId directory_id, bool is_unresolved) {
  const CounterKey key{CounterKind::kUnresolved, to_integer(directory_id)};
  add_usage(transaction, key, Usage{.file_count = is_unresolved} - get_counter(transaction, key).usage);
  if (is_unresolved) unresolved_added_.notify_all();
}

void UsageLedger::add_directory_usage(Transaction& transaction, InodeId directory_id, Usage change) {
  if (change == Usage()) return;
  const CounterKey key{CounterKind::kDirectory, to_integer(directory_id)};
  if (UsageCounter& counter = load_counter(transaction, key).counter; counter.usage == Usage()) {
    const TreeList* tree_ids = find_trees(transaction, directory_id);
    counter.tree_ids = tree_ids != nullptr ? *tree_ids : TreeList();
    if (tree_ids == nullptr) set_unresolved(transaction, directory_id, true);
    if (announced_move_) {
      announced_move_->directory_ids.insert(directory_id);
      if (announced_move_->directory_ids.size() > kMaxAnnouncedDirectoryCount) announced_move_.reset();
    }
  }
  add_usage(transaction, key, change);
}

void UsageLedger::add_to_counter(Transaction& transaction, CounterKey key, Usage change) {
  if (key.first == CounterKind::kDirectory)
    add_directory_usage(transaction, InodeId{key.second}, change);
  else
    add_usage(transaction, key, change);
}

void UsageLedger::replace_charge(Transaction& transaction, InodeId inode_id, const Charge& old_charge,
                                 const Charge& new_charge) {
  if (old_charge == new_charge || inode_id >= get_header(transaction).counted_end_id) return;
  const auto add_change = [&](CounterKey key, Usage change) {
    if (audit_ && inode_id < audit_->end_inode_id) audit_->add_difference(key, change);
    add_to_counter(transaction, key, change);
  };
  // In this order, a directory's counter does not pass through zero, where it loses its trees.
  visit_counters(inode_id, new_charge, add_change);
  visit_counters(inode_id, old_charge, [&](CounterKey key, Usage usage) {
    if (key.first == CounterKind::kOwner && RIDGE_IS_BUG_PLANTED("usage-ignores-chown"))
      key.second = new_charge.user_id;
    add_change(key, Usage() - usage);
  });
}

absl::btree_map<uint64_t, UsageCounter> UsageLedger::scan_counters(Transaction& transaction,
                                                                   CounterKey first_key, size_t limit) {
  flush(transaction);
  const std::string prefix = make_key(KeyPrefix::kUsage, first_key.first);
  absl::btree_map<uint64_t, UsageCounter> counters;
  transaction.scan(make_counter_key(first_key), get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view value) {
                     key.remove_prefix(prefix.size());
                     counters[take_key_component<uint64_t>(key)] = decode_record<UsageCounter>(value);
                     return counters.size() < limit;
                   });
  return counters;
}

const TreeList* UsageLedger::find_trees(Transaction& transaction, InodeId directory_id) {
  static const TreeList no_trees;
  if (!has_quotas_) return &no_trees;
  if (const auto known = known_trees_.find(directory_id); known != known_trees_.end()) return &known->second;
  const UsageCounter& counter = get_counter(transaction, {CounterKind::kDirectory, to_integer(directory_id)});
  const bool is_resolved =
      counter.usage != Usage() &&
      get_counter(transaction, {CounterKind::kUnresolved, to_integer(directory_id)}).usage == Usage();
  return is_resolved ? &counter.tree_ids : nullptr;
}

bool UsageLedger::set_trees(Transaction& transaction, InodeId directory_id, const TreeList& tree_ids) {
  const bool was_resolved = find_trees(transaction, directory_id) != nullptr;
  if (known_trees_.size() >= kMaxCachedCounterCount) known_trees_.clear();
  known_trees_[directory_id] = tree_ids;
  set_unresolved(transaction, directory_id, false);
  const CounterKey key{CounterKind::kDirectory, to_integer(directory_id)};
  UsageCounter& counter = load_counter(transaction, key).counter;
  const Usage usage = counter.usage;
  const bool has_moved = usage != Usage() && counter.tree_ids != tree_ids;
  if (has_moved) {
    add_usage(transaction, key, Usage() - usage);
    counter.tree_ids = tree_ids;
    add_usage(transaction, key, usage);
  }
  flush(transaction);
  return has_moved && was_resolved && usage.file_count > 0;
}

void UsageLedger::reset_trees(bool has_quotas) {
  has_quotas_ = has_quotas;
  known_trees_.clear();
  unresolved_added_.notify_all();
}

void UsageLedger::flush(Transaction& transaction) {
  for (const CounterKey& key : dirty_keys_) {
    CachedCounter& cached = counters_.at(key);
    cached.is_dirty = false;
    if (cached.counter.usage == Usage())
      transaction.erase(make_counter_key(key));
    else
      transaction.put(make_counter_key(key), encode(cached.counter));
  }
  dirty_keys_.clear();
  if (counters_.size() > kMaxCachedCounterCount) counters_.clear();
}

}  // namespace ridge
