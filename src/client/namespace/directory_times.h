#pragma once

#include "client/namespace/shard_caller.h"

namespace ridge {

// A shard returns only the times of its own partition of a directory. This replaces the modification and
// change times in `attributes` by those of the whole directory. It asks every partition, so call it only to
// show the times. It sends nothing for any other inode. Returns kNotFound if the directory has been removed.
Task<Status> merge_partition_times(ShardCaller& caller, Credentials credentials, Attributes& attributes);

}  // namespace ridge
