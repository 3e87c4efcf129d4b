#include "meta/lifecycle/lifecycle_index.h"

#include "base/simulation_hooks.h"
#include "meta/lifecycle/rule_resolver.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr int kBatchDelayDivisor = 32;
// A queued group must not meet ancestors that were cached before its change.
constexpr Duration kMinBatchDelay = kMaxClockStep + RuleResolver::kCacheLifetime;
constexpr Duration kMaxBatchDelay = 2min;
constexpr size_t kMaxQueuedGroupCount = 65536;

struct EntryTokenRecord {
  uint64_t token = 0;
};

template <typename... Components>
std::string make_lifecycle_key(ExtendedKey kind, Components... components) {
  return make_key(KeyPrefix::kExtended, kind, components...);
}

std::string make_queue_key(LifecycleQueue queue, LifecycleQueueEntry entry) {
  return make_lifecycle_key(ExtendedKey::kLifecycleQueue, queue, entry.time.count(), entry.group_id);
}

std::string make_entry_token_key(InodeId directory_id) {
  return make_lifecycle_key(ExtendedKey::kLifecycleState, directory_id);
}

LifecycleIndex::State load_state(Transaction& transaction) {
  return load_record<LifecycleIndex::State>(transaction, make_lifecycle_key(ExtendedKey::kLifecycleState))
      .value_or(LifecycleIndex::State());
}

void move_entry(Transaction& transaction, LifecycleQueue queue, InodeGroupId group_id,
                std::optional<RunTime> old_time, std::optional<RunTime> new_time) {
  if (old_time == new_time) return;
  if (old_time) transaction.erase(make_queue_key(queue, {*old_time, group_id}));
  if (new_time) transaction.put(make_queue_key(queue, {*new_time, group_id}), {});
}

}  // namespace

TrackedFile* LifecycleGroup::find_file(uint32_t offset) {
  const auto file = std::ranges::lower_bound(files, offset, {}, &TrackedFile::offset);
  return file != files.end() && file->offset == offset ? &*file : nullptr;
}

LifecycleIndex::LifecycleIndex(Shard& shard) : uses_(*BackgroundTransaction(shard.get_leadership())) {
  const BackgroundTransaction transaction(shard.get_leadership());
  state_ = load_state(*transaction);
  table_ = load_record<LifecycleRuleTable>(*transaction, make_lifecycle_key(ExtendedKey::kLifecycleRules))
               .value_or(LifecycleRuleTable());
  scan_prefix(*transaction, make_lifecycle_key(ExtendedKey::kLifecycleProgress),
              [this](std::string_view key, std::string_view value) {
                progress_[take_key_component<uint64_t>(key)] = decode_record<LifecycleProgress>(value);
              });
  derive_settings();
  shard.add_flush_hook(std::bind_front(&LifecycleIndex::flush, this));
  shard.get_inodes().add_change_observer([this](InodeId inode_id, const Inode* inode) {
    if (!table_.rules.empty() && (inode == nullptr || inode->type == FileType::kRegular))
      queue_group(get_inode_group(inode_id));
  });
}

void LifecycleIndex::record_restore(Transaction& transaction) {
  State state = load_state(transaction);
  if (!RIDGE_IS_BUG_PLANTED("restore-keeps-use-times")) state.min_use_time = state.time;
  state.is_restored = true;
  transaction.put(make_lifecycle_key(ExtendedKey::kLifecycleState), encode(state));
}

void LifecycleIndex::store_state(Transaction& transaction) const {
  transaction.put(make_lifecycle_key(ExtendedKey::kLifecycleState), encode(state_));
}

void LifecycleIndex::finish_restore(Transaction& transaction) {
  state_.is_restored = false;
  store_state(transaction);
}

const LifecycleRule* LifecycleIndex::find_rule(InodeId directory_id) const {
  const auto rule = std::ranges::lower_bound(table_.rules, directory_id, {}, &LifecycleRule::directory_id);
  return rule != table_.rules.end() && rule->directory_id == directory_id ? &*rule : nullptr;
}

void LifecycleIndex::derive_settings() {
  Duration min_delay = kMaxLifecycleDelay;
  bool has_expiry = false;
  absl::btree_map<uint64_t, LifecycleProgress> old_progress = std::exchange(progress_, {});
  for (const LifecycleRule& rule : table_.rules) {
    const auto& [conversion, expiry_delay] = rule.actions;
    if (conversion) min_delay = std::min(min_delay, conversion->delay);
    if (expiry_delay) min_delay = std::min(min_delay, *expiry_delay);
    has_expiry |= expiry_delay.has_value();
    const auto node = old_progress.extract(rule.id);
    progress_[rule.id] = node ? node.mapped() : LifecycleProgress{rule.id};
  }
  for (const auto& [rule_id, progress] : old_progress) changed_rule_ids_.insert(rule_id);
  batch_delay_ = std::clamp(min_delay / kBatchDelayDivisor, kMinBatchDelay, kMaxBatchDelay);
  uses_.set_enabled(has_expiry);
}

