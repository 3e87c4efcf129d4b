#pragma once

#include <absl/container/btree_map.h>

#include "meta/change_log/page_store.h"

namespace ridge {

// Finds the batches that a shard has discarded without a restore or an override.
//
// A sole voter cannot notice that its disk is old. It then uses sequence numbers again, and up to format
// version 4 also page numbers. So a page replaces the batches of earlier pages from its `first_sequence` on.
// That is also safe without a rollback: the shard had not yet counted those batches as stored.
class PageHistory {
 public:
  // Call it for each page in the order of a PageLister, and then finish().
  void add_page(const StoredPage& stored_page, const ChangeLogPage& page);
  void finish();

  // Removes the discarded batches of `page`. Returns false if all of `page` was discarded.
  bool trim_page(const StoredPage& stored_page, ChangeLogPage& page) const;
  // A page with two versions that have no `write_time`, so that the choice between them is a guess. Or zero.
  BlobId get_ambiguous_blob_id() const { return ambiguous_blob_id_; }

 private:
  using PageKey = std::pair<BlobId, uint32_t>;  // The id and the checksum.

  struct PageSummary {
    PageKey key;
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;
    WallTime write_time;
    uint32_t copy_count = 0;
    bool follows_restore = false;
    // The shard went back to before the first page. The backup then belongs to the discarded history.
    bool is_from_other_history = false;
  };

  const PageSummary& choose_version(std::span<const PageSummary> versions, uint64_t next_sequence);

  std::vector<PageSummary> pages_;
  // The first discarded batch of each page that has one. It is absent for the wrong version of a page.
  absl::btree_map<PageKey, std::optional<uint64_t>> end_sequences_;
  BlobId ambiguous_blob_id_{};
};

}  // namespace ridge
