#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/shard.h"

namespace ridge {

// Keeps a user key from reaching an inode by its number when it could not reach it by a path.
//
// It caches the directories above for a second, so a chmod takes that long to close the way by number. A
// refusal is never based on the cache.
class AncestorChecker {
 public:
  explicit AncestorChecker(Shard& shard) : shard_(shard) {}

  // Returns kPermissionDenied, or kStaleHandle if the inode does not exist.
  Task<Status> check_reachability(const Caller& caller, InodeId inode_id);

 private:
  struct CachedDirectory {
    Attributes attributes;
    TimePoint expiry_time;
  };

  Task<Status> check_parents(const Caller& caller, InodeId inode_id, bool may_use_cache);
  // Checks search permission on the directory and on every directory above it.
  Task<Status> check_path(const Caller& caller, InodeId directory_id, bool may_use_cache);
  Task<Result<Attributes>> get_directory(InodeId directory_id, bool may_use_cache);

  Shard& shard_;
  absl::flat_hash_map<InodeId, CachedDirectory> directories_;
};

}  // namespace ridge
