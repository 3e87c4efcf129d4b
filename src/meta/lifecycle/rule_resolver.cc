#include "meta/lifecycle/rule_resolver.h"

#include <absl/container/flat_hash_set.h>

#include "meta/lifecycle/lifecycle_index.h"
#include "protocol/namespace_messages.h"

namespace ridge {

Task<Result<DirectoryPath>> RuleResolver::find_cached_path(InodeId directory_id) {
  if (get_time() >= cache_end_time_) {
    cached_slots_ = std::make_shared<SlotMap>();
    cache_end_time_ = get_time() + kCacheLifetime;
  }
  return read_path(cached_slots_, directory_id);
}

Task<Result<DirectoryPath>> RuleResolver::find_path(InodeId directory_id) {
  return read_path(std::make_shared<SlotMap>(), directory_id);
}

Task<> RuleResolver::fill_slot(InodeId directory_id, std::shared_ptr<Slot> slot) {
  Result<GetLinksReply> reply = co_await shard_.get_connection().call_shard(
      get_shard_id(directory_id), GetLinksRequest{.inode_id = directory_id});
  if (reply)
    slot->links = std::move(reply->links);
  else if (reply.has_error_code(ErrorCode::kStaleHandle))
    slot->links = std::vector<Link>();
  else
    slot->links = reply.error();
  slot->fetch_finished.set();
}

Task<Result<DirectoryPath>> RuleResolver::read_path(std::shared_ptr<SlotMap> slots, InodeId directory_id) {
  DirectoryPath path;
  for (absl::flat_hash_set<InodeId> visited_ids; directory_id != kRootInode;) {
    // Reads at different times can show a cycle that never existed.
    if (!visited_ids.insert(directory_id).second)
      co_return make_error(ErrorCode::kBusy, "directory inode {} is being moved", directory_id);
    const auto [entry, is_new] = slots->try_emplace(directory_id);
    if (is_new) entry->second = std::make_shared<Slot>();
    const std::shared_ptr<Slot> slot = entry->second;
    if (is_new) tasks_.spawn(fill_slot(directory_id, slot));
    co_await slot->fetch_finished.wait();
    RIDGE_CO_TRY(slot->links);
    // An ancestor is removed only after a move, which makes the rules visit the moved tree again.
    if (slot->links->empty()) co_return DirectoryPath();
    path.push_back({directory_id, slot->links->front().name});
    directory_id = slot->links->front().directory_id;
  }
  path.push_back({kRootInode});
  std::ranges::reverse(path);
  co_return path;
}

const LifecycleRule* RuleResolver::find_rule(const DirectoryPath& path) const {
  for (const PathStep& step : path | std::views::reverse) {
    if (const LifecycleRule* rule = shard_.get_lifecycle().find_rule(step.directory_id)) return rule;
  }
  return nullptr;
}

}  // namespace ridge
