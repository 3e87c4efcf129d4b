#pragma once

#include <vector>

#include "meta/files/totals.h"
#include "runtime/synchronization.h"

namespace ridge {

struct DroppedBlob {
  TargetId target_id{};
  BlobId blob_id{};
  // If not zero, a backup needs the blob until ChangeQueue::is_on_targets() holds for this number.
  uint64_t change_sequence = 0;
};

// The blobs that lost their last reference, in numbered batches. A log entry appends whole batches.
class DeletionQueue {
 public:
  // Consecutive batches from the front of the queue.
  struct Page {
    std::vector<DroppedBlob> blobs;
    uint64_t end_sequence = 0;
  };

  explicit DeletionQueue(FileTotals& totals) : totals_(totals) {}

  void push(DroppedBlob blob);
  uint64_t get_first_sequence() const { return totals_.get().first_deletion_sequence; }
  uint64_t get_end_sequence() const { return totals_.get().end_deletion_sequence; }
  bool has_unflushed_blobs() const { return !unflushed_blobs_.empty(); }
  Condition::Awaiter wait_for_batch() { return batch_added_.wait(); }

  // Returns a bounded number of batches in [first_sequence, end_sequence).
  static Page read_page(Transaction& transaction, uint64_t first_sequence, uint64_t end_sequence);
  // `page` begins at get_first_sequence().
  void erase_page(Transaction& transaction, const Page& page);

  // Sets the blobs of an erased `page` aside for a target that is down, so that later rounds do not rewrite
  // them.
  void park_blobs(Transaction& transaction, const Page& page, TargetId target_id,
                  std::vector<DroppedBlob> blobs);
  // Returns the lowest target from `first_target_id` on that has parked blobs.
  static std::optional<TargetId> find_parked_target(Transaction& transaction, TargetId first_target_id);
  // Moves a bounded number of the target's parked blobs back to the queue. `cursor` is empty at the start and
  // at the end.
  void unpark_blobs(Transaction& transaction, TargetId target_id, std::string& cursor);
  static uint64_t count_parked_blobs(Transaction& transaction);

  void flush(Transaction& transaction);

 private:
  FileTotals& totals_;
  std::vector<DroppedBlob> unflushed_blobs_;
  Condition batch_added_;
};

}  // namespace ridge
