#pragma once

// Operations on whole trees that the metadata shards run (docs/trees.md). A job stops when its task is
// cancelled, and after an outage error. It may then still remove entries that it had listed.

#include <functional>

#include "client/namespace/shard_caller.h"
#include "protocol/tree_job_messages.h"

namespace ridge {

struct TreeJobObserver {
  // Called for each entry that failed, and with `should_report_successes` for the others. `path` is relative
  // to the root. Failures whose paths are no longer known are reported once, for the root. A failover can
  // hide successes.
  std::function<void(const std::string& path, const Status& status)> report_result;
  // Optional. Called before each poll and at the end, with the number of entries that were done since its
  // last call and not reported. The job is cancelled once it returns false.
  std::function<Task<bool>(uint64_t success_count)> report_progress;
  bool should_report_successes = false;
};

// `rm -r` of the directory `root_id`, which has the name `link`. It continues after the failures that it
// reports. Returns kInterrupted once a cancelled job has stopped.
Task<Status> remove_tree(ShardCaller& caller, Credentials credentials, Link link, InodeId root_id,
                         TreeJobObserver observer);

// Returns the totals of a file, or of all below a directory apart from the reported failures. A file with
// several names counts once.
Task<Result<TreeTotals>> measure_tree(ShardCaller& caller, Credentials credentials, InodeId inode_id,
                                      TreeJobObserver observer);

}  // namespace ridge
