#include "meta/lifecycle/use_table.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMaxGroupCount = 16384;

}  // namespace

std::string make_group_key(ExtendedKey kind, InodeGroupId group_id) {
  return make_key(KeyPrefix::kExtended, kind, group_id);
}

FileUseTable::FileUseTable(Transaction& transaction) {
  if (RIDGE_IS_BUG_PLANTED("uses-lost-in-failover")) return;
  scan_prefix(transaction, make_key(KeyPrefix::kExtended, ExtendedKey::kLifecycleUse),
              [this](std::string_view key, std::string_view /*value*/) {
                groups_[take_key_component<InodeGroupId>(key)].offsets.set();
              });
}

void FileUseTable::record_use(Transaction& transaction, InodeId inode_id) {
  if (!is_enabled_) return;
  const InodeGroupId group_id = get_inode_group(inode_id);
  std::string key = make_group_key(ExtendedKey::kLifecycleUse, group_id);
  if (!transaction.get(key)) {
    // A file without a record gets a use time that is later than this transaction.
    if (!transaction.get(make_group_key(ExtendedKey::kLifecycleGroup, group_id))) return;
    transaction.put(std::move(key), {});
  }
  groups_[group_id].offsets.set(get_group_offset(inode_id));
}

void FileUseTable::record_use(InodeId inode_id) {
  if (!is_enabled_) return;
  const auto [entry, is_new] = groups_.try_emplace(get_inode_group(inode_id));
  entry->second.offsets.set(get_group_offset(inode_id));
  if (is_new) unmarked_group_ids_.push_back(entry->first);
}

bool FileUseTable::has_use(InodeId inode_id) const {
  const auto entry = groups_.find(get_inode_group(inode_id));
  return entry != groups_.end() && entry->second.offsets[get_group_offset(inode_id)];
}

bool FileUseTable::is_awaiting_expiry(InodeId inode_id) const {
  const auto entry = awaiting_offsets_.find(get_inode_group(inode_id));
  return entry != awaiting_offsets_.end() && entry->second[get_group_offset(inode_id)];
}

void FileUseTable::set_awaiting_files(InodeGroupId group_id, OffsetSet offsets) {
  if (offsets.any())
    awaiting_offsets_[group_id] = offsets;
  else
    awaiting_offsets_.erase(group_id);
}

FileUseTable::OffsetSet FileUseTable::take_uses(Transaction& transaction, InodeGroupId group_id) {
  const auto node = groups_.extract(group_id);
  if (!node) return {};
  transaction.erase(make_group_key(ExtendedKey::kLifecycleUse, group_id));
  return node.mapped().offsets;
}

std::vector<InodeGroupId> FileUseTable::list_old_groups(Duration max_age) const {
  std::vector<InodeGroupId> group_ids;
  for (const auto& [group_id, uses] : groups_) {
    if (groups_.size() > kMaxGroupCount || get_time() - uses.first_time >= max_age)
      group_ids.push_back(group_id);
  }
  return group_ids;
}

void FileUseTable::flush(Transaction& transaction) {
  for (const InodeGroupId group_id : std::exchange(unmarked_group_ids_, {})) {
    if (groups_.contains(group_id)) transaction.put(make_group_key(ExtendedKey::kLifecycleUse, group_id), {});
  }
}

}  // namespace ridge
