#pragma once

#include <absl/container/btree_set.h>

#include "meta/change_log/page_store.h"
#include "replica/transaction.h"

namespace ridge {

// The pages of the change log that only one failure domain has. The shard's own keys hold their second copy.
class RetainedPages {
 public:
  // Reads the keys in a transaction of its own.
  RetainedPages(Leadership& leadership, ClusterConnection& connection);

  // Does nothing if `page` has two copies, or the cluster has one failure domain.
  void retain_page(const StoredPage& page, const ByteChain& data);
  // Does nothing unless `page` has two copies.
  void release_page(const StoredPage& page);
  // Stores the pages on the writable targets, and releases them. Those below `first_blob_id` have expired.
  Task<Status> store_pages(BlobId first_blob_id);

 private:
  void erase_page(BlobId blob_id);

  Leadership& leadership_;
  ClusterConnection& connection_;
  absl::btree_set<BlobId> blob_ids_;
};

}  // namespace ridge
