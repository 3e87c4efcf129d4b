#pragma once

#include "cluster/connection.h"
#include "meta/files/fold_scanner.h"
#include "meta/files/totals.h"
#include "protocol/space_messages.h"
#include "runtime/task_group.h"

namespace ridge {

// Tells the root group how much space the shard's files still need, and whether the shard is freeing space.
class SpaceReporter {
 public:
  SpaceReporter(ShardId shard_id, const FileTotals& totals, const FoldScanner& fold_scanner,
                ClusterConnection& connection);

  // Call it when the totals may have changed.
  void record_change() { changed_.notify_all(); }
  // Call it when a file with data loses its last name.
  void record_unlink();

 private:
  Task<> send_reports();
  ShardSpace measure_space();

  ShardId shard_id_;
  const FileTotals& totals_;
  const FoldScanner& fold_scanner_;
  ClusterConnection& connection_;
  uint64_t pending_deletion_count_ = 0;
  TimePoint deletion_progress_time_;               // Of the last change of `pending_deletion_count_`.
  TimePoint release_deadline_ = TimePoint::min();  // Of the unlinked files that their clients have closed.
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace ridge
