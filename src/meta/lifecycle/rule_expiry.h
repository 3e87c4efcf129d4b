#pragma once

#include "meta/lifecycle/lifecycle_index.h"
#include "meta/lifecycle/rule_resolver.h"
#include "meta/namespace/namespace.h"

namespace ridge {

// Returns the time from which `rule`, which has an expiry, may remove the file.
RunTime get_expiry_time(const LifecycleIndex& index, const TrackedFile& file, const LifecycleRule& rule);
// True if a client may read the file without a further request.
bool is_file_in_use(Namespace& services, InodeId inode_id);

// Removes the name as an unlink by the rule's author would. `path` leads to `link.directory_id`. The
// transaction on the file's shard checks the path, the rule and the last use, and returns kInterrupted if one
// of them has changed.
Task<Status> expire_link(Namespace& services, const RuleResolver& resolver, InodeId inode_id, Link link,
                         DirectoryPath path, LifecycleRule rule);

}  // namespace ridge
