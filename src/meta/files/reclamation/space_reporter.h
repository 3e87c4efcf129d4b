#pragma once

#include "cluster/connection.h"
#include "meta/files/reclamation/fold_scanner.h"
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
  // Call it when a pause discards copies or parity that a writer has stored.
  void record_discarded_redundancy() { has_discarded_redundancy_ = true; }
  // Discarded blobs occupy the space that resync will need, so they may be deleted only after the root group
  // has reserved it. Returns the map epoch with that reservation, or 0 if nothing was discarded since the
  // previous call.
  Task<uint64_t> reserve_discarded_space();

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
  bool has_discarded_redundancy_ =
      connection_.get_settings().is_resync_paused;  // The previous leader may have.
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace ridge
