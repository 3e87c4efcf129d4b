#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Runs a handler when another client saves a change to a watched file. That client's sync returns only after
// the handler has finished, or after kWatchAcknowledgementTimeout. Whenever a change may have been missed, as
// after that timeout or a failover, the handler runs for every watched file of the shard.
//
// A client has at most one. Cancel all calls before destroying it.
class FileWatcher {
 public:
  using ChangeHandler = std::function<Task<>(InodeId)>;

  FileWatcher(NamespaceClient& names, ShardCaller& caller, ChangeHandler handle_change)
      : names_(names), caller_(caller), handle_change_(std::move(handle_change)) {}

  // Counts the notifications so far. Read it before opening a file, for add_file().
  uint64_t get_event_count() const { return event_count_; }

  // Watches an open file until the matching remove_file(). Returns true if a change since the open may have
  // been missed, in which case the handler does not run for it.
  Task<Result<bool>> add_file(InodeId inode_id, uint64_t event_count_before_open);
  void remove_file(InodeId inode_id);

 private:
  struct ShardWatch {
    Event first_reply_received;
    Status first_status;
    TimePoint last_use_time;
  };

  Task<> poll_shard(ShardId shard_id, std::shared_ptr<ShardWatch> watch);
  std::vector<InodeId> list_files(ShardId shard_id) const;
  Task<> handle_changes(std::vector<InodeId> inode_ids, bool is_new_watch);
  Task<> reopen_and_handle_change(InodeId inode_id);
  Task<> reopen_file(InodeId inode_id);

  NamespaceClient& names_;
  ShardCaller& caller_;
  const ChangeHandler handle_change_;
  absl::btree_map<ShardId, std::shared_ptr<ShardWatch>> shard_watches_;
  absl::btree_map<InodeId, uint32_t> reference_counts_;
  uint64_t event_count_ = 0;
  TaskGroup tasks_;
};

// Sends a NotifyWatchersRequest, as a writer must after a reply with `is_watched`.
Task<Status> notify_watchers(ShardCaller& caller, InodeId inode_id);

}  // namespace ridge
