#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "meta/files/repair/map_tracker.h"
#include "runtime/task_group.h"

namespace ridge {

// Keeps commits from relying on a blob that was stored before its target may have lost blobs: see
// MapTracker::is_late_blob(). No pass covers such a blob, so its target must confirm it after the damage.
class LateBlobChecker {
 public:
  LateBlobChecker(ClusterConnection& connection, const MapTracker& map_tracker)
      : connection_(connection), map_tracker_(map_tracker) {}

  // Call it in the transaction that commits `blobs`, after MapTracker::update_map(). Returns kBusy while it
  // asks the targets, and kGrantClosed if one lacks a late blob or does not answer.
  Status check_new_blobs(std::span<const BlobRef> blobs);
  // Returns once check_new_blobs() has a result other than kBusy.
  Task<> wait_for_answers(std::span<const BlobRef> blobs);
  void forget_blob(BlobId blob_id) { queries_.erase(blob_id); }

 private:
  struct Query {
    TargetId target_id{};
    uint64_t reconcile_sequence = 0;  // When it was sent. Later damage invalidates the answer.
    std::optional<bool> is_confirmed;
  };

  Task<> ask_targets(std::vector<BlobRef> blobs, std::vector<uint64_t> reconcile_sequences);

  ClusterConnection& connection_;
  const MapTracker& map_tracker_;
  absl::flat_hash_map<BlobId, Query> queries_;
  Condition answered_;
  TaskGroup tasks_;
};

}  // namespace ridge
