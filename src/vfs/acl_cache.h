#pragma once

#include "protocol/namespace_types.h"
#include "runtime/runtime.h"
#include "vfs/bounded_cache.h"

namespace ridge {

// The kernel checks a permission with a getattr, which drops its cached ACL, and then a getxattr for the ACL.
// This answers that getxattr from the attributes that the kernel has just got (journal/551-acls.md).
class AclCache {
 public:
  // Call it with the attributes of each reply.
  void record_attributes(const Attributes& attributes);

  // Returns null unless there is a recent reply, and all recent ones agree.
  const Permissions* find_current(InodeId inode_id) const;
  // Returns those of the last reply, or null.
  const Permissions* find_last(InodeId inode_id) const;

 private:
  struct Entry {
    Permissions permissions;
    TimePoint reply_time = TimePoint::min();
    TimePoint change_time = TimePoint::min();
  };

  BoundedCache<InodeId, Entry> entries_;
};

}  // namespace ridge
