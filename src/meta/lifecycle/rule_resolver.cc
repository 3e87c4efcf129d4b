#include "meta/lifecycle/rule_resolver.h"

#include <absl/container/flat_hash_set.h>

#include "meta/lifecycle/lifecycle_index.h"

namespace ridge {

uint64_t get_scope_id(const LifecycleRule& rule, const ResolvedPath& path) {
  uint64_t scope_id = rule.id;
  for (size_t index = path.steps.size() - 1; path.steps.at(index).directory_id != rule.directory_id; --index)
    scope_id ^= path.entry_tokens[index];
  return scope_id;
}

Task<Result<ResolvedPath>> RuleResolver::find_cached_path(InodeId directory_id) {
  if (get_time() >= cache_end_time_) {
    cached_slots_ = std::make_shared<SlotMap>();
    cache_end_time_ = get_time() + kCacheLifetime;
  }
  return read_path(cached_slots_, directory_id);
}

Task<Result<DirectoryPath>> RuleResolver::find_path(InodeId directory_id) {
  RIDGE_CO_ASSIGN(ResolvedPath path, co_await read_path(std::make_shared<SlotMap>(), directory_id));
  co_return std::move(path.steps);
}

Task<> RuleResolver::fill_slot(InodeId directory_id, std::shared_ptr<Slot> slot) {
  slot->directory = co_await shard_.get_connection().call_shard(get_shard_id(directory_id),
                                                                GetLifecycleDirectoryRequest{directory_id});
  if (slot->directory.has_error_code(ErrorCode::kStaleHandle))
    slot->directory = GetLifecycleDirectoryRequest::Reply();
  slot->fetch_finished.set();
}

Task<Result<ResolvedPath>> RuleResolver::read_path(std::shared_ptr<SlotMap> slots, InodeId directory_id) {
  ResolvedPath path;
  for (absl::flat_hash_set<InodeId> visited_ids; directory_id != kRootInode;) {
    // Reads at different times can show a cycle that never existed.
    if (!visited_ids.insert(directory_id).second)
      co_return make_error(ErrorCode::kBusy, "directory inode {} is being moved", directory_id);
    const auto [entry, is_new] = slots->try_emplace(directory_id);
    if (is_new) entry->second = std::make_shared<Slot>();
    const std::shared_ptr<Slot> slot = entry->second;
    if (is_new) tasks_.spawn(fill_slot(directory_id, slot));
    co_await slot->fetch_finished.wait();
    RIDGE_CO_TRY(slot->directory);
    const auto& [link, entry_token] = *slot->directory;
    // An ancestor is removed only after a move, which makes the rules visit the moved tree again.
    if (!link) co_return ResolvedPath();
    path.steps.push_back({directory_id, link->name});
    path.entry_tokens.push_back(entry_token);
    directory_id = link->directory_id;
  }
  path.steps.push_back({kRootInode});
  path.entry_tokens.push_back(0);
  std::ranges::reverse(path.steps);
  std::ranges::reverse(path.entry_tokens);
  co_return path;
}

const LifecycleRule* RuleResolver::find_rule(const DirectoryPath& path) const {
  for (const PathStep& step : path | std::views::reverse) {
    if (const LifecycleRule* rule = shard_.get_lifecycle().find_rule(step.directory_id)) return rule;
  }
  return nullptr;
}

}  // namespace ridge
