#pragma once

// The pages of a shard's change log on the targets. No metadata says where they are, so readers list them.

#include <absl/container/btree_set.h>

#include <deque>

#include "cluster/connection.h"
#include "protocol/change_log.h"

namespace ridge {

struct StoredPage {
  ListedBlob blob;
  std::vector<TargetId> target_ids;
  bool may_use_reserve = false;  // As in PutBlobRequest.
  // They have refused the page, because they have another version of it. See PageHistory.
  std::vector<TargetId> conflicting_target_ids;
};

// Lists the intact pages of one shard on all targets that are up, in the order of their ids.
class PageLister {
 public:
  PageLister(ClusterConnection& connection, BlobId first_blob_id);

  // Returns the next pages, and none at the end.
  Task<std::vector<StoredPage>> list_next_pages();
  // The targets that are not up, or that failed a request.
  const absl::btree_set<TargetId>& get_unread_target_ids() const { return unread_target_ids_; }
  BlobId get_last_damaged_blob_id() const { return last_damaged_blob_id_; }
  // See RecordLogPositionRequest.
  BlobId get_last_recorded_blob_id() const { return last_recorded_blob_id_; }

 private:
  struct Cursor {
    TargetId target_id{};
    ListBlobsRequest request;
    std::deque<ListedBlob> blobs;
    bool is_finished = false;
  };

  Task<> fill_cursor(Cursor& cursor);

  ClusterConnection& connection_;
  ShardId shard_id_;
  std::vector<Cursor> cursors_;
  absl::btree_set<TargetId> unread_target_ids_;
  BlobId last_damaged_blob_id_{};
  BlobId last_recorded_blob_id_{};
};

// Returns the number of the first page of a log that starts in `term`. An override may have discarded an
// earlier start of the log, whose pages remain and have lower numbers.
uint64_t get_initial_page_number(uint64_t term);
// Returns the wall time in units of page numbers. Page numbers advance with it, so that a sole voter with an
// old disk continues after the pages that it has forgotten.
uint64_t get_clock_page_number();

// Returns text such as "storage-1 (target 2), storage-4 (target 5) and 30 more".
std::string describe_targets(const ClusterMap& map, std::span<const TargetId> target_ids);

// Returns the anchors, sorted: the targets that are up and that a restore will read if it finds no later page
// than those in `log`. A page counts as stored only if an anchor has it. Fails with kBusy if there is none.
Result<std::vector<TargetId>> list_anchor_targets(const ClusterMap& map, const ChangeLogState& log);

// Returns the failed targets, and the draining ones that are up. Sorted.
std::vector<TargetId> list_targets_to_evacuate(const ClusterMap& map);

// These two try each copy.
Task<Result<ByteChain>> read_page_bytes(ClusterConnection& connection, StoredPage page);
Task<Result<ChangeLogPage>> read_page(ClusterConnection& connection, StoredPage page);

// Reads several pages at a time, and visits them in the order of `lister`.
using PageVisitor = std::function<Task<>(const StoredPage& stored_page, Result<ChangeLogPage> page)>;
Task<> visit_pages(ClusterConnection& connection, PageLister& lister, PageVisitor visitor);

// Returns how many copies `page` lacks, of those that the writable failure domains allow. A conflicting
// target counts only while `page` has no usable copy.
uint32_t count_missing_copies(const ClusterMap& map, const StoredPage& page);

// Stores the missing copies, and adds their targets to `page`. With `anchor_ids`, it uses only those, and
// ends once two of them have a copy. One copy is a success if no other anchor takes it.
Task<Status> store_page_copies(ClusterConnection& connection, StoredPage& page, ByteChain data,
                               std::vector<TargetId> anchor_ids = {});

}  // namespace ridge
