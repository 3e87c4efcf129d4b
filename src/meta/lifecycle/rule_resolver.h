#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "meta/shard.h"
#include "protocol/lifecycle_messages.h"

namespace ridge {

// The directories from the root to some directory, as for Credentials::assumed_path.
using DirectoryPath = std::vector<PathStep>;

struct ResolvedPath {
  DirectoryPath steps;
  std::vector<uint64_t> entry_tokens;  // Parallel to `steps`.
};

// Identifies one continuous period in which the last directory of `path` is covered by `rule`.
uint64_t get_scope_id(const LifecycleRule& rule, const ResolvedPath& path);

// Finds the rule that covers a directory, by reading its ancestors.
class RuleResolver {
 public:
  static constexpr Duration kCacheLifetime = 250ms;

  explicit RuleResolver(Shard& shard) : shard_(shard) {}

  // Each step is at most kCacheLifetime old. The path is empty if the directory no longer exists.
  Task<Result<ResolvedPath>> find_cached_path(InodeId directory_id);
  // Makes later calls of find_cached_path() read each step at `time` or later.
  void discard_paths_before(TimePoint time) {
    if (cache_end_time_ <= time + kCacheLifetime) cache_end_time_ = TimePoint::min();
  }
  // Like find_cached_path(), without the cache.
  Task<Result<DirectoryPath>> find_path(InodeId directory_id);
  // Returns the rule of the innermost directory that has one, or null. It is valid until the caller suspends.
  const LifecycleRule* find_rule(const DirectoryPath& path) const;

 private:
  struct Slot {
    Result<GetLifecycleDirectoryRequest::Reply> directory;
    Event fetch_finished;
  };
  using SlotMap = absl::flat_hash_map<InodeId, std::shared_ptr<Slot>>;

  Task<Result<ResolvedPath>> read_path(std::shared_ptr<SlotMap> slots, InodeId directory_id);
  Task<> fill_slot(InodeId directory_id, std::shared_ptr<Slot> slot);

  Shard& shard_;
  std::shared_ptr<SlotMap> cached_slots_;
  TimePoint cache_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace ridge
