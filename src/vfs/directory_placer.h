#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "runtime/runtime.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// Puts the directories that the ranks of one job make on this mount on one shard, so that their requests can
// share messages and log writes (journal/332-batched-steps.md). The directories that one thread makes, or
// that commands make one after another, still rotate over all shards.
class DirectoryPlacer {
 public:
  explicit DirectoryPlacer(CallerInspector& inspector) : inspector_(inspector) {}

  // Returns the value for CreateRequest::directory_shard_id.
  ShardId choose_shard(InodeId parent_id, pid_t thread_id) const {
    const bool joins_group =
        parent_id == parent_id_ && get_time() < end_time_ && thread_ids_.size() < kMaxGroupSize &&
        std::ranges::count(thread_ids_, thread_id) == 0 && !inspector_.has_thread_ended(thread_ids_.front());
    return joins_group ? shard_id_ : ShardId{};
  }

  void record_directory(InodeId parent_id, pid_t thread_id, InodeId directory_id) {
    if (choose_shard(parent_id, thread_id) != get_shard_id(directory_id)) thread_ids_.clear();
    thread_ids_.push_back(thread_id);
    parent_id_ = parent_id;
    shard_id_ = get_shard_id(directory_id);
    end_time_ = get_time() + kMaxInterval;
  }

 private:
  static constexpr size_t kMaxGroupSize = 16;
  static constexpr Duration kMaxInterval = 10s;

  CallerInspector& inspector_;
  InodeId parent_id_{};
  ShardId shard_id_{};
  TimePoint end_time_ = TimePoint::min();
  std::vector<pid_t> thread_ids_;
};

}  // namespace ridge
