#pragma once

#include <absl/container/btree_map.h>

#include "meta/shard.h"
#include "protocol/change_log.h"

namespace ridge {

// Returns the owner and group of `logged`, with only the access that both arguments grant. An inode's
// restored contents, entries or names may be ones that `logged` was never meant to expose.
Permissions intersect_permissions(FileType type, const Permissions& restored, Permissions logged);

// Restricts the inodes of a restored shard to the last permissions that its change log has for them.
class PermissionReplay {
 public:
  explicit PermissionReplay(Shard& shard) : shard_(shard) {}

  // Call it for the changes in the order of the log.
  void add_changes(const std::vector<InodeChange>& changes);
  // A later leader may repeat it.
  Task<> restrict_inodes();

 private:
  Shard& shard_;
  absl::btree_map<InodeId, InodeChange> last_changes_;  // Only where the permissions differ from the inode's.
};

}  // namespace ridge
