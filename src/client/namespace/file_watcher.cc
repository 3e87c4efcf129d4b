#include "client/namespace/file_watcher.h"

#include "protocol/watch_messages.h"

namespace ridge {
namespace {

// Starting a watch costs a log write, so it is kept for this long after its shard's last file is removed.
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kMaxConcurrentHandlerCount = 64;

}  // namespace

Task<Result<bool>> FileWatcher::add_file(InodeId inode_id, uint64_t event_count_before_open) {
  const ShardId shard_id = get_shard_id(inode_id);
  const auto [entry, is_new] = shard_watches_.try_emplace(shard_id);
  if (is_new) entry->second = std::make_shared<ShardWatch>();
  const std::shared_ptr<ShardWatch> watch = entry->second;
  watch->last_use_time = get_time();
  if (is_new) tasks_.spawn(poll_shard(shard_id, watch));
  co_await watch->first_reply_received.wait();
  RIDGE_CO_TRY(watch->first_status);

  ++reference_counts_[inode_id];
  if (event_count_ == event_count_before_open) co_return false;
  co_await reopen_file(inode_id);
  co_return true;
}

void FileWatcher::remove_file(InodeId inode_id) {
  const auto count = reference_counts_.find(inode_id);
  RIDGE_ASSERT(count != reference_counts_.end(), "inode {} is not watched", inode_id);
  if (--count->second == 0) reference_counts_.erase(count);
}

std::vector<InodeId> FileWatcher::list_files(ShardId shard_id) const {
  std::vector<InodeId> inode_ids;
  for (auto entry = reference_counts_.lower_bound(make_inode_id(shard_id, 0));
       entry != reference_counts_.end() && get_shard_id(entry->first) == shard_id; ++entry) {
    inode_ids.push_back(entry->first);
  }
  return inode_ids;
}

Task<> FileWatcher::poll_shard(ShardId shard_id, std::shared_ptr<ShardWatch> watch) {
  WatchFilesRequest request;
  while (get_time() - watch->last_use_time < kIdleTimeout) {
    Result<WatchFilesReply> reply = co_await caller_.call_read(shard_id, request);
    if (!watch->first_reply_received.is_set()) {
      watch->first_reply_received.set();
      watch->last_use_time = get_time();
      if (!reply) {
        watch->first_status = reply.error();
        shard_watches_.erase(shard_id);
        co_return;
      }
    }
    if (reply) {
      const bool is_new_watch = std::exchange(request.watch_id, reply->watch_id) != reply->watch_id;
      co_await handle_changes(is_new_watch ? list_files(shard_id) : reply->changed_inode_ids, is_new_watch);
      request.acknowledged_sequence = reply->sequence;
    } else {
      co_await sleep_for(kRetryDelay);
    }
    const auto first_file = reference_counts_.lower_bound(make_inode_id(shard_id, 0));
    if (first_file != reference_counts_.end() && get_shard_id(first_file->first) == shard_id) {
      watch->last_use_time = get_time();
    }
  }
  shard_watches_.erase(shard_id);
  request.should_end = true;
  // If this fails, the shard ends the watch after its first unacknowledged change.
  std::ignore = co_await caller_.call_read(shard_id, request);
}

Task<> FileWatcher::handle_changes(std::vector<InodeId> inode_ids, bool is_new_watch) {
  if (is_new_watch || !inode_ids.empty()) ++event_count_;
  TaskGroup handlers;
  for (const InodeId inode_id : inode_ids) {
    if (!reference_counts_.contains(inode_id)) continue;
    handlers.spawn(is_new_watch ? reopen_and_handle_change(inode_id) : handle_change_(inode_id));
    co_await handlers.join(kMaxConcurrentHandlerCount - 1);
  }
  co_await handlers.join();
}

Task<> FileWatcher::reopen_and_handle_change(InodeId inode_id) {
  co_await reopen_file(inode_id);
  co_await handle_change_(inode_id);
}

// Tells a new leader that the file is open. After a failure the next keep-alive does.
Task<> FileWatcher::reopen_file(InodeId inode_id) {
  if (co_await names_.get_inode({}, inode_id, {.should_keep_open = true})) names_.release_file(inode_id);
}

Task<Status> notify_watchers(ShardCaller& caller, InodeId inode_id) {
  const Result<EmptyReply> reply =
      co_await caller.call_read(get_shard_id(inode_id), NotifyWatchersRequest{.inode_id = inode_id});
  // A file that was deleted meanwhile is open nowhere.
  if (reply || reply.has_error_code(ErrorCode::kStaleHandle)) co_return {};
  co_return add_context(reply.error(), "the change is saved, but other mounts were not notified");
}

}  // namespace ridge