void LifecycleIndex::put_table(Transaction& transaction, LifecycleRuleTable table) {
  transaction.put(make_lifecycle_key(ExtendedKey::kLifecycleRules), encode(table));
  table_ = std::move(table);
  derive_settings();
  // Their entries may be too late for a shorter rule.
  forget_queued_groups();
}

void LifecycleIndex::forget_queued_groups() {
  queued_groups_.clear();
  reset_time_ = get_time();
}

TimePoint LifecycleIndex::begin_update(InodeGroupId group_id) {
  const auto entry = queued_groups_.extract(group_id);
  return entry ? entry.mapped() : reset_time_;
}

void LifecycleIndex::queue_group(InodeGroupId group_id) {
  if (queued_groups_.size() >= kMaxQueuedGroupCount) forget_queued_groups();
  if (queued_groups_.insert_or_assign(group_id, get_time()).second) changed_group_ids_.push_back(group_id);
}

std::optional<LifecycleQueueEntry> LifecycleIndex::find_next_entry(Transaction& transaction,
                                                                   LifecycleQueue queue,
                                                                   LifecycleQueueEntry cursor) {
  const std::string prefix = make_lifecycle_key(ExtendedKey::kLifecycleQueue, queue);
  std::optional<LifecycleQueueEntry> entry;
  transaction.scan(make_queue_key(queue, cursor), get_prefix_end(prefix),
                   [&](std::string_view key, std::string_view /*value*/) {
                     key.remove_prefix(prefix.size());
                     const RunTime time(take_key_component<int64_t>(key));
                     entry = {time, take_key_component<InodeGroupId>(key)};
                     return false;
                   });
  return entry;
}

void LifecycleIndex::erase_entry(Transaction& transaction, LifecycleQueue queue, LifecycleQueueEntry entry) {
  transaction.erase(make_queue_key(queue, entry));
}

LifecycleGroup LifecycleIndex::load_group(Transaction& transaction, InodeGroupId group_id) {
  return load_record<LifecycleGroup>(transaction, make_group_key(ExtendedKey::kLifecycleGroup, group_id))
      .value_or(LifecycleGroup());
}

void LifecycleIndex::count_files(const LifecycleGroup& group, int sign) {
  const auto change = static_cast<uint64_t>(sign);
  for (const TrackedFile& file : group.files) {
    if (file.conversion_rule_id != 0) add_counts(file.conversion_rule_id, {.unconverted_file_count = change});
    if (file.failed_rule_id != 0) add_counts(file.failed_rule_id, {.failing_file_count = change});
  }
}

void LifecycleIndex::update_group(Transaction& transaction, InodeGroupId group_id,
                                  absl::FunctionRef<void(LifecycleGroup&)> change) {
  LifecycleGroup group = load_group(transaction, group_id);
  const bool was_stored = !group.files.empty();
  const std::optional<RunTime> old_conversion_time = group.conversion_time;
  const std::optional<RunTime> old_expiry_time = group.expiry_time;
  const FileUseTable::OffsetSet used_offsets = uses_.take_uses(transaction, group_id);
  for (TrackedFile& file : group.files) {
    if (used_offsets[file.offset]) file.use_time = state_.time;
  }
  count_files(group, -1);
  change(group);
  count_files(group, 1);
  move_entry(transaction, LifecycleQueue::kConversions, group_id, old_conversion_time, group.conversion_time);
  move_entry(transaction, LifecycleQueue::kExpiries, group_id, old_expiry_time, group.expiry_time);
  std::string key = make_group_key(ExtendedKey::kLifecycleGroup, group_id);
  if (!group.files.empty())
    transaction.put(std::move(key), encode(group));
  else if (was_stored)
    transaction.erase(std::move(key));
  // The next leader's clock continues after each stored time.
  store_state(transaction);
}

