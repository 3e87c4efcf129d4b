#include "meta/namespace/directory_watchers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/records.h"

namespace ridge {
namespace {

// New watchers would starve the change that repeats its attempt after a revocation. Safety does not depend on
// this time.
constexpr Duration kWatchBlockTime = 1s;

struct WatcherRecord {
  std::vector<ShardId> watcher_ids;
};

std::string make_watcher_key(InodeId directory_id) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kDirectoryWatchers, directory_id);
}

Error make_pending_change_error(InodeId directory_id) {
  return make_error(ErrorCode::kConflict, "directory inode {} is being changed", directory_id);
}

}  // namespace

Result<DirectoryCopy> read_directory_copy(Shard& shard, Transaction& transaction, InodeId directory_id) {
  if (shard.get_intent_locks().is_inode_locked(directory_id)) return make_pending_change_error(directory_id);
  RIDGE_ASSIGN(const Inode* directory, shard.get_inodes().load_directory(transaction, directory_id));
  return DirectoryCopy{directory->links.empty() ? Link{} : directory->links.front(),
                       get_permissions(*directory)};
}

Task<Result<DirectoryCopy>> DirectoryWatchers::handle_watch(const Identity& identity,
                                                            WatchDirectoryRequest request) {
  const auto watch = [&](RequestContext& context) -> Result<DirectoryCopy> {
    if (blocked_ids_.contains(request.directory_id) && !RIDGE_IS_BUG_PLANTED("watch-during-revocation"))
      return make_pending_change_error(request.directory_id);
    RIDGE_ASSIGN(DirectoryCopy copy, read_directory_copy(shard_, context.transaction, request.directory_id));
    copy.entry_token = shard_.get_lifecycle().load_entry_token(context.transaction, request.directory_id);
    std::string key = make_watcher_key(request.directory_id);
    WatcherRecord record = load_record<WatcherRecord>(context.transaction, key).value_or(WatcherRecord{});
    if (std::ranges::count(record.watcher_ids, request.watcher_id) > 0) return copy;
    record.watcher_ids.push_back(request.watcher_id);
    context.transaction.put(std::move(key), encode(record));
    return copy;
  };
  co_return co_await shard_.run_read<DirectoryCopy>(identity, {}, InodeId{}, watch);
}

Status DirectoryWatchers::revoke_watches(Transaction& transaction, InodeId directory_id) {
  std::optional<WatcherRecord> record =
      load_record<WatcherRecord>(transaction, make_watcher_key(directory_id));
  if (!record) return {};
  if (blocked_ids_.insert(directory_id).second)
    tasks_.spawn(run_revocation(directory_id, record->watcher_ids));
  return shard_.get_intent_locks().request_wait(
      fmt::format("one of the metadata shards {} has not dropped its copy of directory inode {}",
                  fmt::join(record->watcher_ids, ", "), directory_id));
}

Task<> DirectoryWatchers::run_revocation(InodeId directory_id, std::vector<ShardId> watcher_ids) {
  co_await yield_now();  // The caller's transaction ends first.
  TaskGroup invalidations;
  for (const ShardId watcher_id : watcher_ids) invalidations.spawn(invalidate_copy(directory_id, watcher_id));
  co_await invalidations.join();
  RIDGE_RECORD_BRANCH("copies of a directory invalidated");
  BackgroundTransaction(shard_.get_leadership())->erase(make_watcher_key(directory_id));
  shard_.get_intent_locks().wake_waiters();
  co_await sleep_for(kWatchBlockTime);
  blocked_ids_.erase(directory_id);
}

Task<> DirectoryWatchers::invalidate_copy(InodeId directory_id, ShardId watcher_id) {
  while (!co_await shard_.get_connection().call_shard(watcher_id, InvalidateDirectoryRequest{directory_id}))
    co_await sleep_for(100ms);
}

}  // namespace ridge