std::vector<std::string> LifecycleIndex::check_group(Transaction& transaction, InodeGroupId group_id) {
  const LifecycleGroup group = load_group(transaction, group_id);
  const auto is_queued = [&](LifecycleQueue queue, std::optional<RunTime> time) {
    return time && transaction.get(make_queue_key(queue, {*time, group_id}));
  };
  const bool has_conversion_entry = is_queued(LifecycleQueue::kConversions, group.conversion_time);
  const bool has_expiry_entry = is_queued(LifecycleQueue::kExpiries, group.expiry_time);
  std::vector<std::string> violations;
  for (const TrackedFile& file : group.files) {
    if ((file.conversion_rule_id != 0 && !has_conversion_entry) ||
        (!file.expiry_scope_ids.empty() && !has_expiry_entry)) {
      violations.push_back(fmt::format("inode {} has a lifecycle rule, but is not in that rule's queue",
                                       get_group_inode(group_id, file.offset)));
    }
  }
  return violations;
}

std::string LifecycleIndex::make_walk_key(InodeId directory_id) {
  return make_lifecycle_key(ExtendedKey::kLifecycleWalk, directory_id);
}

void LifecycleIndex::queue_walk(Transaction& transaction, InodeId directory_id, bool follows_change) {
  const auto old_walk = load_record<LifecycleWalk>(transaction, make_walk_key(directory_id));
  const LifecycleWalk walk{get_runtime().get_random()(),
                           follows_change || (old_walk && old_walk->follows_change)};
  transaction.put(make_walk_key(directory_id), encode(walk));
  walk_queued_.notify_all();
}

void LifecycleIndex::record_tree_move(Transaction& transaction, InodeId directory_id, bool has_new_parent) {
  if (table_.rules.empty()) return;
  if (has_new_parent && !RIDGE_IS_BUG_PLANTED("returning-tree-keeps-use-times"))
    replace_entry_token(transaction, directory_id);
  if (!RIDGE_IS_BUG_PLANTED("rule-misses-moved-tree"))
    queue_walk(transaction, directory_id, /*follows_change=*/false);
}

uint64_t LifecycleIndex::load_entry_token(Transaction& transaction, InodeId directory_id) const {
  if (table_.last_rule_id == 0) return 0;
  return load_record<EntryTokenRecord>(transaction, make_entry_token_key(directory_id))
      .value_or(EntryTokenRecord())
      .token;
}

void LifecycleIndex::replace_entry_token(Transaction& transaction, InodeId directory_id) {
  transaction.put(make_entry_token_key(directory_id), encode(EntryTokenRecord{get_runtime().get_random()()}));
}

void LifecycleIndex::erase_entry_token(Transaction& transaction, InodeId directory_id) const {
  if (load_entry_token(transaction, directory_id) != 0) transaction.erase(make_entry_token_key(directory_id));
}

LifecycleProgress LifecycleIndex::get_progress(uint64_t rule_id) const {
  const auto entry = progress_.find(rule_id);
  LifecycleProgress progress = entry != progress_.end() ? entry->second : LifecycleProgress{rule_id};
  if (progress.counts.failing_file_count == 0) progress.last_failure.reset();
  return progress;
}

LifecycleCounts LifecycleIndex::sum_counts() const {
  LifecycleCounts counts;
  for (const auto& [rule_id, progress] : progress_) counts += progress.counts;
  return counts;
}

void LifecycleIndex::add_counts(uint64_t rule_id, const LifecycleCounts& counts) {
  const auto entry = progress_.find(rule_id);
  if (entry == progress_.end()) return;
  entry->second.counts += counts;
  changed_rule_ids_.insert(rule_id);
}

void LifecycleIndex::record_failure(uint64_t rule_id, InodeId inode_id, std::string message) {
  const auto entry = progress_.find(rule_id);
  if (entry == progress_.end()) return;
  entry->second.last_failure = {get_runtime().get_wall_time(), inode_id, std::move(message)};
  changed_rule_ids_.insert(rule_id);
}

void LifecycleIndex::flush(Transaction& transaction) {
  uses_.flush(transaction);
  if (!changed_group_ids_.empty()) store_state(transaction);
  for (const InodeGroupId group_id : std::exchange(changed_group_ids_, {}))
    transaction.put(make_queue_key(LifecycleQueue::kChanges, {state_.time + batch_delay_, group_id}), {});
  for (const uint64_t rule_id : std::exchange(changed_rule_ids_, {})) {
    std::string key = make_lifecycle_key(ExtendedKey::kLifecycleProgress, rule_id);
    if (const auto entry = progress_.find(rule_id); entry != progress_.end())
      transaction.put(std::move(key), encode(entry->second));
    else
      transaction.erase(std::move(key));
  }
}

}  // namespace ridge
